"""An aborted step in a group of which only rank 0 calls `use_saved_state`."""

from jobs.trainer import Trainer


class EvaluatingTrainer(Trainer):
    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            self.replica.submit_gradients(self.compute_gradients(step))
            if self.rank == 0:
                with self.replica.use_saved_state():
                    pass


def test_ranks_get_the_same_warmups_after_an_abort(start_job):
    options = {"heartbeat_timeout": 30, "link_timeout": 30}
    job = start_job(EvaluatingTrainer, group_count=2, group_size=2, service_options=options)
    node = job.get_members(1)[0]
    step_index = job.block_trainer("apply", node)
    job.wait_for_event("compute", group=0, rank=1, index=step_index + 1)
    job.fail_comparison(node)
    job.wait_for_more_steps()
    leader_steps, follower_steps = (
        [(e.index, e.is_warmup) for e in job.get_events("compute", group=0, rank=rank)]
        for rank in range(2)
    )
    step_count = min(len(leader_steps), len(follower_steps))
    assert leader_steps[:step_count] == follower_steps[:step_count]
    assert leader_steps[:step_count].count((step_index + 1, False)) > 1
