"""The operator's resizes and rollbacks. Each is one epoch, and is confirmed by a saved step.

Before its epoch, an operation exists only in this term's memory, so a new term cancels it.
"""

from msgspec.structs import replace

from epochfence.protocol.limits import MAX_JOB_GROUP_COUNT, find_size_error
from epochfence.protocol.records import JobRecord, RestorePoint
from epochfence.protocol.schedule import MAX_BATCH_COUNT
from epochfence.protocol.service_messages import CommandResult, Resize, RollBackJob
from epochfence.protocol.status import LeaveCause
from epochfence.quorum.admission.sessions import close_session
from epochfence.quorum.effects import Close
from epochfence.quorum.epochs.quorums import find_missing_confirmation
from epochfence.quorum.epochs.removal import send_exclusion
from epochfence.quorum.epochs.resizing import (
    find_growth_error,
    find_missing_resize_quorum,
    is_surplus_needed,
)
from epochfence.quorum.formatting import format_groups
from epochfence.quorum.lifecycle import departures, runs
from epochfence.quorum.replication import checkpoints, transfers
from epochfence.quorum.state import JobState
from epochfence.quorum.state.epoch_change import Proposal
from epochfence.quorum.state.group import Role
from epochfence.quorum.state.operation import EXPORT_SILENCE_SECONDS, JobOperation, OperationPhase

RUN_ENDED_REASON = "the run has ended or is ending; start the job with a later final step first"
QUORUM_TIMEOUT_SECONDS = 10.0
MISSING_DATA_SECONDS = 10.0
SYNC_TIMEOUT_SECONDS = 3.0
"""The members save no step while a resize's proposal waits for its syncs."""


def _find_point(state: JobState, step: int) -> RestorePoint | None:
    if state.operation and (point := state.operation.uploaded_point):
        return point
    return next((point for point in state.restore_points.points if point.step == step), None)


def _find_parent_job(state: JobState, command: RollBackJob) -> JobRecord | None:
    """Between a forced recovery and its first epoch, both the old and the new id are valid."""
    assert state.epoch is not None and state.job is not None
    return next((j for j in (state.epoch.job, state.job) if j.full_id == command.job_id), None)


def _is_in_effect(state: JobState, command: Resize | RollBackJob) -> bool:
    """Return whether the current epoch has the result, as when a command is sent again."""
    assert state.epoch is not None
    job = state.epoch.job
    if isinstance(command, Resize):
        return (job.group_count, job.min_replicas) == (command.group_count, command.min_replicas)
    if job.fork is None or job.parent_id is None:
        return False
    return command == RollBackJob(job.parent_id, job.fork.step, job.fork.skipped_batches)


def _find_error(state: JobState, command: Resize | RollBackJob) -> str | None:
    assert state.job is not None
    if not state.run_end.is_running:
        return RUN_ENDED_REASON
    if isinstance(command, Resize):
        if 1 <= command.min_replicas <= command.group_count <= MAX_JOB_GROUP_COUNT:
            size_error = find_size_error(command.group_count, len(state.job.layouts))
            return size_error or find_growth_error(state, command)
        return (
            f"groups={command.group_count} and min_replicas={command.min_replicas} violate "
            f"1 <= min_replicas <= groups <= {MAX_JOB_GROUP_COUNT}"
        )
    if _find_parent_job(state, command) is None:
        return f"the service runs job {state.job.full_id}, not {command.job_id}"
    if not 0 <= command.skipped_batches[0] <= command.skipped_batches[1] < MAX_BATCH_COUNT:
        return f"the skipped batches {command.skipped_batches} are not a range of batch indexes"
    if _find_point(state, command.step) is None:
        steps = ", ".join(str(point.step) for point in state.restore_points.points) or "none"
        return f"step {command.step} has no retained checkpoint; the retained steps are: {steps}"
    return None


def handle_command(state: JobState, connection: int, command: Resize | RollBackJob) -> None:
    running, error = state.operation, None
    if running and running.command == command:
        if running.connection is not None:
            state.add_effect(Close(running.connection))
        running.set_connection(connection)
    elif running and running.repeated_step is None:
        error = f"another operation is running: {running.command}"
    elif not state.is_recovered:
        error = f"the service is recovering: {state.recovery.reason}"
    elif state.commit is None:
        error = "the job has not saved step 0 yet"
    elif _is_in_effect(state, command):
        phase, step = OperationPhase.STARTED, state.saved_step
        state.set_operation(JobOperation(command, connection, state.now, phase, repeated_step=step))
    elif not (error := _find_error(state, command)):
        exports = state.readers.leases if isinstance(command, RollBackJob) else ()
        heard_at = dict.fromkeys(exports, state.now)
        state.set_operation(JobOperation(command, connection, state.now, export_heard_at=heard_at))
        state.add_notice(f"the operator requests a {command}")
    if error:
        result = CommandResult(False, error, is_retryable=not state.is_recovered)
        state.send_reply(connection, result)
    elif running and running is not state.operation and running.connection is not None:
        text = f"a {command} was requested before a saved step confirmed the {running.command}"
        state.send_reply(running.connection, CommandResult(False, text))
    state.request_advance()


