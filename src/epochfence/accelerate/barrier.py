"""Waits for the scripts of other groups, whose positions the quorum service relays."""

import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress

from epochfence.errors import EpochfenceError
from epochfence.protocol.script_positions import (
    POSITION_TIMEOUT_SECONDS,
    ReportScriptPosition,
    ScriptPeers,
    ScriptPosition,
)
from epochfence.torch import Replica
from epochfence.transport.client import ServiceConnection, connect_service

logger = logging.getLogger(__name__)
_REPORT_INTERVAL_SECONDS = 0.5
_REQUEST_TIMEOUT_SECONDS = 5.0
_WARNING_SECONDS = 30.0
_MAX_POLL_SECONDS = 0.1


class ScriptBarrier:
    """Reports this script's position from a thread, until the process exits.

    Positions are totally ordered and a script waits only for earlier ones, so groups whose numbers
    of calls differ, as after a fault, cannot wait for each other.
    """

    def __init__(self, replica: Replica, get_position: Callable[[], ScriptPosition]) -> None:
        self._replica, self._get_position = replica, get_position
        self._addresses = replica.settings.quorum
        self._connection: ServiceConnection | None = None
        self._lock, self.has_moved = threading.Lock(), threading.Event()
        self._exchange_positions(is_waiting=False)
        self._reconnected_at = -math.inf  # The first connection does not count.
        threading.Thread(target=self._report_forever, name="script-position", daemon=True).start()

    def _report_forever(self) -> None:
        while True:
            self.has_moved.wait(_REPORT_INTERVAL_SECONDS)
            self.has_moved.clear()
            self._exchange_positions(is_waiting=False)

    def _exchange_positions(self, *, is_waiting: bool) -> ScriptPeers | None:
        """Return None if no active service answers."""
        settings, job_id = self._replica.settings, self._replica.job_id
        with self._lock:
            connection, self._connection = self._connection, None
            with suppress(OSError, EpochfenceError):
                if connection is None:
                    connection = connect_service(self._addresses, settings.token)
                    self._reconnected_at = time.monotonic()
                connection.send_message(
                    ReportScriptPosition(settings.group, job_id, self._get_position(), is_waiting)
                )
                peers = connection.receive_message(_REQUEST_TIMEOUT_SECONDS)
                if isinstance(peers, ScriptPeers):
                    self._connection = connection
                    self._addresses = (*settings.quorum, *peers.services)
                    return peers
            if connection:
                connection.close()
            return None

    def _iter_answers(self) -> Iterator[ScriptPeers | None]:
        started_at = warned_at = time.monotonic()
        while True:
            yield (peers := self._exchange_positions(is_waiting=True))
            if (now := time.monotonic()) - warned_at > _WARNING_SECONDS:
                warned_at = now
                logger.warning(
                    "wait_for_everyone() or is_main_process waits until %s",
                    f"groups {sorted(peers.behind)} reach that call or exit"
                    if peers and peers.behind
                    else "a quorum service has recovered the job",
                )
            time.sleep(min((now - started_at) / 4, _MAX_POLL_SECONDS))

    def wait_for_contributors(
        self, select_groups: Callable[[set[int]], Collection[int]]
    ) -> Collection[int]:
        """Return the selected contributors once they are here, or none if the job has gone on."""
        for peers in filter(None, self._iter_answers()):
            if peers.is_outdated:
                break
            if peers.contributors is not None:
                groups = select_groups(set(peers.contributors))
                if set(peers.reached).issuperset(groups):
                    return groups
        return ()

    def is_outdated(self) -> bool:
        """Waits until a service has recovered the job."""
        answers = filter(None, self._iter_answers())
        return next(each.is_outdated for each in answers if each.contributors is not None)

    def wait_for_processes(self, groups: Collection[int]) -> None:
        """After leaving the job, wait for the running scripts of `groups`, or of all if empty."""
        deadline, unconfirmed = math.inf, set(groups)
        for peers in self._iter_answers():
            now = time.monotonic()
            if peers is None:
                deadline = min(deadline, now + POSITION_TIMEOUT_SECONDS)
                if now > deadline:
                    logger.warning("wait_for_everyone() returns, since no quorum service answers")
                    return
                continue
            behind = {group for group in peers.behind if group in groups or not groups}
            deadline, unconfirmed = math.inf, (unconfirmed | behind).difference(peers.reached)
            # A new service cannot tell a script that has exited from one that will reconnect.
            is_reconnecting = now - self._reconnected_at < POSITION_TIMEOUT_SECONDS
            if not (behind or (unconfirmed and is_reconnecting)):
                return
