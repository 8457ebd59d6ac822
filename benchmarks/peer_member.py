"""The peer workload: one member of an epochfence job, or the same work as a bare loop."""

import json
import multiprocessing
import os
import signal
import socket
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

import numpy as np
from all_reduce import EpochfenceReducer, Vector

from epochfence import Replica
from epochfence.state.layout import Layout
from epochfence.transport.sockets import create_listener

MIB = 1 << 20
BLOCK_ELEMENT_COUNT = 1 << 16
"""The update's operands for one block stay in the cache."""
BUCKET_BYTES = 2 * MIB
TENSOR_NAMES = ("parameters", "first_moment", "second_moment")
SEED_VARIABLE = "PEER_WORKLOAD_SEED"
HANG_SIGNAL = signal.SIGUSR2
"""Blocks the training loop, or releases it."""
HANG_POLL_SECONDS = 0.01
FINAL_STEP = 1 << 30
BARE_LOOP_TIMEOUT_SECONDS = 600

_scratch = np.empty(BLOCK_ELEMENT_COUNT, np.float32)


@dataclass(frozen=True)
class Workload:
    state_mib: int = 256
    gradient_mib: int = 16
    compute_seconds: float = 0.2
    gradient_compression: str | None = None
    has_equal_gradients: bool = False
    """Otherwise they depend on the group, for which the warm-up check asks a member to compute."""


def create_state(workload: Workload) -> dict[str, Vector]:
    element_count = workload.state_mib * MIB // 3 // 4
    # Unlike zeros, full allocates every page before the first step.
    state = {name: np.full(element_count, 0, np.float32) for name in TENSOR_NAMES}
    seed = int(os.environ.get(SEED_VARIABLE, 0))
    np.random.default_rng(seed).random(dtype=np.float32, out=state["parameters"])
    return state


def apply_update(state: dict[str, Vector], gradients: dict[str, Vector], step: int) -> None:
    """Apply an Adam-style update to the gradient-sized slice of `state` that `step` selects."""
    length, bucket_length = sum(map(len, gradients.values())), len(gradients["bucket.0"])
    offset = step % (len(state["parameters"]) // length) * length
    for start in range(0, length, BLOCK_ELEMENT_COUNT):
        bucket, bucket_start = divmod(start, bucket_length)
        gradient = gradients[f"bucket.{bucket}"][bucket_start : bucket_start + BLOCK_ELEMENT_COUNT]
        block = slice(offset + start, offset + start + BLOCK_ELEMENT_COUNT)
        parameters, first_moment, second_moment = (state[name][block] for name in TENSOR_NAMES)
        scratch = np.subtract(gradient, first_moment, out=_scratch)
        first_moment += np.multiply(scratch, 0.1, out=scratch)
        second_moment *= 0.999
        second_moment += np.multiply(np.square(gradient, out=scratch), 0.001, out=scratch)
        denominator = np.add(np.sqrt(second_moment, out=scratch), 1e-8, out=scratch)
        parameters -= np.multiply(np.divide(first_moment, denominator, out=scratch), 0.001, scratch)


class GradientSource:
    def __init__(self, workload: Workload, group: int) -> None:
        generator = np.random.default_rng(1 if workload.has_equal_gradients else 1 + group)
        self._base = generator.standard_normal(workload.gradient_mib * MIB // 4, np.float32)
        self._compute_seconds = workload.compute_seconds
        self.gradient = np.empty_like(self._base)

    def compute_gradient(self, step: int) -> Vector:
        deadline = time.monotonic() + self._compute_seconds
        np.multiply(self._base, 1 + step % 7, out=self.gradient)
        time.sleep(max(0.0, deadline - time.monotonic()))
        return self.gradient

    def iter_buckets(self, step: int) -> Iterator[dict[str, Vector]]:
        """Yield the gradient in parts, evenly over the last two thirds of the computation."""
        started_at, count = time.monotonic(), max(1, self.gradient.nbytes // BUCKET_BYTES)
        np.multiply(self._base, 1 + step % 7, out=self.gradient)
        for index, bucket in enumerate(np.split(self.gradient, count)):
            deadline = started_at + self._compute_seconds * (1 + 2 * (index + 1) / count) / 3
            time.sleep(max(0.0, deadline - time.monotonic()))
            yield {f"bucket.{index}": bucket}


def run_member(workload: Workload) -> None:
    replica = Replica(
        create_state(workload),
        apply_update,
        update_only=TENSOR_NAMES[1:],
        gradient_compression=workload.gradient_compression,
    )
    source = GradientSource(workload, replica.settings.group)
    is_hung = False

    def toggle_hang(*_: object) -> None:
        nonlocal is_hung
        is_hung = not is_hung

    signal.signal(HANG_SIGNAL, toggle_hang)
    with replica:
        for step in replica.iter_steps(FINAL_STEP):
            for gradients in source.iter_buckets(step.index):
                while is_hung:
                    time.sleep(HANG_POLL_SECONDS)
                replica.submit_partial_gradients(gradients)
            replica.submit_gradients()


def _run_bare_member(
    workload: Workload,
    listeners: list[socket.socket],
    step_count: int,
    is_roofline: bool,
    group: int,
) -> list[float]:
    state, source = create_state(workload), GradientSource(workload, group)
    reduce = EpochfenceReducer(group, listeners, "default")
    hash_parameters = Layout({"parameters": state["parameters"]}).compute_manifest
    mean, end_times = np.ones_like(source.gradient), []
    for step in range(1, step_count + 1):
        gradient = source.compute_gradient(step)
        if is_roofline:
            hash_parameters()
            reduce(gradient[:1], mean[:1])
        else:
            reduce(gradient, mean)
        apply_update(state, {"bucket.0": mean}, step)
        if is_roofline:
            hash_parameters()
        end_times.append(time.monotonic())
    return end_times


def measure_bare_loop(
    workload: Workload, group_count: int, step_count: int, *, is_roofline: bool = False
) -> list[float]:
    """Return the durations of `step_count` steps of compute, all-reduce and update.

    With `is_roofline`, a step has only what cannot overlap a computation: a checksum of the
    parameters, a barrier, the update and another checksum.
    """
    listeners = [create_listener("127.0.0.1", [0], "") for _ in range(group_count)]
    run = partial(_run_bare_member, workload, listeners, step_count + 1, is_roofline)
    with multiprocessing.get_context("spawn").Pool(group_count) as pool:
        end_times = pool.map_async(run, range(group_count), 1).get(BARE_LOOP_TIMEOUT_SECONDS)
    for listener in listeners:
        listener.close()
    return [later - earlier for earlier, later in pairwise(map(max, zip(*end_times, strict=True)))]


if __name__ == "__main__":
    run_member(Workload(**json.loads(sys.argv[1])))
