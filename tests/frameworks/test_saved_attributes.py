"""Module attributes that a framework's script changes equal a plain run's after a kill."""

import accelerate
import pytest
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from torch.utils.data import DataLoader

from epochfence.accelerate import Accelerator


class AnnealedModule(Module):
    temperature, call_count = 1.0, 0

    def on_train_epoch_start(self):
        self.temperature /= 2

    def forward(self):
        self.call_count += 1
        return -self.weight * self.temperature * self.call_count

    def training_step(self, batch, _):
        return self()


def train_lightning(script):
    fit_module(script, module := AnnealedModule(), sample_count=4, max_epochs=3)
    return module.weight.item(), module.temperature, module.call_count


def train_accelerate(script):
    is_plain, module = script.group is None, AnnealedModule()
    accelerator = (
        accelerate.Accelerator(cpu=True)
        if is_plain
        else Accelerator(cpu=True, epochfence=script.options)
    )
    model, optimizer, loader = accelerator.prepare(
        module, module.configure_optimizers(), DataLoader(range(4))
    )
    for _ in range(3) if is_plain else accelerator.iter_epochs(3):
        for _ in loader:
            accelerator.backward(model())
            optimizer.step()
            optimizer.zero_grad()
            module.temperature /= 2
    return module.weight.item(), module.temperature, module.call_count


@pytest.mark.parametrize("function", [train_lightning, train_accelerate])
def test_attributes_equal_those_of_a_plain_run(tmp_path, function):
    job = ScriptJob(tmp_path, function)
    assert job.run_groups(kill_steps=(4, 6)) == [job.run_plain()]
