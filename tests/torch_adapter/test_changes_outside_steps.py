"""Changes that no update records are refused, and callbacks see only saved values."""

import copy
import math
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
import torch
from torch import optim
from torch.optim import lr_scheduler as schedulers
from torch_adapter.test_differential import Program
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import ConfigurationError
from epochfence.protocol.steps import JobRollback
from epochfence.torch import Replica
from epochfence.torch.auxiliary.repeated_assignments import AssignmentObserver
from epochfence.torch.checks import unsaved_schedulers

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.filterwarnings("ignore:Detected call of"),
]


class StatefulProgram(Program):
    def configure_objects(self):
        self.plateau = schedulers.ReduceLROnPlateau(self.optimizer, factor=0.5, patience=0)
        self.progress = {"step_count": 0, "evaluation_count": 0}

    def create_replica(self, **options):
        options.setdefault("state", {"progress": self.progress})
        self.replica = Replica(self.model, self.optimizer, self.plateau, **options)
        return self.replica

    def run_loop(self, final_step):
        for step in self.replica.iter_steps(final_step):
            self.run_step(step.index, self.replica.submit_gradients)


class OptimizerWrapper(optim.Optimizer):
    def __init__(self, optimizer):
        self.optimizer = optimizer

    @property
    def param_groups(self):
        return self.optimizer.param_groups


class WarmupSchedule:
    def __init__(self, optimizer):
        self.optimizer, self.step_count = optimizer, 0

    def step(self):
        self.step_count += 1
        self.optimizer.param_groups[0]["lr"] = self.step_count / 100


class FloatSchedule(WarmupSchedule):
    def __init__(self, optimizer):
        self.optimizer, self.step_count = optimizer, 0.0


class IndexedSchedule(WarmupSchedule):
    def step(self, step_index):
        self.step_count = step_index - 1
        super().step()


class UnhashableType(type):
    __hash__ = None


class RateMonitor(metaclass=UnhashableType):
    __init__ = WarmupSchedule.__init__

    def step(self):
        self.step_count += 1
        return self.optimizer.param_groups[0]["lr"]


class SchedulerHolder:
    def __init__(self, scheduler):
        self.parts = {"scheduler": scheduler}
        self.state_dict, self.load_state_dict = scheduler.state_dict, scheduler.load_state_dict


@pytest.mark.parametrize("is_created_late", [False, True])
@pytest.mark.parametrize(
    ("create_scheduler", "arguments"),
    [
        (schedulers.ReduceLROnPlateau, [1.0]),
        (lambda optimizer: schedulers.CosineAnnealingWarmRestarts(optimizer, 5), []),
        (lambda optimizer: schedulers.StepLR(OptimizerWrapper(optimizer), 5), []),
        (WarmupSchedule, []),
        (FloatSchedule, []),
    ],
    ids=["plateau", "cosine", "wrapped_optimizer", "custom", "float_counter"],
)
def test_undeclared_scheduler_is_refused(create_scheduler, arguments, is_created_late):
    program, saved_steps = StatefulProgram(), []
    scheduler = None if is_created_late else create_scheduler(program.optimizer)
    program.begin_step = lambda _: scheduler.step(*arguments)
    with (
        pytest.raises(ConfigurationError, match="stepped, but is not saved"),
        program.create_replica(on_saved=saved_steps.append),
    ):
        scheduler = scheduler or create_scheduler(program.optimizer)
        program.run_loop(3)
    assert not any(step.index for step in saved_steps)


def test_wrapped_scheduler_stateless_scheduler_and_rate_monitor_are_accepted():
    def create_program():
        program = StatefulProgram()
        decay = program.decay = schedulers.ExponentialLR(program.optimizer, 0.5)
        schedule, monitor = IndexedSchedule(program.optimizer), RateMonitor(program.optimizer)
        program.begin_step = lambda index: (schedule.step(index), decay.step(), monitor.step())
        return program

    program = create_program()
    with program.create_replica(state={"holder": SchedulerHolder(program.decay)}):
        program.run_loop(3)
    assert "__setattr__" not in vars(schedulers.LRScheduler)
    torch.testing.assert_close(program.model.state_dict(), create_program().run_plain(3))


class RateLogger(RateMonitor):
    def step(self):
        fields = {}
        fields["lr"] = self.optimizer.param_groups[0]["lr"]
        return fields, super().step()


class OptionallyIndexedSchedule(IndexedSchedule):
    def step(self, step_index=None):
        super().step(step_index or self.step_count + 1)


@pytest.mark.parametrize("schedule_type", [IndexedSchedule, OptionallyIndexedSchedule])
def test_rate_logger_and_schedule_that_gets_the_index_are_accepted(schedule_type):
    program, method = StatefulProgram(), RateLogger.step
    schedule, logger = schedule_type(program.optimizer), RateLogger(program.optimizer)
    program.begin_step = lambda index: (schedule.step(index), logger.step())
    with program.create_replica():
        program.run_loop(3)
    assert (program.optimizer.param_groups[0]["lr"], RateLogger.step) == (0.03, method)


@pytest.mark.parametrize(
    "create_scheduler", [OptionallyIndexedSchedule, lambda each: schedulers.StepLR(each, 5)]
)
def test_scheduler_that_a_saved_object_only_refers_to_is_refused(create_scheduler):
    program = StatefulProgram()
    scheduler = create_scheduler(program.optimizer)
    holder = SimpleNamespace(scheduler=scheduler, state_dict=dict, load_state_dict=dict)
    program.begin_step = lambda _: scheduler.step()
    with (
        pytest.raises(ConfigurationError, match="stepped, but is not saved"),
        program.create_replica(state={"holder": holder}),
    ):
        program.run_loop(3)


def test_scheduler_search_references_no_tuple_that_another_thread_builds(monkeypatch):
    """CPython raises SystemError when it resizes a tuple that has a second reference."""
    started, resumed = threading.Event(), threading.Event()

    def iter_items():
        started.set()
        yield resumed.wait(60)

    def finish_tuple(_):
        resumed.set()
        return future.exception()

    monkeypatch.setattr(unsaved_schedulers, "needs_argument", finish_tuple)
    program = StatefulProgram()
    program.candidate = WarmupSchedule(program.optimizer)
    with ThreadPoolExecutor(1) as executor, program.create_replica():
        future = executor.submit(tuple, iter_items())
        assert started.wait(60)
        program.run_loop(1)
    assert future.result() == (True,)


CHANGES = {
    "the scheduler": lambda program: program.plateau.step(1.0),
    "state": lambda program: program.progress.update(evaluation_count=1),
    "requires_grad": lambda program: program.model[0].requires_grad_(False),
    "param_groups": lambda program: program.optimizer.param_groups[0].update(stage="second"),
}


@pytest.mark.parametrize("subject", [*CHANGES, "buffer"])
def test_change_between_loops_is_refused(subject):
    program = StatefulProgram()
    with pytest.raises(ConfigurationError, match=f"change: {subject}"), program.create_replica():
        program.run_loop(2)
        CHANGES.get(subject, lambda _: program.model.offset.add_(1))(program)
        with program.replica.use_saved_state():
            pass
        program.run_loop(4)


@pytest.mark.parametrize("subject", CHANGES)
def test_change_in_an_evaluation_between_steps_is_refused(subject):
    def evaluate_model(_):
        with program.replica.use_saved_state():
            CHANGES[subject](program)

    program = StatefulProgram()
    program.end_step = evaluate_model
    with pytest.raises(ConfigurationError, match=f"change: {subject}"), program.create_replica():
        program.run_loop(1)


def test_change_in_on_rollback_is_refused():
    program = StatefulProgram()
    replica = program.create_replica(on_rollback=lambda _: CHANGES["state"](program))
    with pytest.raises(ConfigurationError, match="on_rollback changed"), replica:
        replica._announce_rollback(JobRollback(0, "job-r2", "job"))


@pytest.mark.parametrize("is_left_by_break", [False, True])
def test_changes_after_the_last_loop_are_kept(is_left_by_break):
    program = StatefulProgram()
    with program.create_replica() as replica:
        for step in replica.iter_steps(2):
            program.run_step(step.index, replica.submit_gradients)
            if is_left_by_break:
                break
        with replica.use_saved_state():
            CHANGES["state"](program)
        program.model.offset.fill_(7)
    assert (program.model.offset.tolist(), program.progress["evaluation_count"]) == ([7, 7], 1)


class EvaluatingProgram(StatefulProgram):
    """Changes its small state before and inside an evaluation in each step."""

    replica = None

    def check_saved_values(self, step_index):
        assert self.progress == {"step_count": step_index, "evaluation_count": step_index}
        assert self.optimizer.param_groups[0]["momentum"] == 0.5 ** (step_index + 1)
        assert self.model[0].bias.grad is None

    def begin_step(self, index):
        self.progress["step_count"] += 1
        self.optimizer.param_groups[0]["momentum"] /= 2
        self.model(torch.ones(3)).sum().backward()
        with self.replica.use_saved_state() if self.replica else nullcontext() as step_index:
            if self.replica:
                self.check_saved_values(step_index)
                self.model(torch.full((3,), math.nan)).sum().backward()
            self.plateau.step(1.0)
            self.progress["evaluation_count"] += 1


def test_evaluation_in_a_step_sees_saved_values_and_its_changes_are_merged():
    program, plain = EvaluatingProgram(), EvaluatingProgram()
    with program.create_replica(on_saved=lambda saved: program.check_saved_values(saved.index)):
        program.run_loop(4)
    torch.testing.assert_close(program.model.state_dict(), plain.run_plain(4), rtol=0, atol=0)
    assert program.progress == plain.progress
    assert program.plateau.state_dict() == plain.plateau.state_dict()


def test_change_of_one_value_before_and_inside_an_evaluation_is_refused():
    program = StatefulProgram()
    message = r"state\['progress'\]\['step_count'\] changed in the step and then inside"
    with pytest.raises(ConfigurationError, match=message), program.create_replica() as replica:
        next(replica.iter_steps(1))
        program.progress["step_count"] += 1
        with replica.use_saved_state():
            program.progress["step_count"] += 1


def reset_in_evaluation(idle, pending, reset_entry, keep_additions=True):
    program = StatefulProgram()
    program.progress["request"] = idle
    with program.create_replica() as replica:
        next(replica.iter_steps(1))
        program.progress["request"] = pending
        with replica.use_saved_state(keep_additions=keep_additions):
            assert program.progress["request"] == idle
            reset_entry(program.progress)
        return program.progress["request"]


@pytest.mark.parametrize(
    ("idle", "pending"),
    [(0, 1), (-1, 7), (0.0, 0.5), ([], [1]), ([0, 0], [0, 1]), (torch.zeros(()), torch.ones(()))],
)
def test_reset_of_a_changed_entry_to_its_saved_value_is_refused(idle, pending):
    with pytest.raises(ConfigurationError, match="changed in the step and then inside"):
        reset_in_evaluation(idle, pending, lambda progress: progress.update(request=idle))


def test_evaluation_may_restore_a_copy_of_a_changed_entry():
    def restore_copy(progress):
        progress.update(copy.deepcopy(progress))

    assert reset_in_evaluation([0, 0.5], [1, 1.5], restore_copy) == [1, 1.5]


def clear_request(progress):
    progress["request"].clear()


def refill_request(progress):
    progress["request"].clear()
    progress["request"].update(done=False, count=0)


@pytest.mark.parametrize(
    ("idle", "pending", "reset_entry"),
    [
        ([], [1], clear_request),
        ([[], []], [[], [1]], lambda progress: progress["request"][1].clear()),
        ({}, {"new": 1}, clear_request),
        ({}, {"new": 1}, lambda progress: progress.update(request={})),
        ({"old": 1}, {"old": 1, "new": 1}, clear_request),
        ({"done": False, "count": 0}, {"done": False, "count": 0, "new": 1}, refill_request),
    ],
)
def test_reset_of_a_container_that_the_step_has_extended_is_refused(idle, pending, reset_entry):
    with pytest.raises(ConfigurationError, match=r"\['request'\] changed in the step and then"):
        reset_in_evaluation(idle, pending, reset_entry)


