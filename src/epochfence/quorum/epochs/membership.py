"""Epoch changes: choose the groups, have the proposal synced, then start the epoch."""

from msgspec.structs import replace

from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    EpochRecord,
    Fork,
    JobRecord,
)
from epochfence.protocol.service_messages import Directive, Propose, Resize
from epochfence.protocol.status import LeaveCause
from epochfence.quorum.epochs import adoption
from epochfence.quorum.epochs.domains import order_stripes, record_domains, select_data_count
from epochfence.quorum.epochs.quorums import (
    find_missing_confirmation,
    list_next_predecessors,
    record_disks,
)
from epochfence.quorum.epochs.removal import require_epoch_change, send_exclusion
from epochfence.quorum.epochs.resizing import can_resize, resize_job
from epochfence.quorum.epochs.scheduling import plan_next_schedule
from epochfence.quorum.failover import ancestry
from epochfence.quorum.failover.recovery import review_copied_disks, review_job_id
from epochfence.quorum.lifecycle.departures import remove_at_head
from epochfence.quorum.replication import checkpoints, restore_points, transfers
from epochfence.quorum.state import Counter, Group, JobState, format_groups
from epochfence.quorum.state.epoch_change import Proposal
from epochfence.quorum.state.group import Role
from epochfence.quorum.state.operation import OperationPhase
from epochfence.quorum.steps import quarantine
from epochfence.quorum.steps.audit import find_audit_failure, list_next_audit_failures
from epochfence.quorum.steps.warmup import find_gradient_layouts, must_warm_up
from epochfence.quorum.store import witness

LOSS_QUIET_SECONDS = 0.1
LOSS_LIMIT_SECONDS = 1.0
ARRIVAL_QUIET_SECONDS = 0.25
FIRST_EPOCH_QUIET_SECONDS = 3.0
ARRIVAL_LIMIT_SECONDS = 5.0
MAX_LISTED_CAUSES = 8


def _is_drain_deferred(state: JobState, group: Group) -> bool:
    return not group.departure.has_started and witness.is_proposal_written(state)


def is_admissible(state: JobState, group: Group) -> bool:
    """Return whether a learner may be admitted once it is at the head."""
    if (
        group.id >= state.group_limit
        or must_warm_up(state, group)
        or find_audit_failure(state, group)
    ):
        return False
    return (
        group.is_learner
        and state.is_responsive(group)
        and group.position is not None
        and group.position.is_ready
        and state.has_step_left(group)
        and (state.commit is None or group.stage == state.stage)
        and state.run_end.may_step(group.run.number)
        and (not group.departure.is_drain or _is_drain_deferred(state, group))
        and state.declarations.is_answered(group.id)
    )


def _is_ready(state: JobState, group: Group) -> bool:
    return not group.is_member and state.is_at_head(group) and is_admissible(state, group)


def get_ready_learners(state: JobState, group_count: int | None = None) -> list[Group]:
    groups = state.groups[: group_count or state.settings.group_count]
    excluded = state.suspicion.links.excluded
    ready = [group for group in groups if _is_ready(state, group) and group.id not in excluded]
    eligible = [group for group in ready if group.failures.is_eligible(state.now)]
    return ready if len(eligible) < len(ready) and transfers.is_below_minimum(state) else eligible


def is_resize_ready(state: JobState) -> bool:
    """An adopted step is saved first, since only groups that leave may hold its update."""
    if state.requested_resize is None or state.adopted:
        return False
    return can_resize(state, state.get_members() + get_ready_learners(state, state.group_limit))


def get_required_holder_count(state: JobState, job: JobRecord | None = None) -> int:
    return min(STRIPE_COPY_COUNT, (job or state.settings).min_replicas)


def select_holders(
    state: JobState, groups: list[Group], job: JobRecord | None = None
) -> tuple[int, ...]:
    """Return the groups with a working disk, or as many as the minimum job would have."""
    by_retry_time = sorted(groups, key=lambda group: max(group.disk.retry_at, state.now))
    working_count = sum(state.now >= group.disk.retry_at for group in groups)
    chosen = by_retry_time[: max(working_count, get_required_holder_count(state, job))]
    return order_stripes(chosen)


