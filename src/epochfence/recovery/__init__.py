"""Derives a job's head from stored records, for the service's recovery, its store and exports."""
