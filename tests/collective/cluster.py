"""Collectives in one process, connected by real loopback sockets."""

import asyncio
import socket
import threading
from collections.abc import Iterable
from concurrent.futures import Future
from functools import partial

import numpy as np
from jobs.support import TIMEOUT_SECONDS, wait_for_result

from epochfence.collective import Collective, Tuning
from epochfence.collective.reduction import Array, InputProgress, Segment
from epochfence.protocol.records import Address
from epochfence.state.encodings import Encoding
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

JOB_ID = "job"
TOKEN = "token"
wait_until = partial(wait_for_result, poll_seconds=0.005)


def create_segments(inputs, outputs) -> list[Segment]:
    pairs = zip(inputs or [None] * len(outputs), outputs, strict=True)
    return [Segment(Encoding(*[output.dtype] * 3), source, output) for source, output in pairs]


class Round:
    """The arrays of one all-reduce. Inputs are integers, so every summation order is exact."""

    def __init__(
        self,
        groups: Iterable[int],
        sizes: tuple[int, ...],
        contributors: Iterable[int] | None = None,
        seed: int = 0,
    ) -> None:
        self.groups = list(groups)
        self.contributors = frozenset(self.groups if contributors is None else contributors)
        generator = np.random.default_rng(seed)
        segments = list(zip(sizes, (np.float32, np.float64), strict=False))
        self.inputs: dict[int, list[Array]] = {
            group: [generator.integers(-999, 999, size).astype(dtype) for size, dtype in segments]
            for group in sorted(self.contributors)
        }
        self.outputs: dict[int, list[Array]] = {
            group: [np.full(size, np.nan, dtype) for size, dtype in segments]
            for group in self.groups
        }
        self.expected = [
            np.mean(parts, axis=0) for parts in zip(*self.inputs.values(), strict=True)
        ]
        self.futures: dict[int, Future[None]] = {}
        self.progress: dict[int, InputProgress] = {}

    def check_group(self, group: int) -> None:
        self.futures[group].result(TIMEOUT_SECONDS)
        for output, expected in zip(self.outputs[group], self.expected, strict=True):
            np.testing.assert_array_equal(output, expected)

    def check_results(self) -> None:
        for group in self.groups:
            self.check_group(group)


class Cluster:
    def __init__(self, groups: Iterable[int], tuning: Tuning | None = None) -> None:
        self.members: dict[int, Collective] = {}
        self.addresses: dict[int, Address] = {}
        self.accepted: list[socket.socket] = []
        self._tuning = tuning
        self._listeners: list[socket.socket] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()
        for group in groups:
            self.restart_member(group)
            self._start_listener(group)

    def restart_member(self, group: int) -> None:
        """Replace the group's collective, keeping its port."""
        previous = self.members.get(group)
        self.members[group] = Collective(group, TOKEN, self._tuning)
        if previous is not None:
            previous.close()

    def _start_listener(self, group: int) -> None:
        async def pass_socket(accepted: socket.socket, _channel: int) -> None:
            self.accepted.append(accepted)
            self.members[group].accept(accepted)

        listener = create_listener("127.0.0.1", [0], TOKEN)
        self._listeners.append(listener)
        self.addresses[group] = Address(*listener.getsockname())
        asyncio.run_coroutine_threadsafe(accept_clients(listener, TOKEN, pass_socket), self._loop)

    def set_epoch(
        self, epoch: int, groups: Iterable[int] | None = None, inherited=None, sites=(), **keywords
    ) -> None:
        peers = {group: self.addresses[group] for group in groups or self.addresses}
        for group in peers.keys() & self.members.keys():
            self.members[group].set_epoch(JOB_ID, epoch, peers, inherited, sites=sites, **keywords)

    def start_round(
        self,
        arrays: Round,
        step: int,
        attempt: int = 0,
        groups: Iterable[int] | None = None,
        layout_digest: str = "layout",
        phase: int = 0,
    ) -> Round:
        for group in arrays.groups if groups is None else groups:
            inputs, outputs = arrays.inputs.get(group), arrays.outputs[group]
            segments, progress = create_segments(inputs, outputs), arrays.progress.get(group)
            arrays.futures[group] = self.members[group].start_reduce(
                step, attempt, segments, arrays.contributors, layout_digest, progress, phase
            )
        return arrays

    def close(self) -> None:
        async def cancel_tasks() -> None:
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        for member in self.members.values():
            member.close()
        asyncio.run_coroutine_threadsafe(cancel_tasks(), self._loop).result(TIMEOUT_SECONDS)
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        for listener in self._listeners:
            listener.close()
