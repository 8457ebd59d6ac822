"""The commit barrier, and the retry of attempts that cannot commit."""

import collections
import statistics

from msgspec.structs import replace

from epochfence.protocol.records import CommitRecord, StepValue
from epochfence.protocol.schedule import count_contributors, get_batch_index, get_batch_indexes
from epochfence.protocol.service_messages import (
    Acknowledge,
    DescribeState,
    Follow,
    ReduceFailed,
    TensorDigests,
)
from epochfence.quorum import checkpoints
from epochfence.quorum.boundary import plan_hold
from epochfence.quorum.detector import remove_link_cover
from epochfence.quorum.model import Counter, Group, Hold, JobState, format_groups
from epochfence.quorum.removal import (
    get_backoff,
    remove_member,
    require_epoch_change,
    suspend_storage,
)

RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 5.0
TIMEOUT_DECAY = 0.9
MAX_REDUCE_FAILURES = 3
MAX_REJECTED_GRADIENTS = 3
MAX_LISTED_TENSORS = 8
SLOW_SYNC_SECONDS = 0.25
SLOW_SYNC_FACTOR = 8
SLOW_SYNC_STEPS = 5


def handle_acknowledge(state: JobState, group: Group, message: Acknowledge) -> None:
    assert state.epoch is not None
    group.heard_at = max(group.heard_at, state.now)
    acknowledgement = message.acknowledgement
    step = acknowledgement.value.step
    expected_batch = get_batch_index(state.epoch.schedule, step, group.id)
    if acknowledgement.batch_index != expected_batch:
        cause = f"used batch {acknowledgement.batch_index} in step {step}, not {expected_batch}"
        remove_member(state, group, cause)
        return
    first = next(iter(state.acknowledgements.values()), None)
    if first is not None and first.value == acknowledgement.value:
        # With one shared value, the commit has no checksums left to compare and to free.
        acknowledgement = replace(acknowledgement, value=first.value)
    state.acknowledgements[group.id] = acknowledgement
    state.update_bytes = message.update_bytes or state.update_bytes
    group.compute_seconds, group.slowest_rank = message.compute_seconds, message.slowest_rank
    group.sync_seconds, group.aborted_results = message.sync_seconds, message.aborted_results
    if expected_batch is not None:
        group.rejected_gradient_count = 0
    if state.causes:
        state.request_advance()
    try_commit(state)


def try_commit(state: JobState) -> None:
    # A proposal fixes the schedule from the next step on, so nothing commits beside it.
    if (
        state.epoch is None
        or len(state.acknowledgements) < len(state.epoch.groups)
        or state.proposal is not None
        or state.unresolved_proposals
        or state.job != state.epoch.job
    ):
        return
    values = [acknowledgement.value for acknowledgement in state.acknowledgements.values()]
    # A recovery looks for no other result than the one that the epoch carries.
    value = state.carried.value if state.carried else values[0]
    if (count := values.count(value)) < len(values) and not state.carried:
        value, count = collections.Counter(values).most_common(1)[0]
    if count < len(state.epoch.groups):
        _handle_mismatch(state, value, count)
    elif _is_carried_from_another_attempt(state) or _are_retained_gradients_verified(state):
        _commit_step(state, value)
    else:
        state.add_notice(f"step {value.step} is computed again: an aborted attempt is unverified")
        state.carried = None  # An earlier term made the same check, so it saved nothing.
        start_attempt(state, state.attempt + 1, discards_gradients=True)


def _is_carried_from_another_attempt(state: JobState) -> bool:
    """Return whether the acknowledgements say nothing about the gradients in their result."""
    assert state.epoch is not None
    if state.carried is None:
        return False
    current = (state.epoch.number, state.attempt)
    is_in_epoch = state.epoch.carried and state.epoch.carried.value == state.carried.value
    return bool(is_in_epoch) or any((c.epoch, c.attempt) != current for c in state.carried.claims)


