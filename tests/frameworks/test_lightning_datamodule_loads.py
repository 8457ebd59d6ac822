"""A DataModule's `load_state_dict` must not detach it from the training loader's dataset."""

import lightning
import pytest
import torch
from frameworks.script_job import ScriptJob, each_callback_mode
from frameworks.test_lightning_scripts import Module
from jobs.known_issues import check_promise, mark_known_issue
from torch.utils.data import DataLoader, Dataset, Subset

from epochfence import ConfigurationError
from epochfence.lightning import EpochfenceStrategy


class LevelDataset(Dataset):
    def __init__(self, curriculum, offset):
        self.curriculum, self.offset = curriculum, offset

    def __len__(self):
        return 16

    def __getitem__(self, index):
        return torch.tensor(float(self.curriculum["level"] + self.offset))


class CurriculumData(lightning.LightningDataModule):
    def __init__(self, load_mode):
        super().__init__()
        self.load_mode, self.load_count = load_mode, 0
        self.curriculum, self.offset, self.batch_count = {"level": 1}, 0, 0
        self.dataset = LevelDataset(self.curriculum, self.offset)

    def train_dataloader(self):
        is_indirect = self.load_mode == "assign_behind_subset"
        return DataLoader(Subset(self.dataset, range(16)) if is_indirect else self.dataset, 4)

    def increase_level(self):
        self.curriculum["level"] += 1
        self.dataset.offset = self.offset = self.offset + 10

    def state_dict(self):
        return {name: getattr(self, name) for name in ("curriculum", "offset", "batch_count")}

    def load_state_dict(self, state):
        self.load_count += 1
        self.offset, self.batch_count = state["offset"], state["batch_count"]
        if self.load_mode in ("assign", "assign_behind_subset"):
            self.curriculum = state["curriculum"]
        else:
            self.curriculum.update(state["curriculum"])
        if self.load_mode == "rebuild":
            self.dataset = LevelDataset(self.curriculum, self.offset)
        elif self.load_mode != "omit_dataset":
            self.dataset.offset = self.offset


def train_curriculum(script, load_mode, max_steps=12):
    """Return the sum of the steps' levels and the number of loads in training, or a refusal."""

    class CurriculumModule(Module):
        def training_step(self, batch, _):
            load_counts.append(data.load_count)
            return -self.weight * batch[0]

        def on_train_batch_end(self, *_):
            data.batch_count += 1
            if self.global_step % 4 == 0:
                data.increase_level()

        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), 1)
            optimizer.register_step_post_hook(lambda *_: self.weight.detach().clamp_(min=0))
            return optimizer

    module, data, load_counts = CurriculumModule(), CurriculumData(load_mode), []
    options = {"speculative_callbacks": script.is_speculative}
    trainer = lightning.Trainer(
        strategy="auto" if script.group is None else EpochfenceStrategy(**options),
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        max_steps=max_steps,
    )
    try:
        trainer.fit(module, datamodule=data)
    except ConfigurationError as error:
        return str(error)
    return module.weight.item(), load_counts[-1]


EXPECTED_WEIGHT = 4 * (1 + 12 + 23)


@each_callback_mode
@pytest.mark.parametrize("load_mode", ["assign", "rebuild"])
def test_run_without_a_fault_loads_no_state(tmp_path, load_mode, is_speculative):
    job = ScriptJob(tmp_path, train_curriculum)
    results = job.run_groups(load_mode=load_mode, is_speculative=is_speculative)
    assert results == [job.run_plain(load_mode=load_mode)] == [[EXPECTED_WEIGHT, 0]]


def test_batch_list_loads_no_state(tmp_path):
    job = ScriptJob(tmp_path, train_curriculum, batches_per_step=2)
    ((_, load_count),) = job.run_groups(load_mode="assign")
    assert load_count == 0


@pytest.mark.parametrize(("load_mode", "name"), [("assign", "curriculum"), ("rebuild", "dataset")])
def test_resume_that_detaches_the_dataset_is_refused(tmp_path, load_mode, name):
    job = ScriptJob(tmp_path, train_curriculum)
    job.run_groups(load_mode=load_mode, max_steps=6)
    assert f"replaces the attribute {name!r}" in job.run_groups(load_mode=load_mode)[0]
    assert job.run_groups(load_mode="update")[0][0] == EXPECTED_WEIGHT


@mark_known_issue("the loader is built before the job loads its state")
def test_resume_restores_a_value_that_the_dataset_has_copied(tmp_path):
    job = ScriptJob(tmp_path, train_curriculum)
    job.run_groups(load_mode="omit_dataset", max_steps=6)
    ((weight, _),) = job.run_groups(load_mode="omit_dataset")
    check_promise(weight == EXPECTED_WEIGHT, weight)


@mark_known_issue("only the attributes of the loader's own dataset are compared")
def test_resume_that_detaches_the_dataset_of_a_subset_is_refused_or_correct(tmp_path):
    job = ScriptJob(tmp_path, train_curriculum)
    job.run_groups(load_mode="assign_behind_subset", max_steps=6)
    (result,) = job.run_groups(load_mode="assign_behind_subset")
    if isinstance(result, str):
        assert "replaces the attribute 'curriculum'" in result
    else:
        check_promise(result[0] == EXPECTED_WEIGHT, result)
