"""Samplers, streams, DataLoaders and token files give each sample once, in any order of loads."""

import multiprocessing
import random

import datasets
import numpy as np
import pytest
import torch
from torch.utils import data
from torch_adapter.test_loader import create_loader

from epochfence import ConfigurationError
from epochfence.torch import TokenDataset
from epochfence.torch.data.loader_inputs import LoaderInputs

SAMPLES = range(600)


class ShuffledStream(data.IterableDataset):
    """Draws while it is read, and divides its samples among the workers."""

    def __iter__(self):
        worker = data.get_worker_info()
        remaining = list(SAMPLES[worker.id :: worker.num_workers] if worker else SAMPLES)
        while remaining:
            yield remaining.pop(random.randrange(len(remaining)))


class PrivatelySeededSampler:
    generator = random.Random(0)

    def __iter__(self):
        return iter(self.generator.sample(SAMPLES, len(SAMPLES)))


class UnevenBatchSampler:
    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        for row in np.random.default_rng(self.epoch).permutation(SAMPLES).reshape(-1, 6).tolist():
            yield from (row[:2], row[2:])


def collate_ids(rows):
    return torch.tensor([row["id"] for row in rows])


def create_table():
    return datasets.Dataset.from_dict({"id": SAMPLES})


LOADERS = {
    "sampler": lambda: create_loader(SAMPLES, 3, sampler=data.SubsetRandomSampler(SAMPLES)),
    "generator": lambda: create_loader(
        data.DataLoader(
            SAMPLES, 3, sampler=data.SubsetRandomSampler(SAMPLES, torch.Generator()), num_workers=2
        )
    ),
    "batch_sampler": lambda: create_loader(
        data.DataLoader(SAMPLES, batch_sampler=UnevenBatchSampler())
    ),
    "data_loader": lambda: create_loader(data.DataLoader(SAMPLES, 3, shuffle=True)),
    "distributed": lambda: create_loader(
        data.DataLoader(SAMPLES, 3, sampler=data.DistributedSampler(SAMPLES, 4, 1))
    ),
    "stream": lambda: create_loader(ShuffledStream(), 3),
    "stream_with_workers": lambda: create_loader(
        data.DataLoader(ShuffledStream(), 3, num_workers=2)
    ),
    "datasets": lambda: create_loader(create_table(), 3, collate_fn=collate_ids),
    "datasets_stream": lambda: create_loader(
        create_table().to_iterable_dataset(4).shuffle(seed=0, buffer_size=50),
        3,
        collate_fn=collate_ids,
    ),
}


@pytest.mark.parametrize("name", LOADERS)
def test_each_pass_has_every_sample_once_and_a_batch_depends_on_its_index_alone(name):
    first, second = LOADERS[name](), LOADERS[name]()
    batches = [first.load_batch(index).tolist() for index in range(400)]
    passes = np.concatenate(batches).reshape(2, -1)
    assert (np.sort(passes) == SAMPLES).all() and (passes[0] != passes[1]).any()
    for index in (250, 258, 253, 253, 399, 7, 201, 0):
        assert second.load_batch(index, [index + 8]).tolist() == batches[index]
    first.close()
    second.close()


class WorkerSeededStream(data.IterableDataset):
    def __iter__(self):
        seed = getattr(data.get_worker_info(), "seed", 0)
        return iter(random.Random(seed).sample(SAMPLES, len(SAMPLES)))


@pytest.mark.parametrize("is_table", [False, True])
def test_order_of_a_stream_does_not_depend_on_its_worker(is_table):
    table = create_table().to_iterable_dataset(4).shuffle(seed=0, buffer_size=50)
    stream, collate = (table, collate_ids) if is_table else (WorkerSeededStream(), None)
    first, second = (create_loader(stream, 8, collate_fn=collate, num_workers=n) for n in (0, 1))
    assert first.load_batch(100).equal(second.load_batch(100))
    second.close()


def negate_indexes(_):
    data.get_worker_info().dataset.indices = [-1, -2]


@pytest.mark.parametrize("context", ["fork", "spawn"])
def test_worker_init_fn_gets_the_dataset_of_the_program(context):
    options = {"worker_init_fn": negate_indexes, "multiprocessing_context": context}
    loader = create_loader(data.Subset(SAMPLES, [1, 2]), 2, shuffle=False, num_workers=1, **options)
    assert loader.load_batch(0).tolist() == [599, 598]
    loader.close()


def test_micro_batches_are_consecutive():
    loader = create_loader(data.DataLoader(SAMPLES, 2), micro_batch_count=3)
    assert [batch.tolist() for batch in loader.load_batch(1)] == [[6, 7], [8, 9], [10, 11]]


def test_samples_of_an_unbatched_data_loader_are_batches():
    loader = create_loader(data.DataLoader(np.arange(12).reshape(4, 3), batch_size=None))
    assert loader.load_batch(5).tolist() == [3, 4, 5]


