"""Measures how fast a lane delivers its inputs, which every member sends whatever it owns."""

import socket
import time
from collections.abc import Collection, Mapping
from operator import sub
from statistics import median
from typing import NamedTuple

from epochfence.transport.tcp_progress import read_busy_seconds, read_tcp_progress

MEASURED_FRACTION = 0.9
"""Of a flow's inputs. The last ones wait for the commit of the previous step."""
MIN_MEASURED_FRACTION = 0.5
"""A flow has fewer bytes if they are reused, or the kernel took them before the peer started."""


class InputRate(NamedTuple):
    seconds_per_byte: float
    """Of all the lane's flows, over the time in which the inputs were unacknowledged."""
    busy_fraction: float
    """The share of that time in the elapsed time."""


class _Counters(NamedTuple):
    seconds: float
    busy_seconds: float
    acknowledged_bytes: int
    other_bytes: int
    """Those of the connections that carry no inputs."""


def _read_acknowledged_bytes(connection: socket.socket) -> int:
    return progress.acknowledged_bytes if (progress := read_tcp_progress(connection)) else 0


class InputMeter:
    """Serves one operation. It uses the median flow, since a slow peer delays only its own.

    `sockets` are the lane's current connections, by peer.
    """

    def __init__(self, input_bytes: Mapping[int, int]) -> None:
        """`input_bytes` are by peer."""
        self._input_bytes = input_bytes
        self._initial_counters: dict[int, _Counters] = {}
        self._rates: list[InputRate] = []

    def start_flow(self, peer: int, sockets: Mapping[int, socket.socket]) -> None:
        """Call this once `peer` reads. The time before that depends on its computation."""
        if peer in self._input_bytes:
            self._initial_counters |= self._read_counters([peer], sockets)

    def sample_flows(
        self, sockets: Mapping[int, socket.socket], min_fraction: float = MEASURED_FRACTION
    ) -> None:
        """End the measurement of each flow that has delivered `min_fraction` of its inputs."""
        for peer, last in self._read_counters(self._initial_counters, sockets).items():
            change = _Counters(*map(sub, last, self._initial_counters[peer]))
            if change.acknowledged_bytes >= min_fraction * self._input_bytes[peer]:
                del self._initial_counters[peer]
                byte_count = change.acknowledged_bytes * len(self._input_bytes)
                byte_count += max(0, change.other_bytes)
                fraction = change.busy_seconds / max(change.seconds, change.busy_seconds, 1e-9)
                self._rates.append(InputRate(change.busy_seconds / byte_count, fraction))

    def measure_rate(self, sockets: Mapping[int, socket.socket]) -> InputRate | None:
        """Call this at the operation's end. Return None if no flow was measured."""
        self.sample_flows(sockets, MIN_MEASURED_FRACTION)
        return InputRate(*map(median, zip(*self._rates, strict=True))) if self._rates else None

    def _read_counters(
        self, peers: Collection[int], sockets: Mapping[int, socket.socket]
    ) -> dict[int, _Counters]:
        others = sockets.keys() - self._input_bytes.keys() if peers else ()
        other_bytes = sum(_read_acknowledged_bytes(sockets[peer]) for peer in others)
        return {
            peer: _Counters(
                time.monotonic(), seconds, _read_acknowledged_bytes(sockets[peer]), other_bytes
            )
            for peer in peers
            if peer in sockets and (seconds := read_busy_seconds(sockets[peer])) is not None
        }
