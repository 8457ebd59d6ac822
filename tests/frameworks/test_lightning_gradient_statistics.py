"""No saved state depends on the zero gradients that a repeated `on_train_batch_end` sees."""

import lightning
import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module

from epochfence import ConfigurationError


class GradientCallback(lightning.Callback):
    def __init__(self, saves_gradients):
        self.values, self.saves_gradients = [], saves_gradients

    def on_train_batch_end(self, trainer, module, *_):
        gradient = module.weight.grad.item()
        self.values.append(gradient if self.saves_gradients else 1)

    def state_dict(self):
        return {"values": list(self.values)}

    def load_state_dict(self, state):
        self.values = list(state.get("values", ()))


class BufferModule(Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("total", torch.zeros(()))

    def add_gradient(self, *_):
        self.total += self.weight.grad


class BatchEndModule(BufferModule):
    on_train_batch_end = BufferModule.add_gradient


class StepHookModule(BufferModule):
    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        optimizer.register_step_post_hook(self.add_gradient)
        return optimizer


def save_gradients(script, owner):
    module = BatchEndModule() if owner == "module" else Module()
    callbacks = [GradientCallback(saves_gradients=True)] if owner == "callback" else []
    with pytest.raises(ConfigurationError, match="reads the gradients and then changes"):
        fit_module(script, module, max_epochs=1, callbacks=callbacks)
    return module.trainer.global_step


@pytest.mark.parametrize("owner", ["callback", "module"])
def test_saved_gradient_statistic_is_refused_in_its_first_call(tmp_path, owner):
    assert ScriptJob(tmp_path, save_gradients).run_groups(owner=owner) == [1]


def sum_gradients_in_step_hook(script):
    fit_module(script, module := StepHookModule(), max_epochs=1)
    return module.total.item()


def test_statistic_of_a_step_hook_survives_a_kill(tmp_path):
    assert ScriptJob(tmp_path, sum_gradients_in_step_hook).run_groups(kill_steps=(4,)) == [-10]


def count_batches_after_reading(script):
    callbacks, options = [GradientCallback(False)], {"gradient_independent_state": True}
    fit_module(script, Module(), options=options, max_epochs=1, callbacks=callbacks)
    return callbacks[0].values


def test_declared_independent_state_survives_a_kill(tmp_path):
    job = ScriptJob(tmp_path, count_batches_after_reading)
    assert job.run_groups(kill_steps=(4,)) == [[1] * 10]
