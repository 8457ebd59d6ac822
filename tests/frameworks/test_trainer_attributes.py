"""Hooks that read or replace a trainer's loader, optimizer or accumulation."""

import lightning
import pytest
import torch
from frameworks import programs
from frameworks.test_refusals import reset_accelerate  # noqa: F401
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import ConfigurationError
from epochfence.lightning import EpochfenceStrategy
from epochfence.lightning.logged_values import LoggedNames, LoggedValues
from epochfence.transformers import Trainer

pytestmark = pytest.mark.usefixtures("cluster")


def test_lightning_hooks_get_all_batches_of_the_training_loader(tmp_path):
    passes, trained = [], []

    class ReadingModule(programs.Module):
        def read_batches(self):
            passes.append([batch["labels"].tolist() for batch in self.trainer.train_dataloader])

        on_train_start = on_train_epoch_end = on_train_end = read_batches

        def on_train_batch_end(self, outputs, batch, batch_index):
            trained.append(batch["labels"].tolist())

    run = programs.Run(tmp_path, epoch_count=2)
    programs.train_lightning(run, ReadingModule)
    expected = [batch["labels"].tolist() for batch in run.create_loaders()[0]]
    assert passes == [expected] * 4
    warmups = expected[:1] * 2  # A step's last batch ends only once.
    assert trained == warmups + expected * 2


def test_lightning_refuses_a_replaced_optimizer(tmp_path):
    class ReplacingModule(programs.Module):
        def on_train_epoch_start(self):
            if self.current_epoch == 1:
                self.trainer.optimizers = [torch.optim.SGD(self.parameters())]

    with pytest.raises(ConfigurationError, match="replacing the optimizer"):
        programs.train_lightning(programs.Run(tmp_path, epoch_count=2), ReplacingModule)


@pytest.mark.parametrize("event", ["on_step_begin", "on_step_end"])
@pytest.mark.parametrize(
    ("accumulation", "message"),
    [
        (1, "changing gradient_accumulation_steps from 2"),
        (4, "changing gradient_accumulation_steps from 2"),
        (None, "replacing the optimizer"),
    ],
)
def test_trainer_refuses_a_change_in_training(tmp_path, event, accumulation, message):
    def change_trainer(args, state, control, **_):
        if state.global_step == 2 and accumulation:
            args.gradient_accumulation_steps = accumulation
        elif state.global_step == 2:
            trainer.optimizer = torch.optim.SGD(trainer.model.parameters())

    run, callback = programs.Run(tmp_path), programs.transformers.TrainerCallback()
    setattr(callback, event, change_trainer)
    arguments = programs.transformers.TrainingArguments(
        str(tmp_path), max_steps=5, gradient_accumulation_steps=2, use_cpu=True
    )
    dataset = run.create_loaders()[0].dataset
    trainer = Trainer(run.create_model(), arguments, train_dataset=dataset, callbacks=[callback])
    with pytest.raises(ConfigurationError, match=message):
        trainer.train()


def fit_loader(module, loader, **arguments):
    options = {"logger": False, "enable_checkpointing": False, "limit_val_batches": 0}
    module.configure_optimizers = lambda: module.run.create_optimizer(module)
    trainer = lightning.Trainer(strategy=EpochfenceStrategy(), max_epochs=2, **options, **arguments)
    trainer.fit(module, loader)


def test_lightning_hooks_get_the_sampler_of_the_training_loader(tmp_path):
    class EpochSampler(torch.utils.data.SequentialSampler):
        def set_epoch(self, epoch):
            pass_indexes.add(epoch)

    class ReadingModule(programs.Module):
        def on_train_epoch_start(self):
            samplers.append(self.trainer.train_dataloader.sampler)

    run, samplers, pass_indexes = programs.Run(tmp_path), [], set()
    dataset = run.create_loaders()[0].dataset
    loader = torch.utils.data.DataLoader(dataset, sampler=EpochSampler(dataset))
    fit_loader(ReadingModule(run), loader, limit_train_batches=2)
    assert samplers == [loader.sampler] * 2
    assert pass_indexes == {0}


def collate_reversed(samples):
    return torch.utils.data.default_collate(samples[::-1])


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_lightning_refuses_a_replaced_collate_fn(tmp_path, uses_proxy):
    class ReplacingModule(programs.Module):
        def on_train_epoch_end(self):
            (self.trainer.train_dataloader if uses_proxy else loader).collate_fn = collate_reversed

    loader = (run := programs.Run(tmp_path)).create_loaders()[0]
    with pytest.raises(ConfigurationError, match=r"^unsaved change: .* collate_fn was replaced"):
        fit_loader(ReplacingModule(run), loader, limit_train_batches=2)


def train_with_callback(tmp_path, callback):
    run = programs.Run(tmp_path)
    arguments = programs.transformers.TrainingArguments(str(tmp_path), max_steps=3, use_cpu=True)
    dataset = run.create_loaders()[0].dataset
    Trainer(run.create_model(), arguments, train_dataset=dataset, callbacks=[callback]).train()


