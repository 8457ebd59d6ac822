"""A member's data directory: its stripes of the update log and of the checkpoints."""

import errno
import logging
import os
import threading
import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

from epochfence.errors import StorageError
from epochfence.protocol.erasure_code import select_stored_stripe
from epochfence.protocol.records import Stripe
from epochfence.state.manifest import Manifest, UpdateLink, get_stripe_chunks
from epochfence.state.memory import BufferPool
from epochfence.state.saved_copy import Pin
from epochfence.state.update import Update
from epochfence.storage import files
from epochfence.storage.checkpoint_file import (
    CheckpointWriter,
    is_worth_reusing,
    read_chunk_digests,
)
from epochfence.storage.interface import WrittenChunks
from epochfence.storage.origin import DirectoryOrigin
from epochfence.storage.parity import encode_stripe, get_stripe_symbols
from epochfence.storage.record_file import RecordFile, RecordT
from epochfence.storage.space_reserve import FULL_DISK_ERRNOS, ReserveExhaustedError, SpaceReserve
from epochfence.storage.stripe_file import StripeFile, create_stripe_files, encode_header
from epochfence.storage.write_gate import WriteGate
from epochfence.system.directory_lock import DirectoryLock

logger = logging.getLogger(__name__)
RESERVE_STEP_BYTES = 4 << 10
"""The reserve's allowance for headers covers an update that is this much larger."""
SLOT_BATCH_COUNT = 32
MANIFEST_CACHE_BYTES = 1 << 20
"""A learner walks the chain of manifests, and those written directly are not in the page cache."""
CHECKPOINT_START_SECONDS = 0.25
"""How long an update on a full disk waits for the checkpoint that its failure would cancel."""
REPAIR_DELAY_SECONDS = 0.25
"""Lets a recursive deletion end, which would otherwise fail or delete the repaired files."""


