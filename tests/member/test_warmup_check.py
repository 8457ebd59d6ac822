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
            "later_noise": 1 + np.random.default_rng().random() * (step.index > 1),
            "first_computation": 1 + (self.computation_count == 1),
            "one_wrong_warmup": 1 + (step.is_warmup and self.computation_count == 3),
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


@pytest.mark.parametrize(
    ("source", "group_size", "restart_error"),
    [("all_computations", 1, "3 different results"), ("contributions", 2, "recorded in")],
)
def test_own_counter_is_refused_before_it_contributes(start_job, source, group_size, restart_error):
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
    job.kill(*job.get_members(1))  # A stalled job has no current step to compare.
    assert restart_error in job.run_until_error(leader)


@pytest.mark.parametrize(
    ("source", "warmup_count"),
    [
        ("step", 3),
        ("group", 2),
        ("noise", 2),
        ("later_noise", 7),
        ("first_computation", 4),
        ("one_wrong_warmup", 5),
    ],
)
def test_correct_program_is_admitted(start_job, source, warmup_count):
    job = start_job(ScaledTrainer, source=source)
    job.wait_for_more_steps()
    steps = rejoin_group(job, 2)
    assert (steps[0], len(steps)) == (1, warmup_count)


def test_changed_program_is_admitted_without_a_comparison(start_job):
    job = start_job(ScaledTrainer)
    job.wait_for_more_steps()
    assert len(rejoin_group(job, 2, factor=2.0)) == 3  # Two of step 1, and an uncompared one.


def test_warmup_check_setting_disables_the_check(start_job):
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


@pytest.mark.parametrize(("group_count", "group_size"), [(1, 1), (2, 2)])
def test_resumed_job_with_own_counter_saves_no_step(start_job, group_count, group_size):
    sizes = {"group_count": group_count, "group_size": group_size}
    job = start_job(ScaledTrainer, source="all_computations", **sizes)
    job.wait_for_more_steps()
    job.kill(*(members := job.get_all_members()))
    start_time = time.time()
    for member in members:
        job.start(member)
        member.is_exit_expected = True
    assert all(exit_code != 0 for exit_code in job.wait_for_exit(*members))
    for group in range(group_count):
        assert "step 1 with 3 different results" in job.get_members(group)[0].read_log()
    assert not job.get_events("compute", start_time, is_warmup=False)


@pytest.mark.parametrize(
    ("source", "warmup_count"), [("step", 2), ("group", 2), ("noise", 1), ("later_noise", 2)]
)
def test_correct_program_resumes(start_job, source, warmup_count):
    job = start_job(ScaledTrainer, source=source, group_count=1)
    job.wait_for_more_steps()
    job.kill(*job.get_all_members())
    start_time = time.time()
    job.start(*job.get_all_members())
    job.wait_for_event("compute", start_time, is_warmup=False)
    warmups = job.get_events("compute", start_time, is_warmup=True)
    assert [(event.index, event.state_index) for event in warmups] == [(1, 0)] * warmup_count
