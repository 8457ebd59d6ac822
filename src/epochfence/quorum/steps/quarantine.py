"""Tells a bad batch from a bad group, by retrying the batch on other groups in other steps."""

from bisect import bisect_left
from collections import Counter

from msgspec.structs import replace

from epochfence.protocol.batch_counts import get_max_batch_count
from epochfence.protocol.fixed_planning import ATTEMPTS_PER_STEP, release_batches
from epochfence.protocol.planning import DEFERRED_ROW_INDEX, MAX_CONCURRENT_EXITS
from epochfence.protocol.records import BatchFault, FailedBatch, Schedule
from epochfence.protocol.schedule import (
    find_batch_position,
    find_checkpoint_position,
    find_suspect,
    get_batch_indexes,
    get_batch_list,
    get_remaining_pool,
    list_quarantined_batches,
    merge_ranges,
)
from epochfence.protocol.service_messages import CommandResult, LogWarning, RequeueBatches
from epochfence.quorum.epochs.removal import require_epoch_change
from epochfence.quorum.state import Group, JobState, format_groups

ATTEMPT_COUNT = 3
MIN_CAPACITY = 8
MIN_SUSPECTS_PER_STEP = 16
MAX_CAPACITY = 10_000
MAX_FAILED_SHARE = 0.2
BLOCKED_RETRY_SECONDS = 5.0
MAX_LISTED_RANGE_COUNT = 20
FAULT_TEXTS: dict[BatchFault, str] = {
    "non_finite": "its gradient was not finite",
    "outlier": "its gradient was an outlier",
    "exited": "its process exited",
    "hung": "its computation hung",
}


def describe_batch(batch: FailedBatch) -> str:
    return (
        f"batch {batch.batch_index} failed {len(batch.groups)} times, on "
        f"{format_groups(set(batch.groups))}; in step {batch.step} {FAULT_TEXTS[batch.fault]}"
    )


def find_computed_batch(state: JobState, schedule: Schedule, step: int, group: int) -> int | None:
    """Return the batch that `group` computes in `step`, unless it may be any of a list."""
    indexes = get_batch_list(schedule, step, group)
    if len(indexes) == 1:
        return indexes[0]
    index = state.suspicion.get_started_batch(group, step)
    return index if index in indexes else None


def record_fault(state: JobState, group: Group, fault: BatchFault) -> bool:
    """Return whether the batch of `group` has failed on another group, which excuses this one."""
    if not (group.is_member and state.epoch and state.commit):
        return False
    state.change.record_batch_fault(group.id, fault)
    schedule = state.schedule
    # A process may also exit in the speculative computation of the following step.
    for step in range(state.saved_step + 1, state.saved_step + 2 + (fault == "exited")):
        index = find_computed_batch(state, schedule, step, group.id)
        suspect = find_suspect(schedule, index)
        if suspect and suspect.is_blocking:
            state.change.delay_until(state.now + BLOCKED_RETRY_SECONDS)
        if suspect and set(suspect.groups) != {group.id}:
            return True
        if index in schedule.isolated and len(schedule.contributors) > 1 and not suspect:
            return True
    return False


def _list_mass_exit(state: JobState) -> list[int]:
    """Return the groups that this change has lost, if they are so many that no exit counts.

    In a preemption, only some groups are seen to exit. The others fall silent or are restarted.
    """
    faults = state.change.batch_faults
    groups = [group for group, fault in faults.items() if fault == "exited"]
    if groups and state.epoch:
        lost = (group for group in state.epoch.groups if not state.groups[group].is_member)
        groups += (group for group in lost if group not in faults)
    return groups if len(groups) > MAX_CONCURRENT_EXITS else []


def _count_spare_steps(state: JobState, schedule: Schedule, step: int) -> float:
    """Return how many steps remain after the retries of all batches that `step` may pass over."""
    issued_count = get_remaining_pool(schedule, step + 1)[1]
    # The replacements may double the number of pending batches.
    pending_count = 2 * (issued_count - find_batch_position(schedule, step).batch_count)
    final_step = max(group.session.final_step for group in state.groups)
    return final_step - step - DEFERRED_ROW_INDEX - pending_count / MAX_CONCURRENT_EXITS


