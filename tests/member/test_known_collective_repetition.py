"""The known issue of a flipped bit in a collective update of the only group."""

from jobs.known_issues import check_promise, parametrize_trigger
from member.test_collective_updates import CollectiveTrainer


class FlippingTrainer(CollectiveTrainer):
    final_step, flipped_step = 4, 0

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        if (self.rank, step_index) == (1, self.flipped_step):
            self.flipped_step = 0
            state["weights"][0] *= -1


@parametrize_trigger("flipped_step", 0, 3, "each rank decides alone to repeat an update")
def test_ranks_of_the_only_group_apply_an_update_equally_often(create_job, flipped_step):
    job = create_job(FlippingTrainer, group_count=1, group_size=2, flipped_step=flipped_step)
    job.start_all()
    job.wait_for_success()
    counts = [len(job.get_events("apply", rank=rank, index=3)) for rank in range(2)]
    assert counts[0] >= 2
    check_promise(counts[0] == counts[1], counts)
