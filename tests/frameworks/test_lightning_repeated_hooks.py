"""Hooks that a resume repeats, and that assign a module attribute for the following steps."""

from functools import partial

import lightning
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from transformers.trainer_callback import ExportableState, TrainerCallback

from epochfence.errors import ConfigurationError
from epochfence.frameworks.epoch_start_states import MAX_TOTAL_BYTES
from epochfence.transformers import Trainer


class Curriculum:
    """Like a dataset, it is outside the model, so no check covers its value."""

    scale = 1.0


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
        loss, weight = -self.weight * self.scale * Curriculum.scale, self.weight.detach().clone()
        outputs = {"weight": weight.item(), "is_large": weight > 1, "weights": weight.repeat(2)}
        return {"loss": loss, **outputs}


class LoggingCallback(AnnealingCallback):
    """Its state exceeds the limit of the entries that a job keeps for a repeated start hook."""

    def state_dict(self):
        return {"scale": self.scale, "log": "x" * MAX_TOTAL_BYTES}


class CountingCallback(lightning.Callback):
    """Only the batches change the state that its start hook reads."""

    batch_count = 0

    def on_train_epoch_start(self, _, module):
        module.scale = 1.0 + self.batch_count

    def on_train_batch_end(self, *_):
        self.batch_count += 1

    def state_dict(self):
        return {"batch_count": self.batch_count}

    def load_state_dict(self, state):
        self.batch_count = state["batch_count"]


class CountingCurriculumCallback(CountingCallback):
    def on_train_epoch_start(self, *_):
        Curriculum.scale = 1.0 + self.batch_count


class CountingAnnealingCallback(CountingCallback):
    """Its start hook changes a small and a large entry, and resets one that the batches change."""

    scale, text = 1.0, "x" * MAX_TOTAL_BYTES

    def on_train_epoch_start(self, *_):
        Curriculum.scale = self.scale = self.scale / 2
        self.batch_count, self.text = 0, self.text + "x"

    def state_dict(self):
        return {"scale": self.scale, "batch_count": self.batch_count, "text": self.text}

    def load_state_dict(self, state):
        vars(self).update(state)


class PassiveCallback(AnnealingCallback):
    """The module's start hook changes its state."""

    on_train_epoch_start = lightning.Callback.on_train_epoch_start

    def setup(self, _, module, stage):
        def halve_scale():
            Curriculum.scale = self.scale = self.scale / 2

        module.on_train_epoch_start = halve_scale


class CurriculumCallback(AnnealingCallback):
    """Its start hook assigns the saved value again, which a step inside the epoch has changed."""

    epoch = None

    def get_target(self, _):
        return Curriculum

    def on_train_epoch_start(self, trainer, module):
        self.epoch, self.get_target(module).scale = trainer.current_epoch, self.scale

    def on_train_batch_end(self, trainer, module, *_):
        if trainer.global_step == 5:
            self.scale = self.get_target(module).scale = 0.25

    def state_dict(self):
        return {"scale": self.scale, "epoch": self.epoch}

    def load_state_dict(self, state):
        self.scale, self.epoch = state["scale"], state["epoch"]


class ModuleCurriculumCallback(CurriculumCallback):
    def get_target(self, module):
        return module


class PreviousOutputCallback(lightning.Callback):
    def on_train_batch_end(self, _, module, outputs, *__):
        module.scale = (1 + outputs["is_large"].item()) / (1 + outputs["weight"])


class PreviousTensorCallback(lightning.Callback):
    def on_train_batch_end(self, _, module, outputs, *__):
        module.scale = 1 / (1 + outputs["weights"].sum().item())


class PreviousBatchCallback(lightning.Callback):
    def on_train_batch_end(self, _, module, outputs, batch, *__):
        module.scale = 1 + batch.item()


def train_scaled_module(script, callback_name, max_steps, options=None):
    Curriculum.scale = 1.0
    fit_module(
        script,
        module := ScaledModule(),
        4,
        options=options,
        callbacks=[globals()[callback_name]()],
        max_steps=max_steps,
    )
    return module.weight.item()


