"""The components of the service's state, its clock and its outputs."""

import dataclasses
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager
from enum import StrEnum, auto
from types import MappingProxyType

from epochfence.pool.stragglers import StragglerDetector
from epochfence.protocol.incidents import IncidentKind
from epochfence.protocol.records import (
    NO_STEP,
    AdoptedStep,
    CommitRecord,
    Directory,
    EpochRecord,
    JobRecord,
    LogRecord,
    Schedule,
    StepValue,
    Term,
)
from epochfence.protocol.service_messages import (
    Directive,
    FromService,
    Resize,
)
from epochfence.protocol.stripe_sources import StripeOffer
from epochfence.quorum.effects import Append, Close, Effect, IncidentEvent, Notice, Send
from epochfence.quorum.epochs.quorum_view import QuorumView
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state.attempt import Attempt
from epochfence.quorum.state.declarations import DeclarationTable
from epochfence.quorum.state.epoch_change import Adoption, EpochChange
from epochfence.quorum.state.group import Group
from epochfence.quorum.state.history import JobHistory
from epochfence.quorum.state.membership import Membership
from epochfence.quorum.state.operation import JobOperation, OperationPhase
from epochfence.quorum.state.provisional import ProvisionalHead, ProvisionalHeals
from epochfence.quorum.state.recovery import Recovery
from epochfence.quorum.state.restore_points import RestorePointTable
from epochfence.quorum.state.run import RunEnd, RunStart
from epochfence.quorum.state.storage import Checkpoints, Readers
from epochfence.quorum.state.store import StoreState
from epochfence.quorum.state.suspicion import Suspicion
from epochfence.quorum.state.voters import Voter, VoterTable

ADVANCE_SECONDS_PER_GROUP = 1e-5


class Counter(StrEnum):
    COMMITS = auto()
    EPOCHS = auto()
    ABORTED_ATTEMPTS = auto()
    REMOVALS = auto()
    CHECKSUM_MISMATCHES = auto()
    REJECTED_GRADIENTS = auto()
    STALE_MESSAGES = auto()
    REFUSED_CONNECTIONS = auto()
    TRANSFERS_OPENED = auto()
    TRANSFERS_COMPLETED = auto()
    TRANSFERS_ABORTED = auto()
    CHECKPOINTS = auto()
    CONTRIBUTED_BATCHES = auto()
    SERVICE_PAUSES = auto()


