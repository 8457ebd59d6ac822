"""When a requested configuration may be proposed, and which groups it lets in."""

from msgspec.structs import replace

from epochfence.protocol.records import STRIPE_COPY_COUNT, JobRecord
from epochfence.protocol.service_messages import Resize
from epochfence.quorum.epochs.quorums import find_missing_old_quorum, find_participants
from epochfence.quorum.replication.copies import count_saved_step_copies, get_target_copy_count
from epochfence.quorum.state import Group, JobState, format_groups

MAX_EARLIER_COUNTS = 64


def list_earlier_group_counts(job: JobRecord) -> tuple[int, ...]:
    """A record from before version 0.6.0 has only the sizes from which the job has grown."""
    return job.earlier_group_counts or tuple(first for first, _ in job.additions)


def resize_job(job: JobRecord, command: Resize, epoch_number: int) -> JobRecord:
    additions = tuple(entry for entry in job.additions if entry[0] < command.group_count)
    if command.group_count > job.group_count:
        additions += ((job.group_count, epoch_number),)
    counts = dict.fromkeys((*list_earlier_group_counts(job), job.group_count))
    return replace(
        job,
        group_count=command.group_count,
        min_replicas=command.min_replicas,
        resize_epoch=epoch_number,
        additions=additions,
        earlier_group_counts=tuple(counts)[-MAX_EARLIER_COUNTS:],
    )


def find_growth_error(state: JobState, command: Resize) -> str | None:
    """A service creates a job if the groups of its own options are empty, whatever others hold."""
    option, count = state.options.get_command_group_count(), command.group_count
    if count <= max(option, state.settings.group_count):
        return None
    if state.recovery.is_exclusive:
        return None  # The groups of one launcher see each other's directories.
    # If the declaration is false, a new job still needs more lost disks than the job tolerates.
    if option < min(STRIPE_COPY_COUNT, count):
        return (
            f"restart the service with --groups {count} first: with --groups {option}, it would "
            f"start a new job after losing its own disk and {format_groups(range(option))}, so "
            "--service-command-updated does not suffice"
        )
    if command.is_service_command_updated:
        return None
    return (
        f"restart the service with --groups {count} first, or put that into the command of its "
        f"next start and pass --service-command-updated: with --groups {option}, it would start "
        f"a new job after losing its own disk and {format_groups(range(option))}"
    )


def find_missing_resize_quorum(state: JobState, command: Resize) -> str | None:
    assert state.job is not None
    job = resize_job(state.job, command, state.epoch_number + 1)
    return find_missing_old_quorum(state.create_quorum_view(), job, state.get_responsive_ids())


def can_resize(state: JobState, groups: list[Group]) -> bool:
    """Return whether those of `groups` that it keeps could start the requested configuration."""
    if (command := state.requested_resize) is None or state.job is None:
        return False
    kept = {group.id for group in groups if group.id < command.group_count and group.has_reported}
    return (
        len(kept) >= command.min_replicas
        and not state.history.unresolved_proposals
        and bool(
            state.recovery.is_forced
            or find_participants(state.create_quorum_view(), state.job, kept)
        )
        and find_missing_resize_quorum(state, command) is None
    )


def is_surplus_needed(state: JobState) -> bool:
    """Return whether a recovery or a rollback may need the groups beyond the group count."""
    assert state.job is not None
    group_count, commit = state.job.group_count, state.commit
    proposal, kept = state.history.last_resize_proposal, set(range(group_count))
    head = (proposal.adopted or proposal.base_commit) if proposal else None
    return (
        bool(state.history.unresolved_proposals)
        or (head is not None and state.saved_step <= head.value.step)
        or commit is None
        or commit.epoch < state.job.resize_epoch
        or not state.checkpoints.ledger.is_stored_on(state.checkpoints.synced, kept)
        or count_saved_step_copies(state, kept) < get_target_copy_count(state)
        or any(max(point.holders) >= group_count for point in state.restore_points.points)
    )


def is_shrink_unfinished(state: JobState) -> bool:
    """A growth does not end the copies of an earlier shrink."""
    if state.epoch is None:
        return False
    job = state.epoch.job
    is_last_resize_growth = job.resize_epoch in (0, *(epoch for _, epoch in job.additions))
    if is_last_resize_growth and max(job.earlier_group_counts, default=0) <= job.group_count:
        return False
    return not state.is_recovered or is_surplus_needed(state)