def _are_retained_gradients_verified(state: JobState) -> bool:
    """Return whether each aborted attempt led to equal states on at least two groups.

    A rollback repairs corrupt weights, but not the gradient that was computed from them.
    """
    results = collections.Counter(
        r for g in state.acknowledgements for r in state.groups[g].aborted_results
    )
    attempt_count = len({(result.epoch, result.attempt) for result in results})
    required_count = min(2, len(state.acknowledgements))
    return attempt_count == len(results) and all(n >= required_count for n in results.values())


def _commit_step(state: JobState, value: StepValue) -> None:
    assert state.epoch is not None
    previous = state.commit
    if state.checkpoint is None:
        # The acknowledgement of step 0 covers its checkpoint.
        state.checkpoint = state.newest_snapshot = value.snapshot
        state.needs_repair = False
    state.commit = CommitRecord(value, state.epoch.number, state.attempt, state.checkpoint)
    state.append_record(state.commit)
    state.counters[Counter.COMMITS] += 1
    state.counters[Counter.CONTRIBUTED_BATCHES] += count_contributors(
        state.epoch.schedule, value.step
    )
    state.commit_times.append(state.now)
    for group_id in state.acknowledgements:
        state.groups[group_id].last_commit = state.commit
        state.groups[group_id].blocking_since = None
    state.acknowledgements = {}
    state.carried = state.persistent_stall = state.retry_at = None
    state.failure_streak, state.is_carried_step_irreproducible = 0, False
    state.timeout_factor = max(1.0, TIMEOUT_DECAY * state.timeout_factor)
    state.failed_links.clear()

    members = state.get_members()
    if members and value.step > 0:
        state.gradient_layouts = members[0].gradient_layouts or state.gradient_layouts
    _suspend_slow_disks(state, members)
    state.hold = plan_hold(state)
    state.send_message(members, state.create_directive())
    state.send_message((g for g in state.groups if g.heal.transfer), Follow(value))
    if previous is not None:
        checkpoints.update_retention(state, members, previous.checkpoint)
    if state.hold or state.causes:
        state.request_advance()


def _suspend_slow_disks(state: JobState, members: list[Group]) -> None:
    slow = [group for group in members if group.sync_seconds > SLOW_SYNC_SECONDS]
    limit = SLOW_SYNC_FACTOR * statistics.median_low(g.sync_seconds for g in members) if slow else 0
    for group in members:
        is_slow = group.sync_seconds > max(limit, SLOW_SYNC_SECONDS)
        group.slow_sync_count = group.slow_sync_count + 1 if is_slow else 0
        if group.slow_sync_count == SLOW_SYNC_STEPS:
            suspend_storage(state, group, f"a sync takes {group.sync_seconds:.2f} s")


def get_retry_delay(state: JobState) -> float:
    return get_backoff(RETRY_SECONDS, state.failure_streak, MAX_RETRY_SECONDS)


def start_attempt(state: JobState, attempt: int, *, discards_gradients: bool) -> None:
    state.attempt = attempt
    state.counters[Counter.ABORTED_ATTEMPTS] += 1
    state.acknowledgements = {}
    state.retry_at = None
    directive = state.create_directive(discards_gradients=discards_gradients)
    state.send_message(state.get_members(), directive)


