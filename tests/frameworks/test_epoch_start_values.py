"""A repeated start of an epoch reads a later state, but the epoch keeps the job's values."""

import accelerate
import numpy as np
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from jobs.known_issues import check_promise, parametrize_trigger
from torch import nn
from torch.utils.data import DataLoader, Subset

from epochfence import ConfigurationError
from epochfence.accelerate import Accelerator
from epochfence.frameworks.epoch_start_values import EpochStartValues


class Samples(torch.utils.data.Dataset):
    scale = 1.0

    def __init__(self):
        self.table = []

    def __len__(self):
        return 4

    def __getitem__(self, index):
        self.last_index = index
        return self.scale


class Settings:
    """No check covers a class's attribute."""

    scale = 1.0


def train_accelerate(script):
    is_plain, model, dataset = script.group is None, Model(), Samples()
    accelerator = (
        accelerate.Accelerator(cpu=True)
        if is_plain
        else Accelerator(cpu=True, epochfence=script.options)
    )
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    _, optimizer, loader = accelerator.prepare(model, optimizer, DataLoader(dataset))
    accelerator.register_for_checkpointing(schedule := SavedValues(value=1.0))
    for epoch in range(3) if is_plain else accelerator.iter_epochs(3):
        schedule.value /= 2
        model.scale, dataset.scale = schedule.value, 1 + schedule.value
        Settings.scale = 1.0 + (4 * epoch if is_plain else accelerator.completed_steps)
        for batch in loader:
            accelerator.backward(-model.weight * batch.item() * model.scale * Settings.scale)
            optimizer.step()
            optimizer.zero_grad()
    return model.weight.item()


def train_lightning(script):
    class AnnealedModule(Module):
        def on_train_epoch_start(self):
            self.saved_scale /= 2
            self.scales, self.divisor = self.saved_scale.repeat(2), int(1 / self.saved_scale)
            task_ids.append(100 * script.restart_count + len(task_ids))
            self.task_id = task_ids[-1]

        def on_train_batch_end(self, *_):
            assert self.task_id == task_ids[-1]

        def training_step(self, *_):
            return -self.weight * self.scales.sum() / self.divisor

    task_ids = []
    (module := AnnealedModule()).register_buffer("saved_scale", torch.ones(()))
    fit_module(script, module, 4, max_epochs=3, enable_checkpointing=False)
    return module.weight.item()


class ScaledModel(Model):
    scale = 1.0

    def __init__(self):
        super().__init__()
        self.register_buffer("saved_scale", torch.ones(()))

    def forward(self, labels):
        return {"loss": (1 - self.weight) * self.scale * Settings.scale}


def train_transformers(script, assigns_class=False, **arguments):
    class Callback(transformers.TrainerCallback):
        def on_epoch_begin(self, *_, **__):
            model.saved_scale /= 2
            (Settings if assigns_class else model).scale = model.saved_scale.item()

    model, samples = ScaledModel(), [{"labels": 0.0}] * 4
    arguments |= {"num_train_epochs": 3, "save_strategy": "no", "load_best_model_at_end": False}
    trainer = create_trainer(script, model, samples, **arguments)
    trainer.add_callback(Callback())
    trainer.train()
    return [model.weight.item(), trainer.state.log_history[0]["eval_loss"]]


@pytest.mark.parametrize("function", [train_accelerate, train_lightning, train_transformers])
def test_resume_inside_an_epoch_keeps_the_values_of_its_start(tmp_path, function):
    job = ScriptJob(tmp_path, function)
    assert job.run_groups(kill_steps=(2, 6, 8)) == [job.run_plain()]


@parametrize_trigger("assigns_class", False, True, "only observed assignments are undone")
def test_evaluation_on_start_precedes_the_first_epoch_hook(tmp_path, assigns_class):
    job = ScriptJob(tmp_path, train_transformers)
    keywords = {"assigns_class": assigns_class, "eval_on_start": True}
    (result,) = job.run_groups(**keywords)
    check_promise(result == job.run_plain(**keywords), result)


