"""Gives the flows of an all-reduce equal, small TCP windows while the link limits them.

Unlimited flows overflow the link's queue, the slowest one holds up every block, and an aborted
attempt leaves seconds of data in the socket buffers. See journal/all-reduce-pacing.md.
"""

import math
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

QUEUE_SECONDS = 0.07
"""The time that the link needs for the windows of all flows, beyond their round trips."""
ROUND_TRIP_COUNT = 4
"""Lets the rate grow, and lets the last flows of a block fill the link."""
FRAGMENTS_PER_WINDOW = 3
"""A socket holds up to two unsent fragments, which no frame of a higher priority can overtake."""
MIN_FRAGMENT_BYTES = 8 << 10
MAX_QUEUE_BYTES = 1 << 20
"""Flows with a larger share of QUEUE_SECONDS are not limited."""
OPERATION_RATE_COUNT = 8
MAX_WINDOW_FACTOR = 4
"""Of a first copy, whose sender has few other flows (journal/first-copies-shared-the-link.md)."""
SLOW_GROUP_WINDOW_FACTOR = 2.5
"""A slow group's acknowledgements wait behind its inputs, whose windows suit faster links."""


class FlowLimits(NamedTuple):
    window_bytes: int
    """The receive window, which bounds the peer's bytes in flight."""
    fragment_bytes: int
    """The size of one write, and the unsent bytes below which the next one follows."""


def count_active_flows(flow_bytes: Collection[int]) -> float:
    """Return the number of flows that share the link at a typical time. Short ones count less."""
    return sum(flow_bytes) ** 2 / sum(count**2 for count in flow_bytes) if flow_bytes else 1


def is_flow_limited(flow_rate: float) -> bool:
    return flow_rate * QUEUE_SECONDS <= MAX_QUEUE_BYTES


def compute_flow_limits(
    flow_rate: float, segment_bytes: int, round_trip_seconds: float
) -> FlowLimits | None:
    """Return the limits of a flow whose equal share of the link is `flow_rate` bytes per second."""
    if not is_flow_limited(flow_rate):
        return None
    queue_bytes = int(flow_rate * QUEUE_SECONDS)
    window_bytes = queue_bytes + flow_rate * ROUND_TRIP_COUNT * round_trip_seconds
    segment_count = math.ceil(max(window_bytes, MIN_FRAGMENT_BYTES) / segment_bytes)
    fragment_bytes = max(queue_bytes // FRAGMENTS_PER_WINDOW, segment_bytes, MIN_FRAGMENT_BYTES)
    return FlowLimits(segment_count * segment_bytes, fragment_bytes)


class ReceiveMeter:
    """Measures a lane's receive rate over the intervals in which it waits for the link.

    A whole operation's mean is about equal on all members, and so are their windows. It need not
    be exact, since the windows limit the rate only if the round trip exceeds QUEUE_SECONDS.
    """

    def __init__(self) -> None:
        self._operation_rates: deque[float] = deque(maxlen=OPERATION_RATE_COUNT)
        self._last_sample: tuple[float, int] | None = None
        self._byte_count, self._seconds = 0, 0.0
        self._measured_phase = 0

    def get_rate(self) -> float | None:
        """Return bytes per second, or None unless the link limits the operations."""
        running_rate = self._get_running_rate()
        if not self._operation_rates:
            return running_rate
        # The running rate is noisy, but corrects an estimate that is far too low.
        return max(*self._operation_rates, (running_rate or 0) / 2)

    def add_sample(self, now: float, received_bytes: int | None) -> None:
        """`received_bytes` is a running total, or None if no frame is partly received."""
        last = self._last_sample
        self._last_sample = None if received_bytes is None else (now, received_bytes)
        if last and received_bytes and received_bytes > last[1]:
            self._byte_count += received_bytes - last[1]
            self._seconds += now - last[0]

    def end_operation(self, is_complete: bool, phase: int = 0) -> None:
        """A short `phase` says nothing about the link if the attempt's other one is long."""
        if rate := self._get_running_rate():
            self._operation_rates.append(rate)
            self._measured_phase = phase
        elif is_complete and phase == self._measured_phase:
            self._operation_rates.clear()
        self._last_sample, self._byte_count, self._seconds = None, 0, 0.0

    def _get_running_rate(self) -> float | None:
        return self._byte_count / self._seconds if self._seconds else None
