"""Writes a saved step as safetensors, from a running job or from a stopped job's disks."""

import logging
import math
import re
import shutil
import threading
import time
import uuid
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from epochfence.checkpoint import uploaded
from epochfence.checkpoint.abandoned import mark_abandoned
from epochfence.checkpoint.file import (
    create_tensor_views,
    find_any_rank_info,
    find_export_info,
    list_incomplete_ranks,
    load_export,
    select_exported_tensors,
    write_rank_file,
    write_rank_header,
)
from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.rounds import plan_rounds
from epochfence.checkpoint.stopped_job import StoppedJob, open_job_views, open_stopped_job
from epochfence.checkpoint.weights import (
    count_tensor_bytes,
    derive_weights_checksum,
    list_boundary_chunks,
    list_chunks,
    locate_weights,
)
from epochfence.errors import (
    ConfigurationError,
    EpochfenceError,
    RefusedError,
    ReplayMismatchError,
    StorageError,
)
from epochfence.healing.download import DownloadCancelledError, Transfer
from epochfence.healing.environment import describe_environment
from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.history import History
from epochfence.healing.messages import TransferTag
from epochfence.protocol.records import Address, Snapshot, StepValue, format_job_id, get_lineage_id
from epochfence.protocol.service_messages import (
    CommandResult,
    ExportHeartbeat,
    RequestSnapshot,
    SnapshotGrant,
)
from epochfence.protocol.stripe_sources import select_sources
from epochfence.protocol.uploads import ExportLocation, SharedExportResult, UploadLocation
from epochfence.state.manifest import Manifest, split_chunks
from epochfence.state.memory import Array, allocate_buffer
from epochfence.state.metrics import separate_metrics
from epochfence.state.saved_copy import Staging
from epochfence.state.shard import Shard
from epochfence.storage import files
from epochfence.storage.export_file import get_block_bytes, get_staging_path
from epochfence.system.directory_lock import LOCK_FILE_NAME, DirectoryLock, DirectoryLockedError
from epochfence.system.paths import parse_local_path
from epochfence.transport.client import connect_service
from epochfence.transport.credentials import Token, get_credentials

__all__ = [
    "ExportInfo",
    "export_from_disks",
    "export_from_service",
    "export_from_upload",
    "export_periodically",
    "load_export",
]

logger = logging.getLogger(__name__)
EXPORT_TIMEOUT_SECONDS = 60.0
POLL_SECONDS = 0.1
HEARTBEAT_SECONDS = 5.0
MIN_WRITE_BYTES_PER_SECOND = 5e6
"""A write that takes `timeout` longer than this rate allows is blocked, and sends no heartbeat."""
MIN_SHARED_EXPORT_BYTES = 64 << 20
"""The exporter fetches a smaller state itself, since that needs fewer requests."""
MAX_SHARED_BLOCK_BYTES = 256 << 20
"""The exporter fetches a state with a larger block, which a member would have to hold in memory."""
ApplyUpdate = Callable[[dict[str, Array], dict[str, Array], int], Any]
_PERIODIC_NAME = re.compile(r"(?:step|weights)-(?:r\d{10,}-)?\d{10,}")


def is_output_occupied(output: Path) -> bool:
    return output.exists() and (not output.is_dir() or any(output.iterdir()))


def _check_output(output: Path) -> None:
    if is_output_occupied(output):
        raise ConfigurationError(f"output {output} exists and is not an empty directory")


def _delete_atomically(directory: Path) -> None:
    """Rename first, so that no export with missing files is ever visible or published."""
    deleted = directory.with_name(f".{directory.name.removeprefix('.')}.deleted")
    shutil.rmtree(directory.rename(deleted))


