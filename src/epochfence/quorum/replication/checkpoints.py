"""Checkpoints: when to write one, which one a learner copies, and what may be deleted."""

from epochfence.protocol.erasure_code import MIN_CODED_BYTES
from epochfence.protocol.records import NO_STEP, STRIPE_COPY_COUNT, Snapshot
from epochfence.protocol.service_messages import Retain, StorageFailed, WriteCheckpoint
from epochfence.quorum.epochs.domains import order_stripes
from epochfence.quorum.epochs.removal import require_epoch_change, suspend_storage
from epochfence.quorum.replication import restore_points
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.state.departure import DeparturePhase
from epochfence.quorum.state.storage import CheckpointWrite

LOG_SHARD_RATIO = 8
"""A checkpoint is due once the log is this many times the shard and at least MIN_LOG_BYTES."""
MIN_LOG_BYTES = 64 << 20
MIN_CHECKPOINT_STEPS = 8
MAX_REPLAY_SECONDS = 12.0
"""A checkpoint is also due before a cold start would fetch, or apply, the log for longer."""
NEGLIGIBLE_LOG_SHARD_RATIO = 1 / 3
"""A smaller log adds little to the copy of the checkpoint, however slow the links are."""
MIN_REPAIR_DELAY_SECONDS, MAX_REPAIR_DELAY_SECONDS = 0.5, 5.0
CHECKPOINT_BYTES_PER_SECOND = 1e9
STALLED_REPAIR_SECONDS = 3.0
"""Longer than the epoch change after a storage failure, which has its own repair."""
RETENTION_DELAY_SECONDS = 5.0
MAX_RETAINED_INTERVALS = 8
MIN_LEARNER_STEPS = 256
SLOW_CHECKPOINT_SECONDS = 30.0
SLOW_CHECKPOINT_FACTOR = 8
WRITE_DEADLINE_SECONDS = 60.0
MIN_WRITE_BYTES_PER_SECOND = 5e6
"""A write's deadline is WRITE_DEADLINE_SECONDS plus the time for a rank's stripe at this rate."""


def get_head_holders(state: JobState) -> list[Group]:
    """Return the responsive groups that have the head in memory."""
    return [
        group
        for group in state.groups
        if (group.is_member or state.is_at_head(group)) and state.is_responsive(group)
    ]


def list_possible_writers(state: JobState) -> list[Group]:
    return [group for group in get_head_holders(state) if group.id < state.settings.group_count]


def get_update_bytes(state: JobState) -> int:
    """Return at least 1. A service that starts during a stall receives no acknowledgement."""
    reports = filter(None, (group.session.report for group in state.groups))
    return state.checkpoints.update_bytes or max([1, *(each.update_bytes for each in reports)])


def _get_steps_per_shard(state: JobState) -> float:
    """Return the number of updates that are as large as one shard."""
    return min(
        state.checkpoints.shard_bytes / get_update_bytes(state),
        state.settings.checkpoint_interval,
    )


def _estimate_fetch_seconds(state: JobState) -> float:
    """Return an upper bound on the time in which a cold start fetches one update.

    Each of n holders lacks (n - 3) / n of it, or (n - 1) / n with the erasure code, and has
    received 2 (n - 1) / n of it within a step.
    """
    if state.epoch is None or (holder_count := len(state.epoch.holders)) <= STRIPE_COPY_COUNT:
        return 0.0
    is_coded = state.epoch.data_count > 1 and state.checkpoints.update_bytes >= MIN_CODED_BYTES
    copy_count = 1 if is_coded else STRIPE_COPY_COUNT
    step_seconds = state.history.get_step_seconds() or 0.0
    return step_seconds * (holder_count - copy_count) / (2 * (holder_count - 1))


