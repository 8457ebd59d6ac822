"""A standby forwards the connections of members that cannot reach the active service.

A relay is only a longer route: it changes no message, and closes both sides together.
"""

import asyncio
import math
import time
from contextlib import suppress
from dataclasses import dataclass

from epochfence.errors import RefusedError
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import (
    FromService,
    Hello,
    KeepAlive,
    ProcessExited,
    ToService,
)
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

CHECK_SECONDS = 0.25
CONTACT_TIMEOUT_SECONDS = 3.0
VOTE_SECONDS = 10.0
TRIAL_SECONDS = 5.0
"""A relayed group does not vote, but a service may work only with it. So the two alternate."""


@dataclass(frozen=True, slots=True)
class _Answer:
    info: ServiceInfo
    received_at: float


class Relay:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._answers: dict[Address, _Answer] = {}
        self._working_at = math.inf
        """When a service last worked, or else first answered."""
        self.tasks: set[asyncio.Task[None]] = set()

    def record_answer(self, address: Address, info: ServiceInfo) -> None:
        now = time.monotonic()
        self._answers[address] = _Answer(info, now)
        self._working_at = now if info.is_working else min(self._working_at, now)

    def _find_target(self) -> Address | None:
        now = time.monotonic()
        is_trial = (now - self._working_at) % (VOTE_SECONDS + TRIAL_SECONDS) > VOTE_SECONDS
        preferences = {
            address: answer.info.preference
            for address, answer in self._answers.items()
            if now - answer.received_at < CONTACT_TIMEOUT_SECONDS
            and (answer.info.is_working or (answer.info.is_active and is_trial))
        }
        return max(preferences, key=preferences.__getitem__, default=None)

    def adopt_connection(self, client: Connection[ToService], message: ToService) -> bool:
        """Return whether `client` is forwarded, from `message` on."""
        is_requested = isinstance(message, KeepAlive | ProcessExited) or (
            isinstance(message, Hello) and message.requests_relay
        )
        if not is_requested or (target := self._find_target()) is None:
            return False
        pending = [message]
        client.on_message = pending.append
        task = asyncio.create_task(self._forward_messages(client, target, pending))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return True

    async def _forward_messages(
        self, client: Connection[ToService], target: Address, pending: list[ToService]
    ) -> None:
        service: Connection[FromService] = Connection(
            FromService, client.send_message, client.close
        )
        try:
            with suppress(OSError, RefusedError):
                connected = await connect_async(target, Channel.SERVICE, self._credentials)
                await service.attach_socket(connected)
                for message in pending:
                    service.send_message(message)
                client.on_message = service.send_message
                while client.is_open and self._find_target() == target:
                    await asyncio.sleep(CHECK_SECONDS)
        finally:
            service.close()
            client.close()
