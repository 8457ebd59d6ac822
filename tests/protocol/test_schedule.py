"""Properties of the batch schedule under random epoch changes."""

from collections.abc import Iterator
from dataclasses import dataclass
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import FailedBatch, Schedule
from epochfence.protocol.schedule import (
    BatchPosition,
    count_batches_before,
    count_contributors,
    create_initial_schedule,
    find_pending_batches,
    get_batch_index,
    get_batch_indexes,
    list_quarantined_batches,
    parse_batch_position,
    select_warmup_batch,
)
from epochfence.quorum.state.suspicion import Suspicion
from epochfence.quorum.steps.quarantine import ATTEMPT_COUNT, apply_faults

ALL_GROUPS = range(6)
FIRST_POSITION = BatchPosition()
many_examples = settings(max_examples=200)


@dataclass(frozen=True)
class Epoch:
    previous: Schedule
    schedule: Schedule
    groups: frozenset[int]
    admitted: frozenset[int]
    rejected: frozenset[int]
    lookahead: int
    is_first_row_fixed: bool
    saved_step_count: int

    @property
    def saved_steps(self) -> range:
        return range(self.schedule.first_step, self.schedule.first_step + self.saved_step_count)


def create_subsets(groups: frozenset[int]) -> st.SearchStrategy[frozenset[int]]:
    empty = st.just(frozenset[int]())
    return empty | st.frozensets(st.sampled_from(sorted(groups))) if groups else empty


@st.composite
def create_histories(draw: st.DrawFn, position: BatchPosition = FIRST_POSITION) -> list[Epoch]:
    """A restarted service may change `lookahead` between epochs."""
    epochs: list[Epoch] = []
    previous, old_groups, step = create_initial_schedule(position), frozenset[int](), 1
    options = st.integers(2, 5)
    usual_options = draw(options)
    for _ in range(draw(st.integers(1, 8))):
        lookahead = draw(st.just(usual_options) | options)
        groups = draw(st.frozensets(st.sampled_from(ALL_GROUPS), min_size=1))
        admitted = (groups - old_groups) | draw(create_subsets(groups))
        is_fixed = bool(epochs) and draw(st.booleans())
        candidates = (groups - admitted).intersection(get_batch_indexes(previous, step))
        rejected = frozenset() if is_fixed else draw(create_subsets(candidates))
        schedule = plan_schedule(
            previous,
            step,
            sorted(groups),
            lookahead=lookahead,
            admitted=admitted,
            rejected=rejected,
            is_first_row_fixed=is_fixed,
        )
        count = draw(st.integers(0, 8))
        epochs.append(
            Epoch(previous, schedule, groups, admitted, rejected, lookahead, is_fixed, count)
        )
        previous, old_groups, step = schedule, groups, step + count
    return epochs


def iterate_saved_batches(epochs: list[Epoch]) -> Iterator[int]:
    for epoch in epochs:
        for step in epoch.saved_steps:
            yield from get_batch_indexes(epoch.schedule, step).values()


def get_inspected_steps(epoch: Epoch) -> range:
    """Return the steps with explicit rows and two that follow, except an adopted first step."""
    first_step = epoch.schedule.first_step
    return range(first_step + epoch.is_first_row_fixed, first_step + len(epoch.schedule.rows) + 2)


@many_examples
@given(epochs=create_histories())
def test_no_batch_is_repeated_or_skipped(epochs):
    schedule, step = epochs[-1].schedule, epochs[-1].saved_steps.stop
    batches = list(iterate_saved_batches(epochs))
    for later_step in range(step, step + len(schedule.rows) + len(schedule.returned) + 1):
        batches += get_batch_indexes(schedule, later_step).values()
    assert sorted(batches) == list(range(len(batches)))


@many_examples
@given(epochs=create_histories())
def test_count_batches_before_equals_the_saved_batches(epochs):
    batch_count = 0
    for epoch in epochs:
        for step in epoch.saved_steps:
            assert count_batches_before(epoch.schedule, step) == batch_count
            batch_count += len(get_batch_indexes(epoch.schedule, step))
        assert count_batches_before(epoch.schedule, epoch.saved_steps.stop) == batch_count


