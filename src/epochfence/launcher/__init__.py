"""Starts, supervises and restarts the members of one machine, for `epochfence run`."""
