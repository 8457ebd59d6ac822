"""State and outputs that the parts of the group leader's state machine share."""

from collections import deque
from collections.abc import Iterator
from itertools import chain
from operator import attrgetter
from typing import Any, Generic, TypeVar

from msgspec.structs import replace

from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.rank_messages import Computed, Finish, RankCommand, RankReply
from epochfence.protocol.records import (
    NO_STEP,
    CommitRecord,
    EpochRecord,
    HardState,
    ProgressRecord,
    Record,
)
from epochfence.protocol.service_messages import Stop, ToService

ReplyT = TypeVar("ReplyT", bound=RankReply)


class SendToService(Record, frozen=True):
    session: int
    message: ToService


class CloseSession(Record, frozen=True):
    session: int


class SendToRanks(Record, frozen=True):
    ranks: tuple[int, ...]
    command: RankCommand


class Persist(Record, frozen=True):
    """Writes happen in order, and each is answered with `handle_persisted`."""

    memory: HardState | ProgressRecord


GroupEffect = SendToService | CloseSession | SendToRanks | Persist


class Gather(Generic[ReplyT]):
    """The replies of all ranks to one command."""

    __slots__ = ("_has_replied", "_missing_count", "_replies", "_runs", "rank_count", "request_id")

    def __init__(self, request_id: int, rank_count: int) -> None:
        self.request_id = request_id
        self.rank_count = self._missing_count = rank_count
        self._has_replied = [False] * rank_count
        self._replies: dict[int, ReplyT] = {}
        """These have arrived one by one, and the others are in `_runs`."""
        self._runs: list[tuple[list[int], MessageColumns[ReplyT]]] = []

    @property
    def is_complete(self) -> bool:
        return not self._missing_count

    def has_reply(self, rank: int) -> bool:
        return self._has_replied[rank]

    def add_reply(self, rank: int, request_id: int | None, reply: ReplyT) -> bool:
        """Record a reply unless it is stale or repeated. Return whether it was the last one."""
        if request_id != self.request_id or self._has_replied[rank]:
            return False
        self._has_replied[rank], self._replies[rank] = True, reply
        self._missing_count -= 1
        return not self._missing_count

    def add_early_replies(self, ranks: list[int], replies: MessageColumns[Any]) -> bool:
        """Record all of `replies` and return True, unless one is stale, repeated or the last."""
        has_replied = self._has_replied
        if (
            replies.first.request_id != self.request_id
            or "request_id" in replies.varying
            or not len(ranks) == len(set(ranks)) < self._missing_count
        ):
            return False
        for rank in ranks:  # This takes a third of the time of `any` with `map`.
            if has_replied[rank]:
                return False
        for rank in ranks:
            has_replied[rank] = True
        self._missing_count -= len(ranks)
        self._runs.append((ranks, replies))
        return True

    def iter_values(self, name: str) -> Iterator[Any]:
        """Return field `name` of the replies so far, in no particular order."""
        values = map(attrgetter(name), self._replies.values())
        if not self._runs:
            return values
        return chain(values, *(columns.iter_values(name) for _, columns in self._runs))

    def list_values(self, name: str) -> list[Any]:
        """Return field `name` by rank, once all have replied."""
        values: list[Any] = [None] * self.rank_count
        for rank, reply in self._replies.items():
            values[rank] = getattr(reply, name)
        for ranks, columns in self._runs:
            for rank, value in zip(ranks, columns.iter_values(name), strict=True):
                values[rank] = value
        return values

    def get_replies(self) -> list[ReplyT]:
        replies = dict(self._replies)
        for ranks, columns in self._runs:
            replies.update(zip(ranks, columns.list_messages(), strict=True))
        return list(map(replies.__getitem__, range(self.rank_count)))


class ComputeTimes:
    """The durations of a group's first computation and of its last one."""

    def __init__(self) -> None:
        self._first: float | None = None
        self.last_seconds = 0.0
        """Zero until the second computation."""

    def record_computation(self, computed: Gather[Computed]) -> None:
        seconds = max(computed.iter_values("compute_seconds"))
        if self._first is None:
            self._first = max(seconds, *computed.iter_values("check_seconds"))
        else:
            self.last_seconds = seconds

    @property
    def first_seconds(self) -> float:
        return self._first or 0.0


