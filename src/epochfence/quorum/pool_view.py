"""Derives the pool's view of the job from the service's state."""

from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.records import Address
from epochfence.quorum.epochs.quorums import get_predecessors
from epochfence.quorum.failures.links import HEAL_TIMEOUT_SECONDS, find_unreachable_groups
from epochfence.quorum.replication.checkpoints import get_head_holders
from epochfence.quorum.replication.transfers import LEASE_SECONDS
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.state.group import Role
from epochfence.quorum.status import find_stall
from epochfence.quorum.steps.audit import find_audit_failure

NEW_TERM_SECONDS = 10.0
"""A new term has removed its silent members by then, unless the job needs them."""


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


def _is_heal_advancing(state: JobState, group: Group) -> bool:
    """A copy may saturate the group's link, so that its probes fail."""
    progress = group.session.heartbeat.heal_progress
    is_receiving = group.heal.transfer and group.heal.idle_since is None
    is_recent = state.now - group.heal.marker_changed_at < HEAL_TIMEOUT_SECONDS
    return bool(is_receiving and is_recent and progress and progress.verified_bytes)


def _is_heal_idle(state: JobState, group: Group) -> bool:
    """The gap between a transfer that has timed out and the next one is no progress."""
    is_retrying = state.now - group.heal.progressed_at < LEASE_SECONDS + HEAL_TIMEOUT_SECONDS
    has_transfer = group.heal.transfer is not None or (is_retrying and not group.is_member)
    return has_transfer and group.heal.idle_since is not None


def create_job_view(state: JobState, standby_address: Address | None) -> JobView:
    job = state.job or (state.epoch.job if state.epoch else None)
    epoch, unreachable = state.epoch, find_unreachable_groups(state)
    holders = (
        frozenset(g.id for g in get_head_holders(state)) if state.is_recovered else frozenset()
    )
    groups = {
        group.id: GroupView(
            group.session.hello.launcher_id,
            group.is_member,
            state.stragglers.count_samples(group.id, group.session.hello.process_id),
            (failure.ranks, failure.reason)
            if (failure := find_audit_failure(state, group))
            else None,
            group.session.heartbeat.busy_rank if group.role is Role.HUNG else None,
            group.id in unreachable and not _is_heal_advancing(state, group),
            bool(holders) and _is_heal_idle(state, group),
            tuple(
                peer
                for peer in sorted(unreachable.get(group.id, ()))
                if not _is_heal_advancing(state, state.groups[peer])
            ),
        )
        for group in state.groups
        if group.session.hello and state.is_responsive(group)
    }
    claims = state.adopted.claims if state.adopted else ()
    closed = (group.id for group in state.groups if _has_closed(state, group))
    has_steps = job is not None and state.history.logged_commit is not None
    member_count = sum(group.is_member for group in groups.values())
    is_short = state.is_recovered and member_count < state.settings.min_replicas
    stall = find_stall(state) if is_short else None
    is_new_term = state.is_recovered and state.now - state.recovery.completed_at < NEW_TERM_SECONDS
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
        member_count,
        tuple(
            each
            for each in state.stragglers.stragglers
            if each.group in groups and groups[each.group].sample_count
        ),
        has_continuing_members=any(r.was_member for r in state.recovery.reports.values()),
        group_size=len(job.layouts) if job else 0,
        has_proposing_log=bool(epoch and epoch.job.log_id == state.history.term_record.log_id),
        is_resizing=bool(epoch and get_predecessors(epoch, state.history.logged_commit)),
        awaits_disks=stall is not None and stall[0] in ("unconfirmed_epoch", "missing_data"),
        silent_members=frozenset(
            g.id for g in state.get_members() if is_new_term and g.id not in groups
        ),
        head_holders=holders,
        epoch_job_id=epoch.job.job_id if epoch and state.is_recovered else None,
        is_force_pending=bool(job and epoch and job.generation > epoch.job.generation),
        voter_groups=frozenset(
            voter.hello.group
            for voter in state.voters.iter_reported()
            if state.is_voter_responsive(voter)
        ),
    )
