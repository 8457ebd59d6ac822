"""The leader's table of its group's rank processes."""

from collections.abc import Set
from dataclasses import dataclass
from typing import Any

from epochfence.group.activity import HeartbeatSummary, RankActivity
from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.rank_messages import (
    Computed,
    EnterEpoch,
    Finish,
    Join,
    RankCommand,
    RankHeartbeat,
    RankPosition,
    RankReply,
    Reduced,
    SetFinalStep,
    WarmupCompared,
)
from epochfence.protocol.records import NO_STEP
from epochfence.protocol.service_messages import KeepAlive, Leave, Refusal

REPLACEMENT_SILENCE_SECONDS = 1.0
_IDLE_REPLIES = frozenset((Computed, Reduced, RankPosition, WarmupCompared))


@dataclass(slots=True)
class _Rank:
    join: Join
    final_step: int
    has_closed: bool = False
    has_entered_epoch: bool = False
    has_finished: bool = False

    @property
    def stage(self) -> str:
        return self.join.stages[-1] if self.join.stages else ""

    def is_in_earlier_replica(self, other: "_Rank") -> bool:
        if self.stage != other.stage:
            return self.stage in other.join.stages
        if self.join.closed_replica_count >= other.join.closed_replica_count:
            return False
        # A restarted program may skip finished stages, and then has its siblings' final step.
        return self.final_step != other.final_step or self.final_step == NO_STEP


