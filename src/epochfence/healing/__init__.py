"""Serves, fetches and replays objects. Imports only `state`, `protocol` and `errors`."""

from epochfence.healing.environment import describe_environment
from epochfence.healing.healer import Healer
from epochfence.healing.server import ChunkServer

__all__ = ["ChunkServer", "Healer", "describe_environment"]
