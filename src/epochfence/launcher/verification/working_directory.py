"""Gives each verified job a copy of the current directory, so that it overwrites no user's file."""

import os
import shutil
from collections import Counter
from collections.abc import Collection, Iterator
from pathlib import Path

from epochfence.errors import ConfigurationError

MAX_COPIED_BYTES = 1 << 30
MAX_COPIED_FILE_COUNT = 100_000
UNUSED_NAMES = (".git", ".epochfence")
"""No verified job writes to these directories, or to a virtual environment."""


class WorkingDirectory:
    def __init__(self, source: Path, linked_paths: Collection[Path], excluded_path: Path) -> None:
        """The user has declared that the program only reads `linked_paths`."""
        self._source, self._excluded_path = source.resolve(), excluded_path.resolve()
        self._linked_paths = {path.resolve() for path in linked_paths}
        self._check_size()

    def _is_linked(self, path: Path) -> bool:
        if path in self._linked_paths or path.name in UNUSED_NAMES or path.is_symlink():
            return True
        is_copyable = (path.is_file() or path.is_dir()) and os.access(path, os.R_OK)
        return not is_copyable or os.path.exists(path / "pyvenv.cfg")

    def _iter_entries(self, directory: Path) -> Iterator[tuple[Path, bool]]:
        """Yield each path before its contents, and whether it is linked instead of copied."""
        for path in directory.iterdir():
            if path != self._excluded_path:
                yield path, (is_linked := self._is_linked(path))
                if not is_linked and path.is_dir():
                    yield from self._iter_entries(path)

    def _check_size(self) -> None:
        byte_counts: Counter[str] = Counter()
        file_counts: Counter[str] = Counter()
        byte_count = 0
        files = (p for p, is_linked in self._iter_entries(self._source) if not is_linked)
        for file_count, path in enumerate(files, 1):
            name, size = path.relative_to(self._source).parts[0], path.stat().st_size
            byte_count += size
            byte_counts[name] += size
            file_counts[name] += 1
            if byte_count > MAX_COPIED_BYTES or file_count > MAX_COPIED_FILE_COUNT:
                counts = byte_counts if byte_count > MAX_COPIED_BYTES else file_counts
                raise ConfigurationError(
                    f"each job runs in a copy of {self._source}, which exceeds "
                    f"{MAX_COPIED_BYTES >> 30} GiB or {MAX_COPIED_FILE_COUNT} files, mostly in "
                    f"{counts.most_common(1)[0][0]!r}; pass --link PATH for each large path that "
                    "the program only reads, or move the large outputs elsewhere"
                )

    def create_copy(self, destination: Path) -> None:
        destination.mkdir()
        for path, is_linked in self._iter_entries(self._source):
            copy = destination / path.relative_to(self._source)
            if is_linked:
                copy.symlink_to(self._get_link_target(path, destination))
            elif path.is_dir():
                copy.mkdir()
            else:
                shutil.copy2(path, copy)

    def _get_link_target(self, path: Path, destination: Path) -> Path:
        """A link within the source, such as one to the newest output, stays in the copy."""
        target = Path(os.path.realpath(path))
        if path.is_symlink() and target.is_relative_to(self._source):
            return destination / target.relative_to(self._source)
        return target
