"""The status and the stall reason, derived from the service's state."""

from collections.abc import Collection
from datetime import UTC, datetime
from typing import Literal

from epochfence.protocol.batch_counts import get_batch_count
from epochfence.protocol.inputs import LAYOUT_PREFIX
from epochfence.protocol.limits import MAX_STATUS_SOURCE_COUNT
from epochfence.protocol.records import HealProgress, RestorePoint
from epochfence.protocol.schedule import (
    count_batches_before,
    count_contributors,
    find_batch_position,
)
from epochfence.protocol.status import (
    LARGE_PACKETS_REASON,
    STARTING_REASON,
    CheckpointStatus,
    EpochStatus,
    GroupState,
    GroupStatus,
    LeaveCause,
    StallKind,
    Status,
    TransferStatus,
)
from epochfence.quorum.admission.compression import suggest_compression
from epochfence.quorum.admission.initial_state import find_awaited_groups, is_waiting_for_group_zero
from epochfence.quorum.admission.sessions import MAX_STALE_REPORTS, count_proof_groups
from epochfence.quorum.epochs import adoption, membership
from epochfence.quorum.epochs.domains import suggest_domains
from epochfence.quorum.epochs.quorums import FORCE_COMMAND, find_missing_confirmation
from epochfence.quorum.epochs.resizing import (
    find_missing_resize_quorum,
    is_shrink_unfinished,
    list_earlier_group_counts,
)
from epochfence.quorum.failover.generations import find_forced_size
from epochfence.quorum.failures.links import HEAL_TIMEOUT_SECONDS
from epochfence.quorum.lifecycle.runs import get_run_number, has_active_session
from epochfence.quorum.replication import copies
from epochfence.quorum.replication.checkpoints import get_head_holders, lacks_base_checkpoint
from epochfence.quorum.state import Group, JobState, format_groups
from epochfence.quorum.state.group import Role
from epochfence.quorum.state.heal import RECONNECT_SECONDS
from epochfence.quorum.state.operation import JobOperation
from epochfence.quorum.steps.audit import find_audit_failure
from epochfence.quorum.steps.quarantine import describe_blocking_batch
from epochfence.quorum.steps.speeds import describe_stragglers
from epochfence.quorum.store.coordinator import create_upload_status
from epochfence.quorum.store.index import FORCE_WITHOUT_STORE, describe_request
from epochfence.quorum.store.resume import find_fallback_upload
from epochfence.quorum.store.witness import describe_missing_write

REPORT_DELAY_SECONDS = 2.0
OVERDUE_STEP_COUNT = 3
REPEATED_FAILURE_COUNT = 3

Stall = tuple[StallKind | Literal["starting"], str]
"""This is a kind and a reason. The status reports `starting` as `below_minimum`."""


def get_stall_kind(stall: Stall) -> StallKind:
    return "below_minimum" if stall[0] == "starting" else stall[0]


def _is_finished(state: JobState) -> bool:
    """Return whether the run has ended, and no connected group waits for a later one."""
    if state.commit is None or not state.commit.is_final:
        return False
    number = state.commit.run_number
    run_numbers = (get_run_number(group) for group in state.groups if has_active_session(group))
    return all(each is not None and each <= number for each in run_numbers)


def _has_run_ended(state: JobState) -> bool:
    is_final = state.commit is not None and state.commit.is_final
    return is_final and all(group.session.connection is None for group in state.groups)


def is_run_over(state: JobState) -> bool:
    """Return whether the job has finished, or all its groups have left on request."""
    in_epoch = state.epoch.groups if state.epoch and state.is_recovered else ()
    has_left = any(state.groups[g].departure.has_started for g in in_epoch if g < len(state.groups))
    is_any_running = any(g.has_reported and not g.departure.has_started for g in state.groups)
    return _is_finished(state) or (has_left and not is_any_running)


