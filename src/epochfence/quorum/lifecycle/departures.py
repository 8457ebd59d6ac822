"""Planned leaves: drains, and groups that have finished."""

import math

from msgspec.structs import replace

from epochfence.protocol.records import LAST_CHECKPOINT_TIMEOUT_SECONDS, STRIPE_COPY_COUNT, EpochEnd
from epochfence.protocol.service_messages import (
    CommandResult,
    Drain,
    PendingDrain,
    Position,
    PrepareSource,
    Release,
)
from epochfence.protocol.status import LeaveCause, RemovalCause
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.lifecycle import runs
from epochfence.quorum.replication import checkpoints, copies, transfers
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.store.coordinator import can_store_last_step, upload_last_step
from epochfence.quorum.store.witness import is_proposal_written

DRAIN_SILENCE_SECONDS = 5.0
RESTART_UPLOAD_TIMEOUT_SECONDS = 20.0
"""Groups that restart their programs wait this long for an upload. Their disks have the step."""
RESTART_TIMEOUT_FACTOR = 10
"""A close waits this many times `close_timeout` for a group that its launcher is running.

A start and a heal may take minutes, and that group's code after the loop needs the last step.
A named stage may have a successor, whose steps must not wait so long for a failed group.
"""


def _has_reported_head(state: JobState, group: Group) -> bool:
    """In a new session, a leader repeats its leave before it sends a position."""
    report = group.session.report
    if report is None or group.position or group.is_hung or state.history.rollback:
        return False
    commit, checksums = report.progress.commit, report.learner_checksums
    # The ranks withhold their positions during a checkpoint's write.
    if commit and (report.attempt is not None or report.finished_step == commit.value.step):
        checksums = commit.value.checksums
    return state.commit is not None and checksums == state.commit.value.checksums


def remove_at_head(state: JobState, group: Group, cause: RemovalCause) -> None:
    """Take `group` out of the epoch. Its saved copy serves learners and the last checkpoint."""
    holds_head = group.has_reported if group.is_member else _has_reported_head(state, group)
    remove_member(state, group, cause, is_failure=False)
    state.attempt.revoke_acknowledgement(group.id)  # A later head would lack the last checkpoint.
    if holds_head and state.head:
        group.record_position(Position(state.head.step, state.head.checksums, True))
    if state.is_at_head(group):
        transfers.complete_transfer(state, group)
        state.send_message([group], PrepareSource())


def _find_drain_error(state: JobState, group: Group) -> str | None:
    """Learners replace no member, but are all that a job has during a recovery or a rollback."""
    available = [
        g
        for g in state.configured_groups
        if state.is_responsive(g) and (g.is_member or (g.is_learner and not group.is_member))
    ]
    if not group.is_member and (group not in available or state.run_end.has_ended):
        return None
    remaining = [g for g in available if g is not group and not g.departure.is_drain]
    if len(remaining) < state.settings.min_replicas:
        return (
            f"draining group {group.id} would leave {len(remaining)} groups, below "
            f"min_replicas={state.settings.min_replicas}; use --force to stall the job"
        )
    holder_count = state.spare_group_count + sum(state.now >= g.disk.retry_at for g in remaining)
    if holder_count < (required_count := copies.get_promised_copy_count(state)):
        return (
            f"draining group {group.id} would leave {holder_count} groups that store stripes, so "
            f"the job's data would have fewer than {required_count} copies; add a group or a "
            "spare machine first, or use --force"
        )
    return None


def _cancel_unsafe_drain(state: JobState, group: Group) -> bool:
    """Return whether the drain was cancelled, because other groups have failed since its start."""
    if group.departure.is_forced or (error := _find_drain_error(state, group)) is None:
        return False
    group.departure.cancel_drain()
    state.add_notice(text := f"the drain was cancelled: {error}")
    state.send_message([group], PendingDrain(is_cancelled=True))
    answer_drains(state, group, CommandResult(False, text))
    return True


def start_leaving(state: JobState, group: Group, cause: RemovalCause) -> None:
    if group.departure.has_started or (
        cause is LeaveCause.DRAIN and _cancel_unsafe_drain(state, group)
    ):
        return
    group.departure.start_leaving(state.now)
    remove_at_head(state, group, cause)
    group.record_cause(cause)
    transfers.end_heal(state, group, f"the learner {cause}")
    state.request_advance()


