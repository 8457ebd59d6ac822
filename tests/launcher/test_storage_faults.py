"""Jobs whose data directories are unreadable, deleted or full."""

import json
import os
import shutil
import signal
import sys
from pathlib import Path

import pytest
from jobs.support import wait_for_result
from launcher.commands import is_alive
from safetensors.numpy import load_file

from epochfence.errors import StorageError

PROGRAM = Path(__file__).with_name("faulty_disk_program.py")


def start_run(workspace, *options, group_count=3, **settings):
    command = ("--", sys.executable, PROGRAM, json.dumps(settings))
    return workspace.start_command(
        "run", f"--groups={group_count}", "--data-dir=data", *options, *command
    )


def kill_run(run):
    pids = [run.process.pid, *filter(is_alive, run.get_child_pids())]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in reversed(pids):
        os.kill(pid, signal.SIGKILL)
    wait_for_result(lambda: not any(map(is_alive, pids)), "the end of all processes")


def delete_directories(workspace, pattern):
    paths = list(workspace.directory.glob(pattern))
    assert paths
    for path in paths:
        shutil.rmtree(path.rename(workspace.directory / "deleted"))


def assert_resumes(workspace, **settings):
    """Another initial weight shows whether the state comes from the disks."""
    # A loop computes step s + 1 only after step s - 1 is saved.
    saved_step = max(event.index for event in workspace.get_events("step")) - 2
    final_step = saved_step + 8
    run = start_run(workspace, steps=final_step, initial_weight=1000, **settings)
    assert run.wait_for_exit() == 0
    assert min(e.index for e in workspace.get_events("step", initial_weight=1000)) > saved_step
    weights = {event.weight for event in workspace.get_events("finished", initial_weight=1000)}
    assert weights == {-final_step}


def assert_exports(workspace, run, step):
    assert run.wait_for_exit() == 0
    tensors = load_file(workspace.directory / f"exports/final-step-{step}/rank-0.safetensors")
    assert (tensors["weights"] == -step).all()


@pytest.mark.parametrize("group_count", [1, 3])
def test_cold_start_survives_read_errors(workspace, group_count):
    run = start_run(workspace, group_count=group_count)
    workspace.wait_for_event("step", index=27)
    kill_run(run)
    failing_reads = ["pread", "preadv", "sendfile"]
    assert_resumes(workspace, group_count=group_count, failing_reads=failing_reads)
    assert workspace.get_events("read_error")


@pytest.mark.parametrize("pattern", ["data/group-1", "data"])
def test_job_exports_after_a_deletion(workspace, pattern):
    run = start_run(workspace, "--export-dir=exports", steps=60)
    workspace.wait_for_event("step", index=10, group=1)
    delete_directories(workspace, pattern)
    assert_exports(workspace, run, 60)


def test_job_that_stops_after_a_deletion_resumes(workspace):
    run = start_run(workspace)
    workspace.wait_for_event("step", index=10)
    delete_directories(workspace, "data")
    run.process.terminate()
    run.wait_for_exit()
    assert_resumes(workspace)


@pytest.mark.parametrize("pattern", ["data", "data/group-*/rank-0/checkpoints"])
def test_repaired_directories_survive_a_crash(workspace, pattern):
    run = start_run(workspace, "--checkpoint-interval=1000")
    workspace.wait_for_event("step", index=10)
    delete_directories(workspace, pattern)
    workspace.wait_for_event("step", index=workspace.get_events("step")[-1].index + 100)
    kill_run(run)
    assert list(workspace.directory.glob("data/*/quorum.sqlite3"))
    assert_resumes(workspace)


@pytest.mark.parametrize("spread_bytes", [0, 210_000])
def test_checkpoint_frees_disks_that_updates_have_filled(workspace, spread_bytes):
    # 60 updates take 12 MB.
    run = start_run(
        workspace,
        "--export-dir=exports",
        steps=60,
        limit_bytes=6_000_000,
        spread_bytes=spread_bytes,
    )
    assert_exports(workspace, run, 60)
    assert workspace.get_events("full")


def test_export_skips_unreadable_directories_only_with_proof_of_the_last_step(workspace):
    def make_unreadable(group):
        path = workspace.directory / f"data/group-{group}/rank-0/progress"
        path.unlink()
        path.mkdir()  # A read fails with EISDIR, also for root.

    assert start_run(workspace, steps=5).wait_for_exit() == 0
    make_unreadable(0)
    export = workspace.start_command("export", "--data-dir=data", "--output=exports/final-step-5")
    assert_exports(workspace, export, 5)
    make_unreadable(1)
    export = workspace.run_command("export", "--data-dir=data", "--output=second", exit_code=5)
    assert "an unreadable directory may hold later steps" in export.stderr


@pytest.mark.parametrize("pattern", ["data/group-*/rank-0/updates", "data"])
def test_job_with_deleted_files_is_not_resumable(workspace, pattern):
    from epochfence.checkpoint.resumability import check_resumable

    run = start_run(workspace)
    workspace.wait_for_event("step", index=7)
    kill_run(run)
    check_resumable(workspace.directory / "data", 5)
    delete_directories(workspace, pattern)
    with pytest.raises(StorageError, match="cannot resume at saved step 5"):
        check_resumable(workspace.directory / "data", 5)


def test_job_whose_directory_cannot_be_recreated_is_not_reported_as_resumable(workspace):
    run = start_run(workspace, "--drain-timeout=1")
    workspace.wait_for_event("step", index=60)
    while not (workspace.directory / "data").is_file():  # A member may recreate it in between.
        delete_directories(workspace, "data")
        workspace.set_flag("data")
    run.process.terminate()
    assert run.wait_for_exit() != 0
    assert "cannot resume" in run.stderr and "to resume, repeat" not in run.stderr
