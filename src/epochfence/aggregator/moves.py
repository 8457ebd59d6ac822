"""The parent's state while it moves a child's connection to a tunnel."""

import math
import secrets
from typing import Any

from epochfence.aggregator.uplink import ChildLink, Tunnel

MOVE_SECONDS, MAX_MOVE_SECONDS = 2.0, 60.0


class MoveBackoff:
    """It lengthens the time between two moves of one child."""

    def __init__(self) -> None:
        self.retry_at, self._seconds = -math.inf, MOVE_SECONDS

    def record_move(self, now: float) -> None:
        self.retry_at, self._seconds = now + self._seconds, min(2 * self._seconds, MAX_MOVE_SECONDS)


class Move:
    def __init__(self, child: int, connection_id: int) -> None:
        self.id, self.child, self.connection_id = secrets.randbits(62), child, connection_id
        self.tunnel: Tunnel[Any] | None = None
        self.has_direct_link_ended = False
        self.early_messages: list[Any] = []
        """These have arrived in `tunnel` before the last direct message."""

    def record_marker(self, link: ChildLink[Any]) -> None:
        """Record the child's last direct message, or its first one in the tunnel."""
        if isinstance(link, Tunnel):
            self.tunnel, link.on_message = link, self.early_messages.append
        else:
            self.has_direct_link_ended = True