def _drain_launcher(state: JobState, launcher_id: str | None) -> None:
    """The launcher's commands for its other groups may arrive after the next step boundary."""
    for group in state.get_members():
        if group.session.hello and group.session.hello.launcher_id == launcher_id:
            group.run.record_drain_command(is_from_launcher=True)
            group.departure.request_drain()


def _is_released_for_launcher(group: Group, launcher_id: str | None) -> bool:
    """A failure would make that launcher send SIGTERM to ranks that are already exiting."""
    is_own_group = group.session.hello and group.session.hello.launcher_id == launcher_id
    has_left = group.run.is_launcher_stopping and group.departure.has_ended
    return bool(launcher_id and is_own_group and has_left)


def handle_drain(state: JobState, connection: int, command: Drain) -> None:
    group = state.groups[command.group] if 0 <= command.group < len(state.groups) else None
    was_launcher_stopping = group and group.run.is_launcher_stopping and group.departure.is_drain
    if group and _is_released_for_launcher(group, command.launcher_id):
        state.send_reply(connection, CommandResult(True, f"group {group.id} has already left"))
        return
    if group:
        group.run.record_drain_command(is_from_launcher=command.launcher_id is not None)
    if group is None and not 0 <= command.group < state.group_limit:
        failure = f"group {command.group} is outside 0..{state.group_limit - 1}"
    elif group is None or not group.has_reported:
        failure = f"group {command.group} is not connected"
    elif (
        command.launcher_id
        and group.session.hello
        and command.launcher_id != group.session.hello.launcher_id
    ):
        failure = f"group {group.id} was not started by launcher {command.launcher_id}"
        state.send_reply(connection, CommandResult(False, failure, is_foreign_group=True))
        return
    elif not command.force and (error := _find_drain_error(state, group)):
        failure = error
    elif not state.is_recovered:
        # No step is running, and the group's report stays with the recovery.
        group.record_cause(LeaveCause.DRAIN)
        group.departure.request_drain(connection)
        release_group(state, group)
        return
    else:
        if command.drains_launcher and not was_launcher_stopping:
            _drain_launcher(state, command.launcher_id)
        group.departure.request_drain(connection, is_forced=command.force)
        pending = PendingDrain(
            group.departure.is_forced, is_from_launcher=group.run.is_launcher_stopping
        )
        state.send_message([group], pending)
        if command.aborts_step:
            start_leaving(state, group, LeaveCause.DRAIN)
        state.request_advance()
        return
    state.send_reply(connection, CommandResult(False, failure))


def answer_drains(state: JobState, group: Group, result: CommandResult) -> None:
    for connection in group.departure.take_drain_connections():
        state.send_reply(connection, result)


def needs_last_step(state: JobState, group: Group) -> bool:
    """A drained or removed group is not meant to run its code after the loop."""
    is_drained = group.departure.is_drain or group.run.is_drain_confirmed
    return group.id < state.group_limit and not is_drained


def _find_epoch_end(state: JobState, group: Group) -> EpochEnd | None:
    """Return None unless the release of `group` leaves the next step unsaved in this epoch."""
    epoch, history = state.epoch, state.history
    if not (state.is_recovered and epoch and state.commit and group.id in epoch.groups):
        return None
    # A forced recovery changes `state.job`, and proves nothing about the steps of `epoch`.
    is_history_open = state.job != epoch.job or history.rollback or history.unresolved_proposals
    if is_history_open or state.is_adopted_step_claimed:
        return None
    return EpochEnd(epoch.term, epoch.number, state.saved_step)


def _is_copy_pending(state: JobState, group: Group) -> bool:
    """A signal drains all groups by force, and a count for each would take quadratic time."""
    if state.is_recovered and state.commit is None:
        return False
    promised_count = copies.get_promised_copy_count(state)
    return group.departure.is_forced or copies.count_fewest_copies(state) < promised_count