def _delete_interrupted_exports(output: Path) -> None:
    """Delete what killed writers of `output`, or of its periodic siblings, have left."""
    name = (
        _PERIODIC_NAME.pattern if _PERIODIC_NAME.fullmatch(output.name) else re.escape(output.name)
    )
    with suppress(PermissionError):
        for path in output.parent.iterdir():
            with suppress(OSError, DirectoryLockedError):
                if re.fullmatch(rf"\.{name}(\.[0-9a-f]{{8}}\.partial)?\.deleted", path.name):
                    shutil.rmtree(path)
                elif re.fullmatch(rf"\.{name}\.[0-9a-f]{{8}}\.partial", path.name) and any(
                    path.iterdir()  # The writer of an empty one may be about to lock it.
                ):
                    DirectoryLock(path, is_shared=True, is_blocking=False).release()
                    _delete_atomically(path)


def rename_abandoned_export(
    output: Path, info: ExportInfo, *, requires_all_ranks: bool = False
) -> None:
    """Free the name `output` if it has another state for the lineage and step of `info`.

    A job repeats its steps after its data directories are restored from a backup.
    """
    stored = find_any_rank_info(output)
    if stored is None or stored.step != info.step:
        return
    if get_lineage_id(stored.job_id) != get_lineage_id(info.job_id):
        return
    if stored.checksums != info.checksums:
        reason = "the state of an abandoned history"
    elif requires_all_ranks and (ranks := list_incomplete_ranks(output, stored)):
        reason = f"no complete files of the ranks {ranks}"
    else:
        return
    mark_abandoned(output, reason)


@contextmanager
def _create_atomically(output: Path) -> Iterator[Path]:
    output = output.resolve()
    files.create_directory(output.parent)
    _delete_interrupted_exports(output)
    temporary = output.with_name(f".{output.name}.{uuid.uuid4().hex[:8]}.partial")
    temporary.mkdir(0o700)
    try:
        with ExitStack() as stack:
            stack.callback(DirectoryLock(temporary, has_unique_name=True).release)
            yield temporary
            files.sync_directory(temporary)
            (temporary / LOCK_FILE_NAME).unlink()
            temporary.rename(output)
        files.sync_directory(output.parent)
    finally:
        shutil.rmtree(temporary, ignore_errors=True)


def _fetch_chunks(
    fetcher: Fetcher, manifest: Manifest, indexes: Container[int], step: int, scope: FetchScope
) -> Array:
    """Return a buffer for the whole state. Only the chunks at `indexes` occupy memory."""
    buffer = allocate_buffer(manifest.byte_count)
    staging = Staging(manifest, split_chunks(buffer.data, manifest.chunk_bytes))
    # A fetch skips the chunks that are present.
    staging.chunks.update((i, t) for i, t in enumerate(staging.targets) if i not in indexes)
    fetcher.fetch_state(staging, step, scope)
    return buffer


def _fetch_state(
    fetcher: Fetcher,
    snapshot: Snapshot,
    rank: int,
    scope: FetchScope,
    *,
    is_weights_only: bool = False,
) -> tuple[dict[str, Array], Manifest]:
    checksum = snapshot.checksums[rank]
    (manifest,) = fetcher.fetch_manifests(checksum, snapshot.step, scope, is_update=False)
    tensors, extent = manifest.tensors, slice(0, manifest.byte_count)
    if is_weights_only:
        tensors, extent = locate_weights(tensors)
    buffer = _fetch_chunks(fetcher, manifest, list_chunks(manifest, extent), snapshot.step, scope)
    return create_tensor_views(tensors, buffer[extent]), manifest


class _NoGrantError(TimeoutError):
    """The service granted no snapshot in time."""


