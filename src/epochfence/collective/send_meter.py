"""Measures for how long a member's own link keeps its all-reduce connections busy.

A slow link delays all flows of its member, but only one flow of each peer. The time for which the
flows other than the slowest have unacknowledged data is therefore a property of the own link.
"""

import socket
import time
from collections.abc import Iterable

from epochfence.transport.tcp_progress import read_busy_seconds

MIN_INTERVAL_SECONDS = 0.25
"""The kernel counts in ticks of up to 10 ms, and shorter steps share one measurement."""


class SendMeter:
    def __init__(self) -> None:
        self._totals: dict[socket.socket, float] = {}
        self._measured_at, self._step_count, self._seconds = 0.0, 0, 0.0

    def measure_step(self, connections: Iterable[socket.socket]) -> float:
        """Return the mean busy seconds of a flow per step, or 0 without two measured flows."""
        self._step_count += 1
        if (now := time.monotonic()) - self._measured_at < MIN_INTERVAL_SECONDS:
            return self._seconds
        samples = ((each, read_busy_seconds(each)) for each in connections)
        previous, self._totals = self._totals, {c: s for c, s in samples if s is not None}
        deltas = sorted(total - previous[c] for c, total in self._totals.items() if c in previous)
        self._seconds = sum(deltas[:-1]) / max(1, len(deltas) - 1) / self._step_count
        self._measured_at, self._step_count = now, 0
        return self._seconds
