"""A seeded simulator that runs the production state machines of the service and the leaders."""

from epochfence.testing.simulator.runner import SeedResult, simulate_seed, simulate_seeds

__all__ = ["SeedResult", "simulate_seed", "simulate_seeds"]
