"""Waits for sockets and for calls from other threads."""

import os
import selectors
import threading
from collections import deque
from collections.abc import Callable

from epochfence.collective.connection import PeerConnection


class Poller:
    def __init__(self) -> None:
        self.calls: deque[Callable[[], None]] = deque()
        self._selector = selectors.DefaultSelector()
        self._wakeup_reader, self._wakeup_writer = os.pipe()
        self._selector.register(self._wakeup_reader, selectors.EVENT_READ)
        self._unchecked: set[PeerConnection] = set()
        """Encrypted connections that may hold bytes of which the kernel does not know."""
        self._lock = threading.Lock()
        self._is_signaled = False
        self._is_closed = False

    def post_call(self, call: Callable[[], None]) -> bool:
        """Queue `call` from any thread. Returns False if the poller is closed."""
        with self._lock:
            if self._is_closed:
                return False
            self.calls.append(call)
            if not self._is_signaled:
                self._is_signaled = True
                os.write(self._wakeup_writer, b"\0")
        return True

    def wait_for_events(self, timeout: float | None) -> list[tuple[PeerConnection, int]]:
        ready = {
            connection: selectors.EVENT_READ
            for connection in self._unchecked
            if connection.selector_events & selectors.EVENT_READ
            and connection.decryptor
            and connection.decryptor.has_unread_bytes
        }
        for key, events in self._selector.select(0 if ready else timeout):
            if key.data is None:
                os.read(self._wakeup_reader, 1)
                self._is_signaled = False
            else:
                ready[key.data] = ready.get(key.data, 0) | events
        self._unchecked = set(ready)
        return list(ready.items())

    def update_events(self, connection: PeerConnection) -> None:
        """Poll for the events that the state of `connection` requires."""
        events = 0
        if not connection.is_closed:
            events |= 0 if connection.is_parked else selectors.EVENT_READ
            events |= selectors.EVENT_WRITE if connection.is_write_blocked else 0
        if events == connection.selector_events:
            return
        if not events:
            self._selector.unregister(connection.socket)
        elif connection.selector_events:
            self._selector.modify(connection.socket, events, connection)
        else:
            self._selector.register(connection.socket, events, connection)
        connection.selector_events = events
        self._unchecked.add(connection)

    def refuse_calls(self) -> None:
        with self._lock:
            self._is_closed = True

    def close(self) -> None:
        self._selector.close()
        os.close(self._wakeup_reader)
        os.close(self._wakeup_writer)
