"""A heal across a step that an epoch of one group has saved with a stuck bit."""

from jobs.trainer import Trainer


class StuckBitTrainer(Trainer):
    """The second update after the flag "stuck_bit" is wrong in both applications."""

    padding_bytes = 1
    wrong_step = None

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        if self.consume_flag("stuck_bit"):
            self.wrong_step = step_index + 1
        if step_index == self.wrong_step:
            state["padding"][0] ^= 1

    def handle_saved(self, saved):
        pass


def test_learner_continues_from_a_newer_snapshot(start_job):
    job = start_job(StuckBitTrainer, group_count=2, group_size=2, min_replicas=1)
    job.remove_group(1)
    learner = job.get_members(1)[1]
    job.set_flag("compute", learner)
    job.start(*job.get_members(1))
    job.wait_for_event("blocked")  # Its warm-up follows the copy of the snapshot.
    job.set_flag("stuck_bit", job.get_members(0)[1])
    job.wait_for_more_steps(4)
    job.clear_flag("compute", learner)
    job.wait_for_groups(job.all_groups)
    assert "requesting a newer snapshot" in learner.read_log()