class _Lease:
    """A leased snapshot. A thread points `fetcher` at the sources of each new epoch."""

    def __init__(self, addresses: Sequence[Address], token: Token, timeout: float) -> None:
        self._client = connect_service(addresses, token)
        self._timeout = timeout
        self._lock = threading.Lock()
        self._rank = 0
        self._is_fetching = False
        self._heartbeat_at, self._write_deadline = time.monotonic(), math.inf
        self._error: Exception | None = None
        self._results: SimpleQueue[SharedExportResult] = SimpleQueue()
        self._thread = threading.Thread(target=self._follow_grants, daemon=True)
        self._scope = FetchScope(threading.Event())
        self._fetcher = Fetcher(token)

    def acquire(self, request: RequestSnapshot, stopped: threading.Event) -> ExportInfo:
        self._client.send_message(request)
        deadline = time.monotonic() + self._timeout
        while (grant := self._receive_grant(POLL_SECONDS)) is None:
            self._send_heartbeat()
            if stopped.is_set() or time.monotonic() >= deadline:
                raise _NoGrantError(f"the service granted no snapshot within {self._timeout} s")
        self._grant = grant
        self._thread.start()
        snapshot = grant.snapshot
        return ExportInfo(
            format_job_id(grant.job_id, grant.id_number),
            snapshot.step,
            snapshot.checksums,
            grant.batch_count,
            grant.pending_batch_indexes,
            grant.inputs or {},
            grant.quarantined_batch_indexes,
            skipped_batches=grant.skipped_batches,
        )

    def _send_heartbeat(self) -> None:
        if (
            self._heartbeat_at + HEARTBEAT_SECONDS
            <= (now := time.monotonic())
            < self._write_deadline
        ):
            self._heartbeat_at = now
            with self._lock:
                self._client.send_message(ExportHeartbeat())

    def _receive_grant(self, timeout: float) -> SnapshotGrant | None:
        with suppress(TimeoutError, BlockingIOError):
            while not isinstance(message := self._client.receive_message(timeout), SnapshotGrant):
                if isinstance(message, CommandResult):
                    raise RefusedError(message.text)
                if isinstance(message, SharedExportResult):
                    self._results.put(message)
            return message
        return None

    def _select_sources(self) -> None:
        with self._lock:
            grant = self._grant
            addresses = tuple(select_sources(grant.sources, grant.offers, self._rank).values())
            self._fetcher.transfer = Transfer(TransferTag(grant.job_id, grant.epoch, ""), addresses)

    def _follow_grants(self) -> None:
        idle_poll_count = received_bytes = 0  # Counting polls excludes a pause of this process.
        try:
            # The thread waits on the event and not in the socket, so that `close` wakes it.
            while not self._scope.cancelled.wait(POLL_SECONDS):
                while (grant := self._receive_grant(timeout=0)) is not None:
                    if (grant.snapshot, grant.id_number) != (
                        self._grant.snapshot,
                        self._grant.id_number,
                    ):
                        raise _SnapshotReplacedError
                    self._grant = grant
                    self._select_sources()
                self._send_heartbeat()
                missing = next(iter(self._fetcher.missing.copy().values()), None)
                previous_bytes, received_bytes = received_bytes, self._fetcher.state_bytes
                is_idle = self._is_fetching and received_bytes == previous_bytes
                idle_poll_count = idle_poll_count + 1 if missing or is_idle else 0
                if idle_poll_count * POLL_SECONDS > self._timeout:
                    raise StorageError(missing or self._describe_timeout())
        except Exception as error:
            self._error = error
            self._scope.cancelled.set()

    def _describe_timeout(self) -> str:
        addresses = [str(members[self._rank]) for members in self._grant.sources.values()]
        return (
            f"no source has sent data of rank {self._rank} within timeout={self._timeout:g} s; "
            f"check that this host reaches the members' ports, such as {addresses[:3]}"
        )

    @contextmanager
    def _fetch_from(self, rank: int) -> Iterator[None]:
        self._rank, self._is_fetching, self._write_deadline = rank, True, math.inf
        self._select_sources()
        try:
            yield
        except DownloadCancelledError:
            assert self._error is not None
            raise self._error from None
        self._is_fetching = False

    def _request_holders(self, location: ExportLocation, timeout: float) -> str:
        """Return the error of the holders, or an empty string."""
        self._write_deadline = deadline = time.monotonic() + timeout
        with self._lock:
            self._client.send_message(location)
        while time.monotonic() < deadline:
            if self._error:
                raise self._error
            with suppress(Empty):
                return self._results.get(timeout=POLL_SECONDS).error
        return f"they have not finished within {timeout:.0f} s"

    def _fetch_weights_checksum(self, rank: int, manifest: Manifest, step: int) -> str:
        indexes = list_boundary_chunks(manifest)
        with self._fetch_from(rank):
            buffer = _fetch_chunks(self._fetcher, manifest, indexes, step, self._scope)
        return derive_weights_checksum(manifest, buffer.data)

    def export_by_holders(self, directory: Path, info: ExportInfo) -> bool:
        """Have each holder write its share of the files. Return False if they cannot."""
        manifests: list[Manifest] = []
        for rank, checksum in enumerate(info.checksums):
            with self._fetch_from(rank):
                fetched = self._fetcher.fetch_manifests(
                    checksum, info.step, self._scope, is_update=False
                )
            manifests.append(fetched[0])
        specs = [
            spec for each in manifests for spec in select_exported_tensors(each.tensors, info)[0]
        ]
        byte_count, block_bytes = (
            count_tensor_bytes(specs),
            max(map(get_block_bytes, specs), default=1),
        )
        if byte_count < MIN_SHARED_EXPORT_BYTES or block_bytes > MAX_SHARED_BLOCK_BYTES:
            return False
        timeout = self._timeout + byte_count / MIN_WRITE_BYTES_PER_SECOND
        for rank, manifest in enumerate(manifests):
            checksum = ""
            if info.is_weights_only:
                checksum = self._fetch_weights_checksum(rank, manifest, info.step)
            self._write_deadline = time.monotonic() + timeout
            write_rank_header(directory, rank, manifest, info, checksum)
        rounds = plan_rounds(directory, self._grant.sources)
        with ExitStack() as stack:
            if block_bytes > 1:
                rounds.insert(0, ExportLocation(str(directory), "stage"))
                for rank in range(len(manifests)):
                    (path := get_staging_path(directory, rank)).touch(0o600)
                    stack.callback(path.unlink)
            for location in rounds:
                if error := self._request_holders(location, timeout):
                    logger.info(
                        "fetching step %d, since its holders cannot write it: %s", info.step, error
                    )
                    return False
        return True

    def export_rank(self, directory: Path, rank: int, info: ExportInfo) -> None:
        with self._fetch_from(rank):
            state, manifest = _fetch_state(
                self._fetcher,
                self._grant.snapshot,
                rank,
                self._scope,
                is_weights_only=info.is_weights_only,
            )
        write_seconds = sum(array.nbytes for array in state.values()) / MIN_WRITE_BYTES_PER_SECOND
        self._write_deadline = time.monotonic() + self._timeout + write_seconds
        write_rank_file(directory, rank, state, manifest.tensors, info)

    def close(self) -> None:
        self._scope.cancelled.set()
        if self._thread.is_alive():
            self._thread.join()
        self._client.close()
        self._fetcher.close()


