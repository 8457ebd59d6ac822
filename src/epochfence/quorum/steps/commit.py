"""The commit barrier, and the retry of attempts that cannot commit."""

import statistics
from collections.abc import Iterable, Iterator

from epochfence.protocol.adoption import can_epoch_save, can_save_value
from epochfence.protocol.records import MIN_RESUMABLE_BYTES, CommitRecord, StepValue
from epochfence.protocol.schedule import (
    compute_list_digest,
    count_batches,
    get_max_list_length,
    list_contributors,
)
from epochfence.protocol.service_messages import (
    Acknowledge,
    DescribeState,
    Follow,
    ReduceFailed,
    Refusal,
    StateModified,
    TensorDigests,
)
from epochfence.quorum.epochs.boundary import plan_hold
from epochfence.quorum.epochs.quorums import FORCE_COMMAND
from epochfence.quorum.epochs.removal import (
    remove_member,
    require_epoch_change,
    suspend_storage,
)
from epochfence.quorum.failures.links import remove_link_cover
from epochfence.quorum.replication import checkpoints, restore_points, transfers
from epochfence.quorum.state import Counter, Group, JobState, format_groups
from epochfence.quorum.state.epoch_change import Hold
from epochfence.quorum.state.group import get_backoff
from epochfence.quorum.steps.warmup import plan_warmup

RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 5.0
REPAIR_DELAY_STEPS, MAX_REPAIR_DELAY_SECONDS = 0.1, 1.0
"""A retry discards the results that a repair needs, so it waits this long for a death's report."""
MAX_REDUCE_FAILURES = 3
MAX_LISTED_TENSORS = 8
SLOW_SYNC_SECONDS = 0.25
SLOW_SYNC_FACTOR = 8
SLOW_SYNC_STEPS = 5


def handle_acknowledge(state: JobState, group: Group, message: Acknowledge) -> None:
    epoch, schedule, tally = state.epoch, state.schedule, state.attempt.tally
    assert epoch is not None
    group.session.record_acknowledgement(message.apply_seconds, state.now)
    acknowledgement = message.acknowledgement
    step = acknowledgement.value.step
    indexes = state.attempt.get_batch_lists(schedule, step).get(group.id, ())
    expected = (indexes[0] if indexes else None, compute_list_digest(indexes))
    if (acknowledgement.batch_index, acknowledgement.list_digest) != expected:
        listed = ", ".join(map(str, indexes)) or None
        cause = f"used batch {acknowledgement.batch_index} in step {step}, not {listed}"
        remove_member(state, group, cause)
        return
    state.attempt.record_result(group.id, acknowledgement.value)
    state.checkpoints.record_sizes(update_bytes=message.update_bytes)
    state.checkpoints.record_apply_time(step, message.apply_seconds)
    group.steps.record_step(message, len(indexes))
    if schedule.batch_counts:
        group.steps.record_speed(len(indexes))
    if state.change.causes:
        state.request_advance()
    if len(tally.results) > 1 or len(tally.acknowledgers) >= len(epoch.groups):
        review_results(state)
        try_commit(state)


def _find_majority_value(state: JobState) -> StepValue | None:
    """Return the result of more than half of the epoch's groups, if it may be saved."""
    assert state.epoch is not None
    group_count = len(state.epoch.groups)
    for value, groups in state.attempt.tally.results.items():
        if 2 * len(groups) > group_count:
            is_valid = state.adopted is None or can_save_value(state.adopted, value)
            return value if is_valid and can_epoch_save(state.epoch, value) else None
    return None


def _iter_process_ids(groups: Iterable[Group]) -> Iterator[int]:
    return (group.session.hello.process_id for group in groups if group.session.hello)


def _find_program_error(state: JobState) -> str | None:
    """Only the contributors of the next step verify their states."""
    evidence = state.suspicion.modifications
    if not evidence.has_suspected_change:
        return None
    # A group may be lost for good. If it returns, it repeats its report.
    connected = (group for group in state.groups if group.session.connection is not None)
    evidence.discard_outdated(state.saved_step, _iter_process_ids(connected))
    contributors = list_contributors(state.schedule, state.saved_step + 1)
    return evidence.find_error(_iter_process_ids(state.groups[each] for each in contributors))


def try_commit(state: JobState) -> None:
    # A proposal fixes the schedule from the next step on, so nothing commits beside it.
    if (
        state.epoch is None
        or len(state.attempt.tally.acknowledgers) < len(state.epoch.groups)
        or len(state.attempt.tally.results) > 1
        or state.change.proposal is not None
        or state.history.unresolved_proposals
        or state.store.may_be_sealed
        or state.history.rollback
        or state.job != state.epoch.job
        or checkpoints.is_freeing_space(state)
        or checkpoints.lacks_base_checkpoint(state)
    ):
        return
    if error := _find_program_error(state):
        state.send_message(state.groups, Refusal(error, is_fatal=True))
        for member in state.get_members():
            remove_member(state, member, "changed its state outside the update", is_failure=False)
    elif value := _find_majority_value(state):
        _commit_step(state, value)


