"""Non-persistent buffers and the state of a wrapped optimizer, which no update records."""

import threading

import pytest
import torch
from torch import nn, optim
from torch_adapter.local_member import LocalMember

from epochfence import ConfigurationError
from epochfence.torch.checks.unsaved_state import StepCallGuard


def create_member(projection):
    model = nn.Linear(2, 1)
    model.register_buffer("projection", projection, persistent=False)
    return LocalMember((model, optim.SGD(model.parameters()), None))


def describe_inputs(projection):
    return create_member(projection).state.describe_inputs(0)


def test_random_non_persistent_buffer_is_an_input_of_the_job():
    first, second = torch.randn(2, 16, 16, generator=torch.Generator().manual_seed(0))
    assert describe_inputs(first) == describe_inputs(first.clone()) != describe_inputs(second)


def test_length_of_a_cache_is_no_input_of_the_job():
    assert describe_inputs(torch.arange(100.0)) == describe_inputs(torch.arange(200.0))


class Lookahead(optim.SGD):
    pass


def test_error_names_the_optimizer_that_steps_an_inner_one():
    parameter = nn.Parameter(torch.ones(1))
    guard = StepCallGuard([Lookahead([parameter])], is_updating=lambda: True)
    guard.loop_thread = threading.current_thread()
    with pytest.raises(ConfigurationError, match=r"Lookahead.*inner optimizer's state in its"):
        guard.check_optimizer(optim.Adagrad([parameter]))
