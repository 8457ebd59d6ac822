"""Planned leaves: drains, and groups that have finished."""

from msgspec.structs import replace

from epochfence.protocol.records import STRIPE_COPY_COUNT
from epochfence.protocol.service_messages import (
    CommandResult,
    Drain,
    Position,
    PrepareSource,
    Release,
)
from epochfence.protocol.status import DRAIN_CAUSE
from epochfence.quorum import checkpoints, transfers
from epochfence.quorum.membership import get_required_holder_count
from epochfence.quorum.removal import remove_member
from epochfence.quorum.state import Group, JobState

LINGER_SECONDS = 60.0
DRAIN_SILENCE_SECONDS = 5.0


def start_leaving(state: JobState, group: Group, cause: str) -> None:
    if group.departure.has_started:
        return
    group.departure.start_leaving(state.now)
    was_member = group.is_member
    remove_member(state, group, cause, is_failure=False)
    group.record_cause(cause)
    if was_member and state.head:
        # Its saved copy stays available to learners and to the last checkpoint.
        group.record_position(Position(state.head.step, state.head.checksums, True))
    if state.is_at_head(group):
        transfers.complete_transfer(state, group)
        state.send_message([group], PrepareSource())
    transfers.end_heal(state, group, f"the learner {cause}")
    state.request_advance()


def handle_drain(state: JobState, connection: int, command: Drain) -> None:
    group = state.groups[command.group] if 0 <= command.group < len(state.groups) else None
    remaining = [g for g in state.get_members() if g is not group and not g.departure.is_drain]
    if group is None:
        failure = f"group {command.group} is outside 0..{state.settings.group_count - 1}"
    elif not group.has_reported:
        failure = f"group {group.id} is not connected"
    elif (
        command.launcher_id
        and group.session.hello
        and command.launcher_id != group.session.hello.launcher_id
    ):
        failure = f"group {group.id} was not started by launcher {command.launcher_id}"
        state.send_reply(connection, CommandResult(False, failure, is_foreign_group=True))
        return
    elif not state.is_recovered:
        # No step is running, and the group's report stays with the recovery.
        group.record_cause(DRAIN_CAUSE)
        group.departure.request_drain(connection)
        release_group(state, group)
        return
    elif group.is_member and len(remaining) < state.settings.min_replicas and not command.force:
        failure = (
            f"draining group {group.id} would leave {len(remaining)} groups, below "
            f"min_replicas={state.settings.min_replicas}; use --force to stall the job"
        )
    else:
        group.departure.request_drain(connection)
        state.request_advance()
        return
    state.send_reply(connection, CommandResult(False, failure))


def answer_drains(state: JobState, group: Group, result: CommandResult) -> None:
    for connection in group.departure.take_drain_connections():
        state.send_reply(connection, result)


def release_group(state: JobState, group: Group) -> None:
    group.release_processes()
    commit = state.history.logged_commit
    position = f"at saved step {commit.value.step}" if commit else "before step 0"
    text = f"group {group.id} {group.removal_cause} {position}"
    state.send_message([group], Release(text, commit))
    answer_drains(state, group, CommandResult(True, text))


def store_head(state: JobState) -> bool:
    """Checkpoint the last saved step, so that an export or a resume replays no update.

    Returns False while the write is running.
    """
    if state.commit is None or state.history.rollback:
        return True
    head = state.commit.value.snapshot
    if state.checkpoints.write is None and state.checkpoints.complete != head:
        # No epoch may follow, so the holders of the smallest possible one are enough.
        has_enough_writers = _count_writers(state) >= get_required_holder_count(state)
        if has_enough_writers or state.checkpoints.newest != head:
            _start_last_checkpoint(state, is_intact=has_enough_writers)
    if state.checkpoints.complete == head != state.commit.checkpoint:
        state.history.amend_commit(replace(state.commit, checkpoint=head))
        state.append_record(state.commit)
    return state.checkpoints.write is None


def back_up_head(state: JobState) -> bool:
    """Like `store_head`, for a run that continues, whose commits must keep their copy count.

    No commit names a checkpoint of fewer writers. A heal tries it if the named one fails.
    """
    assert state.commit is not None and state.epoch is not None
    writer_count, table = _count_writers(state), state.checkpoints
    copy_count = min(STRIPE_COPY_COUNT, len(state.epoch.holders))
    if not get_required_holder_count(state) <= writer_count < copy_count:
        return store_head(state)
    if table.write is None and table.last_written != state.commit.value.snapshot:
        checkpoints.start_checkpoint(state)
    return table.write is None


def _count_writers(state: JobState) -> int:
    return sum(state.now >= g.disk.retry_at for g in checkpoints.list_possible_writers(state))


def _start_last_checkpoint(state: JobState, *, is_intact: bool) -> None:
    checkpoints.start_checkpoint(state)
    if state.checkpoints.write and is_intact:
        state.checkpoints.write.accept_holders()


def is_boundary_unreachable(state: JobState) -> bool:
    """Return whether the job is stalled, so that nothing should wait for its next commit."""
    is_short_of_groups = bool(state.change.causes) and transfers.is_below_minimum(state)
    return is_short_of_groups or state.attempt.stall is not None


def _mark_final_commit(state: JobState) -> None:
    if state.commit and not (state.commit.is_final or state.history.rollback):
        is_stopped = state.run_end.stop.is_requested
        state.history.amend_commit(replace(state.commit, is_final=True, is_stopped=is_stopped))
        state.append_record(state.commit)


def _is_blocked_by_silence(state: JobState) -> bool:
    """Silent members stay in an epoch that their removal would take below the minimum."""
    heard_count = sum(state.get_silence(g) < DRAIN_SILENCE_SECONDS for g in state.get_members())
    return heard_count < state.settings.min_replicas and not state.change.causes


def has_readers(state: JobState) -> bool:
    """Return whether an export or a learner still needs chunks."""
    return bool(state.readers.leases) or any(
        g.is_learner and state.is_responsive(g) and not (g.is_hung or state.is_at_head(g))
        for g in state.configured_groups
    )


def advance_departures(state: JobState) -> None:
    is_stalled = is_boundary_unreachable(state)
    draining = [group for group in state.groups if group.departure.is_drain]
    is_blocked = bool(draining) and _is_blocked_by_silence(state)
    for group in draining:
        if group.has_reported and (is_stalled or not group.is_member or is_blocked):
            start_leaving(state, group, DRAIN_CAUSE)
    leaving = [g for g in state.groups if g.departure.has_started and not g.departure.has_ended]
    if not leaving:
        return
    can_continue = not is_stalled and any(
        group.session.final_step > state.saved_step for group in state.get_members()
    )
    if can_continue and state.change.causes:
        return  # The next epoch is about to start.
    is_stored = can_continue or not any(map(state.is_at_head, leaving)) or store_head(state)
    is_serving = not can_continue and has_readers(state)
    for group in leaving:
        is_needed = state.is_at_head(group) and (
            not is_stored or (is_serving and not group.departure.is_drain)
        )
        if not is_needed or state.has_reached(group.departure.leaving_since + LINGER_SECONDS):
            has_finished = not can_continue and 0 <= group.session.final_step <= state.saved_step
            if has_finished and not group.departure.is_drain:
                _mark_final_commit(state)
            release_group(state, group)
