"""The entry points by which the rest of the service uses the store."""

from msgspec.structs import replace

from epochfence.protocol.records import EpochRecord, JobRecord, Term
from epochfence.protocol.status import UploadStatus
from epochfence.quorum.effects import IndexResult
from epochfence.quorum.state import JobState
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store import uploads

MAX_FINAL_FAILURE_COUNT = 3
"""The leaving groups are released after this many failures. Their disks have the step."""


def select_store(state: JobState, epoch: EpochRecord | None) -> None:
    settings = store_index.get_store_settings(state, epoch.job if epoch else None)
    state.store.select_url(settings.url if settings else None)


def handle_index_result(state: JobState, result: IndexResult) -> None:
    if result.request is state.store.view.request:
        state.store.record_index_result(result, state.now)
        state.recovery.evidence.request_review()
        state.request_advance()


def find_new_job_obstacle(state: JobState) -> str | None:
    """Return why no job may be created. Its groups could have lost the disks of a stored one."""
    view = state.store.view
    if view.url is None:
        return None
    if not view.is_known or view.index is None:
        store_index.create_index(state)
        return store_index.describe_request(state)
    if view.index.job_id is None:
        return None
    return (
        f"no reporting group remembers a job, but {view.url} belongs to job {view.index.job_id}; "
        "start that job's machines, or give a new job its own --checkpoint-url"
    )


def configure_new_job(state: JobState, job: JobRecord) -> JobRecord:
    return replace(job, store=store_index.get_store_settings(state, None))


def _record_settings(state: JobState, job: JobRecord) -> None:
    """Standbys and later services read them from the epoch."""
    settings = store_index.get_store_settings(state, job)
    is_stepping = state.commit is not None and state.commit.epoch == state.epoch_number
    if settings != job.store and is_stepping and not state.change.causes:
        state.history.configure_job(replace(job, store=settings))
        state.change.drop_proposal()
        state.change.add_cause("the settings of the store change")


def _find_error(state: JobState) -> str:
    store = state.store
    other_owner = store_index.find_other_owner(state, state.job) if state.job else None
    return other_owner or store.view.error or store.upload_error


def _report_error(state: JobState) -> None:
    if (error := _find_error(state)) != state.store.reported_error:
        if error and not state.store.reported_error:
            state.add_notice(f"no step is uploaded: {error}", is_warning=True)
        state.store.record_reported_error(error)


def advance_store(state: JobState) -> None:
    store, job = state.store, state.job
    if not state.is_recovered or job is None:
        store_index.read_index(state, refreshes=True)
        return
    if job.store is None and state.options.checkpoint_url is None and store.view.url is None:
        return
    _record_settings(state, job)
    settings = store_index.get_store_settings(state, job)
    store.select_url(settings.url if settings else None)
    if settings is None:
        return
    head = state.commit.value.snapshot if state.commit else None
    is_leaving = any(g.departure.has_started and not g.departure.has_ended for g in state.groups)
    if store.final_snapshot != head or not is_leaving:
        store.set_final_snapshot(None)
    uploads.cancel_obsolete_upload(state)
    is_blocked = bool(store_index.find_other_owner(state, job))
    is_blocked |= store_index.is_term_superseded(state)
    store_index.read_index(state, refreshes=is_blocked)
    if is_blocked or store.view.index is None:
        store.cancel_upload()
        store_index.create_index(state)
    elif uploads.is_history_settled(state) and not _has_final_upload_failed(state):
        uploads.advance_upload(state, settings)
    _report_error(state)


def find_required_term(state: JobState) -> Term | None:
    """Return the term that this service must exceed to write the index.

    Only a service that has saved a step since it read that term does so: the other is not active.
    """
    view, job = state.store.view, state.job
    if not (view.index and job and store_index.is_term_superseded(state)):
        return None
    if store_index.find_other_owner(state, job):
        return None
    commit_times = state.history.commit_times
    is_active = len(commit_times) > 1 and commit_times[-2] > view.changed_at
    return view.index.term if is_active else None


def _has_final_upload_failed(state: JobState) -> bool:
    store = state.store
    return bool(store.final_snapshot) and store.final_failure_count >= MAX_FINAL_FAILURE_COUNT


def upload_last_step(state: JobState) -> bool:
    """Have the head uploaded. Return False while the leaving groups must wait for that."""
    store, job = state.store, state.job
    if store.view.url is None or job is None or not uploads.is_history_settled(state):
        return True
    assert state.commit is not None
    if store_index.find_other_owner(state, job) or store_index.is_term_superseded(state):
        return True
    if store.final_snapshot is None:
        state.request_advance()
    store.set_final_snapshot(state.commit.value.snapshot)
    return not _is_final_upload_running(state)


def _is_final_upload_running(state: JobState) -> bool:
    if state.store.final_snapshot is None or _has_final_upload_failed(state):
        return False
    return not uploads.is_head_uploaded(state) or state.store.running is not None


def create_upload_status(state: JobState) -> UploadStatus | None:
    store, newest = state.store, store_index.get_newest_upload(state)
    if store.view.url is None:
        return None
    if state.job and store_index.find_other_owner(state, state.job):
        newest = None
    return UploadStatus(
        store.view.url,
        newest.step if newest else None,
        max(0.0, state.now + state.clock_offset - newest.time) if newest else None,
        store.running.upload.step if store.running else None,
        _is_final_upload_running(state),
        _find_error(state),
    )
