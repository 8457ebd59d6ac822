"""Keeps the launchers of a large job from overloading the service with handshakes."""

import asyncio
import random
import socket
import time

from epochfence.protocol.records import Address
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, Channel
from epochfence.transport.sockets import connect_async

SLOW_CONNECT_SECONDS = 1.0
MAX_DELAY_SECONDS = 20.0
MAX_SMALL_JOB_REFRESH_SECONDS = 2.0
QUEUE_TIMEOUT_SECONDS = 30.0
"""A launcher of a large job stays in the service's accept queue for this long. The service also
pays for an abandoned handshake, so with a shorter timeout it completes almost none."""


class ConnectionBackoff:
    """All connections of a launcher share it. A closed port fails quickly, and adds no delay."""

    def __init__(self) -> None:
        self._slow_failure_count = 0
        self._max_delay_seconds = MAX_DELAY_SECONDS
        self.may_be_large_job = True

    def set_refresh_seconds(self, seconds: float) -> None:
        """A small job cannot overload its service, so its delays stay short."""
        self._max_delay_seconds = min(2 * seconds, MAX_DELAY_SECONDS)
        self.may_be_large_job = seconds > MAX_SMALL_JOB_REFRESH_SECONDS

    def record_attempt(self, seconds: float, *, is_successful: bool) -> None:
        if seconds < SLOW_CONNECT_SECONDS:
            self._slow_failure_count = 0
        elif not is_successful:
            self._slow_failure_count = min(self._slow_failure_count + 1, 8)

    def get_delay_limit(self) -> float:
        if not self._slow_failure_count:
            return 0.0
        return min(2.0 * 2.0**self._slow_failure_count, self._max_delay_seconds)

    async def wait_for_retry(self) -> None:
        await asyncio.sleep(random.uniform(0, self.get_delay_limit()))

    async def connect_service(
        self, address: Address, channel: Channel, token: Token
    ) -> socket.socket:
        """Call `connect_async`, and record how long the service took."""
        started_at, connected = time.monotonic(), None
        timeout = QUEUE_TIMEOUT_SECONDS if self.may_be_large_job else HANDSHAKE_TIMEOUT_SECONDS
        try:
            connected = await connect_async(address, channel, token, timeout)
            return connected
        finally:
            self.record_attempt(time.monotonic() - started_at, is_successful=connected is not None)
