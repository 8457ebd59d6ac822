"""A launcher without an index, which gets its position from the service."""
