"""A view of the stripes in data directories, which takes no lock and so delays no member."""

import logging
import math
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from epochfence.state.manifest import Manifest
from epochfence.storage import files
from epochfence.storage.stripe_file import StripeFile

logger = logging.getLogger(__name__)

SCAN_INTERVAL_SECONDS = 5.0


class StripeIndex:
    """Thread-safe. A member may overwrite an indexed file, which the reader's digests reveal."""

    def __init__(self, job_id: str) -> None:
        self.job_id = job_id
        self._lock = threading.Lock()
        self._directories: frozenset[Path] = frozenset()
        self._scanned: tuple[frozenset[Path], float] = (frozenset(), -math.inf)
        self._stripe_files: dict[str, list[StripeFile]] = {}

    def set_directories(self, rank_directories: Iterable[Path]) -> None:
        """This does not block. The next lookup scans the directories."""
        self._directories = frozenset(rank_directories)

    def _scan_directory(self, directory: Path, *, is_update: bool) -> None:
        for path in files.list_directory(directory):
            with suppress(OSError):  # The other files may be readable.
                if path.suffix == ".stripe" and (
                    entry := StripeFile.load_entry(path, is_update=is_update)
                ):
                    self._stripe_files.setdefault(entry.checksum, []).append(entry)

    def _get_index(self) -> dict[str, list[StripeFile]]:
        with self._lock:
            directories, (scanned, scanned_at) = self._directories, self._scanned
            if directories != scanned or time.monotonic() - scanned_at > SCAN_INTERVAL_SECONDS:
                self._stripe_files = {}
                for directory in directories:
                    try:
                        self._scan_directory(directory / "updates", is_update=True)
                        self._scan_directory(directory / "checkpoints", is_update=False)
                    except OSError as error:
                        logger.warning("cannot read %s: %s", directory, error)
                self._scanned = (directories, time.monotonic())
            return self._stripe_files

    def find_stripe_files(self, checksum: str) -> list[StripeFile]:
        return self._get_index().get(checksum, [])

    def list_stripe_files(self) -> list[StripeFile]:
        return [entry for entries in self._get_index().values() for entry in entries]

    def read_manifest(self, checksum: str) -> Manifest | None:
        for entry in self.find_stripe_files(checksum):
            with suppress(OSError):
                if manifest := entry.read_manifest():
                    return manifest
        return None
