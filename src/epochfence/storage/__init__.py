"""A member's files: stripes and records."""

from epochfence.storage.interface import CheckpointStore, StripeSource
from epochfence.storage.record_file import RecordFile
from epochfence.storage.store import DiskStore

__all__ = ["CheckpointStore", "DiskStore", "RecordFile", "StripeSource"]
