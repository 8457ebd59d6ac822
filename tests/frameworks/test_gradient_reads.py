"""No saved state depends on the zero gradients that a repeated epilogue sees."""

import lightning
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer

from epochfence import ConfigurationError
from epochfence.frameworks.gradient_reads import forbid_reads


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


class LaterHookModule(BufferModule):
    gradient = 0.0

    def on_train_batch_end(self, *_):
        self.gradient = self.weight.grad.item()

    def observe_batch(self, batch):
        self.total += self.gradient


def expect_refusal():
    return pytest.raises(ConfigurationError, match="reads a gradient after the optimizer's step")


def save_gradients(script, owner):
    module = {"module": BatchEndModule, "later_hook": LaterHookModule}.get(owner, Module)()
    callbacks = [GradientCallback(saves_gradients=True)] if owner == "callback" else []
    with expect_refusal():
        fit_module(script, module, max_epochs=1, callbacks=callbacks)
    return module.trainer.global_step


@pytest.mark.parametrize("owner", ["callback", "module", "later_hook"])
def test_saved_gradient_statistic_is_refused_in_its_first_call(tmp_path, owner):
    assert ScriptJob(tmp_path, save_gradients).run_groups(owner=owner) == [1]


def read_in_trainer(script):
    class ReadingCallback(transformers.TrainerCallback):
        def on_optimizer_step(self, *_, model, **__):
            if script.restart_count:
                print(model.weight.grad.item())

    trainer = create_trainer(script, Model())
    trainer.add_callback(ReadingCallback)
    with expect_refusal():
        trainer.train()
    return trainer.state.global_step


def read_in_accelerate(script):
    def read_gradient(_):
        if script.restart_count:
            print(training.model.weight.grad.item())

    training = Training(script)
    with expect_refusal():
        for _ in training.iter_epochs(1):
            training.run_epoch(run_after_step=read_gradient)
    return training.weight


@pytest.mark.parametrize("function", [read_in_trainer, read_in_accelerate])
def test_read_in_a_repeated_epilogue_is_refused(tmp_path, function):
    assert ScriptJob(tmp_path, function).run_groups(kill_steps=(4,)) == [4]


@pytest.mark.parametrize("foreach", [False, True])
def test_unreadable_gradient_can_be_converted_and_zeroed(foreach):
    model = torch.nn.Linear(1, 1, bias=False)
    model.weight.grad = forbid_reads(torch.ones(1, 1))
    model.cpu().double()
    with expect_refusal():
        model.weight.grad.data.detach().norm()
    torch.optim.SGD(model.parameters(), foreach=foreach).zero_grad(set_to_none=False)
    assert model.weight.grad.item() == 0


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