def release_group(state: JobState, group: Group) -> None:
    group.release_processes()
    commit = state.history.logged_commit
    position = f"at saved step {commit.value.step}" if commit else "before step 0"
    text = f"group {group.id} {group.removal_cause} {position}"
    needs_run = group.run.number == state.run_end.number and state.is_in_earlier_stage(group)
    has_ended = state.run_end.has_run_ended(group.run.number) or group.run.has_completed_stage
    has_left_run = group.run.has_closed or (has_ended and not needs_run)
    number = min(group.run.number or 0, state.run_end.number) if has_left_run else None
    is_late = group.removal_cause is LeaveCause.LATE and needs_last_step(state, group)
    is_drain = group.departure.is_drain and group.id < state.group_limit
    is_repeated = needs_run and state.run_end.number > 0 and not (has_left_run or is_drain)
    end = _find_epoch_end(state, group)
    release = Release(text, commit, number, is_late, is_drain, is_repeated, end)
    is_commanded = group.departure.drain_connections or group.departure.is_command_repeated
    if is_commanded or group.run.is_drained_by_signal:
        group.run.confirm_drain()
    # A launcher's signal may still revoke the confirmation of a member's signal.
    is_confirmed = is_drain and group.run.is_drain_confirmed and not group.run.is_drained_by_signal
    state.send_message([group], replace(release, is_drain_confirmed=is_confirmed))
    if group.departure.drain_connections:
        is_pending = _is_copy_pending(state, group)
        answer_drains(state, group, CommandResult(True, text, is_copy_pending=is_pending))


def store_head(state: JobState) -> bool:
    """Checkpoint the last saved step, so that an export or a resume replays no update.

    A checkpoint with fewer copies than the epoch's updates does not replace the older one. Returns
    False while the write is running.
    """
    if state.commit is None or state.history.rollback:
        return True
    assert state.epoch is not None
    head, table = state.commit.value.snapshot, state.checkpoints
    if table.write is None and table.complete != head:
        writers = checkpoints.list_possible_writers(state)
        writer_count = sum(state.now >= group.disk.retry_at for group in writers)
        has_all_copies = writer_count >= min(STRIPE_COPY_COUNT, len(state.epoch.holders))
        can_retry = writer_count > 0 or table.has_unused_reserve
        if has_all_copies or table.newest != head or (can_retry and table.last_written != head):
            checkpoints.start_checkpoint(state)
            if has_all_copies and (write := state.checkpoints.write):
                write.accept_holders()
    commit = state.commit
    if table.complete == head:
        commit = replace(commit, checkpoint=head, has_head_checkpoint=False)
    elif table.last_written == head:
        commit = replace(commit, has_head_checkpoint=True)
    if commit != state.commit:
        state.amend_commit(commit)
    return table.write is None


def is_boundary_unreachable(state: JobState) -> bool:
    """Return whether the job is stalled, so that nothing should wait for its next commit."""
    is_short_of_groups = bool(state.change.causes) and transfers.is_below_minimum(state)
    return is_short_of_groups or state.attempt.stall is not None


def _is_blocked_by_silence(state: JobState) -> bool:
    """Silent members stay in an epoch that their removal would take below the minimum."""
    heard_count = sum(state.get_silence(g) < DRAIN_SILENCE_SECONDS for g in state.get_members())
    return heard_count < state.settings.min_replicas and not state.change.causes


def has_readers(state: JobState) -> bool:
    """Return whether an export or a learner still needs chunks."""
    return bool(state.readers.list_responsive_leases(state.now)) or any(
        g.is_learner
        and state.is_responsive(g)
        and not (g.is_hung or g.run.has_reached_end or state.is_at_head(g))
        for g in state.configured_groups
    )


def _find_first_expected_run(state: JobState) -> float:
    """Return the first run whose last step a launcher's running program has yet to obtain."""
    return min(
        (
            state.readers.expected_groups.get(group.id, math.inf)
            for group in state.configured_groups
            if needs_last_step(state, group)
            and not (group.has_reported and _has_last_step(state, group))
        ),
        default=math.inf,
    )


def _has_last_step(state: JobState, group: Group) -> bool:
    has_ended = group.departure.has_started or group.run.has_reached_end
    return has_ended or group.is_member or state.is_at_head(group)


def _is_stage_expected(state: JobState, group: Group) -> bool:
    """Return whether a launcher's program may still open a Replica for the current stage."""
    first_run = state.readers.expected_groups.get(group.id)
    if first_run is None or not needs_last_step(state, group):
        return False
    if state.is_in_earlier_stage(group):
        return first_run <= state.run_end.number or group.has_closed_earlier_stage
    return group.has_closed_earlier_stage and not _has_last_step(state, group)