def handle_disconnect(state: JobState, connection: int) -> None:
    if (operation := state.operation) and operation.connection == connection:
        operation.set_connection(None)
        if operation.repeated_step is not None:
            state.set_operation(None)
        elif state.requested_resize or operation.waits_for_export(state.readers.leases):
            fail_operation(state, "the operator's command has ended")


def _end_operation(state: JobState, result: CommandResult) -> None:
    assert state.operation is not None
    state.add_notice(result.text)
    if state.operation.connection is not None:
        state.send_reply(state.operation.connection, result)
    state.set_operation(None)
    state.request_advance()


def _get_operation_proposal(state: JobState) -> Proposal | None:
    proposal = state.change.proposal
    return proposal if proposal and proposal.record.is_operation else None


def fail_operation(state: JobState, reason: str) -> None:
    assert state.operation is not None
    if _get_operation_proposal(state):
        state.change.drop_proposal()
    state.change.cancel_due_change()
    text = f"the {state.operation.command} was dropped"
    if str(state.operation.command) in state.change.causes:
        state.change.add_cause(text)
    _end_operation(state, CommandResult(False, f"{text}: {reason}"))


def _advance_resize(state: JobState, operation: JobOperation, command: Resize) -> None:
    missing, proposal = find_missing_resize_quorum(state, command), _get_operation_proposal(state)
    if proposal:
        if state.has_reached(proposal.proposed_at + SYNC_TIMEOUT_SECONDS) and (
            missing := find_missing_confirmation(
                state.create_quorum_view(), proposal.record.job, proposal.confirmers
            )
        ):
            fail_operation(state, missing)
    elif missing is None:
        operation.record_quorum(state.now)
    elif state.has_reached(operation.quorum_seen_at + QUORUM_TIMEOUT_SECONDS):
        fail_operation(state, missing)


def _list_unreadable_exports(state: JobState) -> set[int]:
    """Return the connections that export a head of which no group has all parts.

    An absent group may still return with those parts, so the export's own timeout applies then.
    """
    if state.head is None or checkpoints.get_head_holders(state):
        return set()
    heals = [group.heal for group in state.groups if group.heal.get_missing_data(state.now)]
    if not any(state.has_reached(heal.marker_changed_at + MISSING_DATA_SECONDS) for heal in heals):
        return set()
    if not state.get_responsive_ids().issuperset(range(state.settings.group_count)):
        return set()
    leases = state.readers.leases.items()
    return {c for c, lease in leases if lease is None or lease.snapshot == state.head.snapshot}


def _find_checkpoint_error(state: JobState) -> str | None:
    """The fork's checkpoint would wait for the same disk, which the job cannot replace."""
    write = state.checkpoints.write
    if not (write and checkpoints.is_write_late(state, write)):
        return None
    if not checkpoints.is_base_checkpoint_overdue(state):
        return None
    return (
        f"the checkpoint write of {format_groups(write.pending)} has taken over "
        f"{state.now - write.started_at:.0f} s; replace the disk or resize the job without its "
        "group, and repeat the command"
    )


