"""Continues a job from its newest upload, under a new id, if its disks cannot continue it."""

from collections.abc import Set

from msgspec.structs import replace

from epochfence.protocol.adoption import has_same_update
from epochfence.protocol.records import (
    EpochRecord,
    JobRecord,
    ScheduleRevision,
    Snapshot,
    Term,
)
from epochfence.protocol.uploads import Upload, UploadLocation
from epochfence.quorum.epochs.quorums import FORCE_COMMAND, find_missing_old_quorum
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.store import index as store_index
from epochfence.recovery.ancestry import find_diverged_commit
from epochfence.recovery.head import JobHead

ARRIVAL_SECONDS = 30.0
"""A sealed job waits this long after the last new report for the disks of its absent groups."""
EXPECTED_ARRIVAL_SECONDS = 600.0
"""The same if launchers are running the programs of all absent groups, as between two stages."""
LAST_ATTEMPT = 1 << 30


def find_newest_upload(state: JobState, epoch: EpochRecord | None) -> Upload | None:
    """Return None unless the options name the store, and no record names another job."""
    view, upload = state.store.view, store_index.get_newest_upload(state)
    settings = store_index.get_store_settings(state, epoch.job if epoch else None)
    if upload is None or settings is None or settings.url != view.url:
        return None
    reported = {report.job_id for report in state.recovery.reports.values()} - {None}
    job_ids = {epoch.job.job_id} if epoch else reported
    return upload if job_ids <= {upload.epoch.job.job_id} else None


def is_upload_ahead(upload: Upload, head: JobHead) -> bool:
    """Return whether the history of `head` lacks the upload's step, as old disks do."""
    epoch, key, value = head.epoch, upload.epoch.job.history_key, upload.commit.value
    assert epoch is not None
    if key != epoch.job.history_key:
        # The upload may be of the step with which an unfinished epoch change began.
        bases = (p.base_commit for p in head.proposals if p.job.history_key == key)
        return key > epoch.job.history_key and not any(b and b.value == value for b in bases)
    if head.commit and upload.step <= head.commit.value.step:
        if upload.step == head.commit.value.step:
            return value != head.commit.value
        return find_diverged_commit(upload.commit, upload.epoch, epoch) is not None
    # The disks lack the commit of their last step, but have acknowledged it.
    return not (head.adopted and has_same_update(head.adopted.value, value))


def has_diverged_from_upload(upload: Upload, head: JobHead) -> bool:
    """Return whether the upload's history lacks the last commit of `head`."""
    epoch, commit = head.epoch, head.commit
    if not (epoch and commit) or epoch.job.history_key != upload.epoch.job.history_key:
        return False
    if commit.value.step >= upload.step:
        return commit.value != upload.commit.value
    return find_diverged_commit(commit, epoch, upload.epoch) is not None


def has_no_disk(state: JobState, job: JobRecord | None) -> bool:
    """Ignore the groups that a resize has removed from `job`, and reports that a recovery left."""
    return not any(
        report.membership.has_participated
        for group, report in state.recovery.reports.items()
        if job is None or group < job.group_count
        if not state.is_recovered or state.groups[group].has_reported
    )


def is_sealed_at(state: JobState, upload: Upload, head: JobHead) -> bool:
    """Return False also if the records show that a job has saved steps in spite of the seal."""
    index = state.store.view.index
    if not (index and index.is_sealed):
        return False
    if head.epoch and head.epoch.job.history_key > upload.epoch.job.history_key:
        return False
    return not has_diverged_from_upload(upload, head)


def have_groups_arrived(state: JobState, job: JobRecord, groups: Set[int]) -> bool:
    configured = set(range(job.group_count))
    if len(configured & groups) < job.min_replicas:
        return False
    # A pool with a disk of the job starts its empty machines only after its own wait.
    recovery = state.recovery
    since = recovery.last_disk_arrival_at if recovery.has_pool_disk else recovery.last_arrival_at
    if configured <= groups:
        return True
    is_expected = state.is_recovered and configured - groups <= state.readers.expected_groups.keys()
    timeout_seconds = EXPECTED_ARRIVAL_SECONDS if is_expected else ARRIVAL_SECONDS
    return state.has_reached(max(since, state.store.last_arrival_at) + timeout_seconds)


def describe_unsealed_upload(state: JobState, upload: Upload) -> str:
    return (
        f"{state.store.view.url} belongs to job {upload.epoch.job.full_id} and has its step "
        f"{upload.step}, which the reporting disks lack; that job has not stopped in order, so it "
        "may be running or have later steps; waiting for its data directories, or for "
        f"{FORCE_COMMAND} or --allow-upload-rollback, which continue from that step; a new job "
        "needs its own --checkpoint-url"
    )


def describe_diverged_upload(state: JobState, upload: Upload, step: int) -> str:
    return (
        f"two histories conflict: {state.store.view.url} has step {upload.step} of job "
        f"{upload.epoch.job.full_id}, and the reporting disks have step {step} of another "
        f"history, as after a restored backup; {FORCE_COMMAND} continues from the upload; to "
        "continue from the disks, restart the service with another --checkpoint-url first"
    )


