"""Registered transfers. Each belongs to one epoch and ends with a durable record."""

from collections.abc import Iterable

from msgspec.structs import replace

from epochfence.protocol.records import NO_STEP, Directory, Snapshot, TransferFence, TransferRecord
from epochfence.protocol.schedule import (
    find_batch_position,
    list_quarantined_batches,
)
from epochfence.protocol.service_messages import (
    AbortTransfers,
    Follow,
    OpenTransfer,
    RequestSnapshot,
    SnapshotGrant,
    TransferFailed,
)
from epochfence.protocol.stripe_sources import OfferStripes, StripeOffer
from epochfence.quorum.replication import checkpoints
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.steps.warmup import plan_warmup
from epochfence.quorum.store.resume import locate_upload

SOURCE_UPDATE_SECONDS = 0.25
MAX_ANNOUNCEMENTS_PER_ADVANCE = 16
"""Each may have the addresses of all groups, and stays in memory until the advance has ended."""
RETRY_SECONDS = 0.1
LEASE_SECONDS = 60.0
LEGACY_ROLLBACK_REASON = "loads a restore point"
"""A log from before version 0.6.0 has this `reason` in place of `is_rollback`."""
SILENCE_TIMEOUTS = 4
"""Heartbeat timeouts before an abort. A copy delays the learner's heartbeats and blocks no step."""
MAX_STALLED_REPLAY_SECONDS = 15.0
"""A stalled job waits for a shorter replay, whatever a new copy would take."""
REPLAY_COPY_RATIO = 2
"""A replay is abandoned only if its remaining updates are this many times as large as the state."""


def is_below_minimum(state: JobState) -> bool:
    responsive_count = sum(map(state.is_responsive, state.get_members()))
    return responsive_count < state.settings.min_replicas


def handle_offers(state: JobState, message: OfferStripes) -> None:
    if state.readers.offers.record_offers(message, state.now) and _needs_disks(state):
        state.readers.record_new_source()
        state.request_advance()


def _needs_disks(state: JobState) -> bool:
    """Return whether the members may lack a snapshot, which they otherwise write from memory."""
    return state.history.rollback is not None or is_below_minimum(state)


def _list_needed_offers(state: JobState) -> tuple[StripeOffer, ...]:
    return state.list_offers() if _needs_disks(state) else ()


def _log_abort(state: JobState, transfer: TransferRecord, reason: str) -> None:
    state.append_record(replace(transfer, state="aborted", reason=reason))
    state.count_events(Counter.TRANSFERS_ABORTED)
    if not transfer.transfer_id.startswith(_get_id_prefix(state)):
        state.recovery.evidence.record_transfer_end(transfer.transfer_id)


def restore_transfers(state: JobState, records: Iterable[TransferRecord]) -> None:
    """Register the transfers that are open in the log, which may be old."""
    for transfer in {record.transfer_id: record for record in records}.values():
        if transfer.state != "open":
            state.recovery.evidence.record_transfer_end(transfer.transfer_id)
        elif transfer.is_rollback or transfer.reason == LEGACY_ROLLBACK_REASON:
            _log_abort(state, transfer, "the service restarted during the rollback")
        else:
            state.add_groups(transfer.group + 1)
            state.groups[transfer.group].heal.restore_transfer(transfer, state.now)


def abort_transfers(state: JobState, groups: Iterable[Group], reason: str) -> None:
    transfer_ids = []
    for group in groups:
        if transfer := group.heal.take_transfer():
            transfer_ids.append(transfer.transfer_id)
            _log_abort(state, transfer, reason)
            state.add_notice(f"transfer {transfer.transfer_id} aborted: {reason}", group)
    if transfer_ids:
        # Every group may be a source.
        state.send_message(state.groups, AbortTransfers(tuple(transfer_ids), reason))
        state.request_advance()


def abort_all_transfers(state: JobState, reason: str) -> None:
    abort_transfers(state, state.groups, reason)


def abort_unknown_transfers(state: JobState) -> None:
    """Call this before an epoch starts. No service can tell whether its log is complete."""
    if state.epoch and state.epoch.term == state.term:
        return
    state.append_record(TransferFence(state.term))
    if state.epoch:
        state.add_notice(
            f"any remaining transfers from before term {state.term.counter} are aborted"
        )


