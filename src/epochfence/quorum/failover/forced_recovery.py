"""The operator's command to continue without proof, and what that may abandon."""

from epochfence.protocol.records import RestorePoint
from epochfence.protocol.service_messages import CommandResult, Recover, RollBackJob
from epochfence.protocol.uploads import Upload
from epochfence.quorum import status
from epochfence.quorum.admission.initial_state import is_waiting_for_group_zero
from epochfence.quorum.epochs import adoption
from epochfence.quorum.epochs.quorums import find_missing_old_quorum
from epochfence.quorum.epochs.removal import require_epoch_change
from epochfence.quorum.failover import generations, recovery
from epochfence.quorum.failover.ancestry import find_lost_commit
from epochfence.quorum.state import JobState, format_groups
from epochfence.quorum.state.operation import JobOperation
from epochfence.quorum.store import coordinator, resume, resuming


def _has_lost_update(state: JobState) -> bool:
    if state.commit is None:
        stall = status.find_stall(state)
        return state.is_adopted_step_claimed and stall is not None and stall[0] == "missing_data"
    return adoption.is_fetch_stalled(state) or (
        state.is_adopted_step_claimed and state.attempt.is_adopted_step_irreproducible
    )


def _can_lower_minimum(state: JobState) -> bool:
    """Too few groups are left to confirm a resize, but enough for this service's options."""
    epoch = state.epoch if state.is_recovered else None
    return bool(epoch and generations.find_forced_size(state, epoch.job, is_recovered=True))


def _is_force_required_for_rollback(state: JobState) -> bool:
    """Return whether enough groups respond for a rollback, but too few disks can confirm it."""
    job, responsive = state.job, state.get_responsive_ids()
    if job is None or state.history.rollback or not state.restore_points.points:
        return False
    has_minimum = sum(group < job.group_count for group in responsive) >= job.min_replicas
    return (
        has_minimum
        and find_missing_old_quorum(state.create_quorum_view(), job, responsive) is not None
    )


def _describe_risk(state: JobState) -> str:
    if not state.is_recovered and (
        upload := resuming.find_replacing_upload(state, recovery.read_disk_history(state))
    ):
        return resume.describe_risk(state, upload)
    if state.is_recovered and _has_lost_update(state):
        origin = f"saved step {state.saved_step}" if state.commit else "a new initial state"
        return (
            f"The job continues from {origin}, and abandons step "
            f"{state.saved_step + 1}, which may have been saved."
        )
    epoch, commit = state.epoch, state.commit
    if not state.is_recovered:
        epoch = recovery.find_newest_epoch(state, is_forced=True)
        commit = recovery.find_newest_commit(state, epoch) if epoch else None
    absent = [
        group.id
        for group in state.groups
        if not state.is_responsive(group) or status.is_reconnecting(state, group)
    ]
    if epoch:
        reports = state.recovery.get_latest_reports().items()
        empty = {g for g, report in reports if not report.membership.has_participated}
        absent = list({*absent, *empty.intersection(range(epoch.job.group_count))})
        if not state.is_recovered:
            ahead = {g for g, report in reports if find_lost_commit(report, epoch)}
            absent = list({*absent, *ahead})
    if epoch is None:
        holders = format_groups(absent) if absent else "groups outside this service's --groups"
        return f"A new job starts at step 0, and abandons any job on the disks of {holders}."
    disks = f"the current or former disks of {format_groups(absent)}"
    disks = disks if absent else "disks that no running group uses"
    position = f"saved step {commit.value.step}" if commit else "its initial state"
    if size := generations.find_forced_size(state, epoch.job, is_recovered=state.is_recovered):
        position += f" with min_replicas={size.min_replicas} and groups={size.group_count}"
    return (
        f"Job {epoch.job.full_id} continues from epoch {epoch.number} and {position}, and may "
        f"abandon any later saved step on {disks}. It gets a new id."
    )


def _start_new_job(state: JobState) -> CommandResult:
    """Discards nothing: the job gets a new id, so it refuses a disk with any earlier history."""
    if state.is_recovered or not recovery.is_empty_disk(state):
        return CommandResult(False, "no new job was started: the service or a group has a job")
    group_count = sum(group.has_reported for group in state.groups)
    if group_count < (min_replicas := state.settings.min_replicas):
        text = f"{group_count} groups have reported, below min_replicas={min_replicas}"
        return CommandResult(False, f"no new job was started: {text}")
    state.recovery.allow_new_job()
    state.add_notice(text := f"starting a new job with {group_count} of {len(state.groups)} groups")
    state.request_advance()
    return CommandResult(True, text)


