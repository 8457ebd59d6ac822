"""A write of the state is refused, unless it cannot be told from a memory fault of one group."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.errors import UNSAVED_CHANGE_PREFIX
from epochfence.testing.memory_faults import create_writable_alias


class SingleWriteTrainer(Trainer):
    final_step = 6
    written_step = 0
    writing_groups = (1,)

    def create_state(self):
        return {**super().create_state(), "bias": np.zeros(3)}

    def compute_gradients(self, step):
        is_writer = self.group in self.writing_groups
        if is_writer and step.index == self.written_step and not step.is_warmup:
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
def test_single_write_through_the_state_in_one_group_is_refused(create_job, written_step):
    job = create_job(NegatingTrainer, written_step=written_step)
    (member,) = job.get_members(1)
    member.is_exit_expected = True
    job.start_all()
    assert UNSAVED_CHANGE_PREFIX in job.run_until_error(member)


@pytest.mark.parametrize("written_step", [1, 4])
@pytest.mark.parametrize(("group_count", "writing_groups"), [(1, [0]), (3, [0, 2]), (3, [0, 1, 2])])
def test_single_write_through_an_alias_is_refused_without_a_sole_reporter(
    create_job, written_step, group_count, writing_groups
):
    job = create_job(
        SingleWriteTrainer,
        group_count=group_count,
        min_replicas=group_count,
        written_step=written_step,
        writing_groups=writing_groups,
    )
    job.start_all()
    for node in job.get_all_members():
        node.is_exit_expected = True
    assert UNSAVED_CHANGE_PREFIX in job.run_until_error(job.get_members(0)[0])
    assert all(event.index < written_step for event in job.get_events("saved"))


@pytest.mark.parametrize("written_step", [1, 4])
def test_single_change_of_one_group_is_undone_with_a_warning(create_job, written_step):
    job = create_job(SingleWriteTrainer, min_replicas=3, written_step=written_step)
    job.start_all()
    job.wait_for_success()
    job.check_saved_steps()
    assert "changed outside the update, in 'bias'" in job.get_members(1)[0].read_log()


def test_declared_array_stays_writable(create_job):
    job = create_job(BufferReadingTrainer)
    job.start_all()
    job.wait_for_success()
    job.check_saved_steps()