def end_heal(state: JobState, group: Group, reason: str) -> None:
    abort_transfers(state, [group], reason)
    group.reset_heal()


def complete_transfer(state: JobState, group: Group) -> None:
    if transfer := group.heal.take_transfer():
        state.append_record(replace(transfer, state="completed"))
        state.count_events(Counter.TRANSFERS_COMPLETED)


def _is_unlogged(state: JobState, group: Group, transfer: TransferRecord) -> bool:
    """Return whether an earlier term logged `transfer` on a disk, or part of one, that is lost."""
    return not (
        (group.heal.transfer and group.heal.transfer.transfer_id == transfer.transfer_id)
        or transfer.transfer_id.startswith(_get_id_prefix(state))
        or transfer.transfer_id in state.recovery.evidence.ended_transfer_ids
    )


def end_reported_transfer(state: JobState, group: Group, reported: TransferRecord | None) -> None:
    """Log the end of a transfer that only its learner knows, and that cannot continue."""
    if reported and _is_unlogged(state, group, reported):
        _log_abort(state, reported, reported.reason or "the service restarted without its record")


def _is_available(state: JobState, transfer: TransferRecord) -> bool:
    """Return whether the job's log continues the snapshot of `transfer`."""
    assert state.job is not None
    snapshot = transfer.snapshot
    if transfer.epoch < state.job.fork_epoch or transfer.is_rollback or state.history.rollback:
        return False
    # A recovery may have only adopted the step that an earlier term had saved.
    if state.head is None or snapshot.step > state.head.step:
        return False
    retained_steps = state.checkpoints.retention.checkpoint_steps
    return snapshot.step in retained_steps or snapshot.step > max(retained_steps, default=NO_STEP)


def resume_transfer(state: JobState, group: Group, reported: TransferRecord | None) -> None:
    """Reconcile the registered transfer of `group` with the one in its report."""
    heal = group.heal
    if heal.transfer != reported:
        abort_transfers(state, [group], "the learner restarted or missed the transfer's start")
    elif state.head is None:
        abort_transfers(state, [group], "the initial state is chosen again")
    heal.record_report(state.now)
    if reported is None:
        return
    upload = state.store.resumed_upload
    is_obsolete = upload is not None and reported.snapshot != upload.snapshot
    if heal.snapshot is None and not is_obsolete and _is_available(state, reported):
        heal.retain_snapshot(reported.snapshot)
        heal.renew_lease(state.now)
        is_current = reported.state == "open" and reported.epoch == state.epoch_number
        if is_current and state.commit and _is_unlogged(state, group, reported):
            heal.open_transfer(reported, state.now)
            state.append_record(reported)
    end_reported_transfer(state, group, reported)
    if heal.transfer and state.head:
        heal.renew_lease(state.now)
        state.send_message([group], Follow(state.head))
    else:
        reason = "the transfer ended while the learner was disconnected"
        state.send_message([group], AbortTransfers((reported.transfer_id,), reason))


def handle_failure(state: JobState, group: Group, message: TransferFailed) -> None:
    heal = group.heal
    if heal.transfer is None or heal.transfer.transfer_id != message.transfer_id:
        state.count_events(Counter.STALE_MESSAGES)
        return
    abort_transfers(state, [group], message.reason)
    heal.fail_snapshot(state.now + RETRY_SECONDS)


def _get_id_prefix(state: JobState) -> str:
    return f"{state.term.counter}-{state.term.service_id & 0xFFFF:04x}-"


def _open_transfer(state: JobState, group: Group, snapshot: Snapshot, holders: list[Group]) -> None:
    sources = tuple(holder.id for holder in holders if holder is not group)
    transfer = TransferRecord(
        f"{_get_id_prefix(state)}{state.readers.allocate_transfer_number()}",
        state.epoch_number,
        group.id,
        snapshot,
        state.recovery.evidence.interner.intern_value(sources),
        is_rollback=state.history.rollback is not None,
    )
    group.heal.open_transfer(transfer, state.now)
    state.append_record(transfer)
    state.count_events(Counter.TRANSFERS_OPENED)
    state.add_notice(f"transfer {transfer.transfer_id} opened on step {snapshot.step}", group)


