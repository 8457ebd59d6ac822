"""The next epoch adopts a finished update, whichever group fails around it."""

import ctypes
import time

import pytest
from jobs.trainer import Trainer

from epochfence.testing.memory_faults import create_writable_alias


def get_commands(job, groups, kind, start_time):
    return [
        c for node in job.get_members(*groups) for c in job.get_commands(node, kind, start_time)
    ]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_survivors_keep_an_applied_update(start_job, fault):
    job = start_job(group_size=2, padding_bytes=4 << 20)
    job.wait_for_more_steps()
    start_time = time.time()
    step_index = job.block_trainer("apply", job.get_members(2)[1])
    for group in (0, 1):
        job.wait_for_event("compute", group=group, index=step_index + 1)
    getattr(job, fault)(*job.get_members(2))
    assert "2" in job.wait_for_event("saved", group=1, index=step_index).batch_indexes
    job.wait_for_more_steps()
    assert len(job.get_events("compute", group=1, rank=0, index=step_index + 1)) == 1
    for kind in ("Rollback", "FetchUpdate"):
        assert not get_commands(job, (0, 1), kind, start_time)


def test_majority_keeps_its_update_while_the_minority_heals(start_job):
    job = start_job()
    start_time = time.time()
    step_index = job.block_trainer("apply", *job.get_members(2))
    job.fail_comparison(*job.get_members(2))
    assert "2" in job.wait_for_event("saved", index=step_index).batch_indexes
    job.wait_for_groups(job.all_groups)
    assert not get_commands(job, (0, 1), "Rollback", start_time)


class SummingTrainer(Trainer):
    def create_replica(self):
        return super().create_replica(compute_summand=self.compute_summand)

    def compute_summand(self, gradients):
        self.block_on_flag("summand", int(self.state["step_index"]) + 1)
        if self.consume_flag("flip_update_once"):
            ctypes.c_uint8.from_address(gradients["gradient"].ctypes.data + 6).value ^= 1
            self.record_event("flipped")
        return 0.0


def test_group_whose_all_reduce_ends_after_the_loss_applies_the_adopted_update(start_job):
    job = start_job(SummingTrainer, group_size=2)
    start_time = time.time()
    step_index = job.block_trainer("summand", job.get_members(1)[1])
    job.wait_for_event("compute", group=0, index=step_index + 1)
    job.remove_group(2)
    job.clear_flag("summand", job.get_members(1)[1])
    assert "2" in job.wait_for_event("saved", group=1, index=step_index).batch_indexes
    assert get_commands(job, [1], "FetchUpdate", start_time)
    job.wait_for_more_steps()


@pytest.mark.parametrize("group_count", [1, 3])
def test_update_that_changes_in_memory_is_reduced_again(start_job, group_count):
    job = start_job(SummingTrainer, group_count=group_count)
    job.set_flag("flip_update_once", *job.get_members(0))
    job.wait_for_event("flipped")
    status = job.wait_for_more_steps()
    assert status.counters["aborted_attempts"] == 1 and not status.counters.get("removals")
    job.check_saved_steps()


def test_every_step_has_the_gradients_of_min_replicas_groups(start_job):
    job = start_job(min_replicas=3)
    for group in job.all_groups:
        job.restart(*job.get_members(group))
        job.wait_for_more_steps(5)
    assert {len(event.batch_indexes) for event in job.get_events("saved")} == {3}


class CorruptTrainer(Trainer):
    def compute_gradients(self, step):
        if self.consume_flag("corrupt"):
            with self.replica.use_saved_state():  # The last step's checksum has been compared.
                create_writable_alias(self.state["weights"])[0] *= -1
            self.record_event("corrupt", index=step.index)
        return super().compute_gradients(step)


def test_gradient_of_corrupt_weights_is_not_kept(start_job):
    job = start_job(CorruptTrainer, group_size=2)
    job.wait_for_more_steps()
    job.set_flag("corrupt", job.get_members(2)[1])
    step_index = job.wait_for_event("corrupt").index
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes
    assert "corrupt state on rank 1" in job.require_status().group_details[2].detail
    job.check_saved_steps()