def _handle_mismatch(state: JobState, expected: StepValue, expected_count: int) -> None:
    assert state.epoch is not None
    state.counters[Counter.CHECKSUM_MISMATCHES] += 1
    values = {group: ack.value for group, ack in state.acknowledgements.items()}
    differing = [group for group, value in values.items() if value != expected]
    text = f"step {expected.step} has a checksum mismatch on {format_groups(differing)}"
    state.add_notice(text)
    is_claimed = state.is_carried_step_claimed
    can_remove = (
        is_claimed or 2 * expected_count > len(values)
    ) and expected_count >= state.settings.min_replicas

    state.is_carried_step_irreproducible = bool(
        state.failure_streak and is_claimed and not expected_count
    )
    if state.is_carried_step_irreproducible:
        text = f"step {expected.step} may have been saved, but no group reproduces its checksum"
        state.persistent_stall = ("checksum_mismatch", text)
    elif state.failure_streak and not can_remove:
        if state.persistent_stall is None or state.persistent_stall[0] != "checksum_mismatch":
            state.persistent_stall = ("checksum_mismatch", text)
        state.tensor_digests = {}
        examples = {value: group for group, value in values.items()}
        described = [state.groups[group] for group in list(examples.values())[:2]]
        state.send_message(described, DescribeState())
    # Any gradient may come from corrupt weights, so all are dropped before anything else.
    state.change_at = state.now + (get_retry_delay(state) if state.failure_streak else 0.0)
    state.hold = Hold(state.change_at)
    state.failure_streak += 1
    start_attempt(state, state.attempt + 1, discards_gradients=True)
    if state.carried and not is_claimed and expected.step > 0:
        state.carried = None
        require_epoch_change(state, text)
    if can_remove:
        for group in differing:
            cause = f"diverged from the majority's checksum in step {expected.step}"
            remove_member(state, state.groups[group], cause)
    state.request_advance()


def handle_tensor_digests(state: JobState, group: Group, message: TensorDigests) -> None:
    state.tensor_digests[group.id] = message.digests
    if len(state.tensor_digests) != 2 or state.persistent_stall is None:
        return
    first, second = state.tensor_digests.values()
    names = sorted(name for name in first if first[name] != second.get(name))
    listed = ", ".join(names[:MAX_LISTED_TENSORS]) or "none, only the reduced gradients differ"
    state.persistent_stall = (
        "checksum_mismatch",
        f"step {state.saved_step + 1} has a persistent checksum mismatch between "
        f"{format_groups(state.tensor_digests)}; {len(names)} tensors differ: {listed}",
    )


def handle_reduce_failure(state: JobState, group: Group, message: ReduceFailed) -> None:
    peers = [peer for peer in message.peers if 0 <= peer < len(state.groups)]
    for peer in peers or [group.id]:
        state.failed_links[group.id, peer] = message.reason
    if state.retry_at is None:
        # The usual cause is a death, whose epoch change arrives within this delay.
        state.retry_at = state.now + get_retry_delay(state)
    state.request_advance()


def retry_failed_attempt(state: JobState) -> None:
    if state.retry_at is None or state.causes or not state.has_reached(state.retry_at):
        return
    state.failure_streak += 1
    if state.failure_streak >= MAX_REDUCE_FAILURES:
        # The next epoch opens new connections, which may cost it an attempt too.
        state.retry_at, state.failure_streak = None, 0
        remove_link_cover(state, state.failed_links)
    else:
        start_attempt(state, state.attempt + 1, discards_gradients=False)
    state.failed_links.clear()


def handle_rejected_gradient(state: JobState, group: Group) -> None:
    assert state.epoch is not None
    if group.id in state.rejected_groups:
        return
    step = state.saved_step + 1
    state.counters[Counter.REJECTED_GRADIENTS] += 1
    state.rejected_groups.add(group.id)
    cause = f"had a non-finite gradient in step {step}"
    state.add_notice(cause, group)
    if state.rejected_groups.issuperset(get_batch_indexes(state.epoch.schedule, step)):
        # The data or the shared state is at fault, so no group's rejection count rises.
        for rejected in state.rejected_groups:
            state.groups[rejected].rejected_gradient_count = 0
        if state.failure_streak:
            text = f"every gradient of step {step} is non-finite; retrying with other batches"
            state.persistent_stall = ("non_finite_gradients", text)
            state.change_at = state.now + get_retry_delay(state)
        state.failure_streak += 1
    else:
        group.rejected_gradient_count += 1
    if group.rejected_gradient_count >= MAX_REJECTED_GRADIENTS:
        remove_member(state, group, f"had {MAX_REJECTED_GRADIENTS} non-finite gradients in a row")
    else:
        require_epoch_change(state, f"group {group.id} {cause}")
