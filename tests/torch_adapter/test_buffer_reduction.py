"""How the buffers of several contributors are combined."""

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch_adapter.local_member import LocalMember

from epochfence import ConfigurationError
from epochfence.state.gradients import GradientBuffer
from epochfence.torch.model.buffers import ModelBuffers


def create_member(group=0, reductions=None, **buffers):
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    for name, buffer in buffers.items():
        model.register_buffer(name, buffer.clone())
    return LocalMember(
        (model, optim.SGD(model.parameters()), None), group=group, buffer_reductions=reductions
    )


@pytest.mark.parametrize("dtype", [torch.int64, torch.int16, torch.bool], ids=str)
@pytest.mark.parametrize("length", [3, 5001])
def test_integer_buffer_is_that_of_the_lowest_group_that_changed_it(dtype, length):
    ids = torch.ones(length, dtype=dtype)
    members = [
        create_member(group, {"*": "first"}, ids=ids, count=torch.tensor(5)) for group in range(3)
    ]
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


def add_increments(initial, increments, reductions=None):
    members = [create_member(g, reductions, counts=initial) for g in range(len(increments))]
    gradients = [
        member.compute_gradients(lambda model, value=value: model.counts.add_(value))
        for member, value in zip(members, increments, strict=True)
    ]
    members[0].apply_mean(*gradients)
    return members[0].model.counts.tolist()


@pytest.mark.parametrize("increments", [(1, 1, 2), (1, 1, 0)])
def test_undeclared_integer_buffers_that_differ_are_refused(increments):
    with pytest.raises(ConfigurationError, match="'counts' differs between the groups"):
        add_increments(torch.tensor(5), increments)


def test_equal_changes_of_an_undeclared_integer_buffer_count_once():
    assert add_increments(torch.tensor(5), (1, 1, 1)) == 6


@pytest.mark.parametrize(
    ("dtype", "increments"),
    [
        (torch.int64, (2**61 + 1, -7, 0)),
        (torch.int64, (3,) * 12),
        (torch.int8, (-100, 3)),
        (torch.int32, (4,)),
        (torch.float32, (0.5, 2, 0)),
    ],
)
def test_declared_sum_adds_the_changes_of_all_groups(dtype, increments):
    actual = add_increments(torch.tensor([5, -5], dtype=dtype), increments, {"c*": "sum"})
    assert actual == [5 + sum(increments), -5 + sum(increments)]


@pytest.mark.parametrize(
    ("reductions", "message"),
    [({"other": "sum"}, "matches no"), ({"mean": "max"}, "neither"), ({"mean": "first"}, "dtype")],
)
def test_invalid_reduction_is_refused(reductions, message):
    with pytest.raises(ConfigurationError, match=message):
        create_member(0, reductions, mean=torch.zeros(1))
