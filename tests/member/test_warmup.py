"""Every Step describes the state that the loop reads, in a warm-up too."""

import time

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.protocol.records import ProgressRecord
from epochfence.storage import RecordFile


class InspectingTrainer(Trainer):
    last_step = 1 << 30
    gradient_size = 100

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            assert self.state["step_index"] == step.index - 1
            assert step.consumed_batch_count >= step.index - 1 and step.contributor_count
            with self.replica.use_saved_state() as saved_index:
                assert saved_index == step.index - 1
            if step.index > self.last_step:
                break
            gradient = np.resize(self.compute_gradients(step)["gradient"], self.gradient_size)
            self.replica.submit_gradients({"gradient": gradient})


@pytest.mark.parametrize("group_size", [1, 2])
@pytest.mark.parametrize("compile_seconds", [1, -0.2])
def test_learner_warms_up_on_a_saved_step(start_job, group_size, compile_seconds):
    job = start_job(
        InspectingTrainer,
        group_size=group_size,
        padding_bytes=1 << 20,
        compute_seconds=0.2,
        compile_seconds=compile_seconds,
    )
    job.wait_for_more_steps()
    job.remove_group(2)
    start_time = time.time()
    job.start_slow_heal(2, 1.0)
    first_saved = job.wait_for_event("saved", start_time, group=2)
    assert first_saved.batch_indexes.keys() == {"0", "1"}
    assert "2" in job.wait_for_event("saved", group=2, index=first_saved.index + 1).batch_indexes
    warmups = job.get_events("compute", is_warmup=True)
    assert sum(event.index > 1 for event in warmups) == group_size
    assert len(warmups) == group_size * (1 + 2 * len(job.all_groups))  # Two check the new job.


def test_first_computation_is_measured_although_it_belongs_to_the_check(start_job):
    job = start_job(compile_seconds=1)
    job.wait_for_more_steps()
    job.kill(leader := job.get_members(0)[0])
    progress = RecordFile(leader.data_directory / "progress", ProgressRecord, is_read_only=True)
    assert progress.load().first_compute_seconds >= 1


def test_stalled_job_admits_a_learner_without_a_warmup(start_job):
    environment = {"EPOCHFENCE_WARMUP_CHECK": "false"}
    job = start_job(InspectingTrainer, min_replicas=3, compile_seconds=1, environment=environment)
    job.wait_for_more_steps()
    job.restart(*job.get_members(2))
    job.wait_for_more_steps(5)
    assert not job.get_events("compute", is_warmup=True)


def test_second_run_of_a_loop_that_breaks_sees_the_saved_state(create_job):
    job = create_job(InspectingTrainer, last_step=10)
    for _ in range(2):
        job.start_all()
        job.wait_for_success()
        job.kill(*job.services)
    assert [event.state_index for event in job.get_events("finished")] == [10] * 6


def test_joiner_with_another_gradient_shape_fails_alone(start_job):
    job = start_job(InspectingTrainer, compute_seconds=0.2, compile_seconds=-0.2)
    job.remove_group(2)
    job.set_trainer(*job.get_members(2), gradient_size=7)
    error = job.run_until_error(*job.get_members(2))
    assert "is float64[7], but was float64[100] in the job's first submission" in error
    job.wait_for_groups([0, 1])
