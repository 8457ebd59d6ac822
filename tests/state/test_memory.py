import sys
import threading

import pytest

from epochfence.state import memory
from epochfence.state.memory import map_parallel, stop_helper_threads

PARALLEL_BYTES = 1 << 30


@pytest.fixture(autouse=True)
def use_helper_threads(monkeypatch):
    monkeypatch.setattr(memory, "get_thread_limit", lambda: 4)


def test_switch_interval_is_short_during_a_call_and_restored_after_an_error():
    original_seconds = sys.getswitchinterval()
    for _ in range(20):
        intervals = map_parallel(lambda _: sys.getswitchinterval(), range(8), PARALLEL_BYTES)
        assert max(intervals) <= memory.SWITCH_INTERVAL_SECONDS
        with pytest.raises(ZeroDivisionError):
            map_parallel(lambda item: 1 // item, range(8), PARALLEL_BYTES)
    assert sys.getswitchinterval() == original_seconds


def test_helper_threads_stop_and_restart():
    def get_thread(barrier):
        barrier.wait(60)
        return threading.current_thread()

    for _ in range(2):
        threads = map_parallel(get_thread, [threading.Barrier(4)] * 4, PARALLEL_BYTES)
        stop_helper_threads()
        assert [thread for thread in threads if thread.is_alive()] == [threading.current_thread()]
