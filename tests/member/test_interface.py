"""The Replica interface in the test's own process, as the only group of a real service."""

import asyncio
import gc
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import uvloop

from epochfence import ConfigurationError, MemberReleased, Replica, StorageError
from epochfence.group.context import GroupContext
from epochfence.launcher.failure_kinds import FailureKind, parse_failure_kind
from epochfence.protocol.service_messages import ProgramRaised

GRADIENTS = {"gradient": np.ones(4, np.float32)}


def add_gradient(state, gradients, step_index):
    state["weights"] += gradients["gradient"]


def run_steps(replica: Replica, final_step: int, gradients=GRADIENTS) -> list[int]:
    indexes = []
    for step in replica.iter_steps(final_step):
        if not step.is_warmup:
            indexes.append(step.index)
        replica.submit_gradients(gradients)
    return indexes


@pytest.fixture(autouse=True)
def start_service(create_job, monkeypatch, clear_member_environment):
    job = create_job(group_count=1)
    job.start(job.services[0])
    job.require_status()
    monkeypatch.setenv("EPOCHFENCE_QUORUM", str(job.addresses[0]))
    monkeypatch.setenv("EPOCHFENCE_GROUP", "0")
    monkeypatch.setenv("EPOCHFENCE_DATA_DIR", str(job.directory / "data"))
    monkeypatch.setenv("EPOCHFENCE_STALL_TIMEOUT", "60")


@pytest.fixture
def state():
    return {"weights": np.zeros(4, np.float32)}


def test_single_group_gets_consecutive_steps_and_batches(state):
    steps, saved_steps = [], []
    with Replica(state, add_gradient, on_saved=saved_steps.append) as replica:
        for step in replica.iter_steps(3):
            steps.append(
                (step.index, step.batch_index, step.contributor_count, step.consumed_batch_count)
            )
            expected = list(range(step.batch_index, 3))
            assert replica.predict_batch_indexes(step.index, 10) == expected
            replica.submit_gradients(GRADIENTS)
        assert state["weights"][0] == 3
    warmups = [(1, 0, 1, 0)] * 2
    assert steps == [*warmups, (1, 0, 1, 0), (2, 1, 1, 1), (3, 2, 1, 2)]
    assert [(s.index, s.epoch, s.batch_indexes) for s in saved_steps] == [
        (1, 1, {0: 0}),
        (2, 1, {0: 1}),
        (3, 1, {0: 2}),
    ]
    assert len({int(saved.checksum, 16) for saved in saved_steps}) == 3


def test_iter_steps_can_be_called_with_any_sequence_of_final_steps(state):
    with Replica(state, add_gradient) as replica:
        assert run_steps(replica, 0) == []
        assert run_steps(replica, 2) == [1, 2]
        assert run_steps(replica, 2) == []
        assert run_steps(replica, 1) == []
        assert run_steps(replica, np.int64(4)) == [3, 4]
    assert state["weights"][0] == 4


@pytest.mark.parametrize("is_submitted", [False, True])
@pytest.mark.parametrize("final_step", [3, 6, 12])
def test_new_iteration_continues_after_a_break(state, is_submitted, final_step):
    with Replica(state, add_gradient) as replica:
        for step in replica.iter_steps(6):
            if step.index < 3 or is_submitted:
                replica.submit_gradients(GRADIENTS)
            if step.index == 3:
                break
        run_steps(replica, final_step)
        assert state["weights"][0] == final_step


def test_break_leaves_a_saved_state_that_a_new_replica_resumes(state):
    saved_steps = []
    with Replica(state, add_gradient, on_saved=saved_steps.append, stage="first") as replica:
        for step in replica.iter_steps(10):
            replica.submit_gradients(GRADIENTS)
            if step.index == 3:
                break
    assert saved_steps[-1].index == state["weights"][0] == 3
    new_state = {"weights": np.zeros(4, np.float32)}
    with Replica(new_state, add_gradient, stage="first") as replica:
        assert run_steps(replica, 5) == [4, 5]
    assert new_state["weights"][0] == 5


