"""A helper thread that has not started keeps no array of a finished call alive."""

import weakref
from concurrent.futures import Future
from types import SimpleNamespace

import numpy as np

from epochfence.state import memory


def test_queued_helper_holds_no_argument_or_result(monkeypatch):
    queued = []
    executor = SimpleNamespace(submit=lambda function: queued.append(function) or Future())
    monkeypatch.setattr(memory._helpers, "executor", executor)
    monkeypatch.setattr(memory, "count_threads", lambda _: 2)
    captured, items = np.ones(1), [np.ones(1), np.ones(1)]
    results = memory.map_parallel(captured.__add__, items, 1)
    assert queued and [result[0] for result in results] == [2, 2]
    references = [weakref.ref(array) for array in (captured, *items, *results)]
    del captured, items, results
    assert all(reference() is None for reference in references)