@pytest.mark.parametrize(
    ("dataset", "options", "message"),
    [
        (SAMPLES, {"sampler": PrivatelySeededSampler()}, "two iterations of the Privately"),
        (iter(SAMPLES), {}, "can be iterated again"),
        (ShuffledStream(), {"shuffle": True}, "exclude each other"),
        (SAMPLES, {"sampler": data.DistributedSampler(SAMPLES, 4, 1)}, "num_replicas=4"),
        (SAMPLES, {"sampler": []}, "is empty"),
        (SAMPLES, {"micro_batch_count": 0}, "micro_batch_count=0"),
    ],
)
def test_source_that_would_repeat_or_skip_samples_is_refused(dataset, options, message):
    with pytest.raises(ConfigurationError, match=message):
        create_loader(dataset, 3, **options).load_batch(0)


def test_token_files_form_one_text(tmp_path):
    tokens = np.arange(60_000, 60_103)
    (tmp_path / "0.bin").write_bytes(b"head" + tokens[:7].astype(np.uint16).tobytes())
    (tmp_path / "1.bin").write_bytes(b"head")
    np.save(tmp_path / "2.npy", tokens[7:].astype(">i4").reshape(8, 12))
    dataset = TokenDataset(sorted(tmp_path.iterdir(), reverse=True), 5, header_bytes=4)
    inputs, targets = create_loader(dataset, len(dataset), shuffle=False).load_batch(0)
    assert inputs.flatten().tolist() == tokens[:100].tolist()
    assert targets.equal(inputs + 1) and inputs.dtype == torch.int64


@pytest.mark.parametrize(("name", "content"), [("a.bin", b"odd"), ("a.npy", b"text"), ("", None)])
def test_invalid_token_file_is_named(tmp_path, name, content):
    if content:
        (tmp_path / name).write_bytes(content)
    with pytest.raises(ConfigurationError, match=f"token file {tmp_path / name}"):
        TokenDataset(tmp_path / name, 1)


class ScaledSamples:
    scale = 1

    def __len__(self):
        return 100

    def __getitem__(self, index):
        return self.scale


class CountedStream(data.IterableDataset):
    def __init__(self):
        self.item_count = multiprocessing.Value("i", 0)

    def __iter__(self):
        for sample in SAMPLES:
            self.item_count.value += 1
            yield sample


@pytest.mark.parametrize(("persistent_workers", "expected"), [(False, 2), (True, 1)])
def test_workers_see_a_changed_dataset_as_in_a_data_loader(persistent_workers, expected):
    dataset = ScaledSamples()
    loader = create_loader(dataset, num_workers=1, persistent_workers=persistent_workers)
    assert loader.load_batch(0, [1, 2]) == 1
    dataset.scale = 2
    loader.begin_iteration()
    assert loader.load_batch(1) == expected
    loader.close()


def test_new_worker_of_a_stream_reads_no_finished_pass_again():
    stream = CountedStream()
    loader = create_loader(stream, num_workers=1)
    assert loader.load_batch(10 * len(SAMPLES) + 100) == 100
    loader.begin_iteration()
    stream.item_count.value = 0
    assert loader.load_batch(10 * len(SAMPLES) + 101) == 101
    assert stream.item_count.value == 102
    loader.close()


def test_data_loader_with_its_own_iteration_is_refused():
    class ScalingLoader(data.DataLoader):
        def __iter__(self):
            return (2 * batch for batch in super().__iter__())

    with pytest.raises(ConfigurationError, match=r"overrides DataLoader.__iter__.*collate_fn"):
        create_loader(ScalingLoader(SAMPLES))


class RefillingStream(data.IterableDataset):
    def __iter__(self):
        buffer = torch.zeros(1000)
        for sample in SAMPLES:
            yield {"value": buffer[:1].fill_(sample)}


def test_items_of_a_reused_buffer_are_copied_when_read_and_without_their_storage():
    loader = create_loader(RefillingStream(), None)
    values = [loader.load_batch(index)["value"] for index in (9, 4)]
    assert [value.item() for value in values] == [9, 4]
    assert values[0].untyped_storage().nbytes() == 4


def test_batch_sampler_as_sampler_indexes_the_dataset_with_lists():
    dataset = data.Subset(data.TensorDataset(torch.arange(12)), range(2, 10))
    source = data.DataLoader(dataset, None, sampler=data.BatchSampler(range(8), 4, False))
    assert create_loader(source).load_batch(1)[0].tolist() == list(source)[1][0].tolist()


def test_token_file_with_appended_arrays_is_refused(tmp_path):
    with (tmp_path / "tokens.npy").open("wb") as file:
        for _ in range(2):
            np.save(file, np.arange(100, dtype=np.uint16))
    with pytest.raises(ConfigurationError, match="one concatenated array"):
        TokenDataset(tmp_path / "tokens.npy", 8)


def test_next_loader_must_keep_the_samples_per_step():
    inputs = LoaderInputs(lambda **_: None, [])
    inputs.record_iteration(create_loader(SAMPLES, 2, micro_batch_count=4))
    with pytest.raises(ConfigurationError, match="micro_batch_count=4, but the previous"):
        inputs.record_iteration(create_loader(SAMPLES, 2, micro_batch_count=2))
