"""A new process is refused if its steps differ from a member's, unless noise explains that."""

import json
import threading
import time
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path

import numpy as np
import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result
from jobs.trainer import Trainer

from epochfence.errors import EpochfenceError
from epochfence.protocol.service_messages import RollBackJob
from epochfence.transport.client import send_command


class ScaledTrainer(Trainer):
    source = "step"
    factor = 1.0
    first_scaled_step = 2
    """A new job checks only step 1."""
    computation_count = contribution_count = 0
    generator = np.random.default_rng(0)

    @cached_property
    def group_generator(self):
        return np.random.default_rng(self.group)

    def is_restart(self, step):
        """Return whether this is one of the first two computations of a restarted process."""
        return self.computation_count <= 2 and step.index > 1

    def compute_gradients(self, step):
        self.computation_count += 1
        scales = {
            "step": step.index,
            "all_computations": self.computation_count,
            "contributions": self.contribution_count + 1,
            "group": self.group + 1,
            "seeded_generator": 1 + self.generator.random(),
            "group_generator": 1 + self.group_generator.random(),
            # Two single values would agree within the tolerance in 0.3% of the comparisons.
            "noise": 1 + np.random.default_rng().random(3),
            "first_computation": 1 + (self.computation_count == 1),
            "every_warmup": 1 + step.is_warmup,
            "first_batch_non_finite": np.nan if self.is_restart(step) else 1,
            "one_wrong_warmup": 1 + (step.is_warmup and self.computation_count == 1),
        }
        self.contribution_count += not step.is_warmup
        scale = scales[self.source] if step.index >= self.first_scaled_step else 1
        scaled = np.full(3, self.factor ** (step.index > 1) / scale)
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
    [
        ("all_computations", 1, "with different results"),
        ("contributions", 2, "recorded in"),
        ("seeded_generator", 1, "recorded in"),
    ],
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
    if restart_error == "recorded in":
        job.kill(*job.get_members(1))  # A stalled job has no current step to compare.
    assert restart_error in job.run_until_error(leader)


@parametrize_trigger(
    "source", "seeded_generator", "group_generator", "the members differ, as they do with noise"
)
def test_running_job_refuses_a_generator_that_is_seeded_once(start_job, source):
    def has_contributed():
        return job.get_events("compute", start_time, group=2, is_warmup=False)

    job = start_job(ScaledTrainer, source=source)
    job.wait_for_more_steps()
    job.remove_group(2)
    start_time, (member,) = time.time(), job.get_members(2)
    job.start(member)
    member.is_exit_expected = True
    wait_for_result(lambda: has_contributed() or "undeclared state" in member.read_log())
    check_promise(not has_contributed())


def run_until_group_errors(job):
    """Start all members, and return the logs of the groups' leaders once none has contributed."""
    for member in (members := job.get_all_members()):
        job.start(member)
        member.is_exit_expected = True
    assert 0 not in job.wait_for_exit(*members)
    assert not job.get_events("compute", is_warmup=False)
    return [job.get_members(group)[0].read_log() for group in job.all_groups]


@pytest.mark.parametrize("group_size", [1, 2])
def test_new_job_refuses_an_own_counter_before_step_1(create_job, group_size):
    options = {"first_scaled_step": 1, "group_count": 1, "group_size": group_size}
    job = create_job(ScaledTrainer, source="all_computations", **options)
    job.start(*job.services)
    (log,) = run_until_group_errors(job)
    assert "ProgramRefusedError" in log and "has repeated step 1 with different results" in log


@pytest.mark.parametrize("source", ["seeded_generator", "group_generator", "noise"])
def test_new_job_tells_noise_from_a_generator_that_is_seeded_once(create_job, source):
    job = create_job(ScaledTrainer, source=source, first_scaled_step=1, min_replicas=3)
    job.start(*job.services)
    assert all("RestartRequiredError" in log for log in run_until_group_errors(job))
    if source == "noise":
        job.start(*job.get_all_members())
        job.wait_for_groups(job.all_groups)
        job.wait_for_more_steps()
        job.restart(*job.get_members(2))  # It needs no second restart.
        job.wait_for_event("compute", time.time(), group=2, is_warmup=False)
    else:
        logs = run_until_group_errors(job)
        assert all("ProgramRefusedError: the program has undeclared state" in log for log in logs)


