"""No duty of a job belongs to one machine, and no process waits for a job that is over."""

import re
import shutil
import sys
import time

import numpy as np
import pytest
from jobs.support import wait_for_result
from launcher.commands import create_program_command, wait_for_steps

from epochfence.checkpoint.export import load_export
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def start_launcher(workspace, quorum, group, *options, **program):
    arguments = (f"--quorum={quorum}", f"--group={group}", "--data-dir=data", *options)
    return workspace.start_command("run", *arguments, *create_program_command(**program))


def start_member(workspace, quorum, group, steps=100_000, **settings):
    settings |= {
        "quorum": quorum,
        "group": group,
        "rank": 0,
        "restart_count": 0,
        "data_dir": "data",
    }
    environment = {f"EPOCHFENCE_{name.upper()}": value for name, value in settings.items()}
    return workspace.start_program(
        *create_program_command(steps=steps)[1:], environment=environment
    )


def kill_command(command):
    command.process.kill()
    command.wait_for_exit()


def test_exports_continue_without_their_writer(workspace):
    _, quorum = workspace.start_service(4, "--min-replicas=2")
    options = ("--export-dir=exports", "--export-interval=0.3", "--export-keep=1000")
    launchers = [start_launcher(workspace, quorum, g, *options * (g != 1)) for g in range(4)]
    launchers[0].wait_for_matches("exported step")
    assert wait_for_steps(quorum, 0, 1, 2, 3).exporting_group == 0
    kill_command(launchers[0])
    lost_step = wait_for_steps(quorum, 1, 2, 3).saved_step

    def find_later_steps():
        steps = map(int, launchers[2].wait_for_matches(r"exported step (\d+)"))
        return [step for step in steps if step > lost_step]

    step = wait_for_result(find_later_steps, "an export of a later step")[0]
    state = {"weights": np.zeros(16, np.float32)}
    load_export(workspace.directory / f"exports/step-{step:010d}", 0, state)
    assert state["weights"][0] == -step
    start_launcher(workspace, quorum, 0, *options).wait_for_matches("exported step")
    launchers[2].wait_for_matches("the launcher of group 0 now writes the exports")


@pytest.mark.parametrize(
    "options", [("--output=exports/one",), ("-o", "exports", "--interval=600")]
)
def test_export_deletes_only_the_partial_directories_of_dead_writers(workspace, options):
    _, quorum = workspace.start_service(1)
    start_member(workspace, quorum, 0)
    wait_for_steps(quorum, 0)
    script = (
        "import os, runpy, stat, time\n"
        "def block_on_file(descriptor):\n"
        "    if stat.S_ISREG(os.fstat(descriptor).st_mode):\n"
        "        print('blocked', flush=True), time.sleep(300)\n"
        "os.fsync = block_on_file\n"
        "runpy.run_module('epochfence', run_name='__main__')"
    )
    arguments = ("export", f"--quorum={quorum}", *options)
    directory, writers, partials = workspace.directory / "exports", [], []
    for _ in range(2):
        writers.append(workspace.start_program(sys.executable, "-c", script, *arguments))
        writers[-1].wait_for_matches("blocked")
        partials.append(set(directory.glob(".*")))
    assert list(map(len, partials)) == [1, 2]
    kill_command(writers[1])
    workspace.start_command(*arguments).wait_for_matches("exported step")
    assert set(directory.glob(".*")) == partials[0]
    assert {path.suffix for path in directory.glob("[!.]*/*")} == {".safetensors"}


def test_new_job_starts_without_an_absent_group(workspace):
    service, quorum = workspace.start_service(5, "--min-replicas=3")
    command = ("recover", "--new-job", f"--quorum={quorum}")
    assert "below min_replicas=3" in workspace.run_command(*command, exit_code=4).stderr
    for group in range(1, 5):
        start_member(workspace, quorum, group)
    service.wait_for_matches("waiting for group 0, or for `epochfence recover --new-job`")
    advice = workspace.run_command("status", f"--quorum={quorum}").stdout
    assert "--new-job" in advice and "--force" not in advice
    workspace.run_command(*command)
    wait_for_steps(quorum, 1, 2, 3, 4)
    start_member(workspace, quorum, 0)
    wait_for_steps(quorum, 0, 1, 2, 3, 4)


