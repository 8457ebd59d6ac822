"""Huge, infinite and NaN values with which a plain loop goes on."""

import math

import pytest
import torch
from torch import nn, optim
from torch_adapter.local_member import LocalMember, run_plain_step
from torch_adapter.test_buffer_reduction import create_member

from epochfence.state.gradients import GradientBuffer
from epochfence.state.metrics import MAX_WEIGHT, scale_gradients
from epochfence.torch.update_format import FORMAT_KEY, STATE_CHANGE_KEY


@pytest.mark.parametrize(("value", "weight"), [(-1e35, 1), (1e25, MAX_WEIGHT)])
def test_scaled_gradient_that_could_overflow_the_sum_lowers_the_scale(value, weight):
    model, scaler = nn.Linear(2, 1), torch.amp.GradScaler("cpu", init_scale=1024)
    member = LocalMember((model, optim.SGD(model.parameters()), None), objects={"scaler": scaler})
    model.bias.grad = torch.tensor([value])
    keys = member.state.gradients.list_gradient_keys()
    contribution = scale_gradients(member.state.collect_contribution(), weight, keys)
    buffer = GradientBuffer(contribution)
    assert buffer.store_gradients(contribution)
    member.apply_mean(buffer)
    member.state.load_objects()
    assert scaler.get_scale() == 512


@pytest.mark.parametrize("dtype", [torch.float16, torch.float32, torch.float64], ids=str)
def test_changed_buffer_keeps_its_infinities(dtype):
    members = [create_member(group, mask=torch.zeros(4, dtype=dtype)) for group in range(3)]
    masks = torch.tensor([[-math.inf, math.inf, -math.inf, 1], [-math.inf, 1, 1, 2], [0] * 4])
    gradients = [
        member.compute_gradients(lambda model, mask=mask: model.mask.copy_(mask))
        for member, mask in zip(members, masks, strict=True)
    ]
    members[2].apply_mean(*gradients)
    assert members[2].model.mask.tolist() == [-math.inf, math.inf, -math.inf, 1.5]


def test_update_from_before_the_native_adam_replays_with_its_nan_encoding():
    def create_objects():
        model = nn.ParameterList([torch.full((4099,), math.nan, dtype=torch.bfloat16)])
        return model, optim.AdamW(model.parameters()), None

    def compute_gradients(model):
        model[0].sum().backward()

    run_plain_step(plain := create_objects(), compute_gradients)
    member = LocalMember(create_objects())
    compute_gradients(member.model)
    update = member.state.collect_contribution()
    del update[STATE_CHANGE_KEY], update[FORMAT_KEY]
    member.state.apply_update(None, update, 1)
    assert member.model[0].view(torch.int16).equal(plain[0][0].view(torch.int16))