def _describe_missing_data(state: JobState, learners: list[Group]) -> str | None:
    # In a cold start, the first groups miss the stripes of those that are still starting.
    if get_head_holders(state) or state.now - state.recovery.completed_at <= REPORT_DELAY_SECONDS:
        return None
    missing = next(filter(None, (g.heal.get_missing_data(state.now) for g in learners)), None)
    if silent_holders := [group.id for group in state.get_members() if group.has_reported]:
        idle_since = max((group.heal.marker_changed_at for group in learners), default=state.now)
        if missing or state.now - idle_since > REPORT_DELAY_SECONDS:
            return f"no group with the saved state responds ({format_groups(silent_holders)})"
        return None
    if state.commit is None:
        return missing and f"the initial state cannot be copied: {missing}"
    if missing and (upload := find_fallback_upload(state)):
        missing += f"; {FORCE_COMMAND} continues from the upload of step {upload.step}"
    return missing and f"saved step {state.saved_step} cannot be rebuilt: {missing}"


def is_reconnecting(state: JobState, group: Group) -> bool:
    """Return whether `group` keeps reporting, as if no answer to its reports arrived."""
    if state.now - group.session.reported_at >= RECONNECT_SECONDS:
        return False
    stale_count, _ = state.attempt.tally.stale_reports.get(group.id, (0, 0.0))
    return (stale_count if group.is_member else group.heal.report_count) >= MAX_STALE_REPORTS


def _is_heal_idle(state: JobState, group: Group) -> bool:
    since = group.heal.idle_since
    return since is not None and state.now - since > HEAL_TIMEOUT_SECONDS


def _describe_link_faults(reconnecting: set[int], idle: Collection[int] = ()) -> str:
    faults = [f"the sessions of {format_groups(reconnecting)} keep ending"] if reconnecting else []
    faults += [f"the heal of {format_groups(idle)} receives no data"] if idle else []
    return f"; {' and '.join(faults)}, {LARGE_PACKETS_REASON}" if faults else ""


def _describe_shortage(state: JobState, healthy: set[int], reconnecting: set[int]) -> Stall:
    if awaited := find_awaited_groups(state):
        reason = f"step 0 waits for the initial state of {format_groups(awaited)}"
        if is_waiting_for_group_zero(state):
            reason += (
                ", since no two known states are equal; start that group, name another with "
                f"initial_state_group=, or run {FORCE_COMMAND}"
            )
        return "below_minimum", reason
    learners = [g for g in state.configured_groups if g.is_learner and g.id not in healthy]
    learners = [group for group in learners if state.is_responsive(group) and not group.is_hung]
    learners = [group for group in learners if group.id not in reconnecting]
    faulty = {group.id for group in learners if find_audit_failure(state, group)}
    learners = [group for group in learners if group.id not in faulty]
    absent = set(range(state.settings.group_count)) - healthy - {group.id for group in learners}
    suffix = f"; waiting for {format_groups(absent)}" if absent else ""
    if text := _describe_missing_data(state, learners):
        if absent and state.commit is None and state.is_adopted_step_claimed:
            suffix += f", or for {FORCE_COMMAND}"
        return "missing_data", text + suffix + _describe_link_faults(reconnecting)
    if idle := {group.id for group in learners if _is_heal_idle(state, group)}:
        learners = [group for group in learners if group.id not in idle]
        suffix = f"; waiting for {format_groups(absent | idle)}"
    # A grace period covers the members that have yet to reconnect to a new term.
    returning = [g for g in state.get_members() if g.id in absent and state.get_silence(g) < 0]
    if len(healthy) + len(learners) + len(returning) >= state.settings.min_replicas:
        pending = format_groups(group.id for group in (*learners, *returning))
        return "starting", f"{STARTING_REASON} {pending}"
    job = state.epoch.job if state.epoch and state.recovery.is_forced else None
    if job and job.resize_epoch and (size := find_forced_size(state, job, is_recovered=True)):
        suffix += f", or for a second {FORCE_COMMAND}, which sets min_replicas={size.min_replicas}"
    if faulty:
        suffix += f"; {format_groups(faulty)} failed an audit; repair and restart those machines"
    if learners:
        suffix += f"; {format_groups(group.id for group in learners)} healing or starting"
    subject = "group is" if len(healthy) == 1 else "groups are"
    text = f"{len(healthy)} healthy {subject} below min_replicas={state.settings.min_replicas}"
    return "below_minimum", text + suffix + _describe_link_faults(reconnecting, idle)


