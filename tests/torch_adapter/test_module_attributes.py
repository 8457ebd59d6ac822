"""Module attributes are no state. A resume keeps those that the program derives or declares."""

import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from torch_adapter.test_differential import Program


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


@pytest.mark.parametrize(
    "create_program",
    [
        DerivedFromStep,
        DerivedFromSmallState,
        *(
            pytest.param(each, marks=mark_known_issue("no update has the change"))
            for each in (ChangedAttribute, ChangedNonPersistentBuffer, ChangedVariable)
        ),
    ],
)
def test_resumed_program_equals_the_plain_loop(tmp_path, create_program):
    for final_step in (1, 2):
        program = create_program()
        actual = program.run_job(tmp_path, final_step, state={"values": program.values})
    expected = create_program().run_plain(2)
    check_promise(all(actual[name].equal(value) for name, value in expected.items()))
