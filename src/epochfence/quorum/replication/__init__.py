"""Copies of the state: checkpoints, restore points and transfers."""
