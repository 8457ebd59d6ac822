"""Finds the job's active service among the configured addresses and its standbys."""

import asyncio
import math
import socket
import time
from collections.abc import Sequence

from epochfence.errors import RefusedError, WrongPortError
from epochfence.group.dialer import create_wrong_port_error
from epochfence.launcher.backoff import ConnectionBackoff
from epochfence.protocol.discovery import GetServiceInfo, ServiceAddresses, ServiceInfo
from epochfence.protocol.records import Address
from epochfence.transport.client import INFO_TIMEOUT_SECONDS, fetch_service_info
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

STRAGGLER_SECONDS = 0.3
"""After one answer, a lost machine delays the choice by at most this long."""
STALLED_SERVICE_TIMEOUT_SECONDS = 10.0
"""A restart of all machines can overload the service for this long."""
AGGREGATOR_RETRY_SECONDS = 60.0
MAX_EMPTY_SUBSCRIPTION_COUNT = 4
"""An aggregator closes connections while it lacks the service, which may be its own fault."""


class ServiceLocator:
    def __init__(self, quorum: Sequence[Address], token: Token) -> None:
        self.known, self._token = ServiceAddresses(quorum), token
        self.address = quorum[0] if quorum else None
        """The preferred one of the services that answered last. It may be a standby."""
        self.backoff = ConnectionBackoff()
        self._confirmed_until = -math.inf
        self._has_found_job = False
        self._refusal_count = 0
        self.aggregator: Address | None = None
        """It carries the lasting connections, to the service that its host's group is with."""
        self._failed_aggregator: tuple[Address | None, float] = (None, -math.inf)
        self._route_number = self._empty_subscription_count = 0

    @property
    def route(self) -> tuple[Address | None, int]:
        """When this changes, all lasting connections are opened again."""
        return self.address, self._route_number

    def record_active_status(self, *, is_stalled: bool) -> None:
        """For a while after a stalled service's status, only its exit or a takeover changes it."""
        self._confirmed_until = time.monotonic() + is_stalled * STALLED_SERVICE_TIMEOUT_SECONDS

    def set_aggregator(self, aggregator: Address | None) -> None:
        failed, retry_at = self._failed_aggregator
        self.aggregator = (
            None if aggregator == failed and time.monotonic() < retry_at else aggregator
        )

    def _drop_aggregator(self) -> None:
        if self.aggregator:
            self._failed_aggregator = (self.aggregator, time.monotonic() + AGGREGATOR_RETRY_SECONDS)
        self.aggregator = None

    def record_subscription_end(self, *, has_status: bool, is_silent: bool) -> None:
        """The other connections follow the next subscription, so that all reach one service."""
        self._empty_subscription_count = 0 if has_status else self._empty_subscription_count + 1
        has_failed = is_silent or self._empty_subscription_count >= MAX_EMPTY_SUBSCRIPTION_COUNT
        if self.aggregator and (has_status or has_failed):
            self._route_number += 1
        if has_failed:
            self._drop_aggregator()

    async def connect_stream(self, channel: Channel, token: Token) -> socket.socket:
        """Open a lasting connection to the service. Raises OSError or RefusedError."""
        if self.aggregator:
            try:
                return await connect_async(self.aggregator, channel, token)
            except (OSError, RefusedError):
                self._drop_aggregator()
        assert self.address is not None
        return await self.backoff.connect_service(self.address, channel, token)

    @property
    def has_alternative(self) -> bool:
        """After a refusal, whether some known address has not refused this launcher."""
        return max(self._refusal_count, 1) < len(self.known.get_addresses())

    async def has_standby(self) -> bool:
        addresses = self.known.get_addresses()
        queries = (fetch_service_info(each, self._token, GetServiceInfo()) for each in addresses)
        answers = await asyncio.gather(*queries, return_exceptions=True)
        return any(isinstance(info, ServiceInfo) and not info.is_active for info in answers)

    async def check_ports(self) -> None:
        """Raise ConfigurationError if every address belongs to another kind of listener."""
        failures = []
        for address in self.known.get_addresses():
            try:
                async with asyncio.timeout(INFO_TIMEOUT_SECONDS):
                    (await connect_async(address, Channel.SERVICE, self._token)).close()
                return
            except WrongPortError as error:
                failures.append(f"{address}: {error}")
            except (OSError, RefusedError):
                return
        raise create_wrong_port_error("; ".join(failures))

    async def locate_service(self, skipped: Address | None = None) -> None:
        """Update `address`. It stays if no service answers. `skipped` is not asked."""
        if len(self.known.get_addresses()) == 1:
            return
        is_confirmed = time.monotonic() < self._confirmed_until
        answers: dict[Address, ServiceInfo] = {}
        refusing_addresses: list[Address] = []
        tasks: dict[Address, asyncio.Task[None]] = {}

        async def query_service(address: Address) -> None:
            try:
                if info := await fetch_service_info(address, self._token, GetServiceInfo()):
                    answers[address] = info
                    self.known.learn_addresses(info.addresses)
            except RefusedError:
                refusing_addresses.append(address)

        try:
            while not any(info.is_working for info in answers.values()):
                for address in set(self.known.get_addresses()) - tasks.keys() - {skipped}:
                    tasks[address] = asyncio.create_task(query_service(address))
                if not (pending := [task for task in tasks.values() if not task.done()]):
                    break
                done, _ = await asyncio.wait(
                    pending,
                    timeout=STRAGGLER_SECONDS if answers else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if not done:
                    break
            is_slow = self.address in tasks and not tasks[self.address].done()
        finally:
            for task in tasks.values():
                task.cancel()
        self._refusal_count = len(refusing_addresses)
        # A standby that knows no job, such as this launcher's own, does not confirm the token.
        self._has_found_job |= any(info.is_active or info.job_id for info in answers.values())
        if refusing_addresses and not self._has_found_job:
            self.address = refusing_addresses[0]  # The caller's own request reports the refusal.
            return
        if is_confirmed and is_slow and not any(info.is_active for info in answers.values()):
            return  # A move would split the launchers between two pools and two rendezvous.
        # One service may have two addresses, and a change would interrupt the rendezvous.
        self.address = max(
            answers, key=lambda a: (answers[a].preference, a == self.address), default=self.address
        )
