"""Stores the last saved step before the service exits, and reports what is stored of it."""

from epochfence.protocol.status import LastStepStatus, digest_checksums
from epochfence.quorum.epochs.membership import get_ready_learners
from epochfence.quorum.epochs.quorums import find_missing_confirmation
from epochfence.quorum.epochs.removal import send_exclusion
from epochfence.quorum.lifecycle import departures
from epochfence.quorum.replication.checkpoints import get_head_holders
from epochfence.quorum.state import JobState
from epochfence.quorum.store import coordinator as store
from epochfence.quorum.store.index import probe_index_write

BOUNDARY_TIMEOUT_SECONDS = 5.0
"""A shutdown aborts a longer step. The disks may then have that step, although it is not saved."""


def _may_end_epoch(state: JobState) -> bool:
    """The next service needs the store to start an epoch, but not to continue the current one."""
    if state.store.is_final_hold_cancelled:
        return False
    if state.store.view.url is None or not state.get_members():
        return True
    return probe_index_write(state, state.store.shutdown_started_at)


def _must_restart_epoch(state: JobState) -> bool:
    """Return whether the last upload has failed, and only this service can still start an epoch.

    The next one would first need the witness. A seal that may have been written prevents both.
    """
    job = state.job
    if not (job and job.witness and store.has_final_upload_failed(state)):
        return False
    groups = {group.id for group in get_ready_learners(state) if not group.departure.is_drain}
    return not (
        state.store.may_be_sealed
        or find_missing_confirmation(state.create_quorum_view(), job, groups)
    )


def _is_shutdown_delayed(state: JobState) -> bool:
    """Return whether the exit waits for the store's answer, while the job trains on."""
    deadline = state.store.shutdown_started_at + store.MIN_FINAL_RETRY_SECONDS
    is_waiting = state.store.is_shutting_down and not state.store.has_final_hold
    return is_waiting and not state.has_reached(deadline)


def _announce_checkpoint(state: JobState) -> None:
    """The next service may lack this one's log, and these groups get no Release."""
    commit = state.commit
    assert commit is not None
    for group in state.groups:
        known = group.last_commit
        is_outdated = known is not None and known != commit and known.value == commit.value
        if is_outdated and group.is_learner and not state.history.rollback:
            group.amend_last_commit(commit)
            send_exclusion(state, group)


def advance_shutdown(state: JobState) -> None:
    """The groups upload nothing without a service, so a later signal would be too late.

    They stay connected, and a service that starts later continues the job with them.
    """
    if state.store.is_shutting_down and not state.store.has_final_hold and _may_end_epoch(state):
        state.store.start_final_hold(state.now)
    if not state.store.has_final_hold or state.commit is None or state.is_adopted_step_claimed:
        return
    if _must_restart_epoch(state):
        state.add_notice("the last upload has failed, so the job trains until the service exits")
        state.store.cancel_final_hold()
        return
    is_stalled = state.change.causes or departures.is_boundary_unreachable(state)
    deadline = state.store.final_hold_started_at + BOUNDARY_TIMEOUT_SECONDS
    if not (state.change.hold or is_stalled or state.has_reached(deadline)):
        return
    state.change.drop_proposal()
    for group in state.get_members():
        departures.remove_at_head(state, group, "was stopped for the service's exit")
    if (get_head_holders(state) or state.history.rollback) and departures.store_head(state):
        _announce_checkpoint(state)
        store.upload_last_step(state)


def create_last_step_status(state: JobState) -> LastStepStatus | None:
    """Call this at the end of an advance. Before that, the next write may not have started."""
    commit, table = state.history.logged_commit, state.checkpoints
    if commit is None or not state.is_recovered:
        return None
    snapshot, write = commit.value.snapshot, table.last_write
    is_stopping = state.store.has_final_hold and not state.get_members()
    is_leaving = any(g.departure.has_started and not g.departure.has_ended for g in state.groups)
    is_storing = table.write is not None or store.is_final_upload_running(state)
    is_pending = ((is_stopping or is_leaving) and is_storing) or _is_shutdown_delayed(state)
    is_pending |= is_stopping and _must_restart_epoch(state)
    responsive = filter(state.is_responsive, state.configured_groups)
    staying = (group for group in responsive if not group.departure.has_started)
    if not (is_pending or is_stopping) and any(
        group.is_member or store.can_store_last_step(state, group) for group in staying
    ):
        return None
    checkpoints = (commit.checkpoint, table.complete, table.last_written)
    return LastStepStatus(
        snapshot.step,
        digest_checksums(snapshot.checksums),
        is_pending,
        has_written_stripe=bool(write and write.snapshot == snapshot and write.written_count),
        lacks_checkpoint=not (commit.has_head_checkpoint or snapshot in checkpoints),
        store_error=store.describe_unstored_step(state),
    )