def _remove_finished_members(state: JobState) -> None:
    """Members that were admitted only for a claimed step wait for it until they are excluded."""
    adopted = state.epoch.adopted if state.epoch and state.commit else None
    if not (state.change.causes and adopted and adopted.value.step > state.saved_step):
        return
    members = state.get_members()
    if not state.is_adopted_step_claimed and all(
        group.has_reported and 0 <= group.session.final_step <= state.saved_step
        for group in members
    ):
        for group in members:
            remove_at_head(state, group, f"does not need the unsaved step {adopted.value.step}")


def review_adopted_step(state: JobState) -> None:
    """Change the epoch if its members cannot obtain the update of the adopted step."""
    _remove_finished_members(state)
    adopted = state.adopted
    adoption.record_fetch_progress(state)
    if state.change.causes or adopted is None or not adoption.is_fetch_stalled(state):
        return
    has_new_offer = state.readers.offers.added_at > state.history.epoch_started_at
    if get_ready_learners(state) or (adopted.claims and has_new_offer):
        require_epoch_change(state, f"more disks may hold step {adopted.value.step}")
    elif not adopted.claims:
        state.history.adopt_step(None)
        require_epoch_change(state, f"unsaved step {adopted.value.step} is incomplete on the disks")


def _get_earliest_change(state: JobState, members: list[Group]) -> float:
    assert state.job is not None
    earliest = state.change.earliest_at
    # One loss is handled at once. Further losses are gathered, so that they make one epoch.
    follows_change = state.now - state.history.epoch_started_at < LOSS_LIMIT_SECONDS
    if state.change.hold is None and (
        state.change.losses.count > 1 or follows_change or state.attempt.rejected_groups
    ):
        earliest = max(
            earliest, state.change.losses.get_deadline(LOSS_QUIET_SECONDS, LOSS_LIMIT_SECONDS)
        )
    if len(members) < state.settings.min_replicas and any(
        group.is_learner and not _is_ready(state, group) for group in state.groups
    ):
        # A start is no outage, and a group that misses its first steps loses its local state.
        is_start = state.epoch is None or (not members and state.history.has_stopped_in_order)
        quiet_seconds = FIRST_EPOCH_QUIET_SECONDS if is_start else ARRIVAL_QUIET_SECONDS
        earliest = max(
            earliest, state.change.arrivals.get_deadline(quiet_seconds, ARRIVAL_LIMIT_SECONDS)
        )
    return earliest


def _create_record(state: JobState, groups: list[Group], resize: Resize | None) -> EpochRecord:
    assert state.job is not None
    job, number = state.job, state.history.allocate_epoch_number()
    causes = list(dict.fromkeys(state.change.causes))
    if resize:
        job, causes = resize_job(job, resize, number), [str(resize), *causes]
    if rollback := state.history.rollback:
        causes = list(dict.fromkeys([f"rollback to step {state.saved_step}", *causes]))
        parent = (job.fork_epoch, rollback.parent_step)
        fork = Fork(number, state.saved_step, *parent, rollback.skipped_batches)
        job = replace(job, fork=replace(fork, parent_id_offset=rollback.parent_id_offset))
    is_new_history = state.epoch is not None and job.history_key != state.epoch.job.history_key
    points = state.restore_points.points if is_new_history else ()
    group_ids = tuple(sorted(group.id for group in groups))
    job = record_disks(state.create_quorum_view(), job, set(group_ids), number)
    admitted = [group.id for group in groups if not group.is_member]
    schedule = plan_next_schedule(state, group_ids, admitted, job)
    if len(causes) > MAX_LISTED_CAUSES:
        causes[MAX_LISTED_CAUSES:] = [f"{len(causes) - MAX_LISTED_CAUSES} more causes"]
    if admitted:
        causes.append(f"admitted {format_groups(admitted)}")
    holders = select_holders(state, groups, job)
    return EpochRecord(
        job,
        number,
        state.term,
        group_ids,
        holders,
        schedule,
        "; ".join(causes),
        state.commit,
        state.adopted,
        tuple(point for point in points if point.step <= state.saved_step),
        ancestry.list_term_ends(state),
        list_next_predecessors(state.create_quorum_view(), job),
        epoch_ends=ancestry.list_epoch_ends(state, group_ids),
        inherited_slices=adoption.plan_inherited_slices(state, group_ids, schedule),
        failure_domains=record_domains(groups),
        data_count=select_data_count(state, holders),
        audit_failures=list_next_audit_failures(state, group_ids),
    )