def _add_mass_exit(
    state: JobState,
    schedule: Schedule,
    indexes: set[int],
    step: int,
    suspects: dict[int, FailedBatch],
) -> None:
    """Make the batches of a repeated mass exit suspects, without counting an attempt.

    The step then gets other batches. The exceptions may be transient, so the next steps retry all
    of these together. Only after a mass exit in one of those steps is the range confirmed.
    """
    repeated_count = state.suspicion.record_mass_exit(state.epoch_number, indexes)
    unconsumed = suspects.keys() & release_batches(schedule, step).returned
    is_range_known = any(not suspects[index].groups for index in unconsumed)
    is_confirmed = is_range_known and state.suspicion.unconfirmed_range_step != step
    # The step in which that retry fails must still be able to replace its batches.
    can_retry = not is_confirmed and _count_spare_steps(state, schedule, step) > DEFERRED_ROW_INDEX
    state.suspicion.record_unconfirmed_range(step if can_retry else None)
    if repeated_count > MAX_CONCURRENT_EXITS or is_range_known:
        for index in sorted(indexes):
            batch = suspects.get(index)
            # A fixed global batch would keep a suspect with fewer attempts in this step.
            if batch is None or len(batch.groups) < ATTEMPTS_PER_STEP:
                batch = FailedBatch(index, (), step, "exited")
            suspects[index] = replace(batch, step=step)


def list_unconfirmed_batches(state: JobState, schedule: Schedule) -> set[int]:
    """Return the suspects that have failed only in the mass exits of a single step."""
    step = state.suspicion.unconfirmed_range_step
    return {b.batch_index for b in schedule.suspects if b.step == step and not b.groups}


def _get_capacity(schedule: Schedule, step: int, suspects: dict[int, FailedBatch]) -> float:
    """Return how many batches the quarantine may hold.

    The longest range of failed batches counts as one failure, since one corrupt file may exceed
    any share of the batches so far. A consumed batch ends a range.
    """
    if schedule.is_reproducible:  # Faults could otherwise decide which batches a step has.
        return 0
    attempted = [index for index, batch in suspects.items() if batch.groups]
    capacity = MAX_FAILED_SHARE * schedule.next_index - len(attempted)
    failed = (*attempted, *list_quarantined_batches(schedule))
    if len(failed) >= MIN_CAPACITY:
        position = find_batch_position(schedule, step)
        pending = position.pending_batch_indexes
        # The batches of one range have equally many consumed ones below them.
        lengths = Counter(min(i - bisect_left(pending, i), position.batch_count) for i in failed)
        capacity += max(lengths.values()) - 1
    return min(max(MIN_CAPACITY, capacity), MAX_CAPACITY)


def apply_faults(state: JobState, schedule: Schedule, step: int, group_count: int) -> Schedule:
    """Return `schedule` with a failed attempt on the batch that each failed group has in `step`."""
    suspects = {batch.batch_index: batch for batch in schedule.suspects}
    for hung_index, hung_groups in state.suspicion.list_hung_batches().items():
        suspects.setdefault(hung_index, FailedBatch(hung_index, hung_groups, step - 1, "hung"))
    max_batch_count = get_max_batch_count(schedule.batch_counts, step)
    if sum(batch.step == step for batch in suspects.values()) > max(
        MIN_SUSPECTS_PER_STEP, 4 * max(group_count, max_batch_count)
    ):
        # Every batch fails in this step, so the state or the program is at fault.
        # The search for the end of a non-finite range continues above its highest known batch.
        rejected = (i for i, b in suspects.items() if (b.step, b.fault) == (step, "non_finite"))
        kept = max(rejected, default=None)
        suspects = {
            i: b for i, b in suspects.items() if b.step != step or b.is_blocking or i == kept
        }
    quarantined = list(schedule.quarantined)
    capacity = _get_capacity(schedule, step, suspects)
    step_attempt_count = ATTEMPTS_PER_STEP if schedule.batch_counts else 1
    if schedule.is_reproducible:
        step_attempt_count = 2 * ATTEMPT_COUNT
    required_group_count = min(ATTEMPT_COUNT, group_count, max_batch_count or group_count)
    faults = state.change.batch_faults
    if lost_groups := _list_mass_exit(state):
        # Only exceptions are evidence against the batches, since a preemption may repeat too.
        raising = state.change.raising_groups.intersection(lost_groups)
        if not schedule.is_reproducible and _count_spare_steps(state, schedule, step) >= 0:
            found = (find_computed_batch(state, schedule, step, group) for group in raising)
            indexes = {each for each in found if each is not None}
            _add_mass_exit(state, schedule, indexes, step, suspects)
        faults = {group: fault for group, fault in faults.items() if fault != "exited"}
    for group, fault in faults.items():
        if (index := find_computed_batch(state, schedule, step, group)) is None:
            # Isolation finds no outlier, and would repeat a hang within this step.
            if fault == "outlier" or (fault == "hung" and not schedule.is_reproducible):
                for each in get_batch_list(schedule, step, group):
                    suspects[each] = FailedBatch(each, (group,), step, fault)
            continue
        previous = suspects.get(index)
        # An attempt is evidence against its batch only if other batches complete that step.
        if previous and previous.step >= step and len(previous.groups) >= step_attempt_count:
            if fault == "hung":  # The next first row must still avoid the adjacent batches.
                suspects[index] = replace(previous, fault=fault)
            continue
        groups = (*(previous.groups if previous else ()), group)
        batch = suspects[index] = FailedBatch(index, groups, step, fault)
        is_diverse = len(set(groups)) >= required_group_count
        if len(groups) < ATTEMPT_COUNT * (1 if is_diverse else 2):
            continue
        if len(quarantined) < capacity:
            quarantined.append(suspects.pop(index))
        else:
            suspects[index] = replace(batch, is_blocking=True)
    return replace(schedule, suspects=tuple(suspects.values()), quarantined=tuple(quarantined))


