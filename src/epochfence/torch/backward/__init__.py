"""Moves the gradients of a backward pass to the core."""
