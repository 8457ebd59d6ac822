"""The state of one lane for one peer, which outlives their connections."""

import logging
import socket
import threading
from collections import deque
from collections.abc import Callable

from epochfence.collective.connection import PeerConnection
from epochfence.collective.frames import BEFORE_FIRST_STEP, OperationKey
from epochfence.collective.send_queue import Payload
from epochfence.errors import RefusedError
from epochfence.protocol.records import Address
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking

logger = logging.getLogger(__name__)
MIN_RETRY_SECONDS = 0.01
MAX_RETRY_SECONDS = 0.5
FIRST_CHALLENGE_TIMEOUT_SECONDS = 0.1
"""A full queue may drop a segment of the TCP handshake, which TCP repeats only after 1 s."""


class Link:
    def __init__(self, peer: int, address: Address, first_epoch: int) -> None:
        self.peer = peer
        self.address = address
        self.first_epoch = first_epoch
        """A connection from an earlier epoch may come from a replaced process of the group."""
        self.connection: PeerConnection | None = None
        self.peer_key: OperationKey = (0, BEFORE_FIRST_STEP, 0, 0)
        """The latest operation in the peer's frames."""
        self.disconnected_ticks = 0
        self.is_removed = False
        self.queue: deque[Payload] = deque()
        # These counts and the flag describe the lane's latest operation.
        self.sent_count = 0
        self.received_count = 0
        self.is_connection_used = False
        self.retry_seconds = 0.0
        self._wakeup = threading.Event()

    def start_connecting(self, token: Token, on_socket: Callable[[socket.socket], None]) -> None:
        """Retry in a new thread until the link is connected or removed."""

        def connect_with_backoff() -> None:
            timeout = FIRST_CHALLENGE_TIMEOUT_SECONDS
            while True:
                self._wakeup.wait(self.retry_seconds)
                self._wakeup.clear()
                if self.is_removed:
                    return
                doubled = max(MIN_RETRY_SECONDS, 2 * self.retry_seconds)
                self.retry_seconds = min(MAX_RETRY_SECONDS, doubled)
                try:
                    connected = connect_blocking(
                        self.address, Channel.COLLECTIVE, token, challenge_timeout=timeout
                    )
                except (OSError, RefusedError) as error:
                    logger.debug("cannot connect to group %d: %r", self.peer, error)
                    if isinstance(error, TimeoutError):
                        timeout *= 2
                else:
                    on_socket(connected)
                    return

        name = f"epochfence-connect-{self.peer}"
        threading.Thread(target=connect_with_backoff, name=name, daemon=True).start()

    def reset_backoff(self) -> None:
        self.retry_seconds = 0.0
        self._wakeup.set()

    def mark_removed(self) -> None:
        self.is_removed = True
        self.reset_backoff()