def test_closed_replica_can_be_opened_again(state):
    replica = Replica(state, add_gradient, stage="training")
    with replica:
        for step in replica.iter_steps(10):
            if step.index == 3:
                break
            replica.submit_gradients(GRADIENTS)
    with replica:
        assert run_steps(replica, 5) == [3, 4, 5]
    assert state["weights"][0] == 5


@pytest.mark.parametrize("error_type", [ArithmeticError, KeyboardInterrupt])
@pytest.mark.parametrize("origin", ["loop", "apply_update", "on_saved"])
def test_exception_reaches_the_caller_and_the_job_can_resume(state, origin, error_type):
    def raise_error(location: str, step_index: int) -> None:
        if (location, step_index) == (origin, 3):
            raise error_type(origin)

    def apply_update(state, gradients, step_index):
        add_gradient(state, gradients, step_index)
        raise_error("apply_update", step_index)

    replica = Replica(state, apply_update, on_saved=lambda s: raise_error("on_saved", s.index))
    with pytest.raises(error_type, match=origin), replica:
        for step in replica.iter_steps(5):
            raise_error("loop", step.index)
            replica.submit_gradients(GRADIENTS)
    with Replica(state, add_gradient) as replica:
        run_steps(replica, 5)
    assert state["weights"][0] == 5


def test_calls_in_the_wrong_order_raise(state):
    replica = Replica(state, add_gradient)
    with pytest.raises(RuntimeError, match="not open"):
        replica.iter_steps(1)
    with replica:
        with pytest.raises(RuntimeError, match="already open"):
            replica.__enter__()
        with pytest.raises(RuntimeError, match="needs a step"):
            replica.submit_gradients(GRADIENTS)
        with pytest.raises(ConfigurationError, match="final_step=-1"):
            replica.iter_steps(-1)
        steps = replica.iter_steps(2)
        while next(steps).is_warmup:
            replica.submit_gradients(GRADIENTS)
        with pytest.raises(RuntimeError, match="step 1 was not submitted"):
            next(steps)
        replica.submit_gradients(GRADIENTS)
        with pytest.raises(RuntimeError, match="only one call"):
            replica.submit_gradients(GRADIENTS)
        assert run_steps(replica, 2) == [2]


def test_invalid_gradients_raise_and_the_step_can_be_submitted_again(state):
    invalid_submissions = {
        "'gradient' is missing": {},
        "'other' was not in the job's first submission": {**GRADIENTS, "other": np.ones(1)},
        r"float32\[5\], but was float32\[4\]": {"gradient": np.ones(5, np.float32)},
        r"float64\[4\], but was float32\[4\]": {"gradient": np.ones(4)},
        "is a list": [],
    }
    with Replica(state, add_gradient) as replica:
        run_steps(replica, 1)
        for _ in replica.iter_steps(2):
            for message, gradients in invalid_submissions.items():
                with pytest.raises(ConfigurationError, match=message):
                    replica.submit_gradients(gradients)
            replica.submit_gradients(GRADIENTS)
    assert state["weights"][0] == 2


def test_apply_update_may_rebind_entries(state):
    def rebind_weights(state, gradients, step_index):
        state["weights"] = state["weights"] + gradients["gradient"]

    original = state["weights"]
    with Replica(state, rebind_weights) as replica:
        run_steps(replica, 3)
    assert state["weights"] is original and original[0] == 3


@pytest.mark.parametrize(
    ("entries", "message"),
    [({"weights": np.zeros(4)}, "rebound to float64"), ({"new": np.zeros(1)}, "added: 'new'")],
)
def test_apply_update_may_not_change_the_layout(state, entries, message):
    replica = Replica(state, lambda state, *_: state.update(entries))
    with pytest.raises(ConfigurationError, match=message), replica:
        run_steps(replica, 1)


def test_apply_update_cannot_write_to_the_gradients(state):
    replica = Replica(state, lambda _, gradients, __: gradients["gradient"].fill(0))
    with pytest.raises(ValueError, match="read-only"), replica:
        run_steps(replica, 1)


