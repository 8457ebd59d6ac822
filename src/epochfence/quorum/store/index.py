"""Which store the job uses, whether this term may write its index, and the requests for it."""

from msgspec.structs import replace

from epochfence.protocol.records import JobRecord, StoreSettings
from epochfence.protocol.uploads import StoreIndex, Upload
from epochfence.quorum.effects import AccessIndex
from epochfence.quorum.settings import NO_CHECKPOINT_URL
from epochfence.quorum.state import JobState

REFRESH_SECONDS = 5.0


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
    )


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


def can_write_index(state: JobState) -> bool:
    return state.store.view.is_known and _can_send_request(state)


def create_index(state: JobState) -> None:
    if can_write_index(state) and state.store.view.index is None:
        number = state.store.allocate_number()
        _send_request(state, StoreIndex(f"{state.term.service_id:x}-{state.term.counter}-{number}"))


def write_index(state: JobState, job: JobRecord, index: StoreIndex) -> None:
    """Replace the known version with `index`, under this term and as the store of `job`."""
    assert can_write_index(state) and index.term <= state.term
    assert index.job_id in (None, job.job_id)
    index = replace(index, version=index.version + 1, job_id=job.job_id, term=state.term)
    _send_request(state, index)


def find_other_owner(state: JobState, job: JobRecord) -> str | None:
    """Return why no service of `job` may write the index."""
    view, newest = state.store.view, get_newest_upload(state)
    if view.index and view.index.job_id not in (None, job.job_id):
        return (
            f"{view.url} belongs to job {view.index.job_id}, not to job {job.job_id}; give each "
            "job its own --checkpoint-url"
        )
    if newest and newest.epoch.job.generation > job.generation:
        return f"{view.url} belongs to job {newest.epoch.job.full_id}, which has replaced this one"
    return None


def is_term_superseded(state: JobState) -> bool:
    index = state.store.view.index
    return index is not None and index.term > state.term


def describe_request(state: JobState) -> str:
    view = state.store.view
    return f"waiting for the store {view.url}" + (f": {view.error}" if view.error else "")
