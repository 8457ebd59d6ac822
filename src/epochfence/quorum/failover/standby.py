"""A standby's decision to take over.

Only a group without a working service votes. The standby rehearses a recovery on the votes, with
the rules of a real one, and takes a term only if it would then be working itself. Two disjoint
sets of groups cannot both pass that test, so a stable partition causes at most one takeover.
Votes bind nobody: safety comes from the recovery with which the new term begins.
"""

import dataclasses
import math
from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from epochfence.protocol.discovery import SavedPosition, ServiceInfo
from epochfence.protocol.records import NO_STEP, EpochRecord, LogRecord, Term, TransferRecord
from epochfence.protocol.service_messages import Hello, Redirect, Report, Vote
from epochfence.quorum.admission import sessions, voters
from epochfence.quorum.epochs.quorums import FORCE_COMMAND, find_missing_confirmation
from epochfence.quorum.failover import recovery
from epochfence.quorum.settings import STANDBY_SETTINGS, QuorumSettings
from epochfence.quorum.state import JobState
from epochfence.quorum.state.store import IndexView
from epochfence.quorum.state.voters import Voter
from epochfence.quorum.store.witness import can_replace_quorum

VOTE_LIFETIME_SECONDS = 2.0
"""Twice the longest interval between two votes of a group."""
REHEARSAL_SECONDS_PER_GROUP = 3e-4
NO_VOTES_REASON = "no group asks for a takeover"
MANUAL_COMMAND = "epochfence recover --take-over"
UNKNOWN_SETTINGS_REASON = (
    "the stored job has no recorded settings yet; start `serve` without --standby, or launcher 0; "
    f"or run `{MANUAL_COMMAND}` to apply this standby's, including its --retained-checkpoints"
)


def find_obstacle(state: JobState, blocked_groups: Set[int] = frozenset()) -> str | None:
    """Return why the service cannot recover, or start an epoch with the groups that it reaches."""
    if not state.is_recovered:
        return (
            None if state.recovery.is_delayed or state.store.is_awaited else state.recovery.reason
        )
    commit_times = state.history.commit_times
    if commit_times and state.now - commit_times[-1] < state.settings.heartbeat_timeout / 4:
        return None  # Every group of the epoch has just been reached.
    reached = state.get_responsive_ids() - blocked_groups
    if len(reached) < state.settings.min_replicas:
        return f"{len(reached)} groups are below min_replicas={state.settings.min_replicas}"
    if state.epoch is None:
        return None
    may_use_witness = not (state.recovery.is_rehearsal or state.store.view.error)
    if may_use_witness and can_replace_quorum(state, state.epoch.job, reached):
        return None
    reached |= state.get_voter_ids()
    missing = find_missing_confirmation(state.create_quorum_view(), state.epoch.job, reached)
    return missing and f"no epoch could start: {missing}"


def get_saved_position(state: JobState) -> SavedPosition | None:
    """Return None until a rollback has saved a step, since a recovery may undo it."""
    epoch, commit = state.epoch, state.history.logged_commit
    if epoch is None or commit is None or commit.epoch < epoch.job.fork_epoch:
        return None
    return epoch.job.history_key, commit.value.step


def _find_missing_step(state: JobState, position: SavedPosition | None) -> str | None:
    """Return a reason if the reports of `state` lack another service's saved `position`."""
    if position is None or (epoch := recovery.find_newest_epoch(state)) is None:
        return None
    history_key, saved_step = position
    step = commit.value.step if (commit := recovery.find_newest_commit(state, epoch)) else NO_STEP
    for report in state.recovery.reports.values():
        known, acknowledgement = report.membership.epoch, report.progress.acknowledgement
        is_same_history = known and known.job.history_key == epoch.job.history_key
        if is_same_history and acknowledgement and acknowledgement.epoch >= epoch.job.fork_epoch:
            step = max(step, acknowledgement.value.step)
    if history_key[0] != epoch.job.job_id or (epoch.job.history_key, step) >= position:
        return None
    return (
        f"another service has saved step {saved_step}, which the voting groups' disks lack; "
        f"waiting for their current data directories, or for `{MANUAL_COMMAND}`, which computes "
        "the missing steps again under the same job id"
    )


@dataclass(frozen=True, slots=True)
class _Vote:
    hello: Hello
    report: Report
    received_at: float
    is_blocked: bool