@pytest.mark.parametrize("writable", [[], ["weights"]])
def test_view_from_inside_the_block_needs_writable(state, writable):
    views = []
    replica = Replica(state, lambda *_: views[0].fill(1), writable=writable)
    expectation = pytest.raises(ConfigurationError, match="view of the state stays read-only")
    with nullcontext() if writable else expectation as raised, replica:
        views.append(state["weights"][:2])
        run_steps(replica, 1)
    assert state["weights"].sum() == 2 * len(writable)
    assert writable or parse_failure_kind(raised.exconly()) is FailureKind.OTHER


@pytest.mark.parametrize("gradients", [{}, {"empty": np.zeros((0, 3))}], ids=["none", "empty"])
def test_job_without_state_or_gradient_bytes_saves_steps(gradients):
    with Replica({}, lambda *_: None) as replica:
        assert run_steps(replica, 3, gradients) == [1, 2, 3]


def test_use_saved_state_before_the_first_step_yields_step_zero(state):
    with Replica(state, add_gradient) as replica:
        for step in replica.iter_steps(3):
            with replica.use_saved_state() as saved_index:
                assert saved_index == state["weights"][0] == step.index - 1
            replica.submit_gradients(GRADIENTS)
            with replica.use_saved_state() as saved_index:
                assert saved_index == state["weights"][0] == step.index - step.is_warmup


def test_request_drain_raises_member_released_with_a_saved_state(state):
    saved_steps = []
    replica = Replica(state, add_gradient, on_saved=saved_steps.append)
    with pytest.raises(MemberReleased) as caught, replica:
        run_steps(replica, 2)
        replica.request_drain()
        run_steps(replica, 1_000_000)
    assert caught.value.code == 0 and "was drained" in caught.value.reason
    assert state["weights"][0] == saved_steps[-1].index


def test_replica_works_outside_the_main_thread(state):
    def train() -> list[int]:
        with Replica(state, add_gradient) as replica:
            return run_steps(replica, 2)

    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(train).result() == [1, 2]


def test_sigterm_handler_of_the_program_is_kept(state):
    previous = signal.signal(signal.SIGTERM, signal.SIG_IGN)
    try:
        with Replica(state, add_gradient) as replica:
            run_steps(replica, 1)
            assert signal.getsignal(signal.SIGTERM) is signal.SIG_IGN
        assert signal.getsignal(signal.SIGTERM) is signal.SIG_IGN
    finally:
        signal.signal(signal.SIGTERM, previous)


def list_resources() -> set[object]:
    """Return this process's threads, children, open files and SIGTERM handler."""
    children = [path.read_text().split() for path in Path("/proc/self/task").glob("*/children")]
    descriptors = [
        (path.name, os.readlink(path))
        for path in Path("/proc/self/fd").iterdir()
        if path.is_symlink()
    ]
    pids = {pid for pids in children for pid in pids}
    return {*threading.enumerate(), *pids, *descriptors, signal.getsignal(signal.SIGTERM)}


@pytest.mark.parametrize("ending", ["finished", "unused", "exception", "failed_to_open"])
def test_close_releases_every_resource_without_garbage_collection(ending, tmp_path):
    # The padding is large enough to be hashed and copied by several threads.
    state = {"weights": np.zeros(4, np.float32), "padding": np.zeros(4 << 20, np.float64)}
    uvloop.run(asyncio.sleep(0))  # libuv opens one pipe per process.
    gc.collect()
    resources = list_resources()
    gc.disable()
    try:
        if ending == "failed_to_open":
            with pytest.raises(ConfigurationError, match="cannot write a history"):
                Replica(state, add_gradient, history_dir=os.devnull).__enter__()
        elif ending == "exception":
            with pytest.raises(ArithmeticError), Replica(state, add_gradient) as replica:
                run_steps(replica, 3)
                raise ArithmeticError
        else:
            with Replica(state, add_gradient, history_dir=tmp_path) as replica:
                if ending == "finished":
                    run_steps(replica, 3)
        assert list_resources() - resources == set()
    finally:
        gc.enable()


def test_second_replica_on_the_same_data_directory_is_refused(state):
    with Replica(state, add_gradient) as replica:
        with pytest.raises(StorageError, match="group-0/rank-0"):
            Replica({name: array.copy() for name, array in state.items()}, add_gradient).__enter__()
        assert run_steps(replica, 2) == [1, 2]


def test_default_data_directory_is_below_the_working_directory(state, monkeypatch, tmp_path):
    monkeypatch.delenv("EPOCHFENCE_DATA_DIR")
    monkeypatch.chdir(tmp_path)
    with Replica(state, add_gradient) as replica:
        monkeypatch.chdir(tmp_path.parent)
        run_steps(replica, 1)
    service_name = os.environ["EPOCHFENCE_QUORUM"].replace(":", "-")
    assert list((tmp_path / ".epochfence" / service_name / "group-0" / "rank-0").iterdir())


def test_on_saved_may_use_the_saved_state_and_request_a_drain(state):
    indexes = []

    def handle_saved(saved):
        with replica.use_saved_state() as saved_index:
            assert saved_index == saved.index == state["weights"][0]
        indexes.append(saved_index)
        if saved_index == 3:
            replica.request_drain()

    replica = Replica(state, add_gradient, on_saved=handle_saved)
    with pytest.raises(MemberReleased), replica:
        run_steps(replica, 1_000_000)
    assert indexes[:3] == [1, 2, 3] and indexes[-1] == state["weights"][0]


def test_on_saved_is_called_once_if_a_later_epoch_saves_the_step_again(state, monkeypatch):
    indexes, announce_saved_step = [], Replica._announce_saved_step

    def announce_in_two_epochs(replica, saved):
        announce_saved_step(replica, saved)
        announce_saved_step(replica, replace(saved, epoch=saved.epoch + 1))

    monkeypatch.setattr(Replica, "_announce_saved_step", announce_in_two_epochs)
    with Replica(state, add_gradient, on_saved=lambda step: indexes.append(step.index)) as replica:
        run_steps(replica, 3, {"gradient": np.zeros(4, np.float32)})  # The checksums are equal.
    assert indexes == [1, 2, 3]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_process_that_the_update_forks_reads_the_gradients(state):
    def apply_update(state, gradients, step_index):
        if (pid := os.fork()) == 0:
            os._exit(int(gradients["gradient"].min()))
        state["weights"] += os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    with Replica(state, apply_update) as replica:
        run_steps(replica, 3, {"gradient": np.full(1 << 18, 2, np.float32)})
    assert state["weights"][0] == 6


def test_stop_iteration_of_a_callback_does_not_end_the_loop(state):
    """A learner's replay and a spare's `on_saved` run inside `run_until_step`."""
    replica = Replica(state, add_gradient)
    with pytest.raises(RuntimeError, match="raised StopIteration"), replica:
        replica._executor.trainer.run_until_step = lambda **_: next(iter(()))
        list(replica.iter_steps(3))


def test_large_finite_metric_stays_finite(state):
    saved_steps = []
    with Replica(state, add_gradient, on_saved=saved_steps.append) as replica:
        for _ in replica.iter_steps(1):
            replica.submit_gradients(GRADIENTS, metrics={"perplexity": 1e90}, weight=1e12)
    assert saved_steps[-1].metrics == {"perplexity": pytest.approx(1e90)}


@pytest.mark.parametrize(
    ("error_type", "count"), [(ArithmeticError, 1), (KeyboardInterrupt, 0), (StorageError, 0)]
)
def test_leader_reports_an_exception_of_the_program(state, monkeypatch, error_type, count):
    messages, send_message = [], GroupContext.send_message

    def record_message(context, message):
        messages.append(message)
        send_message(context, message)

    monkeypatch.setattr(GroupContext, "send_message", record_message)
    with pytest.raises(error_type), Replica(state, add_gradient) as replica:
        run_steps(replica, 1)
        raise error_type
    assert messages.count(ProgramRaised()) == count
