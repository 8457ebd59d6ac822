"""A fixed global batch in the simulator, whose invariants check every saved sum."""

from collections import Counter
from itertools import chain

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import create_epoch

from epochfence.cli.job_options import create_quorum_settings
from epochfence.protocol.schedule import list_quarantined_batches
from epochfence.testing.simulator.supervision import wait_for_steps

GROUPS = [0, 1, 2]


def start_job(batches_per_step="12", options=""):
    runner = ScenarioRunner(seed=0)
    runner.run_script(
        f"job group_count=3 min_replicas=2 batches_per_step='\"{batches_per_step}\"' {options}\n"
        "start A,0,1,2\nwait A saved_step=2\n"
    )
    return runner, runner.job


def list_saved_steps(job):
    rows = job.invariants.branch.saved_batches
    return [sorted(chain(*rows[step].values())) for step in sorted(rows)]


def check_consecutive_batches(job):
    steps = list_saved_steps(job)
    assert steps == [list(range(12 * index, 12 * index + 12)) for index in range(len(steps))]


def record_computations(member, commands):
    def record_command(command):
        commands.append(command)
        member.on_compute = record_command

    member.on_compute = record_command


@pytest.mark.parametrize("group_size", [1, 2])
def test_survivors_keep_their_sums(group_size):
    runner, job = start_job(options=f"group_size={group_size} compute_seconds=1.0")
    commands = []
    for group in (0, 1):
        record_computations(job.members[group][-1], commands)
    runner.run_script("wait A saved_step=3\nkill 2\nwait A saved_step=5\n")
    counts = Counter(i for command in commands if command.step == 4 for i in command.batch_list)
    assert counts == Counter(range(36, 48))
    check_consecutive_batches(job)


@pytest.mark.parametrize("fault", ["poison-gradient 1", "kill 1", "power-off A,0,1,2", "hang 2"])
def test_fault_changes_no_step(fault):
    runner, job = start_job()
    runner.run_script(f"{fault}\n")
    wait_for_steps(job, GROUPS, 8)
    check_consecutive_batches(job)


@pytest.mark.parametrize("fault", ["non_finite", "exited", "hung"])
def test_only_the_bad_batch_of_a_list_is_left_out(fault):
    runner, job = start_job(options="has_launchers=true")
    runner.run_script(f"bad-batches 65 {fault}\n")
    for _ in range(15):
        wait_for_steps(job, GROUPS, 1)
    assert list_quarantined_batches(job.invariants.get_schedule()) == (65,)
    steps = list_saved_steps(job)
    assert set(map(len, steps)) == {12}
    assert sorted(chain(*steps)) == [index for index in range(12 * len(steps) + 1) if index != 65]


def test_ramp_of_batches_per_step_changes_the_size_of_its_step():
    _, job = start_job("2,4:7,6:3")
    wait_for_steps(job, GROUPS, 6)
    assert list(map(len, list_saved_steps(job)))[:7] == [2, 2, 2, 7, 7, 3, 3]


def test_slow_group_gets_fewer_batches_until_it_recovers():
    _, job = start_job()
    for slowdown, expected in ((2.5, [5, 2, 5]), (1, [4, 4, 4])):
        job.slowdowns[1] = slowdown
        wait_for_steps(job, GROUPS, 48)
        row = job.invariants.branch.saved_batches[job.invariants.saved_step]
        assert [len(row[group]) for group in GROUPS] == expected
    assert len(job.invariants.epochs) == 3
    assert job.get_active_service().machine.get_status().counters["aborted_attempts"] == 0
    check_consecutive_batches(job)


@pytest.mark.parametrize("recorded", [{"batches_per_step": "2"}, {"contributors": 2}])
def test_stored_batch_size_is_kept_unless_the_option_is_given(recorded):
    job = replace(create_epoch(3, 2).job, settings=recorded)
    for options, expected in (({}, "2"), ({"batches_per_step": "0"}, "0")):
        assert (
            create_quorum_settings(3, options).inherit_values(job, 0).batches_per_step == expected
        )


def test_reproducible_job_keeps_a_batch_in_its_step_until_it_succeeds():
    runner, job = start_job(options="reproducible=true")
    runner.run_script("bad-batches 65 non_finite\nwait A stall_kind=bad_batches saved_step=5\n")
    assert "batch 65 failed" in job.get_active_service().machine.get_status().stall_reason
    job.bad_batches.clear()
    wait_for_steps(job, GROUPS, 4)
    check_consecutive_batches(job)
