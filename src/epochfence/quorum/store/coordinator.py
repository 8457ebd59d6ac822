"""The entry points by which the rest of the service uses the store."""

from collections.abc import Sequence

from msgspec.structs import replace

from epochfence.protocol.records import EpochRecord, JobRecord, StoreSettings, Term
from epochfence.protocol.status import UploadStatus
from epochfence.quorum.effects import IndexResult
from epochfence.quorum.epochs.quorums import FORCE_COMMAND
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store import resume, resuming, seal, uploads

MIN_FINAL_RETRY_SECONDS = 60.0
"""The leaving groups are released once the store has failed for this long, or a longer
`close_timeout`. Their disks have the step."""


def _is_job_stopped(state: JobState) -> bool:
    """Return whether groups have left on the head, and no epoch is about to need the witness."""
    commit, store = state.history.logged_commit, state.store
    if commit is None or store.last_final_snapshot != commit.value.snapshot:
        return False
    if state.change.proposal or state.history.unresolved_proposals:
        return False
    staying = (g for g in state.groups if state.is_responsive(g) and not g.departure.has_started)
    return store.has_final_hold or not any(map(state.has_step_left, staying))


def select_store(state: JobState, job: JobRecord | None, records: Sequence[EpochRecord]) -> None:
    """A witness in `records` overrides the options, unless the job needs only an upload."""
    settings = store_index.get_store_settings(state, job)
    url = settings.url if settings else None
    needs_upload = state.store.resumed_upload or (
        not state.is_recovered and resume.has_no_disk(state, job)
    )
    if not (url and (needs_upload or _is_job_stopped(state))):
        url = next((witness[0] for r in records if (witness := r.job.witness)), url)
    state.store.select_url(url)


def finish_recovery(state: JobState) -> None:
    index = state.store.view.index
    if state.epoch and index and store_index.is_index_of(state, state.epoch.job):
        state.store.set_may_be_sealed(index.is_sealed)


def _cancel_write_to_lost_witness(state: JobState) -> None:
    """Treat a waiting force like one that follows this read, since no write can remove a seal."""
    store, epoch = state.store, state.epoch
    is_forced = state.is_recovered and state.recovery.is_forced and not store.resumed_upload
    if not (is_forced and store.may_be_sealed and epoch):
        return
    if store_index.is_witness_of(state, epoch.job):
        return
    if not resuming.require_recovery_for_later_upload(state):
        store.set_may_be_sealed(False)


def handle_index_result(state: JobState, result: IndexResult) -> None:
    if result.request is state.store.view.request:
        if not result.error and result.index != state.store.view.index:
            state.recovery.evidence.discard_rounds()  # A proof must follow the term's write.
        witness = state.epoch.job.witness if state.epoch else None
        location = (result.request.url, result.index.index_id if result.index else None)
        state.store.record_index_result(result, state.now, is_witness=witness in (None, location))
        if witness and witness[0] == result.request.url and not result.error:
            _cancel_write_to_lost_witness(state)
        state.recovery.evidence.request_review()
        state.request_advance()


def find_new_job_obstacle(state: JobState) -> str | None:
    """Return why no job may be created. Its groups could have lost the disks of a stored one."""
    view = state.store.view
    if view.url is None or state.recovery.is_rehearsal:
        return None
    may_replace = state.recovery.is_forced or state.options.allow_upload_rollback
    if view.is_known and view.has_unlisted_uploads and not state.recovery.is_forced:
        return (
            f"no reporting group remembers a job, but {view.url} has uploads without an index or "
            "records; restore its index/ to resume their job, or give a new job its own "
            f"--checkpoint-url; {FORCE_COMMAND} starts a new job, and keeps those uploads"
        )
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


def find_force_obstacle(state: JobState, job: JobRecord | None) -> str | None:
    """Refuse a force that cannot remove a seal. Empty disks would later resume the sealed step."""
    view, settings = state.store.view, store_index.get_store_settings(state, job)
    if settings is None or settings.url != view.url or (view.is_known and not view.error):
        return None
    # `view.error` outlasts a failed write, which a stalled job may never repeat. The last read has
    # succeeded, and `require_index_write` delays the force until a write does too.
    is_writing = view.request is not None and view.request.index is not None
    if state.is_recovered and view.is_known and not is_writing:
        return None
    has_witness = settings.uses_witness or (job is not None and job.witness is not None)
    # Another service may have sealed the index, also since this one has recovered.
    if not (has_witness or state.store.may_be_sealed):
        return None
    return (
        f"no force is accepted, since the index in {view.url} may be sealed and is unreachable; "
        f"to continue without that store, run {store_index.FORCE_WITHOUT_STORE}"
    )


