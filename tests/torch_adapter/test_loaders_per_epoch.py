"""Loops that call `iter_batches` once per epoch."""

import multiprocessing
from contextlib import nullcontext

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, WeightedRandomSampler
from torch_adapter.test_replica import cluster as cluster
from torch_adapter.test_stream_verification import Stream, create_replica

from epochfence import ConfigurationError

pytestmark = pytest.mark.usefixtures("cluster")


def train_epoch(replica, loader, final_step):
    samples = {}  # A step may be yielded again, and only its last computation is saved.
    for step, batch in replica.iter_batches(loader, final_step):
        if not step.is_warmup:
            samples[step.index] = batch.tolist()
        replica.submit_gradients()
    return sorted(sample for batch in samples.values() for sample in batch)


@pytest.mark.parametrize("length", [2, 8])
def test_dataset_with_a_new_length_needs_a_new_loader(length):
    dataset = list(range(4))
    with create_replica() as replica:
        loader = replica.create_loader(dataset, 2)
        train_epoch(replica, loader, 4)
        dataset[:] = range(length)
        with pytest.raises(ConfigurationError, match=rf"len\(dataset\) is {length}, but was 4"):
            train_epoch(replica, loader, 5)
        assert train_epoch(replica, replica.create_loader(dataset, 2), 4 + length // 2) == dataset


def train_two_datasets(dataset, override_inputs=None, **options):
    with create_replica(override_inputs=override_inputs) as replica:
        train_epoch(replica, replica.create_loader(range(30), 2), 10)
        return train_epoch(replica, replica.create_loader(dataset, 2, **options), 30)


def test_second_dataset_is_refused_with_the_offset_that_gives_each_sample():
    for _ in range(2):
        with pytest.raises(ConfigurationError, match=r"step 11 .* first_batch_index=10 "):
            train_two_datasets(range(40))
    samples = train_two_datasets(range(40), "loader_2.first_batch_index", first_batch_index=10)
    assert samples == list(range(40))


@pytest.mark.parametrize("is_stream", [False, True])
def test_second_dataset_may_start_inside_a_pass_if_that_is_declared(is_stream):
    dataset, length = (ListStream(), 100) if is_stream else (list(range(30)), 30)
    with pytest.raises(ConfigurationError, match="allow_partial_pass=True"):
        train_two_datasets(dataset, shuffle=False)
    samples = train_two_datasets(dataset, shuffle=False, allow_partial_pass=True)
    assert samples == sorted(index % length for index in range(20, 60))


class ListStream(IterableDataset):
    items = range(100)

    def __iter__(self):
        return iter(self.items)


@pytest.mark.parametrize("worker_count", [0, 1])
def test_next_loop_reads_the_items_that_were_assigned_to_a_stream(worker_count):
    stream = ListStream()
    with create_replica() as replica:
        loader = replica.create_loader(stream, num_workers=worker_count)
        train_epoch(replica, loader, 2)
        stream.items = range(100, 200)
        samples = train_epoch(replica, loader, 4)
    assert samples == [102, 103]


def test_stream_that_is_declared_constant_is_read_once():
    stream = Stream()
    stream.is_mutable = False
    with create_replica() as replica:
        loader, stream.read_count = replica.create_loader(stream), 0
        assert [train_epoch(replica, loader, step) for step in (1, 2, 3)] == [[0], [1], [2]]
    assert stream.read_count == 3


@pytest.mark.parametrize(
    "options", [{}, {"num_workers": 1}, {"num_workers": 1, "persistent_workers": True}]
)
def test_each_epoch_draws_with_the_current_weights(options):
    sampler = WeightedRandomSampler(torch.eye(3)[0], 3)
    with create_replica() as replica:
        loader = replica.create_loader(range(3), 2, sampler=sampler, **options)
        for epoch in range(3):
            sampler.weights = torch.eye(3)[epoch]
            assert train_epoch(replica, loader, 2 * (epoch + 1)) == [epoch] * 4


def test_sampler_without_workers_may_grow_between_two_passes():
    indexes, final_step = [0, 1], 0
    with create_replica() as replica:
        loader = replica.create_loader(range(9), sampler=indexes)
        for length in (2, 5, 5, 3):
            indexes[:] = range(final_step % 3, final_step % 3 + length)
            final_step += length
            assert train_epoch(replica, loader, final_step) == indexes


def test_dataset_of_a_sampler_may_grow():
    dataset = [0]
    with create_replica() as replica:
        loader = replica.create_loader(dataset, sampler=range(2))
        assert train_epoch(replica, loader, 1) == [0]
        dataset.append(1)
        assert train_epoch(replica, loader, 2) == [1]


def test_workers_of_earlier_epochs_stop():
    other_children = set(multiprocessing.active_children())
    data_loader = DataLoader(range(2), num_workers=2)
    with create_replica() as replica:
        for final_step in (2, 4, 6):
            assert train_epoch(replica, data_loader, final_step) == [0, 1]
            assert len(set(multiprocessing.active_children()) - other_children) <= 2
    assert set(multiprocessing.active_children()) <= other_children


def test_set_epoch_keeps_persistent_workers():
    class EpochSampler(list):
        def set_epoch(self, epoch):
            self.epoch = epoch

    dataset, sampler = [0], EpochSampler([0])
    with create_replica() as replica:
        options = {"sampler": sampler, "num_workers": 1, "persistent_workers": True}
        loader = replica.create_loader(dataset, **options)
        for epoch in range(3):
            sampler.set_epoch(epoch)
            dataset[0] = epoch
            assert train_epoch(replica, loader, epoch + 1) == [0]


def test_resume_accepts_a_file_that_the_program_rewrites_for_each_epoch(tmp_path):
    class FileStream(IterableDataset):
        is_mutable = True

        def __iter__(self):
            return iter(path.read_bytes())

    def train_epochs(epoch_count):
        path.write_bytes(bytes([0, 0]))
        with create_replica() as replica:
            loader = replica.create_loader(FileStream())
            for epoch in range(epoch_count):
                path.write_bytes(bytes([epoch, epoch]))
                samples = train_epoch(replica, loader, 2 * (epoch + 1))
        return samples

    path = tmp_path / "stream"
    assert (train_epochs(2), train_epochs(3)) == ([1, 1], [2, 2])


@pytest.mark.parametrize("changed_index", [0, 17])
def test_persistent_workers_get_a_changed_sampler(changed_index):
    indexes = [0] * 18
    with create_replica() as replica:
        options = {"sampler": indexes, "num_workers": 1, "persistent_workers": True}
        loader = replica.create_loader(range(2), 18, **options)
        train_epoch(replica, loader, 1)
        indexes[changed_index] = 1
        assert 1 in train_epoch(replica, loader, 2)


def test_persistent_workers_leave_the_programs_epoch_and_generator():
    class EpochSampler(list):
        generator = torch.Generator()

        def set_epoch(self, epoch):
            self.current_epoch = epoch

    sampler, draws = EpochSampler([0]), set()
    with create_replica() as replica:
        loader = replica.create_loader([0], sampler=sampler, num_workers=1, persistent_workers=True)
        for epoch in range(3):
            sampler.set_epoch(epoch)
            train_epoch(replica, loader, epoch + 1)
            assert sampler.current_epoch == epoch
            draws.add(torch.rand((), generator=sampler.generator).item())
    assert len(draws) == 3


class ForwardingSampler(list):
    def __init__(self, inner):
        super().__init__([0])
        self.parts = {"inner": inner}

    def set_epoch(self, epoch):
        self.parts["inner"].set_epoch(epoch)


def test_persistent_workers_leave_the_epoch_of_a_wrapped_sampler():
    dataset, inner = [0], DistributedSampler([0], 1, 0)
    with create_replica() as replica:
        options = {"num_workers": 1, "persistent_workers": True}
        loader = replica.create_loader(dataset, sampler=ForwardingSampler(inner), **options)
        for epoch in range(3):
            loader.source.set_epoch(epoch)
            dataset[0] = epoch  # Only a new worker would see this.
            assert train_epoch(replica, loader, epoch + 1) == [0]
            assert inner.epoch == epoch


@pytest.mark.parametrize("is_mutable", [None, False])
def test_epoch_that_a_copy_shares_needs_a_declaration(is_mutable):
    class ClosureSampler(list):
        def set_epoch(self, epoch):
            inner.set_epoch(epoch)

    sampler, inner = ClosureSampler([0]), DistributedSampler([0], 1, 0)
    sampler.is_mutable = is_mutable
    refusal = pytest.raises(ConfigurationError, match="is_mutable = False if only its epoch")
    with create_replica() as replica, refusal if is_mutable is None else nullcontext():
        loader = replica.create_loader([0], sampler=sampler, num_workers=1, persistent_workers=True)
        sampler.set_epoch(1)
        assert (train_epoch(replica, loader, 1), inner.epoch) == ([0], 1)


def test_second_dataset_is_refused_if_skipped_batches_misalign_its_pass(monkeypatch):
    monkeypatch.setenv("EPOCHFENCE_BATCH_POSITION", "0/2-6")
    with pytest.raises(ConfigurationError, match=r"at its batch 15, .* first_batch_index=5 "):
        train_two_datasets(range(20))
    samples = train_two_datasets(range(20), "loader_2.first_batch_index", first_batch_index=5)
    assert samples == sorted(2 * [*range(20)])