def _get_checkpoint_interval(state: JobState) -> int:
    shard_bytes = state.checkpoints.shard_bytes
    update_bytes = max(1, state.checkpoints.update_bytes)
    log_bytes = max(LOG_SHARD_RATIO * shard_bytes, MIN_LOG_BYTES)
    by_size = max(MIN_CHECKPOINT_STEPS, log_bytes // update_bytes)
    limits: list[float] = [by_size, state.settings.checkpoint_interval]
    if fetch_seconds := _estimate_fetch_seconds(state):
        negligible_steps = NEGLIGIBLE_LOG_SHARD_RATIO * shard_bytes / update_bytes
        limits.append(max(negligible_steps, MAX_REPLAY_SECONDS / fetch_seconds))
    if state.checkpoints.apply_seconds:
        limits.append(MAX_REPLAY_SECONDS / state.checkpoints.apply_seconds)
    return max(1, int(min(limits)))


def _has_failed_holder(state: JobState) -> bool:
    """Return whether the epoch depends on a disk that recently failed, for example a full one."""
    holders = state.epoch.holders if state.epoch else ()
    # An epoch lists such disks only to reach its required number of copies.
    return len(holders) <= STRIPE_COPY_COUNT and any(
        state.now < state.groups[group].disk.retry_at for group in holders
    )


def is_short_of_space(state: JobState) -> bool:
    """Return whether too few members can store stripes without a full disk."""
    if (shortage := state.checkpoints.shortage) is None or state.epoch is None:
        return False
    other_count = sum(group.id not in shortage.groups for group in state.get_members())
    required_count = min(STRIPE_COPY_COUNT, state.settings.min_replicas)
    is_holder = not shortage.groups.isdisjoint(state.epoch.holders)
    # An epoch that began after the report has chosen such a disk over the other suspended ones.
    is_chosen = shortage.epoch < state.epoch_number and len(state.epoch.holders) <= required_count
    return is_holder and (other_count < required_count or is_chosen)


def _is_truncation_pending(state: JobState) -> bool:
    """Return whether the checkpoint that frees the full disks is complete."""
    shortage, complete = state.checkpoints.shortage, state.checkpoints.complete
    return shortage is not None and complete is not None and complete.step >= shortage.step


def is_freeing_space(state: JobState) -> bool:
    """Return whether steps must wait, since they would use the reserve before it frees the log."""
    is_requested = bool(state.checkpoints.write or _is_repair_useful(state))
    return is_requested and is_short_of_space(state) and not _is_truncation_pending(state)


def lacks_base_checkpoint(state: JobState) -> bool:
    """Return whether `apply_update` may have changed since the newest complete checkpoint.

    The next step must wait for another one, since no program could replay the whole log.
    """
    complete, commit = state.checkpoints.complete, state.commit
    if complete is None or commit is None:
        return False
    head_step = commit.value.step if commit.has_head_checkpoint else NO_STEP
    base_steps = (head_step, commit.stage_start_step, state.run_end.closed_step)
    return any(complete.step < step <= commit.value.step for step in base_steps)


def plan_repair(state: JobState, holders: tuple[int, ...], admitted: set[int]) -> None:
    """Decide whether the `holders` of the next epoch need a new checkpoint."""
    assert state.epoch is not None
    old, new = set(state.epoch.holders), set(holders)
    state.checkpoints.distrust_holders(admitted)
    if len(old) < min(STRIPE_COPY_COUNT, len(new)) or old - new or old & admitted:
        state.checkpoints.request_repair()


def _is_repair_useful(state: JobState) -> bool:
    """A repair adds no copy if each holder has all chunks, but it also ends a resize."""
    table, epoch = state.checkpoints, state.epoch
    return table.needs_repair and (
        epoch is None
        or bool(epoch.job.resize_epoch)
        or not table.full_holders.issuperset(epoch.holders)
    )


def _get_repair_delay(state: JobState) -> float:
    """Return for how long a repair waits for the first commit of its epoch and term.

    A write that starts at a commit has a whole step before the next save must copy its pins. The
    wait is about the write's duration, so it at most doubles the time with too few copies.
    """
    assert state.epoch is not None
    share = min(1, STRIPE_COPY_COUNT / len(state.epoch.holders))
    write_seconds = share * state.checkpoints.shard_bytes / CHECKPOINT_BYTES_PER_SECOND
    return min(MAX_REPAIR_DELAY_SECONDS, max(MIN_REPAIR_DELAY_SECONDS, write_seconds))


def _is_last_checkpoint_blocked(state: JobState) -> bool:
    """Return whether the members have left, and nothing else would let them write the head."""
    table, writers = state.checkpoints, list_possible_writers(state)
    if state.commit is None or state.get_members() or table.write or table.has_unused_reserve:
        return False
    has_working_disk = any(state.now >= group.disk.retry_at for group in writers)
    is_written = state.commit.value.snapshot in (table.complete, table.last_written)
    is_ending = state.run_end.has_ended or any(group.departure.has_started for group in writers)
    return is_ending and not (has_working_disk or is_written)


def handle_full_disk(state: JobState, group: Group, failure: StorageFailed) -> None:
    """Delete abandoned checkpoints, and one retained stripe per epoch if that is too little.

    No epoch follows a run's last checkpoint, so each of its writes that fails deletes one.
    """
    table, commit, epoch = state.checkpoints, state.commit, state.epoch
    if not failure.is_reserve_exhausted:
        table.record_unused_reserve()
    if commit is None or epoch is None or group.id not in epoch.holders or state.history.rollback:
        return
    shortage = table.record_full_disk(group.id, state.saved_step, epoch.number)
    if not is_short_of_space(state):
        return
    evictable_steps = set(_list_retained_steps(state, group.id)) - _list_used_steps(state)
    points = state.restore_points.points
    oldest = next((p for p in points if group.id in p.holders and p.step in evictable_steps), None)
    is_repeated = failure.is_reserve_exhausted and shortage.epoch < epoch.number
    is_rolling_back = state.is_rollback_pending or commit.epoch < epoch.job.fork_epoch
    is_blocking = failure.is_reserve_exhausted and _is_last_checkpoint_blocked(state)
    if (is_repeated or is_blocking) and oldest and not is_rolling_back:
        shortage.record_deletion(epoch.number)
        if is_blocking:
            table.record_unused_reserve()  # The deletion gives the next write its space.
        restore_points.evict_stripes(state, oldest, group, shortage.groups)
    _send_shortage(state)


def _send_shortage(state: JobState) -> None:
    """Permit all deletions that need no further commit, and direct the use of the reserves."""
    table, shortage = state.checkpoints, state.checkpoints.shortage
    assert shortage is not None and state.commit is not None and state.epoch is not None
    # Until a fork has saved a step, a fault returns the job to its parent's files.
    may_delete = state.commit.epoch >= state.epoch.job.fork_epoch
    steps = _list_retained_steps(state) if may_delete else ()
    floor = table.synced.step if may_delete and table.synced else NO_STEP
    members = state.get_members() or list_possible_writers(state)
    state.send_message((g for g in members if g.id not in shortage.groups), Retain(steps, floor))
    for group in (member for member in members if member.id in shortage.groups):
        steps = _list_retained_steps(state, group.id) if may_delete else ()
        retention = Retain(steps, floor, shortage.step, _is_truncation_pending(state))
        state.send_message([group], retention)


def start_checkpoint(state: JobState) -> bool:
    """Have the head written unless a write is running. Return whether it is or will be stored.

    One write at a time bounds the memory that the holders pin.
    """
    assert state.commit is not None and state.epoch is not None
    snapshot = state.commit.value.snapshot
    if state.checkpoints.write:
        return state.checkpoints.write.snapshot == snapshot
    if state.history.rollback or (
        state.checkpoints.complete == snapshot and not state.checkpoints.needs_repair
    ):
        return True
    candidates = list_possible_writers(state)
    writers = [group for group in candidates if state.now >= group.disk.retry_at]
    # Disks that are short of space keep it for the fork's checkpoint.
    precedes_rollback = state.is_rollback_pending and not state.checkpoints.shortage
    if not writers and (precedes_rollback or any(g.departure.has_started for g in candidates)):
        writers = candidates  # Their memory is about to be lost, and a disk may work again.
    if not state.change.causes:
        writers = [state.groups[group] for group in state.epoch.holders]
    if not writers or not all(group.has_reported for group in writers):
        return False
    holders = order_stripes(writers)
    is_intact = set(holders) == set(state.epoch.holders)
    _start_write(state, holders, is_intact=is_intact)
    return True


def _start_write(state: JobState, holders: tuple[int, ...], *, is_intact: bool) -> None:
    assert state.commit is not None and state.epoch is not None
    state.checkpoints.ledger.start_write(holders, state.epoch.holders, state.epoch.data_count)
    snapshot, writers = state.commit.value.snapshot, map(state.groups.__getitem__, holders)
    checkpoint_id = state.checkpoints.start_write(snapshot, holders, state.now, is_intact=is_intact)
    state.restore_points.set_candidate(restore_points.describe_head(state, holders))
    state.send_message(writers, WriteCheckpoint(checkpoint_id, snapshot, holders))


def store_fork_checkpoint(state: JobState, holders: tuple[int, ...]) -> bool:
    """Return whether the loaded restore point has all its copies, or else have them written.

    Its repair may be overdue, and once the fork has started, the job depends on it alone.
    """
    checkpoints = state.checkpoints
    if checkpoints.write:
        return False
    if len(checkpoints.writers) >= min(STRIPE_COPY_COUNT, len(holders)):
        return True
    _start_write(state, holders, is_intact=True)
    return False


def end_write(state: JobState, group: Group, *, is_written: bool) -> None:
    write = state.checkpoints.write
    if not is_written:
        state.restore_points.distrust_disk(group.id)
        state.checkpoints.distrust_holders({group.id})
    if not is_written and state.epoch and group.id in state.epoch.holders:
        state.checkpoints.record_failure(state.now)  # The disk may have lost earlier stripes too.
    if write is None or group.id not in write.pending:
        return
    write.end_part(group.id, state.now, is_written=is_written)
    if not is_written:
        state.checkpoints.request_repair()
    if not write.pending:
        state.checkpoints.finish_write()
        if write.is_intact:
            state.count_events(Counter.CHECKPOINTS)
            restore_points.add_candidate(state)
            if is_short_of_space(state):
                _send_shortage(state)
        state.request_advance()


def _is_checkpoint_due(state: JobState, log_length: int) -> bool:
    """One that would run at a scheduled export's step, and so delay that export, starts early."""
    interval = _get_checkpoint_interval(state)
    distances = (-state.saved_step % steps for steps in state.readers.scheduled_leases.values())
    return log_length >= interval or any(
        interval - log_length < distance and interval / 2 < distance <= 3 * interval / 4
        for distance in distances
    )


def _repair_stalled_job(state: JobState) -> None:
    """Store the head, which a failed disk may have left in memory alone, without an epoch."""
    table = state.checkpoints
    if table.write or table.shortage or state.commit is None or state.history.rollback:
        return
    if state.now >= table.failed_at + STALLED_REPAIR_SECONDS:
        writers = list_possible_writers(state)
        if any(state.now < group.disk.retry_at for group in writers):
            _start_write(state, order_stripes(writers), is_intact=False)


def _is_required_base_writer(state: JobState, group: Group) -> bool:
    """Return whether the next step needs a checkpoint on the disk of `group` in any epoch.

    A timeout would only repeat its write. A leaving group is no member, so a run can still end.
    """
    others = (writer for writer in list_possible_writers(state) if writer is not group)
    working_count = sum(state.now >= writer.disk.retry_at for writer in others)
    is_required = working_count < min(STRIPE_COPY_COUNT, state.settings.min_replicas)
    return group.is_member and is_required and lacks_base_checkpoint(state)


def _is_write_overdue(state: JobState, write: CheckpointWrite) -> bool:
    return write.majority_seconds is not None and state.now - write.started_at > max(
        SLOW_CHECKPOINT_SECONDS, SLOW_CHECKPOINT_FACTOR * write.majority_seconds
    )


def is_write_late(state: JobState, write: CheckpointWrite) -> bool:
    """Return whether `write` has exceeded its deadline, which depends only on its size."""
    stripe_bytes = min(1, STRIPE_COPY_COUNT / len(write.holders)) * state.checkpoints.shard_bytes
    deadline_seconds = WRITE_DEADLINE_SECONDS + stripe_bytes / MIN_WRITE_BYTES_PER_SECOND
    return state.now - write.started_at > deadline_seconds


def _is_next_step_blocked(state: JobState) -> bool:
    """A run's last checkpoint blocks no step, and a timeout would cost it copies."""
    has_step_left = any(g.session.final_step > state.saved_step for g in state.get_members())
    return has_step_left and lacks_base_checkpoint(state)


def is_base_checkpoint_overdue(state: JobState) -> bool:
    """Return whether the next commit waits, without a timeout, for a disk that may be hung."""
    if (write := state.checkpoints.write) is None or not _is_write_overdue(state, write):
        return False
    return any(_is_required_base_writer(state, state.groups[group]) for group in write.pending)


def _has_draining_group(state: JobState) -> bool:
    """Return whether the release of a drained group may wait for the end of the running write."""
    return any(group.departure.phase is DeparturePhase.DRAINING for group in state.groups)


def _end_overdue_writes(state: JobState, write: CheckpointWrite) -> None:
    elapsed = state.now - write.started_at
    holders = state.epoch.holders if state.epoch else ()
    # If all disks are equally slow, another write would only repeat this one.
    if (
        is_write_late(state, write)
        and (write.written_count or not set(holders).issubset(write.holders))
        and _is_next_step_blocked(state)
    ):
        write.use_first_writer_as_reference()
    is_overdue = _is_write_overdue(state, write)
    for group in [state.groups[group_id] for group_id in sorted(write.pending)]:
        if not group.is_member and not state.is_responsive(group):
            end_write(state, group, is_written=False)
        elif is_overdue and state.is_responsive(group):
            # After another holder's failure, only a new write restores its stripe.
            has_failure = state.checkpoints.failed_at <= state.now
            is_required = _is_required_base_writer(state, group)
            if is_required and not (has_failure or _has_draining_group(state)):
                continue
            suspend_storage(state, group, f"a checkpoint takes more than {elapsed:.0f} s")
            end_write(state, group, is_written=False)
            # The holders otherwise change after a commit, which waits for this checkpoint.
            is_replaceable = group.is_member and group.id in holders and not is_required
            if is_replaceable and _is_next_step_blocked(state):
                require_epoch_change(state, "the holders changed")


def advance_checkpoints(state: JobState) -> None:
    if write := state.checkpoints.write:
        _end_overdue_writes(state, write)
    if state.change.causes:
        _repair_stalled_job(state)
    # A pending truncation needs commits, so it cannot precede the checkpoint that they wait for.
    lacks_base = lacks_base_checkpoint(state)
    if (
        state.checkpoints.complete
        and state.commit
        and not state.change.causes
        and not state.checkpoints.write
        and (lacks_base or not (_is_truncation_pending(state) and is_short_of_space(state)))
    ):
        log_length = state.saved_step - state.checkpoints.complete.step
        # A repair's writes would delay the step that an epoch change or a recovery has held up.
        resumed_at = max(state.history.epoch_started_at, state.recovery.completed_at)
        is_repair_due = _is_repair_useful(state) and (
            (state.commit.epoch == state.epoch_number and bool(state.history.commit_times))
            or _has_failed_holder(state)
            or state.has_reached(resumed_at + _get_repair_delay(state))
        )
        if is_repair_due or lacks_base or _is_checkpoint_due(state, log_length):
            start_checkpoint(state)


def select_snapshot(state: JobState, learner: Group) -> Snapshot:
    """Return the snapshot for a new heal, and start its checkpoint if necessary."""
    assert state.head is not None and learner.position is not None
    newest = state.checkpoints.newest
    if newest is None or state.checkpoints.complete is None:
        return state.head.snapshot
    # The previous run's updates cannot be replayed if `apply_update` has changed since.
    has_head_checkpoint = state.commit is not None and state.commit.has_head_checkpoint
    if state.is_adopted_step_claimed and not get_head_holders(state):
        # The lost commit of a stage's first step may have been the first to name this checkpoint.
        has_head_checkpoint |= state.stage_start_step == state.saved_step
    if has_head_checkpoint and learner.heal.failed_snapshot != state.head.snapshot:
        return state.head.snapshot
    # Silent members are not removed if too few groups would remain.
    responsive_count = sum(map(state.is_responsive, state.get_members()))
    is_stalled = state.change.causes or responsive_count < state.settings.min_replicas
    # A stalled job writes no newer snapshot to replace one whose copies in memory are corrupt.
    has_head_failed = is_stalled and learner.heal.failed_snapshot == state.head.snapshot
    if learner.heal.failed_snapshot == state.checkpoints.complete and not get_head_holders(state):
        # A job that stopped during a repair has only a checkpoint that no commit record names.
        return state.head.snapshot
    if has_head_failed or not get_head_holders(state):
        return state.checkpoints.complete
    steps_per_shard = _get_steps_per_shard(state)
    if newest != learner.heal.failed_snapshot:
        position = learner.position
        # A stalled job's members serve the head from memory, whatever the inherited state is.
        is_inheritance_usable = not is_stalled and position.base_step <= state.saved_step
        base_step = position.base_step if is_inheritance_usable else position.step
        can_replay = base_step > 0 and state.saved_step - base_step < steps_per_shard
        # Learners on one snapshot serve each other, which is worth a longer replay.
        is_shared = any(group.heal.snapshot == newest for group in state.groups)
        max_lag = min(steps_per_shard, 32) / (2 if is_shared else 8)
        # The removals that stall a job may have taken every copy of some chunks.
        is_recent = not is_stalled and state.saved_step - newest.step <= max_lag
        if can_replay or state.is_at_head(learner) or is_recent:
            return newest
    start_checkpoint(state)
    # Without a new checkpoint, a stalled job's members still serve the head from memory.
    return state.head.snapshot if is_stalled else state.checkpoints.newest or newest


def _list_used_steps(state: JobState) -> set[int]:
    """Return the steps of the checkpoints that a recovery, a heal or an export may read."""
    table = state.checkpoints
    commits = [state.commit]
    if table.synced is None:
        commits += (report.progress.commit for report in state.recovery.reports.values())
    snapshots = [table.synced, table.complete, table.newest]
    snapshots += (commit.checkpoint for commit in commits if commit)
    snapshots += (group.heal.snapshot for group in state.groups)
    snapshots += [running.upload.snapshot] if (running := state.store.running) else []
    # A rollback has abandoned any later step, which would make newer checkpoints seem superseded.
    leases = filter(None, state.readers.leases.values())
    snapshots += (lease.snapshot for lease in leases if lease.snapshot.step <= state.saved_step)
    return {snapshot.step for snapshot in snapshots if snapshot}


def _list_retained_steps(state: JobState, full_group: int | None = None) -> tuple[int, ...]:
    table = state.restore_points
    point_steps = (p.step for p in table.points if full_group not in table.evicted_holders[p.step])
    return tuple(sorted(_list_used_steps(state).union(point_steps)))


def _list_replay_bases(state: JobState) -> list[int]:
    """Return the steps after which learners need the updates.

    A learner may replay from its own state, unless an update after that was deleted already.
    """
    learners = [group for group in state.groups if group.heal.snapshot]
    own_steps = (group.position.base_step for group in learners if group.position)
    min_step = max(1, state.checkpoints.retention.log_floor)
    snapshots = filter(None, (group.heal.snapshot for group in learners))
    return [*(snapshot.step for snapshot in snapshots), *(s for s in own_steps if s >= min_step)]


def update_retention(state: JobState, members: list[Group], synced: Snapshot) -> None:
    """Permit deletions. Every member has synced a commit record that names `synced`."""
    state.checkpoints.record_synced_checkpoint(synced)
    needs_space = is_short_of_space(state)
    if state.now - state.recovery.completed_at < RETENTION_DELAY_SECONDS and not needs_space:
        return  # Learners of an earlier term may not have reported their snapshots yet.
    steps = _list_retained_steps(state)

    interval = _get_checkpoint_interval(state)
    # Learners spool updates as they are saved, so a slow one holds back a bounded number.
    oldest_spooled = state.saved_step - max(MAX_RETAINED_INTERVALS * interval, MIN_LEARNER_STEPS)
    floor = min(
        synced.step,
        state.saved_step - int(_get_steps_per_shard(state)),
        *(max(step, oldest_spooled) for step in _list_replay_bases(state)),
    )
    if needs_space:
        floor, interval = synced.step, 1
    sent = state.checkpoints.retention
    if steps != sent.checkpoint_steps or floor - sent.log_floor >= max(1, interval // 4):
        state.checkpoints.record_retention(Retain(steps, floor))
        state.send_message(members, state.checkpoints.retention)
