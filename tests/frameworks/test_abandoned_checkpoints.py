"""The outputs of steps that a rollback has abandoned are withdrawn, and no others."""

import json
import shutil
from pathlib import Path

import pytest
from frameworks.script_job import ScriptJob
from frameworks.test_atomic_switch import read_step, write_step
from frameworks.test_lightning_scripts import Module, describe_checkpoints, fit_module
from frameworks.test_output import write_text
from lightning.pytorch.callbacks import ModelCheckpoint

from epochfence import ConfigurationError
from epochfence.frameworks.abandoned_outputs import withdraw_abandoned_outputs
from epochfence.frameworks.output import OutputWriter
from epochfence.frameworks.work_directory import list_files

ROLLED_BACK_WRITER = OutputWriter("a-r7", 7, 0, True, first_steps={"a": 0, "a-r7": 7})


def change_scores_after_rollback(script, filename):
    module = Module(lambda weight: 100 - weight + script.is_rolled_back)
    callback = ModelCheckpoint("output", filename, monitor="error")
    fit_module(script, module, max_epochs=4, callbacks=[callback])
    return describe_checkpoints(callback)


@pytest.mark.parametrize("filename", ["{step}", "{step}-{error:.0f}"])
def test_checkpoint_of_an_abandoned_step_is_rotated(tmp_path, filename):
    job = ScriptJob(tmp_path, change_scores_after_rollback, retention_interval=0.01)
    (result,) = job.run_groups(rollback=(22, range(11, 20)), filename=filename)
    best_name, best_score = result["best"]
    assert (best_score, result["state"]) == (61, {"weight": 40})
    assert result["files"] == [best_name]


@pytest.mark.parametrize(
    ("job_id", "step_index", "first_steps", "is_withdrawn"),
    [
        ("a", 11, {"a": 0, "a-r7": 10}, True),
        ("a", 10, {"a": 0, "a-r7": 10}, False),
        ("a", 1, {"a-r7": 0}, True),
        ("a", 0, {"a-r7": 0}, False),
        ("a-r3", 11, {"a": 0, "a-r7": 10}, True),  # An earlier rollback had the same target.
        ("a-r3", 10, {"a": 0, "a-r7": 10}, False),
        ("a", 5, {"a-r7": 10}, False),  # The state of 0.4.0 lists no parents.
        ("a-r9", 11, {"a": 0, "a-r7": 10}, False),  # This process has missed a later rollback.
        ("a-r7", 30, {"a": 0, "a-r7": 10}, False),
        ("b", 11, {"a": 0, "a-r7": 10}, False),
    ],
)
def test_only_abandoned_steps_are_withdrawn(
    tmp_path, job_id, step_index, first_steps, is_withdrawn
):
    content = write_text(tmp_path / "model", job_id, step_index, 1)
    withdraw_abandoned_outputs(OutputWriter("a-r7", 20, 0, True, first_steps=first_steps), tmp_path)
    (path,) = tmp_path.rglob("model")
    assert (path.read_text(), path.parent.suffix == ".replaced") == (content, is_withdrawn)


@pytest.mark.parametrize("method", ["write_path", "write_files"])
def test_files_that_the_user_has_added_or_replaced_remain(tmp_path, method):
    write_step(path := tmp_path / "last", 10, method)
    for name in ("model", "notes"):
        (path / name).write_text("of the user")
    for directory in (tmp_path, path):
        withdraw_abandoned_outputs(ROLLED_BACK_WRITER, directory)
    assert list_files(path) == [Path("model"), Path("notes")]


def downgrade_records(directory):
    for path in directory.rglob("*.record"):
        record = json.loads(path.read_text())["record"]
        del record["files"], record["write_index"]
        path.write_text(json.dumps({"version": 3, "record": record}))


def test_directory_with_a_record_of_version_3_is_withdrawn(tmp_path):
    write_step(tmp_path / "last", 10)
    downgrade_records(tmp_path)
    withdraw_abandoned_outputs(ROLLED_BACK_WRITER, tmp_path)
    assert not (tmp_path / "last").exists()
    assert [read_step(path) for path in tmp_path.rglob("*.replaced/last")] == [10]


def test_unlisted_files_of_a_record_of_version_3_are_refused(tmp_path):
    write_step(tmp_path, 10, "write_files")
    downgrade_records(tmp_path)
    with pytest.raises(ConfigurationError, match=r"abandoned step 10.*move that directory away"):
        withdraw_abandoned_outputs(ROLLED_BACK_WRITER, tmp_path)


def keep_all_checkpoints(script, max_epochs):
    callback = ModelCheckpoint("output", "{step}", monitor="error", save_top_k=-1)
    fit_module(script, Module(), max_epochs=max_epochs, callbacks=[callback])
    return sorted(path.name for path in Path().glob("output/*.ckpt"))


def test_finished_job_that_is_repeated_from_its_upload_keeps_its_checkpoints(tmp_path):
    """The second run has generation 1. The disks of the last two runs get no epoch."""
    job = ScriptJob(tmp_path, keep_all_checkpoints, checkpoint_url=f"file://{tmp_path}/store")
    for max_epochs in (1, 3, 3, 3):
        (names,) = job.run_groups(max_epochs=max_epochs)
        assert names == [f"step={10 * (epoch + 1)}.ckpt" for epoch in range(max_epochs)]
        for directory in (tmp_path / "members", job.cluster.services[0].data_directory):
            shutil.rmtree(directory)
