"""With default settings, no gradient of a state with a flipped bit is saved."""

import time

import numpy as np
from jobs.trainer import Trainer

from epochfence.testing.memory_faults import create_writable_alias


class FlippingTrainer(Trainer):
    """The gradient depends on a float16 copy that each update overwrites."""

    def create_state(self):
        return {**super().create_state(), "half": np.ones(1000, np.float16)}

    def compute_gradients(self, step):
        gradient = super().compute_gradients(step)["gradient"]
        if self.consume_flag("flip_sign_once"):
            create_writable_alias(self.state["half"]).view(np.uint16)[0] ^= 1 << 15
            self.record_event("flipped")
        return {"gradient": gradient * self.state["half"][0]}

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        state["half"][:] = 1


def block_on_saved_state(job, node):
    job.wait_for_more_steps()
    step_index = job.block_trainer("compute", node)
    job.wait_for_step(step_index - 1)
    return step_index


def flip_sign_bit(job, node):
    job.set_flag("flip_sign_once", node)
    job.clear_flag("compute", node)
    job.wait_for_event("flipped")


def test_gradient_of_a_flipped_copy_is_not_saved(start_job):
    job = start_job(FlippingTrainer)
    (node,) = job.get_members(0)
    step_index = block_on_saved_state(job, node)
    flip_sign_bit(job, node)
    job.wait_for_step(step_index + 3)
    job.check_saved_steps()


def test_gradient_of_a_flipped_copy_is_not_saved_after_its_group_and_the_service_crash(start_job):
    job = start_job(FlippingTrainer, padding_bytes=16 << 20)
    service, (node,) = job.services[0], job.get_members(0)
    step_index = block_on_saved_state(job, node)
    job.pause(service)
    flip_sign_bit(job, node)
    time.sleep(0.5)  # The other groups would apply and acknowledge an unverified gradient.
    job.kill(node, service)
    job.start(service, node)
    job.wait_for_step(step_index + 3)
    job.check_saved_steps()