def start_process(values):
    """Return the record's owner, the model and the dataset of a new process."""
    start_values = EpochStartValues(model := nn.Linear(1, 1), values)
    start_values.attach_loader(DataLoader(Subset(dataset := Samples(), [0])))
    return start_values, model, dataset


def run_epoch_start(values, assign, *, is_repeated, derived_attributes=()):
    start_values, model, dataset = start_process(values)
    start_values.derived_attributes = derived_attributes
    with (start_values.restore_values if is_repeated else start_values.record_values)(1):
        assign(model, dataset, 2 if is_repeated else 1)
    start_values.discard_changed_values()
    return model, dataset


@pytest.mark.parametrize("create", [float, str, np.float32, lambda n: (n, [n]), torch.tensor])
def test_small_value_is_restored_with_its_type(create):
    def assign(model, dataset, number):
        model.scale, dataset.scale = create(number), create(number)

    run_epoch_start(values := {}, assign, is_repeated=False)
    for owner in run_epoch_start(values, assign, is_repeated=True):
        assert repr(owner.scale) == repr(create(1))
    assert "__setattr__" not in vars(Samples)


@pytest.mark.parametrize("create", [np.full, lambda *a: torch.tensor(np.full(*a)).bfloat16()])
def test_other_large_value_is_refused_unless_it_is_declared(create):
    def assign(model, dataset, number):
        model.equal_table, dataset.table = create(100, 0), create(100, number)

    run_epoch_start(values := {}, assign, is_repeated=False)
    with pytest.raises(ConfigurationError, match=r"attributes=\['dataset.dataset.table'\]"):
        run_epoch_start(values, assign, is_repeated=True)
    run_epoch_start(values, assign, is_repeated=True, derived_attributes=["dataset.dataset.table"])


def test_number_is_not_restored_beside_a_new_object_of_the_dataset():
    def assign(_, dataset, number):
        dataset.size, dataset.transform = number, lambda sample: sample[:number]

    run_epoch_start(values := {}, assign, is_repeated=False)
    with pytest.raises(ConfigurationError, match=r"cannot restore dataset.dataset.transform"):
        run_epoch_start(values, assign, is_repeated=True)


def test_number_is_not_restored_beside_a_table_that_has_changed_in_place():
    def assign(_, dataset, number):
        dataset.size = number
        dataset.table.extend(range(number))

    run_epoch_start(values := {}, assign, is_repeated=False)
    with pytest.raises(ConfigurationError, match=r"cannot restore dataset.dataset.table"):
        run_epoch_start(values, assign, is_repeated=True)


def test_path_of_another_process_is_not_restored():
    def assign(model, _, number):
        model.log_path = f"logs/{number}"

    run_epoch_start(values := {}, assign, is_repeated=False)
    assert run_epoch_start(values, assign, is_repeated=True)[0].log_path == "logs/2"


def test_group_with_another_timestamp_proposes_no_further_change():
    start_values, model, _ = start_process(values := {})
    with start_values.record_values(1):
        model.start_time = 1.0
    run_epoch_start(values, lambda model, *_: setattr(model, "start_time", 2.0), is_repeated=False)
    expected = repr(values)
    start_values.discard_changed_values()
    assert repr(values) == expected


def test_declared_attribute_keeps_the_result_of_the_repetition():
    def assign(model, _, number):
        model.descriptor = number

    run_epoch_start(values := {}, assign, is_repeated=False)
    model, _ = run_epoch_start(values, assign, is_repeated=True, derived_attributes=["model.desc*"])
    assert model.descriptor == 2


def test_assignment_of_a_load_is_not_restored():
    def load_sample(_, dataset, number):
        return dataset[number]

    run_epoch_start(values := {}, load_sample, is_repeated=False)
    assert run_epoch_start(values, load_sample, is_repeated=True)[1].last_index == 2


def test_value_that_a_step_changes_in_place_keeps_its_identity():
    start_values, model, _ = start_process(values := {})
    with start_values.record_values(1):
        model.weights = weights = [1.0]
    weights[0] = 2.0
    start_values.discard_changed_values()
    start_values, model, _ = start_process(values)
    with start_values.restore_values(1):
        model.weights = weights
    assert model.weights is weights
