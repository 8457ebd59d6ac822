"""Gives each machine a position in the job, or keeps it as a spare. Nothing here performs I/O."""
