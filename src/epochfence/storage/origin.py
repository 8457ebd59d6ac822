"""Distinguishes a leader's data directory from a file-level copy of it.

As for the service's log, no copy has the change time of `origin`. Here that is a directory, which a
hard-linked backup leaves unchanged. Without a readable identity, the directory is no copy.
"""

import logging
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from epochfence.errors import StorageError
from epochfence.storage import files

logger = logging.getLogger(__name__)
MAGIC = b"EFORIGIN"


class OriginIdentity(msgspec.Struct, frozen=True):
    """The defaults match no directory."""

    change_time_ns: int = -1
    marker_time_ns: int = -1
    """Changes when `cp -r` overwrites the files in place, which changes no directory."""
    marker_inode: int = -1
    record_inode: int | None = None
    """Changes when `rsync` replaces only the files that differ."""
    directory_inode: int | None = None
    """Changes in a `cp -al` backup, whose files keep their inodes. Release 0.6.0 stored none."""

    def has_same_files(self, stored: "OriginIdentity") -> bool:
        """Return whether at most `change_time_ns` differs, as after `chown -R`."""
        inode = None if stored.directory_inode is None else self.directory_inode
        time_ns = stored.change_time_ns
        return (
            msgspec.structs.replace(self, change_time_ns=time_ns, directory_inode=inode) == stored
        )

    def is_copy_of(self, stored: "OriginIdentity") -> bool:
        # A file system that assigns inode numbers at each mount changes both of them.
        has_stable_inodes = self.marker_inode == stored.marker_inode
        return (
            self.change_time_ns != stored.change_time_ns
            or self.marker_time_ns != stored.marker_time_ns
            or (has_stable_inodes and self.record_inode != stored.record_inode)
        )


class DirectoryOrigin:
    """Thread-safe. Create it before the record file at `record_path` is opened for writing."""

    def __init__(self, record_path: Path) -> None:
        self._record_path = record_path
        self._directory = record_path.with_name("origin")
        self._identity_path = self._directory / "identity"
        self._marker_path = self._directory / "marker"
        self._lock = threading.Lock()
        try:
            self._stored = files.retry_read(self._read_stored_identity)
            current = files.retry_read(self._read_current_identity)
            is_linked = files.retry_read(self._has_linked_marker)
        except OSError as error:
            raise StorageError(f"cannot read {self._directory}: {error}") from error
        self.is_copy = self._stored is not None and current.is_copy_of(self._stored)
        self._has_other_files = self._stored is not None and (
            is_linked
            or self._stored.directory_inode is None  # It may be a restored `cp -al` backup.
            or not current.has_same_files(self._stored)
        )
        if self.is_copy:
            with suppress(OSError):  # A later rename may reuse the stored `record_inode`.
                os.utime(self._directory)

    @property
    def has_copied_files(self) -> bool:
        return self.is_copy and self._has_other_files

    def _read_stored_identity(self) -> OriginIdentity | None:
        path = self._identity_path
        with suppress(FileNotFoundError), files.open_descriptor(path) as descriptor:
            if payload := files.read_envelope(descriptor, 0, MAGIC, path):
                return msgspec.msgpack.decode(payload, type=OriginIdentity)
        return None

    def _read_current_identity(self) -> OriginIdentity:
        try:
            directory, marker = self._directory.stat(), self._marker_path.stat()
            inode = self._record_path.stat().st_ino if files.is_present(self._record_path) else None
        except FileNotFoundError:
            return OriginIdentity(change_time_ns=0)
        return OriginIdentity(
            directory.st_ctime_ns, marker.st_mtime_ns, marker.st_ino, inode, directory.st_ino
        )

    def _has_linked_marker(self) -> bool:
        """A `cp -al` from a backup may reuse the `directory_inode` of the deleted original."""
        return files.is_present(self._marker_path) and self._marker_path.stat().st_nlink > 1

    def _delete_identity(self) -> None:
        self._stored = None
        with suppress(FileNotFoundError):
            self._identity_path.unlink(missing_ok=True)
            files.sync_directory(self._directory)

    def _write_identity(self) -> None:
        """Sync the attributes before the identity, so that a power loss leaves no mismatch."""
        try:
            self._delete_identity()
            self._directory.mkdir(0o700, exist_ok=True)
            for path in (self._marker_path, self._identity_path):
                with files.open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
                    os.fsync(descriptor)
            for path in (self._directory, self._directory.parent):
                files.sync_directory(path)
            identity = OriginIdentity() if self.is_copy else self._read_current_identity()
            envelope = files.encode_envelope(MAGIC, msgspec.msgpack.encode(identity))
            files.overwrite_durably(self._identity_path, [envelope], is_direct=False)
            self._stored = identity
        except OSError as error:
            logger.warning("cannot write %s, so no copy is detected: %s", self._directory, error)

    def has_changed_attributes(self) -> bool:
        """Return whether only `change_time_ns` differs, as after `chmod -R`. Raises OSError."""
        with self._lock:
            stored, current = self._stored, self._read_current_identity()
            if stored is None or stored.change_time_ns == current.change_time_ns:
                return False
            return files.is_present(self._identity_path) and current.has_same_files(stored)

    def mark_original(self) -> None:
        """Record that the directory has all writes of its group. Writes only after a change."""
        with self._lock:
            self.is_copy = False
            with suppress(OSError):
                if self._stored == self._read_current_identity():
                    return
            self._write_identity()

    @contextmanager
    def allow_replacement(self) -> Iterator[None]:
        """Keep `is_copy` across a rename onto `record_path`. Raises OSError."""
        with self._lock:
            if not self.is_copy:
                self._delete_identity()
            try:
                yield
            finally:
                if not files.is_present(self._identity_path):
                    self._write_identity()