def _commit_step(state: JobState, value: StepValue) -> None:
    assert state.epoch is not None
    previous, adopted = state.commit, state.epoch.adopted
    checkpoint = state.checkpoints.complete or value.snapshot
    if state.checkpoints.complete is None:
        state.checkpoints.adopt_first_checkpoint(checkpoint, state.epoch)
    record = CommitRecord(
        value,
        state.epoch.number,
        state.attempt.number,
        checkpoint,
        run_number=state.run_end.number,
        stage_start_step=max(state.stage_start_step, state.run_end.closed_step),
        stages=previous.stages if previous else state.groups[state.epoch.groups[0]].run.stages,
    )
    state.history.save_step(record, state.now)
    state.append_record(record)
    state.count_events(Counter.COMMITS)
    state.count_events(Counter.CONTRIBUTED_BATCHES, count_batches(state.schedule, value.step))
    state.suspicion.record_list_length(get_max_list_length(state.schedule, value.step))
    for group_id in state.epoch.groups:
        state.groups[group_id].record_commit(record)
    state.attempt.start_step()

    members = state.get_members()
    steady = (g.steps.compute_seconds for g in members if not g.steps.is_first_computation)
    busy = (group.session.acknowledged_busy_seconds for group in members)
    contributors = set(list_contributors(state.schedule, value.step))
    state.suspicion.modifications.record_saved_step(
        set(_iter_process_ids(g for g in members if g.id in contributors or value.step == 0)),
        is_adopted=value.step > 0 and bool(adopted and adopted.value.step == value.step),
    )
    seconds = {
        group.id: max(group.steps.compute_seconds, group.session.acknowledged_busy_seconds)
        for group in members
        if group.id in contributors and not group.steps.is_first_computation
    }
    state.suspicion.record_saved_step(max([0.0, *steady, *busy]), seconds)
    if members and value.step > 0:
        state.declarations.record_gradient_layouts(members[0].session.gradient_layouts)
    _suspend_slow_disks(state, members)
    state.change.set_hold(plan_hold(state))
    state.send_message(members, state.create_directive())
    if learners := [group for group in state.groups if group.heal.transfer]:
        state.send_message(learners, Follow(value, plan_warmup(state)))
    if previous is None:
        state.restore_points.set_candidate(restore_points.describe_head(state, state.epoch.holders))
        for holder in state.epoch.holders:
            if not state.groups[holder].is_member:  # It failed after its acknowledgement.
                state.restore_points.distrust_disk(holder)
                state.checkpoints.distrust_holders({holder})
        restore_points.add_candidate(state)
    else:
        checkpoints.update_retention(state, members, previous.checkpoint)
    transfers.start_scheduled_leases(state)
    if state.change.hold or state.change.causes:
        state.request_advance()


def _suspend_slow_disks(state: JobState, members: list[Group]) -> None:
    slow = [group for group in members if group.steps.sync_seconds > SLOW_SYNC_SECONDS]
    limit = (
        SLOW_SYNC_FACTOR * statistics.median_low(g.steps.sync_seconds for g in members)
        if slow
        else 0
    )
    limit = max(limit, SLOW_SYNC_SECONDS)
    for group in members:
        is_slow = group.steps.sync_seconds > limit
        if group.disk.count_slow_syncs(is_slow) == SLOW_SYNC_STEPS:
            suspend_storage(state, group, f"a sync takes {group.steps.sync_seconds:.2f} s")


def get_retry_delay(state: JobState) -> float:
    return get_backoff(RETRY_SECONDS, state.attempt.failure_streak, MAX_RETRY_SECONDS)


def can_number_attempt(state: JobState) -> bool:
    """Return whether this term has every member's report.

    Otherwise an earlier term may have given the next number to an attempt with another schedule.
    """
    return all(group.id in state.recovery.reports for group in state.get_members())


def start_attempt(state: JobState, attempt: int) -> None:
    """Have every member restore the saved step, and obtain and apply the update again."""
    state.attempt.start_attempt(attempt)
    state.count_events(Counter.ABORTED_ATTEMPTS)
    state.change.drop_proposal()
    state.send_message(state.get_members(), state.create_directive())


def review_results(state: JobState) -> None:
    """Remove a minority with another result. Without a majority, repeat the attempt."""
    results = state.attempt.tally.results
    if state.epoch is None or not results:
        return
    is_complete = len(state.attempt.tally.acknowledgers) == len(state.epoch.groups)
    if len(results) == 1 and not is_complete:
        return
    if majority := _find_majority_value(state):
        _remove_minority(state, majority)
    elif is_complete or state.change.causes:
        _repeat_attempt(state)


def _remove_minority(state: JobState, majority: StepValue) -> None:
    results = state.attempt.tally.results
    differing = (group for value in results if value != majority for group in results[value])
    minority = [group for group in sorted(differing) if state.groups[group].is_member]
    if not minority:
        return
    text = _report_mismatch(state, minority)
    if len(results[majority]) < state.settings.min_replicas:
        _delay_after_mismatch(state, text)
    for group in minority:
        cause = f"diverged from the majority's checksum in step {majority.step}"
        remove_member(state, state.groups[group], cause)


