"""Memory faults and stray writes in an epoch that has no second group to compare with."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.state import GradientBuffer


class FaultyTrainer(Trainer):
    """Each step adds 1 to `total`. `fault` occurs once, in step 3."""

    final_step = 5
    fault = ""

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
                self.state["total"] += 100


def start_faulty_job(create_job, fault):
    job = create_job(FaultyTrainer, group_count=1, fault=fault)
    job.start_all()
    return job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the update is applied only once")
def test_bit_that_flips_in_an_update_is_not_saved(create_job):
    assert start_faulty_job(create_job, "update").wait_for_event("finished").total == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored gradient has no checksum")
def test_bit_that_flips_in_a_submitted_gradient_is_not_saved(create_job):
    assert start_faulty_job(create_job, "gradient").wait_for_event("finished").total == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write is taken for a flipped bit")
def test_single_write_of_the_loop_is_refused(create_job):
    job = start_faulty_job(create_job, "write")
    assert "state tensor 'total' was modified" in job.run_until_error(*job.get_members(0))