def _select_one_stage(groups: list[Group]) -> list[Group]:
    """Before step 0 the job has no stage, so the members' stage or else the earliest is chosen."""
    first = min(groups, key=lambda g: (not g.is_member, len(g.run.stages)), default=None)
    return [group for group in groups if first and (group.is_member or group.stage == first.stage)]


def _propose_epoch(state: JobState) -> None:
    hold = state.change.hold
    if not (state.change.causes or (hold and hold.is_voluntary_change and hold.is_resolved)):
        return
    resize = state.requested_resize if is_resize_ready(state) else None
    size = resize or state.settings
    members = [group for group in state.get_members() if group.id < size.group_count]
    groups = _select_one_stage(members + get_ready_learners(state, size.group_count))
    if (
        len(groups) < size.min_replicas
        or state.head is None
        or (state.store.has_final_hold and not state.is_adopted_step_claimed)
        or not any(map(state.has_step_left, groups))
        or not all(group.has_reported for group in members)
        or not state.has_reached(_get_earliest_change(state, members))
        or not adoption.choose_adopted_step(state, members)
    ):
        return
    is_loaded = state.history.rollback or state.store.resumed_upload
    if is_loaded and not checkpoints.store_fork_checkpoint(state, select_holders(state, groups)):
        return
    if not state.recovery.is_exclusive:
        review_job_id(state)
    review_copied_disks(state)
    record = _create_record(state, groups, resize)
    if resize:
        state.history.record_resize_proposal(record)
    state.change.propose_epoch(record, state.now)


def _needs_ineligible_groups(state: JobState, proposal: Proposal) -> bool:
    """Return whether only a new proposal can use the groups that restarted after this one.

    The earlier syncs may predate another service's recovery, which an empty or old disk lacks.
    """
    if not proposal.ineligible:
        return False
    job, confirmers = proposal.record.job, proposal.confirmers
    return not proposal.ineligible.isdisjoint(proposal.record.groups) or (
        find_missing_confirmation(state.create_quorum_view(), job, confirmers) is not None
        and find_missing_confirmation(
            state.create_quorum_view(), job, confirmers | proposal.ineligible
        )
        is None
    )


def _is_proposal_valid(state: JobState, record: EpochRecord) -> bool:
    return record.adopted == state.adopted and all(
        group.has_reported and (group.is_member or _is_ready(state, group))
        for group in map(state.groups.__getitem__, record.groups)
    )


def list_possible_confirmers(state: JobState, proposal: Proposal) -> set[int]:
    """Return the groups that have synced `proposal`, or are connected and were not sent it."""
    present = state.get_responsive_ids() | state.get_voter_ids()
    return proposal.confirmers | (present & proposal.ineligible if proposal.recipients else present)


def _is_proposal_withheld(state: JobState, proposal: Proposal) -> bool:
    """Return whether `proposal` replaces disks, although the connected groups cannot confirm it.

    Once it is synced, it may have started, so a later term could not count the returning disks.
    """
    record, job = proposal.record, proposal.record.job
    if proposal.recipients or record.is_operation or state.store.resumed_upload:
        return False
    if record.number not in job.disk_epochs.values():
        return False
    present = list_possible_confirmers(state, proposal)
    missing = find_missing_confirmation(state.create_quorum_view(), job, present)
    return missing is not None and not witness.can_replace_quorum(state, job, present)


