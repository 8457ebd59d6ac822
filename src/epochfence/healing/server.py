"""Serves manifests and chunks to learners and exports."""

import errno
import logging
import socket
import threading
import time
from collections.abc import Iterable
from contextlib import nullcontext, suppress
from functools import partial
from itertools import groupby
from typing import cast

from epochfence.healing.bundle import BundleManifest, create_bundle_manifest, read_bundle_chunks
from epochfence.healing.catalog import Catalog, Copy, select_copy
from epochfence.healing.dispatcher import RequestDispatcher
from epochfence.healing.messages import (
    INTACT_TRAILER,
    MAX_REQUEST_BYTES,
    OVERWRITTEN_TRAILER,
    SMALL_REQUEST_BYTES,
    Request,
    Response,
    TransferTag,
)
from epochfence.healing.uploads import UploadScheduler
from epochfence.state.layout import copy_memory
from epochfence.state.manifest import MAX_CHUNK_BYTES, ChunkSet, Manifest, group_ranges
from epochfence.state.memory import allocate_buffer, shorten_switch_interval
from epochfence.state.saved_copy import Pin, Staging
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import CheckpointStore, files
from epochfence.storage.stripe_file import StripeFile
from epochfence.storage.stripe_index import StripeIndex
from epochfence.transport.blocking import (
    receive_frame,
    send_frame,
    set_kernel_timeout,
    set_kernel_timeouts,
)
from epochfence.transport.framing import encode_frame
from epochfence.transport.sockets import TCP_NOTSENT_LOWAT
from epochfence.transport.stream import send_buffers, send_bytes, send_file_part

logger = logging.getLogger(__name__)
MEMBER_UPLOAD_COUNT, LEARNER_UPLOAD_COUNT = 20, 5
"""The limit for states, and also that for updates. A learner needs threads for its fetches."""
SPARE_THREAD_COUNT = 2
"""They answer probes while all uploads are running."""
MAX_ABORTED_TRANSFER_COUNT = 4096
MAX_ANCESTOR_BYTES = 1 << 20
RECEIVE_TIMEOUT_SECONDS = 5
SEND_TIMEOUT_SECONDS = 10
SHARED_SEND_SECONDS = 0.05
"""A longer send continues from a private copy, since the next step overwrites shared memory."""
UNSENT_LIMIT_BYTES = 256 << 10
"""Bounds what the kernel still sends for a request that the learner has cancelled."""


