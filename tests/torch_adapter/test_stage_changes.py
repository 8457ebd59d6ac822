"""A later Replica continues from the job's state, so it refuses a change that it would discard."""

from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ExponentialLR, LambdaLR
from torch_adapter.test_replica import cluster as cluster
from torch_adapter.test_state_dict_optimizers import GrowingState

import epochfence
from epochfence import ConfigurationError
from epochfence.torch import DiLoCo, Replica

pytestmark = pytest.mark.usefixtures("cluster")


def create_program():
    torch.manual_seed(0)
    program = SimpleNamespace(model=nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3)))
    program.best = {"loss": 1.0}
    replace_optimizer(program)
    return program


def replace_optimizer(program):
    program.optimizer = torch.optim.SGD(program.model.parameters(), 0.1, momentum=0.9)
    program.scheduler = ExponentialLR(program.optimizer, 0.5)


def train_stage(program, stage, final_step, before_loop=None, after_loop=None, **options):
    """Return the rate of each step."""
    objects, rates = (program.model, program.optimizer, program.scheduler), {}
    with Replica(*objects, state={"best": program.best}, stage=stage, **options) as replica:
        if before_loop:
            before_loop(program)
        for step in replica.iter_steps(final_step):
            program.best["loss"], rates[step.index] = (
                1 / step.index,
                objects[1].param_groups[0]["lr"],
            )
            replica.backward(program.model(torch.randn(4, 3)).pow(3).sum())
            replica.submit_gradients()
        if after_loop:
            after_loop(program)
    return rates


def reset_head(program):
    nn.init.zeros_(program.model[0].weight)


CHANGES = {
    r"'model\.0\.weight'": reset_head,
    r"'model\.1\.running_mean'": lambda program: program.model[1].reset_running_stats(),
    r"momentum_buffer": replace_optimizer,
    r"param_groups\[0\]\['lr'\]": lambda program: program.optimizer.param_groups[0].update(lr=1.0),
    r"scheduler": lambda p: vars(p).update(scheduler=LambdaLR(p.optimizer, lambda _: 0.25)),
    r"state\['best'\]": lambda program: program.best.update(loss=1.0),
}


RECREATIONS = [r"'model\.1\.running_mean'", r"momentum_buffer", r"state\['best'\]"]
"""The changes that restore initial values."""


@pytest.mark.parametrize("subject", RECREATIONS)
def test_retry_that_recreates_some_objects_resumes_its_stage(subject):
    train_stage(program := create_program(), "first", 2)
    CHANGES[subject](program)
    assert train_stage(program, "first", 3) == {3: 0.025}


@pytest.mark.parametrize(
    ("subject", "stage"),
    [(each, "second") for each in CHANGES]
    + [(s, "first") for s in CHANGES if s not in RECREATIONS],
)
def test_change_between_replicas_is_refused(subject, stage):
    train_stage(program := create_program(), "first", 2)
    CHANGES[subject](program)
    with pytest.raises(ConfigurationError, match=f"unsaved change: .*{subject}.* changed between"):
        train_stage(program, stage, 4)


def test_write_after_the_last_loop_is_refused():
    train_stage(program := create_program(), "first", 2, after_loop=reset_head)
    with pytest.raises(ConfigurationError, match=r"'model\.0\.weight' changed between"):
        train_stage(program, "second", 4)


def test_exactly_restored_write_after_the_last_loop_is_accepted():
    def evaluate_other_weights(program):
        weight = program.model[0].weight.detach().clone()
        reset_head(program)
        program.model[0].weight.detach().copy_(weight)

    train_stage(program := create_program(), "first", 2, after_loop=evaluate_other_weights)
    assert train_stage(program, "second", 3) == {3: 0.025}


@pytest.mark.parametrize("is_changed_later", [False, True])
def test_only_changes_before_a_break_are_accepted(is_changed_later):
    program = create_program()
    objects = program.model, program.optimizer, program.scheduler
    with Replica(*objects, state={"best": program.best}, stage="first") as replica:
        for step in replica.iter_steps(9):
            program.best["loss"] = program.optimizer.param_groups[0]["momentum"] = 0.5 / step.index
            if step.index == 3:
                break
            replica.backward(program.model(torch.randn(4, 3)).pow(3).sum())
            replica.submit_gradients()
        program.best["loss"] += is_changed_later
    with pytest.raises(ConfigurationError, match="best") if is_changed_later else nullcontext():
        assert train_stage(program, "second", 3) == {3: 0.025}


def test_tensor_that_an_update_adds_to_param_groups_is_no_change():
    program = create_program()
    program.optimizer.register_step_post_hook(
        lambda optimizer, *_: optimizer.param_groups[0].update(distance=torch.ones(1))
    )
    train_stage(program, "first", 2)
    assert train_stage(program, "second", 3) == {3: 0.025}


def freeze_head(program):
    program.model[0].requires_grad_(False)


def test_freeze_before_the_loop_is_refused():
    train_stage(program := create_program(), "first", 2)
    with pytest.raises(ConfigurationError, match="requires_grad changed between"):
        train_stage(program, "second", 4, freeze_head)


