"""Memory faults and stray writes in an epoch that has no second group to compare with."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.state.gradients import GradientBuffer
from epochfence.testing.memory_faults import create_writable_alias


class FaultyTrainer(Trainer):
    """Each step adds 1 to `total`. `fault` occurs once, in step 3."""

    final_step = 5
    fault = ""
    call_count = 0

    def create_state(self):
        return {"total": np.zeros(64)}

    def create_replica(self):
        return super().create_replica(on_saved=None)

    def describe_state(self):
        return {"total": self.state["total"][0]}

    def consume_fault(self, name, step_index):
        if is_due := (self.fault, step_index) == (name, 3):
            self.fault = ""
        return is_due

    def apply_update(self, state, gradients, step_index):
        state["total"] += gradients["total"]
        if self.consume_fault("update", step_index):
            state["total"][0] *= -1
        if (self.fault, step_index) == ("stuck_bit", 3):
            state["total"][0] *= -1
        if self.fault == "counter":
            self.call_count += 1
            state["total"] += self.call_count

    def corrupt_next_gradient(self):
        store_gradients = GradientBuffer.store_gradients

        def store_and_corrupt(buffer, *arguments):
            GradientBuffer.store_gradients = store_gradients
            stored = store_gradients(buffer, *arguments)
            buffer.segments[0][0] *= -1
            return stored

        GradientBuffer.store_gradients = store_and_corrupt

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            if self.consume_fault("gradient", step.index):
                self.corrupt_next_gradient()
            self.replica.submit_gradients({"total": np.ones(64)})
            if self.consume_fault("write", step.index):
                create_writable_alias(self.state["total"])[:] += 100
            if self.consume_fault("small_write", step.index):
                create_writable_alias(self.state["total"])[0] = 100
            if self.consume_fault("negation", step.index):
                create_writable_alias(self.state["total"])[:2] *= -1
            if self.consume_fault("two_flips", step.index):
                create_writable_alias(self.state["total"])[[0, 40]] *= -1
            if self.consume_fault("state", step.index):
                create_writable_alias(self.state["total"])[0] *= -1
            if self.consume_fault("saved_copy", step.index):
                with self.replica.use_saved_state():
                    self.replica._executor.shard._saved.data[7] ^= 1


def start_faulty_job(create_job, fault):
    job = create_job(FaultyTrainer, group_count=1, fault=fault)
    job.start_all()
    return job


@pytest.mark.parametrize("fault", ["update", "state", "two_flips", "saved_copy"])
def test_flipped_bit_is_not_saved_and_ends_no_process(create_job, fault):
    assert start_faulty_job(create_job, fault).wait_for_event("finished").total == 5


def test_update_that_cannot_be_replayed_is_not_saved(create_job):
    job = start_faulty_job(create_job, "counter")
    assert "must be deterministic" in job.run_until_error(*job.get_members(0))
    assert job.require_status().saved_step == 0


def test_bit_that_flips_in_a_submitted_gradient_is_not_saved(create_job):
    assert start_faulty_job(create_job, "gradient").wait_for_event("finished").total == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both applications have the fault")
def test_stuck_bit_is_not_saved(create_job):
    assert start_faulty_job(create_job, "stuck_bit").wait_for_event("finished").total == 5


@pytest.mark.parametrize("fault", ["write", "small_write", "negation"])
def test_single_write_of_the_loop_is_refused(create_job, fault):
    job = start_faulty_job(create_job, fault)
    assert "state tensor 'total' was modified" in job.run_until_error(*job.get_members(0))
