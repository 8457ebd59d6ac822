"""A TCP relay in front of one listener, which loses, corrupts or delays bytes."""

import contextlib
import socket
import threading
from collections.abc import Callable

from epochfence.protocol.records import Address

RECEIVE_BYTES = 16 << 10


class Relay:
    """Every received part passes through the filter of its direction, which may block."""

    def __init__(self, target: Address) -> None:
        self.filters: dict[str, Callable[[bytes], bytes]] = {"upstream": bytes, "downstream": bytes}
        self._target = target
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets: list[socket.socket] = []
        self.address = Address(*self._listener.getsockname())
        threading.Thread(target=self._accept_clients, daemon=True).start()

    def _accept_clients(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                server = socket.create_connection((self._target.host, self._target.port))
                self._sockets += [client, server]
                for arguments in ((client, server, "upstream"), (server, client, "downstream")):
                    threading.Thread(target=self._copy_bytes, args=arguments, daemon=True).start()

    def _copy_bytes(self, source: socket.socket, target: socket.socket, direction: str) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(RECEIVE_BYTES):
                target.sendall(self.filters[direction](data))
        shut_down_sockets([source, target])

    def forward_upstream(self, data: bytes) -> None:
        """Let a filter pass a part of its bytes before it blocks. For the latest connection."""
        self._sockets[-1].sendall(data)

    def close(self) -> None:
        shut_down_sockets([self._listener, *self._sockets])
        for item in (self._listener, *self._sockets):
            item.close()


def shut_down_sockets(sockets: list[socket.socket]) -> None:
    for item in sockets:
        with contextlib.suppress(OSError):
            item.shutdown(socket.SHUT_RDWR)
