"""Which groups must sync a proposal, and which reports prove that none is missed.

Each record is judged in its own configuration, so both rules hold across resizes. Both tolerate
fewer than `min_replicas` empty disks, and one disk that is an old copy.
"""

from collections.abc import Set

from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    CommitRecord,
    Configuration,
    EpochRecord,
    JobRecord,
)
from epochfence.quorum.state import JobState, format_groups

FORCE_COMMAND = "`epochfence recover --force`"


def get_predecessors(epoch: EpochRecord, commit: CommitRecord | None) -> tuple[Configuration, ...]:
    """Return the earlier configurations whose rules also apply until `epoch` has saved a step."""
    return () if commit and commit.epoch >= epoch.number else epoch.predecessors


def list_next_predecessors(state: JobState, job: JobRecord) -> tuple[Configuration, ...]:
    """Return `predecessors` for the next epoch, which has the configuration of `job`."""
    if (epoch := state.epoch) is None or state.recovery.is_forced:
        return ()
    predecessors = get_predecessors(epoch, state.history.logged_commit)
    if epoch.job.has_same_size(job):
        return predecessors
    return (*predecessors, Configuration(epoch.job, epoch.number, epoch.groups))


def find_participants(state: JobState, job: JobRecord, groups: Set[int]) -> set[int]:
    """Return those of `groups` that are in the configuration of `job` and have no empty disk."""
    reports = state.recovery.reports
    return {
        group
        for group in groups
        if group < job.group_count and reports[group].membership.has_participated_in(job, group)
    }


def has_lost_quorum(state: JobState, job: JobRecord) -> bool:
    """Return whether at least `min_replicas` groups of `job` have reported empty disks."""
    reporters = {group for group in state.recovery.reports if group < job.group_count}
    return len(reporters - find_participants(state, job, reporters)) >= job.min_replicas


def _find_record_participants(
    state: JobState, record: EpochRecord | Configuration, groups: Set[int]
) -> set[int]:
    """Include the members that have synced `record` as a proposal, and lack only its start."""
    participants = find_participants(state, record.job, groups)
    admitted = set(record.groups).intersection(groups) - participants
    reports = state.recovery.reports
    return participants | {g for g in admitted if record in reports[g].membership.proposals}


def _is_resize_proposal(record: EpochRecord | Configuration, epoch: EpochRecord) -> bool:
    """Return whether `record` is a proposal that changes the size of `epoch`.

    Its successors need the quorum of `epoch` until it saves a step, which one member prevents.
    """
    is_joint = isinstance(record, EpochRecord) and bool(record.predecessors)
    return is_joint and not record.job.has_same_size(epoch.job)


def _find_restarted_groups(state: JobState, groups: Set[int]) -> set[int]:
    """Return those of `groups` whose disks may be old copies."""
    return {group for group in groups if not state.recovery.reports[group].has_current_disk}


def _discount_restarted_group(
    state: JobState, record: EpochRecord | Configuration, groups: set[int]
) -> set[int]:
    """Return `groups` without one restarted group, which is a member of `record` if possible."""
    restarted = _find_restarted_groups(state, groups)
    candidates = restarted.intersection(record.groups) or restarted
    return groups - {min(candidates)} if candidates else groups


def _describe_awaited_groups(
    state: JobState, job: JobRecord, present: Set[int], participants: set[int]
) -> str:
    absent = set(range(job.group_count)) - present
    empty = set(range(job.group_count)) - absent - participants
    parts = [f"the job is not on the disks of {format_groups(empty)}"] if empty else []
    if not absent:
        awaited = "their data directories, for any group that a resize has added"
    else:
        awaited = format_groups(absent)
        if restarted := _find_restarted_groups(state, participants):
            parts.append(f"a disk of the restarted {format_groups(restarted)} may be an old copy")
    return "; ".join([*parts, f"waiting for {awaited}, or for {FORCE_COMMAND}"])


