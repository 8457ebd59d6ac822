"""The entry points by which the rest of the service uses the store."""

from collections.abc import Sequence

from msgspec.structs import replace

from epochfence.protocol.records import EpochRecord, JobRecord, StoreSettings, Term
from epochfence.protocol.status import UploadStatus
from epochfence.quorum.effects import IndexResult
from epochfence.quorum.epochs.quorums import FORCE_COMMAND
from epochfence.quorum.state import JobState
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store import resume, seal, uploads

MAX_FINAL_FAILURE_COUNT = 3
"""The leaving groups are released after this many failures. Their disks have the step."""


def select_store(state: JobState, job: JobRecord | None, records: Sequence[EpochRecord]) -> None:
    """A witness in `records` overrides the options, unless only an upload can continue the job."""
    settings = store_index.get_store_settings(state, job)
    url = settings.url if settings else None
    needs_upload = state.store.resumed_upload or (
        not state.is_recovered and resume.has_no_disk(state, job)
    )
    if not (url and needs_upload):
        url = next((witness[0] for r in records if (witness := r.job.witness)), url)
    state.store.select_url(url)


def finish_recovery(state: JobState) -> None:
    index = state.store.view.index
    if state.epoch and index and store_index.is_witness_of(state, state.epoch.job):
        state.store.set_may_be_sealed(index.is_sealed)


def handle_index_result(state: JobState, result: IndexResult) -> None:
    if result.request is state.store.view.request:
        if not result.error and result.index != state.store.view.index:
            state.recovery.evidence.discard_rounds()  # A proof must follow the term's write.
        state.store.record_index_result(result, state.now)
        state.recovery.evidence.request_review()
        state.request_advance()


def find_new_job_obstacle(state: JobState) -> str | None:
    """Return why no job may be created. Its groups could have lost the disks of a stored one."""
    view = state.store.view
    if view.url is None or state.recovery.is_rehearsal:
        return None
    may_replace = state.recovery.is_forced or state.options.allow_upload_rollback
    is_obsolete = view.index and view.index.job_id and not view.index.uploads and may_replace
    if not view.is_known or view.index is None or is_obsolete:
        store_index.create_index(state)
        return store_index.describe_request(state)
    if view.index.job_id is None:
        return None
    advice = (
        "" if view.index.uploads else f"; it has no upload, so {FORCE_COMMAND} starts a new job"
    )
    return (
        f"no reporting group remembers a job, but {view.url} belongs to job {view.index.job_id}; "
        f"start that job's machines, or give a new job its own --checkpoint-url{advice}"
    )


def configure_new_job(state: JobState, job: JobRecord) -> JobRecord:
    return replace(job, store=store_index.name_witness(state, None))


def _choose_settings(state: JobState, job: JobRecord) -> StoreSettings | None:
    """One epoch removes a witness that is lost or disabled, and a later one adds the next."""
    settings, view = store_index.get_store_settings(state, job), state.store.view
    if settings is None or not settings.uses_witness or view.url != settings.url:
        return settings
    if job.witness is None:
        is_claimed = view.index and view.index.term == state.term and not view.index.is_sealed
        return store_index.name_witness(state, job) if is_claimed else settings
    is_lost = view.is_known and not store_index.is_witness_of(state, job)
    return settings if is_lost else replace(settings, witness_id=job.witness[1])


def _record_settings(state: JobState, job: JobRecord) -> None:
    """Standbys and later services read them from the epoch."""
    settings = _choose_settings(state, job)
    is_stepping = state.commit is not None and state.commit.epoch == state.epoch_number
    if settings != job.store and is_stepping and not state.change.causes:
        state.history.configure_job(replace(job, store=settings))
        state.change.drop_proposal()
        state.change.add_cause("the settings of the store change")


def _find_error(state: JobState) -> str:
    store = state.store
    other_owner = store_index.find_other_owner(state, state.job) if state.job else None
    view = store.view
    if state.job and state.job.witness and view.is_known and view.index is None:
        return f"the index in {view.url} has disappeared"
    return other_owner or store.view.error or store.upload_error


def _report_error(state: JobState) -> None:
    if (error := _find_error(state)) != state.store.reported_error:
        if error and not state.store.reported_error:
            state.add_notice(f"no step is uploaded: {error}", is_warning=True)
        state.store.record_reported_error(error)


def advance_store(state: JobState) -> None:
    store, job = state.store, state.job
    if not state.is_recovered or job is None:
        if not state.recovery.reports:  # The store's errors are shown before any group starts.
            epoch = state.epoch
            select_store(state, epoch.job if epoch else None, [epoch] if epoch else [])
            _report_error(state)
        store_index.read_index(state, refreshes=True)
        return
    if job.store is None and state.options.checkpoint_url is None and store.view.url is None:
        return
    _record_settings(state, job)
    settings = store_index.get_store_settings(state, job)
    records = [*filter(None, [state.epoch]), *state.history.unresolved_proposals]
    select_store(state, job, records)
    if store.view.url is None:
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
        has_witness = any(each.witness for each in (job, *(record.job for record in records)))
        if store.view.index is None and not has_witness:
            store_index.create_index(state)
    elif uploads.is_history_settled(state) and not _has_final_upload_failed(state):
        seal.advance_seal(state)
        if settings and settings.url == store.view.url:
            uploads.advance_upload(state, settings)
    _report_error(state)


def find_required_term(state: JobState) -> Term | None:
    """Return a term above which the service must repeat its recovery.

    For an upload, it exceeds the index's term only after a further step, which shows that the
    service of that term is not active.
    """
    view, job = state.store.view, state.job
    if state.store.required_term is not None:
        return state.store.required_term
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
    view, settings = state.store.view, store_index.get_store_settings(state, state.job)
    if (
        settings is None
        or settings.url != view.url
        or (view.is_known and view.index is None and state.job and state.job.witness)
    ):
        return False
    is_uploading = state.store.running is not None or not uploads.is_head_uploaded(state)
    return is_uploading or seal.is_seal_due(state)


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
        bool(state.epoch and state.epoch.job.witness),
        bool(newest and store.view.index and store.view.index.is_sealed),
    )
