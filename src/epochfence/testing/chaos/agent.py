"""Runs inside a service or member of a scenario, and patches the process to apply faults."""

import errno
import os
import socket
import sqlite3
import threading
import time
from collections.abc import Iterator
from functools import cache, partial
from types import SimpleNamespace
from typing import Any, TypeVar
from unittest.mock import patch

from epochfence.protocol.records import Address
from epochfence.testing.chaos import control
from epochfence.testing.chaos import fault_schema as schema
from epochfence.transport.framing import encode_frame
from epochfence.transport.sockets import resolve_address

FaultT = TypeVar("FaultT", bound=schema.AgentFault)


def replace_attribute(path: str, value: object) -> None:
    """Replace the attribute at the dotted `path` permanently. Raises if it does not exist."""
    patch(path, value).start()


class Agent:
    def __init__(self, server_name: str, node: str) -> None:
        self.node, self._server_name = node, server_name
        self._applied: set[int] = set()
        self._trainer_faults: dict[int, schema.AnyAgentFault] = {}
        self._wall_offset_seconds = self._monotonic_offset_seconds = 0.0
        updates = self._send_request(control.SubscribeToConditions(node), control.Conditions)
        self.conditions: control.Conditions = next(updates)
        self._patch_clocks()
        if self.conditions.uses_proxy:
            replace_attribute("epochfence.transport.sockets.get_route", cache(self._fetch_route))
        threading.Thread(
            target=self._follow_conditions, args=(updates,), name="epochfence-agent", daemon=True
        ).start()

    @classmethod
    def create_from_environment(cls) -> "Agent | None":
        """Return None outside a scenario."""
        server_name = os.environ.get(control.CONTROL_VARIABLE)
        return cls(server_name, os.environ[control.NODE_VARIABLE]) if server_name else None

    def _send_request(self, request: control.Request, answer_type: Any) -> Iterator[Any]:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"\0{self._server_name}")
            connection.sendall(encode_frame(request))
            yield from control.receive_messages(connection, answer_type)

    def call_runner(self, request: control.Request) -> Address | None:
        return next(self._send_request(request, Address | None), None)

    def _fetch_route(self, address: Address) -> Address | None:
        return self.call_runner(control.GetRoute(self.node, resolve_address(address)))

    def _follow_conditions(self, updates: Iterator[control.Conditions]) -> None:
        for self.conditions in updates:
            while jump := self.apply_fault(schema.ClockJump, is_single_use=True):
                self._wall_offset_seconds += jump.seconds
                self._monotonic_offset_seconds += max(0.0, jump.seconds)

    def fetch_trainer_faults(self, step: int) -> None:
        if self.conditions.has_trainer_faults:
            request = control.GetTrainerFaults(self.node, step)
            answers = self._send_request(request, dict[int, schema.AnyAgentFault])
            self._trainer_faults = next(answers, {})

    def apply_fault(self, kind: type[FaultT], *, is_single_use: bool = False) -> FaultT | None:
        """Return an active fault of `kind`, and tell the runner that it has had its effect."""
        for fault_id, fault in (self.conditions.faults | self._trainer_faults).items():
            if isinstance(fault, kind) and not (is_single_use and fault_id in self._applied):
                if fault_id not in self._applied:
                    self._applied.add(fault_id)
                    self.call_runner(control.FaultApplied(self.node, fault_id))
                return fault
        return None

    def _patch_clocks(self) -> None:
        get_wall_time, get_monotonic_time = time.time, time.monotonic
        # The checker orders events by their timestamps, so histories keep the true time.
        replace_attribute("epochfence.monitoring.history.time", SimpleNamespace(time=get_wall_time))
        replace_attribute("time.time", lambda: get_wall_time() + self._wall_offset_seconds)
        replace_attribute(
            "time.monotonic", lambda: get_monotonic_time() + self._monotonic_offset_seconds
        )

    def check_write(self, is_growing: bool) -> None:
        """Raise the OSError of a broken disk, or of a full disk if the file `is_growing`."""
        if self.apply_fault(schema.BrokenDisk):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        if is_growing and self.apply_fault(schema.FullDisk):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def delay_sync(self) -> None:
        if fault := self.apply_fault(schema.SlowDisk):
            time.sleep(fault.seconds)

    def patch_sqlite(self) -> None:
        """SQLite writes from C, so the service's disk faults apply to each batch of inserts."""
        agent = self

        class FaultyConnection(sqlite3.Connection):
            def executemany(self, *arguments: Any) -> sqlite3.Cursor:
                try:
                    agent.check_write(is_growing=True)
                except OSError as error:
                    raise sqlite3.OperationalError(error.strerror) from error
                agent.delay_sync()
                return super().executemany(*arguments)

        replace_attribute("sqlite3.connect", partial(sqlite3.connect, factory=FaultyConnection))
