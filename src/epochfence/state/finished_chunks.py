"""Tracks the chunks of an update that a running all-reduce has finished."""

import threading
from collections import Counter
from collections.abc import Sequence

from epochfence.state.update import Update

FinishedSpans = Sequence[tuple[int, int, int, int]]
"""Segment index, first element, element count and checksum. Disjoint spans are only appended."""


class FinishedChunks:
    """Thread-safe. It does not keep the update in memory."""

    def __init__(self, spans: FinishedSpans, chunk_bytes: int) -> None:
        self._spans, self._chunk_bytes = spans, chunk_bytes
        self._lock = threading.Lock()
        self._span_count = 0
        self._finished_bytes: Counter[int] = Counter()
        self._indexes: list[int] = []

    def list_indexes(self, update: Update) -> list[int]:
        """Return the chunks whose every byte is final, in the order in which they finished."""
        size = self._chunk_bytes
        with self._lock:
            spans = self._spans[self._span_count :]
            self._span_count += len(spans)
            # The bitmap of the sparse rows is not a segment of the update.
            parts = (update.find_byte_range(*s[:3]) for s in spans if s[0] < len(update.segments))
            for part in filter(None, parts):
                for index in range(part.start // size, (part.stop - 1) // size + 1):
                    start, stop = index * size, min(update.byte_count, (index + 1) * size)
                    self._finished_bytes[index] += min(part.stop, stop) - max(part.start, start)
                    if self._finished_bytes[index] == stop - start:
                        self._indexes.append(index)
            return self._indexes.copy()