class Election:
    def __init__(
        self,
        settings: QuorumSettings,
        log: Sequence[LogRecord],
        *,
        may_create_job: bool = False,
        index_view: IndexView | None = None,
    ) -> None:
        self._index_view = index_view
        """The store's index may show that votes which look sufficient are those of old disks."""
        self.log, self._may_create_job = log, may_create_job
        self._knows_settings = may_create_job
        """Whether `options` are those of a service that was not started as a standby."""
        self.reason = NO_VOTES_REASON
        """Why the standby does not take over."""
        self.options = dataclasses.replace(settings, inherited_settings=STANDBY_SETTINGS)
        self._logged_epoch = next((r for r in reversed(log) if isinstance(r, EpochRecord)), None)
        self.known_epoch = self._logged_epoch
        """The record that votes may omit, since it is as large as the job."""
        self._requests: dict[int, tuple[Hello, EpochRecord | None]] = {}
        self._leaders: dict[int, tuple[Hello, float]] = {}
        self._votes: dict[int, _Vote] = {}
        self._rehearse_at = -math.inf
        self._viable_since: float | None = None
        self.saved_position = get_saved_position(JobState(self.options, Term(), log, 0.0))
        self._peer_position: SavedPosition | None = None

    def record_peer_position(self, info: ServiceInfo) -> None:
        """Keep the highest position of the other services until one has recovered and works."""
        # A service without a log also counts as working at first, but it has no `job_id`.
        if info.is_working and info.job_id and info.saved_position is None:
            self._peer_position = self.saved_position = None
        positions = filter(None, (self._peer_position, info.saved_position))
        self._peer_position = max(positions, default=None)

    def adopt_settings(self, info: ServiceInfo) -> None:
        """Copy those of a working service. The job's record overrides them at a takeover."""
        values: dict[str, Any] = {**info.settings, "run_id": info.run_id or self.options.run_id}
        if self._may_create_job:  # A fenced service restarts with its own --groups.
            values["command_group_count"] = self.options.get_command_group_count()
        self.options, self._knows_settings = dataclasses.replace(self.options, **values), True
        self.known_epoch = info.epoch or self.known_epoch

    def abort_superseded_transfers(self, epoch_number: int) -> list[TransferRecord]:
        """Return the records that end the log's open transfers from before `epoch_number`.

        The service of that epoch may never hear of them: a superseded service opens transfers
        until it is fenced, and a pool stops their learners before they report.
        """
        transfers = {r.transfer_id: r for r in self.log if isinstance(r, TransferRecord)}
        reason = f"another service has started epoch {epoch_number}"
        aborted = [
            replace(transfer, state="aborted", reason=reason)
            for transfer in transfers.values()
            if transfer.state == "open" and transfer.epoch < epoch_number
        ]
        self.log = [*self.log, *aborted] if aborted else self.log
        return aborted

    def request_vote(self, connection: int, hello: Hello, now: float) -> EpochRecord | None:
        """Expect a vote on `connection`, and return the record that it may omit."""
        self._requests[connection] = (hello, self.known_epoch)
        if not hello.is_voter:
            self._leaders[hello.group] = (hello, now)
        return self.known_epoch

    def cancel_request(self, connection: int) -> None:
        self._requests.pop(connection, None)

    def record_vote(self, connection: int, vote: Vote, now: float) -> None:
        if connection not in self._requests:
            return
        hello, known = self._requests.pop(connection)
        if (report := vote.report) is None:
            self._votes.pop(hello.group, None)
            return
        if report.membership.epoch:
            self.known_epoch = report.membership.epoch
        elif report.epoch_number:
            report = replace(report, membership=replace(report.membership, epoch=known))
        self._votes[hello.group] = _Vote(hello, report, now, vote.is_blocked)

    def find_leader(self, group: int, now: float) -> Redirect | None:
        """Ranks need their leader's address to form a group that can vote."""
        hello, heard_at = self._leaders.get(group, (None, now))
        if hello is None or now - heard_at > VOTE_LIFETIME_SECONDS:
            return None
        return Redirect(hello.address, hello.process_id)

    def get_highest_term(self) -> Term:
        return max((vote.hello.term for vote in self._votes.values()), default=Term())

    def find_newest_epoch(self) -> EpochRecord | None:
        """Return that of the log's job, else of the job with the most votes."""
        voted = (vote.report.membership.epoch for vote in self._votes.values())
        epochs = list(filter(None, (self._logged_epoch, *voted)))
        counts = Counter(epoch.job.job_id for epoch in epochs)
        if self._logged_epoch:
            counts[self._logged_epoch.job.job_id] = len(epochs) + 1
        return max(epochs, key=lambda epoch: (counts[epoch.job.job_id], epoch.order), default=None)

    @property
    def is_automatic(self) -> bool:
        """False for a service that was started to create the job, and was fenced first."""
        return not self._may_create_job or self.find_newest_epoch() is not None

    def create_state(self, log: Sequence[LogRecord], now: float) -> JobState:
        """The group count and the minimum are those that the groups remember."""
        state = JobState(self.options, Term(), log, now)
        if epoch := self.find_newest_epoch():
            state.adopt_size(epoch.job)
        return state

    def _rehearse_recovery(self, votes: list[_Vote], now: float) -> str | None:
        """Return why a service that reached only the groups of `votes` would not be working."""
        state = self.create_state(self.log, now)
        state.recovery.mark_rehearsal()
        if self.is_automatic and self._index_view:
            state.store.assume_index(self._index_view)
        if self.is_automatic:
            state.recovery.mark_automatic()
        # A report of a growth must precede the empty groups that it adds.
        votes = sorted(votes, key=lambda vote: (vote.hello.job_id is None, vote.hello.group))
        for connection, vote in enumerate(votes):
            if sessions.check_hello(state, vote.hello) is None:
                state.add_groups(vote.hello.group + 1)
                if vote.hello.is_voter:
                    state.voters.add_voter(Voter(connection, vote.hello, now, has_reported=True))
                    voters.handle_report(state, vote.hello.group, vote.report)
                    continue
                group = state.groups[vote.hello.group]
                group.session.open(connection, vote.hello, None, now)
                sessions.handle_report(state, group, vote.report)
        round_number = state.recovery.evidence.start_round(now)
        for group_id in state.recovery.reports:
            state.recovery.evidence.confirm_report(group_id, round_number)
        if recovery.try_recover(state):
            for group in filter(lambda group: group.has_reported, state.groups):
                sessions.synchronize_group(state, group)
            voters.synchronize_voters(state)
        epoch = self.find_newest_epoch()
        lacks_settings = epoch and not (epoch.job.settings or self._knows_settings)
        blocked = {vote.hello.group for vote in votes if vote.is_blocked}
        obstacle = find_obstacle(state, blocked) or _find_missing_step(state, self._peer_position)
        return obstacle or (UNKNOWN_SETTINGS_REASON if lacks_settings else None)

    def _explain_obstacle(self, obstacle: str) -> str:
        if self.find_newest_epoch() is None:
            return recovery.NO_JOB_REASON if self.is_automatic else obstacle
        voted_ids = {vote.hello.job_id for vote in self._votes.values()} - {None}
        logged = self._logged_epoch
        if logged and voted_ids and logged.job.job_id not in voted_ids:
            return (
                f"its data directory has the log of job {logged.job.job_id}, but the groups belong "
                f"to job {min(filter(None, voted_ids))}; restart it with an empty --data-dir"
            )
        return obstacle.replace(FORCE_COMMAND, f"`{MANUAL_COMMAND}` followed by {FORCE_COMMAND}")

    def review_votes(self, now: float, delay: float) -> bool:
        """Return whether the votes suffice, and did again when they were repeated after `delay`."""
        if now < self._rehearse_at:
            return False
        self._rehearse_at = now + REHEARSAL_SECONDS_PER_GROUP * len(self._votes)
        oldest = now - VOTE_LIFETIME_SECONDS
        self._votes = {g: vote for g, vote in self._votes.items() if vote.received_at >= oldest}
        votes = list(self._votes.values())
        if not votes:
            self.reason, self._viable_since = NO_VOTES_REASON, None
            return False
        if obstacle := self._rehearse_recovery(votes, now):
            self.reason, self._viable_since = self._explain_obstacle(obstacle), None
            return False
        if self._viable_since is None:
            self.reason, self._viable_since = "enough groups ask for a takeover", now
        repeated = [vote for vote in votes if vote.received_at >= self._viable_since + delay]
        if len(repeated) == len(votes):
            return True
        return bool(repeated) and self._rehearse_recovery(repeated, now) is None