class GroupContext:
    def __init__(
        self,
        group: int,
        group_size: int,
        membership: HardState,
        progress: ProgressRecord,
        first_request_id: int,
    ) -> None:
        self.group = group
        self.group_size = group_size
        self.membership = membership
        self.progress = progress
        self.effects: list[GroupEffect] = []
        self.joined_ranks: tuple[int, ...] = ()
        self.advanced_ranks: frozenset[int] = frozenset()
        """The result of `RankTable.find_advanced_ranks`."""
        self._finish_receivers: tuple[int, ...] = ()
        """The ranks that have not got the Finish of `finished_step` yet."""
        self.final_step = NO_STEP
        self.finished_step = NO_STEP
        self.stop = Stop()
        self.has_computed = self.knows_saved_step = False
        self.has_matching_warmups = False
        self.stored_repetition: tuple[int, int, int] | None = None
        """That of the lowest rank whose RankDescription has one."""
        self.has_warmup_check = self.is_check_due = self.has_passed_check = False
        self.is_check_restart_due = False
        """The warm-up check has told the ranks to exit, since it needs a second process."""
        self.last_member_step = NO_STEP
        """The last step that this leader has saved as a member."""
        self.sealed_epoch: EpochRecord | None = None
        """A service may have sealed the witness at the end of this epoch."""
        self.stage_end_step: int | None = None
        """Once the job or a rank has left the earliest rank's stage, this limits `final_step`."""
        self.has_other_update = False
        """The `apply_update` of an ended stage has not reproduced the steps of a later one."""
        self.compute_times = ComputeTimes()
        self.update_bytes = 0
        """That of this process's last Acknowledge."""
        self.stall_reason: str | None = None
        """The service's last one."""
        self.session: int | None = None
        self.is_synchronized = False
        """The service has answered this session's report."""
        self._request_id = first_request_id
        self._started_write_count = 0
        self._completed_write_count = 0
        self._gated: deque[tuple[int, SendToService]] = deque()

    @property
    def is_finished(self) -> bool:
        return 0 <= self.final_step <= self.finished_step

    def is_in_earlier_stage(self, commit: CommitRecord | None) -> bool:
        """Return whether Replicas before those that saved `commit` reached the final step."""
        last_step = min(commit.stage_start_step, commit.value.step) if commit else NO_STEP
        return 0 <= self.final_step <= last_step

    def record_replay_mismatch(self) -> None:
        """An ended stage then ends on any snapshot, even one before `stage_end_step`."""
        self.has_other_update = True
        if self.stage_end_step is not None:
            self.stage_end_step, self.final_step = 0, min(self.final_step, 0)

    def finish_at(self, step: int) -> None:
        """End the ranks' iteration if their state, saved step `step`, is far enough."""
        if self.finished_step < self.final_step <= step:
            self.finished_step = step
            self.broadcast_finish()

    def broadcast_finish(self) -> None:
        self._finish_receivers = self.joined_ranks
        self.send_pending_finish()

    def send_pending_finish(self) -> None:
        """Omit `advanced_ranks`, whose close would release the others from an earlier Replica."""
        step, pending = self.finished_step, self._finish_receivers
        receivers = tuple(rank for rank in pending if rank not in self.advanced_ranks)
        self._finish_receivers = tuple(rank for rank in pending if rank in self.advanced_ranks)
        if receivers and step != NO_STEP:
            limits = (self.stop.step, self.stage_end_step)
            is_stopped = any(limit is not None and limit <= step for limit in limits)
            finish = Finish(step, is_stopped, self.stop.run_number or 0)
            self.effects.append(SendToRanks(receivers, finish))

    def record_computation(self, computed: Gather[Computed]) -> None:
        self.has_computed = True
        self.compute_times.record_computation(computed)

    def create_gather(self) -> Gather[ReplyT]:
        self._request_id += 1
        return Gather(self._request_id, self.group_size)

    def broadcast_command(self, command: RankCommand) -> None:
        self.effects.append(SendToRanks(self.joined_ranks, command))

    def send_command(self, rank: int, command: RankCommand) -> None:
        self.effects.append(SendToRanks((rank,), command))

    def send_message(self, message: ToService) -> None:
        """Send now. What an unsynchronized session drops is repeated once it is synchronized."""
        if self.session is not None and self.is_synchronized:
            self.effects.append(SendToService(self.session, message))

    def send_when_durable(self, message: ToService) -> None:
        """Send in the current session once all earlier writes are durable."""
        if self.session is not None:
            self._gated.append((self._started_write_count, SendToService(self.session, message)))
            self._release_messages()

    def persist_record(self, memory: HardState | ProgressRecord) -> None:
        if isinstance(memory, HardState):
            self.membership = memory
        else:
            self.progress = memory
        self._started_write_count += 1
        self.effects.append(Persist(memory))

    def record_checkpoint(self, commit: CommitRecord) -> None:
        """Store the newer checkpoint that `commit` names, if it amends the stored commit."""
        stored = self.progress.commit
        if stored is None or (stored.value, stored.epoch) != (commit.value, commit.epoch):
            return
        checkpoint, has_head = commit.checkpoint, commit.has_head_checkpoint
        if (checkpoint.step, has_head) > (stored.checkpoint.step, stored.has_head_checkpoint):
            amended = replace(stored, checkpoint=checkpoint, has_head_checkpoint=has_head)
            self.persist_record(replace(self.progress, commit=amended))

    def find_pending_write(self) -> int | None:
        """Return the number of the oldest write that is not durable yet."""
        is_pending = self._completed_write_count < self._started_write_count
        return self._completed_write_count if is_pending else None

    def complete_write(self) -> None:
        self._completed_write_count += 1
        self._release_messages()

    def _release_messages(self) -> None:
        while self._gated and self._gated[0][0] <= self._completed_write_count:
            _, effect = self._gated.popleft()
            if effect.session == self.session:
                self.effects.append(effect)
