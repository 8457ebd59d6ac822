"""A batch depends on its index alone, whatever the forecast and the worker count."""

import multiprocessing
import random

import numpy as np
import pytest
import torch

from epochfence import ConfigurationError, Step
from epochfence.torch import Replica


class AugmentedDataset:
    def __init__(self, size=1000, failing_index=None):
        self.size, self.failing_index = size, failing_index
        self.load_count = multiprocessing.Value("i", 0)

    def __len__(self):
        return self.size

    def __getitem__(self, index):
        if index == self.failing_index:
            raise OSError(f"cannot read sample {index}")
        with self.load_count.get_lock():
            self.load_count.value += 1
        return torch.tensor([index, random.random(), np.random.rand(), torch.rand(())])


def create_loader(dataset, batch_size=1, seed=0, **options):
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    replica = Replica(model, optimizer, seed=seed, quorum="127.0.0.1:1", group=0)
    return replica.create_loader(dataset, batch_size, **options)


@pytest.mark.parametrize("size", [1, 2, 3, 5, 64, 65, 1000])
def test_every_pass_is_a_permutation(size):
    loader = create_loader(range(size), 7)
    stream = [index for batch in range(size) for index in loader.get_sample_indexes(batch)]
    passes = np.reshape(stream, (7, size))
    assert (np.sort(passes) == np.arange(size)).all()
    if size >= 64:
        assert len({tuple(order) for order in passes}) == 7
        assert abs(np.corrcoef(stream[:-1], stream[1:])[0, 1]) < 0.2


def test_seed_shuffle_and_first_batch_index():
    dataset = range(10**15)
    expected = create_loader(dataset, 4).get_sample_indexes(12)
    assert create_loader(dataset, 4, seed=1).get_sample_indexes(12) != expected
    assert create_loader(dataset, 4, shuffle=False).get_sample_indexes(2) == [8, 9, 10, 11]
    resumed = create_loader(dataset, 4, first_batch_index=10)
    assert resumed.get_sample_indexes(2) == expected
    assert resumed.count_consumed_samples(Step(2, 3, False, 3, 3)) == 13 * 4


def test_wrong_forecasts_do_not_change_batches():
    generator, dataset = random.Random(0), AugmentedDataset()
    direct, prefetching = create_loader(dataset, 3), create_loader(dataset, 3, num_workers=2)
    for _ in range(100):
        batch_index, *forecast = generator.sample(range(8), generator.randint(1, 5))
        batch = prefetching.load_batch(batch_index, forecast)
        assert torch.equal(batch, direct.load_batch(batch_index))
        assert batch[:, 0].tolist() == direct.get_sample_indexes(batch_index)
        batch.zero_()  # A repeated step gets the original values again.
    prefetching.close()
    assert not multiprocessing.active_children()


def test_correct_forecast_is_prefetched_and_loaded_once():
    dataset = AugmentedDataset()
    loader = create_loader(dataset, 1, num_workers=2)
    batch_indexes = list(range(0, 60, 3))
    for position, batch_index in enumerate(batch_indexes):
        forecast = batch_indexes[position + 1 :][: loader.prefetch_count]
        loader.load_batch(batch_index, forecast)
        assert [index for index in loader._sampler.requested if index is not None] == forecast
    loader.close()
    assert dataset.load_count.value == len(batch_indexes)


def test_loader_continues_after_a_worker_error():
    loader = create_loader(AugmentedDataset(failing_index=1), 1, shuffle=False, num_workers=2)
    loader.load_batch(0, [1, 2])
    with pytest.raises(OSError, match="cannot read sample 1"):
        loader.load_batch(1, [2, 3])
    assert loader.load_batch(2)[0, 0] == 2
    loader.close()


@pytest.mark.parametrize(
    ("dataset", "options", "message"),
    [
        (iter([1]), {}, "a map-style dataset"),
        ([], {}, r"len\(dataset\)=0"),
        ([1], {"drop_last": True}, "does not take drop_last="),
    ],
)
def test_invalid_arguments_are_refused(dataset, options, message):
    with pytest.raises(ConfigurationError, match=message):
        create_loader(dataset, 1, **options)


def test_sample_count_of_a_batch_sampler_is_refused():
    loader = create_loader(range(3), batch_sampler=[[0, 1], [2]])
    with pytest.raises(ConfigurationError, match="batch_sampler"):
        loader.count_consumed_samples(Step(3, 2, False, 1, 2))