class ChunkServer:
    def __init__(self, shard: Shard | None, store: CheckpointStore | StripeIndex) -> None:
        """Without `shard`, only the files of `store` are served."""
        self._store = store
        self.catalog = Catalog(shard, store)
        self.rejected_count = 0
        self.sent_bytes = 0
        self._lock = threading.Lock()
        self._job_id = store.job_id
        self._epoch = 0
        self._aborted_transfers: dict[str, None] = {}
        # Snapshot uploads must not delay updates, which are on the admission path.
        self._state_uploads, self._update_uploads = UploadScheduler(), UploadScheduler()
        self._dispatcher = RequestDispatcher(self._answer_request, 0)
        self.limit_uploads(MEMBER_UPLOAD_COUNT)

    def limit_uploads(self, upload_count: int) -> None:
        self._upload_limit = upload_count
        self._dispatcher.thread_limit = 2 * upload_count + SPARE_THREAD_COUNT

    def set_epoch(self, job_id: str, epoch: int) -> None:
        """Reject requests of other jobs and of epochs below `epoch` from now on."""
        with self._lock:
            self._epoch = max(epoch, self._epoch) if job_id == self._job_id else epoch
            self._job_id = job_id

    def abort_transfers(self, ids: Iterable[str]) -> None:
        with self._lock:
            self._aborted_transfers.update(dict.fromkeys(filter(None, ids)))
            while len(self._aborted_transfers) > MAX_ABORTED_TRANSFER_COUNT:
                del self._aborted_transfers[next(iter(self._aborted_transfers))]

    def add_update(self, update: Update) -> None:
        """Serve the sealed `update` from memory until newer ones displace it."""
        self.catalog.add_update(update)

    def accept(self, connection: socket.socket) -> None:
        """Take ownership of an authenticated socket. Does not block."""
        with suppress(OSError):  # The first read fails too.
            set_kernel_timeouts(connection, RECEIVE_TIMEOUT_SECONDS, SEND_TIMEOUT_SECONDS)
            _select_local_congestion_control(connection)
            connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES)
        self._dispatcher.add_connection(connection)

    def _answer_request(self, connection: socket.socket) -> None:
        request = receive_frame(connection, Request, MAX_REQUEST_BYTES)
        with self._lock:
            rejection = self._check_fence(request.tag)
            self.rejected_count += bool(rejection)
        if rejection:
            send_frame(connection, Response(rejection, request.tag.job_id == self._job_id))
        else:
            self._serve_request(connection, request)

    def _check_fence(self, tag: TransferTag) -> str:
        # Before its first epoch, a new member serves its initial state to any job id.
        job_id = self._job_id if self._epoch > 0 else self._store.job_id
        if job_id not in (None, tag.job_id):
            return f"the source belongs to job {job_id}, not to {tag.job_id}"
        if tag.epoch < self._epoch:
            return f"epoch {tag.epoch} is older than the source's epoch {self._epoch}"
        if tag.transfer_id in self._aborted_transfers:
            return f"transfer {tag.transfer_id} was aborted"
        return ""

    def _collect_manifests(self, checksum: str, count: int) -> list[Manifest]:
        """Return the object's manifest, then up to `count - 1` of the preceding updates."""
        manifests: list[Manifest] = []
        byte_count = 0
        while len(manifests) < count and byte_count < MAX_ANCESTOR_BYTES:
            if (manifest := self.catalog.find_manifest(checksum)) is None:
                break
            manifests.append(manifest)
            byte_count += len(manifest.encoding)
            if manifest.link is None:
                break
            checksum = manifest.link.previous_checksum
        return manifests

    def _serve_request(self, connection: socket.socket, request: Request) -> None:
        part_count = request.update_count
        manifests = self._collect_manifests(
            request.checksum, max(part_count, request.manifest_count)
        )
        manifest, parts = None, manifests[:part_count]
        if len(parts) == part_count:
            manifest = create_bundle_manifest(parts) if part_count > 1 else parts[0]
        if manifest is None:
            send_frame(connection, Response())
            return
        part_copies = [self.catalog.find_copies(part) for part in parts]
        offers = (set[int]().union(*(copy.locations for copy in each)) for each in part_copies)
        available, copies = set.intersection(*offers), part_copies[0]
        if part_count > 1:
            available.intersection_update(range(manifest.chunk_count))
        # Parities are rarely needed, so they would always be the least served.
        scheduled = available.intersection((*range(manifest.chunk_count), *request.chunks))
        uploads = self._state_uploads if manifest.link is None else self._update_uploads
        encodings = [each.encoding for each in manifests[: request.manifest_count]]
        described = manifests[: max(1, request.manifest_count)]
        with uploads.grant_chunks(
            request.client_id,
            manifest.checksum,
            request.chunks,
            scheduled,
            is_conditional=request.is_conditional,
            connection=connection,
            thread_limit=self._upload_limit,
        ) as (granted, least_served, is_contended):
            response = Response(
                manifest_lengths=tuple(map(len, encodings)),
                chunks=tuple(granted),
                available=tuple(group_ranges(available)),
                least_served=tuple(group_ranges(least_served)),
                is_learner=any(isinstance(copy.holder, Staging) for copy in copies),
                is_contended=is_contended,
                is_reducing=self.catalog.is_reducing(),
                stripes=tuple(self.catalog.find_stripe(each.checksum) for each in described),
            )
            send_bytes(connection, b"".join((encode_frame(response), *encodings)))
            if not granted:
                return
            if isinstance(manifest, BundleManifest):
                copies = [read_bundle_chunks(manifest, part_copies, granted, request.copy_index)]
            is_small = len(granted) * manifest.chunk_bytes <= SMALL_REQUEST_BYTES
            # Every encrypted frame needs the GIL.
            with nullcontext() if is_small else shorten_switch_interval():
                self._send_chunks(connection, manifest, copies, granted, request.copy_index)

    def _send_chunks(
        self,
        connection: socket.socket,
        manifest: Manifest,
        copies: list[Copy],
        indexes: list[int],
        copy_index: int,
    ) -> None:
        is_overwritten = False
        for number, run in groupby(indexes, lambda index: select_copy(copies, index, copy_index)):
            holder, locations = copies[number]
            if isinstance(holder, ChunkSet):
                views = {index: cast(memoryview, locations[index]) for index in run}
                is_overwritten |= _send_from_memory(connection, holder, views)
            else:
                for start, stop in group_ranges(run):
                    offset = cast(int, locations[start])
                    _send_file_range(connection, manifest, holder, offset, range(start, stop))
        send_bytes(connection, OVERWRITTEN_TRAILER if is_overwritten else INTACT_TRAILER)
        with self._lock:
            self.sent_bytes += sum(map(manifest.get_chunk_bytes, indexes))

    def close(self) -> None:
        self._dispatcher.close()
        self.catalog.clear_updates()


