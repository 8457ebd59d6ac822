"""The `training_step` that precedes a repeated epilogue."""

from pathlib import Path

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module


def write_to_open_file(script):
    class WritingModule(Module):
        def observe_batch(self, batch):
            print(self.global_step, int(self.weight.item()), file=file, flush=True)

    with open("weights.txt", "a") as file:
        fit_module(script, WritingModule(), max_epochs=1)
    return sorted({*Path("weights.txt").read_text().splitlines()})


@pytest.mark.xfail(strict=True, reason="the weights before the saved step no longer exist")
def test_open_file_gets_the_weights_of_each_step(tmp_path):
    job = ScriptJob(tmp_path, write_to_open_file)
    assert job.run_groups(kill_steps=(4,)) == [job.run_plain()]


def validate_with_derived_attribute(script):
    class SchedulingModule(Module):
        def observe_batch(self, batch):
            self.temperature = 2.0 * self.global_step

    module = SchedulingModule(lambda _: module.temperature)
    return fit_module(script, module, max_epochs=1).callback_metrics["error"].item()


def pass_outputs_to_hook(script):
    class ReportingModule(Module):
        def training_step(self, batch, batch_index):
            return {"loss": -self.weight} | ({"sample": batch} if batch_index % 2 else {})

        def on_train_batch_end(self, outputs, batch, batch_index):
            assert not batch_index % 2 or torch.equal(outputs["sample"], batch)

    return fit_module(script, ReportingModule(), max_epochs=1).global_step


@pytest.mark.parametrize("function", [validate_with_derived_attribute, pass_outputs_to_hook])
def test_repeated_epilogue_gets_the_results_of_its_training_step(tmp_path, function):
    job = ScriptJob(tmp_path, function)
    assert job.run_groups(kill_steps=(10,)) == [job.run_plain()]
