import sys
import threading
import weakref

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


def test_reserved_buffers_are_reused_and_count_those_in_use(monkeypatch):
    mappings, map_memory = [], memory.map_memory

    def record_mapping(byte_count):
        mappings.append(weakref.ref(mapping := map_memory(byte_count)))
        return mapping

    monkeypatch.setattr(memory, "map_memory", record_mapping)
    pool, byte_count = memory.BufferPool(max_free_count=0), memory.MIN_MAPPED_BYTES
    buffers = [pool.acquire_buffer(byte_count)]
    pool.reserve_buffers(3, byte_count)
    buffers += [pool.acquire_buffer(byte_count) for _ in range(2)]
    assert len({buffer.ctypes.data for buffer in buffers}) == len(mappings) == 3
    buffers.clear()
    assert all(reference() is not None for reference in mappings)
    pool.reserve_buffers(0, byte_count)
    assert all(reference() is None for reference in mappings)
