"""No load waits for the finalizer of a stream's iterator, in which Hugging Face sleeps."""

import sqlite3
import threading
from functools import partial

import numpy as np
import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result
from torch_adapter.test_stateful_streams import CountingStream

from epochfence import StreamLoader
from epochfence.member.settings import load_settings
from epochfence.member.step_tracer import StepTracer
from epochfence.protocol.verification import TracePlan
from epochfence.streams import finalization


class ObservedStream(CountingStream):
    def __init__(self, opened, finalizing_threads, released, index, count):
        super().__init__(index, count)
        self.opened, self.finalizing_threads, self.released = opened, finalizing_threads, released

    def __iter__(self):
        self.opened.append(self.index)
        try:
            yield from super().__iter__()
        finally:
            self.finalizing_threads.append(thread := threading.current_thread())
            if thread is not threading.main_thread():
                self.released.wait()


@pytest.mark.parametrize(
    "batch_indexes", [[0, 1, 2, 3, 400], [400, 0]], ids=["idle streams", "backward seek"]
)
def test_load_does_not_wait_for_a_finalizer(monkeypatch, batch_indexes):
    monkeypatch.setattr(finalization, "JOIN_TIMEOUT_SECONDS", 0.01)
    opened, threads, released = [], [], threading.Event()
    try:
        loader = StreamLoader(partial(ObservedStream, opened, threads, released), 1, stream_count=4)
        assert [loader.load_batch(index) for index in batch_indexes] == [[i] for i in batch_indexes]
        wait_for_result(lambda: len(threads) == len(opened) - 1)
        loader._streams.close()
        wait_for_result(lambda: len(threads) == len(opened))
    finally:
        released.set()
    assert threading.main_thread() not in threads


@parametrize_trigger("check_same_thread", False, True, "the finalizer runs on another thread")
def test_stream_closes_its_database_connection(check_same_thread):
    errors = []

    class DatabaseStream(CountingStream):
        def __iter__(self):
            connection = sqlite3.connect(":memory:", check_same_thread=check_same_thread)
            try:
                yield from super().__iter__()
            finally:
                try:
                    errors.append(connection.close())
                except sqlite3.ProgrammingError as error:
                    errors.append(error)

    loader = StreamLoader(DatabaseStream, 1, stream_count=1)
    assert loader.load_batch(0) == [0]
    loader._streams.close()
    wait_for_result(lambda: errors)
    check_promise(not any(errors), errors)


def test_trace_of_verify_omits_the_cursors(tmp_path):
    """A resumed stream may have another `state_dict()` for the same position."""
    state = {"weights": np.zeros(1)}
    state["cursors"] = StreamLoader(CountingStream, 1, stream_count=2).cursors
    (traces := tmp_path / "traces").mkdir()
    plan = TracePlan(
        trace_directory=str(traces),
        last_step=1,
        initial_state_directory=str(tmp_path),
        loads_initial_state=False,
    )
    settings = load_settings(quorum="127.0.0.1:1", group=0, data_dir=tmp_path)
    tracer = StepTracer(plan, settings, state)
    tracer.load_initial_state()
    tracer.record_initial_step()
    (text,) = (path.read_text() for path in traces.iterdir())
    assert "weights" in text and "cursors" not in text