def _is_step_overdue(state: JobState, members: list[Group]) -> bool:
    """Return whether the job is much slower than before, although no timeout is running."""
    step_seconds = state.history.get_step_seconds()
    if step_seconds is None:
        return False
    timeout = state.settings.progress_timeout
    # After a failure, the time before this epoch was spent on the same step.
    epoch_timeout = REPORT_DELAY_SECONDS if state.suspicion.failed_epoch_count else timeout
    history = state.history
    deadline = max(history.commit_times[-1] + timeout, history.epoch_started_at + epoch_timeout)
    is_overdue = state.now > deadline + OVERDUE_STEP_COUNT * step_seconds
    return is_overdue and not any(map(state.is_extended, members))


def _get_known_saved_step(state: JobState) -> int | None:
    """Return None while a later step than the service's last commit may be saved."""
    is_uncertain = state.adopted and not state.history.commit_times
    commit = state.history.logged_commit
    return commit.value.step if commit and state.is_recovered and not is_uncertain else None


def _count_saved_batches(state: JobState) -> int:
    """While the groups load a rollback's checkpoint, the parent's steps are still saved."""
    source, commit = state.history.revision or state.epoch, state.history.logged_commit
    return (
        count_batches_before(source.schedule, commit.value.step + 1 if commit else 1)
        if source
        else 0
    )


def _is_past_final_step(state: JobState, group: Group) -> bool:
    has_final_step = state.is_responsive(group) and group.session.final_step >= 0
    return has_final_step and not state.has_step_left(group)


def _describe_failed_links(state: JobState) -> str | None:
    suspicion, earliest = state.suspicion, state.now - 2 * REPORT_DELAY_SECONDS
    links = [link for link, since in suspicion.unreachable_since.items() if since < earliest]
    if suspicion.links.failure_count + bool(suspicion.unreachable_since) > 1:
        links += suspicion.links.failed_at
    if not links:
        return None
    groups = format_groups({group for link in links for group in link})
    return f"the all-reduce of step {state.saved_step + 1} fails on links between {groups}"


def _find_failure_loop(state: JobState) -> Stall | None:
    if text := _describe_failed_links(state):
        return "failed_links", text
    if (count := state.suspicion.failed_epoch_count) >= REPEATED_FAILURE_COUNT:
        text = f"step {state.saved_step + 1} has failed in {count} epochs"
        return "repeated_failures", f"{text}; in the last one, {state.suspicion.last_failure}"
    return None


def find_stall(state: JobState) -> Stall | None:
    """Return why no step can be saved, or None if the job can progress or has finished."""
    if not state.is_recovered:
        return "recovering", f"recovering: {state.recovery.reason}"
    members = state.get_members()
    if _is_finished(state) or (members and all(_is_past_final_step(state, g) for g in members)):
        return None
    stall = _find_epoch_stall(state, members)
    # These are the phases of each round of a loop, and none of them shows that the rounds fail.
    if stall is None or stall[0] in ("blocked", "starting"):
        return _find_failure_loop(state) or stall
    return stall


