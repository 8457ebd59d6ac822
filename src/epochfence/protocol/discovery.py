"""How a job's processes learn the addresses of its services, and which of them is active."""

from collections.abc import Iterable

from epochfence.protocol.records import Address, EpochRecord, Message, SettingValue, Term

MAX_LEARNED_ADDRESSES = 8
RELAY_DELAY_SECONDS = 5.0
"""A member that has not reached the active service for this long asks standbys for a relay."""
SavedPosition = tuple[tuple[str, int, int], int]
"""A history key and a saved step. A job's later positions are higher."""


class GetServiceInfo(Message, frozen=True):
    """Answered with ServiceInfo. The connection stays open for a command."""

    address: Address | None = None
    """Where members reach the sender, if it was started as a standby."""
    job_id: str | None = None
    known_epoch: tuple[int, Term, int] | None = None
    """A standby requests the current epoch's record, unless that has this `order`."""


class ServiceInfo(Message, frozen=True):
    """Also a standby's answer to a request that only the active service executes."""

    term: Term
    """A standby's has the counter 0."""
    job_id: str | None
    is_active: bool
    is_working: bool
    """It is active, and has recently started or been able to start an epoch."""
    addresses: tuple[Address, ...]
    """The standbys in contact with the sender. A standby also names the working service."""
    settings: dict[str, SettingValue]
    run_id: str = ""
    saved_position: SavedPosition | None = None
    """That of its log. A recovered, working service omits it, since each step changes it."""
    epoch_number: int = 0
    """Only the active service's answer to GetServiceInfo has the number of its epoch."""
    epoch: EpochRecord | None = None
    """The record that GetServiceInfo has requested, which the groups' votes may then omit."""

    @property
    def preference(self) -> tuple[bool, bool, Term]:
        """Clients that reach the same services choose the same one: that with the highest key."""
        return (self.is_working, self.is_active, self.term)


class MoveSession(Message, frozen=True):
    """Moves a leader's session to an aggregator, without losing or reordering a message.

    The service offers the move. The leader repeats the offer as its last direct message and as its
    first one in the tunnel, and the service then repeats it as its own last direct message.
    """

    move_id: int
    aggregator: Address
    is_offer: bool = False


class ServiceAddresses:
    """The configured addresses, and those that services have named most recently."""

    def __init__(self, configured: Iterable[Address] = ()) -> None:
        self._configured = tuple(configured)
        self._learned: list[Address] = []

    def get_addresses(self) -> tuple[Address, ...]:
        return (*self._configured, *self._learned)

    def learn_addresses(self, addresses: Iterable[Address]) -> None:
        named = [address for address in addresses if address not in self._configured]
        self._learned = list(dict.fromkeys((*named, *self._learned)))[:MAX_LEARNED_ADDRESSES]
