"""Fault scenarios against a cluster of real processes."""