def _describe_unconfirmed_epoch(state: JobState, reconnecting: set[int]) -> str | None:
    if not (reconnecting or state.change.proposal):
        return None
    proposal, responsive = state.change.proposal, state.get_responsive_ids()
    if reconnecting and state.change.causes and state.job:
        # Each of their sessions may replace the proposal before it is REPORT_DELAY_SECONDS old.
        present = (responsive - reconnecting) | (proposal.confirmers if proposal else set())
        job = proposal.record.job if proposal else state.job
        if missing := find_missing_confirmation(state.create_quorum_view(), job, present):
            return f"the next epoch cannot start: {missing}{_describe_link_faults(reconnecting)}"
    if proposal is None or state.now - proposal.proposed_at <= REPORT_DELAY_SECONDS:
        return None
    present = membership.list_possible_confirmers(state, proposal)
    missing = find_missing_confirmation(state.create_quorum_view(), proposal.record.job, present)
    missing = describe_missing_write(state, proposal, missing)
    return f"epoch {proposal.record.number} cannot start: {missing}"


def _find_epoch_stall(state: JobState, members: list[Group]) -> Stall | None:
    if state.epoch and (text := describe_blocking_batch(state.schedule, state.saved_step + 1)):
        return "bad_batches", text
    healthy = {g.id for g in members if state.is_responsive(g)}
    # A dead member soon stops the all-reduce everywhere. A busy link only delays its heartbeats.
    if any(state.groups[group_id].session.heartbeat.is_receiving for group_id in healthy):
        healthy = {g.id for g in members if g.has_reported}
    healthy.update(group.id for group in membership.get_ready_learners(state))
    stale = state.attempt.tally.stale_reports
    repeating = (g for g in state.configured_groups if g.id in stale or not g.is_member)
    reconnecting = {g.id for g in repeating if is_reconnecting(state, g)}
    healthy -= reconnecting
    is_loading = state.history.rollback and not state.change.proposal
    if is_loading and len(state.get_responsive_ids()) >= state.settings.min_replicas:
        return "rolling_back", f"the groups load the checkpoint of step {state.saved_step}"
    if len(healthy) < state.settings.min_replicas:
        return _describe_shortage(state, healthy, reconnecting)
    if text := _describe_unconfirmed_epoch(state, reconnecting):
        return "unconfirmed_epoch", text
    if state.store.may_be_sealed and state.store.view.error:
        return (
            "unconfirmed_epoch",
            f"the witness may be sealed: {describe_request(state)}; or for {FORCE_WITHOUT_STORE}",
        )
    if state.attempt.stall:
        return state.attempt.stall
    step = state.saved_step + 1
    if adoption.is_fetch_stalled(state):
        text = f"step {step} may have been saved, but the epoch's groups lack parts of its update"
        if absent := set(range(state.settings.group_count)) - healthy:
            text += f"; waiting for {format_groups(absent)}, or for {FORCE_COMMAND}"
        elif state.is_adopted_step_claimed:
            text += f"; waiting for those parts, or for {FORCE_COMMAND}"
        return "missing_data", text
    write = state.checkpoints.write
    is_write_slow = write is not None and state.now - write.started_at > REPORT_DELAY_SECONDS
    if write and is_write_slow and lacks_base_checkpoint(state):
        writers = format_groups(write.pending)
        return "blocked", f"step {step} waits for the checkpoint writes of {writers}"
    blocking = [
        group.id
        for group in members
        if group.blocking_since and state.now - group.blocking_since > REPORT_DELAY_SECONDS
    ]
    if not blocking and _is_step_overdue(state, members):
        blocking = [
            g.id
            for g in members
            if not (state.is_waiting_for_commit(g) or g.id in state.attempt.tally.acknowledgers)
        ]
    return ("blocked", f"step {step} waits for {format_groups(blocking)}") if blocking else None


