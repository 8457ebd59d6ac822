"""Sessions of group leaders: identity checks, reports, and the end of a session."""

from itertools import zip_longest

from msgspec.structs import replace

from epochfence.protocol.limits import find_size_error
from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.protocol.service_messages import (
    CommandResult,
    Hello,
    Propose,
    Refusal,
    Report,
    Welcome,
)
from epochfence.protocol.status import LeaveCause, RemovalCause
from epochfence.quorum.effects import Close, IncidentEvent
from epochfence.quorum.epochs.membership import create_first_directive, get_ready_learners
from epochfence.quorum.epochs.quorums import get_predecessors
from epochfence.quorum.epochs.removal import remove_member, send_exclusion
from epochfence.quorum.failover import recovery
from epochfence.quorum.lifecycle import departures
from epochfence.quorum.replication import checkpoints, transfers
from epochfence.quorum.replication.restore_points import synchronize_points
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.steps import commit
from epochfence.quorum.steps.quarantine import record_fault
from epochfence.quorum.store import resume

RESIZE_RESEND_SECONDS = 2.0
MAX_STALE_REPORTS = 3
DIRECTIVE_TIMEOUT_SECONDS = 5.0


def refuse_connection(state: JobState, connection: int, hello: Hello, refusal: Refusal) -> None:
    identity = (hello.group, hello.rank, hello.address.host)
    state.add_effect(IncidentEvent("refusal", refusal.reason, *identity, delays_step=False))
    state.count_events(Counter.REFUSED_CONNECTIONS)
    state.send_reply(connection, refusal)


def refuse_group(state: JobState, group: Group, reason: str) -> None:
    """End the processes of a reported group whose program does not fit the job."""
    assert group.session.connection is not None and group.session.hello is not None
    refusal = Refusal(reason, is_fatal=True)
    refuse_connection(state, group.session.connection, group.session.hello, refusal)
    close_session(state, group)
    end_incarnation(state, group, LeaveCause.REFUSAL)
    group.record_cause(f"{LeaveCause.REFUSAL}: {reason}")


def _check_job_id(state: JobState, group: int, job_id: str | None) -> str | None:
    job = state.job or (state.epoch.job if state.epoch else None)
    if job is None or job_id in (None, job.job_id):
        return None
    return (
        f"the data directory of group {group} belongs to job {job_id}, "
        f"but the service runs job {job.job_id}"
    )


def _check_group_size(state: JobState, group_size: int) -> str | None:
    if state.job is None or group_size == len(state.job.layouts):
        return None
    return f"group_size={group_size}, but the job has {len(state.job.layouts)}"


def count_proof_groups(state: JobState) -> int:
    """Return the largest group count whose reports and syncs a proof needs."""
    counts = [proposal.job.group_count for proposal in state.history.unresolved_proposals]
    if state.is_recovered:
        epoch, newest_commit = state.epoch, state.history.logged_commit
    else:
        epoch = recovery.find_newest_epoch(state)
        newest_commit = recovery.find_newest_commit(state, epoch) if epoch else None
        if epoch:  # Without a log, `state.settings` still has the service's `--groups`.
            counts.append(epoch.job.group_count)
        if upload := resume.find_newest_upload(state, epoch):  # The log may precede a growth.
            counts.append(resume.choose_size(state, upload, epoch).group_count)
    predecessors = get_predecessors(epoch, newest_commit) if epoch else ()
    return max([0, *counts, *(each.job.group_count for each in predecessors)])


def check_hello(state: JobState, hello: Hello) -> str | None:
    """Return why `hello` can never belong to this job."""
    # A group that belongs to a job may know a larger configuration than this service.
    limit = state.waiting_group_limit if state.is_recovered else len(state.groups)
    if hello.group >= limit and not hello.job_id:
        limit = max(limit, count_proof_groups(state))
    if not 0 <= hello.group < (MAX_GROUP_COUNT if hello.job_id else limit):
        advice = "; to add groups, run `epochfence resize` first" if state.epoch else ""
        return f"group={hello.group} is outside 0..{limit - 1}{advice}"
    if not 0 <= hello.rank < hello.group_size:
        return f"rank={hello.rank} is outside 0..group_size-1 with group_size={hello.group_size}"
    # Until its first epoch, the job's id yields to a higher term's, and its size to the majority's.
    if state.epoch is None:
        return (
            None if hello.job_id else find_size_error(state.settings.group_count, hello.group_size)
        )
    reason = _check_group_size(state, hello.group_size)
    return reason or _check_job_id(state, hello.group, hello.job_id)


def may_add_group(state: JobState, group: int) -> bool:
    """A new term has yet to learn of a growth, from the reports or from the operator's command."""
    is_new_term = (
        not state.is_recovered or state.now - state.recovery.completed_at < RESIZE_RESEND_SECONDS
    )
    return is_new_term and state.waiting_group_limit <= group < MAX_GROUP_COUNT


