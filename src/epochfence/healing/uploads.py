"""Decides what a source sends when many learners ask it at once."""

import threading
import time
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager

MAX_CLIENT_COUNT = 3
"""Few uploads at full speed spread a rare chunk sooner than many slow ones."""
SLOT_TIMEOUT_SECONDS = 1.0
"""An older upload no longer counts, so a frozen learner blocks no other."""
MAX_OBJECT_COUNT = 16


class UploadScheduler:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._uploads: list[tuple[int, float]] = []
        self._served_counts: dict[str, Counter[int]] = {}

    def _count_other_clients(self, client_id: int) -> int:
        oldest_time = time.monotonic() - SLOT_TIMEOUT_SECONDS
        return len({client for client, start in self._uploads if start > oldest_time} - {client_id})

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
    ) -> Iterator[tuple[list[int], set[int], bool]]:
        """Yield the chunks to send, the least served chunks and whether others are served."""
        upload = (client_id, time.monotonic())
        with self._lock:
            other_count = self._count_other_clients(client_id)
            least_served = self._find_least_served(checksum, available)
            eligible = least_served if is_conditional else available
            granted = sorted(eligible.intersection(requested))
            if other_count >= MAX_CLIENT_COUNT:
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
            if granted:
                with self._lock:
                    self._uploads.remove(upload)