def _list_source_changes(known: Directory, directory: Directory, learner: int) -> Directory:
    changes = {g: addresses for g, addresses in directory.items() if known.get(g) is not addresses}
    changes |= dict.fromkeys(known.keys() - directory.keys(), ())
    changes.pop(learner, None)
    return changes


def _announce_transfer(state: JobState, group: Group, directory: Directory) -> None:
    """Send only the changes of `directory`, since each epoch opens every transfer again."""
    heal = group.heal
    assert heal.transfer is not None and state.job is not None and state.head is not None
    min_final_step = state.get_min_final_step(group)
    known_sources = heal.exchange_sources(group.session.report, directory)
    heal.record_announcement(state.readers.directory_version, min_final_step, state.now)
    reports = map(state.recovery.reports.get, heal.transfer.sources)
    environment = next((report.environment for report in reports if report), {})
    recorded_job = state.epoch.job if state.epoch else state.job
    message = OpenTransfer(
        heal.transfer,
        state.job.job_id,
        _list_source_changes(known_sources or {}, directory, group.id),
        state.head,
        state.checkpoints.complete,
        environment,
        plan_warmup(state),
        state.declarations.gradient_layouts,
        id_number=state.job.id_number,
        recorded_id=(recorded_job.generation, recorded_job.id_number),
        upload=locate_upload(state, group, heal.transfer.snapshot),
        min_final_step=min_final_step,
        offers=_list_needed_offers(state),
        is_incremental=known_sources is not None,
    )
    state.send_message([group], message)


def _is_announcement_outdated(state: JobState, group: Group) -> bool:
    """Return whether the sources have changed, or the learner's loop waits for a dropped step."""
    if group.heal.directory_version != state.readers.directory_version:
        return True
    return group.heal.min_final_step > max(state.get_min_final_step(group), state.saved_step)


def _needs_transfer(state: JobState, group: Group) -> bool:
    if not (group.is_learner and group.position and state.is_responsive(group)):
        return False
    if group.run.has_reached_end or group.id >= state.group_limit:
        return False
    if state.is_in_new_stage(group) and not 0 <= group.session.final_step <= state.saved_step:
        return False  # Its `apply_update` may not fit the steps that the current stage still saves.
    if state.is_at_head(group):
        # A learner that the job may leave behind follows the commits. One whose admission is
        # imminent does not. Only a transfer tells a learner that its final step is saved.
        is_job_running = state.commit is not None and not state.change.causes
        if not is_job_running and state.has_step_left(group):
            return False
    if not state.has_reached(group.heal.retry_at):
        return False
    # After a link has failed, the next step may need this group in place of a member.
    may_be_needed = state.suspicion.links.failure_count > 0 and not state.is_at_head(group)
    return group.failures.is_eligible(state.now) or may_be_needed or is_below_minimum(state)


def _is_silent(state: JobState, group: Group) -> bool:
    """A learner whose heal advances is alive, even if the heartbeats of one rank are late."""
    silence = min(state.get_silence(group), state.now - group.heal.marker_changed_at)
    return silence > SILENCE_TIMEOUTS * state.settings.heartbeat_timeout


def _is_copy_faster(state: JobState, group: Group) -> bool:
    """Return whether a stalled job gets the learner `group` much sooner by a copy of the head."""
    assert state.head is not None
    heal, table = group.heal, state.checkpoints
    if not (update_seconds := heal.get_mean_update_seconds()) or not heal.progress_marker[0]:
        return False
    lag_steps = state.saved_step - heal.progress_marker[1]
    return (
        lag_steps * update_seconds > MAX_STALLED_REPLAY_SECONDS
        and state.head.snapshot not in (heal.snapshot, heal.failed_snapshot)
        and state.commit is not None
        and not state.history.rollback
        and is_below_minimum(state)
        and lag_steps * checkpoints.get_update_bytes(state) > REPLAY_COPY_RATIO * table.shard_bytes
        and bool(checkpoints.get_head_holders(state))
    )