def create_refusal(state: JobState, hello: Hello, reason: str) -> Refusal:
    """Return the answer to a `hello` for which `check_hello` returned `reason`."""
    refusal = Refusal(reason, is_retryable=may_add_group(state, hello.group))
    is_added = hello.job_id is None and state.waiting_group_limit <= hello.group < MAX_GROUP_COUNT
    if not is_added or (state.is_recovered and state.commit and state.commit.is_final):
        return refusal
    saved_step = state.commit.value.step if state.commit else 0
    return replace(refusal, saved_progress=(state.term, saved_step))


def is_duplicate(state: JobState, group: Group, hello: Hello) -> bool:
    """Return whether another live process leads the group."""
    return (
        group.session.connection is not None
        and group.session.hello is not None
        and group.session.hello.process_id != hello.process_id
        and state.now - max(group.session.heartbeat_at, group.session.heard_at)
        <= state.settings.heartbeat_timeout
        and not (group.is_hung or group.departure.has_ended)
    )


def is_leader_replaced(state: JobState, group: Group, hello: Hello) -> bool:
    """Return whether the leader is silent, and of another start than the rank of `hello`."""
    leader, heard_at = group.session.hello, max(group.session.heartbeat_at, group.session.heard_at)
    is_other_start = leader is not None and hello.launcher_id not in (None, leader.launcher_id)
    return is_other_start and state.now - heard_at > state.settings.heartbeat_timeout


def open_session(state: JobState, group: Group, connection: int, hello: Hello) -> None:
    if group.session.connection is not None:
        state.add_effect(Close(group.session.connection))
        close_session(state, group)
    if group.session.hello is not None and group.session.hello.process_id != hello.process_id:
        end_incarnation(state, group, "was restarted")
        group.reset_run()
    epochs = [state.epoch, *(() if state.is_recovered else state.recovery.evidence.epochs.values())]
    known = max(filter(None, epochs), key=lambda e: e.order, default=None)
    group.session.open(connection, hello, known, state.now)
    welcome = Welcome(
        state.term,
        known.order if known else None,
        state.settings.heartbeat_timeout,
    )
    state.send_reply(connection, welcome, is_last=False)


def close_session(state: JobState, group: Group) -> None:
    """Forget the connection. The group's processes may be alive and come back."""
    if group.session.report and not state.is_recovered:
        transfers.end_reported_transfer(state, group, group.session.report.transfer)
    group.close_session()
    checkpoints.end_write(state, group, is_written=False)
    withdraw_report(state, group.id)


def withdraw_report(state: JobState, group: int) -> None:
    """The report of an ended session still adds to the history, but to no later proof."""
    state.recovery.evidence.remove_session(group)
    if state.change.proposal:
        state.change.proposal.remove_recipient(group)
    state.request_advance()


def end_incarnation(
    state: JobState,
    group: Group,
    cause: RemovalCause,
    rank: int | None = None,
    *,
    has_exited: bool = False,
) -> None:
    """Forget the group's processes, or one incarnation of them."""
    if group.heal.transfer and cause is not LeaveCause.REFUSAL:
        state.add_incident("fault", f"{cause}, during its heal", group, rank, delays_step=False)
    is_excused = has_exited and record_fault(state, group, "exited")
    remove_member(state, group, cause, is_excused=is_excused, rank=rank)
    transfers.end_heal(state, group, f"the learner {cause}")
    departures.answer_drains(state, group, CommandResult(False, f"group {group.id} {cause}"))
    group.end_incarnation()


def compare_layouts(
    subject: str, group: Group, layouts: tuple[str, ...], expected: tuple[str, ...]
) -> str | None:
    ranks = [rank for rank, (a, b) in enumerate(zip_longest(layouts, expected)) if a != b]
    if not ranks:
        return None
    return (
        f"the {subject} of rank {ranks[0]} of group {group.id} has another layout (tensor names, "
        "shapes, dtypes or memory orders) than the job's; restore the program, or start a new job "
        "with new data directories"
    )


def check_report(state: JobState, group: Group, report: Report) -> str | None:
    assert state.job is not None
    # A disk that no epoch has admitted reports no job id, but has its job's epoch record.
    known = report.membership.epoch
    for job_id in (report.job_id, known.job.job_id if known else None):
        if reason := _check_job_id(state, group.id, job_id):
            return reason
    if reason := _check_group_size(state, len(report.layouts)):
        return reason
    if reason := compare_layouts("state", group, report.layouts, state.job.layouts):
        return reason
    return recovery.find_conflict(state, group.id, report)


def expand_report(state: JobState, group: Group, report: Report) -> Report:
    """Return `report` with its epoch record, which the Welcome may have let it omit."""
    intern_value = state.recovery.evidence.interner.intern_value
    epoch, transfer = report.membership.epoch, report.transfer
    if epoch is None:
        epoch = group.session.welcomed_epoch if report.epoch_number else None
    elif not state.is_recovered:
        epoch = state.recovery.evidence.intern_epoch(epoch)
    else:
        epoch = intern_value(epoch)
    proposals = tuple(map(intern_value, report.membership.proposals))
    revision = report.membership.revision and intern_value(report.membership.revision)
    return replace(
        report,
        membership=replace(
            report.membership,
            epoch=epoch,
            proposals=proposals,
            revision=revision,
            restore_points=intern_value(report.membership.restore_points),
        ),
        transfer=transfer and replace(transfer, sources=intern_value(transfer.sources)),
    )


