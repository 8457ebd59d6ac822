"""A job that repeats its steps after its data directory is restored."""

import asyncio
import math
import shutil
import sys
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from launcher.commands import create_program_command
from msgspec.structs import replace

from epochfence.checkpoint import abandoned
from epochfence.checkpoint.file import read_export, write_rank_file
from epochfence.launcher.exports import rename_abandoned_exports
from epochfence.state.shard import Shard

SCRIPT = """
import sys
import numpy as np
from epochfence import Replica
def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]
with Replica({"weights": np.zeros(4)}, apply_update) as replica:
    for step in replica.iter_steps(int(sys.argv[1])):
        replica.submit_gradients({"weights": np.full(4, float(sys.argv[2]))})
"""


def test_final_export_has_the_state_of_the_repeated_run(workspace):
    def run_job(data_directory, final_step, gradient):
        options = (f"--data-dir={data_directory}", "--export-dir=exports")
        workspace.run_command(
            "run", *options, "--", sys.executable, "-c", SCRIPT, final_step, gradient
        )

    def read_weights(pattern):
        return [read_export(path, 0)[0]["weights"][0] for path in workspace.directory.glob(pattern)]

    run_job("data", 1, 1)
    shutil.copytree(workspace.directory / "data", workspace.directory / "backup")
    run_job("data", 2, 100)
    run_job("backup", 2, 10)
    assert read_weights("exports/final-step-2") == [11]
    assert read_weights("exports/abandoned-final-step-2-*") == [101]


def test_exports_of_later_steps_lose_their_names_after_a_restore(workspace):
    def start_job(data_directory, **program):
        options = (f"--data-dir={data_directory}", "--export-dir=exports", "--export-interval=3600")
        return workspace.start_command("run", *options, *create_program_command(**program))

    assert start_job("data", steps=2).wait_for_exit() == 0
    shutil.copytree(workspace.directory / "data", workspace.directory / "backup")
    assert start_job("data", steps=3).wait_for_exit() == 0
    # An export far beyond the steps that the restored job reaches during this test.
    exports = workspace.directory / "exports"
    state, info = read_export(exports / "final-step-3", 0)
    (later := exports / f"final-step-{10**9}").mkdir()
    with closing(Shard(state := {name: array.copy() for name, array in state.items()})) as shard:
        write_rank_file(
            later, 0, state, shard.compute_manifest().tensors, replace(info, step=10**9)
        )
    launcher = start_job("backup")
    launcher.wait_for_matches(f"{later.name} had a step that job .* has abandoned")
    assert not later.exists() and len(list(exports.glob(f"abandoned-{later.name}-*"))) == 1
    assert (exports / "final-step-2").exists()


def test_exports_from_before_a_rollback_keep_their_names(tmp_path, monkeypatch):
    job_ids = ("job", "job-r4", "job-r10")
    exports = {tmp_path / each: SimpleNamespace(job_id=each, step=100) for each in job_ids}
    for path in exports:
        path.mkdir()
    monkeypatch.setattr(abandoned, "find_any_rank_info", exports.get)
    abandoned.rename_later_exports(exports, "job-r900", "job-r4", 50)
    assert [path.name for path in exports if path.exists()] == ["job", "job-r4"]


@pytest.mark.parametrize(
    ("saved_steps", "trained_steps", "requested_at", "is_renamed"),
    [
        ([49, 50], [], math.inf, True),
        ([50], [50], math.inf, True),
        ([50], [], math.inf, False),  # The service may be superseded.
        ([50], [100], math.inf, False),
        ([50], [50], -math.inf, False),  # The export may be newer than the status.
    ],
)
def test_short_run_of_a_restored_job_renames_a_later_export(
    tmp_path, monkeypatch, saved_steps, trained_steps, requested_at, is_renamed
):
    """`saved_steps` has the step of each status that the launcher gets before its job ends."""
    (export := tmp_path / "final-step-100").mkdir()
    info = SimpleNamespace(job_id="job", step=100)
    statuses = [
        SimpleNamespace(job_id="job", parent_job_id=None, saved_step=s) for s in saved_steps
    ]
    watcher = SimpleNamespace(status=statuses.pop(0), requested_at=requested_at)

    async def receive_status(_):
        if not statuses:
            raise asyncio.CancelledError
        watcher.status = statuses.pop(0)

    monkeypatch.setattr(abandoned, "find_any_rank_info", lambda _: info)
    monkeypatch.setattr(asyncio, "sleep", receive_status)
    with suppress(asyncio.CancelledError):
        asyncio.run(rename_abandoned_exports(watcher, tmp_path, lambda: trained_steps))
    assert export.exists() != is_renamed


@parametrize_trigger("is_listed", True, False, "the job does not wait for the background listing")
def test_run_that_ends_at_once_renames_a_later_export(tmp_path, monkeypatch, is_listed):
    (export := tmp_path / "final-step-100").mkdir()
    status = SimpleNamespace(job_id="job", parent_job_id=None, saved_step=50)
    watcher = SimpleNamespace(status=status, requested_at=math.inf)

    async def end_job(*_):
        raise asyncio.CancelledError

    info = SimpleNamespace(job_id="job", step=100)
    monkeypatch.setattr(abandoned, "find_any_rank_info", lambda _: info)
    monkeypatch.setattr(asyncio, "sleep" if is_listed else "to_thread", end_job)
    with suppress(asyncio.CancelledError):
        asyncio.run(rename_abandoned_exports(watcher, tmp_path, lambda: [50]))
    check_promise(not export.exists())
