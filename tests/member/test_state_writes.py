"""One write of the state in one of several groups is refused, and not undone like a flipped bit."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.errors import UNSAVED_CHANGE_PREFIX
from epochfence.testing.memory_faults import create_writable_alias


class SingleWriteTrainer(Trainer):
    final_step = 6
    written_step = 0

    def create_state(self):
        return {**super().create_state(), "bias": np.zeros(3)}

    def compute_gradients(self, step):
        if (step.index, self.group) == (self.written_step, 1) and not step.is_warmup:
            self.written_step = 0
            self.write_state()
        return super().compute_gradients(step)

    def write_state(self):
        create_writable_alias(self.state["bias"])[:] += 1


class NegatingTrainer(SingleWriteTrainer):
    def write_state(self):
        self.state["bias"][0] *= -1  # This changes one bit.


class BufferReadingTrainer(Trainer):
    """ctypes requires write access, although the program only reads."""

    final_step = 3

    def create_replica(self):
        return super().create_replica(writable=["weights"])

    def compute_gradients(self, step):
        np.ctypeslib.as_ctypes(self.state["weights"])
        return super().compute_gradients(step)


@pytest.mark.parametrize("written_step", [1, 4])
@pytest.mark.parametrize("trainer", [SingleWriteTrainer, NegatingTrainer])
def test_single_write_in_one_group_is_refused(create_job, trainer, written_step):
    job = create_job(trainer, written_step=written_step)
    (member,) = job.get_members(1)
    member.is_exit_expected = True
    job.start_all()
    assert UNSAVED_CHANGE_PREFIX in job.run_until_error(member)


def test_declared_array_stays_writable(create_job):
    job = create_job(BufferReadingTrainer)
    job.start_all()
    job.wait_for_success()
    job.check_saved_steps()
