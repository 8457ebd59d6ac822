"""A step that reads a changed module attribute is repeated with its initial value."""

import base64
import copy
import gc
import json
import math
import pickle
import sys
import time
import weakref
import zlib
from contextlib import closing, contextmanager, nullcontext

import numpy as np
import pytest
import torch
from jobs.known_issues import (
    BrokenPromiseError,
    check_promise,
    mark_known_issue,
    parametrize_trigger,
)
from torch import nn
from torch.overrides import BaseTorchFunctionMode, _get_current_function_mode_stack
from torch.utils.checkpoint import checkpoint
from torch_adapter.test_differential import Program
from torch_adapter.test_module_attributes import ScaledProgram

from epochfence.errors import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica
from epochfence.torch.checks import step_trials
from epochfence.torch.checks.attribute_accesses import AccessRecorder
from epochfence.torch.checks.attribute_record import decode_record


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
        if index == 2:
            self.change_model()


class WrittenBuffer(ChangedInOneStep):
    def change_model(self):
        self.model.scale.data.fill_(0.5)


class ReplacedBuffer(ChangedInOneStep):
    def change_model(self):
        self.model.scale = torch.full((1000,), 0.5)


class PrunedMask(ChangedInOneStep):
    """The mask is too large for a comparison of all its elements."""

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
        self.model[2].p = 1.0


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
        self.model.call_count += 100 * (index == 2)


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


@pytest.mark.parametrize(
    ("create_program", "name"),
    [
        (ChangedInOneStep, "temperature"),
        (WrittenBuffer, "scale"),
        (ReplacedBuffer, "scale"),
        (PrunedMask, "0.mask"),
        (ChangedDropout, "2.p"),
        (ChangedBesideCache, "temperature"),
        (NewTensor, "table"),
        (NewLargeTensor, "table"),
        (NewBuffer, "table"),
        (RemovedTensor, "table"),
        (CounterWithThreshold, "call_count"),
        (ChangedMode, "2.training"),
        (ChangedContainer, "factors"),
    ],
)
def test_resume_without_a_change_of_an_earlier_step_is_refused(tmp_path, create_program, name):
    create_program().run_job(tmp_path, 1)
    with pytest.raises(ConfigurationError, match=f"undeclared state: .* model.{name}, which"):
        for final_step in (2, 3):
            saved_step = final_step - 1
            create_program().run_job(tmp_path, final_step)
    delete_refusal(tmp_path)
    assert_plain_result(create_program().run_job(tmp_path, 1), create_program, saved_step)


class AliasedBuffer(ChangedInOneStep):
    def configure_objects(self):
        self.model.register_buffer("gain", gain := torch.ones(()), persistent=False)
        self.model.register_forward_hook(lambda _, __, outputs: outputs * gain)

    def change_model(self):
        self.model.gain.fill_(2)


@pytest.mark.parametrize("saved_step", [2, 3])
@pytest.mark.parametrize("create_program", [AddedAttribute, IntegerBesideCache, AliasedBuffer])
def test_resume_without_a_change_that_is_read_through_an_alias_is_refused(
    tmp_path, create_program, saved_step
):
    with pytest.raises(ConfigurationError, match=r"undeclared state.* step 3 (may read|reads) it"):
        create_program().run_job(tmp_path, saved_step)
        create_program().run_job(tmp_path, 5)


def delete_refusal(directory):
    """An edited source file has this effect."""
    (path,) = directory.rglob("unsaved-change.json")
    path.unlink()


@pytest.mark.parametrize("is_deterministic", [False, True])
@pytest.mark.parametrize(
    "create_program", [ChangedAfterSubmission, PrunedMask, AddedAttribute, IntegerBesideCache]
)
def test_job_is_refused_without_a_fault(tmp_path, create_program, is_deterministic):
    torch.use_deterministic_algorithms(is_deterministic)
    try:
        with pytest.raises(ConfigurationError, match="with the initial value, its result differs"):
            create_program().run_job(tmp_path, 5)
    finally:
        torch.use_deterministic_algorithms(False)
    with pytest.raises(ConfigurationError, match="An earlier run with this command line"):
        create_program().run_job(tmp_path, 5)


class CorrectedProgram(ScaledProgram):
    def begin_step(self, index):
        self.model.temperature = 0.5 if index >= 2 else 1.0


def test_corrected_program_continues_the_job(tmp_path):
    with pytest.raises(ConfigurationError, match="Assign such an attribute in every step"):
        ChangedInOneStep().run_job(tmp_path, 3)
    delete_refusal(tmp_path)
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


class FlagOfProgramVariable(Program):
    def configure_objects(self):
        self.model.has_scores, self.scores = False, []

    def begin_step(self, index):
        if index == 2:
            self.model.has_scores, self.scores = True, [0.9]
        self.log_line = self.scores[-1] if self.model.has_scores else ""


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
        FlagOfProgramVariable,
    ],
)
def test_correct_program_resumes_with_other_attributes(tmp_path, create_program):
    create_program().run_job(tmp_path, 3)
    assert_plain_result(create_program().run_job(tmp_path, 5), create_program, 5)


