"""A sampler or stream that differs between groups or runs is refused before it is trained on."""

import multiprocessing
import sys
import threading
from itertools import count

import numpy as np
import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from torch.utils.data import IterableDataset
from torch_adapter.test_loader import create_loader
from torch_adapter.test_replica import cluster as cluster

from epochfence import ConfigurationError
from epochfence.protocol.records import Schedule
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica
from epochfence.torch.data.batch_digests import BATCH_DIGESTS_KEY

PROGRAM = """
import os, sys, torch
from epochfence.torch import Replica

order = list(range(100))
if os.environ["EPOCHFENCE_GROUP"] == "0":
    del order[40]
model = torch.nn.Linear(1, 1)
with Replica(model, torch.optim.SGD(model.parameters())) as replica:
    loader = replica.create_loader(range(100), sampler=order, num_workers=2)
    for _ in replica.iter_batches(loader, 30):
        replica.submit_gradients()
"""


def test_step_of_groups_with_different_samplers_is_not_saved(tmp_path):
    with Cluster(tmp_path, group_count=2, command=[sys.executable, "-c", PROGRAM]) as job:
        job.start_all()
        members, message = [*job.get_members(0), *job.get_members(1)], "batch 40 for two groups"
        job.wait_until(lambda _: any(message in each.read_log() for each in members), timeout=180)
        assert job.wait_until(lambda _: True).saved_step == 20


def test_member_that_has_read_no_batch_refuses_the_update_too():
    """If one member applied it, the next epoch would adopt it."""

    def collect_records(items, batch_index):
        loader = create_loader(range(100), sampler=[*range(16), *items])
        loader._verifier.begin_step(batch_index, "")
        loader.load_batch(batch_index)
        return loader._verifier.collect_records(Schedule(contributors=(0, 1), next_index=16), 1)

    records = np.sort([collect_records([16, 17], 16), collect_records([17, 16], 17)], axis=0)[-1]
    spare = create_replica(quorum="127.0.0.1:1", group=2)
    with pytest.raises(ConfigurationError, match="batch 16 for two groups"):
        spare._apply_update(None, {BATCH_DIGESTS_KEY: records}, 1)


class Stream(IterableDataset):
    def __init__(self, missing_item=None):
        self.missing_item, self.scale, self.read_count = missing_item, 1, 0

    def __iter__(self):
        for item in count():
            self.read_count += 1
            if item != self.missing_item:
                yield item * self.scale


class MutableStream(Stream):
    is_mutable = True


def create_replica(**settings):
    model = torch.nn.Linear(1, 1)
    return Replica(model, torch.optim.SGD(model.parameters()), stage="training", **settings)


def train_stages(stream, *final_steps, factor=-1, **settings):
    items = []
    with create_replica(**settings) as replica:
        loader = replica.create_loader(stream, 10)
        for final_step in final_steps:
            for step, batch in replica.iter_batches(loader, final_step):
                replica.submit_gradients()
                items += [] if step.is_warmup else batch.tolist()
            stream.scale *= factor
    return items


def test_resume_on_a_stream_with_a_missing_item_needs_an_override(cluster):
    assert train_stages(Stream(), 3) + train_stages(Stream(), 4) == list(range(40))
    with pytest.raises(ConfigurationError, match="batch 3 for group 0 and the last saved step"):
        train_stages(Stream(missing_item=20), 5)
    assert train_stages(Stream(20), 5, override_inputs="sample_order") == list(range(41, 51))
    assert train_stages(Stream(20), 6) == list(range(51, 61))


@pytest.mark.parametrize("first_run", [(2,), (2, 3)])
def test_stream_may_change_between_two_loops(cluster, first_run):
    items = train_stages(Stream(), *first_run) + train_stages(MutableStream(), 2, 4)
    assert items == [*range(20), *range(-20, -40, -1)]


def test_resume_between_two_loops_compares_a_stream_that_the_program_leaves_unchanged(cluster):
    train_stages(Stream(), 3)
    with pytest.raises(ConfigurationError, match="batch 2 for group 0 and the last saved step"):
        train_stages(Stream(missing_item=20), 1, 3, 4, factor=1)
    assert train_stages(Stream(), 1, 3, 4, factor=1) == list(range(30, 40))


def test_stream_may_return_to_its_initial_configuration(cluster):
    train_stages(Stream(), 2, 3)
    assert train_stages(MutableStream(), 2, 3, 4) == list(range(30, 40))


def test_stream_that_cannot_be_serialized_may_change_between_two_loops(cluster):
    train_stages(Stream(), 2)
    stream = MutableStream()
    stream.lock = threading.Lock()
    assert train_stages(stream, 2, 3) == list(range(-20, -30, -1))


def test_resume_between_two_loops_on_a_stream_with_a_missing_item_is_refused(cluster):
    train_stages(Stream(), 3)
    with pytest.raises(ConfigurationError, match="is_mutable = True"):
        train_stages(Stream(missing_item=20), 3, 4)


class CountingSampler:
    def __init__(self):
        self.read_count = multiprocessing.Value("i", 0)

    def __iter__(self):
        for index in count():
            with self.read_count.get_lock():
                self.read_count.value += 1
            yield index


def test_first_load_makes_every_worker_read_up_to_its_batch():
    loader = create_loader(range(1000), sampler=(sampler := CountingSampler()), num_workers=3)
    sampler.read_count.value = 0
    assert (loader.load_batch(499), sampler.read_count.value) == (499, 3 * 500)
    loader.close()


def test_sampler_with_replacement_may_change_its_weights(cluster):
    for final_step in (2, 4):
        sampler = torch.utils.data.WeightedRandomSampler(torch.ones(8), 100)
        with create_replica() as replica:
            loader = replica.create_loader(range(8), sampler=sampler)
            sampler.weights = torch.eye(8)[final_step]
            for _, batch in replica.iter_batches(loader, final_step):
                assert batch == final_step
                replica.submit_gradients()


@mark_known_issue("a stream without a cursor can only be read from its start")
def test_resume_reads_no_earlier_pass_of_the_stream(cluster):
    assert train_stages(Stream(), 20) == list(range(200))
    stream = Stream()
    assert train_stages(stream, 21) == list(range(200, 210))
    check_promise(stream.read_count < 200, stream.read_count)
