"""A job on a device equals a plain loop through faults."""

import json
import os
import shutil
import signal
import sys
from pathlib import Path

import pytest
import torch
from device.emulated_device import build_library
from jobs.job import PYTHON_PATH
from jobs.support import iter_free_ports, wait_for_result
from launcher.commands import wait_for_steps

WORKER = (sys.executable, str(Path(__file__).with_name("job_worker.py")))
IS_EMULATED = not torch.accelerator.is_available()


def start_job(workspace, group_size, *options):
    if IS_EMULATED:
        build_library()
    options += "--retained-checkpoints=64", "--heartbeat-timeout=30", "--export-dir=exports"
    launcher = workspace.start_command(
        *("run", "--groups=3", f"--group-size={group_size}", "--data-dir=data", *options),
        *("--", *WORKER),
        PYTHONPATH=PYTHON_PATH,
    )
    return launcher, launcher.wait_for_address()


def wait_for_restart(workspace, group, previous_pid):
    def has_restarted():
        return workspace.wait_for_event("started", group=group, rank=0).pid != previous_pid

    wait_for_result(has_restarted, f"a restart of group {group}")


def kill_group(workspace, group, *, is_disk_lost):
    """Return once the group has restarted."""
    pids = [workspace.wait_for_event("started", group=group, rank=r).pid for r in (0, 1)]
    for pid in pids if is_disk_lost else ():
        os.kill(pid, signal.SIGSTOP)
    if is_disk_lost:
        shutil.rmtree(workspace.directory / "data" / f"group-{group}")
    for pid in pids if is_disk_lost else pids[:1]:
        os.kill(pid, signal.SIGKILL)
    wait_for_restart(workspace, group, pids[0])


def check_plain_loop(workspace, launcher, group_size, job_id, rollback_step=0):
    """End the job, and compare its saved steps, its final state and its export.

    The steps up to `rollback_step` are those of the job's parent.
    """
    workspace.set_flag("stop")
    assert launcher.wait_for_exit() == 0
    events = workspace.get_events("saved")
    events = [e for e in events if e.index and (e.job_id == job_id or e.index <= rollback_step)]
    batches = {event.index: event.batches for event in events}
    steps = [batches[index] for index in range(1, len(batches) + 1)]
    variables = {"PYTHONPATH": PYTHON_PATH, "WORLD_SIZE": group_size, "MASTER_ADDR": "127.0.0.1"}
    variables |= {"MASTER_PORT": next(iter_free_ports()), "GLOO_SOCKET_IFNAME": "lo"}
    export_path = f"exports/final-step-{len(steps)}"
    commands = [
        workspace.start_program(
            *WORKER, json.dumps(steps), export_path, environment={**variables, "RANK": rank}
        )
        for rank in range(group_size)
    ]
    assert [command.wait_for_exit() for command in commands] == [0] * group_size
    expected = {(e.index, e.rank): e.digest for e in workspace.get_events("plain")}
    assert len(set(expected.values())) == len(steps) * group_size
    for event in events:
        assert event.digest == expected[event.index, event.rank], event
    finished, exported = map(workspace.get_events, ("finished", "exported"))
    assert (len(finished), len(exported)) == (3 * group_size, group_size)
    for event in (*finished, *exported):
        assert event.digest == expected[len(steps), event.rank], event
    for name in ("data", "exports"):  # With DEVICE_TEST_MODEL=gpt2, they exceed a test's limit.
        shutil.rmtree(workspace.directory / name)


@pytest.mark.timeout(600)
def test_fsdp_job_equals_a_plain_loop_through_faults_and_a_rollback(workspace):
    launcher, quorum = start_job(workspace, group_size=2)
    wait_for_result(lambda: len(workspace.get_events("started")) == 6, "all members")
    wait_for_steps(quorum, 0, 1, 2)
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    job_id = workspace.wait_for_event("rollback", index=0).job_id
    wait_for_steps(quorum, 0, 1, 2)

    for group, is_disk_lost in ((1, False), (2, True)):
        kill_group(workspace, group, is_disk_lost=is_disk_lost)
        wait_for_steps(quorum, 0, 1, 2)

    workspace.set_flag("flip-0-1")
    launcher.wait_for_matches(r"changed on \w+:\d outside the update, in 'model.embedding'")
    wait_for_steps(quorum, 0, 1, 2)
    assert len(workspace.get_events("started", group=0)) == 2
    check_plain_loop(workspace, launcher, 2, job_id)


@pytest.mark.timeout(600)
def test_fsdp_job_loads_trained_state_from_peers_and_from_a_checkpoint(workspace):
    launcher, quorum = start_job(workspace, 2, "--checkpoint-interval=4")
    wait_for_result(lambda: len(workspace.get_events("started")) == 6, "all members")
    assert sorted(event.local_index for event in workspace.get_events("started")) == [*range(6)]

    def find_checkpoint_step():
        checkpoints = wait_for_steps(quorum, 0, 1, 2).retained_checkpoints
        return max((checkpoint.step for checkpoint in checkpoints), default=0)

    step_index = wait_for_result(find_checkpoint_step, "a retained checkpoint after step 0")
    for rank in (0, 1):
        workspace.set_flag(f"lost-memory-2-{rank}")
    kill_group(workspace, 2, is_disk_lost=True)
    for rank in (0, 1):
        launcher.wait_for_matches(rf"\[group 2 rank {rank}\].*received [1-9]\d* state bytes")
    wait_for_steps(quorum, 0, 1, 2)

    workspace.run_command("rollback", f"--quorum={quorum}", f"--to-step={step_index}", "--yes")
    job_id = workspace.wait_for_event("rollback", index=step_index).job_id
    wait_for_steps(quorum, 0, 1, 2)
    assert len(workspace.get_events("started")) == 8
    check_plain_loop(workspace, launcher, 2, job_id, step_index)


@pytest.mark.skipif(not IS_EMULATED, reason="only the emulated device can be made to fail")
def test_faulty_update_and_device_error_affect_their_group_alone(workspace):
    launcher, quorum = start_job(workspace, group_size=1)
    wait_for_steps(quorum, 0, 1, 2)
    workspace.set_flag("update-flip-0-0")
    launcher.wait_for_matches(r"group 0: removed from epoch \d+: .*checksum")
    wait_for_steps(quorum, 0, 1, 2)
    pid = workspace.wait_for_event("started", group=1).pid
    workspace.set_flag("device-error-1-0")
    launcher.wait_for_matches("uncorrectable ECC error")
    wait_for_restart(workspace, 1, pid)
    wait_for_steps(quorum, 0, 1, 2)
    assert sorted(event.group for event in workspace.get_events("started")) == [0, 1, 1, 2]
    check_plain_loop(workspace, launcher, 1, workspace.wait_for_event("saved").job_id)
