"""Keeps a machine's connection to the pool of the service that its launcher has located."""

import asyncio
import logging
import random
import time
from collections.abc import Callable
from contextlib import closing, suppress

from epochfence.errors import ConfigurationError, RefusedError
from epochfence.launcher.watcher import RETRY_SECONDS, StatusWatcher
from epochfence.pool.machine import STEADY_PROBE_SECONDS
from epochfence.protocol.pool import AssignMachine, MachineReport
from epochfence.protocol.service_messages import FromService, Refusal
from epochfence.transport.connection import Connection
from epochfence.transport.handshake import Channel

logger = logging.getLogger(__name__)

SILENCE_SECONDS = 2 * STEADY_PROBE_SECONDS
REPORT_CHECK_SECONDS = 0.1


class PoolConnection:
    def __init__(self, watcher: StatusWatcher, create_report: Callable[[], MachineReport]) -> None:
        self._watcher, self._create_report = watcher, create_report
        self.assignment: AssignMachine | None = None
        """This is the last one of the open connection, until the launcher takes it."""
        self._refusal = ""

    def take_assignment(self) -> AssignMachine | None:
        assignment, self.assignment = self.assignment, None
        return assignment

    def _handle_refusal(self, refusal: Refusal) -> None:
        if not refusal.is_retryable:
            raise ConfigurationError(f"the pool refuses this machine: {refusal.reason}")
        if refusal.reason != self._refusal:
            logger.warning("waiting to join the pool: %s", refusal.reason)
        self._refusal = refusal.reason

    async def _run_session(self) -> None:
        """Return when the connection is closed or silent, or another service is active."""
        messages: asyncio.Queue[FromService | None] = asyncio.Queue()
        connection: Connection[FromService] = Connection(
            FromService, messages.put_nowait, lambda: messages.put_nowait(None)
        )
        watcher, route = self._watcher, self._watcher.locator.route
        connected = await watcher.locator.connect_stream(Channel.SERVICE, watcher.credentials)
        await connection.attach_socket(connected)
        sent, heard_at = None, time.monotonic()
        with closing(connection):
            while watcher.locator.route == route:
                if (report := self._create_report()) != sent:
                    connection.send_message(sent := report)
                try:
                    async with asyncio.timeout(REPORT_CHECK_SECONDS):
                        message = await messages.get()
                except TimeoutError:
                    if time.monotonic() - heard_at > SILENCE_SECONDS:
                        return
                    continue
                if isinstance(message, Refusal):
                    self._handle_refusal(message)
                if not isinstance(message, AssignMachine):
                    return
                self.assignment, sent, heard_at = message, None, time.monotonic()

    async def maintain_connection(self) -> None:
        """Run until cancelled. Raises ConfigurationError if the pool has another shape."""
        while True:
            if self._watcher.locator.address:
                with suppress(OSError, RefusedError):  # The watcher reports a refusal.
                    await self._run_session()
            self.assignment = None
            await asyncio.sleep(random.uniform(RETRY_SECONDS / 2, 2 * RETRY_SECONDS))
            await self._watcher.locator.backoff.wait_for_retry()
