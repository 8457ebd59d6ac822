"""Clients of the quorum service. They prefer the active service to a standby."""

import asyncio
from collections import deque
from collections.abc import Sequence
from contextlib import closing, suppress

from epochfence.errors import ProtocolError, RefusedError
from epochfence.protocol.discovery import GetServiceInfo, ServiceAddresses, ServiceInfo
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import FromService, GetStatus, Refusal, ToService
from epochfence.protocol.status import Status
from epochfence.transport.blocking import send_frame
from epochfence.transport.connection import request_answer
from epochfence.transport.credentials import Token
from epochfence.transport.framing import FrameParser
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async, connect_blocking
from epochfence.transport.stream import receive_buffers

RECEIVE_BYTES = 1 << 16
INFO_TIMEOUT_SECONDS = 2.0


class ServiceConnection:
    """A blocking connection to the service or standby at `address`."""

    def __init__(self, address: Address, token: Token) -> None:
        self._parser: FrameParser[FromService] = FrameParser(FromService)
        self._received: deque[FromService] = deque()
        self._socket = connect_blocking(address, Channel.SERVICE, token)

    def fetch_info(self) -> ServiceInfo:
        self.send_message(GetServiceInfo())
        info = self._receive_any_message(INFO_TIMEOUT_SECONDS)
        if not isinstance(info, ServiceInfo):
            raise ProtocolError(f"the service sent {type(info).__name__}, expected ServiceInfo")
        return info

    def send_message(self, message: ToService) -> None:
        send_frame(self._socket, message)

    def receive_message(self, timeout: float | None) -> FromService:
        """Return the next message. Raises TimeoutError, ConnectionError or RefusedError."""
        message = self._receive_any_message(timeout)
        if isinstance(message, ServiceInfo) and not message.is_active:
            raise ConnectionError("no quorum service is active; only a standby answers")
        return message

    def _receive_any_message(self, timeout: float | None) -> FromService:
        self._socket.settimeout(timeout)
        buffer = memoryview(bytearray(RECEIVE_BYTES))
        while not self._received:
            data = bytes(buffer[: receive_buffers(self._socket, [buffer])])
            self._received.extend(self._parser.parse_messages(data))
        message = self._received.popleft()
        if isinstance(message, Refusal):
            raise RefusedError(message.reason)
        return message

    def close(self) -> None:
        self._socket.close()


def connect_service(addresses: Sequence[Address], token: Token) -> ServiceConnection:
    """Connect to the working service, else to the best one that `addresses` lead to."""
    known, failures = ServiceAddresses(addresses), dict[Address, OSError | RefusedError]()
    reached: dict[Address, tuple[ServiceInfo, ServiceConnection]] = {}
    opened: list[ServiceConnection] = []
    try:
        while untried := [a for a in known.get_addresses() if a not in {*reached, *failures}]:
            try:
                opened.append(ServiceConnection(untried[0], token))
                info = opened[-1].fetch_info()
            except (OSError, RefusedError) as error:  # Another job may listen at one address.
                failures[untried[0]] = error
                continue
            reached[untried[0]] = (info, opened[-1])
            if info.is_working:
                break
            known.learn_addresses(info.addresses)
        if not reached:
            for failure in failures.values():
                if isinstance(failure, RefusedError):
                    raise failure
            causes = "; ".join(f"{address}: {error}" for address, error in failures.items())
            raise ConnectionError(f"cannot reach the quorum service ({causes})")
        _, chosen = max(reached.values(), key=lambda entry: entry[0].preference)
        opened.remove(chosen)
        return chosen
    finally:
        for connection in opened:
            connection.close()


def send_command(
    addresses: Sequence[Address], token: Token, command: ToService, timeout: float | None = 10.0
) -> FromService:
    with closing(connect_service(addresses, token)) as client:
        client.send_message(command)
        return client.receive_message(timeout)


def fetch_status(
    addresses: Sequence[Address], token: Token = "", *, is_watching: bool = False
) -> Status:
    status = send_command(addresses, token, GetStatus(is_watching))
    assert isinstance(status, Status)
    return status


async def fetch_service_info(
    address: Address, token: Token, request: GetServiceInfo
) -> ServiceInfo | None:
    """Return None if `address` does not answer. Raises RefusedError."""
    with suppress(OSError):
        async with asyncio.timeout(INFO_TIMEOUT_SECONDS):
            connected = await connect_async(address, Channel.SERVICE, token)
            answer = await request_answer(connected, request)
            return answer if isinstance(answer, ServiceInfo) else None
    return None
