"""The rate limit, and the size and number of concurrent requests that suit the link."""

import math
import statistics
import time
from collections import deque

MIN_STREAM_COUNT, SHARED_STREAM_COUNT, MAX_STREAM_COUNT = 2, 5, 12
"""SHARED_STREAM_COUNT exceeds a source's upload slots by one, since some requests are refused."""
MAX_REDUCE_STREAM_COUNT, REDUCE_STREAMS_PER_SOURCE = 24, 3
"""In the queues of an all-reduce, each TCP flow gets an equal share. A learner needs about two
flows per source to fill its link; many more would only slow the all-reduce."""
MAX_QUEUE_SECONDS = 0.15
"""Heartbeats and the all-reduce wait in the same queues as the chunks."""
MIN_REDUCE_QUEUE_SECONDS = 0.025
"""A longer delay shows an all-reduce that saturates the link. Its pacing queues at most 70 ms."""
MIN_BATCH_BYTES, MAX_BATCH_BYTES = 64 << 10, 32 << 20
LARGE_BATCH_BYTES, MIN_LARGE_BATCH_COUNT = 8 << 20, 32
"""A batch above LARGE_BATCH_BYTES is at most 1 / MIN_LARGE_BATCH_COUNT of its object, so that the
last batches leave few streams idle."""
FAST_REQUEST_SECONDS, SLOW_REQUEST_SECONDS = 0.04, 0.2
FAST_PART_COUNT = 4
"""On a fast link, further requests for a small object cost more CPU time than they save."""
MIN_OVERDUE_SECONDS = 0.1
OVERDUE_FACTOR = 3
TAIL_FACTOR = 2
BURST_SECONDS = 0.1


class RateLimiter:
    """A token bucket that starts empty. Bytes are paid for before they are requested."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self._balance_bytes = 0.0
        self._time = time.monotonic()

    def get_allowance(self, chunk_bytes: int) -> float:
        now = time.monotonic()
        balance = self._balance_bytes + (now - self._time) * self.bytes_per_second
        self._balance_bytes = min(balance, chunk_bytes + BURST_SECONDS * self.bytes_per_second)
        self._time = now
        return self._balance_bytes

    def charge_bytes(self, byte_count: int) -> None:
        """A negative `byte_count` refunds bytes that did not arrive."""
        self._balance_bytes -= byte_count


class LinkEstimate:
    """Keeps requests short, so that an abort or a dead source discards little work."""

    def __init__(self, initial_batch_bytes: int = 1 << 20) -> None:
        self.stream_count = 4
        self.batch_bytes = initial_batch_bytes
        self.overdue_seconds = 2 * MIN_OVERDUE_SECONDS
        self.median_seconds = math.inf
        self._is_fast = False
        self._reduce_stream_count = self.stream_count
        self._durations: deque[float] = deque(maxlen=9)
        self._latencies: deque[tuple[float, bool]] = deque(maxlen=9)
        self._min_latency_seconds = math.inf

    def record_latency(self, seconds: float, *, is_reducing: bool) -> None:
        """`is_reducing`: the source's all-reduce, not this learner, has filled the queues."""
        self._latencies.append((seconds, is_reducing))
        self._min_latency_seconds = min(self._min_latency_seconds, seconds)

    def record_reduce(self, source_count: int) -> None:
        """A source is in an all-reduce, beside which the initial streams cannot fill the link."""
        stream_count = REDUCE_STREAMS_PER_SOURCE * source_count
        self._reduce_stream_count = min(MAX_REDUCE_STREAM_COUNT, stream_count)
        if not self._durations:
            self.stream_count = max(self.stream_count, self._reduce_stream_count // 2)

    def _get_queue_seconds(self, *, is_reducing: bool) -> float:
        """Return the queueing delay that is due to an all-reduce, or the one that is not."""
        delays = [
            seconds - self._min_latency_seconds if was_reducing == is_reducing else 0.0
            for seconds, was_reducing in self._latencies.copy()
        ]
        return statistics.median(delays) if delays else 0.0

    def record_request(self, byte_count: int, seconds: float, *, is_shared: bool) -> None:
        """`is_shared`: the source also serves other learners, or is one."""
        self._durations.append(seconds)
        median_seconds = self.median_seconds = statistics.median(self._durations.copy())
        self.overdue_seconds = max(MIN_OVERDUE_SECONDS, OVERDUE_FACTOR * median_seconds)
        reduce_queue_seconds = self._get_queue_seconds(is_reducing=True)
        if max(seconds, median_seconds) < 2 * reduce_queue_seconds:  # The request mostly waited.
            self.batch_bytes = min(MAX_BATCH_BYTES, max(self.batch_bytes, 2 * byte_count))
        elif median_seconds > SLOW_REQUEST_SECONDS + 4 * reduce_queue_seconds:
            self.batch_bytes = max(MIN_BATCH_BYTES, self.batch_bytes // 2)
        # Among learners, few streams finish a chunk sooner, so that it can be forwarded. A lone
        # learner needs many, since each gets a small share of a link that an all-reduce fills.
        if (queue_seconds := self._get_queue_seconds(is_reducing=False)) > MAX_QUEUE_SECONDS:
            self.stream_count = max(MIN_STREAM_COUNT, self.stream_count - 1)
        elif reduce_queue_seconds > MIN_REDUCE_QUEUE_SECONDS:
            self.stream_count = self._reduce_stream_count
        elif self.stream_count > MAX_STREAM_COUNT:
            self.stream_count -= 1
        elif is_shared and median_seconds > SLOW_REQUEST_SECONDS:
            self.stream_count = max(SHARED_STREAM_COUNT, self.stream_count - 1)
        elif (not is_shared or median_seconds < SLOW_REQUEST_SECONDS / 2) and (
            queue_seconds < MAX_QUEUE_SECONDS / 2
        ):
            self.stream_count = min(MAX_STREAM_COUNT, self.stream_count + 1)
        self._is_fast = median_seconds < FAST_REQUEST_SECONDS
        if max(seconds, median_seconds) < FAST_REQUEST_SECONDS:
            self.batch_bytes = min(MAX_BATCH_BYTES, max(self.batch_bytes, 2 * byte_count))

    def get_tail_timeout(self, request_count: int) -> float:
        """Return the seconds without a response after which the last requests leave the link idle.

        A busy link completes `stream_count` requests in `median_seconds`.
        """
        if self._is_fast or 2 * request_count > self.stream_count:
            return math.inf
        busy_seconds = self.median_seconds * request_count / self.stream_count
        return max(MIN_OVERDUE_SECONDS, TAIL_FACTOR * busy_seconds)

    def count_batch_chunks(self, chunk_bytes: int, object_bytes: int) -> int:
        part_count = FAST_PART_COUNT if self._is_fast else self.stream_count
        share_bytes = max(4 * MIN_BATCH_BYTES, math.ceil(object_bytes / part_count))
        limit_bytes = max(LARGE_BATCH_BYTES, math.ceil(object_bytes / MIN_LARGE_BATCH_COUNT))
        return max(1, min(self.batch_bytes, share_bytes, limit_bytes) // chunk_bytes)
