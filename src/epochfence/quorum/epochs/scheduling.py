"""Plans the schedule of the next epoch or revision from the service's state."""

import heapq
import statistics
from collections.abc import Collection, Sequence
from itertools import pairwise

from msgspec.structs import replace

from epochfence.protocol.batch_counts import get_batch_count, split_batch_count
from epochfence.protocol.fixed_planning import (
    DEFAULT_SHARE,
    plan_fixed_schedule,
    prepend_row,
    release_batches,
)
from epochfence.protocol.planning import close_final_gaps, plan_schedule
from epochfence.protocol.records import JobRecord, Schedule
from epochfence.protocol.schedule import (
    create_initial_schedule,
    get_batch_lists,
    parse_batch_position,
    record_checkpoint_positions,
)
from epochfence.protocol.stream_affinity import find_stream_count
from epochfence.quorum.state import JobState
from epochfence.quorum.state.group import SPEED_SAMPLE_COUNT, Role
from epochfence.quorum.steps import quarantine
from epochfence.quorum.steps.audit import plan_admission_audits

MIN_REBALANCE_GAIN = 0.1
"""New shares cost an epoch change, and must shorten the longest computation by this fraction."""
MIN_REBALANCE_SECONDS = 0.005
"""Shorter differences are within the noise of a loaded machine's scheduler."""


def _get_shares(schedule: Schedule) -> dict[int, int]:
    return dict(zip(schedule.contributors, schedule.shares, strict=False))


def _estimate_step_seconds(
    batch_count: int, shares: dict[int, int], batch_seconds: dict[int, float]
) -> float:
    bounds = pairwise(split_batch_count(batch_count, tuple(shares.values())))
    return max((b - a) * batch_seconds[g] for g, (a, b) in zip(shares, bounds, strict=True))


def find_better_shares(state: JobState) -> dict[int, int] | None:
    """Return shares in proportion to the contributors' speeds, if they shorten a step."""
    if state.epoch is None or state.saved_step % (SPEED_SAMPLE_COUNT // 2):
        return None
    batch_count = get_batch_count(state.schedule.batch_counts, state.saved_step + 1)
    current = _get_shares(state.schedule)
    samples = {group: state.groups[group].steps.batch_seconds for group in current}
    if batch_count <= len(current) or any(len(s) < SPEED_SAMPLE_COUNT for s in samples.values()):
        return None
    seconds = {group: statistics.median(each) for group, each in samples.items()}
    usual_seconds = statistics.median(seconds.values())
    shares = {g: max(1, round(DEFAULT_SHARE * usual_seconds / s)) for g, s in seconds.items()}
    old, new = (_estimate_step_seconds(batch_count, each, seconds) for each in (current, shares))
    return shares if old - new > max(MIN_REBALANCE_GAIN * old, MIN_REBALANCE_SECONDS) else None


def _get_previous_schedule(state: JobState) -> Schedule:
    if state.epoch and (state.commit or state.is_adopted_step_claimed):
        return state.schedule
    assert state.job is not None
    return create_initial_schedule(parse_batch_position(state.job.origin.batch_position))


def _get_final_step(state: JobState, group_ids: Sequence[int], min_replicas: int) -> int:
    final_steps = (state.groups[group_id].session.final_step for group_id in group_ids)
    return heapq.nlargest(min_replicas, final_steps)[-1]


def _plan_fixed_batch(
    state: JobState,
    previous: Schedule,
    step: int,
    group_ids: Sequence[int],
    admitted: Collection[int],
    min_replicas: int,
) -> Schedule:
    late = (group.id for group in state.groups if group.role is Role.LATE)
    return plan_fixed_schedule(
        previous,
        step,
        group_ids,
        state.settings.batch_counts,
        shares=find_better_shares(state) or _get_shares(previous),
        admitted=admitted,
        rejected=state.attempt.rejected_groups,
        is_reproducible=state.settings.reproducible,
        failed={*state.change.batch_faults, *late},
        requeued=state.change.requeued_batches,
        unconfirmed=quarantine.list_unconfirmed_batches(state, previous),
        final_step=_get_final_step(state, group_ids, min_replicas),
    )


def _plan_elastic_batch(
    state: JobState,
    previous: Schedule,
    step: int,
    group_ids: Sequence[int],
    admitted: Collection[int],
    min_replicas: int,
    *,
    is_first_row_fixed: bool,
) -> Schedule:
    final_step = _get_final_step(state, group_ids, min_replicas)
    schedule = plan_schedule(
        previous,
        step,
        group_ids,
        lookahead=state.settings.batch_lookahead,
        min_contributors=min_replicas,
        admitted=admitted,
        rejected=state.attempt.rejected_groups,
        is_first_row_fixed=is_first_row_fixed,
        requeued=state.change.requeued_batches,
        unconfirmed=quarantine.list_unconfirmed_batches(state, previous),
        final_step=final_step,
    )
    return close_final_gaps(
        schedule,
        final_step,
        min_contributors=min(min_replicas, len(schedule.contributors)),
        failed=quarantine.list_deferred_batches(state, _get_previous_schedule(state), schedule),
        is_first_row_fixed=is_first_row_fixed,
    )


def plan_next_schedule(
    state: JobState,
    group_ids: tuple[int, ...],
    admitted: Collection[int] = (),
    job: JobRecord | None = None,
) -> Schedule:
    first_step = max(1, state.saved_step + 1)
    is_adopted = state.commit is not None and state.adopted is not None
    previous, open_step = _get_previous_schedule(state), first_step + is_adopted
    blamed = quarantine.apply_faults(state, previous, open_step, len(group_ids))
    members = (group_ids, admitted, (job or state.settings).min_replicas)
    if state.settings.batch_counts:
        schedule = _plan_fixed_batch(state, blamed, open_step, *members)
        if interval := state.settings.audit_interval:
            audits = plan_admission_audits(previous, schedule, group_ids, admitted)
            schedule = replace(schedule, audit_interval=interval, admission_audits=audits)
    elif previous.batch_lists:  # The operator has ended the fixed global batch.
        released = release_batches(blamed, open_step)
        schedule = _plan_elastic_batch(
            state, released, open_step, *members, is_first_row_fixed=False
        )
    else:
        schedule = _plan_elastic_batch(
            state, blamed, first_step, *members, is_first_row_fixed=is_adopted
        )
    if schedule.first_step > first_step:
        schedule = prepend_row(schedule, get_batch_lists(previous, first_step))
    assert state.job is not None
    schedule = replace(schedule, stream_count=find_stream_count(state.job.inputs))
    table = state.checkpoints
    snapshots = (state.commit and state.commit.checkpoint, table.complete, table.newest)
    return record_checkpoint_positions(schedule, previous, (s.step for s in snapshots if s))
