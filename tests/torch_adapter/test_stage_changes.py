"""A later Replica continues from the job's state, so it refuses a change that it would discard."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ExponentialLR, LambdaLR
from torch_adapter.test_replica import cluster as cluster

import epochfence
from epochfence import ConfigurationError
from epochfence.torch import Replica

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


@pytest.mark.parametrize("stage", ["first", "second"])
@pytest.mark.parametrize("subject", CHANGES)
def test_change_between_replicas_is_refused(subject, stage):
    train_stage(program := create_program(), "first", 2)
    CHANGES[subject](program)
    with pytest.raises(ConfigurationError, match=f"unsaved change: .*{subject}.* changed between"):
        train_stage(program, stage, 4)


def test_write_after_the_last_loop_is_refused():
    train_stage(program := create_program(), "first", 2, after_loop=reset_head)
    with pytest.raises(ConfigurationError, match=r"'model\.0\.weight' changed between"):
        train_stage(program, "second", 4)


def test_freeze_before_the_loop_is_refused():
    train_stage(program := create_program(), "first", 2)
    with pytest.raises(ConfigurationError, match="requires_grad changed between"):
        train_stage(program, "second", 4, lambda p: p.model[0].requires_grad_(False))


def test_recreated_state_resumes_its_stage_and_begins_no_other():
    train_stage(create_program(), "first", 2)
    assert train_stage(create_program(), "first", 3) == {3: 0.025}
    with pytest.raises(ConfigurationError, match="changed between the Replica of stage='first'"):
        train_stage(create_program(), "second", 4)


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
