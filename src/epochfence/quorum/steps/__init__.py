"""The steps of one epoch: commits, retries, and the blame for wrong gradients."""
