"""Which store the job uses, whether this term may write its index, and the requests for it."""

from msgspec.structs import replace

from epochfence.protocol.records import JobRecord, StoreSettings
from epochfence.protocol.uploads import StoreIndex, Upload
from epochfence.quorum.effects import AccessIndex
from epochfence.quorum.epochs.quorums import FORCE_COMMAND
from epochfence.quorum.settings import NO_CHECKPOINT_URL
from epochfence.quorum.state import JobState

REFRESH_SECONDS = 5.0
FORCE_WITHOUT_STORE = (
    f"{FORCE_COMMAND} on a service that has another --checkpoint-url, or {NO_CHECKPOINT_URL}"
)


def get_store_settings(state: JobState, job: JobRecord | None) -> StoreSettings | None:
    """Return the service's options, with the values of `job` for those that it lacks."""
    options, recorded = state.options, job.store if job else None
    url = options.checkpoint_url or (recorded.url if recorded else NO_CHECKPOINT_URL)
    if url == NO_CHECKPOINT_URL:
        return None
    recorded = recorded or StoreSettings(url)
    return StoreSettings(
        url,
        options.upload_interval or recorded.upload_interval,
        options.retained_uploads or recorded.retained_uploads,
        not options.no_witness and (options.checkpoint_url is not None or recorded.uses_witness),
    )


def is_store_replaced(state: JobState) -> bool:
    """Return whether the options name another store than the witness in use, or none."""
    url = state.store.view.url
    return url is not None and state.options.checkpoint_url not in (None, url)


def is_index_of(state: JobState, job: JobRecord) -> bool:
    """Return whether the known index is free or that of `job`, and any witness that it names."""
    view = state.store.view
    if view.index is None or view.index.job_id not in (None, job.job_id):
        return False
    return job.witness in (None, (view.url, view.index.index_id))


def is_witness_of(state: JobState, job: JobRecord) -> bool:
    return job.witness is not None and is_index_of(state, job)


def name_witness(state: JobState, job: JobRecord | None) -> StoreSettings | None:
    """Return the settings in force, with the known index as the witness if they use one."""
    settings, view = get_store_settings(state, job), state.store.view
    if settings and settings.uses_witness and view.index and view.url == settings.url:
        return replace(settings, witness_id=view.index.index_id)
    return settings


def find_newest_job(state: JobState, job_id: str) -> JobRecord | None:
    """Return the record with the highest generation that the index has of lineage `job_id`."""
    index = state.store.view.index
    if index is None or index.job_id != job_id:
        return None
    epochs = filter(None, (index.epoch, *(upload.epoch for upload in index.uploads)))
    return max((epoch.job for epoch in epochs), key=lambda job: job.generation, default=None)


def get_newest_upload(state: JobState) -> Upload | None:
    index = state.store.view.index
    return index.uploads[-1] if index and index.uploads else None


def _can_send_request(state: JobState) -> bool:
    view = state.store.view
    return view.url is not None and view.request is None and state.has_reached(view.retry_at)


def _send_request(state: JobState, index: StoreIndex | None) -> None:
    view = state.store.view
    assert view.url is not None
    view.start_request(request := AccessIndex(view.url, view.index, index))
    state.add_effect(request)


def read_index(state: JobState, *, refreshes: bool) -> None:
    """Request the index if it is unknown, and with `refreshes` also every REFRESH_SECONDS."""
    view = state.store.view
    is_outdated = refreshes and state.now >= view.answered_at + REFRESH_SECONDS
    if (is_outdated or not view.is_known) and _can_send_request(state):
        _send_request(state, None)


def probe_index(state: JobState, since: float) -> bool:
    """Return whether the store has answered at or after `since`, and otherwise ask it."""
    view = state.store.view
    has_answered = view.is_known and view.answered_at >= since
    if not has_answered and _can_send_request(state):
        _send_request(state, None)
    return has_answered


def probe_index_write(state: JobState, since: float) -> bool:
    """Like `probe_index`, but require a write if this term has claimed the index.

    A full or throttled bucket still answers reads. The probe changes only the index's version.
    """
    view, job = state.store.view, state.job
    if not (job and view.index and view.index.term == state.term and is_index_of(state, job)):
        return probe_index(state, since) and not view.error  # The claim's write may have failed.
    is_written = view.is_known and view.written_at >= since
    if not is_written and can_write_index(state):
        write_index(state, job, view.index)
    return is_written


def can_write_index(state: JobState) -> bool:
    return state.store.view.is_known and _can_send_request(state)


def create_index(state: JobState) -> None:
    """Replace the known index, if there is one, with one that belongs to no job."""
    if can_write_index(state):
        term, previous = state.term, state.store.view.index
        index_id = f"{term.service_id:x}-{term.counter}-{state.store.allocate_number()}"
        _send_request(state, StoreIndex(index_id, previous.version + 1 if previous else 0))


def write_index(state: JobState, job: JobRecord, index: StoreIndex) -> None:
    """Replace the known version with `index`, under this term and as the store of `job`."""
    assert can_write_index(state) and index.term <= state.term
    assert index.job_id in (None, job.job_id)
    index = replace(index, version=index.version + 1, job_id=job.job_id, term=state.term)
    _send_request(state, index)


def find_other_owner(state: JobState, job: JobRecord) -> str | None:
    """Return why no service of `job` may write the index."""
    view, newest = state.store.view, find_newest_job(state, job.job_id)
    if view.index and view.index.job_id not in (None, job.job_id):
        return (
            f"{view.url} belongs to job {view.index.job_id}, not to job {job.job_id}; give each "
            "job its own --checkpoint-url"
        )
    if newest and newest.generation > job.generation:
        return f"{view.url} belongs to job {newest.full_id}, which has replaced this one"
    return None


def is_term_superseded(state: JobState) -> bool:
    index = state.store.view.index
    return index is not None and index.term > state.term


def describe_request(state: JobState) -> str:
    view = state.store.view
    return f"waiting for the store {view.url}" + (f": {view.error}" if view.error else "")
