"""Which groups must sync a proposal, and which reports prove that none is missed.

Each record is judged in its own configuration, so both rules hold across resizes.
"""

from collections.abc import Set

from epochfence.protocol.records import STRIPE_COPY_COUNT, EpochRecord, JobRecord
from epochfence.quorum.state import JobState, format_groups


def find_participants(state: JobState, job: JobRecord, groups: Set[int]) -> set[int]:
    """Return those of `groups` that are in the configuration of `job` and have no empty disk."""
    reports = state.recovery.reports
    return {
        group
        for group in groups
        if group < job.group_count and reports[group].membership.has_participated_in(job, group)
    }


def _find_missing_sync(
    state: JobState, previous: EpochRecord, job: JobRecord, confirmers: Set[int]
) -> str | None:
    old = previous.job
    synced = {group for group in confirmers if group < old.group_count}
    participants = find_participants(state, old, synced)
    if len(synced) == old.group_count and (participants or state.commit is None):
        return None
    absent = format_groups(set(range(old.group_count)) - synced)
    copy_count = 0 if old.has_same_size(job) else min(STRIPE_COPY_COUNT, old.group_count)
    if len(synced) < (required_count := max(old.min_replicas, copy_count)):
        return (
            f"{required_count} of the {old.group_count} groups of epoch {previous.number}'s "
            f"configuration must sync it; waiting for {absent}"
        )
    # A group with an empty disk may have forgotten a promise to a service at another address.
    reports = state.recovery.reports.values()
    voters = synced if all(r.has_single_service_address for r in reports) else participants
    if len(voters) < old.min_replicas <= old.group_count - len(voters):
        return f"only {len(voters)} groups that remember the job synced it; waiting for {absent}"
    if voters.isdisjoint(previous.groups):
        return f"one of {format_groups(previous.groups)} of epoch {previous.number} must sync it"
    return None


def find_missing_confirmation(state: JobState, job: JobRecord, confirmers: Set[int]) -> str | None:
    """Return why an epoch of `job` cannot start, or None if every later recovery will see it."""
    if (count := sum(group < job.group_count for group in confirmers)) < job.min_replicas:
        return f"{count} groups have synced it, min_replicas={job.min_replicas}"
    return find_missing_old_quorum(state, job, confirmers)


def find_missing_old_quorum(state: JobState, job: JobRecord, confirmers: Set[int]) -> str | None:
    if state.recovery.is_forced or state.epoch is None:
        return None
    records = (state.epoch, *state.history.unresolved_proposals)
    reasons = (_find_missing_sync(state, record, job, confirmers) for record in records)
    return next(filter(None, reasons), None)


def find_missing_reports(
    state: JobState, record: EpochRecord, reporters: Set[int], *, has_saved_step: bool
) -> str | None:
    """Return what is missing for `reporters` to reveal any successor of `record`."""
    job, reports = record.job, state.recovery.reports
    participants = {
        group
        for group in find_participants(state, job, reporters)
        if (known := reports[group].membership.epoch) and known.job.job_id == job.job_id
    }
    # A standby's log is empty or old, so one old disk could complete a false proof.
    accounted = {
        g for g in participants if reports[g].was_member or not state.recovery.is_automatic
    }
    absent = set(range(job.group_count)) - reporters
    if (
        job.group_count - len(accounted) < job.min_replicas
        or accounted.issuperset(record.groups)
        or (not absent and (participants or not has_saved_step))
    ):
        return None
    awaited = format_groups(absent) if absent else "any group that a resize has added"
    return f"{len(accounted)} of {job.group_count} groups remember the job; waiting for {awaited}"
