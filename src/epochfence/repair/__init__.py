"""Finishes an all-reduce that a crash has interrupted, from the results that survivors hold."""
