"""Epoch totals of values that a Lightning hook logs after the optimizer's step."""

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module

from epochfence import ConfigurationError
from epochfence.lightning import EpochfenceStrategy


def log_sample(script, hook_name):
    class LoggingModule(Module):
        def observe_batch(self, batch):
            if hook_name == "training_step":
                self.log("sample", batch.item(), on_step=False, on_epoch=True)

        def on_train_batch_end(self, outputs, batch, batch_index):
            self.log("index", float(batch_index), on_step=False, on_epoch=True)
            if hook_name == "on_train_batch_end":
                self.log("sample", batch.item(), on_step=False, on_epoch=True)

    options = {"batch_independent_metrics": ["index"]}
    try:
        metrics = fit_module(script, LoggingModule(), options=options, max_epochs=1).logged_metrics
    except ConfigurationError as error:
        return str(error)
    return metrics["index"].item(), metrics["sample"].item()


def test_undeclared_name_is_refused_and_both_alternatives_survive_a_kill(tmp_path):
    (message,) = ScriptJob(tmp_path, log_sample).run_groups(hook_name="on_train_batch_end")
    assert "log it in training_step" in message
    assert "batch_independent_metrics=['sample']" in message
    (directory := tmp_path / "corrected").mkdir()
    job = ScriptJob(directory, log_sample)
    assert job.run_groups(kill_steps=(4,), hook_name="training_step") == [[4.5, 4.5]]


def return_lengths(script):
    class PaddingModule(Module):
        def training_step(self, batch, _):
            length = 2 ** int(batch.item())
            return {"loss": -self.weight, "values": torch.ones(length), "length": length}

        def on_train_batch_end(self, outputs, *_):
            assert len(outputs["values"]) == outputs["length"]

    fit_module(script, module := PaddingModule(), max_steps=4, enable_checkpointing=False)
    return module.weight.item()


def test_repeated_hook_gets_no_averaged_integer_beside_the_tensors_of_a_dry_run(tmp_path):
    assert ScriptJob(tmp_path, return_lengths, 2).run_groups(kill_steps=(2,)) == [4, 4]


@pytest.mark.parametrize(
    "options",
    [
        {"batch_independent_metrics": "index"},
        {"batch_independent_metrics": True},
        {"idempotent_start_hooks": "no"},
    ],
)
def test_invalid_declaration_is_refused(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        EpochfenceStrategy(**options)
