"""The documented import path of `load_export`."""

from epochfence.checkpoint.export import load_export

__all__ = ["load_export"]