def list_deferred_batches(state: JobState, previous: Schedule, schedule: Schedule) -> set[int]:
    """Return the batches that could keep the last steps from being saved if they moved there.

    A first exit is usually the machine's fault, so its batch may move once.
    """
    known = {batch.batch_index for batch in previous.suspects}
    row = get_batch_indexes(previous, schedule.first_step)
    return {index for group, index in row.items() if group in state.attempt.rejected_groups}.union(
        b.batch_index for b in schedule.suspects if b.fault != "exited" or b.batch_index in known
    )


def announce_quarantine(state: JobState, schedule: Schedule) -> None:
    """Warn of the batches that `schedule` adds to the current epoch's quarantine."""
    known = set(state.schedule.quarantined if state.epoch else ())
    for batch in schedule.quarantined:
        if batch not in known:
            text = f"{describe_batch(batch)}; it is quarantined, see `epochfence batches`"
            state.add_notice(text)
            state.add_incident("quarantine", describe_batch(batch), delays_step=False)
            state.send_message(state.get_members()[:1], LogWarning(text))


def warn_of_pending_batches(state: JobState) -> None:
    """Name the batches that a run's last step leaves neither trained nor quarantined."""
    position = state.epoch and find_checkpoint_position(state.schedule, state.saved_step)
    if not position:
        return
    indexes = set(position.pending_batch_indexes) - set(list_quarantined_batches(state.schedule))
    if not indexes:
        return
    ranges = merge_ranges((index, index + 1) for index in indexes)
    texts = [str(start) if stop == start + 1 else f"{start}-{stop - 1}" for start, stop in ranges]
    if len(texts) > MAX_LISTED_RANGE_COUNT:
        texts[MAX_LISTED_RANGE_COUNT:] = ["..."]
    text = (
        f"the run ends at step {state.saved_step} with pending batches, which failures have left "
        f"neither trained nor quarantined: {', '.join(texts)} ({len(indexes)} in total); they are "
        "issued again if the job continues"
    )
    state.add_notice(text, is_warning=True)


def describe_blocking_batch(schedule: Schedule, step: int) -> str | None:
    for batch in schedule.suspects:
        if batch.is_blocking and step <= batch.step:
            if schedule.is_reproducible:
                return (
                    f"{describe_batch(batch)}, and a reproducible job leaves none out; fix it, "
                    "skip it with `epochfence rollback --skip-batches`, or pass --no-reproducible"
                )
            share = f"{len(schedule.quarantined)} of {schedule.next_index} batches"
            return f"{share} are quarantined, and {describe_batch(batch)}"
    return None


def handle_requeue(state: JobState, request: RequeueBatches) -> CommandResult:
    if not (state.is_recovered and state.epoch):
        return CommandResult(False, "the job has not started or recovered yet")
    quarantined = set(list_quarantined_batches(state.schedule))
    indexes = quarantined if request.batch_indexes is None else set(request.batch_indexes)
    if unknown := indexes - quarantined:
        return CommandResult(False, f"batch {min(unknown)} is not quarantined")
    if all(group.session.final_step <= state.saved_step for group in state.get_members()):
        return CommandResult(False, "no group is training; requeue the batches while the job runs")
    if indexes:
        state.change.requeue_batches(indexes)
        state.suspicion.forget_hangs(indexes)
        if state.change.proposal:
            state.change.drop_proposal()
        require_epoch_change(state, f"{len(indexes)} quarantined batches were requeued")
    return CommandResult(True, f"requeued {len(indexes)} batches")
