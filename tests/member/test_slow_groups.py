"""Faults of jobs in which group 1 owns no slice. Its link report is injected."""

from functools import partial

import pytest
from jobs.trainer import Trainer
from member.test_interrupted_reduce import (
    HELD_STEP,
    LargeTrainer,
    wait_for_result_copies,
)
from member.test_sparse_gradients import SparseTrainer, check_tables

from epochfence.collective import Collective, Topology, Tuning
from epochfence.collective.send_queue import Priority
from epochfence.collective.slow_links import LinkReport, SlowLinks
from epochfence.member import runtime

SLOW_GROUP = 1


class SlowLinkTrainer(Trainer):
    """Records the slow groups of each all-reduce that it starts."""

    def create_replica(self, **keywords):
        report = LinkReport(4.0 if self.group == SLOW_GROUP else 1.0, 1.0)
        SlowLinks.get_own_report = lambda *_, is_slow: report
        start_reduce = Collective.start_reduce

        def start_and_record(collective, *arguments, **keywords):
            future = start_reduce(collective, *arguments, **keywords)
            reduction = collective._reduction
            self.record_event("reduce", key=reduction.key, slow=sorted(reduction.slow_groups))
            return future

        Collective.start_reduce = start_and_record
        return super().create_replica(**keywords)


class DenseTrainer(SlowLinkTrainer, LargeTrainer):
    pass


class RowTrainer(SlowLinkTrainer, SparseTrainer):
    """Both all-reduces of a step have slow groups, although they are small."""

    def create_replica(self):
        tuning = Tuning(Topology.DIRECT, min_resumable_bytes=1, min_balanced_bytes=1)
        runtime.Collective = partial(Collective, tuning=tuning)
        return super().create_replica()


def get_slow_groups(job, step):
    """Return them for each operation of `step`, on which all members must have agreed."""
    by_key = {}
    for event in job.get_events("reduce"):
        if event.key[2] == step:
            assert by_key.setdefault(tuple(event.key), event.slow) == event.slow
    return [by_key[key] for key in sorted(by_key)]


@pytest.mark.parametrize("lost_group", [SLOW_GROUP, 2])
def test_repair_keeps_the_batch_of_a_dead_group(start_job, lost_group):
    job = start_job(DenseTrainer, group_count=5, held_priority=int(Priority.FURTHER_COPY))
    wait_for_result_copies(job, 2)
    job.remove_group(lost_group)
    assert str(lost_group) in job.wait_for_event("saved", index=HELD_STEP).batch_indexes
    job.wait_for_success(job.get_members(*set(job.all_groups) - {lost_group}))
    assert get_slow_groups(job, HELD_STEP) == [[SLOW_GROUP]]


def test_repetition_keeps_the_slow_group(start_job):
    job = start_job(DenseTrainer, group_count=5, held_priority=int(Priority.FIRST_COPY))
    wait_for_result_copies(job, 1)
    job.remove_group(2)
    assert "2" not in job.wait_for_event("saved", index=HELD_STEP).batch_indexes
    job.wait_for_success(job.get_members(0, 1, 3, 4))
    assert get_slow_groups(job, HELD_STEP)[:2] == [[SLOW_GROUP]] * 2


def test_sparse_job_continues_after_a_heal_a_mismatch_and_a_service_restart(start_job):
    job = start_job(RowTrainer, group_count=4)

    def wait_for_slow_step():
        steps = (job.wait_for_more_steps().saved_step for _ in range(5))
        assert any([SLOW_GROUP] in get_slow_groups(job, step) for step in steps)

    wait_for_slow_step()
    job.remove_group(2)
    job.restart(*job.get_members(2), wipe=True)
    job.wait_for_groups(job.all_groups)
    wait_for_slow_step()
    job.set_flag("flip_bit_once", *job.get_members(3))
    wait_for_slow_step()
    job.restart(job.services[0])
    wait_for_slow_step()
    job.kill(*job.get_all_members())
    check_tables(job)
