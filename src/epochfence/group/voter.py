"""A voter: rank 0's disk reports and syncs proposals while its group has no processes.

To the proofs it is a restarted leader that never heals.
"""

import math

from msgspec.structs import replace

from epochfence.group.context import CloseSession, Persist, SendToService
from epochfence.group.session import SERVICE_SILENCE_SECONDS, LeaderIdentity
from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import NO_STEP, EpochRecord, HardState, ProgressRecord

VoterEffect = Persist | SendToService | CloseSession


def record_epoch(membership: HardState, epoch: EpochRecord | None) -> HardState:
    if epoch is None or (membership.epoch and membership.epoch.order >= epoch.order):
        return membership
    proposals = tuple(p for p in membership.proposals if p.order > epoch.order)
    return replace(membership, epoch=epoch, proposals=proposals, revision=None)


def record_proposal(previous: HardState, message: messages.Propose, group: int) -> HardState | None:
    """Return the record with which `group` confirms the proposal, or None if that is outdated."""
    membership, proposal = record_epoch(previous, message.base), message.proposal
    if membership.epoch and proposal.order <= membership.epoch.order:
        return None
    if proposal in membership.proposals:
        return previous
    # Until the group has entered an epoch, only its proposal shows the admission.
    dropped = (p for p in previous.proposals if p not in membership.proposals)
    admissions = (p for p in dropped if p == message.base and group in p.groups)
    return replace(membership, proposals=(*admissions, *membership.proposals, proposal))


def has_vote(membership: HardState, progress: ProgressRecord) -> bool:
    """Before the first commit, a report also needs what only the other ranks know."""
    return bool(membership.epoch and membership.has_participated and progress.commit)


class VoterMachine:
    """Execute the effects in order, and complete each Persist first. If one fails, discard this."""

    def __init__(
        self, identity: LeaderIdentity, membership: HardState, progress: ProgressRecord
    ) -> None:
        assert membership.epoch is not None
        self._identity, self._membership, self._progress = identity, membership, progress
        self._job = membership.epoch.job
        self._session: int | None = None
        self._heard_at, self._is_service_working = -math.inf, False

    def _is_responsive(self, now: float) -> bool:
        return self._session is not None and now - self._heard_at < SERVICE_SILENCE_SECONDS

    def is_served_by(self, session: int, now: float) -> bool:
        return session == self._session and self._is_responsive(now)

    def create_hello(self, now: float) -> messages.Hello:
        identity = self._identity
        return messages.Hello(
            identity.group,
            0,
            identity.group_size,
            identity.process_id,
            identity.address,
            self._job.job_id,
            self._membership.term,
            self._is_responsive(now),
            is_voter=True,
        )

    def _create_report(self) -> messages.Report:
        assert self._membership.epoch is not None
        return messages.Report(
            self._membership,
            self._progress,
            self._membership.epoch.number,
            self._job.job_id,
            addresses=(),
            layouts=self._job.layouts,
            shard_bytes=0,
            environment={},
            final_step=NO_STEP,
            has_current_disk=self._identity.has_current_disk,
            has_copied_disk=self._identity.has_copied_disk,
            has_copied_files=self._identity.has_copied_files,
        )

    def _set_membership(self, membership: HardState) -> list[VoterEffect]:
        previous, self._membership = self._membership, membership
        return [] if membership == previous else [Persist(membership)]

    def _open_session(self, session: int, welcome: messages.Welcome) -> list[VoterEffect]:
        if welcome.term < self._membership.term:
            return [CloseSession(session)]
        effects = self._set_membership(replace(self._membership, term=welcome.term))
        if self._session is not None:
            effects.append(CloseSession(self._session))
        self._session, self._is_service_working = session, True
        return [*effects, SendToService(session, self._create_report())]

    def _handle_session_message(
        self, session: int, message: messages.FromService
    ) -> list[VoterEffect]:
        match message:
            case messages.Ping():
                return [SendToService(session, messages.Heartbeat())]
            case ServiceInfo():
                self._is_service_working = message.is_working
            case messages.ConfirmReport():
                effects = self._set_membership(replace(self._membership, conflict=message.conflict))
                confirmation = messages.ReportConfirmed(message.round_number)
                return [*effects, SendToService(session, confirmation)]
            case messages.Propose():
                if membership := record_proposal(self._membership, message, self._identity.group):
                    answer = SendToService(
                        session, messages.ProposalSynced(message.proposal.number)
                    )
                    return [*self._set_membership(membership), answer]
        return []

    def handle_message(
        self, session: int, message: messages.FromService, now: float
    ) -> list[VoterEffect]:
        effects: list[VoterEffect] = [CloseSession(session)]
        if session == self._session:
            effects = self._handle_session_message(session, message)
        elif isinstance(message, messages.Welcome):
            effects = self._open_session(session, message)
        elif isinstance(message, messages.RequestVote) and not (
            self._is_responsive(now) and self._is_service_working
        ):
            vote = messages.Vote(self._create_report(), is_blocked=True)
            effects.insert(0, SendToService(session, vote))
        if session == self._session:
            self._heard_at = now
        return effects

    def handle_session_closed(self, session: int) -> None:
        if session == self._session:
            self._session = None
