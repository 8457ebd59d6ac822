"""`replica.backward` streams gradients, and gives the result of a plain loop."""

import sys
from contextlib import contextmanager

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

import epochfence
from epochfence import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica
from epochfence.torch.backward import streaming

WIDTH = 160


@pytest.fixture(autouse=True)
def stream_small_gradients(monkeypatch):
    monkeypatch.setattr(streaming, "MIN_PART_BYTES", 0)


class Model(nn.Module):
    def __init__(self, dtype):
        super().__init__()
        torch.manual_seed(0)
        self.shared, self.unused, self.last = (nn.Linear(WIDTH, WIDTH, dtype=dtype) for _ in "abc")
        self.optimizer = torch.optim.SGD(self.parameters(), 0.1, momentum=0.5)

    def forward(self, index):
        hidden = torch.full((WIDTH,), 1 / index, dtype=self.last.bias.dtype, requires_grad=True)
        for _ in range(2):
            # From step 3, the hook of the shared layer runs twice.
            hidden = (
                self.shared(hidden)
                if index < 3
                else checkpoint(self.shared, hidden, use_reentrant=True)
            )
        return self.last(hidden).square().mean()


@contextmanager
def open_replica(directory, model, **options):
    with Cluster(directory, group_count=1, command=[sys.executable]) as cluster:
        cluster.start(cluster.services[0])
        options.update(quorum=str(cluster.addresses[0]), group=0, data_dir=directory / "member")
        with Replica(model, model.optimizer, **options) as replica:
            yield replica


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_result_equals_a_plain_loop_if_a_gradient_changes_after_its_hook(
    tmp_path, monkeypatch, dtype
):
    plain, model, streamed = Model(dtype), Model(dtype), {}
    for index in range(1, 6):
        plain(index).backward()
        plain(index).backward()
        plain.optimizer.step()
        plain.optimizer.zero_grad()
    submit = epochfence.Replica.submit_partial_gradients

    def record_and_submit(core, gradients):
        streamed.setdefault(step.index, set()).update(key.split(".")[1] for key in gradients)
        submit(core, gradients)

    monkeypatch.setattr(epochfence.Replica, "submit_partial_gradients", record_and_submit)
    with open_replica(tmp_path, model, max_grad_norm=1e9) as replica:
        for step in replica.iter_steps(5):
            with replica.use_saved_state():  # Parts are sent once the previous step is saved.
                pass
            model(step.index).backward()
            replica.backward(model(step.index))
            replica.submit_gradients()
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=0, atol=0)
    assert (streamed[3], streamed[4]) == ({"shared", "last"}, {"last"})
    assert 0 < replica.gradient_norm < 10


def test_small_gradients_share_a_part_and_the_remainder_is_not_streamed(tmp_path, monkeypatch):
    models = [nn.Sequential(*(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(5))) for _ in "ab"]
    plain, model, parts = *models, []
    model.load_state_dict(plain.state_dict())
    for each in models:
        each.optimizer = torch.optim.SGD(each.parameters(), 0.1)
    plain(torch.ones(WIDTH)).sum().backward()
    plain.optimizer.step()
    submit = epochfence.Replica.submit_partial_gradients

    def record_and_submit(core, gradients):
        parts.append([key.split(".")[1] for key in gradients])
        submit(core, gradients)

    monkeypatch.setattr(epochfence.Replica, "submit_partial_gradients", record_and_submit)
    monkeypatch.setattr(streaming, "MIN_PART_BYTES", 2 * model[0].weight.nbytes)
    monkeypatch.setattr(streaming, "MIN_BACKWARD_SECONDS", 0)  # The warm-ups have measured it.
    with open_replica(tmp_path, model) as replica:
        for _ in replica.iter_steps(1):
            parts.clear()
            replica.backward(model(torch.ones(WIDTH)).sum())
            replica.submit_gradients()
    assert parts == [["4", "3"], ["2", "1"]]
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("part_count", "min_seconds", "is_streamed"), [(2, 1e9, False), (2, 0, True), (4, 1e9, True)]
)
def test_short_backward_pass_with_few_parts_is_not_streamed(
    tmp_path, monkeypatch, part_count, min_seconds, is_streamed
):
    model, streamed_steps = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(4))), set()
    model.optimizer = torch.optim.SGD(model.parameters(), 0.1)
    submit = epochfence.Replica.submit_partial_gradients

    def record_and_submit(core, gradients):
        streamed_steps.add(step.index)
        submit(core, gradients)

    monkeypatch.setattr(epochfence.Replica, "submit_partial_gradients", record_and_submit)
    monkeypatch.setattr(streaming, "MIN_PART_BYTES", 4 * model[0].weight.nbytes // part_count)
    monkeypatch.setattr(streaming, "MIN_BACKWARD_SECONDS", min_seconds)
    with open_replica(tmp_path, model) as replica:
        for step in replica.iter_steps(3):
            replica.backward(model(torch.full((WIDTH,), 1 / step.index)).sum())
            replica.submit_gradients()
    assert streamed_steps == ({1, 2, 3} if is_streamed else {1})


@pytest.mark.parametrize(
    "edit",
    [
        lambda model: nn.utils.clip_grad_norm_(model.last.parameters(), 1e-3),
        lambda model: model.last.zero_grad(),
        lambda model: model.last.weight.sum().backward(),
    ],
)
def test_change_after_backward_is_an_error(tmp_path, edit):
    model = Model(torch.float32)
    with open_replica(tmp_path, model) as replica:
        next(replica.iter_steps(1))
        replica.backward(model(1))
        with pytest.raises(RuntimeError, match="is the last backward pass"):
            replica.backward(model(1))
        edit(model)
        with pytest.raises(ConfigurationError, match=r"'last.weight' changed after"):
            replica.submit_gradients()