def compute_position(consumed: set[int]) -> BatchPosition:
    pending = (index for index in range(max(consumed, default=0)) if index not in consumed)
    return BatchPosition(len(consumed), tuple(pending))


@many_examples
@given(data=st.data())
def test_position_equals_the_saved_batches_in_a_chain_of_jobs(data):
    consumed: set[int] = set()
    position = FIRST_POSITION
    for _ in range(3):
        for epoch in data.draw(create_histories(parse_batch_position(str(position)))):
            for step in range(epoch.saved_steps.start, epoch.saved_steps.stop + 1):
                position = BatchPosition(
                    count_batches_before(epoch.schedule, step),
                    find_pending_batches(epoch.schedule, step),
                )
                assert position == compute_position(consumed)
                if step in epoch.saved_steps:
                    batches = get_batch_indexes(epoch.schedule, step).values()
                    assert consumed.isdisjoint(batches)
                    consumed.update(batches)


@pytest.mark.parametrize(
    "text", ["", "-1", "1.5", "None", "3:", "3:1,1", "3:2,1", "3:-1", "3:3", "0:0", str(1 << 64)]
)
def test_invalid_position_is_refused(text):
    with pytest.raises(ValueError, match="expected"):
        parse_batch_position(text)


@many_examples
@given(epochs=create_histories())
def test_every_step_has_consistent_contributors_of_its_epoch(epochs):
    for epoch in epochs:
        for step in get_inspected_steps(epoch):
            row = get_batch_indexes(epoch.schedule, step)
            assert row and row.keys() <= epoch.groups
            assert count_contributors(epoch.schedule, step) == len(row)
            for group in ALL_GROUPS:
                assert get_batch_index(epoch.schedule, step, group) == row.get(group)


@many_examples
@given(epochs=create_histories())
def test_continuing_contributor_keeps_its_batches_for_the_lookahead(epochs):
    for epoch in epochs:
        first_step = epoch.schedule.first_step
        for group in set(epoch.schedule.contributors) - epoch.admitted:
            for step in range(first_step + (group in epoch.rejected), first_step + epoch.lookahead):
                if (batch_index := get_batch_index(epoch.previous, step, group)) is not None:
                    assert get_batch_index(epoch.schedule, step, group) == batch_index


@many_examples
@given(epochs=create_histories())
def test_every_group_contributes_after_the_first_step(epochs):
    for epoch in epochs:
        for step in get_inspected_steps(epoch):
            if step > epoch.schedule.first_step:
                assert count_contributors(epoch.schedule, step) == len(epoch.groups)


@many_examples
@given(epochs=create_histories())
def test_admitted_group_has_weight_zero_in_its_first_step(epochs):
    for epoch in epochs:
        if not epoch.is_first_row_fixed:
            step = epoch.schedule.first_step
            retaining = epoch.groups - epoch.admitted - epoch.rejected
            expected = retaining.intersection(get_batch_indexes(epoch.previous, step))
            assert get_batch_indexes(epoch.schedule, step).keys() == (expected or epoch.groups)


@many_examples
@given(epochs=create_histories())
def test_rejected_batch_is_not_in_the_repeated_step(epochs):
    for epoch in epochs:
        step = epoch.schedule.first_step
        rejected = {get_batch_index(epoch.previous, step, group) for group in epoch.rejected}
        assert rejected.isdisjoint(get_batch_indexes(epoch.schedule, step).values())


@many_examples
@given(epochs=create_histories())
def test_adopted_step_keeps_the_batches_of_removed_groups(epochs):
    for epoch in epochs:
        if epoch.is_first_row_fixed:
            step = epoch.schedule.first_step
            expected = get_batch_indexes(epoch.previous, step)
            assert get_batch_indexes(epoch.schedule, step) == expected


def test_batches_of_a_removed_group_are_assigned_first():
    first = plan_schedule(Schedule(), 1, [0, 1, 2], lookahead=2, admitted=[0, 1, 2])
    second = plan_schedule(first, 2, [0, 1], lookahead=2)
    rows = [get_batch_indexes(second, step) for step in range(2, 6)]
    assert rows == [{0: 3, 1: 4}, {0: 6, 1: 7}, {0: 5, 1: 8}, {0: 9, 1: 10}]