def find_fallback_upload(state: JobState) -> Upload | None:
    """Return the upload to which a force rolls a job back whose disks cannot rebuild its head."""
    upload, epoch = find_newest_upload(state, state.epoch), state.epoch
    if not (upload and epoch and state.commit) or state.operation or state.store.resumed_upload:
        return None
    is_same_history = upload.epoch.job.history_key == epoch.job.history_key
    is_ancestor = is_same_history and not is_upload_ahead(upload, JobHead(epoch, state.commit, []))
    return upload if is_ancestor and not any(map(state.is_at_head, state.groups)) else None


def describe_risk(state: JobState, upload: Upload) -> str:
    return (
        f"Job {upload.epoch.job.full_id} continues from step {upload.step} in "
        f"{state.store.view.url}, and abandons any later saved step. It gets a new id, and "
        "machines that still run the old one can no longer upload."
    )


def create_revision(upload: Upload) -> ScheduleRevision:
    """Return the upload's schedule as a revision that supersedes all others of its epoch."""
    epoch = upload.epoch
    return ScheduleRevision(
        epoch.number, epoch.term, LAST_ATTEMPT, upload.commit, upload.schedule, ()
    )


def choose_size(state: JobState, upload: Upload, epoch: EpochRecord | None) -> JobRecord:
    """Return the upload's job, in the size of a later `epoch`, or without one a lower --groups."""
    job, size = upload.epoch.job, epoch.job if epoch else state.options
    is_resized = epoch and epoch.order > upload.epoch.order and not epoch.job.has_same_size(job)
    if not (is_resized or (epoch is None and size.group_count < job.group_count)):
        return job
    job = replace(job, group_count=size.group_count, min_replicas=size.min_replicas)
    return replace(job, resize_epoch=0, additions=(), disk_epochs={}, restart_epochs={})


def _list_arrived_groups(state: JobState) -> set[int]:
    groups = (g for g in state.configured_groups if g.is_learner and state.is_responsive(g))
    return {group.id for group in groups if not group.departure.has_started}


def _is_job_inactive(state: JobState) -> bool:
    is_settled = state.commit and not (state.store.resumed_upload or state.history.rollback)
    return bool(is_settled and state.change.causes) and not state.get_members()


def may_need_upload(state: JobState) -> bool:
    """Return whether groups wait for an epoch of a job that another service may have continued."""
    if _is_job_inactive(state):
        return bool(_list_arrived_groups(state))
    times = state.history.commit_times
    is_stalled = not times or state.now >= times[-1] + store_index.REFRESH_SECONDS
    return is_stalled and bool(state.change.causes) and bool(_list_arrived_groups(state))


def record_arrivals(state: JobState) -> None:
    groups = _list_arrived_groups(state) if _is_job_inactive(state) else set()
    state.store.record_arrivals(groups, state.now)


def find_sealed_head(state: JobState) -> Upload | None:
    """Return the upload for a recovered service whose groups are back with too few disks."""
    upload, index = find_newest_upload(state, state.epoch), state.store.view.index
    if not (upload and index and index.term == state.term and _is_job_inactive(state)):
        return None
    assert state.job is not None and state.commit is not None
    if not (index.is_sealed and upload.commit.value == state.commit.value):
        return None
    groups = _list_arrived_groups(state)
    has_quorum = find_missing_old_quorum(state.create_quorum_view(), state.job, groups) is None
    return upload if not has_quorum and have_groups_arrived(state, state.job, groups) else None


def find_later_seal_term(state: JobState) -> Term | None:
    """Return the term of another service that has continued the job, and has stopped in order."""
    index = state.store.view.index
    return index.term if index and index.is_sealed and index.term > state.term else None


def needs_new_recovery(state: JobState) -> bool:
    """Return whether only an upload is left, since all disks are lost or precede a later seal."""
    if not (_is_job_inactive(state) and find_newest_upload(state, state.epoch)):
        return False
    groups = _list_arrived_groups(state)
    has_data = any(map(state.is_at_head, state.groups)) or not has_no_disk(state, state.job)
    if has_data and not find_later_seal_term(state):
        return False
    assert state.job is not None
    # Disks that have synced only the epoch's proposal would prove it again in every recovery.
    has_quorum = find_missing_old_quorum(state.create_quorum_view(), state.job, groups) is None
    return not has_quorum and have_groups_arrived(state, state.job, groups)


def locate_upload(state: JobState, learner: Group, snapshot: Snapshot) -> UploadLocation | None:
    """Return the upload from which `learner` reads `snapshot`, if the disks may lack it."""
    view = state.store.view
    is_rollback = state.operation is not None and state.operation.uploaded_point is not None
    is_needed = state.store.resumed_upload or is_rollback or learner.heal.failed_snapshot
    if not (view.url and view.index and is_needed):
        return None
    names = [upload.name for upload in view.index.uploads if upload.snapshot == snapshot]
    return UploadLocation(view.url, names[-1]) if names and not state.get_members() else None
