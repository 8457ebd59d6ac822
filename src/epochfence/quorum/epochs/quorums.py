"""Which groups must sync a proposal, and which reports prove that none is missed.

Each record is judged in its own configuration, so both rules hold across resizes. Both tolerate
fewer than `min_replicas` empty disks, and one disk that is an old copy. A disk that detects that it
is a copy counts only while no disk of the job is missing. So does every restarted disk in a
recovery without the log that proposed the newest epoch.
"""

from collections.abc import Set

from msgspec.structs import replace

from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    CommitRecord,
    Configuration,
    EpochRecord,
    JobRecord,
)
from epochfence.protocol.service_messages import Report
from epochfence.quorum.epochs.quorum_view import QuorumView
from epochfence.quorum.formatting import format_groups
from epochfence.recovery.claims import is_participant

FORCE_COMMAND = "`epochfence recover --force`"


def get_predecessors(epoch: EpochRecord, commit: CommitRecord | None) -> tuple[Configuration, ...]:
    """Return the earlier configurations whose rules also apply until `epoch` has saved a step."""
    return () if commit and commit.epoch >= epoch.number else epoch.predecessors


def list_next_predecessors(view: QuorumView, job: JobRecord) -> tuple[Configuration, ...]:
    """Return `predecessors` for the next epoch, which has the configuration of `job`."""
    if (epoch := view.epoch) is None or view.is_forced:
        return ()
    predecessors = get_predecessors(epoch, view.logged_commit)
    if epoch.job.has_same_size(job):
        return predecessors
    return (*predecessors, Configuration(epoch.job, epoch.number, epoch.groups))


def find_participants(
    view: QuorumView, job: JobRecord, groups: Set[int], newest_epoch: EpochRecord | None = None
) -> set[int]:
    """Return those of `groups` in the configuration of `job` without an empty or replaced disk."""
    reports, epoch = view.reports, newest_epoch or view.epoch
    return {
        group
        for group in groups
        if group < job.group_count and is_participant(group, reports[group], job, epoch)
    }


def record_disks(view: QuorumView, job: JobRecord, groups: Set[int], number: int) -> JobRecord:
    """Return `job` with the disks that epoch `number` admits. Their originals may still run."""
    disk_epochs, restart_epochs = dict(job.disk_epochs), dict(job.restart_epochs)
    epoch, commit = view.epoch, view.logged_commit
    if epoch and commit and commit.epoch == epoch.number:
        for group in filter(restart_epochs.__contains__, epoch.groups):
            disk_epochs[group] = max(disk_epochs.get(group, 0), restart_epochs.pop(group))
    if number > 1:
        participants = find_participants(view, job, groups)
        disk_epochs |= dict.fromkeys(sorted(groups - participants), number)
        restart_epochs |= dict.fromkeys(sorted(_find_restarted_groups(view, participants)), number)
    for proposal in view.unresolved_proposals:
        # It may have started, so two machines of these groups may each have a current disk.
        admissions = (*proposal.job.disk_epochs.items(), *proposal.job.restart_epochs.items())
        restart_epochs |= {g: number for g, first in admissions if first > view.epoch_number}
    log_id = view.log_id
    return replace(job, disk_epochs=disk_epochs, restart_epochs=restart_epochs, log_id=log_id)


def has_proposing_log(view: QuorumView, epoch: EpochRecord) -> bool:
    """Return whether this service's log proposed `epoch`, and is not a copy from before that."""
    is_logged = view.epoch is not None and view.epoch.order == epoch.order
    return is_logged and epoch.job.log_id == view.log_id != 0


def _is_proposing_process(view: QuorumView, record: EpochRecord | Configuration) -> bool:
    """A clone of the service's disk has the same `log_id`, but another `service_id`."""
    if isinstance(record, EpochRecord):
        return record.term.service_id == view.service_id
    epochs = (epoch for epoch in view.recent_epochs if epoch.number == record.number)
    return any(_is_proposing_process(view, epoch) for epoch in epochs)


def _has_enough_disks(
    view: QuorumView, record: EpochRecord | Configuration, participant_count: int
) -> bool:
    """Return whether the other disks are no quorum of `record`, even beside empty replacements.

    Of two halves, only the one whose service process has proposed `record` is a quorum.
    """
    other_count = record.job.group_count - participant_count
    wins_tie = _is_proposing_process(view, record)
    return other_count < record.job.min_replicas and (
        participant_count + wins_tie > other_count or view.is_exclusive
    )


def has_lost_quorum(view: QuorumView, epoch: EpochRecord) -> bool:
    """Return whether the groups of `epoch` that have reported empty disks may hide its steps."""
    job = epoch.job
    reporters = {group for group in view.reports if group < job.group_count}
    lost = reporters - find_participants(view, job, reporters)
    has_empty_disk = reporters != _find_record_participants(view, epoch, reporters)
    if has_empty_disk and not has_proposing_log(view, epoch):
        lost |= _find_restarted_groups(view, reporters)
    return not _has_enough_disks(view, epoch, job.group_count - len(lost))