def _select_local_congestion_control(connection: socket.socket) -> None:
    """Select Reno within one host, where there is no queue and BBR only limits the rate."""
    with suppress(OSError):
        if connection.getsockname()[:1] == connection.getpeername()[:1]:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def _send_or_copy(connection: socket.socket, views: list[memoryview]) -> list[memoryview]:
    """Send `views` for at most SHARED_SEND_SECONDS, and return copies of the unsent bytes."""
    sent_bytes = 0
    set_kernel_timeout(connection, socket.SO_SNDTIMEO, SHARED_SEND_SECONDS)
    with suppress(BlockingIOError):
        sent_bytes = send_buffers(
            connection, views, deadline=time.monotonic() + SHARED_SEND_SECONDS
        )
    set_kernel_timeout(connection, socket.SO_SNDTIMEO, SEND_TIMEOUT_SECONDS)
    copies = []
    for view in views:
        if unsent := view[sent_bytes:]:
            copies.append(allocate_buffer(len(unsent)).data)
            copy_memory(copies[-1], unsent)
        sent_bytes = max(0, sent_bytes - len(view))
    return copies


def _send_from_memory(
    connection: socket.socket, holder: ChunkSet, views: dict[int, memoryview]
) -> bool:
    """Send `views`, and return whether `holder` may have overwritten them meanwhile."""
    is_detached = isinstance(holder, Pin) and holder.detached_indexes.issuperset(views)
    unsent = []
    # A request above MAX_CHUNK_BYTES implies a fast link, so it needs no private copy.
    is_small = sum(map(len, views.values())) <= MAX_CHUNK_BYTES
    if is_small and not is_detached:
        unsent = _send_or_copy(connection, list(views.values()))
    else:
        files.transfer_vector(partial(send_buffers, connection), list(views.values()))
    is_overwritten = any(holder.chunks.get(index) is not view for index, view in views.items())
    files.transfer_vector(partial(send_buffers, connection), unsent)
    return is_overwritten


def _send_file_range(
    connection: socket.socket, manifest: Manifest, entry: StripeFile, offset: int, indexes: range
) -> None:
    byte_count, sent_bytes = sum(map(manifest.get_chunk_bytes, indexes)), 0
    try:
        with files.open_descriptor(entry.path) as descriptor:
            while sent_bytes < byte_count:
                part_bytes = send_file_part(
                    connection, descriptor, offset + sent_bytes, byte_count - sent_bytes
                )
                if not part_bytes:
                    entry.end_offset = offset + sent_bytes
                    raise OSError(errno.EIO, f"{entry.path} is truncated")
                sent_bytes += part_bytes
    except (ConnectionError, BlockingIOError):
        raise  # These come from the socket, although `open_descriptor` adds the path to them.
    except OSError as error:
        if error.errno in (errno.EIO, errno.ESTALE) or error.filename:
            logger.warning("cannot read %s: %s", entry.path, error)
            entry.record_read_error(indexes[sent_bytes // manifest.chunk_bytes])
        raise