def _send_proposal(state: JobState, proposal: Proposal) -> None:
    skipped = proposal.recipients | proposal.ineligible
    recipients = [g for g in state.groups if g.has_reported and g.id not in skipped]
    proposal.add_recipients(group.id for group in recipients)
    state.send_message((g for g in recipients if g.is_member), Propose(proposal.record))
    outside = (group for group in recipients if not group.is_member)
    state.send_message(outside, Propose(proposal.record, state.epoch))
    proposal.add_recipients(state.send_to_voters(Propose(proposal.record, state.epoch), skipped))


def create_first_directive(state: JobState, groups: list[Group], unknown: list[Group]) -> Directive:
    """Start an epoch of `groups` on members that lack the addresses of `unknown`."""
    addresses, layouts = state.get_directory(unknown), find_gradient_layouts(state, groups)
    offers = state.list_offers() if state.is_adopted_step_claimed else ()
    return replace(
        state.create_directive(), addresses=addresses, gradient_layouts=layouts, offers=offers
    )


def _start_epoch(state: JobState, record: EpochRecord) -> None:
    groups = [state.groups[group_id] for group_id in record.groups]
    continuing = [group for group in groups if group.is_member]
    admitted = [group for group in groups if not group.is_member]
    # At a start and after a rollback, all groups enter without a preceding fault.
    has_failed = any(
        group.failures.failed_at > state.history.epoch_started_at for group in admitted
    )
    is_heal = state.commit is not None and (bool(continuing) or has_failed)
    for group in admitted:
        transfers.complete_transfer(state, group)
    transfers.abort_all_transfers(state, f"epoch {record.number} starts: {record.cause}")
    transfers.abort_unknown_transfers(state)

    if state.epoch:
        checkpoints.plan_repair(state, record.holders, {group.id for group in admitted})
        state.count_events(Counter.ABORTED_ATTEMPTS, state.change.hold is None)
    quarantine.announce_quarantine(state, record.schedule)
    if state.operation and record.is_operation:
        if resize := state.requested_resize:
            state.add_incident("resize", str(resize))
        state.operation.enter_phase(OperationPhase.STARTED)
    state.start_epoch(record)
    state.append_record(record)
    state.checkpoints.record_holders(record.holders)
    state.checkpoints.ledger.record_epoch(record.holders, record.data_count)
    restore_points.start_epoch(state, record)
    for group in state.groups[record.job.group_count :]:
        if group.is_member:
            group.leave_epoch(LeaveCause.RESIZE, state.commit, Role.OUTSIDE)
            send_exclusion(state, group)
        if record.job.resize_epoch == record.number and not group.departure.has_started:
            group.record_cause(LeaveCause.RESIZE)
    state.add_notice(f"epoch {record.number} has {len(groups)} groups: {record.cause}")
    state.count_events(Counter.EPOCHS)
    for group in admitted:
        group.enter_epoch(state.now)
        state.suspicion.remove_audit_failure(group.id)
        if is_heal:
            state.add_incident("heal", f"joined epoch {record.number} with the saved state", group)

    state.send_message(continuing, create_first_directive(state, groups, admitted))
    state.send_message(admitted, create_first_directive(state, groups, groups))
    transfers.renew_leases(state)


def advance_membership(state: JobState) -> None:
    adoption.close_epoch(state)
    if state.change.proposal and (
        not _is_proposal_valid(state, state.change.proposal.record)
        or _needs_ineligible_groups(state, state.change.proposal)
    ):
        state.change.drop_proposal()
    if state.change.proposal is None:
        _propose_epoch(state)
    if (proposal := state.change.proposal) and not _is_proposal_withheld(state, proposal):
        _send_proposal(state, proposal)
        if witness.confirm_epoch(state, proposal):
            _start_epoch(state, proposal.record)