def _find_record_participants(
    view: QuorumView,
    record: EpochRecord | Configuration,
    groups: Set[int],
    newest_epoch: EpochRecord | None = None,
) -> set[int]:
    """Include the members that have synced `record` as a proposal, and lack only its start."""
    participants = find_participants(view, record.job, groups, newest_epoch)
    admitted = set(record.groups).intersection(groups) - participants
    reports = view.reports
    return participants | {g for g in admitted if record in reports[g].membership.proposals}


def _is_resize_proposal(record: EpochRecord | Configuration, epoch: EpochRecord) -> bool:
    """Return whether `record` is a proposal that changes the size of `epoch`.

    Its successors need the quorum of `epoch` until it saves a step, which one member prevents.
    """
    is_joint = isinstance(record, EpochRecord) and bool(record.predecessors)
    return is_joint and not record.job.has_same_size(epoch.job)


def _find_restarted_groups(view: QuorumView, groups: Set[int]) -> set[int]:
    """Return those of `groups` whose disks may be old copies."""
    return {group for group in groups if not view.reports[group].has_current_disk}


def _find_old_groups(
    view: QuorumView, groups: Set[int], epoch: EpochRecord, commit: CommitRecord | None
) -> set[int]:
    """Return those of `groups` that have acknowledged `commit`, but whose disks lack its step."""
    if commit is None or commit.epoch != epoch.number:
        return set()

    def is_old(group: int) -> bool:
        progress = view.reports[group].progress
        records = (progress.acknowledgement, progress.commit)
        return all(
            (r.epoch, r.value.step) < (commit.epoch, commit.value.step) for r in records if r
        )

    return set(filter(is_old, _find_restarted_groups(view, groups).intersection(epoch.groups)))


def _find_copied_groups(view: QuorumView, groups: Set[int]) -> set[int]:
    reports = view.reports
    return {g for g in groups if reports[g].has_copied_disk and not reports[g].has_current_disk}


def _find_unverified_copies(view: QuorumView, job: JobRecord, intact: Set[int]) -> set[int]:
    """Return the copies among `intact`, unless the disks of `job` are all intact.

    Their originals may have saved later steps together with the missing disks. A copy of an empty,
    old or replaced disk is not in `intact`, so that disk is still missing.
    """
    return set() if intact >= set(range(job.group_count)) else _find_copied_groups(view, intact)


def _discount_restarted_group(
    view: QuorumView, record: EpochRecord | Configuration, groups: set[int], old_groups: set[int]
) -> set[int]:
    """Return `groups` without one restarted group, which is a member of `record` if possible."""
    restarted = _find_restarted_groups(view, groups)
    candidates = restarted.intersection(record.groups) or restarted
    return groups - {min(candidates & old_groups or candidates)} if candidates else groups


def _describe_awaited_groups(
    view: QuorumView,
    job: JobRecord,
    present: Set[int],
    participants: set[int],
    *,
    has_log: bool = True,
) -> str:
    absent = set(range(job.group_count)) - present
    lost = set(range(job.group_count)) - absent - participants
    old = {group for group in lost if view.reports[group].membership.has_participated}
    parts = [f"the job is not on the disks of {format_groups(lost - old)}"] if lost - old else []
    copies = _find_copied_groups(view, old)
    if replaced := old - copies:
        parts.append(f"the disks of {format_groups(replaced)} are old or were replaced")
    if copies:
        parts.append(
            f"the data directories of {format_groups(copies)} are copies, and may lack saved steps"
        )
    restarted = _find_restarted_groups(view, participants)
    if restarted and not has_log:
        parts.append(
            "this service lacks the log that proposed that epoch, so each disk of the restarted "
            f"{format_groups(restarted)} may be an old copy"
        )
    elif restarted and absent:
        parts.append(f"a disk of the restarted {format_groups(restarted)} may be an old copy")
    awaited = "their data directories, for any group that a resize has added"
    if absent:
        awaited = format_groups(absent)
    elif restarted and not has_log:
        awaited = "their data directories, for the service with that log"
    return "; ".join([*parts, f"waiting for {awaited}, or for {FORCE_COMMAND}"])


