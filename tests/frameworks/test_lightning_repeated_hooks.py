"""Hooks that a resume repeats, and that assign a module attribute for the following steps."""

from functools import partial

import lightning
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from jobs.known_issues import check_promise, mark_known_issue
from transformers.trainer_callback import ExportableState, TrainerCallback

from epochfence.frameworks.epoch_start_states import MAX_TOTAL_BYTES
from epochfence.transformers import Trainer


class AnnealingCallback(lightning.Callback):
    scale = 1.0

    def on_train_epoch_start(self, _, module):
        module.scale = self.scale = self.scale / 2

    def state_dict(self):
        return {"scale": self.scale}

    def load_state_dict(self, state):
        self.scale = state["scale"]


class PreviousLossCallback(lightning.Callback):
    def on_train_batch_end(self, _, module, outputs, *__):
        module.scale = 1 / (1 + abs(outputs["loss"].item()))


class ScaledModule(Module):
    scale = 1.0

    def training_step(self, batch, _):
        return {"loss": -self.weight * self.scale, "weight": self.weight.item()}


class LoggingCallback(AnnealingCallback):
    """Its state exceeds the limit of the states that a job keeps for a repeated start hook."""

    def state_dict(self):
        return {"scale": self.scale, "log": "x" * MAX_TOTAL_BYTES}


class CountingCallback(lightning.Callback):
    """Only the batches change the state that its start hook reads."""

    batch_count = 0

    def on_train_epoch_start(self, _, module):
        module.scale = 1 + self.batch_count

    def on_train_batch_end(self, *_):
        self.batch_count += 1

    def state_dict(self):
        return {"batch_count": self.batch_count}

    def load_state_dict(self, state):
        self.batch_count = state["batch_count"]


class PreviousOutputCallback(lightning.Callback):
    def on_train_batch_end(self, _, module, outputs, *__):
        module.scale = 1 / (1 + outputs["weight"])


def train_scaled_module(script, callback_name, max_steps):
    fit_module(
        script,
        module := ScaledModule(),
        4,
        callbacks=[globals()[callback_name]()],
        max_steps=max_steps,
    )
    return module.weight.item()


class TrainerAnnealingCallback(TrainerCallback, ExportableState):
    scale = 1.0

    def on_epoch_begin(self, *_, model, **__):
        model.scale = self.scale = self.scale / 2

    def state(self):
        return {"args": {}, "attributes": {"scale": self.scale}}


class ScaledModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight, self.scale = torch.nn.Parameter(torch.zeros(())), 1.0

    def forward(self, inputs):
        return {"loss": -self.weight * self.scale}


def train_scaled_model(script, max_steps):
    arguments = transformers.TrainingArguments(
        "output",
        max_steps=max_steps,
        per_device_train_batch_size=1,
        lr_scheduler_type="constant",
        save_strategy="no",
        report_to=[],
        disable_tqdm=True,
        use_cpu=True,
    )
    model, is_plain = ScaledModel(), script.group is None
    (transformers.Trainer if is_plain else partial(Trainer, epochfence=script.options))(
        model=model,
        args=arguments,
        train_dataset=[{"inputs": torch.ones(1)}] * 4,
        optimizers=(torch.optim.SGD(model.parameters(), 1.0), None),
        callbacks=[TrainerAnnealingCallback()],
    ).train()
    return model.weight.item()


def check_resume(directory, function, **keywords):
    """The job resumes inside epochs 0 and 1, and at the end of epoch 1."""
    job = ScriptJob(directory, function)
    (weight,) = job.run_groups(max_steps=10, kill_steps=(2, 6, 8), **keywords)
    check_promise(weight == job.run_plain(max_steps=10, **keywords), weight)


@pytest.mark.parametrize(
    "name",
    [
        "AnnealingCallback",
        "CountingCallback",
        pytest.param("LoggingCallback", marks=mark_known_issue("its earlier state is not kept")),
    ],
)
def test_resume_applies_the_change_of_an_epoch_start_once(tmp_path, name):
    check_resume(tmp_path, train_scaled_module, callback_name=name)


def test_resume_of_the_trainer_applies_the_change_of_an_epoch_start_once(tmp_path):
    check_resume(tmp_path, train_scaled_model)


def test_resume_restores_an_attribute_that_derives_from_the_previous_loss(tmp_path):
    check_resume(tmp_path, train_scaled_module, callback_name="PreviousLossCallback")


@mark_known_issue("the other outputs are those of a dry run")
def test_resume_restores_an_attribute_that_derives_from_another_output(tmp_path):
    check_resume(tmp_path, train_scaled_module, callback_name="PreviousOutputCallback")
