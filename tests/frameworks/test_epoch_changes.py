"""A loader's workers see what the start of an epoch changes in the dataset."""

import lightning
import pytest
import torch
from frameworks import test_lightning_scripts, test_trainer_scripts
from frameworks.script_job import ScriptJob
from torch.utils.data import DataLoader, Dataset

from epochfence.accelerate import Accelerator
from epochfence.lightning import EpochfenceStrategy


class EpochDataset(Dataset):
    epoch = -1

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return 3

    def __getitem__(self, index):
        return {"labels": float(self.epoch)}


def train_accelerate(script):
    accelerator, model, dataset = Accelerator(cpu=True), torch.nn.Linear(1, 1), EpochDataset()
    samples, optimizer = [], torch.optim.SGD(model.parameters())
    _, optimizer, loader = accelerator.prepare(model, optimizer, DataLoader(dataset, num_workers=1))
    for _ in accelerator.iter_epochs(2):
        for batch in loader:
            samples.append(batch["labels"].item())
            accelerator.backward(model.weight.sum())
            optimizer.step()
    return samples


def train_lightning(script):
    samples, dataset, module = [], EpochDataset(), test_lightning_scripts.Module()
    module.observe_batch = lambda batch: samples.append(batch["labels"].item())
    module.on_train_epoch_start = lambda: dataset.set_epoch(module.current_epoch)
    trainer = lightning.Trainer(strategy=EpochfenceStrategy(), max_epochs=2, logger=False)
    trainer.fit(module, DataLoader(dataset, num_workers=1))
    return samples


def train_transformers(script):
    def record_sample(module, arguments, keywords):
        if module.training:
            samples.append(keywords["labels"].item())

    samples, model = [], test_trainer_scripts.Model()
    model.register_forward_pre_hook(record_sample, with_kwargs=True)
    overrides = {"num_train_epochs": 2, "dataloader_num_workers": 1}
    trainer = test_trainer_scripts.create_trainer(script, model, **overrides)
    trainer.train_dataset = EpochDataset()
    trainer.train()
    return samples


@pytest.mark.parametrize("function", [train_accelerate, train_lightning, train_transformers])
def test_workers_get_the_dataset_of_each_epoch(tmp_path, function):
    warmups = [0, 0]
    assert ScriptJob(tmp_path, function).run_groups() == [[*warmups, 0, 0, 0, 1, 1, 1]]
