"""Runs and stages: how they start and end, and how groups leave them."""
