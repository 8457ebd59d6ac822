"""The order in which one lane's frames leave.

All contributions precede the results, and one copy of each result precedes the others. So a crash
finds either no result that must be discarded, or every result on two members, except during a short
interval between the two (journal/crash-repair.md).

If there are few blocks, that order of the queued frames does not suffice, since a frame can be in
flight for most of a phase (journal/first-copies-shared-the-link.md).

A slow group must receive results while it still sends its inputs, so an operation with slow groups
keeps that order only among the frames for one peer (journal/all-reduce-tail.md).
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum

from epochfence.collective.frames import Kind
from epochfence.state.memory import compute_checksum

ADMITTED_LEAD_FRAMES = 2
"""A slow flow's socket holds about this many frames (journal/admission-stall.md)."""


class Priority(IntEnum):
    """No frame leaves while one with a lower value is queued for any peer."""

    INPUT = 0
    PARTIAL_SUM = 1
    FIRST_COPY = 2
    FURTHER_COPY = 3
    FORWARDED_RESULT = 4


@dataclass(slots=True)
class Payload:
    """The data of a frame. Frames with equal data share it, so that it is hashed once."""

    kind: Kind
    block: int
    start: int
    data: memoryview
    checksum: int | None = None
    window_factor: int = 1

    def get_checksum(self) -> int:
        if self.checksum is None:
            self.checksum = compute_checksum(self.data)
        return self.checksum


class SendQueue:
    """Hands the lane one frame per peer at a time, so that a later one can still overtake."""

    def __init__(
        self,
        peers: Iterable[int],
        unready_peers: Iterable[int],
        admitted_peers: Iterable[int] = (),
        *,
        is_ordered_per_peer: bool = False,
    ) -> None:
        self._is_ordered_per_peer = is_ordered_per_peer
        self._admitted_peers = frozenset(admitted_peers)
        """They only receive results, on connections that were opened for this operation."""
        self.outbox: list[tuple[int, Payload]] = []
        self.unready_peers = set(unready_peers)
        """They have no memory for results yet."""
        self.input_counts: dict[int, int] = {}
        """The number of queued inputs, by block."""
        self.awaits_first_copies = False
        """Further copies also wait for the frames that are in flight and that a repair needs."""
        self.operand_senders: set[int] = set()
        """The peers whose operand is partly received."""
        self._awaited_peers: set[int] = set()
        """The peers whose operand or first copy is partly sent."""
        self._busy_counts = dict.fromkeys(peers, 0)
        self._queues: list[dict[int, deque[Payload]]] = [{} for _ in Priority]

    def add_control_frame(self, peer: int, payload: Payload) -> None:
        self._busy_counts[peer] += 1
        self.outbox.append((peer, payload))

    def add_frame(self, peer: int, payload: Payload, priority: Priority) -> None:
        self._queues[priority].setdefault(peer, deque()).append(payload)
        if priority is Priority.INPUT:
            self.input_counts[payload.block] = self.input_counts.get(payload.block, 0) + 1

    def complete_send(self, peer: int) -> None:
        self._busy_counts[peer] -= 1
        self._awaited_peers.discard(peer)

    def _select_lagging_peers(
        self, peers: list[int], queues: dict[int, deque[Payload]]
    ) -> list[int]:
        """Keep the admitted peers ahead, since new flows get a quarter of an old one's share."""
        admitted = self._admitted_peers
        if not (backlog := max(len(queues.get(peer, ())) for peer in admitted)):
            return peers
        min_count = backlog + ADMITTED_LEAD_FRAMES
        return [peer for peer in peers if peer in admitted or len(queues[peer]) >= min_count]

    def release_frames(self) -> bool:
        """Move the frames that may leave to `outbox`, and return whether there were any."""
        for priority, queues in enumerate(self._queues):
            if queues and self._release_priority(priority):
                return True
            if queues and not self._is_ordered_per_peer:
                break
        return False

    def _release_priority(self, priority: int) -> bool:
        is_awaiting = self.awaits_first_copies and (self._awaited_peers or self.operand_senders)
        if is_awaiting and priority >= Priority.FURTHER_COPY:
            return False
        queues, busy_counts = self._queues[priority], self._busy_counts
        blocked = self.unready_peers if priority >= Priority.FIRST_COPY else ()
        peers = [peer for peer in queues if not (busy_counts[peer] or peer in blocked)]
        if self._admitted_peers and priority >= Priority.FURTHER_COPY:
            peers = self._select_lagging_peers(peers, queues)
        for peer in peers:
            self.add_control_frame(peer, payload := queues[peer].popleft())
            if not queues[peer]:
                del queues[peer]
            if priority <= Priority.FIRST_COPY:
                self._awaited_peers.add(peer)
            if priority == Priority.INPUT:
                self.input_counts[payload.block] -= 1
                if not self.input_counts[payload.block]:
                    del self.input_counts[payload.block]
        return bool(peers)
