"""Programs that the documents support train as with the plain framework."""

import os

import accelerate
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from lightning.pytorch.callbacks import LambdaCallback
from lightning.pytorch.cli import SaveConfigCallback
from torch.utils.data import DataLoader

from epochfence.accelerate import Accelerator
from epochfence.frameworks.devices import export_device_index

schedulefree = pytest.importorskip("schedulefree")


def evaluate_in_trainer(script, stop_step=None):
    class RecordingCallback(transformers.TrainerCallback):
        def on_evaluate(self, args, state, control, **_):
            weights[state.global_step] = model.weight.item()
            control.should_training_stop |= state.global_step == stop_step

    weights, model = {}, Model()
    arguments = {"optim": "schedule_free_adamw", "save_strategy": "no", "num_train_epochs": 3}
    trainer = create_trainer(script, model, load_best_model_at_end=False, **arguments)
    trainer.add_callback(RecordingCallback())
    trainer.train()
    return [weights[20], model.weight.item()]


def evaluate_in_lightning(script):
    class ScheduleFreeModule(Module):
        def configure_optimizers(self):
            (optimizer := schedulefree.AdamWScheduleFree(self.parameters(), 1.0)).train()
            return optimizer

        def on_validation_start(self):
            self.trainer.optimizers[0].eval()

        def on_validation_end(self):
            weights[self.global_step] = self.weight.item()
            self.trainer.optimizers[0].train()

    weights, module = {}, ScheduleFreeModule()
    fit_module(script, module, max_epochs=3, enable_checkpointing=False)
    return [weights[20], module.weight.item()]


def evaluate_through_lightning_wrapper(script):
    class ScheduleFreeModule(Module):
        def configure_optimizers(self):
            return schedulefree.AdamWScheduleFree(self.parameters(), 1.0)

        def on_train_epoch_start(self):
            self.optimizers().train()

        def on_validation_start(self):
            self.optimizers().eval()

        def on_validation_end(self):
            weights[self.global_step] = self.weight.item()

    weights, module = {}, ScheduleFreeModule()
    fit_module(script, module, max_epochs=3, enable_checkpointing=False)
    return [weights[20], module.weight.item()]


def evaluate_in_accelerate(script):
    is_plain, weights, model = script.group is None, {}, Model()
    accelerator = (
        accelerate.Accelerator(cpu=True)
        if is_plain
        else Accelerator(cpu=True, epochfence=script.options)
    )
    optimizer = schedulefree.AdamWScheduleFree(model.parameters(), 1.0)
    _, optimizer, loader = accelerator.prepare(model, optimizer, DataLoader(torch.ones(10)))
    for epoch in range(3) if is_plain else accelerator.iter_epochs(3):
        optimizer.train()
        for batch in loader:
            accelerator.backward(model(batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
        optimizer.eval()
        weights[epoch] = model.weight.item()
    return [weights[1], model.weight.item()]


@pytest.mark.parametrize(
    ("function", "keywords"),
    [
        (evaluate_in_trainer, {}),
        (evaluate_in_trainer, {"stop_step": 20, "is_speculative": True}),
        (evaluate_in_lightning, {}),
        (evaluate_through_lightning_wrapper, {}),
        (evaluate_in_accelerate, {"is_speculative": True}),
    ],
)
def test_schedule_free_optimizer_evaluates_like_a_plain_run(tmp_path, function, keywords):
    job = ScriptJob(tmp_path, function)
    (actual,) = job.run_groups(kill_steps=(10,), **keywords)
    expected = job.run_plain(**{k: v for k, v in keywords.items() if k != "is_speculative"})
    assert actual == pytest.approx(expected, rel=1e-5)


def encode_transferred_batches(script):
    class EncodingModule(Module):
        def on_after_batch_transfer(self, batch, _):
            return self.encoder(batch)

    module = EncodingModule()
    module.encoder = torch.nn.Linear(1, 1).requires_grad_(False)
    callbacks = [LambdaCallback(on_train_batch_start=lambda *_: None)]
    fit_module(script, module, max_steps=2, callbacks=callbacks, enable_checkpointing=False)
    return module.weight.item()


def test_lightning_batch_transfer_may_run_a_frozen_encoder(tmp_path):
    assert ScriptJob(tmp_path, encode_transferred_batches).run_groups() == [2]


def save_configuration(script):
    class Parser:
        def save(self, config, path, *, overwrite, **_):
            with open(path, "w" if overwrite else "x") as file:
                file.write(config)

    module, callbacks = Module(), [SaveConfigCallback(Parser(), "seed: 1")]
    fit_module(script, module, max_steps=3, callbacks=callbacks, enable_checkpointing=False)
    return module.weight.item()


def test_all_groups_may_save_the_configuration_of_lightning_cli(tmp_path):
    assert ScriptJob(tmp_path, save_configuration, 2).run_groups() == [3, 3]
    assert (tmp_path / "config.yaml").read_text() == "seed: 1"


@pytest.mark.parametrize(("device_count", "expected"), [(0, "0"), (2, "1"), (8, "3")])
def test_accelerate_initializes_on_the_device_of_its_member(monkeypatch, device_count, expected):
    monkeypatch.setattr(torch.accelerator, "device_count", lambda: device_count)
    monkeypatch.setenv("EPOCHFENCE_LOCAL_INDEX", "3")
    monkeypatch.setenv("LOCAL_RANK", "0")
    export_device_index()
    assert os.environ["LOCAL_RANK"] == expected
