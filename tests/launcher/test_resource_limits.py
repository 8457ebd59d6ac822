"""A limit on threads or processes fails one start, which the launcher repeats."""

import asyncio
import os
import subprocess
import threading

import pytest

from epochfence.errors import ConfigurationError
from epochfence.launcher.process import create_event_loop, start_process


def refuse_threads(monkeypatch):
    def start_thread(_):
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(threading.Thread, "start", start_thread)


def refuse_processes(monkeypatch):
    def create_process(*_, **__):
        raise BlockingIOError("Resource temporarily unavailable")

    monkeypatch.setattr(subprocess, "Popen", create_process)


@pytest.mark.parametrize("apply_limit", [refuse_threads, refuse_processes])
def test_failed_start_names_its_cause_and_closes_its_descriptors(monkeypatch, apply_limit):
    async def run_command():
        descriptors, threads = set(os.listdir("/proc/self/fd")), set(threading.enumerate())
        apply_limit(monkeypatch)
        with pytest.raises(ConfigurationError, match=r"cannot start 'true': .*(thread|unavail)"):
            async with start_process(["true"], {}, print, print):
                pass
        for copier in set(threading.enumerate()) - threads:
            copier.join(10)
        assert len(os.listdir("/proc/self/fd")) <= len(descriptors)

    asyncio.run(run_command())


def test_blocking_calls_need_no_new_thread(monkeypatch):
    async def run_calls():
        barrier = threading.Barrier(4, timeout=10)
        with monkeypatch.context() as patch:
            refuse_threads(patch)
            return await asyncio.gather(*(asyncio.to_thread(barrier.wait) for _ in range(4)))

    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        assert sorted(runner.run(run_calls())) == [0, 1, 2, 3]
