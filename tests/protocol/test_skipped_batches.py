"""What rollbacks have skipped, and what the operator has requeued, stays in effect."""

from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import FailedBatch, Schedule
from epochfence.protocol.schedule import (
    create_fork_schedule,
    get_batch_index,
    list_quarantined_batches,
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