def add_report(state: JobState, group: int, report: Report) -> None:
    for record in filter(None, (report.membership.epoch, *report.membership.proposals)):
        if record.job.group_count <= MAX_GROUP_COUNT:
            state.add_groups(record.job.group_count)
    state.recovery.add_report(group, report)
    state.request_advance()


def handle_report(state: JobState, group: Group, report: Report) -> None:
    add_report(state, group.id, report)
    group.record_report(report, state.now)
    state.recovery.record_arrival(group.id, state.now)
    state.readers.offers.remove_group(group.id)
    state.readers.record_new_source()
    if state.is_recovered:
        synchronize_group(state, group)


def _has_missed_epoch_start(state: JobState, group: Group, report: Report) -> bool:
    """Return whether a member lost its session before the epoch's first directive arrived."""
    epoch = state.epoch
    if not (group.is_member and epoch):
        return False
    # A member cannot skip an epoch, whose start may have rolled its applied update back.
    last_numbers = [record.number for record, _ in state.history.recent_epochs][-2:]
    may_continue = epoch in report.membership.proposals or report.epoch_number in last_numbers
    head = epoch.base_commit or epoch.adopted
    is_at_head = head is not None and report.learner_checksums == head.value.checksums
    is_stepping = report.attempt is not None and may_continue
    return epoch.term == state.term and (is_stepping or is_at_head)


def _is_directive_undeliverable(state: JobState, group: Group, report: Report) -> bool:
    """Return whether a member keeps reconnecting without having received the current directive.

    Its link may lose only large packets, so that each new session renews its liveness.
    """
    step = report.progress.commit.value.step + 1 if report.progress.commit else 0
    if not group.is_member or (report.epoch_number, step, report.attempt) == state.attempt_order:
        return False
    count, first_at = state.attempt.count_stale_report(group.id, state.now)
    return count >= MAX_STALE_REPORTS and state.now - first_at > DIRECTIVE_TIMEOUT_SECONDS


def apply_report(state: JobState, group: Group, report: Report) -> None:
    """Add what the disk of `group` remembers to the recovered history."""
    assert state.job is not None
    jobs = (state.job, *(record.job for record in state.history.unresolved_proposals))
    is_empty = not all(report.membership.has_participated_in(job, group.id) for job in jobs)
    if state.change.proposal and (is_empty or not report.has_current_disk):
        state.change.proposal.disqualify_group(group.id)
    state.history.reserve_epoch_numbers(report.membership.proposals, report.rank_epoch_number)
    recovery.apply_evidence(state, group.id, report)
    recovery.review_claims(state)


def synchronize_group(state: JobState, group: Group) -> None:
    """Answer the report of `group` with its role in the recovered history."""
    report = group.session.report
    assert report is not None and group.session.connection is not None
    if reason := check_report(state, group, report):
        assert group.session.hello is not None and state.job is not None
        if report.layouts != state.job.layouts:
            state.declarations.record_foreign_state(group.id)
        refuse_connection(state, group.session.connection, group.session.hello, Refusal(reason))
        close_session(state, group)
        return
    apply_report(state, group, report)
    state.suspicion.record_first_computation(report.progress.first_compute_seconds)
    state.checkpoints.record_sizes(shard_bytes=report.shard_bytes)
    synchronize_points(state, group, report.membership.restore_points)
    if (
        _is_directive_undeliverable(state, group, report)
        and len(state.get_members()) + len(get_ready_learners(state)) > state.settings.min_replicas
    ):
        remove_member(state, group, "receives no directive; its link may lose large packets")
        return
    is_in_epoch = state.epoch is not None and recovery.knows_epoch(report, state.epoch)
    if not is_in_epoch and _has_missed_epoch_start(state, group, report):
        assert state.epoch is not None
        state.recovery.record_admission(group.id, state.epoch)
        if state.epoch not in report.membership.proposals:  # A quorum has synced it meanwhile.
            state.send_message([group], Propose(state.epoch))
        peers = [state.groups[index] for index in state.epoch.groups]
        state.send_message([group], create_first_directive(state, peers, peers))
        return
    if report.attempt is None or not is_in_epoch or not group.is_member:
        state.count_events(Counter.STALE_MESSAGES, report.attempt is not None)
        if group.is_member:
            cause = f"no longer has its membership of epoch {state.epoch_number}"
            # A group that no proposal reaches would be admitted again without a backoff.
            is_failure = not is_in_epoch and bool(state.epoch and state.epoch.term == state.term)
            remove_member(state, group, cause, is_failure=is_failure)
        else:
            send_exclusion(state, group)
        transfers.resume_transfer(state, group, report.transfer)
        return
    if report.attempt > state.attempt.number:
        # An earlier term started an attempt that only this group heard of.
        commit.start_attempt(state, report.attempt)
    else:
        state.send_message([group], state.create_directive())
