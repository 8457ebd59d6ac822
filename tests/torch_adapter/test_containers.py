"""Optimizers that step other optimizers."""

import subprocess
import sys

import pytest
import torch
from torch import optim
from torch_adapter.local_member import LocalMember, assert_plain_equivalence
from torch_adapter.test_differential import Program

from epochfence import ConfigurationError


class Container(optim.Optimizer):
    def __init__(self, model):
        self.optimizers = [optim.AdamW(layer.parameters()) for layer in model]
        super().__init__(model.parameters(), {"lr": 0.1})

        def update_offset(*_):
            model.offset += model[0].bias.grad.sign()

        self.register_step_pre_hook(update_offset)

    def step(self):
        for optimizer in self.optimizers:
            optimizer.step()


class ContainerProgram(Program):
    def configure_objects(self):
        self.optimizer = Container(self.model)


def create_objects():
    program = ContainerProgram()
    return program.model, program.optimizer, None


def run_backward(model, _=0):
    (model(torch.randn(3)) + model.offset).square().sum().backward()


def test_container_equals_a_plain_loop_through_aborts_and_heals():
    assert_plain_equivalence(create_objects, run_backward)


def test_container_resumes(tmp_path):
    ContainerProgram().run_job(tmp_path, 2)
    actual = ContainerProgram().run_job(tmp_path, 4)
    torch.testing.assert_close(actual, ContainerProgram().run_plain(4))


def test_members_of_a_container_with_hooks_are_refused():
    model, container, _ = create_objects()
    with pytest.raises(ConfigurationError, match="pass that container"):
        LocalMember((model, container.optimizers, None)).run_step(run_backward)


def test_change_of_the_containers_own_options_is_refused():
    member = LocalMember(create_objects())
    member.optimizer.param_groups[0]["lr"] = 0.5
    with pytest.raises(ConfigurationError, match="change the members instead"):
        member.run_step(run_backward)


class ScheduledProgram(Program):
    def configure_objects(self):
        container = self.optimizer = Container(self.model)
        container.param_groups = [each.param_groups[0] for each in container.optimizers]
        self.scheduler = optim.lr_scheduler.StepLR(container, 2, 0.5)


def test_scheduler_of_a_container_equals_a_plain_loop_through_aborts_and_heals():
    def create_scheduled_objects():
        program = ScheduledProgram()
        return program.model, program.optimizer, program.scheduler

    assert_plain_equivalence(create_scheduled_objects, run_backward)


def test_scheduler_of_a_container_resumes(tmp_path):
    ScheduledProgram().run_job(tmp_path, 3)
    actual = ScheduledProgram().run_job(tmp_path, 6)
    torch.testing.assert_close(actual, ScheduledProgram().run_plain(6))


def test_scheduler_of_the_containers_own_options_is_refused():
    model, container, _ = create_objects()
    with pytest.raises(ConfigurationError, match="create one scheduler per member"):
        LocalMember((model, container, optim.lr_scheduler.StepLR(container, 2)))


LATE_IMPORT_PROGRAM = """
import torch

class Container(torch.optim.Optimizer):
    def __init__(self, parameters):
        self.optimizers = [torch.optim.SGD(parameters)]
        super().__init__(parameters, {})

model = torch.nn.Linear(1, 1)
container = Container(list(model.parameters()))
container.register_step_pre_hook(lambda *_: None)

from epochfence.torch.optim.containers import refuse_omitted_containers
from epochfence.torch.optim.optimizers import Optimizers

refuse_omitted_containers(Optimizers(container))
print("accepted the container", flush=True)
refuse_omitted_containers(Optimizers(container.optimizers))
"""


def test_members_are_refused_if_the_hook_precedes_the_import():
    command = [sys.executable, "-c", LATE_IMPORT_PROGRAM]
    result = subprocess.run(command, capture_output=True, text=True, timeout=180, check=False)
    assert "accepted the container" in result.stdout
    assert "a Container and a hook were created before epochfence.torch" in result.stderr
