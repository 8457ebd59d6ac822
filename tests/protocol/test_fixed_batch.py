"""The schedules of a fixed global batch, in arbitrary sequences of epochs."""

from itertools import chain
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from epochfence import ConfigurationError
from epochfence.protocol.batch_counts import get_batch_count, parse_batch_counts, split_batch_count
from epochfence.protocol.fixed_planning import plan_fixed_schedule, prepend_row, release_batches
from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import FailedBatch, Schedule
from epochfence.protocol.schedule import (
    count_batches,
    count_batches_before,
    find_pending_batches,
    get_batch_list,
    get_batch_lists,
    list_contributors,
    list_quarantined_batches,
)
from epochfence.quorum.state.suspicion import Suspicion
from epochfence.quorum.steps.quarantine import ATTEMPT_COUNT, apply_faults
from epochfence.testing.checker import batches as checker
from epochfence.testing.checker import messages

ALL_GROUPS = range(5)
ramps = st.sampled_from(["1", "3", "5", "12", "2,4:9,9:4", "16,3:7"]).map(parse_batch_counts)
randoms = st.randoms(use_true_random=True)


def list_batches(schedule, step):
    return sorted(chain(*get_batch_lists(schedule, step).values()))


def iter_epochs(random, counts):
    """Yield each previous schedule, its successor, its continuing groups and its saved steps."""
    schedule, groups, step = Schedule(), set(), 1
    for _ in range(10):
        previous, old_groups = schedule, groups
        groups = set(random.sample(ALL_GROUPS, random.randint(1, len(ALL_GROUPS))))
        schedule = plan_fixed_schedule(
            previous,
            step,
            sorted(groups),
            counts,
            shares={group: random.choice((1000, 1000, 300)) for group in groups},
            admitted=groups - old_groups,
            failed=old_groups - groups,
        )
        steps = range(step, step := step + random.randint(0, 3))
        yield previous, schedule, groups & old_groups, steps


@settings(max_examples=200)
@given(random=randoms, counts=ramps)
def test_step_has_the_same_batches_whichever_groups_fail(random, counts):
    consumed_count = 0
    for _, schedule, _, steps in iter_epochs(random, counts):
        recorded = msgspec.convert(msgspec.to_builtins(schedule), messages.Schedule)
        for step in steps:
            assert count_batches_before(schedule, step) == consumed_count
            expected = range(consumed_count, consumed_count + get_batch_count(counts, step))
            assert list_batches(schedule, step) == list(expected)
            assert count_batches(schedule, step) == len(expected)
            row = get_batch_lists(schedule, step)
            assert row == checker._assign_batches([recorded], step)
            assert row.keys() == set(list_contributors(schedule, step))
            assert all(get_batch_list(schedule, step, g) == row.get(g, ()) for g in ALL_GROUPS)
            consumed_count = expected.stop


@settings(max_examples=200)
@given(random=randoms, counts=ramps)
def test_continuing_contributor_keeps_its_list_and_is_preferred(random, counts):
    for previous, schedule, continuing, steps in iter_epochs(random, counts):
        current = continuing.intersection(previous.contributors)
        retained = current.intersection(schedule.contributors)
        assert len(retained) == min(len(current), len(schedule.contributors))
        for group in retained:
            kept = get_batch_list(previous, steps.start, group)
            assert set(kept) <= set(get_batch_list(schedule, steps.start, group))


