"""Delivers each message between a leader and a rank once, across connections. No I/O.

Both sides count the messages of a rank's process, whose Join states its counts.
"""

from collections import deque
from dataclasses import dataclass, field
from operator import sub

from msgspec.structs import replace

from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.rank_messages import (
    Join,
    LinkPosition,
    RankCommand,
    RankHeartbeat,
    RankReply,
    UseAggregator,
)
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import KeepAlive, Leave, Ping, Refusal, Stop

RECONNECT_TIMEOUT_SECONDS = 1.0
"""A live rank without a connection is lost after this silence, or a longer heartbeat timeout."""
MAX_RESENT_REPLY_COUNT = 64
TRIM_INTERVAL_COMMAND_COUNT = 8
_UNCOUNTED_COMMANDS = frozenset((Ping, Refusal, UseAggregator))
_UNCOUNTED_REPLIES = frozenset((RankHeartbeat, KeepAlive, Leave, Stop))
"""They are periodic, or every new connection repeats them."""


class LeaderLink:
    """A rank's side. Call it for every message, also while there is no connection."""

    def __init__(self) -> None:
        self._command_count = self._reply_count = 0
        self._command_source: Address | None = None
        self._recent_replies: deque[RankReply] = deque(maxlen=MAX_RESENT_REPLY_COUNT)

    def record_command(self, command: RankCommand, leader: Address) -> None:
        if type(command) not in _UNCOUNTED_COMMANDS:
            self._command_count += 1
            self._command_source = leader

    def record_reply(self, reply: RankReply) -> RankReply:
        """Return the message to send for `reply`."""
        if type(reply) is RankHeartbeat:
            return replace(reply, command_count=self._command_count)
        if type(reply) not in _UNCOUNTED_REPLIES:
            self._reply_count += 1
            self._recent_replies.append(reply)
        return reply

    def create_first_messages(self, join: Join, *, is_direct: bool = False) -> list[RankReply]:
        replies = self._recent_replies
        position = LinkPosition(
            self._command_count, self._command_source, self._reply_count, len(replies), is_direct
        )
        return [replace(join, link=position), *replies]


@dataclass(slots=True)
class _RankLink:
    process_id: int
    first_command_count: int
    commands: list[RankCommand] = field(default_factory=list)
    """The last of its sent commands, which include all unconfirmed ones."""