class _SnapshotReplacedError(EpochfenceError):
    """The leased snapshot lost a stripe, and the service granted a newer one."""


def _export_leased(
    addresses: Sequence[Address],
    token: Token,
    choose_output: Callable[[ExportInfo], Path | None],
    timeout: float,
    request: RequestSnapshot,
    stopped: threading.Event,
    *,
    is_weights_only: bool,
) -> ExportInfo:
    while True:
        with suppress(_SnapshotReplacedError), closing(_Lease(addresses, token, timeout)) as lease:
            info = replace(lease.acquire(request, stopped), is_weights_only=is_weights_only)
            request = RequestSnapshot()  # A lost snapshot is replaced at once.
            if (output := choose_output(info)) is not None:
                with _create_atomically(output) as directory:
                    if not lease.export_by_holders(directory, info):
                        for rank in range(len(info.checksums)):
                            lease.export_rank(directory, rank, info)
            return info


def export_from_service(
    addresses: Sequence[Address],
    token: Token,
    output: Path,
    timeout: float = EXPORT_TIMEOUT_SECONDS,
    *,
    is_weights_only: bool = False,
    job_id: str | None = None,
) -> ExportInfo:
    """Export a recent saved step of a running job, which keeps stepping.

    `timeout` bounds the wait for a snapshot, and the wait for chunks that no source sends.
    """

    def choose_output(info: ExportInfo) -> Path:
        if job_id not in (None, info.job_id):  # A handshake ignores the suffix of a rollback.
            raise RefusedError(f"the service runs job {info.job_id}, not job {job_id}")
        return Path(output)

    _check_output(parse_local_path(output, "output"))
    return _export_leased(
        addresses,
        token,
        choose_output,
        timeout,
        RequestSnapshot(),
        threading.Event(),
        is_weights_only=is_weights_only,
    )


