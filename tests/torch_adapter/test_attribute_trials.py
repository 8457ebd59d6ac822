"""A resume compares its module attributes with those that the job's steps have changed."""

import gc
import sys
import time
import weakref
from contextlib import contextmanager, suppress

import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from torch import nn
from torch_adapter.test_differential import Program
from torch_adapter.test_module_attributes import ScaledProgram

from epochfence.errors import ProgramRefusedError, RestartRequiredError
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica
from epochfence.torch.checks import attribute_record
from epochfence.torch.checks.attribute_values import Attribute, ModelValues


def assert_plain_result(actual, create_program, final_step):
    expected = create_program().run_plain(final_step)
    assert all(actual[name].equal(value) for name, value in expected.items())


class ChangedInOneStep(ScaledProgram):
    def begin_step(self, index):
        if index == 2:
            self.change_model()

    def change_model(self):
        self.model.temperature = 0.5


class ChangedAfterSubmission(ChangedInOneStep):
    def begin_step(self, index): ...

    def end_step(self, index):
        if index == 1:
            self.change_model()


class WrittenBuffer(ChangedInOneStep):
    def change_model(self):
        self.model.scale.data.fill_(0.5)


class ReplacedBuffer(ChangedInOneStep):
    def change_model(self):
        self.model.scale = torch.full((1000,), 0.5)


class PrunedMask(ChangedInOneStep):
    """The recorded elements change the result by less than the tolerance for scalars."""

    def configure_objects(self):
        self.model[0].register_buffer("mask", torch.ones(300, 300), persistent=False)
        self.model[0].register_forward_hook(lambda module, _, outputs: outputs * module.mask.mean())

    def change_model(self):
        self.model[0].mask[200:] = 0


class AddedAttribute(ChangedInOneStep):
    def configure_objects(self):
        self.model.register_forward_hook(lambda m, _, outputs: outputs * vars(m).get("factor", 1))

    def change_model(self):
        self.model.factor = 2


class ChangedDropout(ChangedInOneStep):
    def configure_objects(self):
        self.model.append(nn.Dropout(0.0))

    def change_model(self):
        self.model[2].p = 0.5


class ChangedBesideCache(ChangedInOneStep):
    def change_model(self):
        self.model.temperature, self.model.examples = 0.5, [torch.ones(2)]


class NewTensor(ChangedInOneStep):
    length = 16

    def configure_objects(self):
        self.model.table = None
        self.model.register_forward_hook(self.scale_outputs)

    def scale_outputs(self, model, _, outputs):
        return outputs if model.table is None else outputs * model.table[-1]

    def change_model(self):
        self.model.table = torch.linspace(1, 1.5, self.length)


class NewBuffer(NewTensor):
    def configure_objects(self):
        self.model.register_buffer("table", None, persistent=False)
        self.model.register_forward_hook(self.scale_outputs)


class RemovedTensor(NewTensor):
    def configure_objects(self):
        super().configure_objects()
        self.model.table = torch.full((1000,), 1.5)

    def change_model(self):
        self.model.table = None


class NewLargeTensor(NewTensor):
    length = 1000


class CounterWithThreshold(Program):
    def configure_objects(self):
        def scale_outputs(model, _, outputs):
            model.call_count += 1
            return outputs * (2 if model.call_count > 100 else 1)

        self.model.call_count = 0
        self.model.register_forward_hook(scale_outputs)

    def begin_step(self, index):
        self.model.call_count += 100 * (index == 1)


@pytest.mark.parametrize(
    ("create_program", "subject"),
    [
        (ChangedInOneStep, r"model\.temperature is 0\.5 in the job and 1\.0 in this process"),
        (ChangedAfterSubmission, r"model\.temperature is 0\.5"),
        (WrittenBuffer, r"model\.scale has other elements"),
        (ReplacedBuffer, r"model\.scale has other elements"),
        (PrunedMask, r"model\.0\.mask has other elements"),
        (AddedAttribute, r"model\.factor is 2 in the job and absent"),
        (ChangedDropout, r"model\.2\.p is 0\.5"),
        (ChangedBesideCache, r"model\.temperature is 0\.5"),
        (NewTensor, r"model\.table is a tensor in the job and None in this process"),
        (NewBuffer, r"model\.table is a tensor in the job and None in this process"),
        (RemovedTensor, r"model\.table is None in the job and a tensor in this process"),
        (CounterWithThreshold, r"model\.call_count is \d+ in the job"),
    ],
)
def test_resume_without_a_change_of_an_earlier_step_is_refused(tmp_path, create_program, subject):
    expected = create_program().run_job(tmp_path, 2)
    with pytest.raises(ProgramRefusedError, match=f"undeclared state: {subject}.*changes gradient"):
        create_program().run_job(tmp_path, 3)
    actual = create_program().run_job(tmp_path, 2)  # The refusal has saved no step.
    assert all(actual[name].equal(value) for name, value in expected.items())