UNTESTED_CHANGE = mark_known_issue("no trial has tested the change of step 2")


@pytest.mark.parametrize(
    "create_program",
    [
        DerivedWithInitialValue,
        pytest.param(DerivedAtEachChange, marks=UNTESTED_CHANGE),
        pytest.param(GrowingCache, marks=UNTESTED_CHANGE),
        pytest.param(PartlyFilledTable, marks=UNTESTED_CHANGE),
        pytest.param(OptionalCache, marks=UNTESTED_CHANGE),
        pytest.param(OptionalLargeCache, marks=UNTESTED_CHANGE),
        LoggedStatistics,
    ],
)
def test_correct_program_resumes_directly_after_its_first_change(tmp_path, create_program):
    create_program().run_job(tmp_path, 2)
    try:
        assert_plain_result(create_program().run_job(tmp_path, 4), create_program, 4)
    except ConfigurationError as error:
        assert "has missed that change" in str(error)
        raise BrokenPromiseError(error) from error


class EvaluationCache(AddedAttribute):
    """Each evaluation follows a submission, and the first one is that of step 2."""

    replica = None

    def begin_step(self, index): ...

    def end_step(self, index):
        if index % 2 == 0:
            with self.replica.use_saved_state() if self.replica else nullcontext():
                self.change_model()

    def change_model(self):
        if not hasattr(self.model, "grid"):
            self.model.grid, self.model.shape = torch.arange(4), (4,)


