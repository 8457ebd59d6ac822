"""The order and the structure of Lightning's training batches, and the state of a DataModule."""

import logging
from logging.handlers import BufferingHandler

import lightning
import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler, SequentialSampler

from epochfence import ConfigurationError, RefusedError
from epochfence.lightning import EpochfenceStrategy
from epochfence.lightning.datamodule_state import DataModuleState

SAMPLES = list(range(16))


def create_trainer(script, options=(), **arguments):
    options = script.options | dict(options)
    return lightning.Trainer(
        strategy="auto" if script.group is None else EpochfenceStrategy(**options),
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        **arguments,
    )


class CustomBatchSampler(BatchSampler):
    pass


LOADER_FACTORIES = {
    "sequential": lambda: DataLoader(SAMPLES, 2),
    "shuffled": lambda: DataLoader(SAMPLES, 2, shuffle=True),
    "distributed": lambda: DataLoader(
        SAMPLES, 2, sampler=DistributedSampler(SAMPLES, 1, 0, shuffle=False)
    ),
    "custom": lambda: DataLoader(
        SAMPLES, batch_sampler=CustomBatchSampler(SequentialSampler(SAMPLES), 2, False)
    ),
}


def record_order(script, loader_name="sequential", max_epochs=1, **arguments):
    """Return the samples of the last epoch's saved steps, without those of warm-ups."""

    class RecordingModule(Module):
        def observe_batch(self, batch):
            driver = self.trainer.strategy._driver
            if self.current_epoch == max_epochs - 1 and not driver.is_batch_discarded:
                batches[driver.loop.step.batch_index] = batch.tolist()

    batches, trainer = {}, create_trainer(script, max_epochs=max_epochs, **arguments)
    try:
        trainer.fit(RecordingModule(), LOADER_FACTORIES[loader_name]())
    except ConfigurationError as error:
        return str(error)
    return [sample for index in sorted(batches) for sample in batches[index]]


def test_several_contributors_shuffle_a_sequential_loader(tmp_path):
    job = ScriptJob(tmp_path, record_order, batches_per_step=2)
    for epoch_count in (1, 2):
        (order,) = job.run_groups(max_epochs=epoch_count)
        assert order != sorted(order) == SAMPLES


@pytest.mark.parametrize(
    ("loader_name", "options"), [("sequential", {}), ("distributed", {"batches_per_step": 2})]
)
def test_order_is_kept_where_lightning_would_keep_it(tmp_path, loader_name, options):
    job = ScriptJob(tmp_path, record_order, **options)
    assert job.run_groups(loader_name=loader_name) == [SAMPLES]


def test_job_that_began_without_shuffling_keeps_its_order(tmp_path):
    job = ScriptJob(tmp_path, record_order, batches_per_step=2)
    assert job.run_groups(use_distributed_sampler=False) == [SAMPLES]
    assert job.run_groups(max_epochs=2) == [SAMPLES]


def test_sequential_sampler_of_a_custom_batch_sampler_is_refused(tmp_path):
    job = ScriptJob(tmp_path, record_order, batches_per_step=2)
    assert "use_distributed_sampler=False" in job.run_groups(loader_name="custom")[0]
    assert job.run_groups(loader_name="custom", use_distributed_sampler=False) == [SAMPLES]


def train_on_container(script):
    class ContainerModule(Module):
        def observe_batch(self, batch):
            (samples,) = batch["images"]
            sizes.add(len(samples))

    sizes = set()
    create_trainer(script, max_epochs=1).fit(
        ContainerModule(), {"images": [DataLoader(SAMPLES, 4)]}
    )
    return [*sizes]


def test_batch_has_the_container_of_its_loader(tmp_path):
    job = ScriptJob(tmp_path, train_on_container)
    assert job.run_groups() == [job.run_plain()] == [[4]]


def train_curriculum(script, max_epochs, has_state=True):
    class StatelessData(lightning.LightningDataModule):
        level = 1

        def train_dataloader(self):
            return DataLoader(SAMPLES, 4)

    class CurriculumData(StatelessData):
        def state_dict(self):
            return {"level": self.level}

        def load_state_dict(self, state):
            self.level = state["level"]

    class CurriculumModule(Module):
        def training_step(self, batch, _):
            return -self.weight * data.level

        def on_train_epoch_start(self):
            data.level += 10 * has_state

        def on_train_batch_end(self, *_):
            data.level += has_state

    module, data = CurriculumModule(), CurriculumData() if has_state else StatelessData()
    create_trainer(script, max_epochs=max_epochs).fit(module, datamodule=data)
    return module.weight.item(), data.level


def test_datamodule_state_survives_a_kill_and_a_resume(tmp_path):
    job = ScriptJob(tmp_path, train_curriculum)
    job.run_groups(kill_steps=(6,), max_epochs=2)
    assert job.run_groups(max_epochs=3) == [job.run_plain(max_epochs=3)]


def test_job_that_has_saved_no_datamodule_state_resumes(tmp_path):
    job = ScriptJob(tmp_path, train_curriculum)
    assert job.run_groups(max_epochs=1, has_state=False) == [[4, 1]]
    assert job.run_groups(max_epochs=2) == [[4 + 12 + 13 + 14 + 15, 16]]


@pytest.mark.parametrize("split", [list(range(100_000)), range(10)])
def test_datamodule_state_that_cannot_be_saved_is_refused(split):
    class SplitData(lightning.LightningDataModule):
        def state_dict(self):
            return {"split": split}

    with pytest.raises(ConfigurationError, match=r"SplitData\.state_dict.*what training changes"):
        DataModuleState(SplitData(), lightning.Trainer(logger=False).fit_loop)


