"""Module attributes are no state. A resume is refused unless the program derives them."""

from contextlib import suppress

import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from torch_adapter.test_differential import Program

from epochfence.errors import ProgramRefusedError, StepRefusedError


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


def run_job(directory, create_program, final_step):
    program = create_program()
    return program.run_job(directory, final_step, state={"values": program.values})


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
def test_resume_with_undeclared_state_is_refused(tmp_path, create_program, subject):
    run_job(tmp_path, create_program, 1)
    with pytest.raises(ProgramRefusedError, match=f"undeclared state.*{subject}"):
        run_job(tmp_path, create_program, 2)
    # The refusal has saved no step, so the job still ends on the correct step 1.
    actual, expected = run_job(tmp_path, create_program, 1), create_program().run_plain(1)
    assert all(actual[name].equal(value) for name, value in expected.items())


class CheckpointingProgram(Program):
    """Records the saved step that each `use_saved_state` block would write to a file."""

    def __init__(self, hook_name=None):
        super().__init__()
        self.saved_indexes = []
        if hook_name:
            setattr(self, hook_name, self.save_checkpoint)

    def save_checkpoint(self, _):
        with self.replica.use_saved_state() as saved_index:
            self.saved_indexes.append(saved_index)


@pytest.mark.parametrize(("hook_name", "expected"), [("begin_step", [2]), ("end_step", [3])])
def test_program_that_saves_in_step_one_is_not_calibrated(tmp_path, hook_name, expected):
    CheckpointingProgram(hook_name).run_job(tmp_path, 2)
    (program := CheckpointingProgram(hook_name)).run_job(tmp_path, 3)
    assert program.saved_indexes == expected


def test_calibration_never_yields_the_initial_state_as_saved(tmp_path):
    CheckpointingProgram().run_job(tmp_path, 2)
    with pytest.raises(StepRefusedError, match="repeats step 1"):
        CheckpointingProgram("begin_step").run_job(tmp_path, 3)
    (program := CheckpointingProgram("begin_step")).run_job(tmp_path, 3)
    assert program.saved_indexes == [2]


class ChangedInOneStep(ScaledProgram):
    def begin_step(self, index):
        if index == 2:
            self.model.temperature = 0.5


class ResetAfterFirstStep(ScaledProgram):
    def begin_step(self, index):
        if index <= 2:
            self.model.temperature = index / 2


@pytest.mark.parametrize(
    "create_program",
    [
        pytest.param(ChangedInOneStep, marks=mark_known_issue("step 1 changes nothing")),
        pytest.param(ResetAfterFirstStep, marks=mark_known_issue("step 1's assignment remains")),
    ],
)
def test_attribute_of_an_earlier_step_is_restored_or_refused(tmp_path, create_program):
    run_job(tmp_path, create_program, 2)
    with suppress(ProgramRefusedError):
        actual, expected = run_job(tmp_path, create_program, 3), create_program().run_plain(3)
        check_promise(all(actual[name].equal(value) for name, value in expected.items()))
