"""Has the holders upload a checkpoint, and publishes it in the index once it is complete."""

from msgspec.structs import replace

from epochfence.protocol.records import StoreSettings
from epochfence.protocol.schedule import truncate_schedule
from epochfence.protocol.uploads import (
    Upload,
    format_upload_name,
)
from epochfence.quorum.effects import DeleteUploads
from epochfence.quorum.replication import checkpoints
from epochfence.quorum.state import JobState
from epochfence.quorum.state.storage import CheckpointWrite
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store.stripes import assign_stripes


def describe_head(state: JobState, name: str) -> Upload:
    assert state.epoch is not None and state.commit is not None
    snapshot = state.commit.value.snapshot
    return Upload(
        name,
        state.now + state.clock_offset,
        state.epoch,
        replace(state.commit, checkpoint=snapshot, has_head_checkpoint=False),
        truncate_schedule(state.schedule, snapshot.step + 1),
    )


def is_history_settled(state: JobState) -> bool:
    """Return False while the head may belong to a job id that no epoch has recorded yet."""
    epoch, job = state.epoch, state.job
    is_recorded = epoch is not None and job is not None and epoch.job.full_id == job.full_id
    return is_recorded and state.commit is not None and not state.history.rollback


def find_own_upload(state: JobState) -> Upload | None:
    """Return the newest upload, unless it is of another job id."""
    newest, job = store_index.get_newest_upload(state), state.job
    return newest if newest and job and newest.epoch.job.full_id == job.full_id else None


def is_head_uploaded(state: JobState) -> bool:
    newest = find_own_upload(state)
    return newest is not None and newest.step >= state.saved_step


def _is_upload_due(state: JobState, settings: StoreSettings) -> bool:
    if is_head_uploaded(state):
        return False
    if state.store.final_snapshot:
        return True
    if (
        state.now < state.store.retry_at
        or checkpoints.is_short_of_space(state)
        or state.change.causes
    ):
        return False
    newest = find_own_upload(state)
    assert state.epoch is not None
    if newest is None or not newest.epoch.job.has_same_size(state.epoch.job):
        return True
    return abs(state.now + state.clock_offset - newest.time) >= settings.upload_interval


def _find_head_write(state: JobState) -> CheckpointWrite | None:
    """Return the running or finished write of the head's checkpoint, and start it if necessary."""
    assert state.commit is not None
    table, head = state.checkpoints, state.commit.value.snapshot
    is_stored = table.last_written == head and not state.store.upload_error
    if table.write is None and not is_stored:
        checkpoints.start_checkpoint(state)
    return table.last_write if table.last_write and table.last_write.snapshot == head else None


def _start_upload(state: JobState) -> None:
    store = state.store
    if write := _find_head_write(state):
        name = format_upload_name(state.saved_step, state.term, store.allocate_number())
        store.start_upload(describe_head(state, name), write)
    elif store.final_snapshot and state.checkpoints.write is None:
        store.fail_upload(f"no group can write a checkpoint of step {state.saved_step}", state.now)


def _publish_upload(state: JobState, upload: Upload, settings: StoreSettings) -> None:
    view = state.store.view
    assert view.url is not None and view.index is not None and state.job is not None
    if any(each.name == upload.name for each in view.index.uploads):
        state.store.finish_upload()
        state.add_notice(f"uploaded step {upload.step} to {view.url}")
        state.add_effect(DeleteUploads(view.url, tuple(each.name for each in view.index.uploads)))
        state.request_advance()
    elif store_index.can_write_index(state):
        uploads = (*view.index.uploads, upload)[-settings.retained_uploads :]
        store_index.write_index(
            state, state.job, replace(view.index, uploads=uploads, is_sealed=False)
        )


def cancel_obsolete_upload(state: JobState) -> None:
    """An upload retains its checkpoint, and precedes the one for which leaving groups wait."""
    store, running = state.store, state.store.running
    if running is None:
        return
    assert state.job is not None
    is_abandoned = state.history.rollback or running.upload.epoch.job.full_id != state.job.full_id
    is_final = store.final_snapshot == running.upload.snapshot
    is_blocking = (
        bool(store.final_snapshot or checkpoints.is_short_of_space(state)) and not is_final
    )
    if is_abandoned or is_blocking:
        store.cancel_upload()


def advance_upload(state: JobState, settings: StoreSettings) -> None:
    """Call this only if the last known version of the index lets this term write it."""
    store = state.store
    if store.running is None and store.view.is_known and _is_upload_due(state, settings):
        _start_upload(state)
    if (running := store.running) is None:
        return
    if running.transfer.is_complete:
        _publish_upload(state, running.upload, settings)
    elif error := assign_stripes(state, running.transfer):
        store.fail_upload(f"cannot upload step {running.upload.step}: {error}", state.now)
