"""The frames between an aggregator and its parent.

A tunnel stands for one connection of a child. The aggregator keeps each tunnel's order, and neither
stores nor answers a member's message, so its loss equals the loss of those connections.
"""

from typing import Generic

from msgspec import Raw

from epochfence.protocol.records import Address, Record
from epochfence.transport.framing import MessageT

MAX_BATCH_BYTES = 4 << 20
"""A larger frame is split, unless it has only one message."""


class Registration(Record, frozen=True, array_like=True):
    address: Address
    """The aggregator accepts its children here."""
    first_child: int
    child_count: int

    @property
    def children(self) -> range:
        return range(self.first_child, self.first_child + self.child_count)


class MessageRun(Record, Generic[MessageT], frozen=True, array_like=True):
    """It has one message of the same type from each entry of `tunnel_ids`."""

    tunnel_ids: list[int]
    first: MessageT | None
    """None says that the children's connections have closed."""
    columns: dict[str, Raw] = {}  # noqa: RUF012
    """These are the fields in which the messages differ; see `protocol.columns`."""

    def __post_init__(self) -> None:
        if not self.tunnel_ids:
            raise ValueError("tunnel_ids is empty")


class ChildMessages(Record, Generic[MessageT], frozen=True, array_like=True):
    """The aggregator's frame."""

    runs: list[MessageRun[MessageT]]
    registration: Registration | None = None
    """Only the first frame has it."""


class Delivery(Record, Generic[MessageT], frozen=True, array_like=True):
    """The parent's frame is a list of these."""

    tunnel_ids: list[int]
    messages: list[MessageT]
    """Each of the tunnels gets them all, or is closed if there are none."""
    checksum_indexes: list[int] | None = None
    """The messages are commands, and each tunnel gets only the checksums at its entry."""
