"""Epoch changes: choose the groups, have the proposal synced, then start the epoch."""

import dataclasses
from collections.abc import Collection

from msgspec.structs import replace

from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    EpochRecord,
    Schedule,
    order_holders,
)
from epochfence.protocol.schedule import (
    create_initial_schedule,
    parse_batch_position,
)
from epochfence.protocol.service_messages import Directive, Propose
from epochfence.quorum import adoption, quarantine, transfers
from epochfence.quorum.removal import require_epoch_change
from epochfence.quorum.state import Counter, Group, JobState, format_groups
from epochfence.quorum.state.epoch_change import Proposal
from epochfence.quorum.warmup import find_gradient_layouts, must_warm_up

LOSS_QUIET_SECONDS = 0.1
LOSS_LIMIT_SECONDS = 1.0
ARRIVAL_QUIET_SECONDS = 0.25
FIRST_EPOCH_QUIET_SECONDS = 3.0
ARRIVAL_LIMIT_SECONDS = 5.0
MAX_LISTED_CAUSES = 8


def is_admissible(state: JobState, group: Group) -> bool:
    """Return whether a learner may be admitted once it is at the head."""
    if must_warm_up(state, group):
        return False
    return (
        group.is_learner
        and state.is_responsive(group)
        and group.position is not None
        and group.position.is_ready
        and group.session.final_step > state.saved_step
        and not group.departure.is_drain
        and state.declarations.is_answered(group.id)
    )


def _is_ready(state: JobState, group: Group) -> bool:
    return state.is_at_head(group) and is_admissible(state, group)


def get_ready_learners(state: JobState) -> list[Group]:
    ready = [group for group in state.groups if _is_ready(state, group)]
    eligible = [group for group in ready if group.failures.is_eligible(state.now)]
    return ready if len(eligible) < len(ready) and transfers.is_below_minimum(state) else eligible


def get_required_holder_count(state: JobState) -> int:
    return min(STRIPE_COPY_COUNT, state.settings.min_replicas)


def select_holders(state: JobState, groups: list[Group]) -> tuple[int, ...]:
    """Return the groups with a working disk, or as many as the minimum job would have."""
    by_retry_time = sorted(groups, key=lambda group: max(group.disk.retry_at, state.now))
    working_count = sum(state.now >= group.disk.retry_at for group in groups)
    chosen = by_retry_time[: max(working_count, get_required_holder_count(state))]
    return order_holders(group.id for group in chosen)


def review_adopted_step(state: JobState) -> None:
    """Change the epoch if its members cannot obtain the update of the adopted step."""
    adopted = state.adopted
    adoption.record_fetch_progress(state)
    if state.change.causes or adopted is None or not adoption.is_fetch_stalled(state):
        return
    if get_ready_learners(state):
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
        quiet_seconds = ARRIVAL_QUIET_SECONDS if state.epoch else FIRST_EPOCH_QUIET_SECONDS
        earliest = max(
            earliest, state.change.arrivals.get_deadline(quiet_seconds, ARRIVAL_LIMIT_SECONDS)
        )
    return earliest


def _get_previous_schedule(state: JobState) -> Schedule:
    if state.epoch and (state.commit or state.is_adopted_step_claimed):
        return state.schedule
    assert state.job is not None
    return create_initial_schedule(parse_batch_position(state.job.origin.batch_position))


def plan_next_schedule(
    state: JobState, group_ids: tuple[int, ...], admitted: Collection[int] = ()
) -> Schedule:
    first_step = max(1, state.saved_step + 1)
    is_adopted = state.commit is not None and state.adopted is not None
    previous = _get_previous_schedule(state)
    return plan_schedule(
        quarantine.apply_faults(state, previous, first_step + is_adopted, len(group_ids)),
        first_step,
        group_ids,
        lookahead=state.settings.batch_lookahead,
        min_contributors=state.settings.min_replicas,
        contributor_limit=state.settings.contributors,
        admitted=admitted,
        rejected=state.attempt.rejected_groups,
        is_first_row_fixed=is_adopted,
        requeued=state.change.requeued_batches,
    )


def _create_record(state: JobState, groups: list[Group], admitted: list[int]) -> EpochRecord:
    assert state.job is not None
    group_ids = tuple(sorted(group.id for group in groups))
    schedule = plan_next_schedule(state, group_ids, admitted)
    causes = list(dict.fromkeys(state.change.causes))
    if len(causes) > MAX_LISTED_CAUSES:
        causes[MAX_LISTED_CAUSES:] = [f"{len(causes) - MAX_LISTED_CAUSES} more causes"]
    if admitted:
        causes.append(f"admitted {format_groups(admitted)}")
    return EpochRecord(
        state.job,
        state.history.allocate_epoch_number(),
        state.term,
        group_ids,
        select_holders(state, groups),
        schedule,
        "; ".join(causes),
        state.commit,
        state.adopted,
    )