class ChangedMode(ChangedInOneStep):
    def configure_objects(self):
        self.model.append(nn.Dropout(1.0))

    def change_model(self):
        self.model[2].eval()


class ChangedContainer(ChangedInOneStep):
    def configure_objects(self):
        self.model.factors = [1.0]
        self.model.register_forward_hook(lambda model, _, outputs: outputs * model.factors[0])

    def change_model(self):
        self.model.factors[0] = 0.5


class IntegerBesideCache(AddedAttribute):
    def change_model(self):
        self.model.factor, self.model.examples = 2, [torch.ones(2)]


@mark_known_issue("no trial has the changed value")
@pytest.mark.parametrize(
    "create_program", [ChangedMode, ChangedContainer, IntegerBesideCache, NewLargeTensor]
)
def test_change_outside_the_record_is_refused(tmp_path, create_program):
    create_program().run_job(tmp_path, 2)
    with suppress(ProgramRefusedError):
        actual, expected = create_program().run_job(tmp_path, 3), create_program().run_plain(3)
        check_promise(all(actual[name].equal(value) for name, value in expected.items()))


class CorrectedProgram(ScaledProgram):
    def begin_step(self, index):
        self.model.temperature = 0.5 if index >= 2 else 1.0


def test_corrected_program_continues_the_job(tmp_path):
    ChangedInOneStep().run_job(tmp_path, 3)
    assert_plain_result(CorrectedProgram().run_job(tmp_path, 4), ChangedInOneStep, 4)


class DerivedWithInitialValue(ScaledProgram):
    """The resumed step assigns the objects and the elements that the model already has."""

    def begin_step(self, index):
        self.model.temperature = 0.5 if index == 2 else 1.0
        self.model.scale.data.fill_(0.5 if index == 2 else 1.0)


class DerivedAtEachChange(ScaledProgram):
    def begin_step(self, index):
        if self.model.stage != (stage := int(index == 2)):
            self.model.stage = stage
            self.model.scale.fill_(0.5**stage)


class GrowingCache(Program):
    def configure_objects(self):
        def add_positions(model, _, outputs):
            if self.length > model.cached_length:
                model.cached_length, model.table = self.length, torch.arange(self.length) / 9
            return outputs * model.table.view(model.cached_length)[self.length - 1]

        self.model.cached_length = 4
        self.model.register_buffer("table", torch.arange(4) / 9, persistent=False)
        self.model.register_forward_hook(add_positions)

    def begin_step(self, index):
        self.length = 9 if index == 2 else 3


class PartlyFilledTable(GrowingCache):
    def configure_objects(self):
        def add_positions(model, _, outputs):
            if self.length > model.filled_length:
                model.filled_length = self.length
                model.table[: self.length] = torch.arange(self.length) / 9
            return outputs * model.table[self.length - 1]

        self.model.filled_length, self.model.table = 4, torch.zeros(10)
        self.model.table[:4] = torch.arange(4) / 9
        self.model.register_forward_hook(add_positions)


class OptionalCache(NewTensor):
    """A step without the table computes the same factor."""

    def scale_outputs(self, model, _, outputs):
        return outputs * (1.5 if model.table is None else model.table[-1])


class OptionalLargeCache(OptionalCache):
    length = 1000


class LoggedStatistics(Program):
    def configure_objects(self):
        def record_outputs(model, _, outputs):
            model.activation, model.mean, model.time = outputs, outputs.mean().item(), time.time()
            model.call_count += 1
            model.totals += outputs.detach()

        self.model.call_count, self.model.best_score, self.log_lines = 0, 0.0, []
        self.model.register_buffer("totals", torch.zeros(2), persistent=False)
        self.model.register_forward_hook(record_outputs)

    def begin_step(self, index):
        self.model.train()
        self.log_lines.append((self.model.best_score, self.model.call_count))
        if index == 2:
            self.model.best_score = 0.9

    def end_step(self, index):
        self.model.eval()


@pytest.mark.parametrize(
    "create_program",
    [
        DerivedWithInitialValue,
        DerivedAtEachChange,
        GrowingCache,
        PartlyFilledTable,
        OptionalCache,
        OptionalLargeCache,
        LoggedStatistics,
    ],
)
def test_correct_program_resumes_with_other_attributes(tmp_path, create_program):
    create_program().run_job(tmp_path, 2)
    assert_plain_result(create_program().run_job(tmp_path, 4), create_program, 4)


def test_trial_leaves_the_values_of_the_process(tmp_path):
    LoggedStatistics().run_job(tmp_path, 5)
    (program := LoggedStatistics()).run_job(tmp_path, 6)
    assert program.log_lines == [(0.0, 0), (0.0, 1), (0.9, 5), (0.0, 2)]


class InconsistentInTrial(Program):
    def configure_objects(self):
        self.model.has_scores, self.scores = False, []

    def begin_step(self, index):
        if index == 2:
            self.model.has_scores, self.scores = True, [0.9]
        self.log_line = self.scores[-1] if self.model.has_scores else ""


