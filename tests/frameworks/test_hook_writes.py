"""Hooks that a fault repeats with later weights: at the start of a step, and `training_step`."""

from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from safetensors.torch import load_file, save_file

from epochfence import ConfigurationError
from epochfence.frameworks.start_hooks import guard_start_hooks
from epochfence.lightning.repeated_writes import skip_repeated_writes


def save_in_lightning_hook(script):
    class SavingModule(Module):
        def on_train_epoch_start(self):
            self.trainer.save_checkpoint(f"{self.global_step}.ckpt")

    fit_module(script, SavingModule(), max_epochs=2)
    return torch.load("10.ckpt")["state_dict"]["weight"].item()


def save_in_trainer_hook(script):
    class SavingCallback(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            trainer.save_model(f"model-{state.global_step}")

    trainer = create_trainer(script, Model(), num_train_epochs=2, load_best_model_at_end=False)
    trainer.add_callback(SavingCallback)
    trainer.train()
    return load_file("model-10/model.safetensors")["weight"].item()


@pytest.mark.parametrize("function", [save_in_lightning_hook, save_in_trainer_hook])
def test_checkpoint_of_a_start_hook_survives_a_kill(tmp_path, function):
    assert ScriptJob(tmp_path, function).run_groups(kill_steps=(14,)) == [10]


def pass_weight_in_hook(script, hook_name, idempotent_start_hooks):
    """The file is open before the call, so no interception of `open` could skip the write."""

    def write_weight(*_, **__):
        print(model.weight.item(), file=file)

    options = {"idempotent_start_hooks": idempotent_start_hooks}
    try:
        with open("weights.txt", "w") as file:
            if hook_name.startswith("on_train"):
                setattr(model := Module(), hook_name, write_weight)
                fit_module(script, model, options=options, max_epochs=1)
            else:
                setattr(callback := transformers.TrainerCallback(), hook_name, write_weight)
                model = Model()
                trainer = create_trainer(script, model, options=options, num_train_epochs=1)
                trainer.add_callback(callback)
                trainer.train()
    except ConfigurationError as error:
        return str(error)
    return None


@pytest.mark.parametrize(
    "hook_name", ["on_train_epoch_start", "on_train_batch_start", "on_epoch_begin", "on_step_begin"]
)
def test_read_of_the_weights_is_refused_unless_it_is_declared(tmp_path, hook_name):
    job = ScriptJob(tmp_path, pass_weight_in_hook)
    (message,) = job.run_groups(hook_name=hook_name, idempotent_start_hooks=False)
    assert f"{hook_name} reads the weights" in message
    assert not (tmp_path / "weights.txt").read_text()
    assert job.run_groups(hook_name=hook_name, idempotent_start_hooks=True) == [None]
    assert (tmp_path / "weights.txt").read_text()


def call_hook(hook, path):
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    with guard_start_hooks("hook", [SimpleNamespace(hook=hook)], [optimizer]):
        hook(model, optimizer, path)


def save_state(model, _, path):
    torch.save(model.state_dict(), path)


def save_safetensors(model, _, path):
    save_file(model.state_dict(), path)


def save_optimizer(_, optimizer, path):
    torch.save(optimizer.state_dict(), path)


def write_prediction_and_catch(model, _, path):
    with suppress(Exception):
        path.write_text(str(model(torch.ones(1))))


@pytest.mark.parametrize(
    "hook", [save_state, save_safetensors, save_optimizer, write_prediction_and_catch]
)
def test_refusal_precedes_the_write(tmp_path, hook):
    (path := tmp_path / "file").write_text("original")
    with pytest.raises(ConfigurationError, match="hook reads the weights"):
        call_hook(hook, path)
    assert path.read_text() == "original"


def test_hook_that_reads_only_metadata_is_unaffected(tmp_path):
    def freeze_and_write(model, _, path):
        model.requires_grad_(False).eval().zero_grad()
        model.bias.requires_grad = not model.weight.requires_grad
        path.write_text(str(torch.ones(model.weight.shape).numel() * model.weight.numel()))

    call_hook(freeze_and_write, tmp_path / "file")
    assert (tmp_path / "file").read_text() == "1"


def test_log_that_a_repeated_call_opens_gets_later_lines(tmp_path):
    (path := tmp_path / "file").write_text("original ")
    with skip_repeated_writes():
        file = path.open("a")
        file.write("repeated ")
    with file:
        file.write("later")
    assert path.read_text() == "original later"


def write_in_training_step(script):
    class WritingModule(Module):
        def observe_batch(self, batch):
            np.save(f"{self.global_step}.npy", self.weight.item())
            save_file(self.state_dict(), f"{self.global_step}.safetensors")
            torch.save(self.state_dict(), f"{self.global_step}.pt")
            with open("weights.txt", "a") as file:
                print(self.global_step, int(self.weight.item()), file=file)

    fit_module(script, WritingModule(), max_epochs=1)


def test_repeated_training_step_changes_no_file(tmp_path):
    ScriptJob(tmp_path, write_in_training_step).run_groups(kill_steps=(4,))
    for step_index in range(10):
        assert np.load(tmp_path / f"{step_index}.npy") == step_index
        assert torch.load(tmp_path / f"{step_index}.pt")["weight"] == step_index
        assert load_file(tmp_path / f"{step_index}.safetensors")["weight"] == step_index
    lines = set((tmp_path / "weights.txt").read_text().splitlines())
    assert lines == {f"{step_index} {step_index}" for step_index in range(10)}
