"""What a step's hook assigns to the collator reaches the batches of the next step, and no other."""

from functools import partial
from types import SimpleNamespace

import lightning
import pytest
import torch
import transformers
from frameworks import test_lightning_scripts, test_trainer_scripts
from frameworks.script_job import ScriptJob
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from torch.utils.data import DataLoader

from epochfence.accelerate import Accelerator
from epochfence.frameworks.loader_attributes import LoaderAttributes
from epochfence.lightning import EpochfenceStrategy

STEP_COUNT = 4
SAMPLES = [{"labels": 0.0}] * 16


class Collator:
    length = 0

    def __call__(self, _):
        return {"labels": torch.tensor([float(self.length)])}


def train_accelerate(collator, collate_fn, lengths, script):
    accelerator, model = Accelerator(cpu=True), torch.nn.Linear(1, 1)
    loader = DataLoader(SAMPLES, collate_fn=collate_fn)
    _, optimizer, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters()), loader)
    for _ in accelerator.iter_epochs(1, max_steps=STEP_COUNT):
        for batch in loader:
            collator.length = accelerator.completed_steps + 1
            lengths.add((accelerator.completed_steps, batch["labels"].item()))
            accelerator.backward(model.weight.sum())
            optimizer.step()
            optimizer.zero_grad()


def train_lightning(collator, collate_fn, lengths, script):
    module = test_lightning_scripts.Module()
    module.observe_batch = lambda batch: lengths.add((module.global_step, batch["labels"].item()))
    module.on_train_batch_start = lambda *_: setattr(collator, "length", module.global_step + 1)
    trainer = lightning.Trainer(strategy=EpochfenceStrategy(), max_steps=STEP_COUNT, logger=False)
    trainer.fit(module, DataLoader(SAMPLES, collate_fn=collate_fn))


def train_transformers(collator, collate_fn, lengths, script):
    class Curriculum(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            collator.length = state.global_step + 1

    def record_length(module, arguments, keywords):
        if module.training:
            lengths.add((trainer.state.global_step, keywords["labels"].item()))

    model = test_trainer_scripts.Model()
    model.register_forward_pre_hook(record_length, with_kwargs=True)
    trainer = test_trainer_scripts.create_trainer(script, model, SAMPLES, max_steps=STEP_COUNT)
    trainer.data_collator = collate_fn
    trainer.add_callback(Curriculum())
    trainer.train()


def list_lengths(script, framework, has_closure=False):
    lengths, collator = set(), Collator()
    collate_fn = (lambda samples: collator(samples)) if has_closure else collator
    globals()[f"train_{framework}"](collator, collate_fn, lengths, script)
    return sorted(lengths)


@pytest.mark.parametrize("framework", ["accelerate", "lightning", "transformers"])
def test_all_batches_of_a_list_have_the_length_of_the_previous_hook(tmp_path, framework):
    job = ScriptJob(tmp_path, list_lengths, batches_per_step=3)
    assert job.run_groups(framework=framework) == [[[index, index] for index in range(STEP_COUNT)]]


def test_nested_assignments_are_reverted_only_for_the_loads_of_their_step():
    crop, options = SimpleNamespace(size=(1, 1)), {"length": 1}
    collator = SimpleNamespace(transforms=[crop], load_count=0)
    attributes = LoaderAttributes(partial(print, collator, options=options), SAMPLES)
    for index in range(3):
        with attributes.use_initial_values(is_first_batch=not index):
            assert (crop.size, options["length"], collator.load_count) == ((1, 1), 1, index)
            collator.load_count += 1
        assert not index or (crop.size, options["length"]) == ((2, 2), 2)
        crop.size, options["length"] = (2, 2), 2
    with attributes.use_initial_values(is_first_batch=True):
        assert (crop.size, options["length"]) == ((2, 2), 2)


@pytest.mark.parametrize("assignment", [{"file": object()}, {"_offset": 1}])
def test_object_with_a_new_resource_or_private_value_keeps_all_assignments(assignment):
    reader = SimpleNamespace(shard_index=0, file=object(), _offset=0)
    attributes = LoaderAttributes(reader, SAMPLES)
    with attributes.use_initial_values(is_first_batch=True):
        pass
    vars(reader).update(assignment, shard_index=1)
    expected = dict(vars(reader))
    with attributes.use_initial_values(is_first_batch=False):
        assert vars(reader) == expected


class ShardCache:
    """Holds one shard of 16 samples, which it replaces in place."""

    def __init__(self, rows):
        self.rows, self.shard_index = rows, 0

    def __len__(self):
        return 16

    def __getitem__(self, index):
        if index // 16 != self.shard_index:
            self.shard_index = index // 16
            for offset in range(16):
                self.rows[offset] = 16 * self.shard_index + offset
        return int(self.rows[index % 16])

    def collate_samples(self, samples):
        return torch.tensor(samples)


def list_trained_samples(script):
    accelerator, model, samples = Accelerator(cpu=True), torch.nn.Linear(1, 1), set()
    dataset = ShardCache([*range(16)])
    loader = DataLoader(dataset, collate_fn=dataset.collate_samples)
    _, optimizer, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters()), loader)
    for _ in accelerator.iter_epochs(1):
        for batch in loader:
            samples.add(batch.item())
            assert dataset[20] == 20
            accelerator.backward(model.weight.sum())
            optimizer.step()
            optimizer.zero_grad()
    return sorted(samples)


def test_step_that_reads_the_dataset_changes_no_later_sample(tmp_path):
    job = ScriptJob(tmp_path, list_trained_samples, batches_per_step=4)
    assert job.run_groups() == [[*range(16)]]


@pytest.mark.parametrize(("rows", "first_index"), [(torch.arange(16), 0), ([*range(16)], 32)])
def test_collator_with_a_cache_is_not_reverted(rows, first_index):
    cache = ShardCache(rows)
    attributes = LoaderAttributes(cache.__getitem__, SAMPLES)
    with attributes.use_initial_values(is_first_batch=True):
        assert cache[first_index] == first_index
    assert cache[20] == 20
    with attributes.use_initial_values(is_first_batch=False):
        assert cache[first_index] == first_index


@mark_known_issue("only the attributes of the collator are reverted")
def test_all_batches_of_a_list_have_the_same_value_of_a_closure(tmp_path):
    job = ScriptJob(tmp_path, list_lengths, batches_per_step=3)
    (lengths,) = job.run_groups(framework="accelerate", has_closure=True)
    check_promise(len(lengths) == STEP_COUNT, lengths)


@parametrize_trigger("owner", "collator", "dataset", "a dataset may hold a cache of its samples")
def test_assignment_of_a_hook_reaches_no_later_load_of_its_step(owner):
    objects = {name: SimpleNamespace(length=1) for name in ("collator", "dataset")}
    attributes = LoaderAttributes(objects["collator"], objects["dataset"])
    with attributes.use_initial_values(is_first_batch=True):
        pass
    objects[owner].length = 2
    with attributes.use_initial_values(is_first_batch=False):
        length = objects[owner].length
    check_promise(length == 1, length)
