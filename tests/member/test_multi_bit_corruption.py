"""One change of many bits in one group is healed. Its gradient is in no saved step."""

import time

import pytest
from jobs.trainer import Trainer
from member.test_divergence import MixedPrecisionTrainer
from member.test_verification import PipelineTrainer, inject_faults

from epochfence.errors import MEMORY_FAULT_PREFIX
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
    members = job.get_members(2)
    job.set_flag("overwrite", members[1])
    step_index = job.wait_for_event("overwritten").index
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes
    status = job.wait_for_groups(job.all_groups)
    assert "corrupt state on rank 1" in status.group_details[2].detail
    assert status.counters["checksum_mismatches"] == 1
    job.wait_for_more_steps()
    job.check_saved_steps()

    for node in members:
        node.is_exit_expected = True
    job.set_flag("overwrite", members[1])
    assert job.wait_for_exit(members[1]) == [1]
    assert MEMORY_FAULT_PREFIX in members[1].read_log()
    step_index = job.get_events("overwritten")[-1].index
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes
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
    step_index = inject_faults(job, "corrupt", *flags)
    time.sleep(1)  # Groups that had the whole gradient would acknowledge the step meanwhile.
    job.kill(job.services[0], *job.get_members(2))
    job.start(job.services[0])
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes


class SimultaneousWriteTrainer(Trainer):
    def compute_gradients(self, step):
        if step.index == 5 and self.consume_flag("write"):
            with self.replica.use_saved_state():
                create_writable_alias(self.state["weights"])[:] += 1000
            self.block_on_flag("submit", step.index)
        return super().compute_gradients(step)


def test_write_of_all_groups_is_refused_although_the_service_misses_the_reports(create_job):
    job = create_job(SimultaneousWriteTrainer, group_count=2, min_replicas=2)
    members = job.get_all_members()
    for flag in ("write", "submit"):
        job.set_flag(flag, *members)
    job.start_all()
    for node in members:
        node.is_exit_expected = True
    for group in range(2):
        job.wait_for_event("blocked", group=group)
    job.kill(job.services[0])
    job.clear_flag("submit", *members)
    for node in members:
        job.wait_for_log(node, "changed outside the update")
    job.start(job.services[0])
    assert job.wait_for_exit(*members) == [1, 1]
    assert all("was modified outside the update" in node.read_log() for node in members)
    assert max(event.index for event in job.get_events("saved")) == 4