class RankTable:
    def __init__(self, group: int, group_size: int) -> None:
        self._group = group
        self._group_size = group_size
        self._ranks: dict[int, _Rank] = {}
        self._start_id = ""
        """That of rank 0. Ranks of another start have other `torch.distributed` peers."""
        self.activity = RankActivity(group_size, self._ranks.keys())
        self._gradient_layouts = [""] * group_size
        self._leaving: _Rank | None = None
        self._job_ids: dict[int, str] = {}
        self._closed_ranks: set[int] = set()
        self._distinct_replicas: list[_Rank] | None = None
        """One rank per stage, Replica and final step, or None after a change of those."""

    @property
    def is_complete(self) -> bool:
        return len(self._ranks) == self._group_size

    def get_ranks(self) -> tuple[int, ...]:
        return tuple(sorted(self._ranks))

    def get_missing(self) -> list[int]:
        return [rank for rank in range(self._group_size) if rank not in self._ranks]

    def get_joins(self) -> list[Join]:
        return [self._ranks[rank].join for rank in self.get_ranks()]

    def get_job_id(self) -> str | None:
        return next(iter(self._job_ids.values()), None)

    def find_process_id(self, rank: int) -> int | None:
        return self._ranks[rank].join.process_id if rank in self._ranks else None

    def get_final_step(self) -> int:
        """An unhealed rank's earlier Replica must not make the group's close a repetition."""
        counted = self._ranks.keys() - self.list_unhealed_ranks()
        return min((self._ranks[rank].final_step for rank in counted), default=NO_STEP)

    def get_closed_ranks(self) -> Set[int]:
        return self._closed_ranks

    def is_in_earlier_replica(self, rank: int) -> bool:
        """Return whether `rank` repeats a Replica that another rank's program has closed."""
        if self._distinct_replicas is None:
            entries = self._ranks.values()
            by_key = {
                (e.join.stages, e.join.closed_replica_count, e.final_step): e for e in entries
            }
            self._distinct_replicas = list(by_key.values())
        entry = self._ranks.get(rank)
        return entry is not None and any(map(entry.is_in_earlier_replica, self._distinct_replicas))

    def get_stages(self) -> tuple[str, ...]:
        """Return `Join.stages` of a rank in the earliest stage."""
        declared = sorted({entry.join.stages for entry in self._ranks.values()})
        names = {name for stages in declared for name in stages[-1:]}
        return next((stages for stages in declared if names.isdisjoint(stages[:-1])), ())

    @property
    def has_mixed_stages(self) -> bool:
        return len({entry.stage for entry in self._ranks.values()}) > 1

    @property
    def is_repeating_stage(self) -> bool:
        """A rank is in a stage that its previous process or another rank has left."""
        return self.has_mixed_stages or any(e.join.has_left_stage for e in self._ranks.values())

    def find_advanced_ranks(self) -> frozenset[int]:
        """Return the ranks with a later stage than another, or a later Replica and final step."""
        entries = self._ranks.values()
        if self.has_mixed_stages:
            earliest = self.get_stages()[-1:]
            return frozenset(e.join.rank for e in entries if e.join.stages[-1:] != earliest)
        stages = {(entry.join.closed_replica_count, entry.final_step) for entry in entries}
        return frozenset(
            entry.join.rank
            for entry in entries
            for replica_count, final_step in stages
            if replica_count < entry.join.closed_replica_count and final_step < entry.final_step
        )

    def record_leaving_rank(self, rank: int) -> None:
        self._leaving = self._ranks.get(rank)

    def clear_leaving_rank(self) -> None:
        self._leaving = None

    def list_later_ranks(self) -> list[int]:
        """Return the ranks above 0 whose Replicas follow that of the leaving rank."""
        if (leaving := self._leaving) is None:
            return []
        return [r for r, entry in self._ranks.items() if r and leaving.is_in_earlier_replica(entry)]

    def list_unhealed_ranks(self) -> list[int]:
        """Return the open ranks that have neither trained nor finished, unlike the leaving rank."""
        if not (self._leaving and self._leaving.has_closed and self._leaving.has_finished):
            return []
        return [
            rank
            for rank, entry in self._ranks.items()
            if not (entry.has_closed or entry.has_entered_epoch or entry.has_finished)
        ]

    def get_gradient_layouts(self) -> tuple[str, ...]:
        """Return an empty tuple until every rank has computed."""
        layouts = tuple(map(self._gradient_layouts.__getitem__, self.get_ranks()))
        return layouts if all(layouts) else ()

    def check_join(self, join: Join, job_id: str | None, now: float) -> Refusal | None:
        name = f"rank {join.rank} of group {join.group}"
        if join.group != self._group:
            return Refusal(f"{name} reached the leader of group {self._group}", is_retryable=True)
        if join.group_size != self._group_size or not 0 <= join.rank < self._group_size:
            return Refusal(
                f"{name} has group_size={join.group_size}, but rank 0 has {self._group_size}"
            )
        if job_id and join.description.job_id and join.description.job_id != job_id:
            return Refusal(
                f"the data directory of {name} is of job {join.description.job_id}, not {job_id}"
            )
        if join.rank and join.start_id != self._start_id:
            return Refusal(
                f"duplicate process: {name} has start_id={join.start_id!r}, but the group's rank 0 "
                f"has {self._start_id!r}; the ranks of a group must start and restart together",
                is_retryable=True,
            )
        current, heard_at = self._ranks.get(join.rank), self.activity.heard_at[join.rank]
        if (
            current is not None
            and current.join.process_id != join.process_id
            and (join.rank == 0 or now - heard_at < REPLACEMENT_SILENCE_SECONDS)
        ):
            return Refusal(f"duplicate process: another live process is {name}", is_retryable=True)
        return None

    def add_rank(self, join: Join, now: float) -> None:
        description = join.description
        entry = _Rank(join, description.final_step)
        entry.has_entered_epoch = description.epoch_number > 0
        entry.has_finished = description.has_finished
        self.remove_rank(join.rank)
        self._ranks[join.rank] = entry
        if join.rank == 0:
            self._start_id = join.start_id
        self._gradient_layouts[join.rank] = description.gradient_layout
        self.activity.reset_rank(join.rank, now)
        if description.job_id:
            self._job_ids[join.rank] = description.job_id

    def record_command(self, receivers: tuple[int, ...], command: RankCommand) -> None:
        if type(command) is EnterEpoch or type(command) is Finish:
            for entry in filter(None, map(self._ranks.get, receivers)):
                entry.has_entered_epoch |= type(command) is EnterEpoch
                entry.has_finished |= type(command) is Finish

    def remove_rank(self, rank: int) -> bool:
        self._job_ids.pop(rank, None)
        self._closed_ranks.discard(rank)
        self._distinct_replicas = None
        return self._ranks.pop(rank, None) is not None

    def reset_silence_timers(self, now: float) -> None:
        self.activity.reset_silence_timers(now)

    def record_step_messages(
        self, ranks: list[int], messages: MessageColumns[Any], now: float
    ) -> None:
        """Like `record_message` for joined ranks, and for a type that every step has."""
        message_type = type(messages.first)
        if message_type is RankHeartbeat:
            self.activity.record_heartbeats(ranks, messages, now)
        elif message_type in _IDLE_REPLIES:
            self.activity.mark_idle(ranks, now)
        else:
            self.activity.mark_heard(ranks, now)
        if message_type is Computed:
            layouts = self._gradient_layouts
            for rank, layout in zip(ranks, messages.iter_values("gradient_layout"), strict=True):
                layouts[rank] = layout

    def record_message(self, rank: int, message: RankReply, now: float) -> None:
        entry, activity = self._ranks.get(rank), self.activity
        if entry is None:
            return
        if type(message) is KeepAlive and message.process_id != entry.join.process_id:
            return
        activity.heard_at[rank] = now
        if type(message) is RankHeartbeat:
            activity.record_heartbeats((rank,), MessageColumns(message, 1, {}), now)
        elif type(message) is KeepAlive:
            activity.mark_gil_held(rank)
        elif type(message) in _IDLE_REPLIES:
            activity.mark_idle((rank,), now)
            if type(message) is Computed:
                self._gradient_layouts[rank] = message.gradient_layout
        elif type(message) is Leave and not message.can_step:
            entry.has_closed = True
            self._closed_ranks.add(rank)
        elif type(message) is SetFinalStep and message.final_step != entry.final_step:
            # The work before or between `iter_steps` calls is no part of the next step.
            entry.final_step, self._distinct_replicas = message.final_step, None
            activity.mark_idle((rank,), now)

    def summarize_heartbeats(self, now: float, silence_seconds: float) -> HeartbeatSummary:
        return self.activity.summarize_heartbeats(now, silence_seconds)
