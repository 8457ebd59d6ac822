"""Only one process at a time can write to a launcher's memory file."""

import asyncio
import signal
import subprocess
import sys
from contextlib import closing, contextmanager

import numpy as np
import pytest

from epochfence.launcher.saved_copies import SavedCopyFile
from epochfence.state.shard import Shard
from epochfence.state.shared_memory import open_saved_buffer

BYTE_COUNT = (4 << 20) + 100
PROLOGUE = f"""
import os, sys, pathlib, resource
from epochfence.state.shared_memory import open_saved_buffer
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
array = open_saved_buffer(pathlib.Path(sys.argv[1]), {BYTE_COUNT}).array
array[:] = 1
"""


@pytest.fixture
def memory_file():
    with closing(SavedCopyFile()) as memory_file:
        yield memory_file


@contextmanager
def start_writer(path, script):
    command = [sys.executable, "-u", "-c", PROLOGUE + script, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        yield process


def test_forked_child_cannot_write(memory_file):
    script = "if os.fork(): print(os.waitstatus_to_exitcode(os.wait()[1]))\nelse: array[:] = 2"
    with start_writer(memory_file.path, script) as writer:
        assert int(writer.stdout.readline()) == -signal.SIGSEGV
    assert memory_file.path.read_bytes() == b"\1" * BYTE_COUNT


def test_forked_child_does_not_keep_the_lock_of_its_dead_parent(memory_file):
    with start_writer(memory_file.path, "os.fork() or sys.stdin.read()") as writer:
        assert writer.wait() == 0
        array, is_inherited = open_saved_buffer(memory_file.path, BYTE_COUNT)
        assert is_inherited and (array == 1).all()


def test_previous_process_cannot_write_to_the_copy_of_its_successor(memory_file):
    with start_writer(memory_file.path, "print(); sys.stdin.read(); array[:] = 2") as writer:
        writer.stdout.readline()
        asyncio.run(memory_file.fence_previous_process())
        array, is_inherited = open_saved_buffer(memory_file.path, BYTE_COUNT)
    assert writer.returncode == 0
    assert is_inherited and (array == 1).all()


def test_second_mapping_gets_private_memory(memory_file, caplog):
    with start_writer(memory_file.path, "print(); sys.stdin.read()") as writer:
        writer.stdout.readline()
        open_saved_buffer(memory_file.path, BYTE_COUNT // 2).array[:] = 2
    assert memory_file.path.read_bytes() == b"\1" * BYTE_COUNT
    assert "another Replica maps it" in caplog.text


def test_descriptor_of_a_regular_file_is_not_written(tmp_path, memory_file, caplog):
    (path := tmp_path / "data").write_text("text")
    with path.open() as regular_file:
        link = memory_file.path.with_name(str(regular_file.fileno()))
        open_saved_buffer(link, BYTE_COUNT).array[:] = 2
    assert path.read_text() == "text"
    assert "not a launcher's memory file" in caplog.text


@pytest.mark.parametrize("element_count", [0, 3, 1 << 20])
def test_copy_survives_processes_that_end_before_their_heal(memory_file, element_count):
    with closing(Shard({"weights": np.ones(element_count)}, (), memory_file.path)) as shard:
        shard.save_step(manifest := shard.compute_manifest(), 7)
    for _ in range(2):
        with closing(Shard({"weights": np.zeros(element_count)}, (), memory_file.path)) as shard:
            shard.save_initial_state()
            assert shard.get_inherited_base() == (7, manifest)
