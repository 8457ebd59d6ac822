"""State besides the tensors: parameter groups, schedulers and declared objects."""
