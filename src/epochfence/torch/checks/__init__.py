"""Refuses state that no heal, resume or rollback would restore."""