def _propose_epoch(state: JobState) -> None:
    hold = state.change.hold
    if not (state.change.causes or (hold and hold.is_voluntary_change and hold.is_resolved)):
        return
    members, learners = state.get_members(), get_ready_learners(state)
    groups = members + learners
    if (
        len(groups) < state.settings.min_replicas
        or state.head is None
        or all(group.session.final_step <= state.saved_step for group in groups)
        or not all(group.has_reported for group in members)
        or not state.has_reached(_get_earliest_change(state, members))
        or not adoption.choose_adopted_step(state, members)
    ):
        return
    record = _create_record(state, groups, [group.id for group in learners])
    state.change.propose_epoch(record, state.now)


def find_missing_confirmation(state: JobState, proposal: Proposal) -> str | None:
    """Return why the proposal cannot start yet, or None if every later recovery will see it."""
    assert state.job is not None
    min_replicas, confirmers = state.settings.min_replicas, proposal.confirmers
    if len(confirmers) < min_replicas:
        return f"{len(confirmers)} groups have synced it, min_replicas={min_replicas}"
    if state.recovery.is_forced or state.epoch is None or len(confirmers) == len(state.groups):
        return None
    # A group with an empty disk may have forgotten a promise to a service at another address.
    reports = state.recovery.reports
    has_single_address = all(report.has_single_service_address for report in reports.values())
    voters = {g for g in confirmers if has_single_address or reports[g].membership.has_participated}
    if len(voters) < min_replicas <= len(state.groups) - len(voters):
        absent = format_groups(set(range(len(state.groups))) - confirmers)
        return f"only {len(voters)} groups that remember the job synced it; waiting for {absent}"
    for previous in (state.epoch, *state.history.unresolved_proposals):
        if voters.isdisjoint(previous.groups):
            return (
                f"one of {format_groups(previous.groups)} of epoch {previous.number} must sync it"
            )
    return None


def _needs_ineligible_groups(state: JobState, proposal: Proposal) -> bool:
    """Return whether only a new proposal can use the empty disks that reported after this one.

    The earlier syncs may predate another service's recovery, which such a group has forgotten.
    """
    if not proposal.ineligible:
        return False
    extended = dataclasses.replace(proposal, confirmers=proposal.confirmers | proposal.ineligible)
    return not proposal.ineligible.isdisjoint(proposal.record.groups) or (
        find_missing_confirmation(state, proposal) is not None
        and find_missing_confirmation(state, extended) is None
    )


def _is_proposal_valid(state: JobState, record: EpochRecord) -> bool:
    return record.adopted == state.adopted and all(
        group.has_reported and (group.is_member or _is_ready(state, group))
        for group in map(state.groups.__getitem__, record.groups)
    )


def _send_proposal(state: JobState, proposal: Proposal) -> None:
    skipped = proposal.recipients | proposal.ineligible
    recipients = [g for g in state.groups if g.has_reported and g.id not in skipped]
    proposal.add_recipients(recipients)
    state.send_message((g for g in recipients if g.is_member), Propose(proposal.record))
    outside = (group for group in recipients if not group.is_member)
    state.send_message(outside, Propose(proposal.record, state.epoch))


def create_first_directive(state: JobState, groups: list[Group], unknown: list[Group]) -> Directive:
    """Start an epoch of `groups` on members that lack the addresses of `unknown`."""
    addresses, layouts = state.get_directory(unknown), find_gradient_layouts(state, groups)
    return replace(state.create_directive(), addresses=addresses, gradient_layouts=layouts)


def _start_epoch(state: JobState, record: EpochRecord) -> None:
    groups = [state.groups[group_id] for group_id in record.groups]
    continuing = [group for group in groups if group.is_member]
    admitted = [group for group in groups if not group.is_member]
    for group in admitted:
        transfers.complete_transfer(state, group)
    transfers.abort_all_transfers(state, f"epoch {record.number} starts: {record.cause}")

    if state.epoch:
        old_holders = set(state.epoch.holders)
        if (
            len(old_holders) < min(STRIPE_COPY_COUNT, len(record.holders))
            or not old_holders.issubset(record.holders)
            or not old_holders.isdisjoint(group.id for group in admitted)
        ):
            state.checkpoints.request_repair()
        state.count_events(Counter.ABORTED_ATTEMPTS, state.change.hold is None)
    quarantine.announce_quarantine(state, record.schedule)
    state.start_epoch(record)
    state.append_record(record)
    state.add_notice(f"epoch {record.number} has {len(groups)} groups: {record.cause}")
    state.count_events(Counter.EPOCHS)
    for group in admitted:
        group.enter_epoch(state.now)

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
    if proposal := state.change.proposal:
        _send_proposal(state, proposal)
        if find_missing_confirmation(state, proposal) is None:
            _start_epoch(state, proposal.record)