def _start_rollback(state: JobState, operation: JobOperation, command: RollBackJob) -> None:
    assert state.job is not None
    if missing := find_missing_confirmation(
        state.create_quorum_view(), state.job, state.get_responsive_ids()
    ):
        if state.has_reached(operation.quorum_seen_at + QUORUM_TIMEOUT_SECONDS):
            fail_operation(state, f"its epoch could not start: {missing}")
        return
    if not runs.has_steps_left(state, runs.list_open_groups(state)):
        operation.record_quorum(state.now)
        return  # The programs either call `iter_steps` again, or end the run.
    if operation.remove_silent_exports(state.now).intersection(state.readers.leases):
        text = f"the {command} abandons an export that was silent for {EXPORT_SILENCE_SECONDS:g} s"
        state.add_notice(text, is_warning=True)
    if operation.remove_exports(_list_unreadable_exports(state)):
        text = f"the {command} does not wait for an export of a step that cannot be rebuilt"
        state.add_notice(text, is_warning=True)
    if operation.waits_for_export(state.readers.leases):
        operation.record_quorum(state.now)
        return
    if error := _find_checkpoint_error(state):
        fail_operation(state, error)
        return
    if (cause := str(command)) not in state.change.causes:
        state.change.add_cause(cause)
    state.change.drop_proposal()
    # If the load fails or the run ends during it, the head is left on the disks alone.
    if not departures.store_head(state):
        state.change.delay_until(state.now + 1)
        return
    point, parent_job = _find_point(state, command.step), _find_parent_job(state, command)
    assert point is not None and parent_job is not None
    state.add_incident("rollback", f"{cause} from saved step {state.saved_step}")
    transfers.abort_all_transfers(state, cause)
    for group in state.configured_groups:
        if group.is_learner and group.session.connection is not None:
            # A position that is in flight may name the restore point, which its heal has passed.
            state.add_effect(Close(group.session.connection))
            close_session(state, group)
    for group in state.get_members():
        group.leave_epoch(f"loads the checkpoint of step {point.step}", state.commit, Role.OUTSIDE)
        state.attempt.remove_group(group.id)
    state.attempt.start_step()
    state.change.discard_step()
    commit = replace(
        point.commit,
        run_number=state.run_end.number,
        stage_start_step=state.stage_start_step,
        stages=state.stages,
    )
    state.store.set_parent_write(state.checkpoints.last_write)
    state.history.begin_rollback(point, command.skipped_batches, parent_job.id_offset)
    state.history.amend_commit(commit)
    state.checkpoints.adopt_checkpoint(point.commit.checkpoint, needs_repair=True)
    operation.enter_phase(OperationPhase.LOADING)
    for group in state.groups:
        group.reset_heal()
        if group.is_learner:
            send_exclusion(state, group)


def _is_stage_repeated(state: JobState) -> bool:
    """Restarted programs end a run by closing an earlier stage, and then open their next one."""
    return any(group.has_closed_earlier_stage for group in state.configured_groups)


def _confirm_operation(state: JobState, operation: JobOperation) -> None:
    assert state.job is not None and state.commit is not None
    command, job, step = operation.command, state.job, state.saved_step
    first_epoch = job.resize_epoch if isinstance(command, Resize) else job.fork_epoch
    # A superseded service may lack a later operation, but saves no step.
    is_current = step != operation.repeated_step or state.commit.is_final
    if state.commit.epoch >= first_epoch and not state.history.unresolved_proposals:
        if not is_current:
            return
        text = f"the {command} is complete: job {job.full_id} has saved step {step}"
        _end_operation(state, CommandResult(True, text))
    elif state.run_end.has_ended and not _is_stage_repeated(state):
        text = f"the run ended before a saved step confirmed the {command}"
        _end_operation(state, CommandResult(False, text))


def _release_surplus_groups(state: JobState) -> None:
    surplus = [group for group in state.groups[state.group_limit :] if group.is_learner]
    transfers.abort_transfers(state, surplus, "the group is outside the job's configuration")
    if not surplus:
        return
    is_needed = is_surplus_needed(state)
    assert state.job is not None
    leases = filter(None, state.readers.list_responsive_leases(state.now))
    has_earlier_export = any(lease.epoch < state.job.resize_epoch for lease in leases)
    if has_earlier_export or (is_needed and departures.has_readers(state)):
        return
    for group in surplus:
        # A service with a larger --groups keeps the groups that wait for a resize.
        is_removed = (
            group.removal_cause is LeaveCause.RESIZE
            or group.id >= state.waiting_group_limit
            or state.recovery.reports[group.id].was_member
            or state.recovery.reports[group.id].membership.has_participated
        )
        has_ended = state.run_end.has_run_ended(group.run.number)
        if (has_ended and departures.store_head(state)) or (is_removed and not is_needed):
            group.departure.request_drain()
            departures.start_leaving(
                state, group, LeaveCause.SURPLUS if is_needed else LeaveCause.RESIZE
            )


def advance_operation(state: JobState) -> None:
    _release_surplus_groups(state)
    if (operation := state.operation) is None or operation.phase is OperationPhase.LOADING:
        return
    command = operation.command
    if operation.phase is OperationPhase.STARTED:
        _confirm_operation(state, operation)
    elif error := _find_error(state, command):
        fail_operation(state, error)
    elif isinstance(command, Resize):
        _advance_resize(state, operation, command)
    else:
        _start_rollback(state, operation, command)