def count_samples(script, max_epochs, extra_state):
    """Return the sum of the sample counts that the steps have seen."""

    class CountingData(lightning.LightningDataModule):
        initial_count = initial_step = 0

        def train_dataloader(self):
            return DataLoader(SAMPLES, 4)

        def compute_count(self):
            return self.initial_count + 4 * (self.trainer.global_step - self.initial_step)

        def state_dict(self):
            extras = {"generator": torch.get_rng_state(), "unsupported": range(10)}
            return {"count": self.compute_count(), "extra": extras.get(extra_state)}

        def load_state_dict(self, state):
            self.initial_count, self.initial_step = state["count"], self.trainer.global_step

    class CountingModule(Module):
        def training_step(self, batch, _):
            torch.rand(1)
            return -self.weight * data.compute_count()

    options = {"stateless_datamodule": True} if extra_state == "unsupported" else {}
    module, data = CountingModule(), CountingData()
    create_trainer(script, options, max_epochs=max_epochs).fit(module, datamodule=data)
    return module.weight.item()


@pytest.mark.parametrize("extra_state", [None, "generator", "unsupported"])
def test_datamodule_state_may_follow_the_counters_and_generators(tmp_path, extra_state):
    job = ScriptJob(tmp_path, count_samples)
    for epoch_count in (1, 2):
        expected = 4 * sum(range(4 * epoch_count))
        assert job.run_groups(max_epochs=epoch_count, extra_state=extra_state) == [expected]


def train_on_split(script, max_epochs, first_sample, **keywords):
    class SplitData(lightning.LightningDataModule):
        split = SAMPLES[first_sample : first_sample + 8]

        def train_dataloader(self):
            return DataLoader(self.split, 4)

        def state_dict(self):
            return {"split": self.split}

        def load_state_dict(self, state):
            self.split = state["split"]

    trainer = create_trainer(script, max_epochs=max_epochs, **keywords)
    try:
        trainer.fit(Module(), datamodule=SplitData())
    except RefusedError as error:
        return str(error)
    return trainer.global_step


def test_loader_from_another_datamodule_state_is_refused(tmp_path):
    job = ScriptJob(tmp_path, train_on_split)
    assert job.run_groups(max_epochs=1, first_sample=0) == [2]
    assert "initial_datamodule_state" in str(job.run_groups(max_epochs=2, first_sample=8))
    assert job.run_groups(max_epochs=2, first_sample=0) == [4]


def list_state_warnings(script, max_epochs, is_stateless):
    logging.getLogger("epochfence").addHandler(handler := BufferingHandler(1000))
    train_on_split(script, max_epochs, 0, options={"stateless_datamodule": is_stateless})
    return [text for each in handler.buffer if "state that differs" in (text := each.getMessage())]


@parametrize_trigger("was_stateless", False, True, "the job's step 0 lacks the DataModule's state")
def test_job_that_began_without_datamodule_state_resumes_without_a_warning(tmp_path, was_stateless):
    """Release 0.6.0 has treated every DataModule as stateless."""
    job = ScriptJob(tmp_path, list_state_warnings)
    assert job.run_groups(max_epochs=1, is_stateless=was_stateless) == [[]]
    (warnings,) = job.run_groups(max_epochs=2, is_stateless=False)
    check_promise(not warnings, warnings)


def read_saved_level(script, base_class, name="level", key="level"):
    class Curriculum(base_class):
        level = unsaved_level = 1

        def state_dict(self):
            return {key: self.level}

        def load_state_dict(self, state):
            self.level = state[key]

    class CurriculumModule(Module):
        def training_step(self, batch, _):
            return -self.weight * getattr(self.curriculum, name)

        def on_train_epoch_end(self):
            setattr(curriculum, name, getattr(curriculum, name) + 1)

    module, loader = CurriculumModule(), DataLoader(SAMPLES, 4)
    module.curriculum = curriculum = Curriculum()
    try:
        if base_class is lightning.Callback:
            create_trainer(script, max_epochs=3, callbacks=[curriculum]).fit(module, loader)
        else:
            curriculum.train_dataloader = lambda: loader
            create_trainer(script, max_epochs=3).fit(module, datamodule=curriculum)
    except ConfigurationError as error:
        return str(error)
    return module.weight.item()


@pytest.mark.parametrize("base_class", [lightning.LightningDataModule, lightning.Callback])
def test_module_may_read_saved_state_through_an_attribute(tmp_path, base_class):
    job = ScriptJob(tmp_path, read_saved_level)
    assert job.run_groups(kill_steps=(4, 5, 8, 10), base_class=base_class) == [4 * (1 + 2 + 3)]


@mark_known_issue("no attribute has the entry's name")
def test_module_may_read_a_renamed_entry_through_an_attribute(tmp_path):
    job = ScriptJob(tmp_path, read_saved_level)
    (result,) = job.run_groups(base_class=lightning.LightningDataModule, key="saved_level")
    check_promise("has changed model.curriculum" not in str(result), result)
    assert result == 4 * (1 + 2 + 3)


@pytest.mark.parametrize("base_class", [lightning.LightningDataModule, lightning.Callback])
def test_unsaved_attribute_beside_the_saved_state_is_refused(tmp_path, base_class):
    job = ScriptJob(tmp_path, read_saved_level)
    (result,) = job.run_groups(kill_steps=(5,), base_class=base_class, name="unsaved_level")
    assert "has changed model.curriculum" in result
