"""Stores an `unsaved change` error, since a restart would continue behind the refused change."""

import json
import logging
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from xxhash import xxh3_64_hexdigest

from epochfence.errors import ConfigurationError
from epochfence.system.program_sources import compute_file_digest, compute_source_digests

logger = logging.getLogger(__name__)
FILE_NAME = "unsaved-change.json"
FORMAT_VERSION = 1


class RefusalRecord:
    """A program is identified by its command line and its imported, uninstalled source files."""

    def __init__(self, data_directory: Path) -> None:
        self._path, self._is_written = data_directory / FILE_NAME, False
        self._command_digest = xxh3_64_hexdigest(ascii(sys.orig_argv).encode())
        self._file_digests = compute_source_digests()

    def check_program(self) -> None:
        """Raise the stored error if this program has caused it, and delete it otherwise."""
        try:
            record = json.loads(self._path.read_bytes())
        except (OSError, ValueError):
            return
        if record["command"] == self._command_digest and all(
            compute_file_digest(path) == digest for path, digest in record["files"].items()
        ):
            raise ConfigurationError(
                f"{record['message']}. An earlier run with this command line and these source "
                f"files ended with this error; correct the program, or delete {self._path} to "
                "continue without that change"
            )
        self._delete_file()

    def _delete_file(self) -> None:
        self._is_written = False
        with suppress(OSError):
            self._path.unlink()

    def record_submission(self) -> None:
        """A program that has handled the error continues without the change on purpose."""
        if self._is_written:
            self._delete_file()

    @contextmanager
    def record_errors(self) -> Iterator[None]:
        try:
            yield
        except ConfigurationError as error:
            if error.is_unsaved_change:
                self._write_file(str(error))
            raise

    def _write_file(self, message: str) -> None:
        record = {
            "format": FORMAT_VERSION,
            "command": self._command_digest,
            "files": self._file_digests,
            "message": message,
        }
        try:
            self._path.touch(0o600)
            self._path.write_text(json.dumps(record))
            self._is_written = True
        except OSError as error:
            logger.warning("cannot write %s, so a restart is not refused: %s", self._path, error)