@pytest.mark.parametrize("method", ["in_step", "frozen_again", "only_between_stages"])
def test_later_stage_unfreezes_a_layer_only_in_a_step(method):
    train_stage(program := create_program(), "first", 2, freeze_head)
    weight = program.model.requires_grad_(True)[0].weight.detach().clone()
    if method == "in_step":
        program.model.register_forward_pre_hook(
            lambda model, _: model.requires_grad_(True) and None
        )
    refusal = pytest.raises(ConfigurationError, match="requires_grad changed between")
    with refusal if method == "only_between_stages" else nullcontext():
        train_stage(program, "second", 4, freeze_head if method == "frozen_again" else None)
    assert program.model[0].weight.equal(weight) == (method != "in_step")


def test_recreated_state_continues_the_job():
    train_stage(create_program(), "first", 2)
    assert train_stage(create_program(), "first", 3) == {3: 0.025}
    assert train_stage(create_program(), "second", 4) == {4: 0.0125}
    reset_head(program := create_program())
    with pytest.raises(ConfigurationError, match="changed between the Replica of stage='second'"):
        train_stage(program, "third", 5)


def test_diloco_stage_with_a_new_outer_optimizer_keeps_the_momentum():
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    inner = torch.optim.SGD(model.parameters(), 1.0)
    for final_step in (1, 2):
        outer = torch.optim.SGD(model.parameters(), 1.0, momentum=0.5)
        with DiLoCo(model, inner, outer, sync_every=1, stage=f"until-{final_step}") as diloco:
            for _ in diloco.iter_steps(final_step):
                inner.zero_grad()
                model.weight.sum().backward()
                inner.step()
    assert model.weight.item() == -2.5


def test_override_replaces_the_rate_of_a_later_stage():
    train_stage(program := create_program(), "first", 2)
    program.optimizer.param_groups[0].update(lr=0.4, initial_lr=0.4)
    assert train_stage(program, "second", 3, override_hyperparameters=["lr"]) == {3: 0.1}


def test_step_hook_resets_the_head_for_a_later_stage():
    train_stage(program := create_program(), "first", 2)
    program.optimizer.register_step_post_hook(lambda *_: reset_head(program))
    train_stage(program, "second", 3)
    assert not program.model[0].weight.any()


def train_arrays(state, stage, final_step, name):
    def apply_update(state, gradients, _):
        state[name] += gradients["one"]

    with epochfence.Replica(state, apply_update, stage=stage) as replica:
        for _ in replica.iter_steps(final_step):
            replica.submit_gradients({"one": np.ones(1)})


def test_change_of_an_array_between_replicas_is_refused():
    train_arrays(state := {"body": np.zeros(1), "head": np.zeros(1)}, "first", 2, "body")
    state["head"] += 1
    with pytest.raises(ConfigurationError, match="'head' changed between"):
        train_arrays(state, "second", 4, "head")


def test_repeated_stage_may_end_on_the_state_of_a_later_one(monkeypatch):
    """Creating `head` again changes nothing in the first run, and must not fail a restart."""
    for final_step in (4, 6):
        monkeypatch.setattr("epochfence.member.program._local_states", {})
        monkeypatch.setattr("epochfence.member.state_handover._closed_replicas", {})
        train_arrays(state := {"body": np.zeros(1), "head": np.zeros(1)}, "first", 2, "body")
        state["head"] = np.zeros(1)
        train_arrays(state, "second", final_step, "head")
    assert (state["body"], state["head"]) == (2, 4)


def run_linear_pass(model):
    model(torch.ones(3)).square().sum().backward()


def train_linear_stage(objects, stage, final_step):
    with Replica(*objects, stage=stage) as replica:
        for _ in replica.iter_steps(final_step):
            run_linear_pass(objects[0])
            replica.submit_gradients()


def assert_stages_equal_plain_loop(create_optimizer, *, is_recreated):
    def create_objects():
        torch.manual_seed(0)
        return (model := nn.Linear(3, 2)), create_optimizer(model.parameters())

    train_linear_stage(objects := create_objects(), "first", 4)
    train_linear_stage(objects := create_objects() if is_recreated else objects, "second", 8)
    model, optimizer = create_objects()
    for _ in range(8):
        optimizer.zero_grad()
        run_linear_pass(model)
        optimizer.step()
    torch.testing.assert_close(objects[0].state_dict(), model.state_dict())


@pytest.mark.parametrize("is_recreated", [False, True])
def test_wrapper_that_omits_the_base_constructor_trains(is_recreated):
    library = pytest.importorskip("pytorch_optimizer")
    assert_stages_equal_plain_loop(
        lambda parameters: library.Lookahead(torch.optim.Adam(parameters, 0.1), k=3),
        is_recreated=is_recreated,
    )


@pytest.mark.parametrize(
    "is_recreated",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="docs/known-issues.md")),
    ],
)
def test_growing_optimizer_state_continues_in_a_later_stage(is_recreated):
    assert_stages_equal_plain_loop(GrowingState, is_recreated=is_recreated)