def assert_no_contribution(job, start_time, group):
    """The step that repeats the first warm-up may be computed, but is never saved."""
    computed = job.get_events("compute", start_time, group=group, rank=0)
    steps = [event for event in computed if not event.is_warmup]
    assert steps in ([], computed[1:2])
    assert all(event.index < computed[0].index for event in job.get_events("saved"))


def test_stalled_job_refuses_an_own_counter(start_job):
    job = start_job(ScaledTrainer, source="all_computations", min_replicas=3)
    job.wait_for_more_steps()
    job.kill(*job.get_members(2))
    start_time = time.time()
    assert "with different results" in job.run_until_error(*job.get_members(2))
    assert_no_contribution(job, start_time, group=2)


@pytest.mark.parametrize(
    ("source", "warmup_counts"),
    [
        ("step", [1]),
        ("group", [5]),
        ("noise", range(3, 12)),
        ("first_computation", [4]),
        ("one_wrong_warmup", [4]),
    ],
)
def test_correct_program_is_admitted(start_job, source, warmup_counts):
    job = start_job(ScaledTrainer, source=source)
    job.wait_for_more_steps()
    steps = rejoin_group(job, 2)
    assert min(steps) > 1 and len(steps) in warmup_counts


@pytest.mark.parametrize(("source", "group_size"), [("group", 2), ("noise", 1)])
def test_only_the_first_restart_makes_a_member_compute_a_probe(start_job, source, group_size):
    job = start_job(ScaledTrainer, source=source, group_count=4, group_size=group_size)
    job.wait_for_more_steps()
    rejoin_group(job, 3)
    for group in (0, 1, 2):
        start_time = time.time()
        rejoin_group(job, group)
        warmups = job.get_events("compute", start_time, is_warmup=True)
        assert {event.group for event in warmups} == {group}


def test_changed_program_is_admitted_without_a_comparison(start_job):
    job = start_job(ScaledTrainer)
    job.wait_for_more_steps()
    assert len(rejoin_group(job, 2, factor=2.0)) == 3  # An uncompared one, and two repetitions.


class FaultyTrainer(ScaledTrainer):
    """Group 2 computes wrong gradients while the file `fault_path` exists."""

    fault_path = ""

    def compute_gradients(self, step):
        self.factor = 2.0 if self.group == 2 and Path(self.fault_path).exists() else 1.0
        return super().compute_gradients(step)


@parametrize_trigger("keeps_verdict", False, True, "the stored verdict outlasts the fault")
def test_group_rejoins_after_a_transient_fault_of_its_warmups(start_job, tmp_path, keeps_verdict):
    job = start_job(FaultyTrainer, fault_path=str(fault_path := tmp_path / "fault"))
    job.wait_for_more_steps(8)
    job.remove_group(2)
    (member,) = job.get_members(2)
    fault_path.touch()
    assert "ProgramRefusedError" in job.run_until_error(member)
    fault_path.unlink()
    (verdict_path,) = member.data_directory.rglob("warmup-check.json")
    if not keeps_verdict:
        verdict_path.unlink()
    start_time = time.time()
    job.start(member)
    member.is_exit_expected = True

    def list_contributions():
        return job.get_events("compute", start_time, group=2, is_warmup=False)

    wait_for_result(lambda: list_contributions() or member.process.poll() is not None)
    check_promise(list_contributions())


def test_warmup_check_setting_disables_the_check(start_job):
    environment = {"EPOCHFENCE_WARMUP_CHECK": "false"}
    job = start_job(ScaledTrainer, source="contributions", environment=environment)
    job.wait_for_more_steps()
    assert len(rejoin_group(job, 2)) == 1


def test_resumed_job_checks_later_restarts(start_job):
    job = start_job(ScaledTrainer, source="contributions")
    job.wait_for_more_steps()
    job.kill(*job.get_all_members())
    for member in job.get_all_members():
        job.start(member)
        member.is_exit_expected = True
    # A group that misses the resume is checked as a learner without a further restart.
    if late_groups := set(job.all_groups) - set(job.wait_for_more_steps(8).groups):
        (member,) = job.get_members(*late_groups)
        assert job.wait_for_exit(member) != [0] and "undeclared state" in member.read_log()
    else:
        job.remove_group(2)
        assert "undeclared state" in job.run_until_error(*job.get_members(2))


