"""One write of the state in one of several groups is refused, and not undone like a flipped bit."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.errors import UNSAVED_CHANGE_PREFIX


class SingleWriteTrainer(Trainer):
    final_step = 6
    written_step = 0

    def create_state(self):
        return {**super().create_state(), "bias": np.zeros(3)}

    def compute_gradients(self, step):
        if (step.index, self.group) == (self.written_step, 1) and not step.is_warmup:
            self.written_step = 0
            self.state["bias"] += 1
        return super().compute_gradients(step)


@pytest.mark.parametrize("written_step", [1, 4])
def test_single_write_in_one_group_is_refused(create_job, written_step):
    job = create_job(SingleWriteTrainer, written_step=written_step)
    (member,) = job.get_members(1)
    member.is_exit_expected = True
    job.start_all()
    assert UNSAVED_CHANGE_PREFIX in job.run_until_error(member)
