"""Derives the pool's view of the job from the service's state."""

from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.records import Address
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.steps.audit import find_audit_failure


def _has_closed(state: JobState, group: Group) -> bool:
    run = group.run
    return (run.has_closed or run.has_reached_end) and run.number == state.run_end.number


def _find_retention(state: JobState) -> tuple[tuple[int, ...], int] | None:
    """Until a fork has saved a step, a fault returns the job to its parent's files.

    A service without its members may be superseded, and have missed a rollback and its files.
    """
    if sum(map(state.is_responsive, state.get_members())) < state.settings.min_replicas:
        return None
    retention, commit = state.checkpoints.retention, state.commit
    is_current = commit is not None and commit.epoch == state.epoch_number
    if not (is_current and retention.checkpoint_steps) or state.history.rollback:
        return None
    return retention.checkpoint_steps, retention.log_floor


def create_job_view(state: JobState, standby_address: Address | None) -> JobView:
    job = state.job or (state.epoch.job if state.epoch else None)
    groups = {
        group.id: GroupView(
            group.session.hello.launcher_id,
            group.is_member,
            state.stragglers.count_samples(group.id, group.session.hello.process_id),
            (failure.ranks, failure.reason)
            if (failure := find_audit_failure(state, group))
            else None,
        )
        for group in state.groups
        if group.session.hello and state.is_responsive(group)
    }
    claims = state.adopted.claims if state.adopted else ()
    closed = (group.id for group in state.groups if _has_closed(state, group))
    has_steps = job is not None and state.history.logged_commit is not None
    return JobView(
        state.group_limit,
        state.settings.min_replicas,
        job.job_id if job and has_steps else None,
        (job.generation if job else 0, state.epoch_number),
        state.is_recovered,
        any(
            state.commit is None or claim.refuting_group is not None or claim.is_log_missing
            for claim in claims
        ),
        groups,
        frozenset(closed),
        _find_retention(state),
        standby_address,
        sum(group.is_member for group in groups.values()),
        tuple(
            each
            for each in state.stragglers.stragglers
            if each.group in groups and groups[each.group].sample_count
        ),
        has_continuing_members=any(r.was_member for r in state.recovery.reports.values()),
        group_size=len(job.layouts) if job else 0,
    )
