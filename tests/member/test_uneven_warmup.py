"""An aborted step in a group of which only rank 0 calls `use_saved_state`."""

import time

from jobs.known_issues import check_promise, mark_known_issue
from jobs.trainer import Trainer


class EvaluatingTrainer(Trainer):
    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            self.replica.submit_gradients(self.compute_gradients(step))
            if self.rank == 0:
                with self.replica.use_saved_state():
                    pass


@mark_known_issue("only a rank that has waited for the abort knows that its next step is discarded")
def test_ranks_get_the_same_warmups_after_an_abort(start_job):
    options = {"heartbeat_timeout": 30, "link_timeout": 30}
    job = start_job(EvaluatingTrainer, group_count=2, group_size=2, service_options=options)
    start_time, node = time.time(), job.get_members(1)[0]
    step_index = job.block_trainer("apply", node)
    job.wait_for_event("compute", group=0, rank=1, index=step_index + 1)
    job.fail_comparison(node)
    job.wait_for_more_steps()
    leader_count, follower_count = (
        len(job.get_events("compute", start_time, group=0, rank=rank, is_warmup=True))
        for rank in range(2)
    )
    check_promise(leader_count == follower_count, (leader_count, follower_count))
