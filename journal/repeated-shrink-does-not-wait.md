# A repeated shrink with another minimum did not wait for the copies

The model tester `backup-upgrade` read it in `cli/resize.py`. The command now waits whenever a shrink is unfinished.
Test: `tests/cli/test_repeated_shrink.py`.
