"""Serves the requests of many connections on a bounded number of threads."""

import logging
import select
import socket
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from epochfence.transport.blocking import shut_down
from epochfence.transport.encryption import get_decryptor

logger = logging.getLogger(__name__)
MAX_CONNECTION_COUNT = 1024
FIRST_REQUEST_TIMEOUT_SECONDS = 5
"""A client connects to send a request."""
IDLE_TIMEOUT_SECONDS = 30
POLL_SECONDS = 1.0
_EVENT_MASK = select.EPOLLIN | select.EPOLLONESHOT


@dataclass(eq=False, slots=True)
class _Client:
    connection: socket.socket
    deadline: float
    """The connection is shut down unless a request has started by then."""
    is_served: bool = False
    is_shut_down: bool = False


class RequestDispatcher:
    """Thread-safe. The thread that finds a connection readable serves one request of it.

    Only that thread closes a connection. Others shut it down, which makes it readable.
    """

    def __init__(self, serve_request: Callable[[socket.socket], None], thread_limit: int) -> None:
        """`serve_request` reads one request and answers it, or raises OSError."""
        self.thread_limit = thread_limit
        self._serve_request = serve_request
        self._lock = threading.Lock()
        self._poller: select.epoll | None = None
        """It exists while a thread does."""
        self._clients: dict[int, _Client] = {}
        self._thread_count = self._busy_count = 0
        self._expiry_time = 0.0
        self._is_closed = False

    def add_connection(self, connection: socket.socket) -> None:
        """Take ownership of `connection`. Does not block."""
        with self._lock:
            if self._is_closed:
                connection.close()
                return
            if len(self._clients) >= MAX_CONNECTION_COUNT:
                idle = [c for c in self._clients.values() if not (c.is_served or c.is_shut_down)]
                if idle:
                    _shut_down_client(min(idle, key=lambda client: client.deadline))
            poller = self._poller = self._poller or select.epoll()
            poller.register(connection, _EVENT_MASK)
            deadline = time.monotonic() + FIRST_REQUEST_TIMEOUT_SECONDS
            self._clients[connection.fileno()] = _Client(connection, deadline)
            self._ensure_polling_thread(poller)

    def _ensure_polling_thread(self, poller: select.epoll) -> None:
        if self._busy_count == self._thread_count < self.thread_limit:
            threading.Thread(
                target=self._poll_connections, args=(poller,), name="epochfence-chunks", daemon=True
            ).start()
            self._thread_count += 1

    def _poll_connections(self, poller: select.epoll) -> None:
        while True:
            events = poller.poll(POLL_SECONDS, 1)
            with self._lock:
                if not events:
                    self._expire_connections()
                    if self._end_surplus_thread(poller):
                        return
                    continue
                client = self._clients[events[0][0]]
                client.is_served = True
                self._busy_count += 1
                self._ensure_polling_thread(poller)
            is_reusable = self._serve_client(client)
            with self._lock:
                self._busy_count -= 1
                self._release_client(poller, client, is_reusable=is_reusable)
                if time.monotonic() > self._expiry_time + IDLE_TIMEOUT_SECONDS:
                    self._expire_connections()
                is_needed = self._clients and self._thread_count <= self.thread_limit
                if not is_needed and self._end_surplus_thread(poller):
                    return

    def _serve_client(self, client: _Client) -> bool:
        """Return whether the connection can carry another request."""
        decryptor = get_decryptor(client.connection)
        try:
            while not client.is_shut_down:
                self._serve_request(client.connection)
                if not (decryptor and decryptor.has_unread_bytes):
                    return True
        except OSError as error:
            logger.debug("closing a chunk connection: %r", error)
        except Exception:  # The thread also serves other connections.
            logger.exception("a chunk request has failed")
        return False

    def _release_client(self, poller: select.epoll, client: _Client, *, is_reusable: bool) -> None:
        connection = client.connection
        if is_reusable:
            client.is_served, client.deadline = False, time.monotonic() + IDLE_TIMEOUT_SECONDS
            poller.modify(connection, _EVENT_MASK)
        else:
            poller.unregister(connection)  # A forked child may keep the socket open.
            del self._clients[connection.fileno()]
            connection.close()

    def _end_surplus_thread(self, poller: select.epoll) -> bool:
        """Return whether the calling thread, which is not busy, must exit."""
        if self._clients and self._thread_count - self._busy_count == 1:
            return False
        self._thread_count -= 1
        if not self._thread_count:
            poller.close()
            self._poller = None
        return True

    def _expire_connections(self) -> None:
        now = self._expiry_time = time.monotonic()
        for client in self._clients.values():
            if client.deadline < now and not client.is_served:
                _shut_down_client(client)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for client in self._clients.values():
                _shut_down_client(client)


def _shut_down_client(client: _Client) -> None:
    client.is_shut_down = True
    shut_down(client.connection)
