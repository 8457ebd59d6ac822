"""A model's parameters and buffers as the core's state."""
