"""`resize` and `rollback` as operators call them, on jobs that launchers run."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess

import numpy as np
import pytest
from jobs.support import iter_free_ports, wait_for_result
from launcher.commands import EPOCHFENCE, create_program_command, wait_for_steps

from epochfence.checkpoint.export import load_export
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

PROGRAM = create_program_command()


def start_job(workspace, group_count, *options, program=PROGRAM):
    launcher = workspace.start_command(
        "run", f"--groups={group_count}", "--data-dir=data", *options, *program
    )
    return launcher, launcher.wait_for_address()


def start_machines(workspace, quorum, group_count, indexes):
    shared = ("run", f"--quorum={quorum}", f"--listen={quorum}", f"--groups={group_count}")
    return [
        workspace.start_command(*shared, f"--launcher-index={i}", f"--data-dir=disk-{i}", *PROGRAM)
        for i in indexes
    ]


def stop_launchers(*launchers):
    for launcher in launchers:
        launcher.process.terminate()
    assert {launcher.wait_for_exit() for launcher in launchers} == {128 + signal.SIGTERM}


def resize_job(workspace, quorum, group_count, *options):
    command = workspace.run_command(
        "resize", f"--quorum={quorum}", f"--groups={group_count}", *options
    )
    assert f"resize to {group_count} groups" in command.stdout


@pytest.fixture
def address():
    return f"127.0.0.1:{next(iter_free_ports())}"


@pytest.mark.parametrize("options", [(), ("--group-size=2", "--restart-scope=rank")])
def test_launcher_of_the_whole_job_follows_resizes(workspace, options):
    launcher, quorum = start_job(workspace, 1, *options)
    wait_for_steps(quorum, 0)
    resize_job(workspace, quorum, 3, "--min-replicas=3")
    assert wait_for_steps(quorum, 0, 1, 2).min_replicas == 3
    resize_job(workspace, quorum, 1)
    launcher.wait_for_matches("released by a resize", 2)
    resize_job(workspace, quorum, 2)
    assert wait_for_steps(quorum, 0, 1).min_replicas == 2
    assert sorted(event.group for event in workspace.get_events("started", rank=0)) == [0, 1, 1, 2]


@pytest.mark.parametrize("has_service_log", [True, False])
@pytest.mark.parametrize(("original", "recorded"), [(2, 3), (3, 2)])
def test_original_command_resumes_the_recorded_configuration(
    workspace, original, recorded, has_service_log
):
    launcher, quorum = start_job(workspace, original)
    wait_for_steps(quorum, *range(original))
    resize_job(workspace, quorum, recorded)
    before = wait_for_steps(quorum, *range(recorded))
    if recorded < original:
        launcher.wait_for_matches("released by a resize")
    stop_launchers(launcher)
    if not has_service_log:
        shutil.rmtree(workspace.directory / "data/service")
    launcher, quorum = start_job(workspace, original)
    assert wait_for_steps(quorum, *range(recorded)).job_id == before.job_id
    launcher.wait_for_matches(f"continues with its recorded groups={recorded}")
    assert len(workspace.get_events("started")) == 3 + recorded


def test_resized_job_finishes_with_its_final_export(workspace):
    workspace.set_flag("pause-0")
    program = create_program_command(steps=200)
    launcher, quorum = start_job(workspace, 1, "--export-dir=exports", program=program)
    workspace.wait_for_event("paused")
    resize = workspace.start_command("resize", f"--quorum={quorum}", "--groups=2")
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).operation, "the request")
    (workspace.directory / "pause-0").unlink()
    assert (resize.wait_for_exit(), launcher.wait_for_exit()) == (0, 0)
    state = {"weights": np.zeros(16, np.float32)}
    info = load_export(workspace.directory / "exports/final-step-200", 0, state)
    assert info.batch_count > 200 and state["weights"][0] == -200


def test_added_groups_restore_a_job_whose_original_groups_are_blank(workspace):
    launcher, quorum = start_job(workspace, 1)
    wait_for_steps(quorum, 0)
    resize_job(workspace, quorum, 2)
    before = wait_for_steps(quorum, 0, 1)
    stop_launchers(launcher)
    for name in ("service", "group-0"):
        shutil.rmtree(workspace.directory / "data" / name)
    launcher, quorum = start_job(workspace, 1, "--group=0")
    launcher.wait_for_matches("has a job of group 1")
    workspace.start_command("run", f"--quorum={quorum}", "--group=1", "--data-dir=data", *PROGRAM)
    # The first machine of group 0 could be training with the first service.
    launcher.wait_for_matches("1 of 2 groups remember .*disks of group 0.*recover --force")
    workspace.run_command("recover", "--force", f"--quorum={quorum}")
    after = wait_for_steps(quorum, 0, 1)
    assert after.job_id.startswith(f"{before.job_id}-r") and after.saved_step > before.saved_step


def test_stopped_job_resumes_on_more_and_then_on_fewer_machines(workspace, address):
    launchers = start_machines(workspace, address, 2, range(2))
    before = wait_for_steps(address, 0, 1)
    stop_launchers(*launchers)
    launchers = start_machines(workspace, address, 4, range(4))
    wait_for_steps(address, 0, 1)
    resize_job(workspace, address, 4, "--service-command-updated")
    assert wait_for_steps(address, 0, 1, 2, 3).min_replicas == 3
    stop_launchers(*launchers)
    start_machines(workspace, address, 3, range(3))
    assert wait_for_steps(address, 0, 1, 2).group_count == 4
    resize_job(workspace, address, 3)
    after = wait_for_steps(address, 0, 1, 2)
    assert (after.job_id, after.group_count) == (before.job_id, 3)


def test_new_machine_joins_after_the_resize_and_exits_when_released(workspace, address):
    start_machines(workspace, address, 3, range(3))
    wait_for_steps(address, 0, 1, 2)
    join = ("run", f"--quorum={address}", "--group=3", "--data-dir=disk-3", *PROGRAM)
    assert "run `epochfence resize` first" in workspace.run_command(*join, exit_code=2).stderr
    resize_job(workspace, address, 4, "--service-command-updated")
    added = workspace.start_command(*join)
    wait_for_steps(address, 0, 1, 2, 3)
    resize_job(workspace, address, 3)
    assert added.wait_for_exit() == 0
    assert "a resize has released it" in workspace.run_command(*join).stderr
    assert len(workspace.get_events("started", group=3)) == 1


def test_released_machine_hands_its_service_over(workspace, address):
    first, *released = start_machines(workspace, address, 3, range(3))
    before = wait_for_steps(address, 0, 1, 2)
    standbys = wait_for_result(lambda: (s := wait_for_steps(address, 0, 1, 2).standbys)[1:] and s)
    pid = int(first.wait_for_matches(r"started the quorum service \(pid (\d+)")[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_for_steps(",".join(standbys), 0, 1, 2)
    finally:
        os.kill(pid, signal.SIGCONT)
    resize_job(workspace, ",".join(standbys), 1)
    assert [launcher.wait_for_exit() for launcher in released] == [0, 0]
    assert any("handing the quorum service over" in launcher.stderr for launcher in released)
    assert wait_for_steps(address, 0).job_id == before.job_id


def test_exports_and_restarts_continue_after_a_rollback(workspace):
    options = (
        "--export-dir=exports",
        "--export-interval=0.2",
        "--export-keep=1",
        "--checkpoint-interval=4",
        "--retained-checkpoints=64",
    )
    launcher, quorum = start_job(workspace, 2, *options)
    parent, exports = wait_for_steps(quorum, 0, 1), workspace.directory / "exports"
    launcher.wait_for_matches("exported step")
    workspace.run_command(
        "rollback", f"--quorum={quorum}", "--to-step=0", "--skip-batches=0-999", "--yes"
    )
    for pid in re.findall(r"(?:service|rank 0) \(pid (\d+)", launcher.stderr)[:2]:
        os.kill(int(pid), signal.SIGKILL)
    fork = wait_for_steps(quorum, 0, 1)
    launcher.wait_for_matches(f"exported step [0-9]+ of job {fork.job_id}", 2)
    workspace.run_command("export", f"--quorum={quorum}", f"--job-id={fork.job_id}", "-o", "single")
    stop_launchers(launcher)
    final, first, *_, last = sorted(exports.glob("[a-z]*"))
    state = {"weights": np.zeros(16, np.float32)}
    infos = [
        load_export(path, 0, state) for path in (first, last, final, workspace.directory / "single")
    ]
    assert [info.job_id for info in infos] == [parent.job_id, *[fork.job_id] * 3]
    assert infos[2].skipped_batches == ((0, 1000),)
    assert infos[2].batch_position.batch_count == 1000 + infos[2].batch_count > 1000


def test_rollback_lists_checkpoints_and_needs_a_confirmation(workspace):
    _, quorum = start_job(workspace, 1)
    parent, command = wait_for_steps(quorum, 0), ("rollback", f"--quorum={quorum}")
    assert workspace.run_command(*command, "--list").stdout.startswith("step 0: saved at")
    assert json.loads(workspace.run_command(*command, "--json").stdout)[0]["step"] == 0
    refused = workspace.run_command(*command, "--to-step=999999", "--yes", exit_code=4)
    assert "step 999999 has no retained checkpoint" in refused.stderr
    refused = workspace.run_command("resize", f"--quorum={quorum}", "--min-replicas=2", exit_code=2)
    assert "--min-replicas=2 exceeds" in refused.stderr
    for answer, exit_code in (("", 4), ("n\n", 4), ("y\n", 0)):
        status = wait_for_steps(quorum, 0)
        assert status.job_id == parent.job_id
        arguments = [*EPOCHFENCE, *command, f"--to-step={status.retained_checkpoints[-1].step}"]
        result = subprocess.run(
            arguments, input=answer, capture_output=True, text=True, check=False
        )
        assert result.returncode == exit_code and "are abandoned" in result.stderr
    assert wait_for_steps(quorum, 0).parent_job_id == parent.job_id


@pytest.mark.parametrize(
    ("arguments", "exit_code", "message"),
    [
        ("resize", 2, "pass --groups, --min-replicas or both"),
        ("resize --groups=0", 2, "--groups"),
        ("resize --groups=99999999999999999999", 2, "--groups"),
        ("resize --groups=2 --timeout=nan", 2, "--timeout"),
        ("resize --groups=2", 3, "127.0.0.1"),
        ("rollback --to-step=-1", 2, "--to-step"),
        ("rollback --to-step=1 --list", 2, "excludes --list"),
        ("rollback --yes", 2, "need --to-step"),
        ("rollback --to-step=1 --skip-batches=9-3", 2, "FIRST <= LAST"),
        ("rollback --to-step=1 --skip-batches=1-99999999999999999999", 2, "FIRST-LAST"),
        ("rollback --list", 3, "127.0.0.1"),
    ],
)
def test_bad_input_names_its_cause(workspace, arguments, exit_code, message):
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        quorum = f"--quorum=127.0.0.1:{reservation.getsockname()[1]}"
        command = workspace.run_command(*arguments.split(), quorum, exit_code=exit_code)
    assert message in command.stderr and "Traceback" not in command.stderr
