"""A DataModule's `load_state_dict` must not detach it from the training loader's dataset."""

import lightning
import pytest
import torch
from frameworks.script_job import ScriptJob, each_callback_mode
from frameworks.test_lightning_scripts import Module
from jobs.known_issues import check_promise, parametrize_trigger
from torch.utils.data import DataLoader, Dataset, Subset

from epochfence import ConfigurationError
from epochfence.lightning import EpochfenceStrategy
from epochfence.lightning.loader_values import LoaderCopies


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


@pytest.mark.parametrize("step_count", [6, 8])
def test_resume_that_omits_the_copy_in_the_dataset_is_refused(tmp_path, step_count):
    job = ScriptJob(tmp_path, train_curriculum)
    job.run_groups(load_mode="omit_dataset", max_steps=step_count)
    (result,) = job.run_groups(load_mode="omit_dataset")
    if step_count == 8:  # The repeated epilogue assigns the copy.
        assert result[0] == EXPECTED_WEIGHT
    else:
        assert "dataset.offset at 0, although 'offset' is 10" in result
        assert job.run_groups(load_mode="update")[0][0] == EXPECTED_WEIGHT


@pytest.mark.parametrize("step_count", [2, 6])
def test_resume_that_detaches_the_dataset_of_a_subset_is_refused(tmp_path, step_count):
    job = ScriptJob(tmp_path, train_curriculum)
    job.run_groups(load_mode="assign_behind_subset", max_steps=step_count)
    (result,) = job.run_groups(load_mode="assign_behind_subset")
    assert "replaces the attribute 'curriculum'" in result
    assert job.run_groups(load_mode="update")[0][0] == EXPECTED_WEIGHT


def train_on_derived_copy(script, max_steps, factor):
    """Its `load_state_dict` omits the dataset, which has `factor` times the saved level."""

    class LevelData(lightning.LightningDataModule):
        level, dataset = 0, LevelDataset({"level": 1}, 0)

        def train_dataloader(self):
            return DataLoader(self.dataset, 4)

        def state_dict(self):
            return {"level": self.level}

        def load_state_dict(self, state):
            self.level = state["level"]

    class LevelModule(Module):
        def training_step(self, batch, _):
            return -self.weight * batch[0]

        def on_train_epoch_end(self):
            data.level += 1
            data.dataset.offset = factor * data.level

    module, data = LevelModule(), LevelData()
    keywords = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(strategy=EpochfenceStrategy(), max_steps=max_steps, **keywords)
    try:
        trainer.fit(module, datamodule=data)
    except ConfigurationError as error:
        return str(error)
    return module.weight.item()


@parametrize_trigger("factor", 1, 2, "only a value that equals an entry counts as its copy")
def test_resume_that_omits_a_derived_value_is_refused_or_correct(tmp_path, factor):
    job = ScriptJob(tmp_path, train_on_derived_copy)
    job.run_groups(max_steps=6, factor=factor)
    (result,) = job.run_groups(max_steps=8, factor=factor)
    check_promise("dataset.offset" in str(result) or result == 8 + 4 * factor, result)


def train_on_loader_copy(script, max_steps, updates_dataset):
    """Plain Lightning loads the state before `train_dataloader()`, so both variants are correct."""

    class OffsetData(lightning.LightningDataModule):
        offset, dataset = 0, None

        def train_dataloader(self):
            self.dataset = LevelDataset({"level": 1}, self.offset)
            return DataLoader(self.dataset, 4)

        def state_dict(self):
            return {"offset": self.offset}

        def load_state_dict(self, state):
            self.offset = state["offset"]
            if updates_dataset and self.dataset:
                self.dataset.offset = self.offset

    class OffsetModule(Module):
        def training_step(self, batch, _):
            return -self.weight * batch[0]

        def on_train_epoch_end(self):
            data.dataset.offset = data.offset = data.offset + 10

    module, data = OffsetModule(), OffsetData()
    keywords = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(strategy=EpochfenceStrategy(), max_steps=max_steps, **keywords)
    try:
        trainer.fit(module, datamodule=data)
    except ConfigurationError as error:
        return str(error)
    return module.weight.item()


@parametrize_trigger("updates_dataset", True, False, "the loader is built before the job's load")
def test_resume_restores_a_value_that_the_dataset_has_copied(tmp_path, updates_dataset):
    job = ScriptJob(tmp_path, train_on_loader_copy)
    job.run_groups(max_steps=6, updates_dataset=updates_dataset)
    (result,) = job.run_groups(max_steps=8, updates_dataset=updates_dataset)
    check_promise("dataset.offset at 0" not in str(result), result)
    assert result == 4 * (1 + 11)


def create_copies():
    """Return the objects of a process that has saved a step with level 2."""
    dataset, values = LevelDataset({}, 1), {}
    copies = LoaderCopies({"dataset": dataset}, {"level": 1}, values)
    dataset.offset = 2
    copies.record_copies({"level": 2})
    return dataset, copies, values


def test_rollback_to_the_initial_state_finds_the_later_copy():
    _, copies, values = create_copies()
    values.clear()
    copies.compare_copies({"level": 1})
    assert "dataset.offset at 2" in copies.find_outdated_copy({"level": 1})


@pytest.mark.parametrize("assigned_value", [2, 7])
def test_copy_that_a_repeated_hook_or_a_load_assigns_is_accepted(assigned_value):
    dataset, (*_, values) = LevelDataset({}, 1), create_copies()
    copies = LoaderCopies({"dataset": dataset}, {"level": 1}, values)
    copies.compare_copies({"level": 2})
    dataset.offset = assigned_value
    assert copies.has_outdated_copies and not copies.find_outdated_copy({"level": 2})


def test_value_that_does_not_follow_a_hooks_change_of_the_entry_is_no_copy():
    """A flag for odd epochs equals the epoch's index only in the first two."""
    dataset, (*_, values) = LevelDataset({}, 1), create_copies()
    copies = LoaderCopies({"dataset": dataset}, {"level": 1}, values)
    copies.compare_copies({"level": 2})
    assert copies.has_outdated_copies and not copies.find_outdated_copy({"level": 3})


@parametrize_trigger("level", 1, 2, "an unrelated value has changed like an entry")
def test_unrelated_statistic_of_the_dataset_is_no_copy(level):
    """The statistic becomes 2 while the entry is `level`, and the entry is 2 in the next step."""
    dataset, values = LevelDataset({}, 1), {}
    copies = LoaderCopies({"dataset": dataset}, {"level": 1}, values)
    dataset.offset = 2
    copies.record_copies({"level": level})
    copies.record_copies({"level": 2})
    restarted = LoaderCopies({"dataset": LevelDataset({}, 1)}, {"level": 1}, values)
    restarted.compare_copies({"level": 2})
    check_promise(not restarted.find_outdated_copy({"level": 2}), values)
