"""Known issues of a NumPy program, as the only group of a real service."""

import ctypes
import os
import signal
import subprocess
import sys
from importlib.util import find_spec

import numpy as np
import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from member.test_interface import add_gradient, run_steps
from member.test_interface import start_service as start_service
from member.test_interface import state as state

from epochfence import Replica
from epochfence.testing.memory_faults import create_writable_alias

JAX_PROGRAM = """
import jax, numpy as np, epochfence
memory = np.zeros(32, np.float32)
state = dict(weights=memory[-memory.ctypes.data % 64 // memory.itemsize :][:4])
def add_one(state, gradients, step_index):
    state["weights"] += 1
with epochfence.Replica(state, add_one) as replica:
    array = {function}(state["weights"]).block_until_ready()
    for _ in replica.iter_steps(3):
        replica.submit_gradients(dict(weights=np.ones(4)))
    print(array[0])
"""
STAGE_PROGRAM = """
import numpy as np, epochfence
state = dict(weights=np.zeros(1))
def add_one(state, gradients, step_index):
    state["weights"] += 1
for stage, final_step, initial_value in {stages}:
    state["weights"][:] = initial_value
    try:
        with epochfence.Replica(state, add_one, stage=stage) as replica:
            for _ in replica.iter_steps(final_step):
                replica.submit_gradients(dict(weights=np.ones(1)))
        result = state["weights"][0]
    except epochfence.ConfigurationError:
        result = "refused"
print(result)
"""


def run_program(source):
    """Return the output of a new process, which keeps JAX's threads out of this one."""
    return subprocess.check_output([sys.executable, "-c", source], text=True, timeout=120).strip()


@pytest.mark.parametrize("length", [4, 1 << 18])
def test_native_child_of_the_update_reads_the_gradients(state, length):
    """The child runs only `strlen`, since Python code could wait forever for the parent's GIL."""
    libc, stack = ctypes.CDLL(None), np.zeros(1 << 16, np.uint8)
    libc.clone.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p]

    def apply_update(state, gradients, step_index):
        address = gradients["gradient"].ctypes.data + 3  # The only nonzero byte of 2.0.
        pid = libc.clone(libc.strlen, stack.ctypes.data + stack.size, signal.SIGCHLD, address)
        assert pid > 0
        state["weights"] += os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    with Replica(state, apply_update) as replica:
        run_steps(replica, 3, {"gradient": np.full(length, 2, np.float32)})
    assert state["weights"][0] == 3


@pytest.mark.skipif(not find_spec("jax"), reason="needs JAX")
@parametrize_trigger("function", "jax.numpy.array", "jax.device_put", "JAX aliases aligned memory")
def test_jax_array_keeps_the_values_of_its_step(function):
    output = run_program(JAX_PROGRAM.format(function=function))
    assert output in ("0.0", "3.0")
    check_promise(output == "0.0", output)


@parametrize_trigger("is_separate", False, True, "only one process compares the stages' states")
def test_change_before_a_later_stage_is_trained_or_refused(is_separate):
    stages = [("first", 2, 0), ("second", 3, 100)]
    commands = [[each] for each in stages] if is_separate else [stages]
    *_, output = (run_program(STAGE_PROGRAM.format(stages=each)) for each in commands)
    assert output in ("refused", "101.0", "3.0")
    check_promise(output != "3.0", output)


@parametrize_trigger("flipped_step", None, 2, "the state is verified only after the call")
def test_on_saved_reads_no_flipped_bit(state, monkeypatch, flipped_step):
    values, report_saved_step = {}, Replica._announce_saved_step

    def flip_and_report(replica, saved):
        if saved.index == flipped_step:
            create_writable_alias(state["weights"])[0] *= -1
        report_saved_step(replica, saved)

    def record_value(saved):
        values[saved.index] = state["weights"][0]

    monkeypatch.setattr(Replica, "_announce_saved_step", flip_and_report)
    with Replica(state, add_gradient, on_saved=record_value) as replica:
        run_steps(replica, 3)
    check_promise(values == {1: 1, 2: 2, 3: 3}, values)


@pytest.mark.parametrize("dtype", ["=f4", ">f4"])
def test_weighted_gradient_trains_in_either_byte_order(state, dtype):
    with Replica(state, add_gradient) as replica:
        for _ in replica.iter_steps(1):
            replica.submit_gradients({"gradient": np.ones(4, dtype)}, weight=2)
    assert state["weights"][0] == 1
