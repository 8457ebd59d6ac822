"""Processes exit if those that they wait for have left on purpose."""

import sys
import time
from contextlib import closing

import pytest
from member.test_hangs import HangingTrainer
from member.test_stopping import StoppingTrainer

from epochfence.system.run_file import LauncherRun, RunFile

RERUN_SECONDS = 3
SERVICE_PROGRAM = f"""
import runpy
from epochfence.quorum.lifecycle import orphans
orphans.RERUN_SECONDS = {RERUN_SECONDS}
runpy.run_module("epochfence", run_name="__main__")
"""


def restart_with_short_timeouts(job, program=SERVICE_PROGRAM):
    (service,) = job.services
    arguments = service.command[service.command.index("serve") :]
    service.command = [sys.executable, "-c", program, *arguments]
    job.restart(service)


def stop_without_group_2(job):
    job.remove_group(2)
    job.set_flag("request_stop", job.get_members(0)[0])
    job.wait_for_success(job.get_members(0, 1))
    return job.require_status().saved_step


@pytest.mark.parametrize("restarts_service", [False, True])
@pytest.mark.parametrize(("group_size", "rank"), [(1, 0), (2, 0), (2, 1)])
def test_late_member_of_a_stopped_job_exits_and_a_new_run_continues(
    start_job, restarts_service, group_size, rank
):
    job = start_job(StoppingTrainer, group_size=group_size)
    default_command = job.services[0].command
    restart_with_short_timeouts(job)
    job.wait_for_groups(job.all_groups)
    saved_step = stop_without_group_2(job)
    if restarts_service:
        job.restart(*job.services)
    nodes = job.get_members(2)[: rank + 1]
    if rank:  # Without its leader, a new process cannot tell this run from the next one.
        job.start(nodes[rank])
        time.sleep(2 * RERUN_SECONDS)
        assert nodes[rank].is_running
    with closing(RunFile()) as run_file:  # As from the launcher that restarts the group.
        run_file.write_run(LauncherRun(0))
        nodes[0].environment["EPOCHFENCE_RUN_FILE"] = str(run_file.path)
        job.start(nodes[0])
        job.wait_for_success(nodes)
    text = f"arrived after the job had finished at saved step {saved_step}"
    assert all(text in node.read_log() for node in nodes)
    job.services[0].command = default_command
    job.restart(*job.services)
    job.start_all()
    assert job.wait_for_groups(job.all_groups).saved_step > saved_step


@pytest.mark.parametrize("restarts_service", [False, True])
def test_member_that_missed_a_stop_and_knows_no_run_waits_for_the_next(start_job, restarts_service):
    job = start_job(StoppingTrainer)
    restart_with_short_timeouts(job)
    job.wait_for_groups(job.all_groups)
    saved_step = stop_without_group_2(job)
    if restarts_service:
        job.restart(*job.services)
    job.start(*job.get_members(2))
    job.wait_until(lambda status: not status.is_finished)
    time.sleep(2 * RERUN_SECONDS)
    job.start(*job.get_members(0, 1))
    assert job.wait_for_groups(job.all_groups).saved_step > saved_step


def test_groups_of_a_new_run_wait_for_the_others(start_job):
    job = start_job(StoppingTrainer, group_count=4, min_replicas=3)
    saved_step = stop_without_group_2(job)
    job.wait_for_success(job.get_members(3))
    job.start(*job.get_members(0))
    restart_with_short_timeouts(job)
    job.wait_for_log(job.services[0], "1 of 4 groups remember the job")
    job.start(*job.get_members(2))
    time.sleep(2 * RERUN_SECONDS)
    job.start(*job.get_members(1))
    assert job.wait_for_groups([0, 1, 2]).saved_step > saved_step


@pytest.mark.parametrize("rank", [0, 1])
def test_incomplete_group_of_a_job_at_its_final_step_exits(create_job, rank):
    job = create_job(HangingTrainer, group_size=2, final_step=55)
    job.set_flag("step-5", *job.get_all_members())
    job.start_all()
    job.wait_for_step(4)
    job.kill(*job.get_members(2))
    job.clear_flag("step-5", *job.get_all_members())
    job.wait_for_success(job.get_members(0, 1))
    restart_with_short_timeouts(job)
    job.start(node := job.get_members(2)[rank])
    job.wait_for_success([node])


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_group_follows_a_rank_that_left_without_its_leader(start_job, restarts_leader):
    job = start_job(group_count=2, min_replicas=1, group_size=3)
    restart_with_short_timeouts(job)
    job.wait_for_groups(job.all_groups)
    leader, signalled, other = job.get_members(1)
    job.kill(leader)
    job.wait_for_groups([0])
    job.terminate(signalled)
    job.wait_for_success([signalled])
    if restarts_leader:
        job.start(leader)
        job.wait_for_success([leader])
    job.wait_for_success([other])
    assert "since its rank 1 has left" in leader.read_log() + other.read_log()
    job.start(signalled, other, leader)
    job.wait_for_groups(job.all_groups)


def test_paused_rank_follows_a_sibling_that_left_long_before(start_job):
    job = start_job(group_count=2, min_replicas=1, group_size=3)
    override = "from epochfence.quorum.lifecycle import orphans; orphans.DRAIN_LIFETIME_SECONDS = 1"
    restart_with_short_timeouts(job, override + SERVICE_PROGRAM)
    job.wait_for_groups(job.all_groups)
    leader, signalled, paused = job.get_members(1)
    job.remove_group(1)
    job.start(leader, signalled, paused)  # The new service gets their Hello messages.
    job.wait_for_groups(job.all_groups)
    job.pause(paused)
    job.kill(leader)
    job.wait_for_groups([0])
    job.terminate(signalled)
    job.wait_for_success([signalled])
    time.sleep(2)
    job.resume(paused)
    job.wait_for_success([paused])
