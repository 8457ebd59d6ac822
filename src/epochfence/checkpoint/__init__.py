"""Exports of saved steps, and offline access to the data directories of a stopped job."""
