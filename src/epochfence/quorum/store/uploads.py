"""Has the holders upload a checkpoint, and publishes it in the index once it is complete."""

from itertools import pairwise

from msgspec.structs import replace

from epochfence.protocol.records import CommitRecord, Snapshot, StoreSettings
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
from epochfence.quorum.store.stripes import assign_stripes, is_available
from epochfence.recovery.ancestry import is_ancestor


def get_last_commit(state: JobState) -> CommitRecord:
    """During a rollback's load, that is the parent's, to which a stop returns the job."""
    assert state.history.logged_commit is not None
    return state.history.logged_commit


def describe_head(state: JobState, name: str) -> Upload:
    assert state.epoch is not None
    commit, schedule = get_last_commit(state), (state.history.revision or state.epoch).schedule
    snapshot = commit.value.snapshot
    return Upload(
        name,
        state.now + state.clock_offset,
        state.epoch,
        replace(commit, checkpoint=snapshot, has_head_checkpoint=False),
        truncate_schedule(schedule, snapshot.step + 1),
    )


def is_history_settled(state: JobState) -> bool:
    """Return False while the head may belong to a job id that no epoch has recorded yet."""
    epoch, job = state.epoch, state.job
    is_recorded = epoch is not None and job is not None and epoch.job.full_id == job.full_id
    return is_recorded and state.commit is not None


def find_own_upload(state: JobState) -> Upload | None:
    """Return the newest upload, unless it is of another job id."""
    newest, job = store_index.get_newest_upload(state), state.job
    return newest if newest and job and newest.epoch.job.full_id == job.full_id else None


def is_head_uploaded(state: JobState) -> bool:
    newest = find_own_upload(state)
    return newest is not None and newest.commit.value == get_last_commit(state).value


def _is_upload_due(state: JobState, settings: StoreSettings) -> bool:
    if is_head_uploaded(state) or state.now < state.store.retry_at:
        return False
    if state.store.final_snapshot:
        return True
    if checkpoints.is_short_of_space(state) or state.change.causes or state.history.rollback:
        return False
    newest = find_own_upload(state)
    assert state.epoch is not None
    if newest is None or not newest.epoch.job.has_same_size(state.epoch.job):
        return True
    return abs(state.now + state.clock_offset - newest.time) >= settings.upload_interval


def _find_head_write(state: JobState) -> CheckpointWrite | None:
    """Return the running or finished write of the head's checkpoint, and start it if necessary."""
    store, table, head = state.store, state.checkpoints, get_last_commit(state).value.snapshot
    is_stored = table.last_written == head and not store.upload_error
    if table.write is None and not (is_stored or state.history.rollback):
        if store.final_snapshot and table.complete == head and not _has_holders(state, head):
            table.request_repair()  # No later step is going to start another write.
        checkpoints.start_checkpoint(state)
    write = store.parent_write if state.history.rollback else table.last_write
    return write if write and write.snapshot == head else None


def _has_holders(state: JobState, snapshot: Snapshot) -> bool:
    """Return whether this term has written `snapshot`, with groups that can all upload it."""
    write = state.checkpoints.last_write
    if write is None or write.snapshot != snapshot:
        return False
    return all(is_available(state, state.groups[group]) for group in write.holders)


def _start_upload(state: JobState) -> None:
    store, step = state.store, get_last_commit(state).value.step
    if write := _find_head_write(state):
        name = format_upload_name(step, state.term, store.allocate_number())
        store.start_upload(describe_head(state, name), write)
    elif store.final_snapshot and state.checkpoints.write is None:
        store.fail_upload(f"no group can write a checkpoint of step {step}", state.now)


def _is_abandoned_by_force(upload: Upload, successor: Upload) -> bool:
    """Return whether a force has started the history of `successor`, which lacks `upload`."""
    is_forced = successor.epoch.job.generation > upload.epoch.job.generation
    is_same_term = successor.epoch.term == upload.epoch.term
    return is_forced and not (
        is_same_term or is_ancestor(upload.commit, upload.epoch, successor.epoch)
    )


def _select_retained_uploads(uploads: tuple[Upload, ...], count: int) -> tuple[Upload, ...]:
    """Return the last `count` uploads, and the newest one of each history that a force has left.

    That force may not have seen the upload, which can be the only copy of its steps.
    """
    pairs = list(pairwise(uploads))[: max(0, len(uploads) - count)]
    abandoned = (upload for upload, successor in pairs if _is_abandoned_by_force(upload, successor))
    return (*abandoned, *uploads[-count:])


def _publish_upload(state: JobState, upload: Upload, settings: StoreSettings) -> None:
    view = state.store.view
    assert view.url is not None and view.index is not None and state.job is not None
    if any(each.name == upload.name for each in view.index.uploads):
        state.store.finish_upload()
        state.add_notice(f"uploaded step {upload.step} to {view.url}")
        state.add_effect(DeleteUploads(view.url, tuple(each.name for each in view.index.uploads)))
        state.request_advance()
    elif store_index.can_write_index(state):
        uploads = _select_retained_uploads((*view.index.uploads, upload), settings.retained_uploads)
        store_index.write_index(
            state, state.job, replace(view.index, uploads=uploads, is_sealed=False)
        )


def cancel_obsolete_upload(state: JobState) -> None:
    """An upload retains its checkpoint, and precedes the one for which leaving groups wait."""
    store, running = state.store, state.store.running
    if running is None:
        return
    assert state.job is not None
    is_abandoned = running.upload.epoch.job.full_id != state.job.full_id
    is_final = store.final_snapshot == running.upload.snapshot
    is_blocking = (
        store.final_snapshot or state.history.rollback or checkpoints.is_short_of_space(state)
    )
    if is_abandoned or (is_blocking and not is_final):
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
