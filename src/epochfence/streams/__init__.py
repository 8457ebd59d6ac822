"""Random access to streams that can save and load their position."""
