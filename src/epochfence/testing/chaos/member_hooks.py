"""The faults and breakpoints of a worker, installed by wrapping functions of the library."""

import ctypes
import os
import random
import socket
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from epochfence.healing.exchange import Exchange
from epochfence.monitoring.history import EventKind, HistoryWriter
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import KeepAlive
from epochfence.protocol.steps import Step
from epochfence.rank.watchdog import Watchdog
from epochfence.state.memory import Array
from epochfence.storage import files
from epochfence.testing.chaos import fault_schema as schema
from epochfence.testing.chaos.agent import Agent, replace_attribute
from epochfence.testing.chaos.chunk_rate import limit_chunk_rate
from epochfence.testing.chaos.control import (
    REPLACED_VARIABLE,
    BreakpointHit,
    CopyEnded,
    StaleCounts,
)
from epochfence.testing.chaos.disks import UndoLog
from epochfence.testing.memory_faults import create_writable_alias
from epochfence.testing.workload import GRADIENT_NAME, Workload
from epochfence.transport import sockets

HANG_POLL_SECONDS = 0.02
_PHASES: dict[type, schema.Phase] = {
    ranks.Reduce: "reduce",
    ranks.Reduced: "reduced",
    ranks.Applied: "acknowledge",
    ranks.CommitStep: "commit",
    ranks.WriteStripe: "checkpoint",
}


@dataclass
class _Copy:
    """Counts snapshot traffic at the socket, independently of the member's own counters."""

    started_at: float = field(default_factory=time.monotonic)
    seconds: float = 0.0
    chunk_bytes: dict[int, int] = field(default_factory=dict)
    received_bytes: int = 0
    corrupt_chunk_count: int = 0


class MemberHooks:
    """Has the methods of a Workload that the worker calls."""

    def __init__(self, agent: Agent, workload: Workload) -> None:
        self._agent, self._workload = agent, workload
        self._generator = random.Random(f"{workload.settings.seed}/{agent.node}")
        self._copy: _Copy | None = None
        self._is_flip_due = False
        self._copy_lock = threading.Lock()
        if os.environ.get(REPLACED_VARIABLE):
            # With the job's step 0 in memory, a heal could replay the log instead of copying.
            workload.apply_update(workload.state, {GRADIENT_NAME: np.zeros(1)}, 0)
        self._patch_files()
        self._patch_history()
        self._patch_chunk_receiver()
        if agent.conditions.uses_proxy:
            self._patch_watchdog()
        limit_chunk_rate(agent)

    def compute_gradients(
        self, step: Step, submit_part: Callable[[dict[str, Array]], None]
    ) -> dict[str, Array]:
        if step.is_warmup:
            return self._workload.compute_gradients(step, submit_part)
        self._enter_phase("compute")
        agent = self._agent
        agent.fetch_trainer_faults(step.index)
        if hold := agent.apply_fault(schema.HoldGil, is_single_use=True):
            # PyDLL calls keep the GIL.
            ctypes.PyDLL(None).poll(None, 0, round(hold.duration * 1000))
        while agent.apply_fault(schema.Hang):
            time.sleep(HANG_POLL_SECONDS)
            agent.fetch_trainer_faults(step.index)
        if slow := agent.apply_fault(schema.Slow):
            time.sleep(slow.seconds)
        gradients = self._workload.compute_gradients(step, submit_part)
        if flip := agent.apply_fault(schema.FlipMemory, is_single_use=True):
            self._is_flip_due = flip.in_update
            if not flip.in_update:
                self._flip_bit()
        if agent.apply_fault(schema.NonFiniteGradient):
            next(iter(gradients.values()))[0] = np.nan
        return gradients

    def apply_update(
        self, state: Mapping[str, Array], gradients: Mapping[str, Array], step_index: int
    ) -> None:
        self._workload.apply_update(state, gradients, step_index)
        if self._is_flip_due:
            self._is_flip_due = False
            self._flip_bit()
        self._enter_phase("apply")

    def _flip_bit(self) -> None:
        tensor = self._generator.choice(list(self._workload.state.values()))
        content = create_writable_alias(tensor.reshape(-1).view(np.uint8))
        content[self._generator.randrange(tensor.nbytes)] ^= 1

    def _enter_phase(self, phase: schema.Phase) -> None:
        self._stop_at_breakpoints(lambda position: position == phase)

    def _stop_at_breakpoints(
        self, is_reached: Callable[[object], bool], source_host: str | None = None
    ) -> None:
        for breakpoint_id, position in self._agent.conditions.breakpoints.items():
            if is_reached(position):
                self._agent.call_runner(BreakpointHit(self._agent.node, breakpoint_id, source_host))

    def _patch_files(self) -> None:
        agent, write_vector, sync_data = self._agent, os.pwritev, files.sync_data
        undo_directory = agent.conditions.undo_directory
        undo_log = UndoLog(Path(undo_directory, agent.node)) if undo_directory else None

        def write_with_faults(descriptor: int, views: Sequence[memoryview], offset: int) -> int:
            byte_count = sum(view.nbytes for view in views)
            agent.check_write(offset + byte_count > os.fstat(descriptor).st_size)
            if undo_log:
                undo_log.record_write(descriptor, offset, byte_count)
            written_bytes = write_vector(descriptor, views, offset)
            self._enter_phase("write")
            return written_bytes

        def sync_with_faults(descriptor: int) -> None:
            agent.delay_sync()
            sync_data(descriptor)
            if undo_log:
                undo_log.record_sync(descriptor)

        replace_attribute("os.pwritev", write_with_faults)
        replace_attribute("epochfence.storage.files.sync_data", sync_with_faults)

    def _patch_watchdog(self) -> None:
        """The watchdog process has no agent, so it gets the proxy's address as its receiver."""
        record_heartbeat = Watchdog.record_heartbeat

        def route_heartbeat(
            watchdog: Watchdog, message: KeepAlive, *addresses: Address | None
        ) -> None:
            routes = (address and sockets.get_route(address) for address in addresses)
            record_heartbeat(watchdog, message, *routes)

        replace_attribute("epochfence.rank.watchdog.Watchdog.record_heartbeat", route_heartbeat)

    def _patch_history(self) -> None:
        """A rank records each command before it runs and each reply before it is sent."""
        write_event = HistoryWriter.write_event

        def observe_event(writer: HistoryWriter, kind: EventKind, body: object) -> None:
            if phase := _PHASES.get(type(body)):
                self._enter_phase(phase)
            elif kind == "counters" and isinstance(body, dict):
                self._agent.call_runner(StaleCounts(os.getpid(), body))
            elif isinstance(body, ranks.EnterEpoch) and (copy := self._copy):
                self._copy, distinct_bytes = None, sum(copy.chunk_bytes.values())
                self._agent.call_runner(
                    CopyEnded(
                        copy.received_bytes, distinct_bytes, copy.corrupt_chunk_count, copy.seconds
                    )
                )
            write_event(writer, kind, body)

        replace_attribute("epochfence.monitoring.history.HistoryWriter.write_event", observe_event)

    def _patch_chunk_receiver(self) -> None:
        receive_chunks = Exchange._receive_chunks

        def observe_chunks(
            exchange: Exchange, connection: socket.socket, indexes: tuple[int, ...]
        ) -> None:
            staging = exchange._staging
            is_heal = bool(exchange.request.tag.transfer_id)
            if staging is None or staging.manifest.link is not None or not is_heal:
                return receive_chunks(exchange, connection, indexes)
            manifest = staging.manifest
            # A breakpoint keeps the lock, so no other chunk can complete the copy meanwhile.
            with self._copy_lock:
                copy = self._copy = self._copy or _Copy()
                copy.chunk_bytes.update({i: manifest.get_chunk_bytes(i) for i in indexes})
                fraction = (
                    len(copy.chunk_bytes.keys() | staging.chunks.keys()) / manifest.chunk_count
                )
                self._stop_at_breakpoints(
                    lambda position: isinstance(position, float) and position <= fraction,
                    exchange.address.host,
                )
            try:
                return receive_chunks(exchange, connection, indexes)
            finally:
                with self._copy_lock:
                    copy.received_bytes += exchange.received_bytes
                    copy.corrupt_chunk_count += len(exchange.corrupt)
                    copy.seconds = time.monotonic() - copy.started_at

        replace_attribute("epochfence.healing.exchange.Exchange._receive_chunks", observe_chunks)