class DiskStore:
    """Thread-safe. With `is_read_only`, it opens the directory of a stopped member."""

    def __init__(self, directory: Path, *, is_read_only: bool = False) -> None:
        self.directory = Path(directory)
        self._update_directory = self.directory / "updates"
        self._checkpoint_directory = self.directory / "checkpoints"
        self._lock = threading.Lock()
        self._stripe_files: dict[str, list[StripeFile]] = {}
        self._cached_manifests: dict[str, Manifest] = {}
        self._free_slots: list[Path] = []
        self._free_checkpoint: StripeFile | None = None
        """An obsolete file whose unchanged chunks the next checkpoint keeps."""
        self._parity_buffers = BufferPool(max_free_count=1)
        self._is_closed = False
        self._records: list[RecordFile[Any]] = []
        self._repair_lock = threading.Lock()
        self._full_disk_lock = threading.Lock()
        self._reserve = SpaceReserve(self.directory)
        self._reserved_sizes: tuple[int, int] | None = None
        self.loss_count = 0
        """The number of repairs that found stripe files deleted."""
        self.lost_step: int | None = None
        """The newest step of a deleted stripe file, until a checkpoint supersedes it."""
        self.background_gate = WriteGate()
        """While it is closed, checkpoints and deletions pause. Updates are written regardless."""
        self._retentions_cancelled = threading.Event()
        self._cleaner = ThreadPoolExecutor(1, "epochfence-retain")
        try:
            if not is_read_only:
                files.create_directory(self.directory)
            self._directory_lock = DirectoryLock(self.directory, is_shared=is_read_only)
            try:
                self._job_file = RecordFile(self.directory / "job", str, is_read_only=is_read_only)
                self._records.append(self._job_file)
                self.job_id = self._job_file.load()
                self._scan_directories(is_read_only)
            except BaseException:
                self._directory_lock.release()
                raise
        except OSError as error:
            raise StorageError(f"cannot open data directory {self.directory}: {error}") from error

    def _list_stripe_paths(self) -> list[Path]:
        directories = (self._update_directory, self._checkpoint_directory)
        paths = (path for directory in directories for path in files.list_directory(directory))
        return [path for path in paths if path.suffix == ".stripe"]

    def _scan_directories(self, is_read_only: bool) -> None:
        for path in files.retry_read(self._list_stripe_paths):
            is_update = path.parent == self._update_directory
            entry = files.retry_read(partial(StripeFile.load_entry, path, is_update=is_update))
            if entry is not None:
                self._add_entry(entry)
            elif not is_read_only:
                path.unlink(missing_ok=True)

    def open_record(
        self, name: str, record_type: type[RecordT], origin: DirectoryOrigin | None = None
    ) -> RecordFile[RecordT]:
        """Open a record file that `repair_directory` restores. Raises StorageError."""
        try:
            record_file = RecordFile(self.directory / name, record_type, origin=origin)
        except OSError as error:
            raise StorageError(f"cannot read {self.directory / name}: {error}") from error
        self._records.append(record_file)
        return record_file

    def _find_deleted_entries(self) -> list[StripeFile]:
        entries = self.list_stripe_files()
        paths = set(self._list_stripe_paths())
        absent = {entry for entry in entries if entry.path not in paths}
        # The store removes an entry before it deletes the file.
        return list(absent.intersection(self.list_stripe_files()))

    def _lock_new_directory(self) -> None:
        files.create_directory(self.directory)
        with ExitStack() as cleanup:
            try:
                lock = DirectoryLock(self.directory, previous=self._directory_lock)
                cleanup.callback(lock.release)
                job_id = RecordFile(self.directory / "job", str, is_read_only=True).load()
            except StorageError as error:
                raise OSError(errno.EBUSY, str(error)) from error
            if job_id not in (None, self.job_id):
                raise OSError(errno.EBUSY, f"{self.directory} now belongs to job {job_id}")
            cleanup.pop_all()
        previous, self._directory_lock = self._directory_lock, lock
        previous.release()

    def repair_directory(self) -> None:
        """Recreate a deleted directory and its records, and count lost stripes. Raises OSError."""
        with self._repair_lock:
            if self._is_closed:
                raise OSError(errno.EBADF, f"the store of {self.directory} is closed")
            if (
                self._directory_lock.is_held()
                and not any(record.is_deleted() for record in self._records)
                and not self._find_deleted_entries()
            ):
                return
            time.sleep(REPAIR_DELAY_SECONDS)
            if not self._directory_lock.is_held():
                self._lock_new_directory()
            logger.warning("files of %s were deleted; rewriting them from memory", self.directory)
            if steps := [e.step for e in self._find_deleted_entries() if self._remove_entry(e)]:
                self.lost_step = max(*steps, self.lost_step or 0)
                self.loss_count += 1
            for record in self._records:
                record.rewrite_file()

    def write_with_repair(self, write: Callable[[], None]) -> None:
        """Call `write` in the locked directory, and again after a repair if a file is absent."""
        if self._directory_lock.is_held():
            with suppress(FileNotFoundError):
                return write()
        self.repair_directory()
        self._delete_free_files()
        return write()

    def reserve_space(self, checkpoint_bytes: int, update_bytes: int) -> None:
        """Keep enough space allocated, in the background, to recover from a full disk."""
        # Updates with sparse gradients differ in size.
        if (
            self._reserved_sizes is None
            or update_bytes > self._reserved_sizes[1] + RESERVE_STEP_BYTES
        ):
            self._reserved_sizes = (checkpoint_bytes, update_bytes)
            with suppress(RuntimeError):  # The store is closed.
                self._cleaner.submit(self._reserve.allocate_space, *self._reserved_sizes)

    def record_full_disk(self, step: int, releases_reserve: bool) -> None:
        """Use the reserve although only another rank, which may share the disk, found it full."""
        self._reserve.record_full_disk(step)
        if releases_reserve:
            with suppress(RuntimeError):  # The store is closed.
                self._cleaner.submit(self._reserve.release_space)

    def bind_job(self, job_id: str) -> None:
        """Record durably that the directory belongs to `job_id`."""
        if self.job_id not in (None, job_id):
            raise StorageError(
                f"data directory {self.directory} belongs to job {self.job_id}, not to {job_id}"
            )
        if self.job_id is None:
            self.write_with_repair(partial(self._job_file.write, job_id))
            self.job_id = job_id

    def _add_entry(self, entry: StripeFile) -> None:
        with self._lock:
            self._stripe_files.setdefault(entry.checksum, []).append(entry)

    def _remove_entry(self, entry: StripeFile) -> bool:
        with self._lock:
            entries = self._stripe_files.get(entry.checksum, [])
            if entry not in entries:
                return False
            entries.remove(entry)
            if not entries:
                del self._stripe_files[entry.checksum]
            return True

    def find_stripe_files(self, checksum: str) -> list[StripeFile]:
        """Return the files of an object, newest first."""
        with self._lock:
            return self._stripe_files.get(checksum, [])[::-1]

    def list_stripe_files(self) -> list[StripeFile]:
        with self._lock:
            return [entry for entries in self._stripe_files.values() for entry in entries]

    def read_manifest(self, checksum: str) -> Manifest | None:
        entries = self.find_stripe_files(checksum)
        if entries and (cached := self._cached_manifests.get(checksum)) is not None:
            return cached
        for entry in entries:
            try:
                if manifest := entry.read_manifest():
                    return manifest
            except OSError as error:  # The entry stays, and readers repeat their request.
                logger.warning("cannot read %s: %s", entry.path, error)
        return None

    def _cache_manifest(self, manifest: Manifest) -> None:
        with self._lock:
            cached = self._cached_manifests
            cached[manifest.checksum] = manifest
            while len(cached) * len(manifest.encoding) > MANIFEST_CACHE_BYTES:
                del cached[next(iter(cached))]

    def _prepare_write(self, checksum: str, step: int, stripe: Stripe) -> bool:
        """Return False if this process has already synced that stripe."""
        if self._is_closed:
            raise OSError(errno.EBADF, f"the store of {self.directory} is closed")
        return not any(
            entry.is_synced
            and not entry.is_superseded
            and (entry.step, entry.stripe) == (step, stripe)
            for entry in self.find_stripe_files(checksum)
        )

    def _acquire_slot(self) -> Path:
        with self._lock:
            if self._free_slots:
                return self._free_slots.pop()
        path, *others = create_stripe_files(self._update_directory, "slot", SLOT_BATCH_COUNT)
        with self._lock:
            self._free_slots[:0] = others
        return path

    def _exchange_free_checkpoint(self, entry: StripeFile | None) -> StripeFile | None:
        with self._lock:
            previous, self._free_checkpoint = self._free_checkpoint, entry
        return previous

    def _delete_free_files(self) -> None:
        if entry := self._exchange_free_checkpoint(None):
            entry.path.unlink(missing_ok=True)
        with self._lock:
            paths, self._free_slots = self._free_slots, []
        for path in paths:
            path.unlink(missing_ok=True)

    def write_chunks(
        self, update: Update, link: UpdateLink, stripe: Stripe
    ) -> WrittenChunks | None:
        """Write the chunks for a later `write_update`, which handles every failure itself."""
        has_space = not (self._reserve.is_disk_full or self._reserve.is_allocation_pending)
        if self._is_closed or not (has_space and self._directory_lock.is_held()):
            return None
        stripe = select_stored_stripe(stripe, update.byte_count)
        offset = len(encode_header(update.predict_manifest(link), link.step, stripe))
        with suppress(OSError), ExitStack() as cleanup:
            path = self._acquire_slot()
            cleanup.callback(path.unlink, missing_ok=True)
            with files.open_descriptor(path, os.O_WRONLY | os.O_DIRECT) as descriptor:
                symbols = encode_stripe(update.chunks, stripe, self._parity_buffers)
                files.write_blocks(descriptor, offset, symbols)
            cleanup.pop_all()
            return WrittenChunks(path, offset)
        return None

    def write_update(
        self, update: Update, stripe: Stripe, written: WrittenChunks | None = None
    ) -> None:
        """Write the manifest and `stripe` of a sealed update with one sync. Raises OSError."""
        stripe = select_stored_stripe(stripe, update.byte_count)
        if written is not None:
            try:
                if self._directory_lock.is_held():
                    return self._write_update_file(update, stripe, written)
            except OSError as error:
                if error.errno not in (errno.ENOENT, *FULL_DISK_ERRNOS):
                    raise
        write = partial(self.write_with_repair, partial(self._write_update_file, update, stripe))
        self._restore_reserve()
        try:
            if not self._reserve.is_disk_full:
                return write()
            # Wait for the checkpoint, which holds the lock, and then for the reserve's release.
            for _ in range(2):
                with self._full_disk_lock, suppress(OSError):
                    return write()
                time.sleep(CHECKPOINT_START_SECONDS)
                self._wait_for_deletions()
            with self._full_disk_lock:
                return write()
        except OSError as error:
            saved_step = update.link.step - 1
            self._handle_write_error(error, saved_step, is_exhausted=self._reserve.is_empty())
            raise

    def _wait_for_deletions(self) -> None:
        with suppress(RuntimeError):  # The store is closed.
            self._cleaner.submit(lambda: None).result()

    def _restore_reserve(self) -> None:
        """Refuse a write into the space without which the disk could not be freed again."""
        if self._reserve.is_allocation_pending and self._reserved_sizes:
            self._wait_for_deletions()
            self._reserve.allocate_space(*self._reserved_sizes)
            if self._reserve.is_allocation_pending:
                reason = f"{os.strerror(errno.ENOSPC)} for the reserve"
                raise ReserveExhaustedError(errno.ENOSPC, reason, str(self.directory))

    def _handle_write_error(self, error: OSError, saved_step: int, *, is_exhausted: bool) -> None:
        if error.errno in FULL_DISK_ERRNOS:
            self._reserve.record_full_disk(saved_step)
            self._delete_free_files()
            if is_exhausted:
                raise ReserveExhaustedError(error.errno, error.strerror, error.filename) from error

    def _write_update_file(
        self, update: Update, stripe: Stripe, written: WrittenChunks | None = None
    ) -> None:
        manifest, step = update.manifest, update.link.step
        if not self._prepare_write(manifest.checksum, step, stripe):
            if written:
                written.path.unlink()
            return
        header = encode_header(manifest, step, stripe)
        indexes = get_stripe_symbols(manifest.chunk_count, stripe)
        end = len(header) + sum(map(manifest.get_chunk_bytes, indexes))
        is_written = written and written.data_offset == len(header)
        symbols = [] if is_written else encode_stripe(update.chunks, stripe, self._parity_buffers)
        path = written.path if written else self._acquire_slot()
        is_direct = end >= files.MIN_DIRECT_WRITE_BYTES
        try:
            files.overwrite_durably(path, [header, *symbols], is_direct=is_direct)
        except OSError:
            path.unlink(missing_ok=True)
            self._delete_free_files()
            raise
        if is_direct:
            self._cache_manifest(manifest)
        self._add_entry(
            StripeFile(path, manifest.checksum, step, stripe, len(header), end, True, True)
        )

    def write_checkpoint(self, pin: Pin, step: int) -> None:
        """Write `pin` durably and release it. Raises OSError, or its subclass PinEvictedError."""
        is_disk_full = self._reserve.is_disk_full
        try:
            self.repair_directory()
            self._restore_reserve()
            if is_disk_full:
                self._wait_for_deletions()
                with self._full_disk_lock, self._reserve.use_checkpoint_space() as reserve_path:
                    if not self._has_stored_chunks(pin, step):
                        self._write_checkpoint_file(pin, step, reserve_path)
            else:
                self._write_checkpoint_file(pin, step)
        except OSError as error:
            self._handle_write_error(error, step, is_exhausted=is_disk_full)
            raise
        finally:
            pin.release()

    def _has_stored_chunks(self, pin: Pin, step: int) -> bool:
        """The reserve may have been used by an earlier process, or for other holders."""
        chunk_count = pin.manifest.chunk_count
        indexes = set(get_stripe_chunks(chunk_count, pin.stripe))
        return any(
            entry.is_synced or entry.verify_file(self.background_gate.wait_until_open)
            for entry in self.find_stripe_files(pin.manifest.checksum)
            if entry.step == step
            and not (entry.is_open or entry.is_superseded)
            and indexes.issubset(get_stripe_chunks(chunk_count, entry.stripe))
        )

    def copy_checkpoint(self, pin: Pin, step: int) -> None:
        """Like `write_checkpoint`, for an old step, which must not take the reserved space."""
        if self._reserve.is_disk_full:
            raise OSError(errno.ENOSPC, f"the disk of {self.directory} is full")
        self.repair_directory()
        self._write_checkpoint_file(pin, step)

    def _write_checkpoint_file(self, pin: Pin, step: int, reserve_path: Path | None = None) -> None:
        """`reserve_path` is renamed last, so a failure or a crash leaves the reserve intact."""
        checksum = pin.manifest.checksum
        if not self._prepare_write(checksum, step, pin.stripe):
            return
        header = encode_header(pin.manifest, step, pin.stripe)
        (path,) = create_stripe_files(self._checkpoint_directory, f"step-{step}", 1)
        entry = StripeFile(path, checksum, step, pin.stripe, len(header), len(header), False)
        entry.path, entry.is_open = reserve_path or path, True
        try:
            stored_digests = None if reserve_path else self._move_free_checkpoint(path)
            with files.open_descriptor(entry.path, os.O_RDWR) as descriptor:
                writer = CheckpointWriter(descriptor, pin, entry, self._wait_for_disk)
                if stored_digests is None:
                    files.write_at(descriptor, 0, [header])
                    self._add_entry(entry)
                    writer.write_chunks({})
                else:
                    self._add_entry(entry)
                    writer.overwrite_file(header, stored_digests)
            if reserve_path:
                os.truncate(reserve_path, entry.end_offset)
                entry.path = reserve_path.replace(path)
                files.sync_directory(path.parent)
                files.sync_directory(reserve_path.parent)
        except Exception:
            self._remove_entry(entry)
            path.unlink(missing_ok=True)
            raise
        entry.is_synced, entry.is_open = True, False

    def _move_free_checkpoint(self, path: Path) -> dict[int, bytes] | None:
        """Replace `path` with the free file, if there is one, and return its digests by offset."""
        if (entry := self._exchange_free_checkpoint(None)) is None:
            return None
        # A hard link, as in a backup, must keep its content.
        if not os.access(entry.path, os.W_OK) or entry.path.stat().st_nlink > 1:
            entry.path.unlink(missing_ok=True)
            return None
        stored_digests = read_chunk_digests(entry)
        entry.path.replace(path)
        files.sync_directory(path.parent)
        return stored_digests

    def _wait_for_disk(self) -> bool:
        self.background_gate.wait_until_open()
        return not self._is_closed

    def retain_objects(self, checkpoint_steps: Collection[int], log_floor: int) -> Future[None]:
        """Delete, in the background, updates up to `log_floor` and superseded checkpoints."""
        # The caller knows nothing about the files that are written while this call is queued.
        entries, cancelled = self.list_stripe_files(), self._retentions_cancelled
        try:
            return self._cleaner.submit(
                self._delete_obsolete, entries, set(checkpoint_steps), log_floor, cancelled
            )
        except RuntimeError:  # The store is closed.
            skipped: Future[None] = Future()
            skipped.set_result(None)
            return skipped

    def cancel_retentions(self) -> None:
        """Keep the queued calls of `retain_objects` from selecting any more files."""
        self._retentions_cancelled.set()
        self._retentions_cancelled = threading.Event()

    def delete_files(self, entries: Iterable[StripeFile]) -> None:
        """Remove `entries` from the index at once, and from the disk in the background."""
        paths = [entry.path for entry in entries if self._remove_entry(entry)]
        with suppress(RuntimeError):  # The store is closed.
            self._cleaner.submit(self._delete_paths, paths)

    def delete_abandoned_files(self, saved_step: int) -> None:
        """Delete the files of a parent history, once its fork has saved `saved_step`."""
        self.delete_files(e for e in self.list_stripe_files() if e.step > saved_step + 1)
        self._reserve.record_rollback(saved_step)

    def _delete_paths(self, paths: list[Path]) -> None:
        for path in paths:
            try:
                files.delete_incrementally(path, self.background_gate.wait_until_open)
            except OSError as error:
                logger.warning("cannot delete %s: %s", path, error)

    def _delete_obsolete(
        self,
        entries: list[StripeFile],
        checkpoint_steps: set[int],
        log_floor: int,
        cancelled: threading.Event,
    ) -> None:
        newest_step = max(checkpoint_steps, default=-1)
        slots: list[Path] = []
        deleted: list[Path] = []
        retained = next(
            (e for e in entries if not e.is_update and e.step in checkpoint_steps and e.is_synced),
            None,
        )
        for entry in entries:
            if cancelled.is_set():
                break
            if entry.is_open:
                continue  # Its writer would corrupt a checkpoint that reused the file.
            if entry.is_update:
                if entry.step <= log_floor and self._remove_entry(entry):
                    # The directory entry of another process's file may not be durable.
                    is_reused = entry.is_synced and not self._reserve.is_disk_full
                    (slots if is_reused else deleted).append(entry.path)
            elif entry.is_superseded and entry.step < log_floor:
                # A recovery may count on any stripe of a checkpoint from which it can replay.
                self._remove_entry(entry)
                deleted.append(entry.path)
            elif (
                entry.step < newest_step
                and entry.step not in checkpoint_steps
                and self._remove_entry(entry)
            ):
                if self._reserve.is_disk_full or not (
                    retained and is_worth_reusing(entry, retained)
                ):
                    deleted.append(entry.path)
                elif previous := self._exchange_free_checkpoint(entry):
                    deleted.append(previous.path)
        if slots:
            # Overwriting allocated blocks needs no journal commit. Slots that stayed unused for
            # a whole truncation interval are surplus.
            with self._lock:
                deleted += self._free_slots[:-SLOT_BATCH_COUNT]
                self._free_slots = self._free_slots[-SLOT_BATCH_COUNT:] + slots
        self._delete_paths(deleted)
        if (lost_step := self.lost_step) is not None and log_floor > lost_step:
            self.lost_step = None
        self._reserve.record_truncation(log_floor)
        if self._reserved_sizes:
            self._reserve.allocate_space(*self._reserved_sizes)

    def close(self) -> None:
        self._is_closed = True
        self.background_gate.open_gate()
        self._cleaner.shutdown()
        with suppress(OSError):
            self._delete_free_files()
            if self._reserved_sizes:
                self._reserve.release_space()
        self._directory_lock.release()
