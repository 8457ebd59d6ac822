"""Delivers each message between a leader and a rank once, across connections. No I/O.

Both sides count the messages of a rank's process, whose Join states its counts.
"""

from collections import deque
from collections.abc import Mapping
from operator import attrgetter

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
"""A live rank without a connection is lost after this time."""
MAX_RESENT_REPLY_COUNT = 64
MAX_LOGGED_COMMAND_COUNT = 64
_UNCOUNTED_COMMANDS = frozenset((Ping, Refusal, UseAggregator))
_UNCOUNTED_REPLIES = frozenset((RankHeartbeat, KeepAlive, Leave, Stop))
"""They are periodic, or every new connection repeats them."""
_get_duplicate_count = attrgetter("_duplicate_count")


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


class RankLink:
    """A leader's side. It lasts until another process joins as that rank."""

    __slots__ = (
        "_commands", "_confirmed_count", "_duplicate_count", "_first_count", "_reply_count",
        "_sent_count", "process_id",
    )  # fmt: skip

    def __init__(self, join: Join) -> None:
        self.process_id = join.process_id
        self._first_count = self._confirmed_count = self._sent_count = join.link.command_count
        self._commands: list[RankCommand] = []
        """The last of the `_sent_count` commands, which include all unconfirmed ones."""
        self._reply_count = join.link.reply_count
        self._duplicate_count = join.link.resent_reply_count

    def record_commands(self, commands: list[RankCommand]) -> None:
        self._sent_count += len(commands)
        self._commands += commands
        self._drop_confirmed_commands()

    def _drop_confirmed_commands(self) -> None:
        unconfirmed_count = max(0, self._sent_count - self._confirmed_count)
        del self._commands[: max(0, len(self._commands) - unconfirmed_count)]

    def accept_reply(self, reply: RankReply) -> bool:
        """Return False for a resent reply that must be dropped."""
        if type(reply) in _UNCOUNTED_REPLIES:
            if type(reply) is RankHeartbeat and reply.command_count > self._confirmed_count:
                self._confirmed_count = reply.command_count
            return True
        if self._duplicate_count:
            self._duplicate_count -= 1
            return False
        self._reply_count += 1
        return True

    @staticmethod
    def accept_replies(links: list["RankLink"], replies: MessageColumns[RankReply]) -> bool:
        """Equals `accept_reply` for each, unless it returns False and changes nothing."""
        if type(replies.first) is RankHeartbeat:
            for link, count in zip(links, replies.iter_values("command_count"), strict=True):
                if count > link._confirmed_count:
                    link._confirmed_count = count
            return True
        if type(replies.first) in _UNCOUNTED_REPLIES or any(map(_get_duplicate_count, links)):
            return False
        for link in links:
            link._reply_count += 1
        return True

    def is_continued_by(self, join: Join, leader: Address) -> bool:
        """Return whether `join` is of the same process, which has followed no other leader."""
        link = join.link
        is_same_sequence = link.command_source == leader or link.command_count == self._first_count
        return join.process_id == self.process_id and is_same_sequence

    def is_outdated(self, position: LinkPosition) -> bool:
        """Return whether a later connection has overtaken the one that states `position`."""
        return (
            position.command_count < self._confirmed_count
            or position.reply_count < self._reply_count
        )

    def take_missed_commands(self, position: LinkPosition) -> list[RankCommand]:
        """The caller sends and records them again."""
        self._confirmed_count = min(position.command_count, self._sent_count)
        self._drop_confirmed_commands()
        missed, self._commands, self._sent_count = self._commands, [], self._confirmed_count
        return missed

    def resume_replies(self, position: LinkPosition) -> bool:
        """Return False if the resent replies leave a gap, which ends this link."""
        missed_count = position.reply_count - self._reply_count
        self._duplicate_count = position.resent_reply_count - missed_count
        return self._duplicate_count >= 0


class CommandLog:
    """Passes commands to their links in batches, since one pass per command is a round's tenth."""

    def __init__(self, links: Mapping[int, RankLink]) -> None:
        self._links = links
        self._receivers: tuple[int, ...] = ()
        self._commands: list[RankCommand] = []

    def record_command(self, receivers: tuple[int, ...], command: RankCommand) -> None:
        if type(command) in _UNCOUNTED_COMMANDS:
            return
        if receivers is not self._receivers or len(self._commands) >= MAX_LOGGED_COMMAND_COUNT:
            self.update_links()
            self._receivers = receivers
        self._commands.append(command)

    def update_links(self) -> None:
        """Call this before a link is replaced, or its commands are read."""
        commands, self._commands = self._commands, []
        for link in filter(None, map(self._links.get, self._receivers if commands else ())):
            link.record_commands(commands)
