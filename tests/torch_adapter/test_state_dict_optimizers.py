"""An optimizer is supported if its `state_dict()` has its whole state, whatever its structure."""

import collections
import enum
import types

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn, optim
from torch.distributed.tensor import DTensor, Shard
from torch.testing._internal.distributed.fake_pg import FakeStore
from torch_adapter.local_member import LocalMember, assert_plain_equivalence
from torch_adapter.test_differential import Program

from epochfence import ConfigurationError
from epochfence.torch import load_export
from epochfence.torch.optim.optimizer_step import OptimizerStep
from epochfence.torch.update_format import SEED_KEY


class Mode(enum.Enum):
    FAST, SLOW = 1.0, 0.5


class Statistics:
    def __init__(self, parameter):
        self.parameter, self.total = parameter, torch.zeros_like(parameter)

    def __eq__(self, other):
        return self.total.equal(other.total)


class CustomOptimizer(optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})

    @torch.no_grad()
    def step(self):
        self.begin_step()
        for parameter in self.param_groups[0]["params"]:
            parameter.sub_(self.compute_direction(parameter, self.state[parameter]), alpha=0.1)

    def begin_step(self):
        pass


class NestedState(CustomOptimizer):
    """It swaps two tensors, replaces one by a transposed one, and starts with None."""

    def compute_direction(self, parameter, state):
        if not state:
            pair = [torch.zeros_like(parameter), torch.ones_like(parameter)]
            state.update(pair=pair, factor=None, names=("first", "second"), mode=Mode.FAST)
        else:
            matrix = parameter.grad.reshape(len(parameter), -1)
            state["factor"], state["mode"] = (matrix @ matrix.T).T, Mode.SLOW
        state["pair"] = [state["pair"][1].lerp_(parameter.grad, 0.5), state["pair"][0]]
        scale = 1 if state["factor"] is None else state["factor"].mean().tanh()
        return (state["pair"][0] - state["pair"][1]) * scale * state["mode"].value


class ObjectState(CustomOptimizer):
    def compute_direction(self, parameter, state):
        statistics = state.setdefault("statistics", Statistics(parameter))
        return statistics.total.add_(statistics.parameter.grad)


class CachedConstant(CustomOptimizer):
    """A rollback to step 0 must not write the tensor that its class shares with the state."""

    scale = torch.full((1,), 0.5)

    def compute_direction(self, parameter, state):
        assert self.scale == 0.5
        return parameter.grad * state.setdefault("scales", [self.scale])[0]


class GrowingState(CustomOptimizer):
    def compute_direction(self, parameter, state):
        state["history"] = [*state.get("history", ())[-4:], parameter.grad.clone()]
        return sum(state["history"])


class UnsavedCounter(CustomOptimizer):
    step_count = 0

    def begin_step(self):
        self.step_count += 1

    def compute_direction(self, parameter, state):
        state["last_gradient"] = parameter.grad.clone()
        return parameter.grad / self.step_count


class SavedCounter(UnsavedCounter):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.step_count = 0

    def state_dict(self):
        return super().state_dict() | {"step_count": self.step_count}

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.step_count = state_dict["step_count"]


class UnloadedCounter(SavedCounter):
    load_state_dict = optim.Optimizer.load_state_dict


class SharedCounter(CustomOptimizer):
    def begin_step(self):
        self.state["step"] = self.state.get("step", 0) + 1

    def compute_direction(self, parameter, state):
        state["last_gradient"] = parameter.grad.clone()
        return parameter.grad / self.state["step"]


class LazyInitialization(CustomOptimizer):
    first_step_scale = 1

    def __init__(self, parameters):
        super().__init__(parameters)
        self.is_initialized = False

    def begin_step(self):
        self.scale = 1 if self.is_initialized else self.first_step_scale
        self.is_initialized = True

    def compute_direction(self, parameter, state):
        state["last_gradient"] = parameter.grad.clone()
        return parameter.grad * self.scale

    def step(self):
        super().step()
        del self.scale


class DifferentFirstStep(LazyInitialization):
    first_step_scale = 2


class Wrapper(optim.Optimizer):
    def __init__(self, parameters):
        self.inner = optim.Adam(parameters)
        super().__init__(self.inner.param_groups, {})
        self.param_groups = self.inner.param_groups

    def step(self):
        self.inner.step()

    def state_dict(self):
        return {"inner": self.inner.state_dict()}

    def load_state_dict(self, state_dict):
        self.inner.load_state_dict(state_dict["inner"])
        self.param_groups = self.inner.param_groups


def create_objects(optimizer_type, width=4, dtype=torch.float32):
    model = nn.Sequential(nn.Linear(width, width), nn.Tanh(), nn.Linear(width, 2)).to(dtype)
    return model, optimizer_type(model.parameters()), None


def run_backward(model, _=None):
    weight = model[0].weight
    model(torch.randn(3, len(weight), dtype=weight.dtype)).square().mean().backward()


@pytest.mark.parametrize(
    "optimizer_type",
    [
        NestedState,
        ObjectState,
        CachedConstant,
        GrowingState,
        SavedCounter,
        SharedCounter,
        LazyInitialization,
        Wrapper,
    ],
)
def test_rollbacks_and_heals_equal_the_plain_loop(optimizer_type):
    assert_plain_equivalence(lambda: create_objects(optimizer_type), run_backward)


