"""A restart restores neither the gradient hooks nor the attributes of a parameter."""

import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from torch_adapter.test_attribute_trials import assert_plain_result
from torch_adapter.test_differential import Program

from epochfence.errors import ConfigurationError


def halve_gradient(parameter):
    parameter.grad.mul_(0.5)


def register_scaling_hook(weight, factor):
    return weight.register_hook(lambda gradient: gradient * factor)


class ChangedParameter(Program):
    """Step 2 makes the change of kind `change`."""

    def __init__(self, change):
        super().__init__()
        self.change, weight = change, self.model[0].weight
        weight.scale, weight.mask = 1.0, torch.ones(())
        self.handle = register_scaling_hook(weight, 2.0)
        self.model[0].register_forward_hook(
            lambda module, _, outputs: outputs * module.weight.scale * module.weight.mask
        )

    def begin_step(self, index):
        weight = self.model[0].weight
        if index == 2:
            {
                "added_hook": lambda: register_scaling_hook(weight, 0.5),
                "accumulation_hook": lambda: weight.register_post_accumulate_grad_hook(
                    halve_gradient
                ),
                "removed_hook": self.handle.remove,
                "replaced_hook": lambda: (self.handle.remove(), register_scaling_hook(weight, 0.5)),
                "attribute": lambda: setattr(weight, "scale", 0.5),
                "written_attribute": lambda: weight.mask.fill_(0.5),
                "logging_hook": lambda: weight.register_hook(lambda _: None),
            }[self.change]()


@pytest.mark.parametrize("final_steps", [(4,), (2, 4)], ids=["uninterrupted", "resumed"])
@pytest.mark.parametrize(
    "change",
    [
        "added_hook",
        "accumulation_hook",
        "removed_hook",
        "attribute",
        "written_attribute",
        pytest.param("replaced_hook", marks=mark_known_issue("hooks are compared by their code")),
    ],
)
def test_step_that_depends_on_a_changed_parameter_is_refused(tmp_path, change, final_steps):
    message = ""
    try:
        for final_step in final_steps:
            ChangedParameter(change).run_job(tmp_path, final_step)
    except ConfigurationError as error:
        message = str(error)
    check_promise(message, "the job was not refused")
    assert "has changed model.0.weight, which" in message and "step 3" in message


class AssignedInEachStep(Program):
    def __init__(self, first_index):
        super().__init__()
        self.first_index, self.handle = first_index, None

    def begin_step(self, index):
        weight = self.model[0].weight
        if self.handle:
            self.handle.remove()
        if index >= self.first_index:
            weight.scale = 1 / index
            self.handle = weight.register_hook(lambda gradient: gradient * weight.scale)


class ReplacedInEachStep(Program):
    """The hook exists before the loop, and each step gives it another closure."""

    def __init__(self, first_index):
        super().__init__()
        self.first_index = first_index
        self.handle = register_scaling_hook(self.model[0].weight, 1.0)

    def begin_step(self, index):
        self.handle.remove()
        factor = 1 / index if index >= self.first_index else 1.0
        self.handle = register_scaling_hook(self.model[0].weight, factor)


@pytest.mark.parametrize(
    "create_program",
    [
        lambda: ChangedParameter("logging_hook"),
        lambda: AssignedInEachStep(1),
        lambda: AssignedInEachStep(2),
        lambda: ReplacedInEachStep(2),
    ],
    ids=["logging_hook", "assigned_from_step_1", "assigned_from_step_2", "replaced_from_step_2"],
)
def test_correct_program_that_changes_a_parameter_resumes(tmp_path, create_program):
    create_program().run_job(tmp_path, 5)
    assert_plain_result(create_program().run_job(tmp_path, 7), create_program, 7)


def test_hook_that_each_step_replaces_resumes_at_every_step(tmp_path):
    for final_step in range(1, 6):
        actual = ReplacedInEachStep(0).run_job(tmp_path, final_step)
    assert_plain_result(actual, lambda: ReplacedInEachStep(0), 5)


class ReplacedInPhases(Program):
    """Each step registers the hook anew, and its closure first changes in step 4."""

    handle = None

    def begin_step(self, index):
        if self.handle:
            self.handle.remove()
        self.handle = register_scaling_hook(self.model[0].weight, 0.9 ** (index // 4))


def test_job_resumes_before_the_first_change_of_a_closure(tmp_path):
    ReplacedInPhases().run_job(tmp_path, 2)
    assert_plain_result(ReplacedInPhases().run_job(tmp_path, 6), ReplacedInPhases, 6)
