"""A launcher with a fixed index keeps its members when the job's size changes."""

import shutil

import pytest
from launcher.commands import create_program_command, wait_for_steps

from epochfence.launcher.errors import ExitCode


def start_launcher(workspace, quorum, index, *options):
    position = (f"--launcher-index={index}", f"--data-dir=machine-{index}", "--standbys=0")
    return workspace.start_command(
        "run", f"--quorum={quorum}", *position, *options, *create_program_command()
    )


def grow_job(workspace, group_count):
    """Return the address of a job that has grown from two launchers, whose second is killed."""
    service, quorum = workspace.start_service(2, "--heartbeat-timeout=5")
    launchers = [start_launcher(workspace, quorum, i, "--launcher-count=2") for i in range(2)]
    wait_for_steps(quorum, 0, 1)
    service.process.kill()
    service.wait_for_exit()
    workspace.start_service(3, "--heartbeat-timeout=5", f"--listen={quorum}")  # A growth needs 3.
    wait_for_steps(quorum, 0, 1)
    options = (f"--quorum={quorum}", f"--groups={group_count}", "--min-replicas=2")
    resize = workspace.start_command("resize", *options, "--service-command-updated")
    for index in range(2, group_count):
        start_launcher(workspace, quorum, index, "--members-per-machine=1")
    assert resize.wait_for_exit() == 0
    wait_for_steps(quorum, *range(group_count))
    launchers[1].process.kill()
    wait_for_steps(quorum, 0, *range(2, group_count))
    return quorum


@pytest.mark.parametrize(("group_count", "options"), [(3, ()), (4, ()), (3, ("--groups=3",))])
def test_original_command_runs_its_original_group(workspace, group_count, options):
    quorum = grow_job(workspace, group_count)
    launcher = start_launcher(workspace, quorum, 1, "--launcher-count=2", *options)
    wait_for_steps(quorum, *range(group_count))
    assert set(launcher.wait_for_matches(r"group (\d): started")) == {"1"}


def test_ambiguous_command_on_an_empty_disk_is_refused(workspace):
    quorum = grow_job(workspace, 4)
    shutil.rmtree(workspace.directory / "machine-1")
    launcher = start_launcher(workspace, quorum, 1, "--launcher-count=2")
    assert launcher.wait_for_exit() == ExitCode.CONFIGURATION
    assert "could run 1 or 2 members; pass that number as --members-per-machine" in launcher.stderr
    start_launcher(workspace, quorum, 1, "--launcher-count=2", "--members-per-machine=1")
    wait_for_steps(quorum, 0, 1, 2, 3)