def _announce_transfers(state: JobState, learners: list[Group]) -> None:
    if len(learners) > MAX_ANNOUNCEMENTS_PER_ADVANCE:
        learners = sorted(learners, key=lambda group: group.heal.announced_at)
        state.request_advance()
    if not learners:
        return
    reported = [group for group in state.groups if group.has_reported]
    directory, holders = state.get_directory(reported), checkpoints.get_head_holders(state)
    for group in learners[:MAX_ANNOUNCEMENTS_PER_ADVANCE]:
        if group.heal.transfer is None:
            snapshot = group.heal.snapshot or checkpoints.select_snapshot(state, group)
            _open_transfer(state, group, snapshot, holders or reported)
        _announce_transfer(state, group, directory)


def advance_transfers(state: JobState) -> None:
    if state.head is None:
        return
    due_learners = []
    for group in state.groups:  # A cancelled growth leaves heals beyond `group_limit` to expire.
        if group.is_member:
            continue
        heal = group.heal
        if heal.transfer is None:
            if _needs_transfer(state, group):
                due_learners.append(group)
            elif heal.snapshot and state.now - heal.progressed_at > LEASE_SECONDS:
                heal.retain_snapshot(None)
        elif _is_silent(state, group):
            abort_transfers(state, [group], "the learner is silent")
        elif state.now - heal.progressed_at > LEASE_SECONDS and group.position:
            abort_transfers(state, [group], f"no progress for {LEASE_SECONDS:g} s")
            heal.retain_snapshot(None)
        elif _is_copy_faster(state, group):
            abort_transfers(state, [group], "the stalled job needs a copy of its last step")
            heal.retain_snapshot(None)
        elif _is_announcement_outdated(state, group) and state.has_reached(
            heal.announced_at + SOURCE_UPDATE_SECONDS
        ):
            due_learners.append(group)
    _announce_transfers(state, due_learners)
    if None in state.readers.leases.values():
        renew_leases(state)


def handle_lease_request(state: JobState, connection: int, request: RequestSnapshot) -> None:
    step, interval = state.saved_step, request.interval_steps or 0
    if interval > 0 and (step <= 0 or step % interval or step == request.exported_step):
        state.readers.schedule_lease(connection, interval)
    else:
        state.readers.request_lease(connection)
        state.request_advance()


def start_scheduled_leases(state: JobState) -> None:
    """Call this at each commit, since another may follow before the next advance."""
    scheduled, step = state.readers.scheduled_leases, state.saved_step
    if step > 0 and (due := [c for c, interval in scheduled.items() if step % interval == 0]):
        for connection in due:
            state.readers.request_lease(connection)
        renew_leases(state)


def renew_leases(state: JobState) -> None:
    """Grant each export connection its snapshot in the current epoch."""
    if not (state.commit and state.epoch and state.job) or state.history.rollback:
        return
    if not state.is_recovered:  # The head is provisional.
        return
    for connection, lease in state.readers.leases.items():
        if lease is None:
            # During a resume, no group holds the head yet, and no disk may have its chunks.
            is_stored = state.checkpoints.newest == state.commit.value.snapshot
            needs_write = checkpoints.get_head_holders(state) or not is_stored
            if not checkpoints.start_checkpoint(state) and needs_write:
                continue
            schedule = state.schedule
            position = find_batch_position(schedule, state.saved_step + 1)
            lease = SnapshotGrant(
                state.job.job_id,
                state.epoch_number,
                state.commit.value.snapshot,
                position.consumed_count,
                sources={},
                quarantined_batch_indexes=list_quarantined_batches(schedule),
                pending_batch_indexes=position.pending_batch_indexes,
                skipped_batches=position.skipped_batches,
                inputs=state.epoch.job.inputs,
                id_number=state.job.id_number,
            )
            state.readers.grant_lease(connection, lease, state.checkpoints.last_write)
            state.readers.record_liveness(connection, state.now)
        sources = state.get_directory(group for group in state.groups if group.has_reported)
        offers = _list_needed_offers(state)
        grant = replace(lease, epoch=state.epoch_number, sources=sources, offers=offers)
        state.send_reply(connection, grant, is_last=False)