def _find_missing_sync(
    state: JobState, previous: EpochRecord | Configuration, job: JobRecord, confirmers: Set[int]
) -> str | None:
    old = previous.job
    synced = {group for group in confirmers if group < old.group_count}
    # An empty or old disk may have forgotten a promise to another service, if there can be one.
    is_exclusive = state.recovery.is_exclusive
    participants = _find_record_participants(state, previous, synced)
    empty_limit = old.group_count if is_exclusive else old.min_replicas
    has_few_empty_disks = old.group_count - len(participants) < empty_limit
    has_all_syncs = len(synced) == old.group_count
    # Without a commit, `recovery.review_job_id` has given the proposal a new id.
    if has_all_syncs and (has_few_empty_disks or state.commit is None):
        return None
    voters = synced if is_exclusive else participants
    if not (is_exclusive or has_all_syncs):
        voters = _discount_restarted_group(state, previous, participants)
    is_resize, is_current = not old.has_same_size(job), previous is state.epoch
    assert state.epoch is not None
    if _is_resize_proposal(previous, state.epoch) and not voters.isdisjoint(previous.groups):
        return None
    absent = format_groups(set(range(old.group_count)) - synced)
    copy_count = min(STRIPE_COPY_COUNT, old.group_count) if is_resize and is_current else 0
    if len(synced) < (required_count := max(old.min_replicas, copy_count)):
        # In the current configuration, this is a slow sync or a resize that is dropped.
        advice = "" if is_current else f", or for {FORCE_COMMAND}"
        return (
            f"{required_count} of the {old.group_count} groups of epoch {previous.number}'s "
            f"configuration must sync it; waiting for {absent}{advice}"
        )
    # Replacements can fill another service's epoch too, so fewer voters must be a majority. Two
    # quorums have one old disk together, so a discounted group counts as half a vote.
    if len(voters) < old.min_replicas and len(voters) + len(participants) <= old.group_count:
        reason = f"only {len(participants)} groups that remember the job synced it"
    elif voters.isdisjoint(previous.groups):
        reason = f"one of {format_groups(previous.groups)} of epoch {previous.number} must sync it"
    else:
        return None
    return f"{reason}; {_describe_awaited_groups(state, old, synced, participants)}"


def find_missing_confirmation(state: JobState, job: JobRecord, confirmers: Set[int]) -> str | None:
    """Return why an epoch of `job` cannot start, or None if every later recovery will see it."""
    if (count := sum(group < job.group_count for group in confirmers)) < job.min_replicas:
        return f"{count} groups have synced it, min_replicas={job.min_replicas}"
    return find_missing_old_quorum(state, job, confirmers)


def find_missing_old_quorum(state: JobState, job: JobRecord, confirmers: Set[int]) -> str | None:
    if state.recovery.is_forced or state.epoch is None:
        return None
    records: list[EpochRecord | Configuration] = [state.epoch, *state.history.unresolved_proposals]
    records += get_predecessors(state.epoch, state.history.logged_commit)
    reasons = (_find_missing_sync(state, record, job, confirmers) for record in records)
    return next(filter(None, reasons), None)


def find_missing_reports(
    state: JobState,
    record: EpochRecord | Configuration,
    newest_epoch: EpochRecord,
    reporters: Set[int],
    *,
    has_saved_step: bool,
) -> str | None:
    """Return what is missing for `reporters` to reveal any successor of `record`."""
    job, reports = record.job, state.recovery.reports
    participants = {
        group
        for group in _find_record_participants(state, record, reporters)
        if (known := reports[group].membership.epoch) and known.job.job_id == job.job_id
    }
    has_all_reports = all(group in reporters for group in range(job.group_count))
    accounted = (
        participants if has_all_reports else _discount_restarted_group(state, record, participants)
    )
    has_few_empty_disks = job.group_count - len(participants) < job.min_replicas
    if (
        job.group_count - len(accounted) < job.min_replicas
        or accounted.issuperset(record.groups)
        or (_is_resize_proposal(record, newest_epoch) and not accounted.isdisjoint(record.groups))
        or (has_all_reports and (has_few_empty_disks or not has_saved_step))
    ):
        return None
    awaited = _describe_awaited_groups(state, job, reporters, participants)
    return f"{len(participants)} of {job.group_count} groups remember the job; {awaited}"