def _get_group_state(state: JobState, group: Group, contributors: set[int]) -> GroupState:
    is_staying = not (group.departure.has_started or group.departure.is_drain)
    if group.is_member and is_staying and not group.run.has_reached_end:  # Nearly all groups.
        if not state.is_responsive(group):
            return "silent"
        if group.id < state.settings.group_count:
            return "training" if group.id in contributors else "spare"
    conditions: tuple[tuple[object, GroupState], ...] = (
        (group.departure.has_started and not group.departure.is_drain, "finished"),
        (group.run.has_reached_end and not group.has_reported, "finished"),
        (group.session.connection is None and not group.is_member, "absent"),
        (not group.has_reported and not group.is_member, "starting"),
        (not state.is_responsive(group), "silent"),
        (group.departure.is_drain and group.role is not Role.HUNG, "draining"),
        (group.departure.is_drain and group.run.is_self_drained, "draining"),
        (group.id >= state.group_limit, "surplus"),
        (group.run.has_reached_end, "ready"),
        (group.is_member and group.id in contributors, "training"),
        (group.is_member, "spare"),
        (group.role is Role.LATE, "late"),
        (group.is_hung, "hung"),
        (group.heal.transfer, "healing"),
        (not group.failures.is_eligible(state.now), "backoff"),
        (state.is_at_head(group), "ready"),
    )
    return next((name for condition, name in conditions if condition), "starting")


