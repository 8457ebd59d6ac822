"""The start of a service: recovery, forced recovery and a standby's takeover."""