def require_index_write(state: JobState) -> None:
    """Let a force on a recovered service take effect only after a write to the job's witness.

    The write fails if another service has claimed the index since this one has read it. The
    recovery is then repeated, which cancels the force.
    """
    if state.epoch and state.epoch.job.witness and not store_index.is_term_superseded(state):
        state.store.set_may_be_sealed(store_index.is_witness_of(state, state.epoch.job))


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
    is_lost |= job.witness[0] != settings.url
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
    head = commit.value.snapshot if (commit := state.history.logged_commit) else None
    is_leaving = any(g.departure.has_started and not g.departure.has_ended for g in state.groups)
    if store.final_snapshot != head or not (is_leaving or store.has_final_hold):
        store.set_final_snapshot(None)
    uploads.cancel_obsolete_upload(state)
    is_blocked = bool(store_index.find_other_owner(state, job))
    is_blocked |= store_index.is_term_superseded(state)
    # The index or its marker may have been deleted, which fails every upload.
    refreshes = is_blocked or bool(store.upload_error) or resume.may_need_upload(state)
    store_index.read_index(state, refreshes=refreshes)
    if is_blocked or store.view.index is None:
        store.cancel_upload()
        has_witness = any(each.witness for each in (job, *(record.job for record in records)))
        # No epoch follows a stop to remove a lost witness. The new index is no witness.
        if store.view.index is None and (store.final_snapshot or not has_witness):
            store_index.create_index(state)
    elif uploads.is_history_settled(state) and not has_final_upload_failed(state):
        resuming.review_newest_upload(state)
        if store.required_term is None:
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


def has_final_upload_failed(state: JobState) -> bool:
    timeout_seconds = max(MIN_FINAL_RETRY_SECONDS, state.settings.close_timeout)
    return state.store.has_final_upload_failed(timeout_seconds)


def can_store_last_step(state: JobState, group: Group) -> bool:
    """During a rollback's load, the disks have the checkpoint that preceded it."""
    return state.is_at_head(group) or state.history.rollback is not None


def upload_last_step(state: JobState) -> bool:
    """Have the head uploaded. Return False while the leaving groups must wait for that."""
    store, job = state.store, state.job
    if store.view.url is None or job is None or not uploads.is_history_settled(state):
        return True
    if store.final_snapshot is None:
        state.request_advance()
    store.set_final_snapshot(uploads.get_last_commit(state).value.snapshot)
    return not is_final_upload_running(state)


def is_final_upload_running(state: JobState) -> bool:
    store, job = state.store, state.job
    settings = store_index.get_store_settings(state, job)
    if not (store.final_snapshot and settings and job) or has_final_upload_failed(state):
        return False
    if settings.url != store.view.url:
        return _is_job_stopped(state)  # Then `select_store` changes the URL.
    if store_index.find_other_owner(state, job) or store_index.is_term_superseded(state):
        return False
    is_uploading = store.running is not None or not uploads.is_head_uploaded(state)
    return is_uploading or seal.is_seal_due(state) or seal.needs_new_term(state)


def describe_unstored_step(state: JobState) -> str:
    """Return what the store lacks of the last saved step, or an empty string."""
    settings, view = store_index.get_store_settings(state, state.job), state.store.view
    if settings is None:
        return ""
    assert state.job is not None and state.epoch is not None
    snapshot, cause = uploads.get_last_commit(state).value.snapshot, _find_error(state)
    is_own_store = view.url == settings.url and not store_index.find_other_owner(state, state.job)
    upload = store_index.get_newest_upload(state) if is_own_store else None
    if view.index is None or upload is None or upload.snapshot != snapshot:
        return (
            f"saved step {snapshot.step} is only on the data directories, so keep them and repeat "
            f"the command: {cause or f'no group that held it has uploaded it to {settings.url}'}"
        )
    if view.has_lasting_seal or not settings.uses_witness:
        return ""
    text = (
        f"saved step {snapshot.step} is uploaded to {settings.url}, but not sealed, so a resume "
        f"without the data directories needs {FORCE_COMMAND}"
    )
    if uploads.is_history_settled(state) and store_index.is_witness_of(state, state.epoch.job):
        return f"{text}; repeat the command: {cause or 'no group could confirm the stop'}"
    return (
        f"{text}; only a job that has saved steps since it began to use that index can seal it, "
        "so train further, or accept that with --no-witness"
    )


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
        is_final_upload_running(state),
        _find_error(state),
        bool(state.epoch and state.epoch.job.witness),
        newest is not None and store.view.has_lasting_seal,
    )