def test_loading_keeps_float32_state_of_a_bfloat16_parameter():
    class MasterWeights(SavedCounter):
        def compute_direction(self, parameter, state):
            total = state.setdefault("total", torch.zeros_like(parameter, dtype=torch.float32))
            return total.add_(parameter.grad, alpha=1 / 3).bfloat16()

    assert_plain_equivalence(lambda: create_objects(MasterWeights, 4, torch.bfloat16), run_backward)


@pytest.mark.parametrize(
    ("optimizer_type", "message"),
    [
        (UnloadedCounter, "does not restore what state_dict"),
        (DifferentFirstStep, "changes attribute 'is_initialized', which is not in its state_dict"),
    ],
)
def test_state_that_loading_loses_is_refused(optimizer_type, message):
    with pytest.raises(ConfigurationError, match=message):
        LocalMember(create_objects(optimizer_type))


def test_state_that_outgrows_its_capacity_needs_a_reserve():
    def train_member(**options):
        member = LocalMember(create_objects(GrowingState, 128), **options)
        for _ in range(6):
            member.run_step(run_backward)
        return len(member.optimizer.state[member.model[0].weight]["history"])

    with pytest.raises(ConfigurationError, match="larger optimizer_reserve_bytes"):
        train_member()
    assert train_member(optimizer_reserve_bytes=1 << 18) == 5
    with pytest.raises(ConfigurationError, match="optimizer_reserve_bytes=-1"):
        train_member(optimizer_reserve_bytes=-1)


@pytest.mark.parametrize("optimizer_type", [NestedState, SavedCounter, Wrapper])
def test_job_continues_after_a_resume_and_from_an_export(tmp_path, optimizer_type):
    class ScheduledProgram(Program):
        def configure_objects(self):
            self.optimizer = optimizer_type(self.model.parameters())
            self.scheduler = optim.lr_scheduler.ExponentialLR(self.optimizer, 0.5)

        def run_step(self, index, apply_gradients):
            super().run_step(1, apply_gradients)

    ScheduledProgram().run_job(tmp_path / "first", 2)
    ScheduledProgram().run_job(tmp_path / "first", 4, tmp_path / "export")
    program = ScheduledProgram()
    load_export(tmp_path / "export", program.model, program.optimizer, program.scheduler)
    torch.testing.assert_close(
        program.run_job(tmp_path / "next", 2), ScheduledProgram().run_plain(6)
    )


def test_sharded_optimizer_may_require_its_step_to_be_compiled(request):
    class CompiledOptimizer(CustomOptimizer):
        def compute_direction(self, parameter, state):
            compiled = torch.compile(lambda value: 10 * value, fullgraph=True, backend="eager")
            compiled(parameter.grad.to_local())
            return 10 * parameter.grad

    dist.init_process_group("fake", rank=0, world_size=2, store=FakeStore())
    request.addfinalizer(dist.destroy_process_group)
    mesh, model = dist.device_mesh.init_device_mesh("cpu", (2,)), nn.Module()
    model.weight = nn.Parameter(DTensor.from_local(torch.zeros(2), mesh, [Shard(0)]))
    step = OptimizerStep(model, CompiledOptimizer([model.weight]), {"weight": model.weight}, 0, 0)
    model.weight.grad = torch.ones_like(model.weight)
    step.run_step({SEED_KEY: np.array([b"0"])}, 1)
    assert model.weight.to_local().tolist() == [-1, -1]


def test_state_lives_in_its_slots():
    member = LocalMember(create_objects(ObjectState))
    member.run_step(run_backward)
    total = member.optimizer.state[member.model[0].weight]["statistics"].total
    assert (
        total.data_ptr() == member.state.arrays["optimizer.0.weight.statistics.total"].ctypes.data
    )


@pytest.mark.parametrize(
    "modify_state",
    [
        lambda state: state["pair"][0].add_(1),
        lambda state: state["pair"].reverse(),
        lambda state: state.update(factor=collections.deque()),
    ],
)
def test_write_outside_the_update_is_refused(modify_state):
    member = LocalMember(create_objects(NestedState))
    member.run_step(run_backward)
    modify_state(member.optimizer.state[member.model[0].weight])
    with pytest.raises(ConfigurationError, match=r"optimizer\.state was modified"):
        member.state.check_unmodified()


def test_wrapper_whose_load_detaches_its_groups_is_refused():
    class HiddenMember(optim.Optimizer):
        def __init__(self, parameters):
            self.holder = types.SimpleNamespace(member=optim.SGD(parameters, 0.1, momentum=0.9))
            super().__init__(self.holder.member.param_groups, {})
            del self.state

        def step(self):
            self.holder.member.step()

        def state_dict(self):
            return self.holder.member.state_dict()

        def load_state_dict(self, state):
            self.holder.member.load_state_dict(state)
            self.param_groups = list(self.holder.member.param_groups)

    model = nn.Linear(3, 3)
    with pytest.raises(ConfigurationError, match="ignores a new rate in param_groups"):
        LocalMember((model, HiddenMember(model.parameters()), None))
