"""The known issues of the integrations."""

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from jobs.known_issues import check_promise, parametrize_trigger


def log_after_step(script):
    class LoggingModule(Module):
        def on_train_batch_end(self, outputs, batch, batch_index):
            self.log("sample", batch.item(), on_step=False, on_epoch=True)

    return fit_module(script, LoggingModule(), max_epochs=1).logged_metrics["sample"].item()


@pytest.mark.xfail(strict=True, reason="a repeated epilogue gets the batch of its dry run")
def test_value_of_a_batch_that_is_logged_after_its_step_survives_a_kill(tmp_path):
    assert ScriptJob(tmp_path, log_after_step).run_groups(kill_steps=(4,)) == [4.5]


def save_in_epoch_start(script, uses_trainer):
    class SavingModule(Module):
        def on_train_epoch_start(self):
            if uses_trainer:
                self.trainer.save_checkpoint(f"step-{self.global_step}")
            else:
                torch.save({"state_dict": self.state_dict()}, f"step-{self.global_step}")

    fit_module(script, SavingModule(), max_epochs=2)
    return torch.load("step-10")["state_dict"]["weight"].item()


@parametrize_trigger("uses_trainer", True, False, "a repeated hook sees a later step's weights")
def test_file_of_an_epoch_start_survives_a_kill(tmp_path, uses_trainer):
    job = ScriptJob(tmp_path, save_in_epoch_start)
    weights = job.run_groups(kill_steps=(14,), uses_trainer=uses_trainer)
    check_promise(weights == [job.run_plain(uses_trainer=uses_trainer)], weights)