@pytest.mark.parametrize(("group_count", "list_length"), [(2, 4), (4, 8), (4, 1), (16, 32)])
def test_survivors_share_the_list_of_a_lost_group(group_count, list_length):
    groups, counts = range(group_count), ((1, group_count * list_length),)
    first = plan_fixed_schedule(Schedule(), 1, groups, counts, admitted=groups)
    second = plan_fixed_schedule(first, 7, groups[1:], counts, failed=[0])
    for step in (7, 8):
        longest = max(map(len, get_batch_lists(second, step).values()))
        assert longest == list_length - (-list_length // (group_count - 1))


@settings(max_examples=200)
@given(random=randoms, counts=ramps, period=st.integers(2, 20))
def test_each_batch_is_saved_once_or_pending_or_quarantined(random, counts, period):
    schedule, step, consumed = Schedule(), 1, []
    for _ in range(60):
        change = SimpleNamespace(batch_faults={})
        state = SimpleNamespace(change=change, suspicion=Suspicion(), epoch=None)
        for group, indexes in get_batch_lists(schedule, step).items():
            for index in [index for index in indexes if index % period == 0][:1]:
                fault = random.choice(["exited", "hung", "non_finite", "outlier"])
                state.change.batch_faults[group] = fault
                state.suspicion.record_started_batch(group, step, random.choice([index, None]))
        faults = state.change.batch_faults
        groups = sorted(random.sample(ALL_GROUPS, random.randint(1, len(ALL_GROUPS))))
        schedule = plan_fixed_schedule(
            apply_faults(state, schedule, step, len(groups)),
            step,
            groups,
            counts,
            admitted=[group for group in faults if faults[group] in ("exited", "hung")],
            rejected=[group for group in faults if faults[group] in ("non_finite", "outlier")],
            failed=faults,
            requeued=[i for i in list_quarantined_batches(schedule) if random.random() < 0.05],
        )
        for step in range(step, step + random.randint(1, 3)):  # noqa: B020
            assert len(list_batches(schedule, step)) == get_batch_count(counts, step)
            assert get_batch_lists(schedule, step).keys() <= set(groups)
        consumed += chain(*(list_batches(schedule, s) for s in range(schedule.first_step, step)))
        assert count_batches_before(schedule, step) == len(set(consumed)) == len(consumed)
        missing = set(range(max(consumed, default=0))).difference(consumed)
        assert find_pending_batches(schedule, step) == tuple(sorted(missing))
        assert all(len(batch.groups) >= ATTEMPT_COUNT for batch in schedule.quarantined)


def test_adopted_step_keeps_its_lists_when_the_fixed_batch_ends():
    fixed = plan_fixed_schedule(Schedule(), 1, [0, 1], ((1, 4),))
    elastic = plan_schedule(release_batches(fixed, 4), 4, [0, 1], lookahead=2)
    schedule = prepend_row(elastic, get_batch_lists(fixed, 3))
    rows = [list_batches(schedule, step) for step in range(3, 7)]
    assert rows == [[8, 9, 10, 11], [12, 13], [14, 15], [16, 17]]
    assert [count_batches_before(schedule, step) for step in (3, 4, 7)] == [8, 12, 18]


def test_lists_follow_the_shares_but_are_never_empty():
    assert split_batch_count(10, (1000, 500, 1000)) == (0, 4, 6, 10)
    assert split_batch_count(10, (1000, 1)) == (0, 9, 10)


@pytest.mark.parametrize("text", ["", "-1", "4,", "4,8", "4,1:8", "4,9:8,9:2", "4,9:0", "65537"])
def test_invalid_ramp_is_refused(text):
    with pytest.raises(ConfigurationError, match="batches_per_step="):
        parse_batch_counts(text)


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("fault", ["hung", "exited"])
@pytest.mark.parametrize("batch_index", range(12))
def test_suspect_of_any_step_keeps_its_step_in_a_reproducible_job(batch_index, fault, is_blocking):
    """A suspect belongs to a later step once the service has dropped an adopted one."""
    counts = parse_batch_counts("4")
    schedule = plan_fixed_schedule(Schedule(), 4, [0, 1, 2, 3], counts, is_reproducible=True)
    rows = [get_batch_lists(schedule, step) for step in (4, 5, 6)]
    schedule = plan_fixed_schedule(schedule, 7, [0, 1, 2, 3], counts, is_reproducible=True)
    for row in reversed(rows):
        schedule = prepend_row(schedule, row)
    suspect = FailedBatch(batch_index, (1,), 4 + batch_index // 4, fault, is_blocking)
    schedule = msgspec.structs.replace(schedule, suspects=(suspect,))
    schedule = plan_fixed_schedule(schedule, 4, [0, 3], counts, is_reproducible=True)
    batch_indexes = [list_batches(schedule, step) for step in range(4, 9)]
    assert batch_indexes == [list(range(first, first + 4)) for first in range(0, 20, 4)]
