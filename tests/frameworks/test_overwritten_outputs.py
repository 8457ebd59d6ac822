"""Outputs after a rollback or a restored backup, and the copies that are retained for those."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import transformers
from frameworks.script_job import ScriptJob, wait_for_file
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, describe_checkpoints, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from lightning.pytorch.callbacks import ModelCheckpoint
from safetensors.torch import load_file


def overwrite_best(script):
    training = Training(script)
    for _ in training.iter_epochs(8):
        training.run_epoch()
        if not script.is_rolled_back:
            training.accelerator.save_model(training.model, "best")
    return load_file("best/model.safetensors")["weight"].item()


def test_rollback_restores_an_overwritten_checkpoint(tmp_path):
    assert ScriptJob(tmp_path, overwrite_best).run_groups(rollback=(22, range(11, 20))) == [10]


def restore_backup(directory, function, first, abandoned, **options):
    """Return a job with the state after run `first`, and the outputs after run `abandoned`."""
    original, backup = directory / "original", directory / "backup"
    original.mkdir()
    (job := ScriptJob(original, function, **options)).run_groups(**first)
    shutil.copytree(original, backup, ignore=shutil.ignore_patterns("output"))
    job.run_groups(**abandoned)
    (original / "output").rename(backup / "output")
    shutil.rmtree(original)
    backup.rename(original)
    return job


def fit_best(script, max_epochs, improves_after=100, filename="best"):
    callback = ModelCheckpoint("output", filename, monitor="error")
    module = Module(lambda weight: -weight if weight > improves_after else abs(weight - 12))
    fit_module(script, module, max_epochs=max_epochs, callbacks=[callback])
    return callback.best_model_score.item(), describe_checkpoints(callback)["state"]["weight"]


@pytest.mark.parametrize(
    ("abandoned_epochs", "max_epochs", "expected"), [(2, 1, [2, 10]), (4, 2, [8, 20])]
)
def test_best_score_is_that_of_its_file_after_a_restored_backup(
    tmp_path, abandoned_epochs, max_epochs, expected
):
    """After 4 epochs, the retained copy of step 10 has expired."""
    first = {"max_epochs": max_epochs}
    abandoned = {"max_epochs": abandoned_epochs, "improves_after": 10 * max_epochs}
    job = restore_backup(tmp_path, fit_best, first, abandoned, retained_checkpoints=0)
    assert job.run_groups(**first) == [expected]


def save_in_callback(script, max_steps, save_step):
    class SaveCallback(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == save_step:
                trainer.save_model("output/best")

    trainer = create_trainer(script, Model(), load_best_model_at_end=False, max_steps=max_steps)
    trainer.add_callback(SaveCallback)
    trainer.train()
    path = Path("output/best/model.safetensors")
    return load_file(path)["weight"].item() if path.exists() else None


@pytest.mark.parametrize("save_step", [2, 5])
def test_restored_backup_restores_the_directory_of_a_callback(tmp_path, save_step):
    first, abandoned = {"max_steps": 3, "save_step": 2}, {"max_steps": 8, "save_step": 7}
    job = restore_backup(tmp_path, save_in_callback, first, abandoned)
    assert job.run_groups(max_steps=6, save_step=save_step) == [save_step]
    (replaced,) = tmp_path.rglob("*.replaced/model.safetensors")
    assert load_file(replaced)["weight"].item() == 7


def test_restored_backup_leaves_no_abandoned_weights_without_a_retained_copy(tmp_path):
    first = {"max_steps": 3, "save_step": 2}
    job = restore_backup(tmp_path, save_in_callback, first, {"max_steps": 8, "save_step": 7})
    (retained,) = (job.directory / "output" / "best").rglob("*.retained")
    shutil.rmtree(retained)  # As when it expires.
    assert job.run_groups(max_steps=6, save_step=2) == [None]
    (replaced,) = tmp_path.rglob("*.replaced/model.safetensors")
    assert load_file(replaced)["weight"].item() == 7


def save_numbered_files(script, epoch_count, first_step=4):
    training = Training(script, step_count=2)
    Path("output").mkdir(exist_ok=True)
    for _ in training.iter_epochs(epoch_count):
        training.run_epoch()
        if training.weight >= first_step:
            training.accelerator.save(training.weight, f"output/{training.weight:.0f}.pt")
    return sorted(path.name for path in Path("output").glob("*.pt"))


@pytest.mark.parametrize(
    ("first_epoch_count", "is_moved", "expected"),
    [(1, False, ["6.pt"]), (2, True, ["4.pt", "6.pt"])],
)
def test_restored_backup_withdraws_abandoned_outputs_of_a_directory_that_it_does_not_list(
    tmp_path, first_epoch_count, is_moved, expected
):
    """After one epoch, the backup has used no directory. A moved one has an index of its own."""
    first, abandoned = {"epoch_count": first_epoch_count}, {"epoch_count": 5}
    job = restore_backup(tmp_path, save_numbered_files, first, abandoned)
    if is_moved:
        job.directory = job.directory.rename(tmp_path / "moved")
    assert job.run_groups(epoch_count=3, first_step=6) == [expected]


def list_logged_steps(script, **overrides):
    trainer = create_trainer(script, Model(), load_best_model_at_end=False, **overrides)
    trainer.train()
    return [entry["step"] for entry in trainer.state.log_history if "loss" in entry]


def test_log_history_omits_the_steps_that_a_restored_backup_has_abandoned(tmp_path):
    first, abandoned = {"max_steps": 3}, {"max_steps": 10, "logging_steps": 4}
    job = restore_backup(tmp_path, list_logged_steps, first, abandoned)
    assert job.run_groups(kill_steps=(9,), max_steps=10, logging_steps=5) == [[5, 10]]


def test_former_best_checkpoints_in_subdirectories_expire(tmp_path):
    job = ScriptJob(tmp_path, fit_best, retained_checkpoints=0)
    job.run_groups(max_epochs=5, improves_after=0, filename="{step}/model")
    assert len(list(tmp_path.rglob("*.retained"))) == 1


def overwrite_after_takeover(script):
    os.environ["EPOCHFENCE_QUORUM"], standby = os.environ["EPOCHFENCE_QUORUM"].split(",")
    training = Training(script, step_count=2)
    for epoch in training.iter_epochs(8):
        training.run_epoch()
        training.accelerator.save_model(training.model, "last")
        if epoch == 0:
            executor = training.accelerator._driver.loop.replica._core._executor
            while standby not in map(str, executor.standbys):
                time.sleep(0.02)
            Path("ready").touch()
            wait_for_file("killed")


def test_retained_outputs_expire_after_a_takeover_by_an_unlisted_standby(tmp_path):
    def kill_service():
        wait_for_file(tmp_path / "ready")
        job.cluster.kill(job.cluster.services[0])
        (tmp_path / "killed").touch()

    job = ScriptJob(tmp_path, overwrite_after_takeover, standby_count=1, checkpoint_interval=100)
    with ThreadPoolExecutor() as executor:
        injection = executor.submit(kill_service)
        job.run_groups()
        injection.result()
    assert len(list(tmp_path.rglob("*.retained"))) <= 3
