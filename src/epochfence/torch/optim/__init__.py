"""Optimizer state in a fixed layout, and steps that give equal bytes on every member."""
