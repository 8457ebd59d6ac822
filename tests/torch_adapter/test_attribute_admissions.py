"""Drives the attribute checks of several processes through exact sequences of steps."""

from contextlib import suppress
from functools import partial

import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from torch import nn

from epochfence.errors import ProgramRefusedError, RestartRequiredError
from epochfence.protocol.steps import Step
from epochfence.torch.checks.attribute_record import ATTRIBUTES_KEY, store_record
from epochfence.torch.checks.attribute_trials import AttributeTrials


class Process:
    """`prepare_step` gets the process, the step index and the batch index."""

    def __init__(self, program_values, prepare_step):
        self.model, self.phase = nn.Identity(), None
        self.model.scale, self.model.width, self.model.key, self.model.table = 1.0, 1, None, None
        self.model.register_buffer("mask", torch.ones(4), persistent=False)
        self.model.register_buffer("bias", None, persistent=False)
        self._program_values, self._prepare_step = program_values, prepare_step
        self.trials = AttributeTrials(
            self.model, lambda: program_values, None, has_partial_warmups=False
        )

    def compute_step(self, index, batch_index=0, *, is_warmup=False, is_trial=False):
        step, model = Step(index, batch_index, is_warmup, 1, 0), self.model
        try:
            self.trials.begin_step(step, is_inside_loop=True, is_trial=is_trial)
            self._prepare_step(self, index, batch_index)
            tensors = [each for each in (model.mask, model.table, model.bias) if each is not None]
            result = model.scale * model.width * sum(each.sum().item() for each in tensors)
            record = self.trials.finish_step(is_contributed=not is_warmup)
        except BaseException:
            self.trials.close()
            raise
        if not is_warmup:
            store_record({ATTRIBUTES_KEY: record}, self._program_values)
        return result

    def train_steps(self, first_index, last_index, batch_index=0):
        return [self.compute_step(i, batch_index) for i in range(first_index, last_index + 1)][-1]

    def plan_trials(self, index, batch_index=0):
        for _ in range(2):
            self._result = self.compute_step(index, batch_index, is_warmup=True)
        return self.trials.plan_trials()

    def check_and_train(self, index, batch_index=0):
        if self.plan_trials(index, batch_index):
            result = self.compute_step(index, batch_index, is_warmup=True, is_trial=True)
            self.trials.finish_trial(() if result == self._result else ("gradient",))
        return self.compute_step(index, batch_index)


