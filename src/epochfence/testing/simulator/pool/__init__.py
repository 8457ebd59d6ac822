"""Simulates jobs whose machines get their positions from the pool, without an operator."""

from epochfence.testing.simulator.pool.runner import simulate_pool_seed

__all__ = ["simulate_pool_seed"]
