"""Decides what a source sends when many learners ask it at once."""

import math
import socket
import threading
import time
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from epochfence.transport.blocking import shut_down
from epochfence.transport.tcp_progress import read_tcp_progress

MAX_CLIENT_COUNT = 4
"""Few uploads at full speed spread a rare chunk sooner than many slow ones."""
SLOT_TIMEOUT_SECONDS = 1.0
"""An upload without progress no longer counts, so a frozen learner blocks no other."""
EVICTION_TIMEOUT_SECONDS = 3.0
"""An upload without progress is ended if another client needs its thread."""
MAX_OBJECT_COUNT = 16


@dataclass(eq=False)
class _Upload:
    """Lasts until the learner has acknowledged it, so that uploads cannot fill a link's queue."""

    client_id: int
    connection: socket.socket | None
    progress_time: float
    acknowledged_bytes: int = -1
    is_written: bool = False
    is_delivered: bool = False

    def refresh_progress(self, now: float) -> None:
        progress = read_tcp_progress(self.connection)
        if progress and progress.acknowledged_bytes != self.acknowledged_bytes:
            self.acknowledged_bytes, self.progress_time = progress.acknowledged_bytes, now
        is_queued = progress and (progress.unacknowledged_segment_count or progress.unsent_bytes)
        self.is_delivered = self.is_written and not is_queued


class UploadScheduler:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._uploads: list[_Upload] = []
        self._served_counts: dict[str, Counter[int]] = {}

    def _count_other_clients(self, client_id: int) -> int:
        now = time.monotonic()
        for upload in self._uploads:
            if upload.is_written or upload.client_id != client_id:
                upload.refresh_progress(now)
        self._uploads = [upload for upload in self._uploads if not upload.is_delivered]
        oldest_time = now - SLOT_TIMEOUT_SECONDS
        clients = {each.client_id for each in self._uploads if each.progress_time > oldest_time}
        return len(clients - {client_id})

    def _has_free_thread(self, client_id: int, thread_limit: float) -> bool:
        writing = [upload for upload in self._uploads if not upload.is_written]
        if len(writing) < thread_limit:
            return True
        oldest_time = time.monotonic() - EVICTION_TIMEOUT_SECONDS
        for upload in writing:
            is_stalled = upload.client_id != client_id and upload.progress_time < oldest_time
            if is_stalled and upload.connection:
                shut_down(upload.connection)
        return False

    def _find_least_served(self, checksum: str, available: set[int]) -> set[int]:
        counts = self._served_counts.get(checksum)
        if not counts or not available:
            return available
        if unserved := available - counts.keys():
            return unserved
        lowest_count = min(map(counts.__getitem__, available))
        return {index for index in available if counts[index] == lowest_count}

    @contextmanager
    def grant_chunks(
        self,
        client_id: int,
        checksum: str,
        requested: Collection[int],
        available: set[int],
        *,
        is_conditional: bool,
        connection: socket.socket | None = None,
        thread_limit: float = math.inf,
    ) -> Iterator[tuple[list[int], set[int], bool]]:
        """Yield the chunks to send, the least served chunks and whether others are served.

        No chunk is granted while `thread_limit` uploads are being written.
        """
        upload = _Upload(client_id, connection, time.monotonic())
        with self._lock:
            other_count = self._count_other_clients(client_id)
            least_served = self._find_least_served(checksum, available)
            eligible = least_served if is_conditional else available
            granted = sorted(eligible.intersection(requested))
            if other_count >= MAX_CLIENT_COUNT or (
                granted and not self._has_free_thread(client_id, thread_limit)
            ):
                granted = []
            if granted:
                self._uploads.append(upload)
                counts = self._served_counts[checksum] = self._served_counts.pop(
                    checksum, Counter()
                )
                counts.update(granted)
                if len(self._served_counts) > MAX_OBJECT_COUNT:
                    del self._served_counts[next(iter(self._served_counts))]
                least_served = self._find_least_served(checksum, available)
        try:
            yield granted, least_served, other_count > 0
        finally:
            with self._lock:
                upload.is_written = True
