"""A group dies after its gradient is summed and before it acknowledges the step."""

import time

import pytest
from jobs.trainer import Trainer


class UnevenTrainer(Trainer):
    """Group 0 is slow, so the others wait in the all-reduce long enough to verify their states."""

    compute_seconds = 0.1

    def compute_gradients(self, step):
        if self.group == 0:
            time.sleep(0.4)
        return super().compute_gradients(step)


@pytest.mark.parametrize("lost_group", [2, 0], ids=["waiting group", "slowest group"])
def test_applied_step_is_kept_only_if_the_lost_state_was_verified(start_job, lost_group):
    job = start_job(UnevenTrainer, group_size=2, padding_bytes=4 << 20)
    job.wait_for_more_steps()
    step_index = job.block_trainer("apply", job.get_members(lost_group)[1])
    for group in set(job.all_groups) - {lost_group}:
        job.wait_for_event("compute", group=group, index=step_index + 1)
    job.remove_group(lost_group)
    saved = job.wait_for_event("saved", group=1, index=step_index)
    job.wait_for_more_steps()
    is_verified = any(
        command["step"] == step_index and command.get("verifies_state", False)
        for command in job.get_commands(job.get_members(lost_group)[0], "Compute")
    )
    assert is_verified or lost_group == 0
    assert (str(lost_group) in saved.batch_indexes) is is_verified
    compute_count = len(job.get_events("compute", group=1, rank=0, index=step_index + 1))
    assert compute_count == (1 if is_verified else 2)


class CorruptTrainer(UnevenTrainer):
    def compute_gradients(self, step):
        if self.consume_flag("corrupt"):
            with self.replica.use_saved_state():  # The last step's checksum has been compared.
                self.state["weights"] += 1000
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