def _start_without_group_zero(state: JobState, command: Recover, reason: str) -> CommandResult:
    risk = "Step 0 becomes another group's initial state, without any checkpoint of group 0."
    if not command.force or command.accepted_risk not in (None, risk):
        return CommandResult(False, reason, risk=risk)
    state.recovery.allow_any_initial_state()
    state.add_notice(f"the operator forces the start. {risk}")
    state.request_advance()
    return CommandResult(True, "starting without the initial state of group 0", risk=risk)


def _roll_back_to_upload(
    state: JobState, command: Recover, upload: Upload, reason: str
) -> CommandResult:
    """A rollback, unlike a new recovery, admits the surviving disks that have later steps."""
    assert state.epoch is not None
    risk = resume.describe_risk(state, upload)
    if steps := [str(p.step) for p in state.restore_points.points if p.step > upload.step]:
        risk += f" `epochfence rollback` may reach the later checkpoints of {', '.join(steps)}."
    if not command.force or command.accepted_risk not in (None, risk):
        return CommandResult(False, reason, risk=risk)
    state.recovery.waive_proof()
    state.add_incident("forced_recovery", risk, delays_step=False)
    state.add_notice(f"the operator forces the recovery. {risk}")
    generations.start_generation(state, was_recovered=True)
    coordinator.require_index_write(state)
    point = RestorePoint(upload.commit, upload.schedule, upload.epoch.holders, upload.time)
    rollback = RollBackJob(state.epoch.job.full_id, upload.step)
    state.set_operation(JobOperation(rollback, None, state.now, uploaded_point=point))
    state.request_advance()
    return CommandResult(True, f"continuing from the upload of step {upload.step}", risk=risk)


def handle_recover(state: JobState, command: Recover) -> CommandResult:
    if command.new_job:
        return _start_new_job(state)
    stall = status.find_stall(state)
    if stall and command.force and (text := resuming.require_recovery_for_later_upload(state)):
        return CommandResult(False, f"nothing was forced: {text}")
    if (
        stall
        and status.get_stall_kind(stall) == "below_minimum"
        and is_waiting_for_group_zero(state)
    ):
        return _start_without_group_zero(state, command, stall[1])
    has_lost_update = state.is_recovered and _has_lost_update(state)
    lowers_minimum = _can_lower_minimum(state)
    is_data_missing = stall is not None and stall[0] == "missing_data" and not has_lost_update
    allows_rollback = is_data_missing and _is_force_required_for_rollback(state)
    if is_data_missing and not allows_rollback and (upload := resume.find_fallback_upload(state)):
        assert stall is not None
        return _roll_back_to_upload(state, command, upload, stall[1])
    if stall is None or not (
        stall[0] in ("recovering", "unconfirmed_epoch")
        or has_lost_update
        or lowers_minimum
        or allows_rollback
    ):
        text = f"; the job is stalled for another reason: {stall[1]}" if stall else ""
        return CommandResult(stall is None, f"no recovery is pending{text}")
    if not state.recovery.reports:
        return CommandResult(False, "no group has reported, so there is no history to adopt")
    epoch = state.epoch if state.is_recovered else recovery.find_newest_epoch(state)
    if obstacle := coordinator.find_force_obstacle(state, epoch.job if epoch else None):
        return CommandResult(False, f"{stall[1]}; {obstacle}")
    risk = _describe_risk(state)
    if allows_rollback:
        risk += " While that step's data is missing, it also needs `epochfence rollback`."
    if not command.force:
        return CommandResult(False, stall[1], risk=risk)
    if command.accepted_risk not in (None, risk):
        text = f"nothing was forced, because the consequences have changed: {risk}"
        return CommandResult(False, text, risk=risk)
    state.recovery.waive_proof()
    state.add_incident("forced_recovery", risk, delays_step=False)
    state.add_notice(f"the operator forces the recovery. {risk}")
    if state.is_recovered:
        generations.start_generation(state, was_recovered=True)
        coordinator.require_index_write(state)
    if has_lost_update:
        state.history.adopt_step(None)
        require_epoch_change(state, f"the operator dropped step {state.saved_step + 1}")
    state.request_advance()
    return CommandResult(True, f"continuing without proof ({stall[1]})", risk=risk)
