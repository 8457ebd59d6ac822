"""A change of many bits counts as the program's write. Its gradient is in no saved step."""

import time

import pytest
from jobs.trainer import Trainer
from member.test_divergence import MixedPrecisionTrainer
from member.test_verification import PipelineTrainer, inject_faults

from epochfence.errors import UNSAVED_CHANGE_PREFIX
from epochfence.testing.memory_faults import create_writable_alias


class OverwritingTrainer(Trainer):
    corrupt_name = "weights"

    def compute_gradients(self, step):
        if self.consume_flag("overwrite"):
            with self.replica.use_saved_state():  # The last step's checksum has been compared.
                create_writable_alias(self.state[self.corrupt_name])[:] += 1000
            self.record_event("overwritten", index=step.index)
        return super().compute_gradients(step)


class WorkingCopyOverwritingTrainer(OverwritingTrainer, MixedPrecisionTrainer):
    corrupt_name = "working_copy"


class OverwritingPipelineTrainer(PipelineTrainer):
    def inject_faults(self, step):
        with self.replica.use_saved_state():
            create_writable_alias(self.state["weights"])[:] += 1000
        super().inject_faults(step)


@pytest.mark.parametrize("trainer", [OverwritingTrainer, WorkingCopyOverwritingTrainer])
def test_gradient_of_an_overwritten_tensor_is_not_kept(start_job, trainer):
    job = start_job(trainer, group_size=2)
    job.wait_for_more_steps()
    for node in (members := job.get_members(2)):
        node.is_exit_expected = True
    job.set_flag("overwrite", members[1])
    step_index = job.wait_for_event("overwritten").index
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes
    assert job.wait_for_exit(members[1]) == [1]
    assert UNSAVED_CHANGE_PREFIX in members[1].read_log()
    job.restart(*members)
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    job.check_saved_steps()


@pytest.mark.parametrize("frozen_gradient_size", [0, 1])
@pytest.mark.parametrize("flags", [["checksum"], []], ids=["checksum runs", "result is lost"])
def test_gradient_of_an_overwritten_stage_is_not_kept_when_the_service_fails(
    start_job, flags, frozen_gradient_size
):
    job = start_job(
        OverwritingPipelineTrainer, group_size=2, frozen_gradient_size=frozen_gradient_size
    )
    for node in job.get_members(2):
        node.is_exit_expected = True
    step_index = inject_faults(job, "corrupt", *flags)
    time.sleep(1)  # Groups that had the whole gradient would acknowledge the step meanwhile.
    job.kill(job.services[0], *job.get_members(2))
    job.start(job.services[0])
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes
