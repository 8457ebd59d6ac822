"""A replay runs a step hook without the loop, so the loop's variables have other values."""

import itertools
import multiprocessing
import os
import queue
import random
import weakref
from collections import deque
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from jobs.support import hide_variables
from torch_adapter.test_differential import Program
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence.errors import ConfigurationError
from epochfence.rank.state_worker import StateWorker
from epochfence.torch import Replica
from epochfence.torch.checks.update_variables import _find_variables
from epochfence.torch.checks.variables import SavedObjects


class InjectedCrashError(Exception):
    """Ends a Replica without its last checkpoint."""


def sum_step_indexes(*, is_index_saved, crash_index=None):
    def add_index(*_):
        model.total.add_(progress["index"])

    model, progress = torch.nn.Linear(1, 1), {"index": 0}
    model.register_buffer("total", torch.zeros(()))
    optimizer = torch.optim.SGD(model.parameters())
    optimizer.register_step_post_hook(add_index)
    state = {"progress": progress} if is_index_saved else {}
    with Replica(model, optimizer, state=state) as replica:
        for step in replica.iter_steps(4):
            if step.index == crash_index:
                assert replica.wait_for_saved_step() == crash_index - 1
                raise InjectedCrashError
            progress["index"] = step.index
            model(torch.ones(1)).backward()
            replica.submit_gradients()
    return model.total.item()


def test_job_resumes_with_a_hook_that_reads_the_saved_step_index(cluster):  # noqa: F811
    with suppress(InjectedCrashError):
        sum_step_indexes(is_index_saved=True, crash_index=4)
    assert sum_step_indexes(is_index_saved=True) == 10


def test_hook_that_reads_an_unsaved_step_index_is_refused(cluster):  # noqa: F811
    with pytest.raises(ConfigurationError, match=r"could not replay update 1, .* of progress"):
        sum_step_indexes(is_index_saved=False)


@dataclass(slots=True)
class Progress:
    epoch: int = 0


global_epoch = 0


class DecayingHook(Program):
    """The hook decays a weight by the value of `source`, which changes in step 3 or in a draw."""

    class_epoch = 0

    def __init__(self, source):
        super().__init__()
        self.epoch = self.model.epoch = self.model[1].epoch = self.optimizer.epoch = 0
        self.progress, counter = Progress(), itertools.count()
        generators = np.random.default_rng(0), random.Random(0)
        epoch, model, optimizer = 0, self.model, self.optimizer
        sampler = torch.utils.data.DistributedSampler(range(8), num_replicas=1, rank=0)
        shared, raw = multiprocessing.Value("i"), multiprocessing.RawValue("i")
        array, criterion = multiprocessing.Array("i", 1), torch.nn.MSELoss()
        criterion.register_buffer("written", torch.zeros(()))
        criterion.register_buffer("replaced", torch.zeros(()))
        teacher, tensor = torch.nn.Linear(1, 1, bias=False), torch.zeros(())
        scheduler = torch.optim.lr_scheduler.StepLR(torch.optim.SGD(teacher.parameters()), 1)
        reference = weakref.ref(self)

        def assign_epoch(value):
            global global_epoch
            nonlocal epoch
            epoch = global_epoch = DecayingHook.class_epoch = self.progress.epoch = value
            self.epoch = model.epoch = model[1].epoch = optimizer.epoch = value
            os.environ["HOOK_EPOCH"] = str(value)
            model[0].weight.epoch = tensor.epoch = shared.value = raw.value = array[0] = value
            sampler.set_epoch(value)
            criterion.written.fill_(value)
            criterion.replaced = torch.tensor(value) if value else criterion.replaced
            teacher.weight.data.fill_(value)
            scheduler._last_lr = [value]

        read_value = {
            "closure": lambda: epoch,
            "global": lambda: global_epoch,
            "instance": lambda: self.epoch,
            "class": lambda: DecayingHook.class_epoch,
            "slot": lambda: self.progress.epoch,
            "model": lambda: model.epoch,
            "child": lambda: model[1].epoch,
            "optimizer": lambda: optimizer.epoch,
            "environment": lambda: int(os.environ["HOOK_EPOCH"]),
            "sampler": lambda: sampler.epoch,
            "parameter": lambda: model[0].weight.epoch,
            "group_parameter": lambda: optimizer.param_groups[0]["params"][0].epoch,
            "tensor": lambda: tensor.epoch,
            "shared_value": lambda: shared.value,
            "shared_array": lambda: array[0],
            "raw_value": lambda: raw.value,
            "written_buffer": lambda: criterion.written,
            "replaced_buffer": lambda: criterion.replaced,
            "called_module": lambda: teacher(torch.ones(1)).item(),
            "getter": lambda: scheduler.get_last_lr()[0],
            "weak_reference": lambda: reference().epoch,
            "numpy": lambda: generators[0].random(),
            "python": lambda: generators[1].random(),
            "iterator": lambda: next(counter),
        }[source]

        def decay_weight(*_):
            model[0].weight.data.mul_(1 - 0.01 * read_value())

        self.assign_epoch = assign_epoch
        assign_epoch(0)
        optimizer.register_step_post_hook(decay_weight)

    def begin_step(self, index):
        self.assign_epoch(index // 3)


LOOP_VARIABLES = [
    "closure",
    "global",
    "instance",
    "class",
    "slot",
    "model",
    "child",
    "optimizer",
    "environment",
    "sampler",
    "parameter",
    "group_parameter",
    "tensor",
    "shared_value",
    "shared_array",
    "raw_value",
    "written_buffer",
    "replaced_buffer",
    "called_module",
    "getter",
]


@pytest.mark.parametrize(
    ("source", "step_index"),
    [*((source, 3) for source in LOOP_VARIABLES), ("numpy", 2), ("python", 2), ("iterator", 1)],
)
def test_first_unreplayable_update_is_refused(tmp_path, monkeypatch, source, step_index):
    def apply_once(worker, *arguments):
        return *worker._apply_timed(*arguments), None

    monkeypatch.setenv("HOOK_EPOCH", "0")
    monkeypatch.setattr(StateWorker, "_apply_until_reproduced", apply_once)  # As with two groups.
    with pytest.raises(ConfigurationError, match=f"could not replay update {step_index}, "):
        DecayingHook(source).run_job(tmp_path, 5)
    (path,) = tmp_path.rglob("unsaved-change.json")
    path.unlink()
    actual = DecayingHook(source).run_job(tmp_path, step_index - 1)  # It replays the saved steps.
    expected = DecayingHook(source).run_plain(step_index - 1)
    assert all(actual[name].equal(value) for name, value in expected.items())


@mark_known_issue("a probe does not follow a weak reference")
def test_hook_that_reads_through_a_weak_reference_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("HOOK_EPOCH", "0")
    is_refused = False
    try:
        DecayingHook("weak_reference").run_job(tmp_path, 5)
    except ConfigurationError:
        is_refused = True
    check_promise(is_refused, "update 3 was saved, although no replay can repeat it")


class RecentNormClipping(torch.optim.SGD):
    def __init__(self, parameters):
        super().__init__(parameters, lr=0.1)
        self.norms = deque(maxlen=4)

    def step(self, closure=None):
        parameters = self.param_groups[0]["params"]
        limit = min(self.norms, default=1.0) / 100
        self.norms.append(torch.nn.utils.clip_grad_norm_(parameters, limit).item())
        super().step()


def test_optimizer_with_unsaved_state_is_refused(tmp_path):
    program = Program()
    program.optimizer = RecentNormClipping(program.model.parameters())
    with pytest.raises(ConfigurationError, match=r"replay update 2, .* of optimizer\.norms"):
        program.run_job(tmp_path, 5)


class LoggingHook(Program):
    def configure_objects(self):
        self.index, self.lines, self.losses = 0, [], []
        self.optimizer.register_step_post_hook(self.log_update)

    def log_update(self, *_):
        self.lines.append(self.index)

    def begin_step(self, index):
        self.index = index


def test_hook_that_only_logs_a_variable_trains_and_keeps_no_line_of_a_probe(tmp_path):
    actual, expected = (program := LoggingHook()).run_job(tmp_path, 3), LoggingHook().run_plain(3)
    assert all(actual[name].equal(value) for name, value in expected.items())
    assert program.lines == [1, 1, 2, 2, 3, 3]  # A single group applies each update twice.


def test_hook_that_fails_with_the_initial_values_is_refused(tmp_path):
    program = LoggingHook()
    program.begin_step = program.losses.append
    program.optimizer.register_step_post_hook(lambda *_: program.lines.append(program.losses[-1]))
    with pytest.raises(ConfigurationError, match="replay update 1, which raises IndexError"):
        program.run_job(tmp_path, 3)


def test_probe_changes_nothing_that_other_processes_and_threads_use(tmp_path):
    shared, batches, program = multiprocessing.Value("i"), queue.Queue(), Program()
    worker_view = memoryview(shared.get_obj()).cast("B").cast("i")
    observations = []
    record_observation = hide_variables(
        lambda *values: observations.append((*values, worker_view[0]))
    )

    def begin_step(index):
        shared.value = index
        batches.put(index)

    program.begin_step = begin_step
    program.optimizer.register_step_post_hook(
        lambda *_: record_observation(shared.value, batches.qsize() > 0)
    )
    program.run_job(tmp_path, 2)
    # Each update has a probe with the initial value, and two applications.
    assert observations == [(value, True, i) for i in (1, 2) for value in (0, i, i)]
    assert shared.value == 2


@pytest.mark.parametrize(
    ("expression", "is_recorded"),
    [
        ("weight.data.clamp_(-1, 1), state['data']", False),
        ("[data for _ in state]", True),
        ("globals()['data']", True),
        ("sys.modules[__name__].data", True),
    ],
)
def test_only_a_global_that_a_hook_may_use_is_copied(expression, is_recorded):
    model, namespace = torch.nn.Linear(1, 1), {"__name__": __name__, "data": torch.ones(3)}
    optimizer = torch.optim.SGD(model.parameters())
    optimizer.register_step_post_hook(eval(f"lambda *_: ({expression})", namespace))
    variables = _find_variables(model, {optimizer: ()}, SavedObjects(model.parameters()))
    assert any(variable.name == "data" for variable in variables) == is_recorded