@pytest.mark.parametrize(
    ("source", "group_count", "group_size"),
    [("all_computations", 1, 1), ("all_computations", 2, 2)],
)
def test_resumed_job_with_own_counter_saves_no_step(start_job, source, group_count, group_size):
    job = start_job(ScaledTrainer, source=source, group_count=group_count, group_size=group_size)
    job.wait_for_more_steps()
    job.kill(*(members := job.get_all_members()))
    start_time = time.time()
    for member in members:
        job.start(member)
        member.is_exit_expected = True
    assert all(exit_code != 0 for exit_code in job.wait_for_exit(*members))
    for group in range(group_count):
        assert "with different results" in job.get_members(group)[0].read_log()
        assert_no_contribution(job, start_time, group)


def cut_power(job):
    """A service that sees the members exit suspects their batches, which no warm-up then uses."""
    job.wait_for_more_steps(4)
    job.kill(*job.services)
    job.kill(*job.get_all_members())
    job.start(*job.services)
    return time.time()


@pytest.mark.parametrize("group_size", [1, 2])
def test_step_that_differs_from_its_warmup_is_not_saved(start_job, group_size):
    job = start_job(ScaledTrainer, source="all_computations", group_count=1, group_size=group_size)
    start_time = cut_power(job)
    for member in (members := job.get_all_members()):
        job.start(member)
        member.is_exit_expected = True
    assert 0 not in job.wait_for_exit(*members)
    assert "with different results" in members[0].read_log()
    assert job.get_events("compute", start_time, is_warmup=False)
    assert_no_contribution(job, start_time, group=0)


@pytest.mark.parametrize("source", ["seeded_generator", "noise"])
def test_step_that_differs_from_its_warmup_needs_only_one_restart(start_job, source):
    job = start_job(ScaledTrainer, source=source, group_count=1)
    start_time, (member,) = cut_power(job), job.get_all_members()
    assert "RestartRequiredError" in job.run_until_error(member)
    assert job.get_events("compute", start_time, is_warmup=False)
    assert_no_contribution(job, start_time, group=0)
    if source == "noise":
        job.start(member)
        job.wait_for_more_steps()
    else:
        assert "ProgramRefusedError" in job.run_until_error(member)


def resume_group(job, **attributes):
    """Return `is_warmup` of each computation of the first step after a restart of group 0."""
    start_time = cut_power(job)
    for member in job.get_members(0):
        job.set_trainer(member, **attributes)
    job.start(*job.get_members(0))
    first = job.wait_for_event("compute", start_time, group=0, rank=0)
    job.wait_for_event("saved", start_time, group=0, rank=0, index=first.index)
    events = job.get_events("compute", start_time, group=0, rank=0, index=first.index)
    return [event.is_warmup for event in events]


@pytest.mark.parametrize(
    ("source", "group_size", "expected"),
    [
        ("step", 1, [True, False]),
        ("step", 2, [True, False]),
        ("first_computation", 2, [True, False, True, False]),
    ],
)
def test_resume_takes_its_step_as_the_second_repetition(start_job, source, group_size, expected):
    job = start_job(ScaledTrainer, source=source, group_count=1, group_size=group_size)
    assert resume_group(job) == expected


def test_resume_repeats_the_warmups_of_a_program_whose_steps_differ_from_them(start_job):
    job = start_job(ScaledTrainer, source="every_warmup", first_scaled_step=1, group_count=1)
    assert resume_group(job) == [True, True, False]


def test_resume_repeats_the_warmups_of_a_changed_program(start_job):
    job = start_job(ScaledTrainer, group_count=1)
    assert resume_group(job, factor=2.0) == [True, True, False]


def test_non_finite_step_does_not_end_the_check(start_job):
    job = start_job(ScaledTrainer, source="first_batch_non_finite", group_count=1)
    assert resume_group(job) == [True, False, True, True, False]


@pytest.mark.parametrize("source", ["step", "all_computations"])
def test_processes_are_checked_again_after_a_rollback(start_job, source):
    options = {"checkpoint_interval": 8, "retained_checkpoints": 64}
    job = start_job(ScaledTrainer, source=source, service_options=options)
    status = job.wait_until(lambda status: len(status.retained_checkpoints) > 2)
    step, members = status.retained_checkpoints[1].step, job.get_all_members()
    for member in members:
        member.is_exit_expected = source != "step"
    start_time = time.time()

    def request_rollback():
        with suppress(OSError, EpochfenceError):  # A refused job never confirms the rollback.
            send_command(job.addresses, job.token, RollBackJob(status.job_id, step, (0, 0)), 60)

    threading.Thread(target=request_rollback, daemon=True).start()
    if source == "step":
        job.wait_for_event("compute", start_time, group=0, index=step + 1, is_warmup=False)
        assert len(job.get_events("compute", start_time, group=0, is_warmup=True)) == 2
    else:
        assert 0 not in job.wait_for_exit(*members)
        assert all("with different results" in member.read_log() for member in members)
        assert not job.get_events("compute", start_time, index=step + 1, is_warmup=False)


