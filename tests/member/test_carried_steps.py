"""A group dies after its gradient is summed and before it acknowledges the step."""

import time

import pytest
from jobs.trainer import Trainer


class UnevenTrainer(Trainer):
    """Group 0 is slow, so the others wait in the all-reduce long enough to verify their states."""

    compute_seconds = 0.1
    is_next_apply_blocked = False

    def compute_gradients(self, step):
        if self.group == 0:
            time.sleep(0.4)
        is_corrupt = self.has_flag("corrupt")
        self.is_next_apply_blocked = is_corrupt or self.has_flag("intact")
        if is_corrupt:
            with self.replica.use_saved_state():  # The last step's checksum has been compared.
                self.state["weights"] += 1000
        return super().compute_gradients(step)

    def apply_update(self, state, gradients, step_index):
        if self.is_next_apply_blocked:
            self.block_on_flag("armed", step_index)
        super().apply_update(state, gradients, step_index)


@pytest.mark.parametrize(("flag", "is_kept"), [("intact", True), ("corrupt", False)])
def test_applied_step_is_kept_only_if_the_lost_state_was_intact(start_job, flag, is_kept):
    job = start_job(UnevenTrainer, group_size=2)
    job.wait_for_more_steps()
    node = job.get_members(2)[1]
    job.set_flag("armed", node)
    job.set_flag(flag, node)
    step_index = job.wait_for_event("blocked").index
    for group in (0, 1):
        job.wait_for_event("compute", group=group, index=step_index + 1)
    job.remove_group(2)
    saved = job.wait_for_event("saved", group=0, index=step_index)
    job.wait_for_more_steps()
    assert ("2" in saved.batch_indexes) is is_kept
    compute_count = len(job.get_events("compute", group=0, rank=0, index=step_index + 1))
    assert compute_count == (1 if is_kept else 2)