def test_new_job_discards_no_history(workspace):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    for member in [start_member(workspace, quorum, group, steps=10) for group in range(2)]:
        assert member.wait_for_exit() == 0
    kill_command(service)
    shutil.rmtree(workspace.directory / "data/group-1")
    stripes = {p: p.read_bytes() for p in workspace.directory.glob("data/*/*/checkpoints/*.stripe")}

    service, quorum = workspace.start_service(
        2, "--min-replicas=1", "--data-dir=second", workspace.format_run_id_option()
    )
    member = start_member(workspace, quorum, 0)
    service.wait_for_matches("1 of 2 groups remember the job")
    refused = workspace.run_command("recover", "--new-job", f"--quorum={quorum}", exit_code=4)
    assert "has a job" in refused.stderr
    kill_command(member)

    service, quorum = workspace.start_service(
        2, "--min-replicas=1", "--data-dir=third", workspace.format_run_id_option()
    )
    start_member(workspace, quorum, 1)
    service.wait_for_matches("--new-job")
    workspace.run_command("recover", "--new-job", f"--quorum={quorum}")
    wait_for_result(lambda: wait_for_steps(quorum, 1).saved_step > 10, "step 11")
    member = start_member(workspace, quorum, 0)
    assert member.wait_for_exit() == 1 and "belongs to job" in member.stderr
    assert stripes and stripes == {path: path.read_bytes() for path in stripes}


def finish_without_last_group(workspace, group_count, min_replicas):
    service, quorum = workspace.start_service(group_count, f"--min-replicas={min_replicas}")
    workspace.set_flag("hold-last-step")
    *members, crashed = [start_member(workspace, quorum, g, steps=5) for g in range(group_count)]
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).saved_step == 4, "step 4")
    kill_command(crashed)
    (workspace.directory / "hold-last-step").unlink()
    assert {member.wait_for_exit() for member in members} == {0}
    kill_command(service)
    return quorum


def test_member_of_a_finished_job_exits_after_a_service_restart(workspace):
    quorum = finish_without_last_group(workspace, 3, 2)
    workspace.start_service(3, "--min-replicas=2", f"--listen={quorum}")
    member = start_member(workspace, quorum, 2, steps=5)
    assert member.wait_for_exit() == 0
    assert "arrived after the job had finished at saved step 5" in member.stderr


def test_member_and_launcher_of_a_finished_job_exit_without_a_service(workspace):
    quorum = finish_without_last_group(workspace, 3, 2)
    member = start_member(workspace, quorum, 2, steps=5, connect_timeout=1)
    launcher = start_launcher(workspace, quorum, 2, "--connect-timeout=1", steps=5)
    assert (member.wait_for_exit(), launcher.wait_for_exit()) == (1, 3)
    assert all("may have finished" in command.stderr for command in (member, launcher))


def test_launcher_whose_group_has_lost_rank_0_exits_with_the_job(workspace):
    _, quorum = workspace.start_service(2, "--min-replicas=1")
    workspace.set_flag("hold-last-step")
    options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--restart-scope=rank")
    lost, *launchers = [
        workspace.start_command(
            "run", *options, f"--launcher-index={index}", *create_program_command(steps=5)
        )
        for index in range(4)
    ]
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).saved_step == 4, "step 4")
    time.sleep(1)  # The launchers receive a status in which their groups train.
    kill_command(lost)
    (workspace.directory / "hold-last-step").unlink()
    assert [launcher.wait_for_exit() for launcher in launchers] == [8, 0, 0]
    assert "the job finished without group 0" in launchers[0].stderr


def test_launcher_in_the_rendezvous_of_a_finished_job_exits_after_a_service_restart(workspace):
    service, quorum = workspace.start_service(1)
    options = ("run", f"--quorum={quorum}", "--group-size=2", "--launcher-count=2")
    commands = [
        (*options, f"--launcher-index={index}", *create_program_command(steps=5))
        for index in range(2)
    ]
    launchers = [workspace.start_command(*command) for command in commands]
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
    kill_command(service)
    workspace.start_service(1, f"--listen={quorum}")
    launcher = workspace.start_command("run", "--connect-timeout=3", *commands[1][1:])
    assert launcher.wait_for_exit() == 7 and "the job's last run has ended" in launcher.stderr


def test_connect_timeout_excludes_empty_disk_and_running_members(workspace):
    service, quorum = workspace.start_service(1)
    kill_command(service)
    member = start_member(workspace, quorum, 0, connect_timeout=0.5)
    for outage_count in (1, 2):
        member.wait_for_matches("stalled for")
        time.sleep(outage_count - 1)
        service, _ = workspace.start_service(1, f"--listen={quorum}")
        wait_for_steps(quorum, 0)
        kill_command(service)


def test_backoff_logs_its_duration(workspace):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    _, member = [start_member(workspace, quorum, group) for group in range(2)]
    pattern = r"group 1 failed \d+ times in a row, so it is admitted in \d+ s"
    for _ in range(9):  # The backoff doubles until it outlasts the start of a process.
        wait_for_steps(quorum, 0, 1)
        if re.search(pattern, member.stderr):
            break
        kill_command(member)
        wait_for_steps(quorum, 0)
        member = start_member(workspace, quorum, 1)
    assert re.search(pattern, member.stderr) and re.search(pattern, service.stderr)
