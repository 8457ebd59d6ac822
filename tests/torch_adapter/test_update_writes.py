"""Whatever an optimizer or a step hook writes equals a plain loop's, and is saved and replayed."""

import random

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedulers
from torch_adapter.local_member import LocalMember, assert_plain_equivalence

from epochfence import ConfigurationError


def create_model():
    return nn.Sequential(nn.Linear(3, 4), nn.Linear(4, 2))


def run_backward(model, _=None):
    model(torch.randn(5, 3)).square().mean().backward()


class CustomOptimizer(optim.Optimizer):
    def __init__(self, parameters, compute_direction):
        super().__init__(parameters, {"step": torch.tensor(0), "history": []})
        self.compute_direction = compute_direction

    @torch.no_grad()
    def step(self, closure=None):
        (group,) = self.param_groups
        group["step"] += 1
        group["history"].append(group["step"].item())
        for parameter in group["params"]:
            state = self.state[parameter]
            for key in {"first", "second"} - state.keys():
                state[key] = torch.zeros_like(parameter)
            parameter.sub_(self.compute_direction(state, parameter.grad) / (10 * group["step"]))


def assign_data(state, gradient):
    state["first"].data = 0.9 * state["first"] + gradient
    return state["first"]


def shift_entries(state, gradient):
    state["second"], state["first"] = state["first"], gradient.clone()
    return state["first"] - state["second"] / 2


def shift_data(state, gradient):
    state["second"].data, state["first"].data = state["first"].data, gradient
    return state["first"] - state["second"] / 2


def swap_entries(state, gradient):
    state["second"], state["first"] = state["first"], state["second"].add_(gradient)
    return state["first"]


@pytest.mark.parametrize(
    "compute_direction", [assign_data, shift_entries, shift_data, swap_entries]
)
def test_custom_optimizer_equals_a_plain_loop(compute_direction):
    def create_objects():
        model = create_model()
        return model, CustomOptimizer(model.parameters(), compute_direction), None

    assert_plain_equivalence(create_objects, run_backward)


def test_trial_steps_do_not_change_param_groups():
    model = create_model()
    member = LocalMember((model, CustomOptimizer(model.parameters(), assign_data), None))
    (group,) = member.optimizer.param_groups
    assert (group["step"].item(), group["history"]) == (0, [])


def test_assigning_optimizer_state_data_in_the_loop_is_refused():
    model = create_model()
    member = LocalMember((model, optim.Adam(model.parameters()), None))
    member.run_step(run_backward)
    member.optimizer.state[model[0].bias]["exp_avg"].data = torch.zeros(4)
    with pytest.raises(ConfigurationError, match=r"optimizer\.state was modified"):
        member.run_step(run_backward)


@pytest.mark.parametrize("attribute", ["grad", None])
def test_hook_that_assigns_data_equals_a_plain_loop(attribute):
    def clamp_tensors(optimizer, *_):
        for parameter in optimizer.param_groups[0]["params"]:
            tensor = getattr(parameter, attribute) if attribute else parameter
            tensor.data = tensor.data.clamp(-0.2, 0.2)

    def create_objects():
        model = create_model()
        optimizer = optim.SGD(model.parameters(), lr=0.1)
        optimizer.register_step_pre_hook(clamp_tensors)
        return model, optimizer, None

    assert_plain_equivalence(create_objects, run_backward)


@pytest.mark.parametrize(
    "change_rate",
    [
        lambda rate, _, index: rate.fill_(1 / (index + 10)),
        lambda rate, *_: rate.mul_(0.5),
        lambda rate, group, index: group.update(lr=rate / (index + 2)),
    ],
    ids=["fill", "multiply", "derive"],
)
def test_tensor_learning_rate_equals_a_plain_loop(change_rate):
    def create_objects():
        model, rate = create_model(), torch.tensor(0.1)
        optimizer = optim.AdamW([{"params": layer.parameters()} for layer in model], lr=rate)
        model.change_rate = lambda index: change_rate(rate, optimizer.param_groups[0], index)
        return model, optimizer, None

    def run_body(model, batch_index):
        model.change_rate(batch_index)
        run_backward(model)

    assert_plain_equivalence(create_objects, run_body)


@pytest.mark.parametrize(
    "create_scheduler",
    [
        lambda optimizer: schedulers.ExponentialLR(optimizer, 0.99),
        lambda optimizer: schedulers.StepLR(optimizer, 3),
        lambda optimizer: schedulers.LambdaLR(optimizer, lambda index: 1 / (index + 1)),
    ],
    ids=["exponential", "step", "lambda"],
)
def test_scheduler_continues_from_the_rate_of_a_hook(create_scheduler):
    def decay_rate(optimizer, *_):
        optimizer.param_groups[0]["lr"] *= 0.9

    def create_objects():
        model = create_model()
        optimizer = optim.SGD(model.parameters(), lr=0.1)
        optimizer.register_step_pre_hook(decay_rate)
        return model, optimizer, create_scheduler(optimizer)

    assert_plain_equivalence(create_objects, run_backward)


def test_hook_that_steps_a_scheduler_outside_the_state_is_refused():
    model = create_model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    plateau = schedulers.ReduceLROnPlateau(optimizer)
    optimizer.register_step_post_hook(lambda *_: plateau.step(1.0))
    with pytest.raises(ConfigurationError, match="a step hook changed a scheduler"):
        LocalMember((model, optimizer, plateau)).run_step(run_backward)


@pytest.mark.parametrize("generator", [random, np.random], ids=["random", "numpy"])
def test_hook_that_draws_random_numbers_is_replayed(generator):
    members = []
    for _ in range(2):
        torch.manual_seed(0)
        model = create_model()
        optimizer = optim.SGD(model.parameters())
        optimizer.register_step_post_hook(lambda *_, m=model: m[0].bias.add_(generator.random()))
        members.append(LocalMember((model, optimizer, None)))
    gradients = members[0].compute_gradients(run_backward)
    for seed, member in enumerate(members):
        generator.seed(seed)
        expected_number = generator.random()
        generator.seed(seed)
        member.apply_mean(gradients)
        assert generator.random() == expected_number
    assert members[0].get_checksum() == members[1].get_checksum()


@pytest.fixture
def restore_thread_settings():
    thread_count = torch.get_num_threads()
    yield
    torch.set_flush_denormal(False)
    torch.set_num_threads(thread_count)


@pytest.mark.usefixtures("restore_thread_settings")
@pytest.mark.parametrize("cause", ["flush_denormal", "late_hook"])
def test_replay_does_not_depend_on_the_thread_count(cause):
    def assign_gradient(model):
        model.weight.grad = gradient.clone()

    torch.set_num_threads(2)
    torch.manual_seed(0)
    # This starts the second thread, which then keeps denormals. The squares are denormal.
    gradient, members = torch.randn(512, 512) * (1e-19 if cause == "flush_denormal" else 1), []
    for _ in range(2):
        torch.manual_seed(0)
        model = nn.Linear(512, 512, bias=False)
        members.append(member := LocalMember((model, optim.RMSprop(model.parameters()), None)))
        if cause == "late_hook":
            member.optimizer.register_step_post_hook(lambda *_, w=model.weight: w.add_(w.sum()))
    gradients = members[0].compute_gradients(assign_gradient)
    torch.set_flush_denormal(cause == "flush_denormal")
    for member, thread_count in zip(members, (2, 1), strict=True):
        torch.set_num_threads(thread_count)
        member.apply_mean(gradients)
    assert members[0].get_checksum() == members[1].get_checksum()
