"""Epoch changes: who is in the next epoch, and which groups must sync it."""