def export_from_upload(
    checkpoint_url: str,
    output: Path,
    step: int | None = None,
    *,
    is_weights_only: bool = False,
    parallel_rank_count: int = 1,
) -> ExportInfo:
    """Export the newest upload, or that of `step`. No job has to run."""
    output = parse_local_path(output, "output")
    _check_output(output)
    upload = uploaded.find_upload(checkpoint_url, step)
    info = uploaded.describe_upload(upload, is_weights_only=is_weights_only)
    with _create_atomically(output) as directory:
        location = UploadLocation(checkpoint_url, upload.name)
        uploaded.write_rank_files(location, info, directory, parallel_rank_count)
    return info


def export_periodically(
    addresses: Sequence[Address],
    token: Token,
    output_directory: Path,
    interval_seconds: float,
    keep_count: int,
    stopped: threading.Event | None = None,
    on_export: Callable[[Path, ExportInfo], None] = lambda path, info: None,
    *,
    interval_steps: int | None = None,
    is_weights_only: bool = False,
) -> None:
    """Export to `output_directory/step-N`, or `weights-N`, until `stopped` is set.

    Failures are retried after `interval_seconds`. With `interval_steps`, that is its only use, and
    an export is due at each multiple of `interval_steps`.
    """
    token = get_credentials(token)
    if not interval_seconds > 0 or keep_count < 1:
        raise ConfigurationError(
            f"interval_seconds is {interval_seconds} and keep_count is {keep_count}, "
            "expected both to be positive"
        )
    output_directory, stopped = (
        parse_local_path(output_directory, "output_directory"),
        stopped or threading.Event(),
    )
    files.create_directory(output_directory)
    created: list[Path] = []

    def choose_output(info: ExportInfo) -> Path | None:
        files.create_directory(output_directory)  # It may have been moved away.
        output = output_directory / f"{_get_name_prefix(info)}-{info.step:010d}"
        job_ids = (stored.job_id for stored in _list_exports(output_directory).values())
        if others := [i for i in job_ids if get_lineage_id(i) != get_lineage_id(info.job_id)]:
            raise ConfigurationError(
                f"{output_directory} holds exports of job {min(others)}, not of {info.job_id}"
            )
        rename_abandoned_export(output, info)
        created[:] = [] if output.exists() else [output]
        return created[0] if created else None

    request = RequestSnapshot(interval_steps)
    while not stopped.is_set():
        start_time = time.monotonic()
        try:
            info = _export_leased(
                addresses,
                token,
                choose_output,
                EXPORT_TIMEOUT_SECONDS,
                request,
                stopped,
                is_weights_only=is_weights_only,
            )
            token.learn_job_id(get_lineage_id(info.job_id))
            # A parent's exports, and those of later steps, may be the only copies of their states.
            exports, prefix = _list_exports(output_directory), _get_name_prefix(info)
            paths = [path for path, stored in exports.items() if stored.step <= info.step]
            paths = [path for path in paths if path.name.rpartition("-")[0] == prefix]
            for path in [p for p in paths if not list_incomplete_ranks(p, exports[p])][
                :-keep_count
            ]:
                _delete_atomically(path)
        except (OSError, StorageError) as error:
            if interval_steps and isinstance(error, _NoGrantError):
                continue  # A new connection finds a service that has taken over.
            logger.warning("export failed; the next one is in %g s: %s", interval_seconds, error)
        else:
            for path in created:
                on_export(path, info)
            if interval_steps:
                request = RequestSnapshot(interval_steps, exported_step=info.step)
                continue
        stopped.wait(start_time + interval_seconds - time.monotonic())


