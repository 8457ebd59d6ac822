"""Finds and parses history files."""

import math
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from epochfence.errors import ConfigurationError
from epochfence.testing.checker.messages import Json

SUPPORTED_FORMATS = (1, 2, 3, 4, 5)
CLOCK_JUMP_SECONDS = 0.1
CHAOS_FILE_NAME = "chaos.jsonl"
MEMBER_NAME = re.compile(r"group-(\d+)-rank-(\d+)-[0-9a-f]+")
SERVICE_NAME = re.compile(r"service-([0-9a-f]+)")


class Event(msgspec.Struct, gc=False):
    """One line. A header line has `format`, `pid` and `protocol`, and no `kind`."""

    time: float
    kind: str = ""
    body: Json = {}
    format: int = 1
    pid: int | None = None
    protocol: int = 0


_decoder = msgspec.json.Decoder(Event)


class HistoryFile:
    """`is_torn`, `pid` and the times are valid once `read_events` is exhausted."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.name = path.stem
        self.is_torn = False
        self.pid: int | None = None
        self.started_at = self.ended_at = 0.0
        self.protocol = 0
        self.line_number = 0
        self.has_clock_jump = False
        self.spawned_at = self.exited_at = 0.0
        """The process's lifetime, from the fault log or else from its first and last record."""
        self.exit_code: int | None = None
        self.replaced_at = math.inf
        """When the next process of the same rank, or the next service, started."""

    def read_events(self) -> Iterator[Event]:
        with self.path.open("rb") as lines:
            for line in lines:
                self.line_number += 1
                if not line.endswith(b"\n"):
                    self.is_torn = True
                    return
                event = _decoder.decode(line)
                if event.format not in SUPPORTED_FORMATS:
                    raise ValueError(f"format={event.format}, expected one of {SUPPORTED_FORMATS}")
                self.has_clock_jump |= event.time < self.ended_at - CLOCK_JUMP_SECONDS
                self.started_at, self.ended_at = self.started_at or event.time, event.time
                if event.kind:
                    yield event
                else:
                    self.pid, self.protocol = event.pid, event.protocol


def find_history_files(directory: Path) -> list[HistoryFile]:
    """Return the files in and below `directory`. Of two copies of a file, the longer counts."""
    if not directory.is_dir():
        raise ConfigurationError(f"history {directory} is not a directory")
    try:
        paths = sorted(directory.rglob("*.jsonl"), key=lambda path: path.stat().st_size)
    except OSError as error:
        raise ConfigurationError(f"cannot read history {directory}: {error}") from error
    processes = {
        path.name: path
        for path in paths
        if MEMBER_NAME.fullmatch(path.stem) or SERVICE_NAME.fullmatch(path.stem)
    }
    chaos_paths = [path for path in paths if path.name == CHAOS_FILE_NAME]
    return [HistoryFile(path) for path in sorted([*processes.values(), *chaos_paths])]
