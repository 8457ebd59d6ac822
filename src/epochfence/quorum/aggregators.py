"""Moves the sessions of a job with many groups to aggregators, and recalls the silent ones.

A move or a recall is a reconnection, so the state machine knows nothing of aggregators.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from epochfence.aggregator.uplink import ChildLink, Tunnel, Uplink, recall_child
from epochfence.protocol.rank_messages import UseAggregator
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import Hello
from epochfence.quorum.state import Group, JobState
from epochfence.transport.credentials import Credentials

logger = logging.getLogger(__name__)
REVIEW_SECONDS = 0.1
RECALL_SILENCE_SECONDS = 0.5
"""A group is recalled at the second review after this silence, or after half of its timeout."""
MAX_RECALL_COUNT = 256
MAX_MOVE_COUNT = 64
"""This many groups are moved per review, since each one reports again."""
MOVE_SECONDS, MAX_MOVE_SECONDS = 2.0, 60.0
"""The backoff between two moves of one group."""


@dataclass(slots=True)
class _Move:
    retry_at: float = -math.inf
    backoff_seconds: float = MOVE_SECONDS


class ServiceAggregators:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self.uplinks: set[Uplink[Any]] = set()
        self._addresses: dict[int, tuple[Uplink[Any], Address]] = {}
        """By group, its aggregator. The host's own session stays direct."""
        self._hosts: set[int] = set()
        self._tunneled: set[int] = set()
        """A group stays here after its tunnel has closed, which it may not have noticed."""
        self._moves: dict[int, _Move] = {}
        self._silent: set[int] = set()
        self._recalled: set[int] = set()
        self.tasks: set[asyncio.Task[None]] = set()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self.tasks.discard)

    @property
    def is_used(self) -> bool:
        return bool(self.uplinks or self._tunneled)

    def find_address(self, group: int) -> Address | None:
        return entry[1] if (entry := self._addresses.get(group)) else None

    def update_uplink(self, uplink: Uplink[Any], state: JobState | None) -> None:
        """Call this when the registration of `uplink` has changed."""
        if (registration := uplink.registration) is None:
            self.uplinks.discard(uplink)
            self._addresses = {g: e for g, e in self._addresses.items() if e[0] is not uplink}
            return
        host = registration.first_child - 1
        is_known = state is not None and 0 <= host < len(state.groups)
        if state and is_known and (hello := state.groups[host].session.hello):
            self.uplinks.add(uplink)
            self._start_task(self._admit_uplink(uplink, hello, len(state.groups)))
        else:
            uplink.close()

    async def _admit_uplink(self, uplink: Uplink[Any], host: Hello, group_count: int) -> None:
        """Without recalls, the silence of an aggregator would remove its groups."""
        if not await recall_child(host.address, self._credentials):
            logger.warning("not using the aggregator of unreachable leader %s", host.address)
        elif registration := uplink.registration:
            groups = range(host.group, min(registration.children.stop, group_count))
            self._addresses |= dict.fromkeys(groups, (uplink, registration.address))
            self._hosts = (self._hosts - set(groups)) | {host.group}

    def record_hello(self, link: ChildLink[Any], hello: Hello) -> None:
        if hello.rank or hello.is_voter or hello.is_probe:
            return
        if type(link) is Tunnel:
            self._tunneled.add(hello.group)
        else:
            self._tunneled.discard(hello.group)

    def review_sessions(
        self, state: JobState | None, find_link: Callable[[int], ChildLink[Any] | None], now: float
    ) -> None:
        """Call this every REVIEW_SECONDS, with a read of all sockets between two calls."""
        if state is None:
            self._tunneled.clear()
            for uplink in list(self.uplinks):
                uplink.close()
            return
        self._recall_silent_groups(state, now)
        # A reconnection would delay an epoch change, and end the group's part of a checkpoint.
        if state.history.commit_times and not (state.change.causes or state.checkpoints.write):
            self._move_groups(state, find_link, now)

    def _move_groups(
        self, state: JobState, find_link: Callable[[int], ChildLink[Any] | None], now: float
    ) -> None:
        move_count = 0
        for group_id in self._addresses.keys() - self._tunneled - self._hosts:
            group, move = state.groups[group_id], self._moves.setdefault(group_id, _Move())
            connection = group.session.connection
            if now < move.retry_at or connection is None or not group.is_member:
                continue
            if (link := find_link(connection)) and not group.departure.has_started:
                link.send_message(UseAggregator(self._addresses[group_id][1]))
                move.retry_at = now + move.backoff_seconds
                move.backoff_seconds = min(2 * move.backoff_seconds, MAX_MOVE_SECONDS)
                if (move_count := move_count + 1) == MAX_MOVE_COUNT:
                    return

    def _recall_silent_groups(self, state: JobState, now: float) -> None:
        limit = now - min(RECALL_SILENCE_SECONDS, state.settings.heartbeat_timeout / 2)
        silent = {
            group.id
            for group in state.groups
            if group.session.heartbeat_at < limit
            and group.session.heard_at < limit
            and group.id in self._tunneled
        }
        due, self._silent = (silent & self._silent) - self._recalled, silent
        for group_id in sorted(due)[: MAX_RECALL_COUNT - len(self._recalled)]:
            self._recalled.add(group_id)
            self._start_task(self._recall_group(state.groups[group_id]))

    async def _recall_group(self, group: Group) -> None:
        if hello := group.session.hello:
            await recall_child(hello.address, self._credentials)
        await asyncio.sleep(RECALL_SILENCE_SECONDS)
        self._recalled.discard(group.id)
        if group.session.connection is None and not group.is_member:
            self._tunneled.discard(group.id)