def _get_name_prefix(info: ExportInfo) -> str:
    """The names of a rollback's exports sort after those of its parent."""
    fork_epoch = info.job_id.removeprefix(get_lineage_id(info.job_id)).removeprefix("-r")
    kind = "weights" if info.is_weights_only else "step"
    return f"{kind}-r{fork_epoch:0>10}" if fork_epoch else kind


def _list_exports(directory: Path) -> dict[Path, ExportInfo]:
    """Omit those that are damaged, or whose files are being moved away."""
    paths = sorted(path for path in directory.iterdir() if _PERIODIC_NAME.fullmatch(path.name))
    return {path: info for path in paths if (info := find_export_info(path))}


def _replay_rank(
    job: StoppedJob, fetcher: Fetcher, rank: int, scope: FetchScope, apply_update: ApplyUpdate
) -> tuple[dict[str, Array], Manifest]:
    # Copies are aligned like the job's arrays; the views of a buffer are not.
    views = _fetch_state(fetcher, job.checkpoint, rank, scope)[0]
    state = {name: np.array(views.pop(name), order="K") for name in list(views)}
    history = History(fetcher, rank, job.value)
    with closing(Shard(state)) as shard:
        for step in range(job.checkpoint.step + 1, job.value.step + 1):
            checksum = history.resolve_step(step, scope).update_checksum
            update, _ = fetcher.fetch_update(checksum, step, scope)
            gradients, _ = separate_metrics(update.create_apply_argument(update.link))
            apply_update(state, gradients, step)
            shard.check_bindings()
        manifest = shard.compute_manifest()
    if manifest.checksum != job.value.checksums[rank]:
        raise ReplayMismatchError(
            f"replaying steps {job.checkpoint.step + 1} to {job.value.step} of rank {rank} gave "
            f"checksum {manifest.checksum}, but the job saved {job.value.checksums[rank]}. "
            f"apply_update must be the job's. Environment: {describe_environment()}"
        )
    return state, manifest


class _Source(NamedTuple):
    """One way to obtain `snapshot`. With `apply_update`, it replays from the job's checkpoint."""

    job: StoppedJob
    snapshot: Snapshot
    apply_update: ApplyUpdate | None = None


def _write_from_disks(source: _Source, output: Path, *, is_weights_only: bool) -> ExportInfo:
    job, snapshot, apply_update = source
    info = replace(job.create_export_info(snapshot), is_weights_only=is_weights_only)
    scope = FetchScope(threading.Event(), is_missing_fatal=True)
    with _create_atomically(output) as directory:
        for rank in range(len(snapshot.checksums)):
            fetcher = Fetcher("", job.stores.get(rank, []))
            fetcher.transfer = Transfer(TransferTag(job.epoch.job.job_id, job.epoch.number, ""), ())
            try:
                if apply_update is None:
                    state, manifest = _fetch_state(
                        fetcher, snapshot, rank, scope, is_weights_only=is_weights_only
                    )
                else:
                    state, manifest = _replay_rank(job, fetcher, rank, scope, apply_update)
            except MissingDataError as error:
                raise MissingDataError(f"rank {rank}: {error}") from None
            write_rank_file(directory, rank, state, manifest.tensors, info)
    return info


