"""Module attributes are no state. A job is refused unless the program derives them."""

import random

import pytest
import torch
from torch_adapter.test_differential import Program

from epochfence.errors import ProgramRefusedError


class ScaledProgram(Program):
    def configure_objects(self):
        self.model.temperature, self.model.stage, self.values = 1.0, 0, {"temperature": 1.0}
        self.model.register_buffer("scale", torch.ones(1000), persistent=False)
        self.model.register_forward_hook(
            lambda model, _, outputs: outputs * model.temperature * model.scale[0]
        )


class DerivedFromStep(ScaledProgram):
    def begin_step(self, index):
        if self.model.stage != (stage := min(index, 1)):
            self.model.stage = stage
            self.model.scale.data.fill_(0.5**stage)


class DerivedFromSmallState(ScaledProgram):
    def begin_step(self, index):
        self.values["temperature"] *= 0.9
        self.model.temperature = self.values["temperature"]


class ChangedAttribute(ScaledProgram):
    def begin_step(self, index):
        self.model.temperature *= 0.9


class ChangedNonPersistentBuffer(ScaledProgram):
    def begin_step(self, index):
        self.model.scale *= 0.9


class ChangedVariable(ScaledProgram):
    temperature = 1.0

    def begin_step(self, index):
        self.model.temperature = self.temperature = self.temperature * 0.9


class ScheduledByOwnCounter(ScaledProgram):
    count = 0

    def begin_step(self, index):
        self.count += 1
        self.optimizer.param_groups[0]["lr"] = self.count / 100


def run_job(directory, create_program, final_step, **options):
    program = create_program()
    return program.run_job(directory, final_step, state={"values": program.values}, **options)


@pytest.mark.parametrize("create_program", [DerivedFromStep, DerivedFromSmallState])
def test_resumed_program_equals_the_plain_loop(tmp_path, create_program):
    run_job(tmp_path, create_program, 1)
    actual, expected = run_job(tmp_path, create_program, 2), create_program().run_plain(2)
    assert all(actual[name].equal(value) for name, value in expected.items())


@pytest.mark.parametrize(
    ("create_program", "subject"),
    [
        (ChangedAttribute, "gradient"),
        (ChangedNonPersistentBuffer, "gradient"),
        (ChangedVariable, "gradient"),
        (ScheduledByOwnCounter, r"param_groups\[0\]\['lr'\]"),
    ],
)
def test_job_with_undeclared_state_is_refused(tmp_path, create_program, subject):
    for final_step in (1, 2):  # At the start, and at a resume.
        with pytest.raises(ProgramRefusedError, match=f"undeclared state.*{subject}"):
            run_job(tmp_path, create_program, final_step)
        # The refusal has saved no step, so the job still ends on the correct step 1.
        actual = run_job(tmp_path, create_program, 1, warmup_check=False)
        expected = create_program().run_plain(1)
        assert all(actual[name].equal(value) for name, value in expected.items())


def test_resume_of_an_unseeded_model_is_checked(tmp_path):
    def create_program():
        program = ChangedAttribute()
        with torch.no_grad():
            next(program.model.parameters()).add_(random.SystemRandom().random())
        return program

    run_job(tmp_path, create_program, 1, warmup_check=False)
    with pytest.raises(ProgramRefusedError, match="undeclared state"):
        run_job(tmp_path, create_program, 2)


def test_resume_exposes_no_earlier_state(tmp_path):
    """A file that the loop writes without checking `is_warmup` never gets the initial weights."""
    Program().run_job(tmp_path, 2)
    program, observed = Program(), []
    program.begin_step = lambda index: observed.append(
        (index, {name: value.clone() for name, value in program.model.state_dict().items()})
    )
    program.run_job(tmp_path, 3)
    (expected := Program()).run_plain(2)
    assert [index for index, _ in observed] == [3, 3]
    for name, value in expected.model.state_dict().items():
        assert all(state[name].equal(value) for _, state in observed)


class ResetAfterFirstStep(ScaledProgram):
    def begin_step(self, index):
        if index <= 2:
            self.model.temperature = index / 2


def test_resume_repeats_no_assignment_of_the_first_step(tmp_path):
    run_job(tmp_path, ResetAfterFirstStep, 2)
    actual, expected = run_job(tmp_path, ResetAfterFirstStep, 3), ResetAfterFirstStep().run_plain(3)
    assert all(actual[name].equal(value) for name, value in expected.items())