class JobState:
    def __init__(
        self,
        settings: QuorumSettings,
        term: Term,
        log: Iterable[LogRecord],
        now: float,
        clock_offset: float = 0.0,
    ) -> None:
        """`clock_offset` converts `now` to Unix time."""
        self.options, self.clock_offset = settings, clock_offset
        self.settings = settings
        """`options`, with the group count and the minimum of the newest known epoch."""
        self.term = term
        self.now = self.started_at = self.wake_at = self._advanced_at = now
        self.effects: list[Effect] = []
        self.counters = dict.fromkeys(Counter, 0)
        membership = Membership(settings.group_count)
        self.groups, self.add_groups = membership.groups, membership.add_groups
        self.get_members = membership.get_members
        self.recovery = Recovery(now)
        self.provisional = ProvisionalHeals()
        self.voters = VoterTable()
        self.history = JobHistory(log)
        self.attempt = Attempt()
        self.change = EpochChange()
        self.adoption = Adoption()
        self.suspicion = Suspicion()
        self.stragglers = StragglerDetector()
        self.checkpoints = Checkpoints()
        self.readers = Readers()
        self.declarations = DeclarationTable()
        self.run_start = RunStart()
        self.run_end = RunEnd()
        self.restore_points = RestorePointTable()
        self.store = StoreState()
        self.operation: JobOperation | None = None
        self.spare_group_count = 0
        """The pool's spare machines can replace this many drained groups."""
        self.has_pool = False
        """A pool's machine has reported, so an empty disk may be that of a spare."""
        if self.epoch:
            self.adopt_size(self.epoch.job)

    def adopt_size(self, job: JobRecord) -> None:
        self.options = self.options.inherit_values(job, len(self.restore_points.points))
        # A given run id is newer than the record: the next run of a job has another one.
        recorded_run_id = job.run_id if "run_id" in self.options.inherited_settings else ""
        self.settings = dataclasses.replace(
            self.options,
            group_count=job.group_count,
            min_replicas=job.min_replicas,
            run_id=self.options.run_id or recorded_run_id,
        )
        self.add_groups(job.group_count)

    @contextmanager
    def assume_head(self, head: ProvisionalHead) -> Iterator[None]:
        """Let the transfers see `head`. The recovery never does."""
        previous = self.history, self.checkpoints
        self.history, self.checkpoints = head.history, head.checkpoints
        try:
            yield
        finally:
            self.history, self.checkpoints = previous

    def mark_pool(self) -> None:
        self.has_pool = True

    def set_spare_group_count(self, count: int) -> None:
        self.spare_group_count = count

    def set_operation(self, operation: JobOperation | None) -> None:
        self.operation = operation

    @property
    def requested_resize(self) -> Resize | None:
        operation = self.operation
        is_requested = operation is not None and operation.phase is OperationPhase.REQUESTED
        return (
            operation.command
            if operation and is_requested and isinstance(operation.command, Resize)
            else None
        )

    @property
    def is_rollback_pending(self) -> bool:
        operation = self.operation
        if operation is None or operation.phase is OperationPhase.STARTED:
            return False
        return not isinstance(operation.command, Resize)

    @property
    def configured_groups(self) -> list[Group]:
        return self.groups[: self.settings.group_count]

    @property
    def group_limit(self) -> int:
        """The groups below this index may heal."""
        resize = self.requested_resize
        return max(self.settings.group_count, resize.group_count if resize else 0)

    @property
    def waiting_group_limit(self) -> int:
        """The groups below this index may wait for a resize that adds them."""
        return max(self.group_limit, self.options.group_count)

    def get_responsive_ids(self) -> set[int]:
        return {group.id for group in self.groups if self.is_responsive(group)}

    def is_voter_responsive(self, voter: Voter) -> bool:
        return self.now - voter.heard_at <= self.settings.heartbeat_timeout

    def get_voter_ids(self) -> set[int]:
        """Return the groups that have no processes, but whose disks can sync a proposal."""
        voters = filter(self.is_voter_responsive, self.voters.iter_reported())
        return {voter.hello.group for voter in voters}

    def inherit_from(self, previous: "JobState") -> None:
        """Continue an earlier term of this process."""
        self.counters, self.has_pool = previous.counters, previous.has_pool
        self.recovery.inherit_from(previous.recovery)
        if not previous.is_recovered:
            self.recovery.set_announced_run(previous.recovery.announced_run)
        elif previous.run_end.is_running:
            self.recovery.set_announced_run(previous.run_end.number)
        self.effects[:0] = previous.effects

    def start_epoch(self, epoch: EpochRecord) -> None:
        self.history.start_epoch(epoch, self.now)
        self.adopt_size(epoch.job)
        self.recovery.start_epoch(epoch)
        self.store.start_epoch()
        self.attempt.start_epoch()
        self.suspicion.record_unreachable_links((), self.now)
        self.change = EpochChange()

    def set_time(self, now: float) -> None:
        self.now = now

    def start_advance(self, tick_seconds: float) -> None:
        self._advanced_at, self.wake_at = self.now, self.now + tick_seconds

    def count_events(self, counter: Counter, count: int = 1) -> None:
        self.counters[counter] += count

    def add_effect(self, effect: Effect) -> None:
        self.effects.append(effect)

    def take_effects(self) -> list[Effect]:
        effects, self.effects = self.effects, []
        return effects

    @property
    def is_recovered(self) -> bool:
        return self.recovery.is_complete

    @property
    def job(self) -> JobRecord | None:
        return self.history.job

    @property
    def epoch(self) -> EpochRecord | None:
        return self.history.epoch

    @property
    def schedule(self) -> Schedule:
        """That of the epoch's newest revision, or else of its record."""
        source = self.history.rollback or self.history.revision or self.history.epoch
        assert source is not None
        return source.schedule

    @property
    def commit(self) -> CommitRecord | None:
        return self.history.commit

    @property
    def adopted(self) -> AdoptedStep | None:
        return self.history.adopted

    @property
    def saved_step(self) -> int:
        commit = self.history.commit
        return commit.value.step if commit else NO_STEP

    @property
    def epoch_number(self) -> int:
        epoch = self.history.epoch
        return epoch.number if epoch else 0

    @property
    def head(self) -> StepValue | None:
        """The state that a group must hold to be admitted."""
        if self.commit:
            return self.commit.value
        return self.adopted.value if self.adopted else None

    @property
    def attempt_order(self) -> tuple[int, int, int]:
        """The epoch, step and number of the current attempt."""
        epoch, commit = self.history.epoch, self.history.commit
        step = commit.value.step + 1 if commit else NO_STEP + 1
        return (epoch.number if epoch else 0, step, self.attempt.number)

    @property
    def is_adopted_step_claimed(self) -> bool:
        """An earlier term may have saved the adopted step, so no other result may replace it."""
        return self.adopted is not None and bool(self.adopted.claims)

    def get_min_final_step(self, group: Group) -> int:
        """In an open run, no iteration ends below a step that an earlier term may have saved."""
        has_ended = self.run_end.has_ended or self.run_end.has_run_ended(group.run.number)
        return self.saved_step + 1 if self.is_adopted_step_claimed and not has_ended else 0

    @property
    def stage_start_step(self) -> int:
        return self.commit.stage_start_step if self.commit else NO_STEP

    @property
    def stages(self) -> tuple[str, ...]:
        return self.commit.stages if self.commit else ()

    @property
    def stage(self) -> str:
        return stages[-1] if (stages := self.stages) else ""

    def has_stage_ended(self, group: Group) -> bool:
        return group.stage != self.stage and group.stage in self.stages

    def is_in_new_stage(self, group: Group) -> bool:
        return bool(self.commit and group.stage) and group.stage not in self.stages

    def is_in_earlier_stage(self, group: Group) -> bool:
        """Return whether Replicas before the job's current ones saved all steps of `group`.

        Its program may have another Replica, with another `apply_update`, for the later steps.
        """
        if self.has_stage_ended(group):
            return True
        final_step = group.session.final_step
        is_saved = 0 <= final_step <= min(self.stage_start_step, self.saved_step)
        return is_saved and final_step != self.run_end.stop.step  # A stop lowers the final step.

    def has_step_left(self, group: Group) -> bool:
        if self.has_stage_ended(group):
            return False
        session = group.session
        if session.final_step > self.saved_step:
            return True
        is_iterating = session.final_step >= 0 and not session.heartbeat.has_finished_iteration
        is_claimed = self.get_min_final_step(group) > self.saved_step
        return is_iterating and is_claimed

    def get_directory(self, groups: Iterable[Group]) -> Directory:
        return {group.id: group.session.addresses for group in groups if group.session.addresses}

    def list_offers(self) -> tuple[StripeOffer, ...]:
        """Return the disks that serve stripes outside the groups that have reported."""
        return self.readers.offers.list_offers(self.job.job_id, self.now) if self.job else ()

    def get_silence(self, group: Group) -> float:
        return self.now - group.session.heard_at

    def is_responsive(self, group: Group) -> bool:
        session, timeout = group.session, self.settings.heartbeat_timeout
        return session.report is not None and self.now - session.heard_at <= timeout

    def is_at_head(self, group: Group) -> bool:
        """Return whether a group outside the epoch holds the head on every rank."""
        head, position = self.head, group.position
        return head is not None and position is not None and position.checksums == head.checksums

    def is_waiting_for_commit(self, group: Group) -> bool:
        return (
            group.session.heartbeat.waiting_step == self.saved_step + 1
            and self.now - group.session.heartbeat_at <= self.settings.heartbeat_timeout
        )

    def is_extended(self, group: Group) -> bool:
        return self.now < group.session.heartbeat_at + group.session.heartbeat.extension_seconds

    def has_reached(self, deadline: float) -> bool:
        """Return whether `deadline` has passed. Otherwise request an advance at that time."""
        if self.now < deadline:
            self.wake_at = min(self.wake_at, deadline)
        return self.now >= deadline

    def request_advance(self) -> None:
        # An advance visits every group, so a burst of requests must share one.
        earliest = self._advanced_at + ADVANCE_SECONDS_PER_GROUP * len(self.groups)
        self.wake_at = min(self.wake_at, max(self.now, earliest))

    def create_quorum_view(self) -> QuorumView:
        history, proposal = self.history, self.change.proposal
        return QuorumView(
            MappingProxyType(self.recovery.reports),
            history.epoch,
            history.commit,
            history.logged_commit,
            proposal.record if proposal else None,
            tuple(history.unresolved_proposals),
            tuple(epoch for epoch, _ in history.recent_epochs),
            self.term.service_id,
            history.term_record.log_id,
            self.recovery.is_exclusive,
            self.recovery.is_forced,
        )

    def list_lost_groups(self) -> tuple[int, ...]:
        groups = self.epoch.groups if self.epoch else ()
        return tuple(group for group in groups if not self.groups[group].is_member)

    def create_directive(self) -> Directive:
        is_closing = self.change.closing_since is not None
        revision = self.history.revision
        is_pending = revision is not None and revision.schedule.first_step > self.saved_step
        return Directive(
            self.epoch_number,
            self.attempt.number,
            self.commit,
            self.change.hold is not None or self.run_end.has_ended,
            is_closing,
            revision=revision if is_pending else None,
            lost_groups=self.list_lost_groups() if is_closing else (),
        )

    def append_record(self, record: LogRecord) -> None:
        assert not (self.history.rollback and type(record) is CommitRecord)
        if type(record) is CommitRecord and (
            revision := self.history.take_unlogged_revision(record)
        ):
            self.effects.append(Append(revision))
        self.effects.append(Append(record))

    def amend_commit(self, commit: CommitRecord) -> None:
        """Replace the last commit with one of the same step. A rollback logs it in its epoch."""
        self.history.amend_commit(commit)
        if not self.history.rollback:
            self.append_record(commit)

    def send_message(self, groups: Iterable[Group], message: FromService) -> None:
        """Send to those of `groups` that have reported. The others are updated when they do."""
        connections = tuple(
            g.session.connection
            for g in groups
            if g.session.connection is not None and g.session.report
        )
        if connections:
            self.effects.append(Send(connections, message))

    def send_to_voters(self, message: FromService, skipped: Container[int] = ()) -> list[int]:
        """Return the groups whose voters have reported and are not in `skipped`."""
        voters = [v for v in self.voters.iter_reported() if v.hello.group not in skipped]
        if voters:
            self.effects.append(Send(tuple(voter.connection for voter in voters), message))
        return [voter.hello.group for voter in voters]

    def send_reply(self, connection: int, message: FromService, *, is_last: bool = True) -> None:
        self.effects.append(Send((connection,), message))
        if is_last:
            self.effects.append(Close(connection))

    def add_notice(
        self, text: str, group: Group | None = None, *, is_warning: bool = False
    ) -> None:
        self.effects.append(Notice(text, group.id if group else None, is_warning))

    def add_incident(
        self,
        kind: IncidentKind,
        cause: str,
        group: Group | None = None,
        rank: int | None = None,
        *,
        delays_step: bool = True,
    ) -> None:
        """Without `rank`, the incident names the host of the group's rank 0."""
        addresses = dict(enumerate(group.session.addresses if group else ()))
        rank = 0 if len(addresses) == 1 else rank
        host = address.host if (address := addresses.get(rank or 0)) else None
        group_id = group.id if group else None
        self.effects.append(IncidentEvent(kind, cause, group_id, rank, host, delays_step))
