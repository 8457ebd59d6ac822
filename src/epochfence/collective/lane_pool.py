"""The lanes of one member. Those that only large operations use are connected on first demand."""

import socket
import threading
from collections.abc import Iterator
from functools import partial

from epochfence.collective.frames import Header
from epochfence.collective.lane import Lane
from epochfence.protocol.records import Address
from epochfence.transport.credentials import Token


class LanePool:
    """Thread-safe. A demand, this member's or a peer's, also applies to all later epochs."""

    def __init__(self, group: int, token: Token, is_paced: bool) -> None:
        self._create_lane = partial(
            Lane, group=group, token=token, hand_over=self.route_socket, is_paced=is_paced
        )
        self._lanes = [self._create_lane(0)]
        self._lock = threading.Lock()
        self._epoch: tuple[int, int, dict[int, Address]] = (0, 0, {})
        self._connected_count = self._demanded_count = self._max_count = 0

    def __iter__(self) -> Iterator[Lane]:
        return iter(self._lanes.copy())

    def set_epoch(
        self, job: int, epoch: int, neighbors: dict[int, Address], min_count: int, max_count: int
    ) -> None:
        with self._lock:
            self._epoch, self._connected_count, self._max_count = (
                (job, epoch, neighbors),
                0,
                max_count,
            )
            count = min(max_count, max(min_count, self._demanded_count))
            for lane in self._lanes[count:]:
                lane.poller.post_call(partial(lane.set_epoch, job, epoch, {}))
            self._connect_lanes(count)

    def ensure_lanes(self, count: int) -> list[Lane]:
        """Return the first `count` lanes, or as many as the epoch permits."""
        with self._lock:
            count = min(count, self._max_count)
            self._demanded_count = max(self._demanded_count, count)
            self._connect_lanes(count)
            return self._lanes[: max(1, count)]

    def route_socket(self, accepted: socket.socket, hello: Header | None) -> None:
        """Lane 0 reads the HELLO of each accepted socket, and calls this again for other lanes."""
        index = 0 if hello is None else hello.lane
        lanes = self.ensure_lanes(index + 1) if index else self._lanes
        if index >= len(lanes) or not lanes[index].poller.post_call(
            partial(lanes[index].accept_socket, accepted, hello)
        ):
            accepted.close()

    def is_lane_thread(self) -> bool:
        return any(lane.thread is threading.current_thread() for lane in self)

    def close(self) -> None:
        with self._lock:
            self._max_count = 0
        for lane in self:
            lane.poller.post_call(lane.stop)
        if not self.is_lane_thread():
            for lane in self:
                lane.thread.join()

    def _connect_lanes(self, count: int) -> None:
        self._lanes += [self._create_lane(index) for index in range(len(self._lanes), count)]
        # Lane 0 is last, since it passes the epoch's accepted sockets to the other lanes.
        for lane in reversed(self._lanes[self._connected_count : count]):
            lane.poller.post_call(partial(lane.set_epoch, *self._epoch))
        self._connected_count = max(self._connected_count, count)
