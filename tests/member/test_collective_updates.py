"""With `collective_update`, the ranks of a group apply the same updates in the same order."""

import time
from itertools import groupby

import pytest
from jobs.trainer import Trainer


class CollectiveTrainer(Trainer):
    def create_replica(self):
        return super().create_replica(collective_update=True)

    def apply_update(self, state, gradients, step_index):
        self.record_event("apply", index=step_index)
        super().apply_update(state, gradients, step_index)


def assert_equal_updates(job, group):
    """Compare the ranks' sequences within each pair of processes, up to the kill of one."""
    sequences = [
        [[event.index for event in events] for _, events in groupby(rank_events, lambda e: e.pid)]
        for rank_events in (job.get_events("apply", group=group, rank=rank) for rank in (0, 1))
    ]
    for first, second in zip(*sequences, strict=True):
        length = min(len(first), len(second))
        assert first[:length] == second[:length] and abs(len(first) - len(second)) <= 1


def test_ranks_replay_together_when_their_heal_is_interrupted(start_job):
    job = start_job(
        CollectiveTrainer, group_size=2, group_count=4, min_replicas=2, padding_bytes=1 << 20
    )
    job.wait_for_more_steps(5)
    job.remove_group(3)
    job.start_slow_heal(3, 1.0)
    job.wait_for_event("apply", group=3, pid=job.get_members(3)[0].process.pid)
    job.kill(*job.get_members(2))
    job.wait_for_groups([0, 1, 3])
    assert job.get_commands(job.get_members(3)[0], "GrantReplay")
    job.kill(*job.get_members(3))  # Otherwise the job advances between the reads of both ranks.
    assert_equal_updates(job, 3)


@pytest.mark.parametrize("wiped_rank", [0, 1])
def test_ranks_with_different_bases_restart_from_the_snapshot(start_job, wiped_rank):
    """Alone, one rank would replay from its own step, and the other from the snapshot."""
    job = start_job(CollectiveTrainer, group_size=2, padding_bytes=4 << 20, compute_seconds=0.2)
    job.wait_for_more_steps()
    kept = job.get_members(2)[1 - wiped_rank]
    job.kill(restarted := job.get_members(2)[wiped_rank])
    job.wait_for_groups([0, 1])
    start_time = time.time()
    job.restart(restarted, wipe=True)
    saved_step = job.wait_for_groups(job.all_groups).saved_step
    new, old = (
        [event.index for event in job.get_events("apply", start_time, pid=node.process.pid)]
        for node in (restarted, kept)
    )
    new, old = ([index for index in indexes if index <= saved_step] for indexes in (new, old))
    assert new and old == new
