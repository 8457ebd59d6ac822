"""A leader's session with the service: its greeting, report and votes."""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from epochfence.group.context import (
    CloseSession,
    GroupContext,
    SendToService,
)
from epochfence.group.heal import HealDriver
from epochfence.group.ranks import RankTable
from epochfence.group.steps import StepDriver
from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import RELAY_DELAY_SECONDS, ServiceAddresses, ServiceInfo
from epochfence.protocol.records import (
    Address,
    Term,
)
from epochfence.protocol.schedule import BatchPosition
from epochfence.protocol.service_messages import Refusal
from epochfence.protocol.stripe_sources import OFFER_INTERVAL_SECONDS, OfferStripes, StripeOffer

SERVICE_SILENCE_SECONDS = 2.0
WRITE_TIMEOUT_SECONDS = 2.0
REPORT_TIMEOUT_SECONDS = 10.0
"""A service that pings but answers no report, as on a link that drops large packets, has failed."""


@dataclass(frozen=True)
class ImplicitData:
    """A stored job in a default data directory, which the user may not know of."""

    directory: str
    initial_checksum: str
    """Of the state that rank 0 of the program has now."""


@dataclass(frozen=True)
class LeaderIdentity:
    group: int
    group_size: int
    process_id: int
    address: Address
    environment: dict[str, str] = field(default_factory=dict)
    launcher_id: str | None = None
    batch_position: BatchPosition | None = None
    implicit_data: ImplicitData | None = None
    highest_group: int | None = None
    has_current_disk: bool = False
    has_exclusive_service: bool = False
    has_copied_disk: bool = False
    has_copied_files: bool = False
    left_run_number: int | None = None
    """This is the run that the program's previous Replica has left by its close."""


