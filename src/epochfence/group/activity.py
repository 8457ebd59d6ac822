"""When a leader last heard each rank, and what that rank was doing.

Each field is a list by rank. With an object per rank, cache misses took a fifth of a round.
"""

import operator
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import compress
from typing import TypeVar

from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.rank_messages import RankHeartbeat
from epochfence.protocol.records import HealProgress

ValueT = TypeVar("ValueT")
_HEARTBEAT_FIELDS = (
    "is_blocked", "extension_seconds", "unreachable", "heal_progress", "is_receiving", "warning",
    "callback_seconds",
)  # fmt: skip


@dataclass(frozen=True, slots=True)
class HeartbeatSummary:
    is_blocked: bool
    silent_rank: int | None
    extension_seconds: float
    unreachable: tuple[int, ...]
    heal_progress: HealProgress | None
    busy_seconds: float
    is_gil_held: bool
    is_receiving: bool
    warning: str
    interrupted_seconds: float
    busy_rank: int | None
    callback_seconds: float


def _merge_progress(parts: list[HealProgress]) -> HealProgress:
    return HealProgress(
        min(part.step for part in parts),
        sum(part.total_bytes for part in parts),
        sum(part.verified_bytes for part in parts),
        sum(part.received_bytes for part in parts),
        sum(part.update_bytes for part in parts),
        sum(part.rejected_chunk_count for part in parts),
        next((part.missing for part in parts if part.missing), ""),
        max(part.avoidable_hold_seconds for part in parts),
    )


class RankActivity:
    def __init__(self, group_size: int, joined_ranks: Collection[int]) -> None:
        """`joined_ranks` is a live view. The entries of other ranks are ignored."""
        self._joined_ranks = joined_ranks
        self.heard_at = [0.0] * group_size
        self._heartbeat_at = [0.0] * group_size
        self._idle_at = [0.0] * group_size
        """When it last was not in the program's code, or finished a piece of it."""
        self._interrupted_seconds = [0.0] * group_size
        """The pauses and GIL holds by which `_idle_at` has been moved."""
        self._extended_until = [0.0] * group_size
        self._is_gil_held = [False] * group_size
        # These are the fields of the last heartbeat.
        self._is_blocked = [False] * group_size
        self._unreachable: list[tuple[int, ...]] = [()] * group_size
        self._heal_progress: list[HealProgress | None] = [None] * group_size
        self._is_receiving: list[bool | None] = [None] * group_size
        self._warning = [""] * group_size
        self._callback_seconds = [0.0] * group_size

    def reset_rank(self, rank: int, now: float) -> None:
        self.record_heartbeats((rank,), MessageColumns(RankHeartbeat(), 1, {}), now)
        self.mark_idle((rank,), now)
        self._extended_until[rank] = 0.0

    def mark_heard(self, ranks: Iterable[int], now: float) -> None:
        heard_at = self.heard_at
        for rank in ranks:
            heard_at[rank] = now

    def mark_idle(self, ranks: Iterable[int], now: float) -> None:
        heard_at, idle_at, interrupted = self.heard_at, self._idle_at, self._interrupted_seconds
        for rank in ranks:
            heard_at[rank], idle_at[rank], interrupted[rank] = now, now, 0.0

    def mark_gil_held(self, rank: int) -> None:
        self._is_gil_held[rank] = True

    def record_heartbeats(
        self, ranks: Iterable[int], heartbeats: MessageColumns[RankHeartbeat], now: float
    ) -> None:
        rows = zip(ranks, *map(heartbeats.iter_values, _HEARTBEAT_FIELDS), strict=True)
        for rank, is_blocked, extension, peers, progress, is_receiving, warning, callback in rows:
            if extension or self._extended_until[rank] > now:
                self._extended_until[rank] = now + extension
            if is_blocked:
                self._idle_at[rank], self._interrupted_seconds[rank] = now, 0.0
            elif self._is_gil_held[rank]:
                self._subtract_interruption(rank, now)
            self.heard_at[rank] = self._heartbeat_at[rank] = now
            self._is_gil_held[rank], self._is_blocked[rank] = False, is_blocked
            self._unreachable[rank], self._heal_progress[rank] = peers, progress
            self._is_receiving[rank], self._warning[rank] = is_receiving, warning
            self._callback_seconds[rank] = callback

    def _subtract_interruption(self, rank: int, now: float) -> None:
        """The time since the last heartbeat was a pause or a GIL hold, which is no progress."""
        seconds = now - max(self._idle_at[rank], self._heartbeat_at[rank])
        self._idle_at[rank] += seconds
        self._interrupted_seconds[rank] += seconds
        self._heartbeat_at[rank] = now

    def reset_silence_timers(self, now: float) -> None:
        self.mark_heard(self._joined_ranks, now)
        for rank in self._joined_ranks:
            self._subtract_interruption(rank, now)

    def _select_values(self, values: list[ValueT], ranks: Collection[int]) -> list[ValueT]:
        return values if len(ranks) == len(values) else [values[rank] for rank in sorted(ranks)]

    def list_silent_ranks(self, since: float) -> list[int]:
        heard_at = self.heard_at
        if min(heard_at) >= since:
            return []
        return [rank for rank in self._joined_ranks if heard_at[rank] < since]

    def summarize_heartbeats(self, now: float, silence_seconds: float) -> HeartbeatSummary:
        joined, select_values = self._joined_ranks, self._select_values
        progress = list(filter(None, select_values(self._heal_progress, joined)))
        # A silent rank is not known to be busy, or to receive data.
        silent = self.list_silent_ranks(now - silence_seconds)
        heard = set(joined).difference(silent) if silent else joined
        idle_times = select_values(self._idle_at, heard)
        idle_at = min(idle_times, default=now)
        # Ranks wait for each other, so the extension of one covers all.
        extended_until = max(select_values(self._extended_until, joined), default=0.0)
        busy_since = max(idle_at, extended_until)
        interruptions = select_values(self._interrupted_seconds, heard)
        started_at = min(map(operator.sub, idle_times, interruptions), default=now)
        busy_ranks = list(compress(sorted(heard), map(((idle_at + now) / 2).__gt__, idle_times)))
        return HeartbeatSummary(
            all(select_values(self._is_blocked, joined)),
            silent[0] if silent else None,
            max(0.0, extended_until - now),
            tuple(sorted(set().union(*filter(None, select_values(self._unreachable, joined))))),
            _merge_progress(progress) if progress else None,
            max(0.0, now - busy_since),
            any(select_values(self._is_gil_held, joined)),
            set(select_values(self._is_receiving, heard)) - {None} == {True},
            max(select_values(self._warning, joined), default=""),
            busy_since - max(started_at, extended_until),
            busy_ranks[0] if len(busy_ranks) == 1 else None,
            max(select_values(self._callback_seconds, joined), default=0.0),
        )