def assign_scale_per_phase(process, index, _):
    if process.phase != (phase := index // 5):
        process.phase, process.model.scale = phase, 0.5 if phase == 1 else 1.0


def fill_mask_per_phase(process, index, _):
    if process.phase != (phase := index // 5):
        process.phase = phase
        process.model.mask.fill_(0.5 if phase == 1 else 1.0)


@pytest.mark.parametrize("prepare_step", [assign_scale_per_phase, fill_mask_per_phase])
@pytest.mark.parametrize("saved_step", range(1, 12))
def test_guarded_assignment_resumes_at_every_step(prepare_step, saved_step):
    (first := Process(values := {}, prepare_step)).train_steps(1, saved_step)
    actual = Process(values, prepare_step).check_and_train(saved_step + 1)
    assert actual == first.compute_step(saved_step + 1)
    assert "__setattr__" not in vars(nn.Identity)


@pytest.mark.parametrize("prepare_step", [assign_scale_per_phase, fill_mask_per_phase])
def test_guarded_assignment_restarts_only_if_a_rollback_repeats_its_step(prepare_step):
    for last_index in range(2, 16):
        for saved_step in range(1, last_index):
            (process := Process(values := {}, prepare_step)).train_steps(1, saved_step)
            saved_values, expected = dict(values), process.compute_step(saved_step + 1)
            for index in range(saved_step + 2, last_index + 1):
                process.compute_step(index)
            values.clear()
            values.update(saved_values)
            try:
                actual = process.check_and_train(saved_step + 1)
            except RestartRequiredError:
                assert (saved_step + 1) % 5 == 0
                actual = Process(values, prepare_step).check_and_train(saved_step + 1)
            assert actual == expected


def test_rollback_to_a_step_that_assigns_after_its_forward_pass_restarts():
    def assign_late(process, index, _):
        process.model.width = int(4 * process.model.scale)  # The forward pass reads `scale`.
        if index == 5:
            process.model.scale = 0.5

    (process := Process(values := {}, assign_late)).train_steps(1, 4)
    saved_values = dict(values)
    process.train_steps(5, 8)
    values.clear()
    values.update(saved_values)
    with pytest.raises(RestartRequiredError, match=r"model\.scale is 1\.0 in the job"):
        process.check_and_train(5)


def test_unchanged_product_is_no_derived_value():
    def decay_scale(process, index, _):
        process.model.scale *= 0.5 if index == 2 else 1

    Process(values := {}, decay_scale).train_steps(1, 3)
    with pytest.raises(ProgramRefusedError, match=r"model\.scale is 0\.5"):
        Process(values, decay_scale).check_and_train(4)


@mark_known_issue("the first warm-up assigns the attribute, as that of a correct program does")
def test_change_after_a_lazy_initialization_is_refused():
    def change_scale(process, index, _):
        if process.phase is None or index == 2:
            process.phase, process.model.scale = 0, 0.5 if index == 2 else 1.0

    expected = Process(values := {}, change_scale).train_steps(1, 3)
    with suppress(ProgramRefusedError):
        check_promise(Process(values, change_scale).check_and_train(4) == expected)


def replace_table_per_batch(process, _, batch_index):
    if process.model.key != batch_index:
        process.model.key, process.model.table = batch_index, torch.full((4,), batch_index / 2)


def fill_mask_per_batch(process, _, batch_index):
    if (process.model.key or 0) != batch_index:
        process.model.key = batch_index
        process.model.mask.fill_(1 + batch_index)


def assign_scale_per_batch(process, _, batch_index):
    if process.phase != batch_index:
        process.phase, process.model.scale = batch_index, 1 / (1 + batch_index)


@pytest.mark.parametrize(
    "prepare_step", [replace_table_per_batch, fill_mask_per_batch, assign_scale_per_batch]
)
@pytest.mark.parametrize("warmup_count", [1, 2])
def test_learner_with_a_batch_cache_joins_after_missed_steps(prepare_step, warmup_count):
    (member := Process(values := {}, prepare_step)).train_steps(1, 3, batch_index=1)
    learner = Process(values, prepare_step)
    for _ in range(warmup_count):
        expected = learner.compute_step(4, batch_index=1, is_warmup=True)
    member.train_steps(4, 6, batch_index=2)
    assert learner.compute_step(7, batch_index=1) == expected


@pytest.mark.parametrize("prepare_step", [replace_table_per_batch, fill_mask_per_batch])
def test_paused_member_with_a_batch_cache_continues(prepare_step):
    (paused := Process(values := {}, prepare_step)).train_steps(1, 2)
    expected = paused.train_steps(3, 5, batch_index=1)
    Process(values, prepare_step).train_steps(6, 8, batch_index=2)
    assert paused.compute_step(9, batch_index=1) == expected


def change_periodically(name, process, index, _):
    process.model.call_count = getattr(process.model, "call_count", 0) + 1
    if index % 4 == 0:
        setattr(process.model, name, getattr(process.model, name) * 2)


@pytest.mark.parametrize(
    "name",
    ["scale", "mask", pytest.param("width", marks=mark_known_issue("it may be a cache key"))],
)
def test_paused_member_that_misses_a_second_change_is_restarted(name):
    member, paused = (Process(values, partial(change_periodically, name)) for values in [{}] * 2)
    for index in range(1, 7):
        member.compute_step(index)
        paused.compute_step(index)
    expected = member.train_steps(7, 9)
    with suppress(RestartRequiredError):
        check_promise(paused.compute_step(10) == expected)


def test_trial_with_another_batch_keeps_a_cache_consistent():
    """An epoch change can give the planned trial another batch than its repetitions had."""
    Process(values := {}, fill_mask_per_batch).train_steps(1, 3, batch_index=1)
    process = Process(values, fill_mask_per_batch)
    assert process.plan_trials(4, batch_index=0)
    expected = process.compute_step(4, batch_index=2, is_warmup=True, is_trial=True)
    assert process.check_and_train(4, batch_index=2) == expected == 12


def assign_new_tensor(name, process, index, _):
    if index == 3:
        setattr(process.model, name, torch.full((1000,), 1.5))


@pytest.mark.parametrize("name", ["table", "bias"])
@pytest.mark.parametrize("saved_step", [0, 1])
def test_rollback_before_a_new_tensor_restarts_the_process(name, saved_step):
    (process := Process(values := {}, partial(assign_new_tensor, name))).train_steps(1, 4)
    values.clear()
    with pytest.raises(RestartRequiredError, match=f"model.{name} is None in the job and a tensor"):
        process.check_and_train(saved_step + 1)


def test_paused_member_that_misses_a_new_tensor_is_restarted():
    def assign_table(process, index, _):
        if index == 3:
            process.model.table = torch.ones(4)

    (paused := Process(values := {}, assign_table)).train_steps(1, 2)
    Process(values, assign_table).train_steps(1, 4)
    with pytest.raises(RestartRequiredError, match=r"model\.table is a tensor in the job and None"):
        paused.compute_step(5)


def test_rollback_keeps_a_cache_whose_tensor_is_not_recorded():
    """Consecutive steps have replaced the table, so the record has only its key."""
    process = Process(values := {}, replace_table_per_batch)
    for index in (1, 2):
        expected = process.compute_step(index, batch_index=index)
    saved_values = dict(values)
    process.train_steps(3, 5, batch_index=2)
    values.update(saved_values)
    assert process.check_and_train(3, batch_index=2) == expected


@mark_known_issue("the step's own warm-up has already made the assignment")
def test_resume_at_a_step_that_assigns_after_its_forward_pass():
    def assign_late(process, index, _):
        process.model.width = int(4 * process.model.scale)  # The forward pass reads `scale`.
        if index == 5:
            process.model.scale = 0.5

    (first := Process(values := {}, assign_late)).train_steps(1, 4)
    with suppress(ProgramRefusedError):
        actual = Process(dict(values), assign_late).check_and_train(5)
        check_promise(actual == first.compute_step(5), actual)