class RankLinks:
    """A leader's side. The link of a rank above 0 lasts until another process joins as that rank.

    A step touches only the lists of counts, and one list of the commands that all ranks get.
    """

    def __init__(self, group_size: int) -> None:
        self._links: dict[int, _RankLink] = {}
        self._sent_counts, self._confirmed_counts = [0] * group_size, [0] * group_size
        self._reply_counts = [0] * group_size
        self._duplicate_counts: dict[int, int] = {}
        """By rank, this many of its next replies have arrived before. No entry is 0."""
        self._receivers: tuple[int, ...] = ()
        self._pending_count = 0
        """`_sent_counts` lacks this many commands of all `_receivers`."""
        self._pending_commands: list[RankCommand] = []
        """These are the last of them, and include those that any receiver has not confirmed."""

    def get_process_ids(self) -> dict[int, int]:
        return {rank: link.process_id for rank, link in self._links.items()}

    def add_link(self, join: Join) -> None:
        self._flush_commands()
        rank, position = join.rank, join.link
        self._links[rank] = _RankLink(join.process_id, position.command_count)
        self._sent_counts[rank] = self._confirmed_counts[rank] = position.command_count
        self._reply_counts[rank] = position.reply_count
        self._set_duplicate_count(rank, position.resent_reply_count)

    def _set_duplicate_count(self, rank: int, count: int) -> None:
        self._duplicate_counts[rank] = count
        if not count:
            del self._duplicate_counts[rank]

    def record_command(self, receivers: tuple[int, ...], command: RankCommand) -> None:
        if type(command) in _UNCOUNTED_COMMANDS or not self._links:
            return
        if receivers is not self._receivers:
            self._flush_commands()
            self._receivers = receivers
        self._pending_commands.append(command)
        self._pending_count += 1
        if self._pending_count % TRIM_INTERVAL_COMMAND_COUNT == 0:
            counts = map(sub, self._confirmed_counts[1:], self._sent_counts[1:])
            if len(receivers) < len(self._sent_counts):
                counts = map([0, *counts].__getitem__, filter(None, receivers))
            unconfirmed_count = self._pending_count - min(counts, default=self._pending_count)
            _trim_commands(self._pending_commands, unconfirmed_count)

    def _flush_commands(self) -> None:
        commands, count = self._pending_commands, self._pending_count
        self._pending_commands, self._pending_count = [], 0
        for rank in self._receivers if count else ():
            if link := self._links.get(rank):
                self._sent_counts[rank] += count
                link.commands += commands
                self._drop_confirmed_commands(rank)

    def _drop_confirmed_commands(self, rank: int) -> None:
        unconfirmed_count = self._sent_counts[rank] - self._confirmed_counts[rank]
        _trim_commands(self._links[rank].commands, unconfirmed_count)

    def accept_reply(self, rank: int, reply: RankReply) -> bool:
        """Return False for a resent reply that must be dropped."""
        if type(reply) in _UNCOUNTED_REPLIES:
            if type(reply) is RankHeartbeat and reply.command_count > self._confirmed_counts[rank]:
                self._confirmed_counts[rank] = reply.command_count
            return True
        if rank in self._duplicate_counts:
            self._set_duplicate_count(rank, self._duplicate_counts[rank] - 1)
            return False
        self._reply_counts[rank] += 1
        return True

    def accept_replies(self, ranks: list[int], replies: MessageColumns[RankReply]) -> bool:
        """Equals `accept_reply` for each, unless it returns False and changes nothing."""
        confirmed_counts, reply_counts = self._confirmed_counts, self._reply_counts
        if type(replies.first) is RankHeartbeat:
            for rank, count in zip(ranks, replies.iter_values("command_count"), strict=True):
                if count > confirmed_counts[rank]:
                    confirmed_counts[rank] = count
            return True
        may_be_resent = self._duplicate_counts and not self._duplicate_counts.keys().isdisjoint(
            ranks
        )
        if may_be_resent or type(replies.first) in _UNCOUNTED_REPLIES:
            return False
        for rank in ranks:
            reply_counts[rank] += 1
        return True

    def is_continued_by(self, join: Join, leader: Address) -> bool:
        """Return whether `join` is of a linked process, which has followed no other leader."""
        if (link := self._links.get(join.rank)) is None or link.process_id != join.process_id:
            return False
        position = join.link
        return (
            position.command_source == leader or position.command_count == link.first_command_count
        )

    def is_outdated(self, join: Join) -> bool:
        """Return whether a later connection has overtaken that of `join`."""
        return (
            join.link.command_count < self._confirmed_counts[join.rank]
            or join.link.reply_count < self._reply_counts[join.rank]
        )

    def take_missed_commands(self, join: Join) -> list[RankCommand]:
        """The caller sends and records them again."""
        self._flush_commands()
        rank, link = join.rank, self._links[join.rank]
        self._confirmed_counts[rank] = min(join.link.command_count, self._sent_counts[rank])
        self._drop_confirmed_commands(rank)
        missed, link.commands = link.commands, []
        self._sent_counts[rank] = self._confirmed_counts[rank]
        return missed

    def resume_replies(self, join: Join) -> bool:
        """Return False if the resent replies leave a gap, which ends this link."""
        missed_count = join.link.reply_count - self._reply_counts[join.rank]
        duplicate_count = join.link.resent_reply_count - missed_count
        self._set_duplicate_count(join.rank, max(0, duplicate_count))
        return duplicate_count >= 0


def _trim_commands(commands: list[RankCommand], kept_count: int) -> None:
    del commands[: max(0, len(commands) - max(0, kept_count))]
