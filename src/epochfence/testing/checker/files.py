"""Finds and parses history files."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from epochfence.errors import ConfigurationError

Json = dict[str, Any]
SUPPORTED_FORMAT = 1
CHAOS_FILE_NAME = "chaos.jsonl"
MEMBER_NAME = re.compile(r"group-(\d+)-rank-(\d+)-[0-9a-f]+")
SERVICE_NAME = re.compile(r"service-([0-9a-f]+)")


class Event(msgspec.Struct, gc=False):
    """One line. A header line has `format` and `pid` instead of `kind` and `body`."""

    time: float
    kind: str = ""
    body: Json = {}
    format: int = SUPPORTED_FORMAT
    pid: int | None = None


_decoder = msgspec.json.Decoder(Event)


class HistoryFile:
    """`is_torn`, `pid` and the times are valid once `read_events` is exhausted."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.name = path.stem
        self.is_torn = False
        self.pid: int | None = None
        self.started_at = self.ended_at = 0.0
        self.line_number = 0

    def read_events(self) -> Iterator[Event]:
        with self.path.open("rb") as lines:
            for line in lines:
                self.line_number += 1
                if not line.endswith(b"\n"):
                    self.is_torn = True
                    return
                event = _decoder.decode(line)
                if event.format != SUPPORTED_FORMAT:
                    raise ValueError(f"format={event.format}, expected {SUPPORTED_FORMAT}")
                self.started_at, self.ended_at = self.started_at or event.time, event.time
                if event.kind:
                    yield event
                else:
                    self.pid = event.pid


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
