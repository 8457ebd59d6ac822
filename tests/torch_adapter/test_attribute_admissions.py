"""Drives the attribute checks of several processes through exact sequences of steps."""

from contextlib import ExitStack, suppress
from functools import partial, reduce
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from jobs.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from torch import nn

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import Step
from epochfence.torch.checks.attribute_record import (
    ATTRIBUTES_KEY,
    decode_record,
    pack_record,
    store_record,
)
from epochfence.torch.checks.step_trials import StepSubmission, StepTrials
from epochfence.torch.checks.variables import SavedObjects
from epochfence.torch.parallel.rank_votes import RankVotes
from epochfence.torch.training_state import TrainingState


class ScaledWeight(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight, self.activation = nn.Parameter(torch.ones(())), nn.Identity()
        self.scale, self.width, self.key, self.table, self.factors = 1.0, 1, None, None, [1.0]
        self.count, self.history, self.generator = 0, [], np.random.default_rng(0)
        self.register_buffer("mask", torch.ones(4), persistent=False)
        self.register_buffer("total", torch.zeros(()), persistent=False)
        self.register_buffer("bias", None, persistent=False)

    def forward(self):
        tensors = [each for each in (self.mask, self.table, self.bias) if each is not None]
        scale = self.scale * self.width * self.factors[0] * (1 if self.training else 2)
        return self.activation(self.weight * scale * sum(each.sum() for each in tensors))


class Process:
    """`run_step` gets the process, the step index and the batch index, and may return the loss."""

    def __init__(self, program_values, run_step, derived_attributes=()):
        self.model, self.phase, self.trial_count = ScaledWeight(), None, 0
        self._program_values, self._run_step = program_values, run_step
        self._state = TrainingState(self.model, torch.optim.SGD(self.model.parameters()))
        core = SimpleNamespace(
            settings=SimpleNamespace(has_partial_warmups=False),
            _stage=None,
            _is_step_discarded=False,
            _wait_for_outcome=lambda: None,
        )
        saved, votes = (
            SavedObjects(self._state.list_saved_objects()),
            RankVotes(1, self.model, None),
        )
        self.trials = StepTrials(core, self._state, votes, saved, derived_attributes)

    def compute_step(self, index, batch_index=0, *, is_warmup=False):
        """Return the submitted gradient."""
        submission, step = None, Step(index, batch_index, is_warmup, 1, 0)
        while submission is None:
            self._state.auxiliary.program_values = dict(self._program_values)
            self.trials.begin_step(step, is_discarded=is_warmup, is_inside_loop=True)
            self.trial_count += self.trials.is_in_trial
            loss = self._run_step(self, index, batch_index)
            (loss if isinstance(loss, torch.Tensor) else self.model()).backward()
            submission = self.trials.finish_step(
                self._state.collect_contribution(),
                None,
                None,
                lambda arrays: StepSubmission(arrays, None, None),
            )
        if not is_warmup:
            store_record(submission.contribution, self._program_values)
        return submission.contribution["gradient.weight"].item()

    def train_steps(self, first_index, last_index, batch_index=0):
        return [self.compute_step(i, batch_index) for i in range(first_index, last_index + 1)]

    def warm_up(self, index, batch_index=0, count=2):
        for _ in range(count):
            self.compute_step(index, batch_index, is_warmup=True)
        return self


@pytest.fixture
def create_process():
    with ExitStack() as recorders:

        def create(*arguments):
            process = Process(*arguments)
            recorders.callback(process.trials.guard.recorder.close)
            return process

        yield create
    assert not any(isinstance(each, property) for each in vars(ScaledWeight).values())


def compute_plain_gradients(run_step, batch_indexes):
    process, gradients = SimpleNamespace(model=ScaledWeight(), phase=None), []
    for index, batch_index in enumerate(batch_indexes, 1):
        loss = run_step(process, index, batch_index)
        loss = loss if isinstance(loss, torch.Tensor) else process.model()
        gradients.append(torch.autograd.grad(loss, process.model.weight)[0].item())
    return gradients


def change_in_step(change, changed_index, process, index, _):
    if index == changed_index:
        change(process.model)


def change_after_forward(change, changed_index, process, index, _):
    loss = process.model()
    change_in_step(change, changed_index, process, index, _)
    return loss


CHANGES = {
    "scale": lambda model: setattr(model, "scale", 0.5),
    "width": lambda model: setattr(model, "width", 2),
    "training": lambda model: setattr(model, "training", False),
    "table": lambda model: setattr(model, "table", torch.ones(1000)),
    "bias": lambda model: setattr(model, "bias", torch.ones(4)),
    "mask": lambda model: model.mask.data.fill_(2) is None,
    "factors": lambda model: model.factors.__setitem__(0, 0.5),
    "activation": lambda model: setattr(model, "activation", nn.Tanh()),
    "_forward_hooks": lambda model: model.register_forward_hook(lambda *values: values[2] * 2),
}


@pytest.mark.parametrize("name", CHANGES)
@pytest.mark.parametrize("changed_index", [1, 3])
@pytest.mark.parametrize("change_step", [change_in_step, change_after_forward])
def test_change_in_one_step_gives_no_wrong_gradient(
    create_process, name, changed_index, change_step
):
    """The job resumes after any step, and each process begins with two warm-ups."""
    run_step = partial(change_step, CHANGES[name], changed_index)
    expected = compute_plain_gradients(run_step, [0] * 6)
    # A process that resumes just before the change takes it for an initialization.
    for resumed_indexes in ([2], [3, 6], [4], [5]):
        values, actual = {}, []
        with pytest.raises(ConfigurationError, match=f"undeclared state.* model.{name}, which"):
            for index in range(1, 7):
                if index in (1, *resumed_indexes):
                    process = create_process(values, run_step).warm_up(index)
                actual.append(process.compute_step(index))
        assert actual == expected[: len(actual)]


def decay_in_one_step(process, index, _):
    process.model.scale *= 0.5 if index == 2 else 1


def initialize_and_change(process, index, _):
    if process.phase is None or index == 2:
        process.phase, process.model.scale = 0, 0.5 if index == 2 else 1.0


@pytest.mark.parametrize("run_step", [decay_in_one_step, initialize_and_change])
def test_assignment_of_the_initial_value_restores_no_change(create_process, run_step):
    create_process(values := {}, run_step).warm_up(1).train_steps(1, 2)
    with pytest.raises(ConfigurationError, match=r"model\.scale.*has missed that change"):
        create_process(values, run_step).warm_up(3).compute_step(3)


def assign_scale_per_phase(process, index, _):
    if process.phase != (phase := index // 5):
        process.phase, process.model.scale = phase, 0.5 if phase == 1 else 1.0


def fill_mask_per_phase(process, index, _):
    if process.phase != (phase := index // 5):
        process.phase = phase
        process.model.mask.fill_(0.5 if phase == 1 else 1.0)


def iter_resumed_gradients(create_process, run_step, saved_step, derived_attributes=()):
    """Yield the gradients of steps 1 to 12. A new process computes those after `saved_step`."""
    values = {}
    for index in range(1, 13):
        if index in (1, saved_step + 1):
            process = create_process(values, run_step, derived_attributes).warm_up(index)
        yield process.compute_step(index)


@parametrize_trigger("names", ["model.scale", "model.mask"], [], "a trial does not reset the guard")
@pytest.mark.parametrize("run_step", [assign_scale_per_phase, fill_mask_per_phase])
def test_guarded_assignment_resumes_at_every_step(create_process, run_step, names):
    expected = compute_plain_gradients(run_step, [0] * 12)
    try:
        for saved_step in range(1, 12):
            actual = iter_resumed_gradients(create_process, run_step, saved_step, names)
            assert list(actual) == expected
    except ConfigurationError as error:
        raise BrokenPromiseError(error) from error


def assign_after_use(process, index, _):
    process.model.width = int(4 * process.model.scale)
    if index == 5:
        process.model.scale = 0.5


@pytest.mark.parametrize(
    "run_step", [assign_scale_per_phase, fill_mask_per_phase, assign_after_use]
)
def test_no_resume_gives_a_wrong_gradient(create_process, run_step):
    expected = compute_plain_gradients(run_step, [0] * 12)
    for saved_step in range(1, 12):
        actual = []
        with suppress(ConfigurationError):
            actual.extend(iter_resumed_gradients(create_process, run_step, saved_step))
        assert len(actual) >= 4 and actual == expected[: len(actual)]


def draw_scale(process, *_):
    process.model.scale = process.model.generator.uniform(1, 2)


def average_mask(process, *_):
    process.model.mask.data.copy_(process.model.mask * 0.9)


def scale_by_total(process, *_):
    (factors := []).append(process.model.total.add_(1).item())
    process.model.scale = factors[0]


def count_until_threshold(process, *_):
    process.model.count += 1
    process.model.scale = 1 + (process.model.count > 40)


def initialize_from_batch(process, _, batch_index):
    if process.model.table is None:
        process.model.table = torch.full((4,), float(batch_index))


@pytest.mark.parametrize(
    "run_step",
    [draw_scale, average_mask, scale_by_total, count_until_threshold, initialize_from_batch],
)
def test_dependence_is_refused_before_its_first_wrong_step(create_process, run_step):
    expected, actual = compute_plain_gradients(run_step, range(1, 50)), []
    process = create_process({}, run_step).warm_up(1, batch_index=1)
    with pytest.raises(ConfigurationError, match="with the initial value, its result differs"):
        for index in range(1, 50):
            actual.append(process.compute_step(index, batch_index=index))
    assert actual == expected[: len(actual)]


def test_change_that_a_step_reads_through_an_alias_is_refused(create_process):
    def scale_loss(process, index, _):
        change_in_step(lambda model: setattr(model, "factor", 2), 2, process, index, _)
        return process.model() * vars(process.model).get("factor", 1)

    with pytest.raises(ConfigurationError, match=r"model\.factor.*its result differs"):
        create_process({}, scale_loss).train_steps(1, 4)


FACTOR_READERS = {
    "value": lambda model, _: vars(model).get("factor", 1),
    "presence": lambda model, _: 1 + ("factor" in vars(model)),
    "type": lambda model, _: 1 + isinstance(vars(model).get("factor"), torch.Tensor),
    "truth": lambda model, _: 1 + bool(vars(model).get("factor")),
    "equality": lambda model, _: 1 + (vars(model).get("factor") == 2),
    "later_read": lambda model, index: getattr(model, "factor", 1) if index == 5 else 1,
}


@pytest.mark.parametrize("name", FACTOR_READERS)
def test_placeholder_admits_no_step_that_uses_the_missed_object(create_process, name):
    def scale_loss(process, index, _):
        if index == 2:
            process.model.factor = torch.tensor(2.0)
        return process.model() * FACTOR_READERS[name](process.model, index)

    create_process(values := {}, scale_loss).train_steps(1, 2)
    process, actual = create_process(values, scale_loss).warm_up(3), []
    with pytest.raises(ConfigurationError, match=r"model\.factor.*has missed that change"):
        actual.extend(map(process.compute_step, range(3, 7)))
    assert actual == compute_plain_gradients(scale_loss, [0] * 6)[2:][: len(actual)]


@pytest.mark.parametrize("name", ["scale", "width", "table", "training"])
def test_paused_member_that_has_missed_a_change_is_refused(create_process, name):
    run_step = partial(change_in_step, CHANGES[name], 5)
    member, paused = (create_process(values, run_step) for values in [{}] * 2)
    for index in (1, 2, 3):
        member.compute_step(index)
        paused.compute_step(index)
    member.train_steps(4, 5)
    with pytest.raises(ConfigurationError, match=f"model.{name}.*has missed that change"):
        paused.compute_step(6)


@pytest.mark.parametrize("name", CHANGES)
@pytest.mark.parametrize("first_index", [1, 4])
def test_rollback_before_a_change_is_refused(create_process, name, first_index):
    process = create_process(values := {}, partial(change_in_step, CHANGES[name], 4))
    process.train_steps(first_index, 4)
    values.clear()
    with pytest.raises(ConfigurationError, match=f"model.{name}.*its result differs"):
        process.warm_up(2).compute_step(2)


def assign_in_each_step(process, index, _):
    process.model.scale = 0.5 if 5 <= index < 9 else 1.0
    process.model.train(index < 4)
    process.model.mask.data.fill_(1 + (index == 2))
    process.model.bias = torch.full((4,), float(index))


def initialize_lazily(process, *_):
    if process.phase is None:
        process.phase, process.model.scale = 0, 0.5


def add_statistics(process, index, _):
    process.model.count += 1
    process.model.history.append(index)
    process.model.total.add_(index)


@pytest.mark.parametrize("run_step", [assign_in_each_step, initialize_lazily, add_statistics])
def test_program_without_a_stale_read_resumes_without_a_trial(create_process, run_step):
    values, actual = {}, []
    for indexes in ([1], [2], [3, 4, 5], [6, 7, 8], [9], [10, 11]):
        process = create_process(values, run_step).warm_up(indexes[0])
        actual += map(process.compute_step, indexes)
        assert process.trial_count == 0
    assert actual == compute_plain_gradients(run_step, [0] * 11)


def log_statistics_periodically(process, index, _):
    add_statistics(process, index, _)
    if index % 6 == 0:
        process.line = f"{process.model.count} {process.model.history[-1]} {process.model.total}"


@pytest.mark.parametrize("saved_step", range(1, 12))
def test_statistic_resumes_before_its_first_read(create_process, saved_step):
    actual = iter_resumed_gradients(create_process, log_statistics_periodically, saved_step)
    assert list(actual) == compute_plain_gradients(log_statistics_periodically, [0] * 12)


@pytest.mark.parametrize("saved_step", range(1, 12))
def test_counter_that_only_some_steps_use_is_refused_at_its_first_read(create_process, saved_step):
    def scale_periodically(process, index, _):
        process.model.count += 1
        process.model.scale = process.model.count if index % 6 == 0 else 1.0

    actual = []
    with pytest.raises(ConfigurationError, match=r"model\.count.* step 6 reads it"):
        actual.extend(iter_resumed_gradients(create_process, scale_periodically, saved_step))
    assert actual == compute_plain_gradients(scale_periodically, [0] * 5)


@parametrize_trigger("threshold", 4, 7, "a third isolated read gets no trial")
def test_counter_with_a_threshold_that_isolated_steps_read_is_refused(create_process, threshold):
    def scale_periodically(process, index, _):
        process.model.count += 1
        process.model.scale = 1.0 + (index % 3 == 0 and process.model.count > threshold)

    actual = []
    with suppress(ConfigurationError):
        process = create_process(values := {}, scale_periodically)
        actual.extend(map(process.compute_step, range(1, 11)))
        actual.extend(map(create_process(values, scale_periodically).compute_step, (11, 12)))
    expected = compute_plain_gradients(scale_periodically, [0] * 12)
    check_promise(actual == expected[: len(actual)], actual)


def assign_diagnostic(process, index, _):
    if index % 5 == 0:
        process.model.norm = index / 2


def record_best_score(process, index, _):
    if index % 5 == 0:
        process.model.count = max(process.model.count, index)


def log_earlier_score(process, index, _):
    change_in_step(lambda model: setattr(model, "count", 3), 4, process, index, _)
    process.line = str(process.model.count) if index >= 9 else ""


def assign_scale_if_different(process, index, _):
    if process.model.scale != (scale := 0.5 if 5 <= index < 9 else 1.0):
        process.model.scale = scale


@pytest.mark.parametrize(
    "run_step", [assign_diagnostic, record_best_score, log_earlier_score, assign_scale_if_different]
)
def test_scalar_without_an_effect_resumes_at_every_step(create_process, run_step):
    expected = compute_plain_gradients(run_step, [0] * 12)
    for saved_step in range(1, 12):
        assert list(iter_resumed_gradients(create_process, run_step, saved_step)) == expected


def test_missed_scalar_is_refused_at_a_later_read(create_process):
    def scale_later(process, index, _):
        change_in_step(lambda model: setattr(model, "count", 3), 5, process, index, _)
        process.model.scale = 1.0 + process.model.count if index == 9 else 1.0

    with pytest.raises(ConfigurationError, match=r"model\.count.* step 9 .*has missed that change"):
        list(iter_resumed_gradients(create_process, scale_later, 5))


def replace_table_per_batch(process, _, batch_index):
    if process.model.key != batch_index:
        process.model.key, process.model.table = batch_index, torch.full((4,), batch_index / 2)


def fill_mask_per_batch(process, _, batch_index):
    if (process.model.key or 0) != batch_index:
        process.model.key = batch_index
        process.model.mask.fill_(1 + batch_index)


def assign_if_different(process, index, _):
    if process.model.scale != (scale := 0.5 if index % 2 else 1.0):
        process.model.scale = scale


def record_best_batch(process, _, batch_index):
    process.model.count = max(process.model.count, batch_index)


CACHES = [replace_table_per_batch, fill_mask_per_batch, assign_if_different, record_best_batch]


@pytest.mark.parametrize("run_step", CACHES)
@pytest.mark.parametrize("warmup_count", [0, 1, 2])
def test_process_with_a_cache_continues_after_missed_steps(create_process, run_step, warmup_count):
    batch_indexes = [1, 1, 2, 0, 2, 1, 0, 3, 1, 1, 2, 0]
    first, second = (create_process(values, run_step) for values in [{}] * 2)
    actual = [first.compute_step(index, batch_indexes[index - 1]) for index in (1, 2, 3)]
    second.warm_up(4, batch_index=3, count=warmup_count)
    for index in range(4, 13):
        process = second if index % 4 < 2 else first
        actual.append(process.compute_step(index, batch_indexes[index - 1]))
    assert actual == compute_plain_gradients(run_step, batch_indexes)


@parametrize_trigger("saved_step", 3, 2, "no trial has tested the first change of the cache")
def test_cache_resumes_after_its_first_change(create_process, saved_step):
    process = create_process(values := {}, fill_mask_per_batch)
    for index in range(1, saved_step + 1):
        process.compute_step(index, batch_index=index > 1)
    try:
        assert create_process(values, fill_mask_per_batch).compute_step(saved_step + 1) == 4
    except ConfigurationError as error:
        raise BrokenPromiseError(error) from error


@pytest.mark.parametrize("run_step", CACHES)
def test_rollback_keeps_a_process_with_a_cache(create_process, run_step):
    process = create_process(values := {}, run_step)
    for index in (1, 2):
        process.compute_step(index, batch_index=index)
    saved_values = dict(values)
    process.train_steps(3, 5, batch_index=2)
    values.clear()
    values.update(saved_values)
    actual = process.warm_up(3, batch_index=2).compute_step(3, batch_index=2)
    assert actual == compute_plain_gradients(run_step, [1, 2, 2])[-1]


@pytest.mark.parametrize(
    "run_step", [assign_scale_per_phase, fill_mask_per_phase, assign_after_use]
)
@pytest.mark.parametrize("saved_step", range(1, 5))
def test_no_rollback_gives_a_wrong_gradient(create_process, run_step, saved_step):
    (process := create_process(values := {}, run_step)).train_steps(1, saved_step)
    saved_values, actual = dict(values), []
    process.train_steps(saved_step + 1, 5)
    values.clear()
    values.update(saved_values)
    with suppress(ConfigurationError):
        process.warm_up(saved_step + 1)
        actual.extend(map(process.compute_step, range(saved_step + 1, 8)))
    assert actual == compute_plain_gradients(run_step, [0] * 7)[saved_step:][: len(actual)]


def test_cache_that_each_step_has_refilled_resumes(create_process):
    process = create_process(values := {}, fill_mask_per_batch)
    for index in (1, 2, 3):
        process.compute_step(index, batch_index=index)
    assert create_process(values, fill_mask_per_batch).warm_up(4, 4).compute_step(4, 4) == 20


@pytest.mark.parametrize("run_step", CACHES)
def test_cache_of_one_group_refuses_no_other_group(create_process, run_step):
    first, second = (create_process(values, run_step) for values in [{}] * 2)
    for index, batch_index in enumerate([0, 0, 1, 1, 2], 1):
        assert second.compute_step(index) == compute_plain_gradients(run_step, [0] * index)[-1]
        first.compute_step(index, batch_index)


def test_each_value_of_a_cache_needs_two_trials(create_process):
    process = create_process({}, replace_table_per_batch).warm_up(1)
    for index in range(1, 30):
        process.compute_step(index, batch_index=index % 3)
    assert process.trial_count == 2 * 3


def test_trials_leave_no_change_and_cause_one_warning(create_process, caplog):
    def log_statistics(process, index, _):
        add_statistics(process, index, _)
        process.line = f"{process.model.count} {process.model.history[-1]}"

    (process := create_process({}, log_statistics)).train_steps(1, 20)
    assert (process.model.count, process.model.history) == (20, [*range(1, 21)])
    assert process.trial_count == 19
    (record,) = caplog.records
    assert (
        "model.count, model.history" in record.message and "derived_attributes=" in record.message
    )


def create_freed_tensor():
    (tensor := torch.ones(8)).untyped_storage().resize_(0)  # As FSDP does.
    return tensor


UNUSUAL_VALUES = {
    "freed": create_freed_tensor,
    "expanded": lambda: torch.ones(1).expand(1 << 18),
    "sparse": lambda: torch.eye(3).to_sparse(),
    "meta": lambda: torch.ones(3, device="meta"),
    "empty": lambda: torch.ones(0, 3),
    "transposed": lambda: torch.full((300, 300), torch.nan, dtype=torch.bfloat16).T,
    "reversed": lambda: np.ones(3, np.longdouble)[::-1],
    "nested lists": lambda: reduce(lambda inner, _: [inner], range(5000), []),
    "inference": lambda: torch.inference_mode()(torch.ones)(3),
}


@pytest.mark.parametrize("name", UNUSUAL_VALUES)
def test_unusual_value_passes_its_trials(create_process, name):
    def replace_value(process, *_):
        process.previous, process.model.key = process.model.key, UNUSUAL_VALUES[name]()

    (process := create_process({}, replace_value)).train_steps(1, 4)
    assert process.trial_count >= 2


def test_declared_attribute_needs_no_trial_and_no_record(create_process):
    process = create_process(values := {}, replace_table_per_batch, ["*.key", "model.table"])
    for index in range(1, 5):
        process.compute_step(index, batch_index=index)
    assert process.trial_count == 0 and not values


def test_write_to_a_tensor_that_is_too_large_for_a_trial_is_refused(create_process, monkeypatch):
    monkeypatch.setattr("epochfence.torch.checks.module_scan.MAX_COPY_BYTES", 8)
    with pytest.raises(ConfigurationError, match=r"model\.mask.* too large .*derived_attributes="):
        create_process({}, fill_mask_per_batch).train_steps(1, 2, batch_index=1)


def decode_statuses(statuses, module_names):
    store_record({ATTRIBUTES_KEY: pack_record(statuses, "first")}, values := {})
    assert not decode_record(values[ATTRIBUTES_KEY], "second", module_names)
    return decode_record(values[ATTRIBUTES_KEY], "first", module_names)


@pytest.mark.parametrize("format_name", ["model.layers.{}.mlp".format, lambda i: f"model.{i**7:x}"])
def test_record_covers_the_attributes_of_any_number_of_modules(format_name):
    names = dict.fromkeys(map(format_name, range(5000)))
    statuses = {f"{name}.table": "passed" for name in names} | {f"{format_name(7)}.scale": ""}
    assert statuses.items() <= decode_statuses(statuses, names).items()


def test_record_of_many_layers_names_no_unchanged_layer():
    children = [f"experts.{index}.{name}" for index in range(64) for name in ("up", "down")]
    names = [f"model.layers.{index}.{child}" for index in range(96) for child in children]
    statuses = {f"{name}.training": "=false" for name in names[: 72 * len(children) + 5]}
    assert decode_statuses(statuses, set(names)) == statuses


def test_record_omits_the_values_that_do_not_fit():
    names = [f"model.layers.{index}" for index in range(500)]
    statuses = {f"{name}.norm": f"unread={index**0.5}" for index, name in enumerate(names)}
    assert decode_statuses(statuses, names) == dict.fromkeys(statuses, "unread")


def test_full_record_is_refused():
    with pytest.raises(ConfigurationError, match=r"1000 different names.*derived_attributes="):
        pack_record({f"model.{index**7:x}": "" for index in range(1000)}, None)
