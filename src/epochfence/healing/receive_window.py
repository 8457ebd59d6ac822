"""Bounds the bytes in flight to a learner, and with them the delay of its heartbeats.

TCP alone fills the queue in front of the learner's link, however deep it is.
"""

import math
import socket
import threading
import time
from collections import deque
from contextlib import suppress

from epochfence.transport.sockets import TCP_WINDOW_CLAMP
from epochfence.transport.stream import receive_buffers
from epochfence.transport.tcp_progress import read_tcp_progress

QUEUE_SECONDS = 0.4
"""The time that chunks may spend in queues, those that the sources' all-reduce fills included."""
BACKGROUND_QUEUE_SECONDS, BACKGROUND_INITIAL_BYTES = 0.15, 128 << 10
"""A member is removed after a silence that a learner survives, and its all-reduce queues too."""
BACKGROUND_MIN_SHARE_COUNT = 4
"""An advertised window cannot be withdrawn, so idle connections get no more than busy ones."""
SAMPLE_SECONDS = 0.25
RATE_SAMPLE_COUNT = 3
"""A rate covers this many samples, since a retransmission releases many bytes at once."""
PEAK_RATE_COUNT = 80
MIN_STREAM_SEGMENT_COUNT = 3
MAX_STREAM_WINDOW_BYTES = 1 << 30
READS_PER_WINDOW = 8
MIN_READ_BYTES = 16 << 10


class ReceiveWindow:
    """Divides one window among the chunk requests of a rank. Thread-safe."""

    def __init__(self, *, is_background: bool = False) -> None:
        """With `is_background`, the window is also bounded before a rate has been measured."""
        self._queue_seconds = BACKGROUND_QUEUE_SECONDS if is_background else QUEUE_SECONDS
        self._min_share_count = BACKGROUND_MIN_SHARE_COUNT if is_background else 1
        self._lock = threading.Lock()
        self._received_bytes: dict[socket.socket, int] = {}
        self._total_bytes = 0
        self._samples: deque[tuple[float, int]] = deque(maxlen=RATE_SAMPLE_COUNT + 1)
        self._rates: deque[float] = deque(maxlen=PEAK_RATE_COUNT)
        self._min_round_trip_seconds = math.inf
        self._stream_count = 0
        self._window_bytes = BACKGROUND_INITIAL_BYTES if is_background else math.inf
        self._min_stream_bytes = 0

    @property
    def is_full(self) -> bool:
        """Whether one more stream would leave each too few segments."""
        return (self._stream_count + 1) * self._min_stream_bytes > self._window_bytes

    def count_streams(self, difference: int) -> None:
        with self._lock:
            self._stream_count += difference

    def add_connection(self, connection: socket.socket) -> None:
        with self._lock:
            self._received_bytes[connection] = 0
            self._read_connection(connection)
            self._clamp_window(connection)

    def close_connection(self, connection: socket.socket) -> None:
        """Close it only once no sample can use its descriptor, which another socket may get."""
        with self._lock:
            del self._received_bytes[connection]
        connection.close()

    def receive_buffers(self, connection: socket.socket, buffers: list[memoryview]) -> int:
        """Fill a prefix of `buffers`, and return its positive length in bytes.

        The kernel's buffer autotuning overwrites the clamp during a read, so each read covers a
        fraction of the window and then restores the clamp.
        """
        remaining_bytes = max(MIN_READ_BYTES, self._get_stream_bytes() // READS_PER_WINDOW)
        prefix = []
        for buffer in buffers:
            prefix.append(buffer[:remaining_bytes])
            if (remaining_bytes := remaining_bytes - len(buffer)) <= 0:
                break
        byte_count = receive_buffers(connection, prefix, socket.MSG_WAITALL)
        self._clamp_window(connection)
        return byte_count

    def update_window(self) -> None:
        """Measure the rate if a sample is due, and resize each connection's TCP window."""
        now = time.monotonic()
        with self._lock:
            elapsed_seconds = now - self._samples[-1][0] if self._samples else math.inf
            if elapsed_seconds < SAMPLE_SECONDS or not self._stream_count:
                return
            if elapsed_seconds > RATE_SAMPLE_COUNT * SAMPLE_SECONDS:
                self._samples.clear()  # A time without requests says nothing about the link.
            for connection in self._received_bytes:
                self._read_connection(connection)
            self._samples.append((now, self._total_bytes))
            start_time, start_bytes = self._samples[0]
            if len(self._samples) > RATE_SAMPLE_COUNT and self._total_bytes > start_bytes:
                self._rates.append((self._total_bytes - start_bytes) / (now - start_time))
                seconds = 2 * self._min_round_trip_seconds + self._queue_seconds
                self._window_bytes = max(self._rates) * seconds
            for connection in self._received_bytes:
                self._clamp_window(connection)

    def _read_connection(self, connection: socket.socket) -> None:
        if (progress := read_tcp_progress(connection)) is None:
            return
        self._total_bytes += progress.received_bytes - self._received_bytes[connection]
        self._received_bytes[connection] = progress.received_bytes
        self._min_round_trip_seconds = min(
            self._min_round_trip_seconds, progress.min_round_trip_us / 1e6
        )
        self._min_stream_bytes = max(
            self._min_stream_bytes, MIN_STREAM_SEGMENT_COUNT * progress.max_segment_bytes
        )

    def _get_stream_bytes(self) -> int:
        share_bytes = self._window_bytes / max(self._min_share_count, self._stream_count)
        return int(min(MAX_STREAM_WINDOW_BYTES, max(self._min_stream_bytes, share_bytes)))

    def _clamp_window(self, connection: socket.socket) -> None:
        if self._window_bytes < math.inf:
            byte_count = self._get_stream_bytes()
            with suppress(OSError):
                connection.setsockopt(socket.IPPROTO_TCP, TCP_WINDOW_CLAMP, byte_count)