def test_trainer_refuses_a_replaced_collate_fn(tmp_path):
    class ReplacingCallback(programs.transformers.TrainerCallback):
        def on_step_end(self, args, state, control, train_dataloader, **_):
            train_dataloader.base_dataloader.collate_fn = collate_reversed

    with pytest.raises(ConfigurationError, match="collate_fn was replaced"):
        train_with_callback(tmp_path, ReplacingCallback)


def test_lightning_reports_values_of_on_train_start_in_the_first_epoch(tmp_path):
    class LoggingModule(programs.Module):
        def on_train_start(self):
            self.log("parameter_count", 123.0)

    entries = []
    run = programs.Run(tmp_path, lambda *_, **values: entries.append(values), epoch_count=2)
    programs.train_lightning(run, LoggingModule)
    actual = [(e["epoch"], e["parameter_count"]) for e in entries if "parameter_count" in e]
    assert actual == [(0, 123)]


def test_lightning_callback_metrics_have_a_name_before_its_first_mean(tmp_path):
    class ReadingModule(programs.Module):
        def training_step(self, batch, batch_index):
            self.log("index", float(batch_index), on_epoch=True, batch_size=1)
            return super().training_step(batch, batch_index)

        def on_train_batch_end(self, outputs, batch, batch_index):
            metrics = self.trainer.callback_metrics
            actual.append((metrics["index"].item(), metrics["index_step"].item()))
            if self.global_step == 1:
                assert self.trainer.strategy._driver.loop.values["callback_metrics"] == {}

    run, actual = programs.Run(tmp_path), []
    arguments = {"limit_train_batches": 6, "accumulate_grad_batches": 3}
    fit_loader(ReadingModule(run), run.create_loaders()[0], **arguments)
    assert actual[-12:-6] == [(index, index) for index in (0, 1, 2, 2, 2, 5)]


def test_trainer_counts_a_step_after_on_optimizer_step(tmp_path):
    class ReadingCallback(programs.transformers.TrainerCallback):
        def record_step(self, args, state, control, **_):
            actual.append(state.global_step)

        on_optimizer_step = on_step_end = record_step

    actual = []
    train_with_callback(tmp_path, ReadingCallback)
    assert actual == [0, 1, 1, 2, 2, 3]


def test_lightning_refuses_a_changed_batch_size(tmp_path):
    class ResizingModule(programs.Module):
        def on_train_epoch_end(self):
            self.trainer.train_dataloader.batch_sampler.batch_size *= 2

    run = programs.Run(tmp_path)
    with pytest.raises(ConfigurationError, match="batch_size changed from 2 to 4"):
        fit_loader(ResizingModule(run), run.create_loaders()[0], limit_train_batches=2)


def test_batch_size_may_be_assigned_before_training(tmp_path):
    sizes = []

    class RecordingModule(programs.Module):
        def on_train_batch_end(self, outputs, batch, batch_index):
            sizes.append(len(batch["labels"]))

    loader = (run := programs.Run(tmp_path)).create_loaders()[0]
    loader.batch_sampler.batch_size = 3
    fit_loader(RecordingModule(run), loader, limit_train_batches=2)
    assert sizes == [3] * 4


def test_unchanged_collator_is_not_compared(tmp_path):
    class Collator:
        __hash__ = object.__hash__

        def __call__(self, samples):
            return torch.utils.data.default_collate(samples)

        def __eq__(self, other):
            return torch.ones(2) == torch.ones(2)

    loader = (run := programs.Run(tmp_path)).create_loaders()[0]
    loader.collate_fn = Collator()
    fit_loader(module := programs.Module(run), loader, limit_train_batches=2)
    assert module.trainer.current_epoch == module.trainer.max_epochs


def test_trainer_trains_on_a_list_of_batches_in_order(tmp_path):
    run, trained = programs.Run(tmp_path), []
    batches = list(run.create_loaders()[0])

    class ListTrainer(Trainer):
        def get_train_dataloader(self):
            return batches

        def training_step(self, model, inputs, *arguments):
            trained.append(inputs["labels"].tolist())
            return super().training_step(model, inputs, *arguments)

    arguments = programs.transformers.TrainingArguments(str(tmp_path), max_steps=3, use_cpu=True)
    ListTrainer(run.create_model(), arguments).train()
    warmups = batches[:1] * 2
    assert trained == [batch["labels"].tolist() for batch in warmups + batches[:3]]


def test_restored_values_need_no_batch_size():
    trainer = lightning.Trainer(logger=False)
    results = trainer.fit_loop.epoch_loop._results
    results.log("on_train_start", "count", torch.tensor(3.0))
    logged = LoggedValues(None, LoggedNames(), trainer, 1, ())
    results.batch = object()
    results.reset()
    logged.restore_train_start()
    assert results.metrics(on_step=False)["log"] == {"count": 3}
