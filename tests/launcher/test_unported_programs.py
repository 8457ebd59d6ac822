"""A program without a Replica would train one model per group, so the launcher ends its job."""

import sys

import pytest

from epochfence.launcher.errors import ExitCode

ERROR = "exited with code 0 without opening a Replica"
PORTED_PROGRAM = """
import numpy, epochfence
with epochfence.Replica({"weights": numpy.zeros(1)}, lambda *_: None) as replica:
    for step in replica.iter_steps(2):
        replica.submit_gradients({"weights": numpy.ones(1)})
"""
LAUNCHER = """
import runpy, epochfence.launcher.group as group
group.NO_REPLICA_WARNING_SECONDS = 0.1
runpy.run_module("epochfence", run_name="__main__")
"""


@pytest.mark.parametrize(
    "script",
    [
        "true",
        '[ "$EPOCHFENCE_GROUP" = 1 ] || sleep 600',
        '[ "$EPOCHFENCE_RESTART_COUNT" = 1 ]',
        f'[ "$EPOCHFENCE_GROUP" = 1 ] || {sys.executable} -c "$0"',
    ],
    ids=["all_exit", "one_exits_first", "after_a_restart", "beside_a_ported_group"],
)
def test_job_without_a_replica_fails(workspace, script):
    arguments = ("run", "--groups=2", "--drain-timeout=1", "--", "sh", "-c", script, PORTED_PROGRAM)
    assert ERROR in workspace.run_command(*arguments, exit_code=ExitCode.CONFIGURATION).stderr


def test_stored_job_refuses_an_unported_program(workspace):
    options = ("run", "--groups=2", "--data-dir=data", "--")
    workspace.run_command(*options, sys.executable, "-c", PORTED_PROGRAM)
    assert ERROR in workspace.run_command(*options, "true", exit_code=ExitCode.CONFIGURATION).stderr


@pytest.mark.parametrize("options", [("--groups=1",), ("--groups=2", "--allow-no-replica")])
def test_one_group_or_a_declared_program_needs_no_replica(workspace, options):
    assert ERROR not in workspace.run_command("run", *options, "--", "true").stderr


def test_wrapper_may_hide_the_program_file(workspace):
    command = ("env", "-u", "EPOCHFENCE_PROGRAM_FILE", sys.executable, "-c", PORTED_PROGRAM)
    assert ERROR not in workspace.run_command("run", "--groups=2", "--", *command).stderr


def test_running_program_without_a_replica_gets_a_warning(workspace):
    arguments = ("run", "--groups=2", "--", "sleep", 600)
    launcher = workspace.start_program(sys.executable, "-c", LAUNCHER, *arguments)
    assert launcher.wait_for_matches(r"group \d: its program has opened no Replica")
