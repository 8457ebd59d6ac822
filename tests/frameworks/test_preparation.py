"""The lock of `main_process_first` and `prepare_data`, with a slow or a paused holder."""

import os
import signal
import threading
import time
from pathlib import Path

import pytest
from frameworks.script_job import ScriptJob, wait_for_file

from epochfence.accelerate import Accelerator
from epochfence.frameworks import work_directory


def complete_preparation(script):
    with Accelerator(cpu=True).main_process_first():
        pass


def prepare_concurrently(script, lock_timeout, pause_seconds=0, work_seconds=0):
    """Group 1 returns whether it has entered the block while group 0 was inside."""
    work_directory.LOCK_TIMEOUT_SECONDS = lock_timeout
    accelerator, path = Accelerator(cpu=True), Path("holder")
    if script.group == 0:
        with accelerator.main_process_first():
            Path("pid").write_text(str(os.getpid()))
            Path("pid").rename(path)
            wait_for_file("started")
            time.sleep(work_seconds)
            path.unlink()
        return None
    wait_for_file(path)
    pid = int(path.read_text())
    timer = threading.Timer(pause_seconds, os.kill, (pid, signal.SIGCONT))
    if pause_seconds:
        os.kill(pid, signal.SIGSTOP)
        timer.start()
    Path("started").touch()
    with accelerator.main_process_first():
        timer.cancel()
        if is_concurrent := path.exists():
            os.kill(pid, signal.SIGCONT)
    return is_concurrent


@pytest.mark.parametrize("is_prepared", [False, True])
def test_paused_holder_times_out_only_once_the_data_is_prepared(tmp_path, is_prepared):
    job = ScriptJob(tmp_path, complete_preparation, 2)
    if is_prepared:
        job.run_groups()
    job, pause_seconds = ScriptJob(tmp_path, prepare_concurrently, 2), 30 if is_prepared else 1
    assert job.run_groups(lock_timeout=0.2, pause_seconds=pause_seconds) == [None, is_prepared]


def test_slow_holder_does_not_time_out(tmp_path):
    ScriptJob(tmp_path, complete_preparation, 2).run_groups()
    job = ScriptJob(tmp_path, prepare_concurrently, 2)
    assert job.run_groups(lock_timeout=6, work_seconds=7) == [None, False]