def _find_missing_sync(
    view: QuorumView, previous: EpochRecord | Configuration, job: JobRecord, confirmers: Set[int]
) -> str | None:
    old = previous.job
    synced = {group for group in confirmers if group < old.group_count}
    # An empty or old disk may have forgotten a promise to another service, if there can be one.
    is_exclusive = view.is_exclusive
    participants = _find_record_participants(view, previous, synced)
    assert view.epoch is not None
    old_groups = _find_old_groups(view, participants, view.epoch, view.logged_commit)
    copies = _find_unverified_copies(view, old, participants - old_groups)
    old_groups |= copies
    intact = participants - old_groups
    has_few_lost_disks = (
        bool(participants) if is_exclusive else _has_enough_disks(view, previous, len(intact))
    )
    has_all_syncs = len(synced) == old.group_count
    # Without a commit, `recovery.review_job_id` has given the proposal a new id.
    if has_all_syncs and (has_few_lost_disks or view.commit is None):
        return None
    voters = synced if is_exclusive else intact
    if not (is_exclusive or has_all_syncs):
        voters = intact & _discount_restarted_group(view, previous, participants, old_groups)
    is_resize, is_current = not old.has_same_size(job), previous is view.epoch
    if _is_resize_proposal(previous, view.epoch) and not voters.isdisjoint(previous.groups):
        return None
    absent = format_groups(set(range(old.group_count)) - synced)
    copy_count = min(STRIPE_COPY_COUNT, old.group_count) if is_resize and is_current else 0
    # Every later step of such a shrink is on disks that have synced it, as in the current epoch.
    if synced >= set(previous.groups) == set(range(job.group_count)):
        copy_count = min(copy_count, job.group_count)
    if len(synced) < (required_count := max(old.min_replicas, copy_count)):
        # In the current configuration, this is a slow sync or a resize that is dropped.
        advice = "" if is_current else f", or for {FORCE_COMMAND}"
        return (
            f"{required_count} of the {old.group_count} groups of epoch {previous.number}'s "
            f"configuration must sync it; waiting for {absent}{advice}"
        )
    # Replacements can fill another service's epoch too, so fewer voters must be a majority. Two
    # quorums have one old disk together, so a discounted group counts as half a vote.
    participant_count = len(participants - copies) + bool(copies)
    if len(voters) < old.min_replicas and len(voters) + participant_count <= old.group_count:
        reason = f"only {len(intact)} groups with intact data directories persisted it"
    elif voters.isdisjoint(previous.groups):
        reason = f"one of {format_groups(previous.groups)} of epoch {previous.number} must sync it"
    else:
        return None
    return f"{reason}; {_describe_awaited_groups(view, old, synced, intact)}"


def find_missing_confirmation(view: QuorumView, job: JobRecord, confirmers: Set[int]) -> str | None:
    """Return why an epoch of `job` cannot start, or None if every later recovery will see it."""
    if (count := sum(group < job.group_count for group in confirmers)) < job.min_replicas:
        return f"{count} groups have synced it, min_replicas={job.min_replicas}"
    if (record := view.proposal) and record.number == job.resize_epoch:
        # After a power loss, these members would count as lost disks.
        added = {g for g in record.groups if job.disk_epochs.get(g) == record.number}
        if missing := added.difference(confirmers):
            return f"the added {format_groups(missing)} must sync it"
    return find_missing_old_quorum(view, job, confirmers)


def find_missing_old_quorum(view: QuorumView, job: JobRecord, confirmers: Set[int]) -> str | None:
    if view.is_forced or view.epoch is None:
        return None
    records: list[EpochRecord | Configuration] = [view.epoch, *view.unresolved_proposals]
    records += get_predecessors(view.epoch, view.logged_commit)
    reasons = (_find_missing_sync(view, record, job, confirmers) for record in records)
    return next(filter(None, reasons), None)


def _get_job_id(report: Report) -> str | None:
    known = report.membership.epoch or next(reversed(report.membership.proposals), None)
    return known.job.job_id if known else None


def find_missing_reports(
    view: QuorumView,
    record: EpochRecord | Configuration,
    newest_epoch: EpochRecord,
    reporters: Set[int],
    commit: CommitRecord | None,
) -> str | None:
    """Return what is missing for `reporters` to reveal any successor of `record`."""
    job, reports = record.job, view.reports
    participants = {
        group
        for group in _find_record_participants(view, record, reporters, newest_epoch)
        if _get_job_id(reports[group]) == job.job_id
    }
    has_all_reports = all(group in reporters for group in range(job.group_count))
    old_groups = _find_old_groups(view, participants, newest_epoch, commit)
    old_groups |= _find_unverified_copies(view, job, participants - old_groups)
    accounted = intact = participants - old_groups
    has_log = has_proposing_log(view, newest_epoch)
    if not has_log and len(intact) < job.group_count:
        accounted = intact - _find_restarted_groups(view, intact)
    elif not has_all_reports:
        accounted = intact & _discount_restarted_group(view, record, participants, old_groups)
    if (
        job.group_count - len(accounted) < job.min_replicas
        or accounted.issuperset(record.groups)
        or (_is_resize_proposal(record, newest_epoch) and not accounted.isdisjoint(record.groups))
        or (has_all_reports and commit is None)
    ):
        return None
    awaited = _describe_awaited_groups(view, job, reporters, intact, has_log=has_log)
    return f"{len(intact)} of {job.group_count} groups remember the job; {awaited}"
