"""A repeated start of an epoch has its original counters, but a later saved state."""

import accelerate
import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from jobs.known_issues import check_promise, mark_known_issue
from torch.utils.data import DataLoader

from epochfence.accelerate import Accelerator


class Shards(torch.utils.data.Dataset):
    """It loads the selected shard lazily, so `is_stale` is valid only in one process."""

    index = loaded_index = 0
    is_stale = False

    def select_shard(self, index):
        self.is_stale, self.index = index != self.index, index

    def __len__(self):
        return 4

    def __getitem__(self, _):
        if self.is_stale:
            self.loaded_index = self.index
        return 1.0 + self.loaded_index


class Settings:
    """No check covers a class's attribute."""

    scale = 1.0


def train_accelerate(script, reads_schedule=True):
    is_plain, model, dataset = script.group is None, Model(), Shards()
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
        model.scale = schedule.value if reads_schedule else 1.0
        dataset.select_shard(min(epoch, 1))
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


def train_transformers(script, **arguments):
    class Callback(transformers.TrainerCallback):
        def on_epoch_begin(self, *_, **__):
            model.saved_scale /= 2
            model.scale = model.saved_scale.item()

    model, samples = ScaledModel(), [{"labels": 0.0}] * 4
    arguments |= {"num_train_epochs": 3, "save_strategy": "no", "load_best_model_at_end": False}
    trainer = create_trainer(script, model, samples, **arguments)
    trainer.add_callback(Callback())
    trainer.train()
    return [model.weight.item(), trainer.state.log_history[0]["eval_loss"]]


def test_resume_keeps_the_original_counter_and_the_flags_of_a_new_process(tmp_path):
    job = ScriptJob(tmp_path, train_accelerate)
    results = job.run_groups(kill_steps=(2, 6, 10), reads_schedule=False)
    assert results == [job.run_plain(reads_schedule=False)]


@mark_known_issue("the repeated start reads the state of a later step")
@pytest.mark.parametrize("function", [train_accelerate, train_lightning, train_transformers])
def test_resume_inside_an_epoch_keeps_the_values_of_its_start(tmp_path, function):
    job = ScriptJob(tmp_path, function)
    (result,) = job.run_groups(kill_steps=(2, 6, 8))
    check_promise(result == job.run_plain(), result)


@mark_known_issue("the evaluation waits for the job, which begins after that hook")
def test_evaluation_on_start_precedes_the_first_epoch_hook(tmp_path):
    job = ScriptJob(tmp_path, train_transformers)
    (result,) = job.run_groups(eval_on_start=True)
    check_promise(result == job.run_plain(eval_on_start=True), result)
