"""A loader copies, reads again and waits only where a batch depends on it."""

import os
import sys
from dataclasses import dataclass

import pytest
import torch
from torch.utils import data
from torch_adapter.test_loader import create_loader
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence.member import runtime
from epochfence.torch import Replica
from epochfence.torch.data.sequential_source import SequentialSource

GLOBAL_SCALE = 1


@dataclass
class Sample:
    inputs: torch.Tensor
    corpus: torch.Tensor


def test_items_retain_no_storage_of_a_view_and_share_an_unchanged_field():
    corpus = torch.arange(1000)
    samples = [Sample(corpus[index : index + 1], corpus) for index in range(50)]
    items = SequentialSource(samples, 0, 50, 1, is_stream=True).read_part(0)
    corpus.zero_()
    assert [(item.inputs, item.corpus[7]) for item in items] == [(i, 7) for i in range(50)]
    assert {item.inputs.untyped_storage().nbytes() for item in items} == {8}
    assert len({item.corpus.data_ptr() for item in items}) <= 2


def test_refilled_field_is_copied_after_each_change():
    class RefillingStream(data.IterableDataset):
        def __iter__(self):
            buffer = torch.zeros(1)
            for index in range(30):
                buffer.numpy()[0] = index // 3
                yield {"value": buffer}

    batch = create_loader(RefillingStream(), 30).load_batch(0)
    assert batch["value"].flatten().tolist() == [index // 3 for index in range(30)]


def test_sampler_keys_keep_their_identity():
    dataset = {object(): index for index in range(4)}
    assert create_loader(dataset, 4, sampler=list(dataset)).load_batch(0).tolist() == [0, 1, 2, 3]


class ScaledStream(data.IterableDataset):
    scale = 1

    def __iter__(self):
        while True:
            yield self.scale * GLOBAL_SCALE, os.getpid()


@pytest.mark.parametrize("owner", ["instance", "class", "module", "closure"])
def test_worker_of_a_stream_restarts_only_after_a_change(owner, monkeypatch):
    stream, factor = ScaledStream(), torch.ones(())
    loader = create_loader(
        stream, None, num_workers=1, collate_fn=lambda item: (item[0] * factor.item(), item[1])
    )
    first_batch = loader.load_batch(0, [1, 2])
    loader.begin_iteration()
    assert loader.load_batch(1, [2, 3]) == first_batch
    loader.begin_iteration()
    if owner == "closure":
        factor.fill_(2)
    elif owner == "module":
        monkeypatch.setattr(sys.modules[__name__], "GLOBAL_SCALE", 2)
    else:
        monkeypatch.setattr(stream if owner == "instance" else ScaledStream, "scale", 2)
    assert loader.load_batch(2)[0] == 2
    loader.close()


@pytest.mark.usefixtures("cluster")
def test_extend_deadline_in_a_worker_does_not_wait_for_a_heartbeat(monkeypatch):
    def collate_samples(samples):
        with replica.extend_deadline(60):
            return samples

    monkeypatch.setattr(runtime, "HEARTBEAT_TIMEOUT_SECONDS", 3600)
    model = torch.nn.Linear(1, 1)
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        loader = replica.create_loader([7], num_workers=1, collate_fn=collate_samples, timeout=60)
        assert loader.load_batch(0) == [7]