class EvaluationCacheBesideStatistic(EvaluationCache):
    """Step 3 needs an early trial and an ordinary one."""

    def begin_step(self, index):
        self.model.stage = max(getattr(self.model, "stage", 0), index // 2)


class AliasedChangeInEvaluation(EvaluationCache):
    def change_model(self):
        self.model.factor = torch.tensor(2.0)


class AliasedChangeAroundEvaluation(AliasedChangeInEvaluation):
    """The early trial repeats the change, and so has the step's results."""

    def begin_step(self, index):
        if index == 3:
            vars(self.model)["factor"] = torch.tensor(2.0)


@pytest.mark.parametrize("create_program", [EvaluationCache, EvaluationCacheBesideStatistic])
def test_program_resumes_in_the_step_after_its_first_evaluation(tmp_path, create_program):
    create_program().run_job(tmp_path, 3)
    assert_plain_result(create_program().run_job(tmp_path, 6), create_program, 6)


@pytest.mark.parametrize(
    "create_program", [AliasedChangeInEvaluation, AliasedChangeAroundEvaluation]
)
def test_early_trial_admits_no_change_that_steps_read_through_an_alias(tmp_path, create_program):
    assert_plain_result(create_program().run_job(tmp_path, 3), create_program, 3)
    with pytest.raises(ConfigurationError, match=r"model\.factor.* step 4 .*missed that change"):
        create_program().run_job(tmp_path, 6)


class EvaluationCacheInsideStep(EvaluationCache):
    begin_step = EvaluationCache.end_step

    def end_step(self, index): ...


class EvaluationCacheWithKey(EvaluationCacheInsideStep):
    def configure_objects(self):
        self.model.length, self.model.grid = 0, None

    def change_model(self):
        if self.model.length < 4:
            self.model.length, self.model.grid = 4, torch.arange(4)
        assert self.model.grid[3] == 3


class EvaluationCacheInDictionary(EvaluationCacheInsideStep):
    def configure_objects(self):
        self.model.grids = {}

    def change_model(self):
        self.model.grids.setdefault(4, torch.arange(4))


@pytest.mark.parametrize("saved_steps", [(2,), (2, 3), (3,)])
@pytest.mark.parametrize("create_program", [EvaluationCacheInsideStep, EvaluationCacheWithKey])
def test_program_resumes_after_the_step_that_contains_its_first_evaluation(
    tmp_path, create_program, saved_steps
):
    for saved_step in saved_steps:
        create_program().run_job(tmp_path, saved_step)
    assert_plain_result(create_program().run_job(tmp_path, 6), create_program, 6)


@parametrize_trigger("saved_step", 3, 2, "no placeholder reveals an alias of the dict")
def test_program_resumes_after_its_first_evaluation_has_changed_a_dict(tmp_path, saved_step):
    EvaluationCacheInDictionary().run_job(tmp_path, saved_step)
    try:
        actual = EvaluationCacheInDictionary().run_job(tmp_path, 6)
    except ConfigurationError as error:
        assert "has missed that change" in str(error)
        raise BrokenPromiseError(error) from error
    assert_plain_result(actual, EvaluationCacheInDictionary, 6)


class EvaluationThatAffectsOnePass(EvaluationCache):
    """As with DDP's broadcast of buffers, the early trial of step 3 differs from that step."""

    def __init__(self, is_in_place):
        super().__init__()
        self.is_in_place, self.factors, self.model.grids = is_in_place, [], {}
        self.model.register_forward_hook(
            lambda _, __, outputs: outputs * (self.factors.pop() if self.factors else 1)
        )

    def end_step(self, index):
        if index == 2:
            super().end_step(index)

    def change_model(self):
        self.factors.append(0.5)
        if self.is_in_place:
            self.model.grids[4] = torch.arange(4)
        else:
            super().change_model()


@parametrize_trigger("is_in_place", False, True, "no placeholder reveals an alias of the dict")
def test_program_resumes_after_an_early_trial_that_has_differed(tmp_path, is_in_place):
    EvaluationThatAffectsOnePass(is_in_place).run_job(tmp_path, 3)
    try:
        actual = EvaluationThatAffectsOnePass(is_in_place).run_job(tmp_path, 5)
    except ConfigurationError as error:
        assert "has missed that change" in str(error)
        raise BrokenPromiseError(error) from error
    assert_plain_result(actual, lambda: EvaluationThatAffectsOnePass(is_in_place), 5)


def test_tensor_that_each_step_replaces_is_not_referenced(tmp_path):
    model, references = (program := Program()).model, []
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(4):
            model.activation, model.states = torch.rand(3), (torch.rand(3),)
            references += [weakref.ref(model.activation), weakref.ref(model.states[0])]
            program.run_step(step.index, replica.submit_gradients)
        model.activation = model.states = None
        gc.collect()
        assert [index for index, each in enumerate(references) if each() is not None] == []


def test_resume_directly_after_the_first_change_of_a_cache_needs_a_declaration(tmp_path):
    """No process has compared a step with and without the change."""
    GrowingCache().run_job(tmp_path, 2)
    with pytest.raises(ConfigurationError, match=r"derived_attributes=\['model.cached_length', 'm"):
        GrowingCache().run_job(tmp_path, 4)
    delete_refusal(tmp_path)
    names = ["model.cached_length", "model.table"]
    assert_plain_result(
        GrowingCache().run_job(tmp_path, 4, derived_attributes=names), GrowingCache, 4
    )


@pytest.mark.parametrize("value", ["model.table", [1], None])
def test_invalid_declaration_is_refused(value):
    with pytest.raises(ConfigurationError, match="is not a list of names or glob patterns"):
        Replica((program := Program()).model, program.optimizer, derived_attributes=value)


def test_state_with_the_record_of_release_0_6_resumes(tmp_path, monkeypatch):
    def pack_record(*_):
        entries = [["", "cached_length", "scalar", "9", "", []]]
        payload = zlib.compress(json.dumps([None, True, entries]).encode())
        texts.append(base64.b64encode(payload).decode())
        return np.array([b"\0\0\0\1" + len(payload).to_bytes(2) + payload], "S1024")

    with monkeypatch.context() as patches:
        texts, program = [], GrowingCache()
        patches.setattr(step_trials, "pack_record", pack_record)
        program.run_job(tmp_path, 2)
    assert program.replica._state.auxiliary.program_values["module_attributes"] == texts[-1]
    assert_plain_result(GrowingCache().run_job(tmp_path, 4), GrowingCache, 4)


def test_trial_leaves_the_values_of_the_process(tmp_path):
    (program := LoggedStatistics()).run_job(tmp_path, 3)
    warmups, trial = [(0.0, 0), (0.0, 1)], (0.0, 0)
    steps = [line for step in [(0.0, 2), (0.0, 3), (0.9, 4)] for line in (step, trial, step)]
    assert program.log_lines == [*warmups, *steps]


class FailingInTrial(FlagOfProgramVariable):
    def begin_step(self, index):
        if index == 2:
            self.model.has_scores = True
        self.log_line = {True: "scores"}[self.model.has_scores] if index > 2 else ""


def test_exception_in_a_trial_is_a_refusal(tmp_path):
    with pytest.raises(ConfigurationError, match=r"model\.has_scores.* raised KeyError") as raised:
        (program := FailingInTrial()).run_job(tmp_path, 3)
    assert isinstance(raised.value.__cause__, KeyError) and program.model.has_scores
    delete_refusal(tmp_path)
    actual = FailingInTrial().run_job(tmp_path, 2, derived_attributes=["model.has_scores"])
    assert_plain_result(actual, FailingInTrial, 2)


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
        with pytest.raises(ConfigurationError, match=r"model\.temperature, which"):
            run_loops([2, 3])
    else:
        run_loops([2, 3])
        run_loops([2, 4])
    assert "temperature" not in vars(nn.Sequential)


@pytest.mark.parametrize("accumulate", [False, True])
@pytest.mark.parametrize("has_effect", [False, True])
def test_job_gets_the_results_of_the_step_and_not_of_its_trial(tmp_path, accumulate, has_effect):
    """The first stale read, in step 3, is unpredicted, so its trial follows the step."""
    model, computations = (program := Program()).model, []
    model.count = 0

    def run_steps(replica):
        for step in replica.iter_steps(5, accumulate=accumulate):
            computations.append((step.index, step.is_warmup))
            count = model.count = model.count + 1 if step.index > 1 else 0
            for _ in step.batch_indexes:
                loss = (model(torch.full((3,), 1 / step.index)) + model.offset).square().sum()
                metrics = {"count": count} if accumulate else None
                replica.backward(loss * (count if has_effect else 1), weight=2, metrics=metrics)
            replica.submit_gradients(metrics=None if accumulate else {"count": count})
            counts.append(replica.metrics.get("count"))

    counts = []
    if has_effect:
        refusal = pytest.raises(ConfigurationError, match="step 3 reads it: with the initial value")
        with refusal, open_replica(tmp_path, program) as replica:
            run_steps(replica)
        return
    with open_replica(tmp_path, program) as replica:
        run_steps(replica)
    warmup_count = 1 if accumulate else 2  # A preview precedes the trial.
    assert computations[4:] == [
        *[(3, False)] * 2,
        *[(4, True)] * warmup_count,
        (4, False),
        *[(5, True)] * warmup_count,
        (5, False),
    ]
    assert counts[3:] == [1, 1, 2, *[2] * warmup_count, 3, *[3] * warmup_count, 4]
    assert_plain_result(model.state_dict(), Program, 5)


@pytest.mark.parametrize("has_effect", [False, True])
def test_trial_compares_only_the_assignments_that_it_makes_too(tmp_path, has_effect):
    program, best = Program(), {"loss": 0}
    program.model.count, group = 0, program.optimizer.param_groups[0]
    refusal = pytest.raises(ConfigurationError, match=r"differs in param_groups\[0\]\['lr'\]")
    replica = open_replica(tmp_path, program, state={"best": best})
    with refusal if has_effect else nullcontext(), replica as replica:
        for step in replica.iter_steps(4):
            count = program.model.count = program.model.count + (step.index > 1)
            if has_effect or not step.is_warmup:
                best["loss"], group["lr"] = step.index, 0.1 / (1 + count * has_effect)
            program.run_step(step.index, replica.submit_gradients)
    assert has_effect or best == {"loss": 4}


@pytest.mark.parametrize("has_break", [False, True])
def test_code_after_the_submission_sees_a_step_with_an_unpredicted_trial(tmp_path, has_break):
    model, saved_steps = (program := Program()).model, []
    model.total, expected = 0, Program().run_plain(3 if has_break else 5)
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(5):
            model.total += 1
            if step.index == 3:
                print(model.total)
            program.run_step(step.index, replica.submit_gradients)
            if not step.is_warmup:
                if has_break and step.index == 3:
                    break
                saved_steps.append(replica.wait_for_saved_step())
        assert all(model.state_dict()[name].equal(value) for name, value in expected.items())
        assert replica.wait_for_saved_step() == (3 if has_break else 5)
    assert has_break or {*saved_steps} == {1, 2, 3, 4, 5}


@mark_known_issue("the step's submission waits for its trial")
def test_saved_state_after_an_unpredicted_read_is_the_submitted_step(tmp_path):
    (program := Program()).model.total = 0
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(3):
            program.model.total += 1
            if step.index == 3:
                print(program.model.total)
            program.run_step(step.index, replica.submit_gradients)
            if not step.is_warmup:
                check_promise(replica.wait_for_saved_step() == step.index)


def break_in_trial(directory, begin_step=lambda *_: None, end_step=lambda *_: None, **options):
    """Read a statistic in every step, and leave at index 7. Return the saved step and state."""
    (program := Program()).model.total = 0
    with open_replica(directory, program, **options) as replica:
        for step in replica.iter_steps(20):
            program.model.total = 0.9 * program.model.total + 1
            begin_step(program.model, step)
            program.run_step(step.index, replica.submit_gradients)
            end_step(program.model, step)
            if step.index >= 7:
                break
        return replica.wait_for_saved_step(), copy.deepcopy(program.model.state_dict())


def log_and_clear_gradients(model, step):
    if not step.is_warmup:
        print(model.total)
    model.zero_grad(set_to_none=False)


@pytest.mark.parametrize("derived", [["model.total"], []])
def test_break_at_an_index_saves_that_step(tmp_path, derived):
    saved_step, state = break_in_trial(
        tmp_path, end_step=log_and_clear_gradients, derived_attributes=derived
    )
    assert saved_step == 7
    assert_plain_result(state, Program, 7)
    assert_plain_result(Program().run_job(tmp_path, 9), Program, 9)


def test_break_saves_the_weight_and_the_metrics_of_its_trial(tmp_path):
    def run_job(name, **options):
        (program := Program()).model.total = 0
        with open_replica(tmp_path / name, program, **options) as replica:
            for step in replica.iter_steps(20):
                program.model.total = 0.9 * program.model.total + 1
                replica.backward(program.model(torch.rand(3)).sum(), weight=step.index)
                replica.submit_gradients(metrics={"index": step.index})
                if step.index >= 7:
                    break
            assert replica.wait_for_saved_step() == 7 and replica.metrics == {"index": 7}
        return {name: value.tolist() for name, value in program.model.state_dict().items()}

    assert run_job("trials") == run_job("declared", derived_attributes=["model.total"])


def test_break_saves_no_metric_that_its_trial_computes_from_a_reset_attribute(tmp_path):
    (program := Program()).model.total = 0
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(20):
            program.model.total = 0.9 * program.model.total + 1
            replica.backward(program.model(torch.rand(3)).sum())
            replica.submit_gradients(metrics={"index": step.index, "total": program.model.total})
            if step.index >= 7:
                break
        assert replica.wait_for_saved_step() == 7
        total = sum(0.9**index for index in range(9))  # The job begins with two warm-ups.
        assert replica.metrics == pytest.approx({"index": 7, "total": total})


ATTRIBUTE_METRICS = {
    "small_dependence": lambda attribute, index: 1 + 1e-5 * attribute,
    "late_dependence": lambda attribute, index: attribute * (index == 7),
}


@pytest.mark.parametrize("name", ATTRIBUTE_METRICS)
@pytest.mark.parametrize("derived", [["model.last_index"], []])
def test_break_saves_the_metric_of_its_step(tmp_path, name, derived):
    (program := Program()).model.last_index = 0
    compute_metric = ATTRIBUTE_METRICS[name]
    with open_replica(tmp_path, program, derived_attributes=derived) as replica:
        for step in replica.iter_steps(20):
            previous_index, program.model.last_index = program.model.last_index, step.index
            replica.backward(program.model(torch.rand(3)).sum())
            metrics = {"value": compute_metric(previous_index, step.index)}
            replica.submit_gradients(metrics=metrics)
            if step.index >= 7:
                break
        assert replica.wait_for_saved_step() == 7
        value = replica.metrics["value"]
    expected = pytest.approx(compute_metric(6, 7), rel=1e-6)
    assert value == expected


@pytest.mark.parametrize("first_index", [7, 8])
def test_break_saves_no_gradient_that_depends_on_a_reset_attribute(tmp_path, first_index):
    def run_job(name, **options):
        (program := Program()).model.last_index = 0
        with open_replica(tmp_path / name, program, **options) as replica:
            for step in replica.iter_steps(20):
                previous_index, program.model.last_index = program.model.last_index, step.index
                scale = -1 if previous_index + 1 >= first_index else 1
                replica.backward(scale * program.model(torch.rand(3)).sum())
                replica.submit_gradients()
                if step.index >= 7:
                    break
            assert replica.wait_for_saved_step() == 7
        return {name: value.tolist() for name, value in program.model.state_dict().items()}

    expected = run_job("declared", derived_attributes=["model.last_index"])
    assert run_job("trials") == expected


def read_new_attribute(model, step):
    model.previous_flag = getattr(model, "flag", None)
    if step.index == 6:
        model.flag = True


UNUSABLE_TRIALS = {
    "is_warmup": {"begin_step": lambda _, step: step.is_warmup},
    "state_dict": {"end_step": lambda model, _: model.state_dict()},
    "parameters": {"end_step": lambda model, _: [each.clone() for each in model.parameters()]},
    "new_attribute": {"begin_step": read_new_attribute},
}


@pytest.mark.parametrize("name", UNUSABLE_TRIALS)
def test_break_submits_no_trial_that_may_differ_from_its_step(tmp_path, name):
    with pytest.raises(ConfigurationError, match=r"step 7 is not saved.*`not step\.is_warmup`"):
        break_in_trial(tmp_path, **UNUSABLE_TRIALS[name])
    delete_refusal(tmp_path)
    assert_plain_result(Program().run_job(tmp_path, 1), Program, 6)


@parametrize_trigger("derived", ["model.total"], [], "the trial may have skipped a part of step 7")
def test_break_at_an_index_saves_a_step_that_reads_is_warmup(tmp_path, derived):
    options = UNUSABLE_TRIALS["is_warmup"]
    try:
        assert break_in_trial(tmp_path, derived_attributes=derived, **options)[0] == 7
    except ConfigurationError as error:
        assert "step 7 is not saved" in str(error)
        raise BrokenPromiseError(error) from error


@pytest.mark.parametrize("loop_count", [1, 2])
def test_break_in_a_trial_of_several_batches_is_refused_unless_a_loop_follows(tmp_path, loop_count):
    (program := Program()).model.total = 0
    refusal = pytest.raises(ConfigurationError, match="step 7 is not saved")
    with refusal if loop_count == 1 else nullcontext(), open_replica(tmp_path, program) as replica:
        for _ in range(loop_count):
            for step in replica.iter_steps(20, accumulate=True):
                program.model.total = 0.9 * program.model.total + 1
                for _ in step.batch_indexes:
                    replica.backward(program.model(torch.rand(3)).sum())
                replica.submit_gradients()
                if step.index >= 7:
                    break
        assert replica.wait_for_saved_step() == 5 + loop_count


class GuardedAssignmentBesideStatistic(ScaledProgram):
    """Only the first computation of step 6, which is a warm-up, assigns the temperature."""

    phase, is_after_forward = 0, False

    def run_step(self, index, apply_gradients):
        def finish_step():
            self.assign_temperature(index)
            apply_gradients()

        self.model.mean = 0.9 * getattr(self.model, "mean", 0) + 1
        if not self.is_after_forward:
            self.assign_temperature(index)
        super().run_step(index, finish_step)

    def begin_step(self, index): ...

    def assign_temperature(self, index):
        if self.phase != index // 6:
            self.phase, self.model.temperature = index // 6, 0.5


class GuardedAssignmentAfterForward(GuardedAssignmentBesideStatistic):
    is_after_forward = True


@pytest.mark.parametrize("derived", [[], ["model.temperature"]])
@pytest.mark.parametrize("has_previews", [False, True])
def test_step_that_lacks_an_undone_assignment_is_refused(
    tmp_path, monkeypatch, derived, has_previews
):
    create_program = GuardedAssignmentBesideStatistic
    if not has_previews:  # As in a group of several ranks.
        monkeypatch.setattr(step_trials, "MAX_UNUSABLE_PREVIEW_COUNT", 0)
    with pytest.raises(ConfigurationError, match=r"step 6 assigns model\.temperature only in"):
        create_program().run_job(tmp_path, 9, derived_attributes=derived)
    delete_refusal(tmp_path)
    names = ["model.temperature", "model.mean"]
    actual = create_program().run_job(tmp_path, 9, derived_attributes=names)
    assert_plain_result(actual, create_program, 9)


@parametrize_trigger("preview_limit", 2, 0, "a trial's values may stem from its reset attributes")
def test_undone_assignment_reaches_the_later_steps(tmp_path, monkeypatch, preview_limit):
    monkeypatch.setattr(step_trials, "MAX_UNUSABLE_PREVIEW_COUNT", preview_limit)
    program = GuardedAssignmentAfterForward()
    actual = program.run_job(tmp_path, 9, derived_attributes=["model.temperature"])
    check_promise(program.model.temperature == 0.5)
    assert_plain_result(actual, GuardedAssignmentAfterForward, 9)


def read_saved_state(replica, model):
    with replica.use_saved_state():
        return model.offset.clone()


STATE_READERS = {
    "use_saved_state": read_saved_state,
    "state_dict": lambda _, model: model[1].state_dict(),
    "parameters": lambda _, model: [each.detach().clone() for each in model.parameters()],
    "data": lambda _, model: torch.cat([model[0].bias.data, model[1].bias.data]),
    "deepcopy": lambda _, model: copy.deepcopy(model).state_dict(),
    "pickle": lambda _, model: pickle.loads(pickle.dumps(model)).state_dict(),
}


def run_until_break(directory, logged_steps, read_state, final_step=7, **options):
    """Log a statistic in `logged_steps`, and return the result of `read_state` in step 7."""
    model, result = (program := Program()).model, None
    model.total = 0
    with open_replica(directory, program, **options) as replica:
        for step in replica.iter_steps(final_step):
            model.total += 1
            if step.index in logged_steps:
                print(model.total)
            program.run_step(step.index, replica.submit_gradients)
            if step.index == 7 and not step.is_warmup:
                result = read_state(replica, model)
                break
    assert not any(module._state_dict_pre_hooks for module in model.modules())
    return result


def copy_saved_model(replica, model):
    with replica.use_saved_state():
        return copy.deepcopy(model.state_dict())


@pytest.mark.parametrize("name", STATE_READERS)
def test_break_after_a_read_of_the_previous_state_is_refused(tmp_path, name):
    with pytest.raises(ConfigurationError, match=r"step 7 is not saved.*model\.total.*derived_"):
        run_until_break(tmp_path, [7], STATE_READERS[name])
    delete_refusal(tmp_path)
    actual = run_until_break(tmp_path, [7], copy_saved_model, derived_attributes=["model.total"])
    assert_plain_result(actual, Program, 7)


PARAMETER_READERS = {
    "parameters": lambda model: torch.cat([each.detach().flatten() for each in model.parameters()]),
    "data": lambda model: torch.cat([model[0].bias.data, model[1].bias.data]),
}


@pytest.mark.parametrize("name", PARAMETER_READERS)
@pytest.mark.parametrize("is_predicted", [False, True])
@pytest.mark.parametrize("derived", [["model.total"], []])
def test_parameters_before_a_break_are_current_or_refused(tmp_path, name, is_predicted, derived):
    copies = []

    def copy_parameters(model):
        copies.append(PARAMETER_READERS[name](model))

    try:
        if is_predicted:
            break_in_trial(
                tmp_path,
                end_step=lambda model, _: copy_parameters(model),
                derived_attributes=derived,
            )
        else:
            run_until_break(
                tmp_path, [7], lambda _, model: copy_parameters(model), derived_attributes=derived
            )
    except ConfigurationError as error:
        assert not derived and "step 7 is not saved" in str(error)
        return
    (program := Program()).run_plain(7)
    assert copies[-1].equal(PARAMETER_READERS[name](program.model))


@pytest.mark.parametrize("name", ["weight_norm", "compiled_metric"])
@parametrize_trigger("derived", ["model.total"], [], "a function mode observes the parameters")
def test_log_before_a_break_saves_its_step(tmp_path, name, derived):
    torch.compiler.reset()
    compute_metric = torch.compile(
        lambda values: values.unflatten(0, (2, 2)).sum(), backend="eager", fullgraph=True
    )

    def log_value(model, _):
        print(model[0].weight.norm() if name == "weight_norm" else compute_metric(torch.ones(4)))

    try:
        saved_step, state = break_in_trial(tmp_path, end_step=log_value, derived_attributes=derived)
    except (ConfigurationError, torch._dynamo.exc.Unsupported) as error:
        check_promise(False, error)
    assert saved_step == 7
    assert_plain_result(state, Program, 7)


@parametrize_trigger("resumed_step", 5, 6, "the first warm-up of a resume has the index 7")
def test_break_at_the_first_index_of_a_resume_saves_that_step(tmp_path, resumed_step):
    Program().run_job(tmp_path, resumed_step)
    with open_replica(tmp_path, program := Program()) as replica:
        for step in replica.iter_steps(20):
            program.run_step(step.index, replica.submit_gradients)
            if step.index >= 7:
                break
        saved_step = replica.wait_for_saved_step()
    assert saved_step in (6, 7)
    check_promise(saved_step == 7)


def test_break_after_a_use_of_metadata_saves_its_step(tmp_path):
    def use_metadata(_, model):
        model.zero_grad()
        with torch.device("cpu"):
            return [(each.shape, each.numel(), each.requires_grad) for each in model.parameters()]

    run_until_break(tmp_path, [7], use_metadata)
    assert not _get_current_function_mode_stack()
    assert_plain_result(Program().run_job(tmp_path, 1), Program, 7)


@contextmanager
def use_default_device():
    torch.set_default_device("cpu")
    try:
        yield
    finally:
        torch.set_default_device(None)


@pytest.mark.parametrize(
    "create_mode", [BaseTorchFunctionMode, lambda: torch.device("cpu"), use_default_device]
)
def test_trials_keep_the_modes_and_the_compiled_code_of_the_program(tmp_path, create_mode):
    torch.compiler.reset()
    (program := Program()).model.total = 0
    evaluate_model = torch.compile(program.model, backend="eager", fullgraph=True)
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(5):
            program.model.total = 0.9 * program.model.total + 1
            with create_mode():
                program.run_step(step.index, replica.submit_gradients)
            evaluate_model(torch.ones(3))
    assert not _get_current_function_mode_stack()
    assert_plain_result(program.model.state_dict(), Program, 5)


def test_model_that_is_saved_before_a_break_has_the_step_of_a_periodic_log(tmp_path):
    assert_plain_result(run_until_break(tmp_path, [1, 3, 5, 7], copy_saved_model), Program, 7)


def test_break_saves_no_untested_step_of_a_process_that_lacks_the_value(tmp_path):
    run_until_break(tmp_path, [7], None, final_step=4)
    with pytest.raises(ConfigurationError, match=r"step 7 is not saved.* lacks the job's value"):
        run_until_break(tmp_path, [7], lambda *_: None)


class NoisyCache(OptionalCache):
    """The noise begins after the check of the new job. Only `factor` has an effect."""

    factor = 1

    def begin_step(self, index):
        super().begin_step(index)
        self.count = getattr(self, "count", 0) + (index > 1)

    def scale_outputs(self, model, _, outputs):
        noise = 1 + 0.01 * math.sin(self.count**2)
        return outputs * noise * (1.5 if model.table is None else model.table[-1] * self.factor)


def test_trial_tells_noise_from_the_effect_of_an_attribute(tmp_path):
    NoisyCache().run_job(tmp_path / "cache", 6)
    (program := NoisyCache()).factor = 2
    with pytest.raises(ConfigurationError, match="step 3 reads it"):
        program.run_job(tmp_path / "state", 6)


def test_cache_is_accepted_beside_a_schedule_that_skips_warmups(tmp_path):
    program, progress = GrowingCache(), {"count": 0}
    with open_replica(tmp_path, program, state={"progress": progress}) as replica:
        for step in replica.iter_steps(6):
            progress["count"] += not step.is_warmup
            program.optimizer.param_groups[0]["lr"] = 0.1 / (1 + progress["count"])
            program.run_step(step.index, replica.submit_gradients)
    assert progress == {"count": 6}


def test_compiled_layers_share_their_graphs_with_watched_attributes(tmp_path):
    class Layer(nn.Linear):
        scale = 1.0

        def forward(self, inputs):
            self.activation = super().forward(inputs)
            return self.activation * self.scale

    def count_graph(graph, _):
        graphs.append(graph)
        return graph.forward

    torch.compiler.reset()
    graphs, program = [], Program()
    program.model = nn.Sequential(*(Layer(2, 2) for _ in range(12)))
    program.optimizer = torch.optim.SGD(program.model.parameters())
    for layer in program.model:
        layer.compile(backend=count_graph, fullgraph=True)
    refusal = pytest.raises(ConfigurationError, match=r"model\.5\.scale, which.* step 10 reads it")
    with refusal, open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(10):
            if step.index == 9:
                assert len(graphs) == 2
                program.model[5].scale = 0.5
            replica.backward(program.model(torch.ones(2, requires_grad=True) * 1).sum())
            replica.submit_gradients()


class GainBlock(nn.Linear):
    gain = 1.0

    def forward(self, inputs):
        return super().forward(inputs) * self.gain


def test_class_keeps_its_default_of_a_watched_attribute(tmp_path):
    program = Program()
    program.model = GainBlock(2, 2)
    program.optimizer = torch.optim.SGD(program.model.parameters())
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(4):
            program.model.gain = program.model.norm = GainBlock.gain * step.index
            assert program.model.gain == step.index and not hasattr(GainBlock, "norm")
            replica.backward(program.model(torch.ones(2)).sum())
            replica.submit_gradients()


@pytest.mark.parametrize("has_stale_read", [False, True])
def test_read_inside_a_compiled_checkpoint_is_observed(tmp_path, has_stale_read):
    def compute_loss(inputs):
        return checkpoint(program.model, inputs, use_reentrant=False).sum()

    torch.compiler.reset()
    program, forward = Program(), torch.compile(compute_loss, backend="aot_eager", fullgraph=True)
    program.model = GainBlock(2, 2)
    program.optimizer = torch.optim.SGD(program.model.parameters())
    refusal = pytest.raises(ConfigurationError, match=r"model\.gain, which.* step 5 reads it")
    with refusal if has_stale_read else nullcontext(), open_replica(tmp_path, program) as job:
        for step in job.iter_steps(5):
            if step.index == 1 or (has_stale_read and step.index < 5):
                program.model.gain = 0.5 if step.index == 1 else 0.25
            job.backward(forward(torch.ones(2)))
            job.submit_gradients()


@pytest.mark.filterwarnings("ignore:.*torch.jit.script.* is deprecated")
def test_module_with_a_watched_mode_can_be_scripted(tmp_path):
    model = (program := ChangedMode()).model
    with open_replica(tmp_path, program) as replica:
        for step in replica.iter_steps(5):
            model.train()
            replica.backward(model(torch.ones(3)).sum() + model.offset.sum())
            replica.submit_gradients()
            if not step.is_warmup:
                with replica.use_saved_state():
                    assert torch.jit.script(model[2].eval())(torch.ones(2)).equal(torch.ones(2))
    assert "__overloads__" not in str(decode_record(read_record(replica), None, ["model.2"]))


@parametrize_trigger("fullgraph", False, True, "Dynamo sees the observing property")
def test_compiled_code_reads_the_class_default_of_a_watched_attribute(fullgraph):
    torch.compiler.reset()
    scale = torch.compile(lambda x: x * GainBlock.gain, backend="eager", fullgraph=fullgraph)
    with closing(AccessRecorder({"model": GainBlock(2, 2)})) as recorder:
        recorder.watch_attributes(["model.gain"])
        try:
            assert scale(torch.ones(())) == 1
        except torch._dynamo.exc.Unsupported as error:
            raise BrokenPromiseError(error) from error


def read_record(replica):
    return replica._state.auxiliary.program_values.get("module_attributes", "")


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
    assert len(submissions[0]) == 7 and submissions[0] == submissions[1]
    assert_plain_result(results[0], lambda: ChangedVariable(2), 4)
    assert not results[1]["0.weight"].equal(ChangedVariable().run_plain(4)["0.weight"])