def _create_transfer_status(
    group: Group, step_seconds: float | None, transfer_count: int
) -> TransferStatus:
    transfer, samples = group.heal.transfer, group.heal.rate_samples
    assert transfer is not None
    progress = group.session.heartbeat.heal_progress or HealProgress()
    rate = 0.0
    if samples and samples[-1][0] > samples[0][0]:
        rate = max(0, samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0])
    remaining_bytes = progress.total_bytes - progress.verified_bytes
    replay_seconds = group.position.replay_seconds if group.position else 0.0
    return TransferStatus(
        transfer.transfer_id,
        transfer.epoch,
        group.id,
        transfer.snapshot.step,
        transfer.sources[: MAX_STATUS_SOURCE_COUNT // transfer_count],
        progress,
        rate,
        remaining_bytes / rate if rate else None,
        group.heal.is_throttling or (step_seconds is not None and replay_seconds > step_seconds),
    )


def _describe_awaited_exports(state: JobState, operation: JobOperation) -> str:
    text = f"{operation.command}: waiting until a running export ends or is stopped"
    leases = filter(None, map(state.readers.leases.get, operation.export_heard_at))
    if steps := sorted({lease.snapshot.step for lease in leases}):
        text += f"; it reads step {', '.join(map(str, steps))}"
    if (group := state.readers.get_exporting_group(state.now)) is not None:
        text += f"; the launcher of group {group} writes the periodic exports"
    return text


def _describe_operation(state: JobState) -> str | None:
    if state.operation and state.operation.waits_for_export(state.readers.leases):
        return _describe_awaited_exports(state, state.operation)
    if (resize := state.requested_resize) is None:
        return str(state.operation.command) if state.operation else None
    absent = set(range(resize.group_count)) - state.get_responsive_ids()
    if resize.group_count - len(absent) < resize.min_replicas:
        return f"{resize}: waiting for {format_groups(absent)}"
    return f"{resize}: {find_missing_resize_quorum(state, resize) or 'waiting for a step boundary'}"


def _create_checkpoint_status(point: RestorePoint, copy_count: int) -> CheckpointStatus:
    time = datetime.fromtimestamp(point.time, UTC).isoformat(timespec="seconds")
    position = find_batch_position(point.schedule, point.step + 1)
    return CheckpointStatus(point.step, time, str(position), point.is_incomplete, copy_count)


def create_status(state: JobState) -> Status:
    epoch, commit = state.epoch, state.commit
    stall = find_stall(state)
    step_seconds, saved_step = state.history.get_step_seconds(), _get_known_saved_step(state)
    next_step = max(1, state.saved_step + 1)
    contributors = set(state.schedule.contributors if epoch else ())
    job = state.job or (epoch.job if epoch else None)
    slow_groups, group_limit = describe_stragglers(state), state.group_limit
    learners = [group for group in state.groups if group.heal.transfer]
    holders = copies.get_remaining_holders(state)
    return Status(
        job_id=job.full_id if job else None,
        term=state.term.counter,
        epoch=state.epoch_number,
        saved_step=saved_step,
        groups=epoch.groups if epoch else (),
        transfers=tuple(_create_transfer_status(g, step_seconds, len(learners)) for g in learners),
        stall_reason=stall[1] if stall else None,
        stall_kind=get_stall_kind(stall) if stall else None,
        is_starting=stall is not None and stall[0] == "starting",
        is_finished=_is_finished(state),
        has_run_ended=_has_run_ended(state),
        run_number=commit.run_number if commit else 0,
        ended_run_count=commit.run_number + commit.is_final if commit else 0,
        first_run_number=state.run_end.first_number if commit and state.is_recovered else None,
        group_count=state.settings.group_count,
        group_size=len(job.layouts) if job else 0,
        min_replicas=state.settings.min_replicas,
        contributor_count=count_contributors(state.schedule, next_step) if epoch else 0,
        batch_count=_count_saved_batches(state),
        checkpoint_step=state.checkpoints.complete.step if state.checkpoints.complete else None,
        step_seconds=step_seconds,
        uptime_seconds=state.now - state.started_at,
        saved_step_age_seconds=state.now - state.history.commit_times[-1]
        if state.history.commit_times
        else None,
        group_details=tuple(
            GroupStatus(
                group.id,
                _get_group_state(state, group, contributors),
                group.session.hello.address.host if group.session.hello else "",
                str(group.removal_cause),
                group.failures.count,
                group.steps.compute_seconds,
                group.steps.slowest_rank,
                group.steps.sync_seconds,
                warning=group.session.heartbeat.warning or slow_groups.get(group.id, ""),
                is_launcher_stopping=group.run.is_launcher_stopping,
                is_drain_confirmed=group.run.is_drain_confirmed,
                is_drained_by_signal=group.run.is_drained_by_signal,
                was_drained=group.removal_cause is LeaveCause.DRAIN,
            )
            for group in (*state.groups, *map(Group, range(len(state.groups), group_limit)))
            if group.id < group_limit or group.session.connection is not None
        ),
        recent_epochs=tuple(
            EpochStatus(e.number, e.schedule.first_step, len(e.groups), e.cause, state.now - time)
            for e, time in state.history.recent_epochs
        ),
        quarantined_batches=state.schedule.quarantined if epoch else (),
        exporting_group=state.readers.get_exporting_group(state.now),
        suggestions=(*suggest_domains(state), *suggest_compression(state, step_seconds)),
        retained_checkpoints=tuple(
            _create_checkpoint_status(point, copies.count_point_copies(state, point, holders))
            for point in state.restore_points.points
        ),
        holder_count=len(holders),
        copy_count=copies.count_saved_step_copies(state, holders),
        retention_candidate_step=point.step if (point := state.restore_points.candidate) else None,
        planned_contributor_count=get_batch_count(state.settings.batch_counts, 1)
        or state.settings.group_count,
        inputs={
            name: value
            for name, value in (job.inputs if job else {}).items()
            if not name.startswith(LAYOUT_PREFIX)
        },
        parent_job_id=job.parent_id if job else None,
        audit_interval=state.settings.audit_interval,
        batches_per_step=state.settings.batches_per_step,
        skipped_batches=state.schedule.skipped if epoch else (),
        is_surplus_needed=is_shrink_unfinished(state),
        group_limit=state.group_limit,
        earlier_group_counts=list_earlier_group_counts(job) if job else (),
        waiting_group_limit=max(state.waiting_group_limit, count_proof_groups(state)),
        operation=_describe_operation(state),
        upload=create_upload_status(state),
        last_step=state.store.last_step if saved_step is not None else None,
        counters={counter.value: count for counter, count in state.counters.items()},
    )