def train_until_refusal(script, **keywords):
    try:
        return train_scaled_module(script, **keywords)
    except ConfigurationError as error:
        if "model.scale" not in str(error):
            raise
        return str(error)


class TrainerAnnealingCallback(TrainerCallback, ExportableState):
    scale = 1.0

    def on_epoch_begin(self, *_, model, **__):
        model.scale = self.scale = self.scale / 2

    def state(self):
        return {"args": {}, "attributes": {"scale": self.scale}}


class TrainerCountingCallback(TrainerCallback, ExportableState):
    scale, step_count = 1.0, 0

    def on_epoch_begin(self, *_, model, **__):
        model.scale = 1.0 + self.step_count / 4

    def on_step_end(self, *_, **__):
        self.step_count += 1

    def state(self):
        return {"args": {}, "attributes": {"scale": self.scale, "step_count": self.step_count}}


class TrainerCountingAnnealingCallback(TrainerCountingCallback):
    def on_epoch_begin(self, *_, **__):
        Curriculum.scale = self.scale = self.scale / 2


class TrainerCurriculumCallback(TrainerCallback, ExportableState):
    scale, epoch = 1.0, None

    def on_epoch_begin(self, _, state, *__, **___):
        self.epoch, Curriculum.scale = state.epoch, self.scale

    def on_step_end(self, _, state, *__, **___):
        if state.global_step == 5:
            self.scale = Curriculum.scale = 0.25

    def state(self):
        return {"args": {}, "attributes": {"scale": self.scale, "epoch": self.epoch}}


class ScaledModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight, self.scale = torch.nn.Parameter(torch.zeros(())), 1.0

    def forward(self, inputs):
        return {"loss": -self.weight * self.scale * Curriculum.scale}


def train_scaled_model(script, callback_name, max_steps):
    Curriculum.scale = 1.0
    arguments = transformers.TrainingArguments(
        "output",
        max_steps=max_steps,
        per_device_train_batch_size=1,
        lr_scheduler_type="constant",
        max_grad_norm=10,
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
        callbacks=[globals()[callback_name]()],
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
        "CurriculumCallback",
        pytest.param("CountingCallback", marks=mark_known_issue("it gets a later count")),
        "LoggingCallback",
        "CountingAnnealingCallback",
        "PassiveCallback",
        pytest.param("CountingCurriculumCallback", marks=mark_known_issue("it gets a later count")),
    ],
)
def test_resume_applies_the_change_of_an_epoch_start_once(tmp_path, name):
    check_resume(tmp_path, train_scaled_module, callback_name=name)


@pytest.mark.parametrize(
    "name",
    [
        "TrainerAnnealingCallback",
        "TrainerCurriculumCallback",
        pytest.param("TrainerCountingCallback", marks=mark_known_issue("it gets a later count")),
        "TrainerCountingAnnealingCallback",
    ],
)
def test_resume_of_the_trainer_applies_the_change_of_an_epoch_start_once(tmp_path, name):
    check_resume(tmp_path, train_scaled_model, callback_name=name)


@parametrize_trigger("derived", ["model.scale"], [], "the later assignment counts for one step")
def test_module_attribute_that_two_hooks_assign_from_a_saved_state_is_accepted(tmp_path, derived):
    (result,) = ScriptJob(tmp_path, train_until_refusal).run_groups(
        callback_name="ModuleCurriculumCallback",
        max_steps=8,
        options={"derived_attributes": derived},
    )
    check_promise(result == 5.75, result)


def test_resume_restores_an_attribute_that_derives_from_the_previous_loss(tmp_path):
    check_resume(tmp_path, train_scaled_module, callback_name="PreviousLossCallback")


@pytest.mark.parametrize(
    "name",
    [
        "PreviousOutputCallback",
        "PreviousBatchCallback",
        pytest.param("PreviousTensorCallback", marks=mark_known_issue("only numbers are saved")),
    ],
)
def test_resume_restores_an_attribute_that_derives_from_another_output(tmp_path, name):
    check_resume(tmp_path, train_scaled_module, callback_name=name)
