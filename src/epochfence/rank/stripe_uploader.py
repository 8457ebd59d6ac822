"""Uploads or exports a rank's share of a checkpoint from its disk, between the all-reduces."""

import os
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from epochfence.errors import EpochfenceError, StorageError
from epochfence.objectstore.chunks import UploadedShard, transfer_chunks
from epochfence.protocol.rank_messages import RankReply
from epochfence.protocol.uploads import StripeUploaded, UploadLocation, UploadStripe
from epochfence.state.manifest import get_first_copy_chunks
from epochfence.storage import CheckpointStore, files
from epochfence.storage.export_file import ExportFile

MAX_PAUSE_SECONDS = 1.0
"""A chunk waits at most this long for a running all-reduce, so that an upload always ends."""
POLL_SECONDS = 0.005


class StripeUploader:
    """Runs the newest request on its own threads. No method blocks."""

    def __init__(
        self,
        rank: int,
        store: CheckpointStore,
        is_reducing: Callable[[], bool],
        send_reply: Callable[[RankReply], None],
    ) -> None:
        self._rank, self._store = rank, store
        self._is_reducing, self._send_reply = is_reducing, send_reply
        self._cancelled = threading.Event()
        self._pause_seconds = MAX_PAUSE_SECONDS

    def record_computation(self, seconds: float) -> None:
        """The link is idle only during a computation, so a longer pause gains nothing."""
        self._pause_seconds = min(MAX_PAUSE_SECONDS, seconds)

    def start_upload(self, command: UploadStripe) -> None:
        self.cancel_upload()
        self._cancelled = threading.Event()
        arguments = (command, self._cancelled)
        try:
            threading.Thread(
                target=self._run_upload, args=arguments, name="epochfence-upload", daemon=True
            ).start()
        except RuntimeError as error:  # The process is at its limit on threads.
            self._send_reply(StripeUploaded(command.request_id, f"rank {self._rank}: {error}"))

    def cancel_upload(self) -> None:
        self._cancelled.set()

    def _run_upload(self, command: UploadStripe, cancelled: threading.Event) -> None:
        error_text = ""
        try:
            self._upload_stripe(command, cancelled)
        except (EpochfenceError, OSError, RuntimeError) as error:
            error_text = f"rank {self._rank}: {error}"
        if not cancelled.is_set():
            self._send_reply(StripeUploaded(command.request_id, error_text))

    def _wait_for_link(self, cancelled: threading.Event) -> None:
        deadline = time.monotonic() + self._pause_seconds
        while self._is_reducing() and time.monotonic() < deadline:
            if cancelled.wait(POLL_SECONDS):
                return

    def _upload_stripe(self, command: UploadStripe, cancelled: threading.Event) -> None:
        step, checksum = command.snapshot.step, command.snapshot.checksums[self._rank]
        if (manifest := self._store.read_manifest(checksum)) is None:
            raise StorageError(f"{self._store.directory} has no checkpoint of step {step}")
        entries = self._store.find_stripe_files(checksum)
        offsets = [(entry.path, entry.get_chunk_offsets(manifest)) for entry in entries]

        def find_chunk(index: int) -> bytes | None:
            self._store.background_gate.wait_until_open()
            for path, by_index in offsets:
                if index in by_index:
                    with files.open_descriptor(path) as descriptor:
                        data = os.pread(
                            descriptor, manifest.get_chunk_bytes(index), by_index[index]
                        )
                    if manifest.verify_chunk(index, memoryview(data)):
                        return data
            return None

        def load_chunk(index: int) -> bytes:
            if (data := find_chunk(index)) is None:
                raise StorageError(f"{self._store.directory} lacks chunk {index} of step {step}")
            return data

        location, wait_for_link = command.location, partial(self._wait_for_link, cancelled)
        indexes = get_first_copy_chunks(manifest.chunk_count, command.stripe)
        if isinstance(location, UploadLocation):
            shard = UploadedShard(location, self._rank, checksum, cancelled)
            shard.check_shared_store()
            shard.write_chunks(manifest, indexes, load_chunk, wait_for_link, cancelled)
            if command.stripe.index == 0 and not cancelled.is_set():
                shard.write_manifest(manifest)
            return
        if (phase := location.get_rank_phase(self._rank)) is None:
            return
        file = ExportFile(Path(location.directory), self._rank, manifest, find_chunk)
        if phase == "stage":
            transfer, indexes = file.stage_chunk, file.select_staged_chunks(indexes)
        else:
            transfer = file.write_chunk if phase == "write" else file.verify_chunk
            indexes = file.select_written_chunks(indexes)

        def transfer_chunk(index: int) -> None:
            wait_for_link()
            transfer(index)

        transfer_chunks(transfer_chunk, indexes, cancelled)
