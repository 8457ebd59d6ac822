"""A rank's part of the warm-up check, which `group/warmup_check.py` directs."""