def test_exception_in_a_trial_needs_one_restart(tmp_path):
    InconsistentInTrial().run_job(tmp_path, 2)
    with pytest.raises(RestartRequiredError, match=r"model\.has_scores is True") as raised:
        InconsistentInTrial().run_job(tmp_path, 3)
    assert isinstance(raised.value.__cause__, IndexError)
    assert_plain_result(InconsistentInTrial().run_job(tmp_path, 3), InconsistentInTrial, 3)


@contextmanager
def open_replica(directory, program, **options):
    with Cluster(directory, group_count=1, command=[sys.executable]) as cluster:
        cluster.start(cluster.services[0])
        cluster.wait_until(lambda _: True)
        options.update(quorum=str(cluster.addresses[0]), group=0, data_dir=directory / "member")
        with Replica(program.model, program.optimizer, **options) as replica:
            yield replica


@pytest.mark.parametrize("temperature", [1.0, 0.25, None])
def test_assignment_between_two_loops_replaces_the_jobs_value(tmp_path, temperature):
    def run_loops(final_steps):
        with open_replica(tmp_path, program := ChangedInOneStep()) as replica:
            for final_step in final_steps:
                for step in replica.iter_steps(final_step):
                    program.run_step(step.index, replica.submit_gradients)
                if temperature is not None:
                    program.model.temperature = temperature

    run_loops([2])
    if temperature is None:
        with pytest.raises(ProgramRefusedError, match=r"model\.temperature is 0\.5"):
            run_loops([2, 3])
    else:
        run_loops([2, 3])
        run_loops([2, 4])
    assert "__setattr__" not in vars(nn.Sequential)


class ChangedVariable(Program):
    """With `last_step=2`, only that step has the factor, so a resume after it is correct."""

    factor = 1.0

    def __init__(self, last_step=None):
        super().__init__()
        self._last_step = last_step
        self.model.register_forward_hook(lambda _, __, outputs: outputs * self.factor)

    def begin_step(self, index):
        if index == 2:
            self.factor = 0.5
        elif self._last_step and index > self._last_step:
            self.factor = 1.0


def test_lost_variable_is_indistinguishable_from_a_correct_program(tmp_path, monkeypatch):
    """Both programs give the library the same values, so it must admit or refuse both."""

    def record_submission(replica):
        parameters = replica._state.parameters.named.values()
        tensors = [tensor.tolist() for p in parameters for tensor in (p, p.grad)]
        attributes = [
            {name: value for name, value in vars(module).items() if not name.startswith("_")}
            for module in replica._state.parameters.model.modules()
        ]
        submissions[-1].append((tensors, attributes))
        submit_gradients(replica)

    submissions, results, submit_gradients = [], [], Replica.submit_gradients
    monkeypatch.setattr(Replica, "submit_gradients", record_submission)
    for last_step in (2, None):
        submissions.append([])
        ChangedVariable(last_step).run_job(tmp_path / str(last_step), 2)
        results.append(ChangedVariable(last_step).run_job(tmp_path / str(last_step), 4))
    assert len(submissions[0]) == 6 and submissions[0] == submissions[1]
    assert_plain_result(results[0], lambda: ChangedVariable(2), 4)
    assert not results[1]["0.weight"].equal(ChangedVariable().run_plain(4)["0.weight"])


def decode_values(values):
    program_values = {}
    update = {attribute_record.ATTRIBUTES_KEY: attribute_record.pack_record(values, "first")}
    attribute_record.store_record(update, program_values)
    text = program_values.get(attribute_record.ATTRIBUTES_KEY, "")
    assert not attribute_record.decode_record(text, "second").values
    return attribute_record.decode_record(text, "first")


def test_full_record_keeps_the_modules_that_changed_first():
    values = ModelValues(model := nn.Sequential(*(nn.Dropout() for _ in range(500))))
    model[-1].p = 0.25
    values.find_changes()
    assert decode_values(values).is_complete
    for index, module in enumerate(model):
        module.mean = 1 / (index + 3)
    values.find_changes()
    record = decode_values(values)
    assert not record.is_complete and record.values[Attribute("499", "p")].parse_scalar() == 0.25


def test_full_record_omits_whole_tensors_before_any_module():
    values = ModelValues(model := nn.Sequential(*(nn.Dropout() for _ in range(20))))
    for module in model:
        module.table = torch.rand(64)
    model[-1].p = 0.25
    values.find_changes()
    assert decode_values(values).is_complete


def test_tensor_that_each_step_writes_is_neither_recorded_nor_referenced():
    values = ModelValues(model := nn.Linear(1, 1))
    for _ in range(2):
        model.activation, model.states = torch.rand(3), (torch.rand(3),)
        values.find_changes()
    assert Attribute("", "activation") not in decode_values(values).values
    references = weakref.ref(model.activation), weakref.ref(model.states[0])
    model.activation = model.states = None
    gc.collect()
    assert not any(reference() is not None for reference in references)
