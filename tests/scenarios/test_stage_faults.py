"""A program of three stages reaches its last step through random kills, and repeats no stage."""

import random

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from scenarios.test_runs import ProgramRunner

SEED_COUNT = 12
GROUPS = range(3)
STAGES = ("stopped", "completed", "last")
FINAL_STEPS = (1000, 90, 300)
SHORT_FINAL_STEPS = (1000, 90, 120)
MISSED_END_SEEDS = (0, 4, 8)
STOP_STEP = 20
FAULT_SECONDS, TIMEOUT_SECONDS, POLL_SECONDS = 30, 300, 0.25


class StagedJob:
    """Each group opens its next stage after a close, and its first one after a kill."""

    def __init__(self, seed, monkeypatch, final_steps, last_fault_step):
        self._final_steps, self._last_fault_step = final_steps, last_fault_step
        self.runner, self._random = ProgramRunner(seed, monkeypatch), random.Random(seed)
        self.runner.run_script("job group_count=3 min_replicas=2\nstart A")
        self._stage_indexes = dict.fromkeys(GROUPS, 0)
        self.last_steps = {}
        for group in GROUPS:
            self._open_stage(group, 0)

    def _open_stage(self, group, index):
        self._stage_indexes[group], self.runner.job.final_step = index, self._final_steps[index]
        if member := self.runner.job.members[group][0]:
            member.has_exited_cleanly = False
        stages = ",".join(STAGES[: index + 1])
        self.runner.run_script(f"name-stages {group} {stages}\nstart {group}")

    def advance_programs(self):
        job = self.runner.job
        for group in set(GROUPS) - self.last_steps.keys():
            member, index = job.members[group][0], self._stage_indexes[group]
            if member.has_exited_cleanly and index + 1 == len(STAGES):
                self.last_steps[group] = member.finished_step
            elif member.has_exited_cleanly:
                self._open_stage(group, index + 1)
            elif index == 0 and job.invariants.saved_step >= STOP_STEP:
                self.runner.run_script(f"request-stop {group}")
        self.runner.run_script(f"sleep {POLL_SECONDS}")

    def inject_fault(self):
        if (
            self._random.random() > 0.1
            or self.runner.job.invariants.saved_step > self._last_fault_step
        ):
            return
        if self._random.random() < 0.3:
            self.runner.run_script("kill A\nstart A")
        for group in self._random.sample(GROUPS, self._random.randint(0, len(GROUPS))):
            if self.runner.job.members[group][0].is_alive:
                self.runner.run_script(f"kill {group}")
                self._open_stage(group, 0)

    def run_program(self):
        for poll_index in range(int(TIMEOUT_SECONDS / POLL_SECONDS)):
            if len(self.last_steps) == len(GROUPS):
                break
            if poll_index * POLL_SECONDS < FAULT_SECONDS:
                self.inject_fault()
            self.advance_programs()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_staged_program_survives_random_kills(seed, monkeypatch):
    job = StagedJob(seed, monkeypatch, FINAL_STEPS, last_fault_step=FINAL_STEPS[1] + 5)
    job.run_program()
    assert job.last_steps == dict.fromkeys(GROUPS, FINAL_STEPS[-1])


MISSED_END = mark_known_issue("a group without a launcher restarts after the others have finished")


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=[MISSED_END] if seed in MISSED_END_SEEDS else [])
        for seed in (*range(SEED_COUNT), 127)
    ],
)
def test_short_last_stage_survives_random_kills_until_its_end(seed, monkeypatch):
    final_step = SHORT_FINAL_STEPS[-1]
    job = StagedJob(seed, monkeypatch, SHORT_FINAL_STEPS, last_fault_step=final_step)
    job.run_program()
    assert len(job.last_steps) >= 2 and set(job.last_steps.values()) == {final_step}
    check_promise(len(job.last_steps) == len(GROUPS), job.last_steps)