def _repeat_attempt(state: JobState) -> None:
    assert state.epoch is not None
    results, step = state.attempt.tally.results, state.saved_step + 1
    text = _report_mismatch(state, [group for groups in results.values() for group in groups])
    is_irreproducible = bool(state.attempt.failure_streak) and len(results) == 1
    if is_irreproducible:
        text = f"step {step} may have been saved, but no group reproduces its checksum"
    advice = f"; restore the apply_update of that step, or drop it with {FORCE_COMMAND}"
    reason = text + advice if is_irreproducible else text
    _delay_after_mismatch(state, reason, is_irreproducible=is_irreproducible)
    state.change.set_hold(Hold(state.change.earliest_at))
    start_attempt(state, state.attempt.number + 1)
    if state.adopted:
        # Only an epoch record makes the members use that update, and it may admit more voters.
        require_epoch_change(state, text)
    state.request_advance()


def _report_mismatch(state: JobState, groups: list[int]) -> str:
    state.count_events(Counter.CHECKSUM_MISMATCHES)
    text = f"step {state.saved_step + 1} has a checksum mismatch on {format_groups(groups)}"
    state.add_notice(text)
    return text


def _delay_after_mismatch(state: JobState, text: str, *, is_irreproducible: bool = False) -> None:
    """From the second failure of a step on, back off and find the tensors that differ."""
    state.attempt.record_mismatch(is_irreproducible=is_irreproducible)
    state.change.delay_until(state.now)
    if state.attempt.failure_streak:
        state.change.delay_until(state.now + get_retry_delay(state))
        stall = state.attempt.stall
        if is_irreproducible or stall is None or stall[0] != "checksum_mismatch":
            state.attempt.report_stall("checksum_mismatch", text)
        examples = [state.groups[min(groups)] for groups in state.attempt.tally.results.values()]
        state.send_message(examples[:2], DescribeState())
    state.attempt.count_failure()


def handle_tensor_digests(state: JobState, group: Group, message: TensorDigests) -> None:
    state.attempt.record_tensor_digests(group.id, message.digests)
    if len(state.attempt.tensor_digests) != 2 or state.attempt.stall is None:
        return
    first, second = state.attempt.tensor_digests.values()
    names = sorted(name for name in first if first[name] != second.get(name))
    listed = ", ".join(names[:MAX_LISTED_TENSORS]) or "none, only the reduced gradients differ"
    state.attempt.report_stall(
        "checksum_mismatch",
        f"step {state.saved_step + 1} has a persistent checksum mismatch between "
        f"{format_groups(state.attempt.tensor_digests)}; {len(names)} tensors differ: {listed}",
    )


def handle_reduce_failure(state: JobState, group: Group, message: ReduceFailed) -> None:
    if not message.is_link_fault:
        if not can_number_attempt(state):
            state.attempt.request_retry(state.now)
        elif not state.change.causes:
            start_attempt(state, state.attempt.number + 1)
        return
    peers = [peer for peer in message.peers if 0 <= peer < len(state.groups)]
    # The usual cause is a death, whose epoch change arrives within this delay.
    delay_seconds = get_retry_delay(state)
    if state.checkpoints.update_bytes >= MIN_RESUMABLE_BYTES:
        repair_seconds = REPAIR_DELAY_STEPS * (state.history.get_step_seconds() or 0.0)
        delay_seconds = max(delay_seconds, min(repair_seconds, MAX_REPAIR_DELAY_SECONDS))
    retry_at = state.now + delay_seconds
    for peer in peers or [group.id]:
        state.attempt.record_failed_link((group.id, peer), message.reason, retry_at)
    state.request_advance()


def retry_failed_attempt(state: JobState) -> None:
    if (
        state.attempt.retry_at is None
        or state.change.causes
        or state.attempt.rejected_groups
        or not can_number_attempt(state)
        or not state.has_reached(state.attempt.retry_at)
    ):
        return
    # After an epoch change, congestion delays the resets of different replaced connections.
    if state.attempt.failed_links and state.attempt.count_reduce_failure() >= MAX_REDUCE_FAILURES:
        remove_link_cover(state, state.attempt.take_failed_links())
    else:
        start_attempt(state, state.attempt.number + 1)


def handle_modified_state(state: JobState, group: Group, message: StateModified) -> None:
    """Refuse the program, unless another group can show that the change is a memory fault."""
    evidence = state.suspicion.modifications
    evidence.discard_outdated(state.saved_step, _iter_process_ids(state.groups))
    contributors = state.schedule.contributors if state.epoch else ()
    if message.is_bit_flip:
        if evidence.record_flip(group.id, message.digest, contributors):
            state.add_notice(message.error)
            # The refusal waits for the repeated computation, whose change would name the tensor.
            evidence.record_change(message, set(_iter_process_ids(state.groups)), set())
    elif message.step >= state.saved_step:
        reporter_ids = set(_iter_process_ids([group]))
        evidence.record_change(message, reporter_ids, evidence.saved_process_ids)
        if error := evidence.find_error(_iter_process_ids(state.groups)):
            state.add_notice(error)
            state.send_message(state.groups, Refusal(error, is_fatal=True))