@pytest.mark.parametrize("idle", [{}, {"old": 1}])
@pytest.mark.parametrize("key_count", [0, 1, 500])
def test_step_and_evaluation_may_add_different_keys(idle, key_count):
    added = dict.fromkeys(range(key_count), 0)
    result = reset_in_evaluation(idle, idle | {"new": 1}, lambda p: p["request"].update(added))
    assert result == idle | {"new": 1} | added


def test_evaluation_may_replace_a_dict_with_an_extended_copy():
    def extend_copy(progress):
        progress["request"] = progress["request"] | {"block": 2}

    result = reset_in_evaluation({"old": 1}, {"old": 1, "step": 1}, extend_copy)
    assert result == {"old": 1, "step": 1, "block": 2}


def test_evaluations_do_not_grow_a_dict_that_is_loaded_in_place():
    counter, sizes = Counter(count=3), set()
    for _ in range(8):
        AssignmentObserver("counter", lambda: counter)
        sizes.add(counter.__sizeof__())
    assert (len(sizes), counter) == (1, {"count": 3})


@pytest.mark.parametrize("remove_key", [refill_request, lambda p: p["request"].pop("new", None)])
def test_evaluation_that_hides_a_new_key_is_refused_by_default(remove_key):
    with pytest.raises(ConfigurationError, match=r"added items to .*\['request'\]"):
        reset_in_evaluation({}, {"new": 1}, remove_key, keep_additions=False)


def test_evaluation_may_hide_new_items_of_an_observable_list():
    assert reset_in_evaluation([], [1], lambda _: None, keep_additions=False) == [1]


@pytest.mark.parametrize("copy_state", [dict, copy.deepcopy])
def test_clear_of_an_objects_list_is_refused(copy_state):
    values = {"losses": []}
    tracker = SimpleNamespace(state_dict=lambda: copy_state(values), load_state_dict=values.update)
    with (
        pytest.raises(ConfigurationError, match=r"\['losses'\].*use_saved_state"),
        StatefulProgram().create_replica(state={"tracker": tracker}) as replica,
    ):
        next(replica.iter_steps(1))
        values["losses"].append(1)
        with replica.use_saved_state():
            values["losses"].clear()


@pytest.mark.parametrize(
    ("idle", "pending"),
    [(False, True), (None, 5), ("train", "evaluate")],
)
def test_evaluation_resets_a_flag_that_its_step_has_set(idle, pending):
    def evaluate_model(_):
        program.progress["request"] = pending
        with program.replica.use_saved_state():
            program.progress["request"] = idle

    program, saved_values = StatefulProgram(), set()
    program.progress["request"], program.begin_step = idle, evaluate_model
    with program.create_replica(on_saved=lambda _: saved_values.add(program.progress["request"])):
        program.run_loop(3)
    assert saved_values == {idle}


def test_evaluation_continues_from_the_previous_one():
    def evaluate_twice(_):
        program.progress["step_count"] += 1
        for split in "ab":
            with program.replica.use_saved_state():
                program.progress["history"].append(split)
                with program.replica.use_saved_state():
                    program.progress["history"].append("n")

    program = StatefulProgram()
    program.progress["history"], program.begin_step = [], evaluate_twice
    with program.create_replica():
        program.run_loop(2)
        program.progress["history"].append("-")
        evaluate_twice(None)
    assert "".join(program.progress["history"]) == "anbnanbn-anbn"
    assert program.progress["step_count"] == 3


def test_flushing_denormals_after_the_loop_began_is_refused():
    program = StatefulProgram()
    program.begin_step = lambda _: torch.set_flush_denormal(True)
    try:
        with pytest.raises(ConfigurationError, match="flush_denormal"), program.create_replica():
            program.run_loop(1)
    finally:
        torch.set_flush_denormal(False)


def test_writes_to_optimizer_state_through_data_are_refused():
    model = torch.nn.Linear(1024, 1024, bias=False)
    optimizer = optim.SGD(model.parameters(), momentum=0.5)
    message = "momentum_buffer.* was modified outside the update"
    with pytest.raises(ConfigurationError, match=message), Replica(model, optimizer) as replica:
        for _ in replica.iter_steps(6):
            for state in optimizer.state.values():
                state["momentum_buffer"].data[512] = 0  # This row shares no chunk with the model.
            model.weight.sum().backward()
            replica.submit_gradients()
