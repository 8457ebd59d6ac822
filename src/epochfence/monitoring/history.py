"""History files: the messages that one process sent and received, as JSON lines."""

import logging
import os
import time
from pathlib import Path
from typing import Literal

import msgspec

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import SavedStep
from epochfence.transport.handshake import PROTOCOL_VERSION

logger = logging.getLogger(__name__)
FORMAT_VERSION = 5
EventKind = Literal["log", "sent", "received", "command", "reply", "saved", "counters"]
"""A log record of the service; a leader's traffic with the service; a rank's traffic with its
leader; a SavedStep; the stale peer messages that a rank has rejected."""


def _encode_runs(batch_indexes: dict[int, int]) -> list[list[int]]:
    """Return the first group, first index and length of each run in which both count up by one."""
    runs: list[list[int]] = []
    next_group = next_index = None
    for group, index in batch_indexes.items():
        if group != next_group or index != next_index:
            runs.append([group, index, 0])
        runs[-1][2] += 1
        next_group, next_index = group + 1, index + 1
    return runs


class HistoryWriter:
    """Appends one line per event without buffering, so a killed process loses none."""

    def __init__(self, directory: Path, name: str) -> None:
        self._has_failed = False
        try:
            directory.mkdir(0o700, parents=True, exist_ok=True)
            flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
            self._descriptor = os.open(directory / f"{name}.jsonl", flags, 0o600)
        except OSError as error:
            raise ConfigurationError(f"cannot write a history in {directory}: {error}") from error
        self._write_line(
            {
                "format": FORMAT_VERSION,
                "process": name,
                "pid": os.getpid(),
                "protocol": PROTOCOL_VERSION,
            }
        )

    @classmethod
    def create(cls, directory: Path | None, name: str) -> "HistoryWriter | None":
        return None if directory is None else cls(directory, name)

    def _write_line(self, fields: dict[str, object]) -> None:
        if self._has_failed:  # A line after a torn one would make the file unreadable.
            return
        line = msgspec.json.encode({"time": time.time(), **fields}) + b"\n"
        try:
            while line:
                line = line[os.write(self._descriptor, line) :]
        except OSError as error:
            logger.error("the history is incomplete from here on: %s", error)
            self._has_failed = True

    def write_event(self, kind: EventKind, body: object) -> None:
        self._write_line({"kind": kind, "body": body})

    def write_saved_step(self, saved: SavedStep) -> None:
        body = {"index": saved.index, "epoch": saved.epoch, "checksum": saved.checksum}
        if saved.batch_count > len(saved.batch_lists):
            self.write_event("saved", body | {"batch_lists": saved.batch_lists})
        else:
            self.write_event("saved", body | {"batch_runs": _encode_runs(saved.batch_indexes)})

    def close(self) -> None:
        os.close(self._descriptor)
