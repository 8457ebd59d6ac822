"""What `epochfence run` restarts, and when it ends."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys

import pytest
from jobs.support import wait_for_result
from launcher.commands import (
    REPOSITORY,
    Workspace,
    create_program_command,
    is_alive,
    wait_for_steps,
)

from epochfence.checkpoint.file import find_export_info
from epochfence.launcher.process import start_process
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def get_restarted(workspace: Workspace) -> set[tuple[int, int]]:
    return {(e.group, e.rank) for e in workspace.get_events("started") if e.restart_count}


def test_example_trains_and_resumes_from_the_printed_directory(workspace):
    example = ("--", sys.executable, REPOSITORY / "examples/train_numpy.py")
    first = workspace.run_command("run", "--groups=2", "--history-dir=h", *example, "--steps=20")
    assert "step 20 " in first.stdout
    workspace.run_command("check", "h")
    (directory,) = re.findall(r"--data-dir (\S+)", first.stderr)
    second = workspace.run_command(
        "run", "--groups=2", "--data-dir", directory, *example, "--steps=40"
    )
    assert re.findall(r"^step (\d+)", second.stdout, re.MULTILINE) == ["40"]


@pytest.mark.parametrize(("scope", "expected"), [("group", {(1, 0), (1, 1)}), ("rank", {(1, 1)})])
def test_failure_restarts_only_its_scope(workspace, scope, expected):
    arguments = ("--groups=2", "--group-size=2", "--min-replicas=1", f"--restart-scope={scope}")
    launcher = workspace.start_command("run", *arguments, *create_program_command(has_daemon=True))
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0, 1)
    killed = workspace.wait_for_event("started", group=1, rank=1)
    os.kill(killed.pid, signal.SIGKILL)
    restarted = workspace.wait_for_event("started", group=1, rank=1, restart_count=1)
    wait_for_steps(quorum, 0, 1)
    assert get_restarted(workspace) == expected
    assert not is_alive(killed.daemon)
    assert (restarted.variables["RANK"], restarted.variables["WORLD_SIZE"]) == ("1", "2")
    assert ("MASTER_PORT" in restarted.variables) == (scope == "group")


def test_service_restarts_on_its_ports(workspace):
    launcher = workspace.start_command("run", "--http=127.0.0.1:0", *create_program_command())
    quorum = launcher.wait_for_address()
    before = wait_for_steps(quorum, 0)
    os.kill(launcher.get_child_pids()[0], signal.SIGKILL)
    assert len(set(launcher.wait_for_matches(r"dashboard on (\S+)", 2))) == 1
    after = wait_for_steps(quorum, 0)
    assert (after.job_id, after.term > before.term) == (before.job_id, True)
    assert not get_restarted(workspace)


def test_hung_group_logs_its_stack_and_is_restarted(workspace):
    arguments = ("--groups=3", "--progress-timeout=2")
    launcher = workspace.start_command("run", *arguments, *create_program_command())
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0, 1, 2)
    workspace.set_flag("hang-1")
    workspace.wait_for_event("started", group=1, restart_count=1)
    wait_for_steps(quorum, 0, 1, 2)
    assert re.search(r"\[group 1 rank 0\] .*in block_forever", launcher.stderr)


def test_silent_group_is_restarted(workspace):
    arguments = ("--groups=3", "--silence-timeout=2")
    launcher = workspace.start_command("run", *arguments, *create_program_command())
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0, 1, 2)
    os.kill(workspace.wait_for_event("started", group=2).pid, signal.SIGSTOP)
    workspace.wait_for_event("started", group=2, restart_count=1)
    wait_for_steps(quorum, 0, 1, 2)
    assert "group 2: it was silent for 2 s" in launcher.stderr


@pytest.mark.parametrize("is_early_exit", [False, True])
def test_job_ends_although_a_restarted_group_is_still_starting(workspace, is_early_exit):
    workspace.set_flag("hold-last-step")
    # Both groups must break in the same step, or the later one rightly stalls below the minimum.
    program = create_program_command(**{"break_step" if is_early_exit else "steps": 100})
    launcher = workspace.start_command("run", "--groups=3", "--close-timeout=1", *program)
    addresses = parse_addresses(launcher.wait_for_address())
    wait_for_result(lambda: fetch_status(addresses).saved_step, "a saved step")
    workspace.set_flag("block-start-1")
    os.kill(workspace.wait_for_event("started", group=1).pid, signal.SIGKILL)
    late = workspace.wait_for_event("started", group=1, restart_count=1)
    assert is_alive(late.pid)
    (workspace.directory / "hold-last-step").unlink()
    assert launcher.wait_for_exit() == 8 and "finished without group 1" in launcher.stderr
    assert {event.group for event in workspace.get_events("finished")} == {0, 2}
    pids = [event.pid for event in workspace.get_events("started")]
    assert [pid for pid in pids if is_alive(pid)] == []


def test_failure_after_the_last_step_is_reported_and_not_restarted(workspace):
    workspace.set_flag("fail-at-end-1")
    program = create_program_command(steps=3)
    launcher = workspace.run_command("run", "--groups=2", *program, exit_code=8)
    assert "the job finished, but in group 1, rank 0 exited with code 3" in launcher.stderr
    assert not get_restarted(workspace)


def test_broken_script_gives_up(workspace):
    command = ("--", sys.executable, "-c", "pritn(1)")
    launcher = workspace.run_command("run", "--groups=2", *command, exit_code=8)
    last_line = launcher.stderr.splitlines()[-1]
    assert "times before any step was saved" in last_line
    assert "exited with code 1 after NameError: name 'pritn' is not defined" in last_line


@pytest.mark.parametrize(
    ("script", "expected_suffix"),
    [
        (
            "echo '[rank0]: a.b.DataError: x' >&2; echo warning >&2; exit 1",
            " after a.b.DataError: x",
        ),
        ("echo AssertionError >&2; exit 1", " after AssertionError"),
        ("echo '    raise ValueError(x)' >&2; exit 1", "exited with code 1"),
        ("echo 'ValueError: handled' >&2; exit 3", "exited with code 3"),
    ],
)
def test_final_error_names_only_an_uncaught_exception(workspace, script, expected_suffix):
    launcher = workspace.run_command(
        "run", "--max-restarts=0", "--", "sh", "-c", script, exit_code=8
    )
    assert launcher.stderr.splitlines()[-1].endswith(expected_suffix)


def test_interrupted_job_ends_with_its_resume_command(workspace):
    launcher = workspace.start_command("run", "--data-dir=job", *create_program_command())
    wait_for_steps(launcher.wait_for_address(), 0)
    launcher.process.send_signal(signal.SIGINT)
    assert launcher.wait_for_exit() == 130
    drained_step = launcher.wait_for_matches(r"was drained at saved step (\d+)")[0]
    assert launcher.stderr.splitlines()[-1].endswith(
        f"stopped at saved step {drained_step}; to resume, repeat the command with --data-dir job"
    )


def test_stopping_a_duplicate_launcher_does_not_drain_the_running_group(workspace):
    launcher = workspace.start_command("run", *create_program_command())
    quorum = launcher.wait_for_address()
    before = wait_for_steps(quorum, 0)
    arguments = (f"--quorum={quorum}", "--data-dir=duplicate", "--drain-timeout=2")
    duplicate = workspace.start_command("run", *arguments, *create_program_command())
    duplicate.wait_for_matches("already runs this group")
    duplicate.wait_for_matches("duplicate process")
    duplicate.process.send_signal(signal.SIGINT)
    assert duplicate.wait_for_exit() == 130
    assert wait_for_steps(quorum, 0).epoch == before.epoch


def test_rank_of_a_duplicate_neither_joins_nor_drains_the_other_launchers_group(workspace):
    service, quorum = workspace.start_service(1)
    arguments = ("run", f"--quorum={quorum}", "--group-size=2", "--drain-timeout=2")
    duplicate = workspace.start_command(
        *arguments, "--data-dir=duplicate", *create_program_command(blocked_rank=0)
    )
    workspace.wait_for_event("started", rank=0)
    owner = workspace.start_command(
        *arguments, "--data-dir=owner", *create_program_command(blocked_rank=1)
    )
    service.wait_for_matches("rank 1 of group 0 has start_id=")
    duplicate.process.send_signal(signal.SIGINT)
    assert duplicate.wait_for_exit() == 130
    assert "was drained" not in service.stderr
    assert len(pids := owner.get_child_pids()) == 2 and all(map(is_alive, pids))
    assert not fetch_status(parse_addresses(quorum)).saved_step


@pytest.mark.parametrize(("group_size", "scope"), [(1, "group"), (1, "rank"), (2, "rank")])
def test_duplicate_that_started_first_does_not_drain_the_other_launchers_group(
    workspace, group_size, scope
):
    """With two ranks, the group consists of the owner's rank 0 and the duplicate's rank 1."""
    service, quorum = workspace.start_service(1)
    arguments = ("run", f"--quorum={quorum}", f"--group-size={group_size}", "--drain-timeout=2")
    arguments += (f"--restart-scope={scope}",)
    duplicate = workspace.start_command(
        *arguments, "--data-dir=duplicate", *create_program_command(blocked_rank=0)
    )
    workspace.wait_for_event("started", rank=0)
    owner = workspace.start_command(
        *arguments, "--data-dir=owner", *create_program_command(blocked_rank=1)
    )
    wait_for_steps(quorum, 0)
    duplicate.process.send_signal(signal.SIGINT)
    assert duplicate.wait_for_exit() == 130
    assert "was drained" not in service.stderr
    assert len(pids := owner.get_child_pids()) == group_size and all(map(is_alive, pids))
    if group_size == 1:  # The only copy of a second rank's shard was the duplicate's.
        wait_for_steps(quorum, 0)


def test_max_restarts_bounds_the_starts(workspace):
    command = ("--", "sh", "-c", "echo start; exit 1")
    launcher = workspace.run_command("run", "--max-restarts=1", *command, exit_code=8)
    assert launcher.stdout == "start\nstart\n"
    assert "--max-restarts=1" in launcher.stderr.splitlines()[-1]


def test_abandoned_groups_end_the_job_only_below_the_minimum(workspace):
    arguments = ("--groups=3", "--max-restarts=0")
    launcher = workspace.start_command("run", *arguments, *create_program_command())
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0, 1, 2)
    os.kill(workspace.wait_for_event("started", group=2).pid, signal.SIGKILL)
    wait_for_steps(quorum, 0, 1)
    os.kill(workspace.wait_for_event("started", group=1).pid, signal.SIGKILL)
    assert launcher.wait_for_exit() == 8
    assert not any(map(is_alive, launcher.get_child_pids()))


def test_exports_are_periodic_bounded_and_end_with_the_final_step(workspace):
    workspace.set_flag("hold-last-step")
    arguments = ("--export-dir=exports", "--export-interval=0.1", "--export-keep=1")
    launcher = workspace.start_command("run", *arguments, *create_program_command(steps=40))
    launcher.wait_for_matches("exported step")
    (workspace.directory / "hold-last-step").unlink()
    assert launcher.wait_for_exit() == 0
    names = sorted(path.name for path in (workspace.directory / "exports").iterdir())
    assert [name.rpartition("-")[0] for name in names] == ["final-step", "step"]
    assert (workspace.directory / "exports/final-step-40/rank-0.safetensors").exists()


def test_final_export_of_another_job_is_not_taken_for_this_jobs(workspace):
    exports = workspace.directory / "exports"

    def run_job(data_directory, exit_code):
        for path in exports.glob("step-*"):  # They would end the second job before its last step.
            shutil.rmtree(path)
        arguments = ("--export-dir=exports", f"--data-dir={data_directory}")
        program = create_program_command(steps=2)
        return workspace.run_command("run", *arguments, *program, exit_code=exit_code)

    run_job("first", exit_code=0)
    first_job_id = find_export_info(exports / "final-step-2").job_id
    run_job("first", exit_code=0)
    output = workspace.directory / run_job("second", exit_code=2).stderr.split()[-1]
    assert output.name == f"final-step-2-{find_export_info(output).job_id}"
    assert (
        find_export_info(exports / "final-step-2").job_id
        == first_job_id
        != find_export_info(output).job_id
    )


def test_unwritable_export_directory_fails_before_any_member_starts(workspace):
    workspace.set_flag("file")
    program = create_program_command(steps=2)
    launcher = workspace.run_command("run", "--export-dir=file", *program, exit_code=5)
    assert "cannot write to --export-dir=file" in launcher.stderr
    assert not workspace.get_events("started")


def test_launcher_with_another_group_size_than_the_job_fails_at_once(workspace):
    quorum = workspace.start_command("run", *create_program_command()).wait_for_address()
    wait_for_steps(quorum, 0)
    arguments = (f"--quorum={quorum}", "--group-size=2", *create_program_command())
    assert "has --group-size=1" in workspace.run_command("run", *arguments, exit_code=2).stderr


def test_interrupt_during_a_recovery_stall_does_not_wait_for_the_drain_timeout(workspace):
    run = ("run", "--groups=2", "--min-replicas=1", "--data-dir=job")
    workspace.run_command(*run, *create_program_command(steps=3))
    launcher = workspace.start_command(*run, "--group=0", *create_program_command())
    launcher.wait_for_matches("recovering: .* waiting for group 1")
    launcher.process.send_signal(signal.SIGINT)
    assert launcher.wait_for_exit() == 130
    assert "--drain-timeout" not in launcher.stderr


def test_rank_is_not_restarted_to_wait_for_one_that_has_left(workspace):
    script = "[ $EPOCHFENCE_RANK = 0 ] || { [ -e flag ] && exec sleep 600; touch flag; exit 1; }"
    options = ("--group-size=2", "--restart-scope=rank")
    launcher = workspace.start_command("run", *options, "--", "sh", "-c", script)
    launcher.wait_for_exit()
    assert "another of its ranks has left" in launcher.stderr


def test_signal_to_a_starting_reaper_neither_ends_it_nor_stays_blocked(monkeypatch):
    start_reaper, output = subprocess.Popen, []

    def start_and_signal(*arguments, **keywords):
        reaper = start_reaper(*arguments, **keywords)
        reaper.terminate()
        return reaper

    async def run_child():
        command = [shutil.which("grep"), "SigBlk", "/proc/self/status"]
        async with start_process(command, {}, output.append, output.append) as child:
            return await child.wait_for_exit()

    monkeypatch.setattr(subprocess, "Popen", start_and_signal)
    assert asyncio.run(run_child()) == 0
    assert int(b"".join(output).split()[1], 16) == 0
