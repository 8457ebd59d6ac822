"""Parallelism and sharding among the ranks of one group."""
