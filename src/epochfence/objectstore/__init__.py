"""A job's object store or shared directory: its index, and the chunks of its uploads."""
