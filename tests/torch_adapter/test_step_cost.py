"""The adapter's fast paths are taken, and still detect every change."""

import pytest
import torch
from torch import nn, optim
from torch_adapter.local_member import LocalMember

from epochfence.errors import ConfigurationError
from epochfence.torch.optim.optimizer_state import OptimizerState
from epochfence.torch.optim.square_root import ExactSquareRoots


@pytest.mark.parametrize("foreach", [None, True])
@pytest.mark.parametrize("name", ["AdamW", "Adagrad", "NAdam", "RMSprop", "SGD"])
@pytest.mark.parametrize("has_hook", [False, True])
def test_operations_are_intercepted_only_with_a_hook(name, foreach, has_hook, monkeypatch):
    functions = []

    def record_function(_, function, __, args=(), kwargs=None):
        functions.append(function)
        return function(*args, **(kwargs or {}))

    monkeypatch.setattr(ExactSquareRoots, "__torch_function__", record_function)
    model = nn.Linear(2, 2, bias=False)
    optimizer = getattr(optim, name)(model.parameters(), foreach=foreach)
    if has_hook:
        optimizer.register_step_post_hook(lambda *_: None)
    member = LocalMember((model, optimizer, None))
    model.weight.grad = torch.ones(2, 2)
    member.run_step(lambda _: None)
    assert bool(functions) == has_hook


@pytest.mark.parametrize(
    "modify_state",
    [
        lambda state: state["exp_avg"].zero_(),
        lambda state: state.update(exp_avg=state["exp_avg"].clone()),
        lambda state: state.update(exp_avg=state["exp_avg_sq"], exp_avg_sq=state["exp_avg"]),
        lambda state: state.update(renamed=state.pop("exp_avg_sq")),
        lambda state: state.update(count=1),
        dict.clear,
    ],
)
def test_change_of_optimizer_state_is_detected_after_several_steps(modify_state):
    model = nn.Linear(2, 2)
    optimizer = optim.AdamW(model.parameters())
    state = OptimizerState(optimizer, dict(model.named_parameters()))
    for _ in range(3):
        model(torch.ones(2)).sum().backward()
        optimizer.step()
        state.store_state()
        state.check_unmodified()
    modify_state(optimizer.state[model.bias])
    with pytest.raises(ConfigurationError, match=r"optimizer\.state was modified"):
        state.check_unmodified()
