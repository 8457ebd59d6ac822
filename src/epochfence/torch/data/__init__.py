"""Loads batches by their global index, from datasets, samplers and streams."""
