"""How the buffers of several contributors are combined."""

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch_adapter.local_member import LocalMember

from epochfence.state import GradientBuffer
from epochfence.torch.buffers import ModelBuffers


def create_member(group=0, **buffers):
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    for name, buffer in buffers.items():
        model.register_buffer(name, buffer.clone())
    return LocalMember((model, optim.SGD(model.parameters()), None), group=group)


@pytest.mark.parametrize("dtype", [torch.int64, torch.int16, torch.bool], ids=str)
@pytest.mark.parametrize("length", [3, 5001])
def test_integer_buffer_is_that_of_the_lowest_group_that_changed_it(dtype, length):
    ids = torch.ones(length, dtype=dtype)
    members = [create_member(group, ids=ids, count=torch.tensor(5)) for group in range(3)]
    values = [ids, (torch.arange(length) % 2 * -10).to(dtype), torch.full_like(ids, 100)]
    values[2][1] = 0
    gradients = []
    for member, value, count in zip(members, values, (5, 5, 0), strict=True):
        state = {"ids": value, "count": torch.tensor(count)}
        gradients.append(member.compute_gradients(lambda m, s=state: m.load_state_dict(s, False)))
    for member in members:
        member.apply_mean(*gradients)
        assert member.model.ids.equal(values[1])
        assert member.model.count == 0


@pytest.mark.parametrize("dtype", [torch.int64, torch.float32], ids=str)
def test_buffer_does_not_count_in_the_magnitude_that_finds_outliers(dtype):
    member = create_member(token_count=torch.tensor(0, dtype=dtype))
    member.model.token_count += 10**9
    member.model(torch.tensor([2.0, 3.0])).backward()
    contribution = member.state.collect_contribution()
    assert GradientBuffer(contribution).store_gradients(contribution).magnitude == 3


def test_update_of_an_earlier_version_replays_its_means():
    model = create_member(ids=torch.tensor([0]), mean=torch.tensor(0.0)).model
    buffers = ModelBuffers(model)
    buffers.apply_changes(
        {"buffers": np.array([1, 0.5, 4505, 0.125]), "high_words.buffers": np.array([2.0])}
    )
    buffers.load_buffers()
    assert (model.ids.item(), model.mean.item()) == ((2 << 32) + 4505, 0.25)