def list_repeating_groups(state: JobState) -> list[Group]:
    """Return the unreleased groups whose close does not count toward the end of their run."""
    return [
        group
        for group in state.configured_groups
        if group.departure.has_started
        and group.has_reported
        and group.run.number == state.run_end.number
        and not (group.departure.has_ended or group.departure.is_drain or group.run.has_closed)
    ]


def _may_all_groups_close(state: JobState) -> bool:
    """Return whether a resumed run that has no step left may end by the closes of all groups."""
    groups = runs.list_open_groups(state)
    is_active = runs.has_steps_left(state, groups) or any(group.is_member for group in groups)
    return bool(groups) and not is_active and state.run_end.is_running


def _find_needed_sources(state: JobState, leaving: list[Group]) -> set[Group]:
    """Return the drained groups whose stripes the remaining groups have yet to replace."""
    groups = {
        group
        for group in leaving
        if group.departure.awaits_copies and state.is_responsive(group) and not group.is_hung
    }
    is_copying = (
        groups
        and state.commit is not None
        and state.run_end.is_running
        and any(other.is_member or other.is_learner for other in state.configured_groups)
        and copies.count_fewest_copies(state) < copies.get_target_copy_count(state)
    )
    return groups if is_copying else set()


def _is_restarting(state: JobState, group: Group) -> bool:
    """Return whether `group` returns at once, so that it need not wait for a slow store."""
    run, departure = group.run, group.departure
    is_commanded = departure.drain_connections or departure.is_command_repeated
    is_stopped = run.is_drained_by_signal or run.is_launcher_stopping or is_commanded
    return run.needs_restart and not (is_stopped or state.run_end.is_stop_pending)


def _may_skip_upload(state: JobState, leaving: list[Group]) -> bool:
    store = state.store
    if store.has_final_hold or not all(_is_restarting(state, group) for group in leaving):
        return False
    deadline = min(g.departure.leaving_since for g in leaving) + RESTART_UPLOAD_TIMEOUT_SECONDS
    return bool(store.view.error or store.upload_error) or state.has_reached(deadline)


def advance_departures(state: JobState) -> None:
    is_stalled = is_boundary_unreachable(state)
    draining = [group for group in state.groups if group.departure.is_drain]
    draining = [] if draining and is_proposal_written(state) else draining
    is_blocked = bool(draining) and _is_blocked_by_silence(state)
    for group in draining:
        if group.has_reported and (is_stalled or not group.is_member or is_blocked):
            start_leaving(state, group, LeaveCause.DRAIN)
    leaving = [g for g in state.groups if g.departure.has_started and not g.departure.has_ended]
    if not leaving:
        return
    can_continue = not is_stalled and any(
        group.session.final_step > state.saved_step for group in state.get_members()
    )
    if can_continue and state.change.causes:
        return  # The next epoch is about to start.
    is_stored = can_continue or not any(can_store_last_step(state, g) for g in leaving)
    if not is_stored and store_head(state):
        is_stored = _may_skip_upload(state, leaving) or upload_last_step(state)
    is_serving = not can_continue and has_readers(state)
    expected_run = math.inf if can_continue else _find_first_expected_run(state)
    waiting = {g.id for g in list_repeating_groups(state)} if _may_all_groups_close(state) else ()
    is_stage_expected = not can_continue and any(
        _is_stage_expected(state, group) for group in state.configured_groups
    )
    sources = _find_needed_sources(state, leaving)
    for group in (each for each in leaving if each not in sources):
        is_expected = (group.run.number or 0) >= expected_run
        is_awaited = is_serving or group.id in waiting or is_expected
        # Replicas of earlier stages would wait for each other.
        if group.run.number == state.run_end.number and not state.is_in_earlier_stage(group):
            is_awaited |= is_stage_expected
        factor = RESTART_TIMEOUT_FACTOR if is_expected and not state.stages else 1
        timeout = factor * state.settings.close_timeout
        timeout = min(timeout if is_stored else math.inf, LAST_CHECKPOINT_TIMEOUT_SECONDS)
        is_needed = state.is_at_head(group) and is_awaited and not group.departure.is_drain
        is_needed |= not is_stored and can_store_last_step(state, group)
        if not is_needed or state.has_reached(group.departure.leaving_since + timeout):
            release_group(state, group)
