"""A stored gradient that changes in memory is not saved."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence import Replica, SparseGradient
from epochfence.rank.submission import Submission
from epochfence.rank.trainer import Trainer as RankTrainer
from epochfence.state.gradients import GradientBuffer


class CorruptingTrainer(Trainer):
    """Each step adds 2 to the first rows of `total`. Group 1 has the fault from step 3 on."""

    final_step = 6
    location = "dense"
    is_permanent = False

    def create_state(self):
        return {"total": np.zeros(16)}

    def describe_state(self):
        return {"total": self.state["total"].tolist()}

    def handle_saved(self, saved):
        pass

    def apply_update(self, state, gradients, step_index):
        state["total"] += gradients["dense"] + gradients["rows"].to_dense()

    def compute_gradients(self, step):
        return {"dense": np.ones(16), "rows": SparseGradient(np.arange(4), np.ones(4), (16,))}

    def train(self):
        store_gradients = GradientBuffer.store_gradients

        def store_and_corrupt(buffer, arrays, step_index):
            stored = store_gradients(buffer, arrays, step_index)
            if self.group == 1 and step_index >= 3 and self.location:
                targets = {
                    "dense": buffer.segments[0],
                    "rows": stored.sparse["rows"].values,
                    "indexes": stored.sparse["rows"].indexes,
                    "bitmap": buffer.sparse.bitmap,
                }
                targets[self.location][0] = 9 if self.location == "indexes" else 0
                self.record_event("corrupted")
                self.location *= self.is_permanent
            return stored

        GradientBuffer.store_gradients = store_and_corrupt
        super().train()


@pytest.mark.parametrize(
    ("location", "is_permanent"),
    [("rows", False), ("bitmap", False), ("indexes", False), ("dense", True)],
)
def test_changed_gradient_is_not_saved(create_job, location, is_permanent):
    job = create_job(CorruptingTrainer, location=location, is_permanent=is_permanent)
    job.start_all()
    assert job.wait_for_event("finished", group=0).total == [12] * 4 + [6] * 12
    assert job.get_events("corrupted")
    job.wait_for_log(job.get_members(1)[0], "changed in memory")


class DeferringTrainer(CorruptingTrainer):
    """The fault is in the copy that waits for the previous step's commit."""

    def train(self):
        defer_gradients = Submission.defer_gradients

        def defer_and_corrupt(submission, gradients):
            defer_gradients(submission, gradients)
            if self.group == 1 and self.location:
                submission.pending["dense"][0], self.location = 0, ""
                self.record_event("corrupted")

        Submission.defer_gradients = defer_and_corrupt
        RankTrainer.is_base_saved = lambda *_: False
        submit_gradients = Replica.submit_gradients

        def submit_in_parts(replica, gradients, **options):
            replica.submit_partial_gradients(gradients)
            submit_gradients(replica, **options)

        Replica.submit_gradients = submit_in_parts
        Trainer.train(self)


def test_changed_copy_of_a_deferred_gradient_is_not_saved(create_job):
    job = create_job(DeferringTrainer)
    job.start_all()
    assert job.wait_for_event("finished", group=0).total == [12] * 4 + [6] * 12
    assert job.get_events("corrupted")
