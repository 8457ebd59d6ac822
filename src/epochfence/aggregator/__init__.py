"""Processes that each carry the control connections of many children over one connection."""
