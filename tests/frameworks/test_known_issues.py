"""The README's known issues of the integrations."""

import os
from pathlib import Path

import pytest
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues, Training
from frameworks.test_lightning_scripts import Module, fit_module
from safetensors.torch import load_file


def overwrite_best(script):
    training = Training(script)
    for _ in training.iter_epochs(8):
        training.run_epoch()
        if not script.is_rolled_back:
            training.accelerator.save_model(training.model, "best")
    return load_file("best/model.safetensors")["weight"].item()


@pytest.mark.xfail(strict=True, reason="a rollback restores removed files, but no overwritten one")
def test_rollback_restores_an_overwritten_checkpoint(tmp_path):
    assert ScriptJob(tmp_path, overwrite_best).run_groups(rollback=(22, range(11, 20))) == [10]


def track_best(script, max_steps):
    training, best = Training(script), SavedValues(error=100)
    training.accelerator.register_for_checkpointing(best)
    for _ in training.iter_epochs(3, max_steps=max_steps):
        training.run_epoch()
        best.error = min(best.error, abs(training.weight - 17))
    return best.error


@pytest.mark.xfail(strict=True, reason="no update records what follows a run's last step")
def test_registered_object_keeps_its_change_after_the_last_step(tmp_path):
    job = ScriptJob(tmp_path, track_best)
    assert job.run_groups(max_steps=17) == job.run_groups(max_steps=30)


def count_steps(script):
    training, calls = Training(script), []
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=calls.append)
    return len(calls)


@pytest.mark.xfail(strict=True, reason="a script's variables are not saved")
def test_unregistered_counter_survives_a_kill(tmp_path):
    assert ScriptJob(tmp_path, count_steps).run_groups(kill_steps=(4,)) == [10]


def write_on_main_process(script):
    training = Training(script)
    for _ in training.iter_epochs(1):
        training.run_epoch()
    if training.accelerator.is_main_process:
        if script.group == 0:
            os._exit(0)  # Like a lost machine, the process is not restarted.
        Path("report").touch()


@pytest.mark.xfail(strict=True, reason="no other group runs the main process's code")
def test_output_of_the_main_process_survives_its_loss(tmp_path):
    ScriptJob(tmp_path, write_on_main_process, 2).run_groups()
    assert (tmp_path / "report").exists()


def log_after_step(script):
    class LoggingModule(Module):
        def on_train_batch_end(self, outputs, batch, batch_index):
            self.log("sample", batch.item(), on_step=False, on_epoch=True)

    return fit_module(script, LoggingModule(), max_epochs=1).logged_metrics["sample"].item()


@pytest.mark.xfail(strict=True, reason="a repeated epilogue gets the batch of its dry run")
def test_value_of_a_batch_that_is_logged_after_its_step_survives_a_kill(tmp_path):
    assert ScriptJob(tmp_path, log_after_step).run_groups(kill_steps=(4,)) == [4.5]
