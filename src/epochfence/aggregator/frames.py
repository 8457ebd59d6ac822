"""The frames between an aggregator and its parent.

A tunnel stands for one connection of a child. The aggregator keeps each tunnel's order, and neither
stores nor answers a message, so its loss equals the loss of those connections.
"""

from typing import Any, Generic

from epochfence.protocol.records import Address, Record
from epochfence.transport.framing import MessageT


class Registration(Record, frozen=True, array_like=True):
    address: Address
    """The aggregator accepts its children here."""
    first_child: int
    child_count: int

    @property
    def children(self) -> range:
        return range(self.first_child, self.first_child + self.child_count)


class ChildMessages(Record, Generic[MessageT], frozen=True, array_like=True):
    """The aggregator's frame. Entry i of `messages` has arrived in tunnel `tunnel_ids[i]`."""

    tunnel_ids: list[int]
    messages: list[MessageT | None]
    """None says that the child's connection has closed."""
    registration: Registration | None = None
    """Only the first frame has it."""

    def __post_init__(self) -> None:
        if len(self.tunnel_ids) != len(self.messages):
            raise ValueError("tunnel_ids and messages differ in length")


Delivery = tuple[list[int], list[Any]]
"""The parent's frame is a list of these. Each of the tunnels gets all the messages, or is closed if
there are none."""
