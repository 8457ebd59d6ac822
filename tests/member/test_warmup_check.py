"""A new process is refused if its steps differ from a member's, unless noise explains that."""

import time

import numpy as np
import pytest
from jobs.trainer import Trainer


class ScaledTrainer(Trainer):
    source = "step"
    factor = 1.0
    computation_count = contribution_count = 0

    def compute_gradients(self, step):
        self.computation_count += 1
        scales = {
            "step": step.index,
            "all_computations": self.computation_count,
            "contributions": self.contribution_count + 1,
            "group": self.group + 1,
            "noise": 1 + np.random.default_rng().random(),
            "one_wrong_warmup": 1 + (step.is_warmup and self.computation_count == 2),
        }
        self.contribution_count += not step.is_warmup
        scaled = np.full(3, self.factor ** (step.index > 1) / scales[self.source])
        is_last_rank = self.rank == self.replica.settings.group_size - 1
        self.replica.submit_partial_gradients({"scaled": scaled * is_last_rank})
        return super().compute_gradients(step)


def rejoin_group(job, group, **attributes):
    """Return the steps of the warm-ups that the restarted group's rank 0 has computed."""
    job.remove_group(group)
    start_time = time.time()
    for member in job.get_members(group):
        job.set_trainer(member, **attributes)
    job.start(*job.get_members(group))
    job.wait_for_event("compute", start_time, group=group, is_warmup=False)
    events = job.get_events("compute", start_time, group=group, rank=0, is_warmup=True)
    return [event.index for event in events]


@pytest.mark.parametrize(("source", "group_size"), [("all_computations", 1), ("contributions", 2)])
def test_own_counter_is_refused_before_it_contributes(start_job, source, group_size):
    job = start_job(ScaledTrainer, source=source, group_size=group_size)
    job.wait_for_more_steps(8)
    epoch = job.remove_group(2).epoch
    start_time = time.time()
    leader, *others = job.get_members(2)
    for member in others:
        job.start(member)
        member.is_exit_expected = True
    error = job.run_until_error(leader)
    assert "ProgramRefusedError: the program has undeclared state" in error
    assert "gradient 'scaled' by" in error and "'gradient'" not in error
    assert job.wait_for_more_steps().epoch == epoch
    assert not job.get_events("compute", start_time, group=2, is_warmup=False)
    job.kill(*job.get_members(1))  # A stalled job runs no check.
    assert "recorded in" in job.run_until_error(leader)


@pytest.mark.parametrize(
    ("source", "warmup_count"), [("step", 2), ("group", 2), ("noise", 2), ("one_wrong_warmup", 3)]
)
def test_correct_program_is_admitted(start_job, source, warmup_count):
    job = start_job(ScaledTrainer, source=source)
    job.wait_for_more_steps()
    steps = rejoin_group(job, 2)
    assert (steps[0], len(steps)) == (1, warmup_count)


def test_changed_program_is_admitted_without_a_comparison(start_job):
    job = start_job(ScaledTrainer)
    job.wait_for_more_steps()
    assert len(rejoin_group(job, 2, factor=2.0)) == 1


def test_setting_disables_the_check(start_job):
    environment = {"EPOCHFENCE_WARMUP_CHECK": "false"}
    job = start_job(ScaledTrainer, source="contributions", environment=environment)
    job.wait_for_more_steps()
    assert len(rejoin_group(job, 2)) == 1


def test_resumed_job_checks_later_restarts(start_job):
    job = start_job(ScaledTrainer, source="contributions")
    job.wait_for_more_steps()
    job.kill(*job.get_all_members())
    job.start(*job.get_all_members())
    job.wait_for_more_steps(8)
    group = max(job.require_status().groups)
    job.remove_group(group)
    assert "undeclared state" in job.run_until_error(*job.get_members(group))