def read_head_info(directories: list[Path]) -> ExportInfo:
    """Describe the step that `export_from_disks` exports."""
    with ExitStack() as stack:
        job = open_stopped_job(directories, stack)
        return job.create_export_info(job.value.snapshot)


def _list_sources(
    jobs: Iterable[StoppedJob], value: StepValue, apply_update: ApplyUpdate | None
) -> list[_Source]:
    sources = []
    for job in (each.select_value(value) for each in jobs):
        sources.append(_Source(job, value.snapshot))
        for base in job.list_older_checkpoints() if apply_update else ():
            sources.append(_Source(job.select_checkpoint(base), value.snapshot, apply_update))
    return sources


def _list_older_sources(job: StoppedJob) -> list[_Source]:
    older = job.list_older_checkpoints()
    points = (point for point in job.restore_points if point.commit.checkpoint not in older)
    return [
        *(_Source(job, checkpoint) for checkpoint in (job.value.snapshot, *older)),
        *(_Source(job.select_restore_point(point), point.commit.checkpoint) for point in points),
    ]


def _create_disk_error(
    jobs: list[StoppedJob], has_apply_update: bool, reason: str
) -> EpochfenceError:
    job, stored = jobs[0], jobs[-1]
    saved_step = max(job.value.step, job.released_step)
    if saved_step > (stored.optional_value or stored.value).step:
        return StorageError(
            f"the job has saved step {saved_step}, but the members' directories end at "
            f"step {stored.value.step}; export the job's upload (--checkpoint-url), pass its "
            "current directories, or accept their last checkpoint (--allow-older)"
        )
    if has_apply_update or not (older := job.list_older_checkpoints()):
        return StorageError(
            f"cannot rebuild step {job.value.step} from the given directories; {reason}"
        )
    is_committed = job.last_commit is not None and job.last_commit.value == job.value
    subject = "saved step" if is_committed else "step that may have been saved"
    return ConfigurationError(
        f"the last {subject} is {job.value.step}, but the last checkpoint is of step "
        f"{older[0].step}; pass the job's apply_update (--apply-update) to replay the "
        "later steps, accept that checkpoint (--allow-older), or resume the job and export "
        "while it runs"
    )


def export_from_disks(
    directories: Sequence[Path],
    output: Path,
    apply_update: ApplyUpdate | None = None,
    *,
    allow_older: bool = False,
    is_weights_only: bool = False,
) -> ExportInfo:
    """Export the step from which a resume on `directories` would continue.

    If that step has no checkpoint, `apply_update` replays the log. With `allow_older`, the last
    complete checkpoint is exported when the step cannot be rebuilt.
    """
    output = parse_local_path(output, "output")
    _check_output(output)
    with ExitStack() as stack:
        jobs = open_job_views([parse_local_path(p, "directories") for p in directories], stack)
        job, commit = jobs[0], jobs[0].last_commit
        # A resume drops a step that some disks refute, unless the others hold all its parts.
        values = [job.optional_value, job.value]
        values += [commit.value] if commit and job.is_value_disputed else []
        values = [value for value in values if value and value.step >= job.released_step]
        views = [each for each in jobs if each.epoch.job.full_id == job.epoch.job.full_id]
        sources = [s for v in filter(None, values) for s in _list_sources(views, v, apply_update)]
        if allow_older:
            sources += (source for each in jobs for source in _list_older_sources(each))
        reason = ""
        for source in sources:
            try:
                info = _write_from_disks(source, output, is_weights_only=is_weights_only)
            except MissingDataError as error:
                reason = str(error)
                continue
            for warning in job.warnings:
                logger.warning("%s", warning)
            if info.step < (newest := job.optional_value or job.value).step:
                logger.warning(
                    "exporting step %d; step %d may have been saved, but needs further directories "
                    "or --apply-update",
                    *(info.step, newest.step),
                )
            return info
    raise _create_disk_error(jobs, bool(apply_update) or allow_older, reason)
