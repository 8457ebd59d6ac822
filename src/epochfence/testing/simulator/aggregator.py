"""A simulated aggregator between a leader and all its other ranks."""

from collections.abc import Callable
from typing import Any

from epochfence.aggregator.batch import MessageBatch
from epochfence.aggregator.node import HEARTBEAT_DELAY_SECONDS
from epochfence.group.machine import HEARTBEAT_SECONDS
from epochfence.group.rank_connections import MOVE_SECONDS, RECALL_SILENCE_SECONDS
from epochfence.protocol.columns import MessageColumns, decode_columns
from epochfence.protocol.rank_messages import RankCommand, RankReply
from epochfence.testing.simulator.world import Endpoint, Process

RECALL_SECONDS = RECALL_SILENCE_SECONDS + 2 * HEARTBEAT_SECONDS


class SimulatedAggregator:
    """It acts on the leader's end of each link, which is direct for a while after a fault."""

    def __init__(
        self,
        leader: Process,
        endpoints: dict[int, Endpoint],
        on_replies: Callable[[list[int], MessageColumns[Any]], None],
    ) -> None:
        """`endpoints` is the leader's table of its ranks' current links."""
        self._leader, self._world = leader, leader.world
        self._endpoints, self._on_replies = endpoints, on_replies
        self._replies: list[tuple[int, Endpoint, RankReply]] = []
        self._commands: list[tuple[Endpoint, RankCommand]] = []
        self._tunnels: list[Endpoint] = []
        self._is_paused = False
        self._move_at = 0.0

    def _is_tunnel(self, endpoint: Endpoint) -> bool:
        may_move = self._world.now >= self._move_at and not self._is_paused
        if may_move and endpoint not in self._tunnels:
            self._tunnels.append(endpoint)
        return endpoint in self._tunnels

    def forward_reply(self, rank: int, endpoint: Endpoint, reply: RankReply) -> None:
        if not self._is_tunnel(endpoint):
            self._on_replies([rank], MessageColumns(reply, 1, {}))
            return
        self._replies.append((rank, endpoint, reply))
        if len(self._replies) == 1:
            delay = self._world.random.uniform(0.0, HEARTBEAT_DELAY_SECONDS)
            self._leader.schedule_action(delay, self.flush_replies)

    def forward_command(self, endpoint: Endpoint, command: RankCommand) -> None:
        if self._is_paused and self._is_tunnel(endpoint):
            self._commands.append((endpoint, command))
        else:
            endpoint.send_message(command)

    def flush_replies(self) -> None:
        if self._is_paused:
            return
        batch, replies, self._replies = MessageBatch(), self._replies, []
        for rank, endpoint, reply in replies:
            if self._endpoints.get(rank) is endpoint:
                batch.add_message(rank, reply)
        for run in batch.create_frame().runs:
            columns = decode_columns(run.first, len(run.tunnel_ids), run.columns)
            self._on_replies(run.tunnel_ids, columns)

    def kill(self) -> None:
        self._replies, self._commands = [], []
        self._reset_tunnels()

    def _reset_tunnels(self) -> None:
        self._move_at = self._world.now + MOVE_SECONDS
        for endpoint in self._tunnels:
            endpoint.reset()

    def pause(self, seconds: float) -> None:
        """A partition has the same effect. What it holds arrives later, unless it is outdated."""
        if not self._is_paused:
            self._is_paused = True
            self._leader.schedule_action(seconds, self._resume)
            if seconds > RECALL_SECONDS:
                self._leader.schedule_action(RECALL_SECONDS, self._reset_tunnels)

    def _resume(self) -> None:
        self._is_paused = False
        commands, self._commands = self._commands, []
        for endpoint, command in commands:
            endpoint.send_message(command)
        self.flush_replies()