@pytest.mark.parametrize("group_size", [1, 2])
@pytest.mark.parametrize("source", ["seeded_generator", "group_generator", "noise"])
def test_second_resume_tells_noise_from_a_generator_that_is_seeded_once(
    start_job, source, group_size
):
    job = start_job(ScaledTrainer, source=source, group_count=1, group_size=group_size)
    job.wait_for_more_steps()
    job.kill(*(members := job.get_all_members()))
    start_time = time.time()

    def resume_until_error():
        for member in members:
            job.start(member)
            member.is_exit_expected = True
        assert 0 not in job.wait_for_exit(*members)
        assert_no_contribution(job, start_time, group=0)
        return members[0].read_log()

    assert "RestartRequiredError" in resume_until_error()
    if source != "noise":
        assert "ProgramRefusedError: the program has undeclared state" in resume_until_error()
        return
    for _ in range(2):  # Only the first resume of a noisy program needs a second process.
        job.start(*members)
        job.wait_for_event("compute", time.time(), is_warmup=False)
        job.wait_for_more_steps()
        job.kill(*members)


@pytest.mark.parametrize("group_size", [1, 2])
def test_noisy_program_of_two_groups_resumes(start_job, group_size):
    """Each group needs one restart, as its launcher would perform it, and none in later resumes."""
    job = start_job(ScaledTrainer, source="noise", group_count=2, group_size=group_size)
    saved_step, members = job.wait_for_more_steps().saved_step, job.get_all_members()
    restarted_groups = []

    def start_group(group):
        for member in job.get_members(group):
            job.start(member)
            member.is_exit_expected = True

    def has_resumed(start_time):
        for group in job.all_groups:
            if not any(member.is_running for member in job.get_members(group)):
                assert group not in restarted_groups, job.get_members(group)[0].read_log()
                assert "RestartRequiredError" in job.get_members(group)[0].read_log()
                restarted_groups.append(group)
                start_group(group)
        # The first step may be an adopted one, which needs no computation.
        return all(len(job.get_events("saved", start_time, group=g, rank=0)) > 2 for g in (0, 1))

    for _ in range(2):
        job.kill(*members)
        start_time = time.time()
        for group in job.all_groups:
            start_group(group)
        wait_for_result(partial(has_resumed, start_time), "saved steps of both groups")
        assert job.wait_for_groups([0, 1]).saved_step >= saved_step
        saved_step = job.wait_for_more_steps().saved_step
        for group in job.all_groups:
            warmups = job.get_events("compute", start_time, group=group, is_warmup=True)
            assert warmups and all(each.state_index == each.index - 1 for each in warmups)


def test_noisy_program_restarts_once_although_the_contributor_count_has_changed(start_job):
    job = start_job(ScaledTrainer, source="noise", group_count=1)
    job.wait_for_more_steps()
    job.kill(member := job.get_all_members()[0])
    job.start(member)
    member.is_exit_expected = True
    assert 0 not in job.wait_for_exit(member)
    (path,) = member.data_directory.rglob("warmup-check.json")
    record = json.loads(path.read_text())
    record["first_repetition"]["inputs"]["contributor_count"] += 1  # As in a larger epoch.
    path.write_text(json.dumps(record))
    job.start(member)
    job.wait_for_event("compute", time.time(), is_warmup=False)
    job.wait_for_more_steps()


@pytest.mark.parametrize(("source", "group_count"), [("step", 1), ("group", 2)])
def test_correct_program_resumes(start_job, source, group_count):
    job = start_job(ScaledTrainer, source=source, group_count=group_count)
    job.wait_for_more_steps()
    job.kill(*job.get_all_members())
    start_time = time.time()
    job.start(*job.get_all_members())
    first = job.wait_for_event("compute", start_time, group=0, is_warmup=False)
    warmups = job.get_events("compute", start_time, group=0, is_warmup=True)
    # The step is the second repetition, unless the kill has made its batch a suspect.
    assert len(warmups) == (1 if warmups[0].batch_index == first.batch_index else 2)
    assert {(event.index, event.state_index) for event in warmups} == {
        (first.index, first.index - 1)
    }