def test_single_group_retries_a_suspect_before_a_batch_that_was_never_issued():
    suspect = FailedBatch(0, (0,), 1, "exited")
    previous = Schedule(1, tuple({0: index} for index in range(6)), (0,), (), 6, (suspect,))
    schedule = plan_schedule(previous, 1, [0], lookahead=2, admitted=[0])
    batches = [get_batch_index(schedule, step, 0) for step in range(1, 8)]
    assert sorted(batches) == list(range(7)) and batches[batches.index(0) + 1] == 6


@pytest.mark.parametrize(("attempt_count", "is_retried"), [(1, True), (2, False)])
def test_suspect_is_retried_at_once_unless_a_retry_has_exited_in_that_step(
    attempt_count, is_retried
):
    """The exit in step 5 may be that of the speculative computation of batch 0."""
    suspects = (
        FailedBatch(0, (0,), 1, "exited"),
        FailedBatch(5, (0,) * attempt_count, 5, "exited"),
    )
    previous = Schedule(5, ({0: 5}, {0: 0}, {0: 6}), (0,), (), 7, suspects)
    schedule = plan_schedule(previous, 5, [0], lookahead=2, admitted=[0])
    assert (get_batch_index(schedule, 5, 0) == 0) is is_retried


@st.composite
def create_faulty_histories(draw):
    """Return schedules with suspects, quarantined and requeued batches, and their saved steps."""
    random = draw(st.randoms(use_true_random=True))
    all_groups = range(draw(st.integers(1, 4)))
    min_count, period = draw(st.integers(1, len(all_groups))), draw(st.integers(1, 5))
    share = draw(st.sampled_from([0, 0.02]))  # Without requeues, the quarantine fills up.
    history, schedule, step = [], Schedule(), 1
    for _ in range(120):
        is_fixed = bool(history) and random.random() < 0.3
        kinds = ["exited", "hung"] + ([] if is_fixed else ["non_finite", "outlier"])
        row = get_batch_indexes(schedule, step + is_fixed)
        faults = {g: random.choice(kinds) for g, index in row.items() if index % period == 0}
        rejected = {g for g, fault in faults.items() if fault in ("non_finite", "outlier")}
        groups = sorted(random.sample(all_groups, random.randint(min_count, len(all_groups))))
        state = SimpleNamespace(
            change=SimpleNamespace(batch_faults=faults),
            suspicion=Suspicion(),
            epoch=None,
        )
        requeued = {i for i in list_quarantined_batches(schedule) if random.random() < share}
        retained = set(list_quarantined_batches(schedule)) - requeued
        schedule = plan_schedule(
            apply_faults(state, schedule, step + is_fixed, len(groups)),
            step,
            groups,
            lookahead=random.randint(2, 5),
            min_contributors=min_count,
            admitted=faults.keys() - rejected,
            rejected=rejected,
            is_first_row_fixed=is_fixed,
            requeued=requeued,
        )
        quarantined = set(list_quarantined_batches(schedule))
        assert retained <= quarantined and requeued.isdisjoint(quarantined)
        history.append((schedule, range(step, step := step + random.randint(0, 2))))
    return history


@many_examples
@given(history=create_faulty_histories())
def test_each_batch_is_saved_once_or_pending_or_quarantined(history):
    consumed = []
    for schedule, steps in history:
        for step in steps:
            row = get_batch_indexes(schedule, step)
            assert row
            consumed += row.values()
        pending = find_pending_batches(schedule, steps.stop)
        position = BatchPosition(count_batches_before(schedule, steps.stop), pending)
        assert position == compute_position(set(consumed))
        batches = [*consumed, *list_quarantined_batches(schedule)]
        for offset in range(len(schedule.rows) + len(schedule.returned) + 1):
            batches += get_batch_indexes(schedule, steps.stop + offset).values()
        assert sorted(batches) == list(range(len(batches)))
        assert all(len(batch.groups) >= ATTEMPT_COUNT for batch in schedule.quarantined)
        failed = {batch.batch_index for batch in (*schedule.suspects, *schedule.quarantined)}
        assert select_warmup_batch(schedule, steps.stop) not in failed