class ServiceSession:
    def __init__(
        self, identity: LeaderIdentity, context: GroupContext, rank_table: RankTable, now: float
    ) -> None:
        self._identity, self._context, self._ranks = identity, context, rank_table
        self.connection_failure = "not connected yet"
        self.standbys = ServiceAddresses()
        self.welcome: messages.Welcome | None = None
        self._standby_reason: str | None = None
        self._is_working = True
        self._answer_deadline: float | None = None
        self.was_member = False
        self._last_commit: tuple[int, float] | None = None
        self._left_run_number = context.progress.left_run_number
        self._loaded_acknowledgement = context.progress.acknowledgement
        self._now = self._heard_at = now
        self._is_reported = self._is_layout_reported = False
        self._are_records_dirty = False
        self._pending_write: tuple[int | None, float] = (None, now)
        self._offer_at = -math.inf

    def set_time(self, now: float) -> None:
        self._now = now

    def advance(self) -> None:
        """Time the pending write, and offer the stripes of a group that lacks a rank."""
        context = self._context
        if (write := context.find_pending_write()) != self._pending_write[0]:
            self._pending_write = (write, self._now)
        if self._ranks.is_complete or context.session is None or self._now < self._offer_at:
            return
        self._offer_at = self._now + OFFER_INTERVAL_SECONDS
        if job_id := self.get_job_id():
            offers = tuple(StripeOffer(j.group, j.rank, j.address) for j in self._ranks.get_joins())
            context.effects.append(SendToService(context.session, OfferStripes(job_id, offers)))

    def _is_blocked(self) -> bool:
        """Return whether a service would find the group unresponsive after a takeover."""
        timeout = self.welcome.heartbeat_timeout if self.welcome else SERVICE_SILENCE_SECONDS
        write, started_at = self._pending_write
        if write is not None and self._now - started_at > WRITE_TIMEOUT_SECONDS:
            return True
        return self._ranks.summarize_heartbeats(self._now, timeout).silent_rank is not None

    def reset_silence(self) -> None:
        self._heard_at = self._now

    def record_admission(self) -> None:
        self.was_member = True

    def adopt_launcher_run(self, number: int) -> None:
        """Join the launcher's run, unless an earlier Replica of this group has ended it."""
        if self._left_run_number is None or self._left_run_number < number:
            self._context.stop = replace(self._context.stop, run_number=number)

    def record_commit(self, step: int) -> None:
        self._last_commit = (step, self._now)

    def record_sync_failure(self, error: str) -> None:
        self._are_records_dirty = True
        self.connection_failure = f"cannot sync the group's memory: {error}"

    def handle_info(self, info: ServiceInfo) -> None:
        self._is_working, self._answer_deadline = info.is_working, None
        self._learn_standbys(info.addresses)

    @property
    def is_responsive(self) -> bool:
        silence = self._now - self._heard_at
        return self._context.session is not None and silence < SERVICE_SILENCE_SECONDS

    @property
    def has_current_disk(self) -> bool:
        return self.was_member or self._identity.has_current_disk

    def get_job_id(self) -> str | None:
        membership = self._context.membership
        if membership.epoch and membership.has_participated:
            return membership.epoch.job.job_id
        return self._ranks.get_job_id()

    def create_hello(self) -> messages.Hello:
        identity = self._identity
        return messages.Hello(
            identity.group,
            0,
            identity.group_size,
            identity.process_id,
            identity.address,
            self.get_job_id(),
            self._context.membership.term,
            self.is_responsive,
            identity.launcher_id,
            identity.batch_position,
            run_number=self._context.stop.run_number,
            left_run_number=self._left_run_number,
            is_next_replica=identity.left_run_number == self._left_run_number,
            requests_relay=self._now - self._heard_at > RELAY_DELAY_SECONDS,
        )

    def handle_welcome(self, session: int, welcome: messages.Welcome, has_role: bool) -> None:
        context = self._context
        if welcome.term < context.membership.term:
            context.effects.append(CloseSession(session))
            return
        if not has_role and (refusal := self._check_implicit_data(welcome)):
            context.effects.append(CloseSession(session))
            context.broadcast_command(refusal)
            return
        self.close_session(messages.Superseded(welcome.term))
        context.session, self.welcome, self._heard_at = session, welcome, self._now
        self._is_working, self._standby_reason = True, None
        if welcome.term != context.membership.term:
            self._answer_deadline = None
            context.persist_record(replace(context.membership, term=welcome.term))
        self._retry_failed_sync()

    def _retry_failed_sync(self) -> None:
        if self._are_records_dirty:
            self._context.persist_record(self._context.membership)
            self._context.persist_record(self._context.progress)
            self._are_records_dirty = False

    def _check_implicit_data(self, welcome: messages.Welcome) -> Refusal | None:
        """Keep a new program and a new service from reviving the previous job of their address."""
        data, epoch = self._identity.implicit_data, self._context.membership.epoch
        if data is None or epoch is None or welcome.known_epoch:
            return None
        if epoch.job.origin.common_checksums[:1] == (data.initial_checksum,):
            return None
        reason = (
            f"{data.directory} holds job {epoch.job.job_id}, which the service does not know and "
            "which is not known to have started from this initial state; delete that directory to "
            "start a new job, or name it as data_dir or EPOCHFENCE_DATA_DIR to resume"
        )
        # A service that has lost its disk soon learns of the job from a running group.
        return Refusal(reason, is_retryable=True, is_fatal=True)

    def close_session(self, last_message: messages.ToService | None) -> None:
        context = self._context
        if context.session is not None and last_message is not None:
            context.effects.append(SendToService(context.session, last_message))
            context.effects.append(CloseSession(context.session))
        context.session = None
        context.is_synchronized = self._is_reported = self._is_layout_reported = False

    def _learn_standbys(self, addresses: tuple[Address, ...]) -> None:
        self.standbys.learn_addresses(addresses)
        if addresses and not self._context.membership.has_known_standby:
            self._context.persist_record(replace(self._context.membership, has_known_standby=True))

    def send_vote(
        self, session: int, request: messages.RequestVote, report: messages.Report | None
    ) -> None:
        self._learn_standbys(request.addresses)
        self._standby_reason = request.reason
        is_unanswered = self._answer_deadline is not None and self._now > self._answer_deadline
        has_service = self.is_responsive and self._is_working and not is_unanswered
        is_voter = not (has_service or self._are_records_dirty)
        vote = messages.Vote(report if is_voter else None, self._is_blocked())
        self._context.effects += [SendToService(session, vote), CloseSession(session)]
        self._retry_failed_sync()

    def _has_old_rank(self) -> bool:
        """A holder's ranks sync their stripes before it acknowledges a step.

        The retention deletes them only once every member has synced that step's commit. The ranks
        of a leader that was a member may have joined it before that write. A disk without stripes
        may be a pool's spare, whose predecessor is intact.
        """
        context = self._context
        epoch, acknowledgement = context.membership.epoch, context.progress.acknowledgement
        if self.was_member or not (epoch and acknowledgement):
            return False
        if acknowledgement.epoch != epoch.number or context.group not in epoch.holders:
            return False
        steps = (join.description.stored_step for join in self._ranks.get_joins())
        return any(step is not None and step < acknowledgement.value.step for step in steps)

    def create_report(
        self,
        known_epoch: tuple[int, Term, int] | None,
        role: StepDriver | HealDriver | None,
        is_broken: bool,
    ) -> messages.Report:
        context = self._context
        membership, joins = context.membership, self._ranks.get_joins()
        epoch_number = membership.epoch.number if membership.epoch else 0
        if membership.epoch and membership.epoch.order == known_epoch:
            membership = replace(membership, epoch=None)
        transfer = role.transfer if isinstance(role, HealDriver) else None
        if transfer and is_broken:
            reason = "; ".join(filter(None, (transfer.reason, "the learner lost a rank")))
            transfer = replace(transfer, state="aborted", reason=reason)
        commit = self._last_commit
        domains = tuple(join.failure_domain for join in joins)
        is_unchanged = context.progress.acknowledgement in (None, self._loaded_acknowledgement)
        return messages.Report(
            membership,
            context.progress,
            epoch_number,
            self.get_job_id(),
            tuple(join.address for join in joins),
            tuple(join.description.layout for join in joins),
            max(join.description.shard_bytes for join in joins),
            self._identity.environment,
            context.final_step,
            role.attempt if isinstance(role, StepDriver) and not is_broken else None,
            transfer,
            has_current_disk=self.has_current_disk,
            has_exclusive_service=(
                self._identity.has_exclusive_service and not membership.has_known_standby
            ),
            was_member=self.was_member,
            failure_domains=domains if any(domains) else (),
            machine_ids=tuple(join.machine_id for join in joins),
            last_commit_age=commit and (commit[0], self._now - commit[1]),
            stored_group=max(
                (join.stored_group for join in joins if join.stored_group is not None), default=None
            ),
            highest_group=self._identity.highest_group,
            stop=context.stop,
            knows_saved_step=context.knows_saved_step,
            rank_epoch_number=max(join.description.epoch_number for join in joins),
            has_empty_rank=any(join.description.job_id is None for join in joins),
            has_old_rank=self._has_old_rank(),
            update_bytes=context.update_bytes,
            learner_checksums=(
                role.get_checksums() if isinstance(role, HealDriver) and not is_broken else ()
            ),
            finished_step=context.finished_step,
            may_be_sealed=bool(epoch_number) and context.sealed_epoch == context.membership.epoch,
            stages=self._ranks.get_stages(),
            has_copied_disk=self._identity.has_copied_disk and is_unchanged,
            has_copied_files=self._identity.has_copied_files and is_unchanged,
        )

    def send_due_reports(self, role: StepDriver | HealDriver | None, is_broken: bool) -> None:
        context = self._context
        if context.session is not None and self.welcome and not self._is_reported:
            self._is_reported = True
            self._answer_deadline = self._answer_deadline or self._now + REPORT_TIMEOUT_SECONDS
            context.send_when_durable(self.create_report(self.welcome.known_epoch, role, is_broken))
        is_layout_due = context.is_synchronized and not self._is_layout_reported
        if is_layout_due and (layouts := self._ranks.get_gradient_layouts()):
            self._is_layout_reported = True
            seconds = context.compute_times.first_seconds
            context.send_message(messages.GradientLayouts(layouts, seconds))

    def get_stall_reason(self) -> str | None:
        if self._context.session is None:
            standby = f"; a standby says: {self._standby_reason}" if self._standby_reason else ""
            return f"the quorum service is unreachable: {self.connection_failure}{standby}"
        return self._context.stall_reason if self.is_responsive else "the quorum service is silent"
