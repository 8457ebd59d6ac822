"""A blocking client for operator commands."""

import socket
from collections import deque
from collections.abc import Sequence
from contextlib import closing

from epochfence.errors import RefusedError
from epochfence.protocol.framing import FrameParser, encode_frame
from epochfence.protocol.handshake import Channel
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import FromService, GetStatus, Refusal, ToService
from epochfence.protocol.sockets import connect_blocking
from epochfence.protocol.status import Status

RECEIVE_BYTES = 1 << 16


class ServiceClient:
    """A connection to the first reachable service of `addresses`."""

    def __init__(self, addresses: Sequence[Address], token: str) -> None:
        self._parser: FrameParser[FromService] = FrameParser(FromService)
        self._received: deque[FromService] = deque()
        self._socket = self._connect_service(addresses, token)

    @staticmethod
    def _connect_service(addresses: Sequence[Address], token: str) -> socket.socket:
        failures = []
        for address in addresses:
            try:
                return connect_blocking(address, Channel.SERVICE, token)
            except OSError as error:
                failures.append(f"{address}: {error}")
        raise ConnectionError(f"cannot reach the quorum service ({'; '.join(failures)})")

    def send_message(self, message: ToService) -> None:
        self._socket.sendall(encode_frame(message))

    def receive_message(self, timeout: float | None) -> FromService:
        """Return the next message. Raises TimeoutError, ConnectionError or RefusedError."""
        self._socket.settimeout(timeout)
        while not self._received:
            data = self._socket.recv(RECEIVE_BYTES)
            if not data:
                raise ConnectionResetError("the quorum service closed the connection")
            self._received.extend(self._parser.parse_messages(data))
        message = self._received.popleft()
        if isinstance(message, Refusal):
            raise RefusedError(message.reason)
        return message

    def close(self) -> None:
        self._socket.close()


def send_command(
    addresses: Sequence[Address], token: str, command: ToService, timeout: float | None = 10.0
) -> FromService:
    with closing(ServiceClient(addresses, token)) as client:
        client.send_message(command)
        return client.receive_message(timeout)


def fetch_status(addresses: Sequence[Address], token: str = "") -> Status:
    status = send_command(addresses, token, GetStatus())
    assert isinstance(status, Status)
    return status
