"""What rollbacks have skipped, and what the operator has requeued, stays in effect."""

import pytest
from msgspec.structs import replace

from epochfence.launcher.policy import MAX_START_FAILURES_OF_ALL
from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import FailedBatch, Schedule
from epochfence.protocol.schedule import (
    count_batches_before,
    create_batch_position,
    create_fork_schedule,
    create_initial_schedule,
    find_batch_position,
    get_batch_index,
    list_quarantined_batches,
    parse_batch_position,
    select_warmup_batch,
)


def create_schedule(next_index, quarantined):
    batches = tuple(FailedBatch(index, (0, 1, 2), 3, "hung") for index in quarantined)
    return Schedule(next_index=next_index, quarantined=batches)


def list_issued_batches(previous, step_count):
    """Return the batches of a single group after `batches --requeue-all`."""
    requeued = list_quarantined_batches(previous)
    schedule = plan_schedule(previous, 1, [0], lookahead=2, requeued=requeued)
    return [get_batch_index(schedule, step, 0) for step in range(1, step_count + 1)]


def test_fork_skips_quarantined_batches_and_keeps_requeues():
    point, parent = create_schedule(10, [2, 4, 6]), create_schedule(20, [4, 6, 12])
    fork = create_fork_schedule(point, parent, ((5, 12),))
    assert list_quarantined_batches(fork) == (4,)
    assert list_issued_batches(fork, 4) == [2, 4, 12, 13]


def test_chain_of_jobs_issues_no_skipped_batch():
    text, issued = "2:1/3-4,7-9", []
    for _ in range(5):
        initial = create_initial_schedule(parse_batch_position(text))
        schedule = plan_schedule(initial, 1, [0], lookahead=2)
        issued.append(get_batch_index(schedule, 1, 0))
        text = str(find_batch_position(schedule, 2))
    assert (issued, text) == ([1, 5, 6, 10, 11], "12/3-4,7-9")


@pytest.mark.parametrize(
    ("text", "consumed_count"), [("0/0-4", 0), ("5/5-6", 5), ("5:1/2-3", 3), ("12/3-4,7-9,20", 7)]
)
def test_skipped_batches_do_not_count_as_consumed(text, consumed_count):
    position = parse_batch_position(text)
    assert position.consumed_count == consumed_count
    assert count_batches_before(create_initial_schedule(position), 1) == consumed_count
    fields = consumed_count, position.pending_batch_indexes, position.skipped_batches
    assert create_batch_position(*fields) == position


def test_new_batch_replaces_pending_batches_that_keep_failing():
    initial = create_initial_schedule(parse_batch_position("200:24,49,74,99"))
    schedule, failures = plan_schedule(initial, 1, [0], lookahead=2), ()
    for _ in range(MAX_START_FAILURES_OF_ALL - 1):
        failures += (FailedBatch(get_batch_index(schedule, 1, 0), (0,), 1, "exited"),)
        blamed = replace(schedule, suspects=failures)
        schedule = plan_schedule(
            blamed, 1, [0], lookahead=2, rejected=[0], is_first_row_fixed=False
        )
    assert get_batch_index(schedule, 1, 0) >= 204


@pytest.mark.parametrize("text", ["5/", "5/4-6", "5/9-7", "5/a", "5/6/7", "5:1/1-2"])
def test_invalid_skipped_range_is_refused(text):
    with pytest.raises(ValueError, match=r"expected|FIRST-LAST"):
        parse_batch_position(text)


@pytest.mark.parametrize("first_index", [3, 0])
@pytest.mark.parametrize("step", [1, 10])
def test_continuing_job_does_not_warm_up_on_a_skipped_batch(first_index, step):
    previous = plan_schedule(Schedule(skipped=((first_index, 6),)), 1, [0], lookahead=2)
    initial = create_initial_schedule(find_batch_position(previous, 10))
    batch_index = select_warmup_batch(plan_schedule(initial, 1, [0], lookahead=2), step)
    assert batch_index not in range(first_index, 6)


def test_warmup_uses_the_highest_consumed_batch():
    """A joiner then reads its stream before its admission."""
    schedule = plan_schedule(Schedule(), 1, [0, 1], lookahead=2)
    assert select_warmup_batch(schedule, 2501) == 4999
