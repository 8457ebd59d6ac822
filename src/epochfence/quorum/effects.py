"""Outputs of the state machine. Every Append of a batch is durable before any other effect."""

from dataclasses import dataclass

from epochfence.protocol.discovery import GetServiceInfo
from epochfence.protocol.incidents import IncidentKind
from epochfence.protocol.records import Address, LogRecord
from epochfence.protocol.service_messages import FromService
from epochfence.protocol.uploads import StoreIndex


@dataclass(frozen=True, slots=True)
class Append:
    record: LogRecord


@dataclass(frozen=True, slots=True)
class Send:
    connections: tuple[int, ...]
    message: FromService


@dataclass(frozen=True, slots=True)
class Close:
    connection: int


@dataclass(frozen=True, slots=True)
class Probe:
    """Asks for `handle_death(group, process_id)` if `address` refuses a connection."""

    group: int
    process_id: int
    address: Address


@dataclass(frozen=True, slots=True)
class Notice:
    """A line for the operator's log."""

    text: str
    group: int | None = None
    is_warning: bool = False


@dataclass(frozen=True, slots=True)
class QueryPeer:
    """Asks for `handle_peer_answer`, unless an earlier query of `address` is still open."""

    address: Address
    message: GetServiceInfo


@dataclass(frozen=True, slots=True)
class Fenced:
    """A live service with a higher term exists, so the ServiceMachine becomes a standby."""

    reason: str


@dataclass(frozen=True, slots=True)
class IncidentEvent:
    """An entry for the incident history."""

    kind: IncidentKind
    cause: str
    group: int | None = None
    rank: int | None = None
    host: str | None = None
    delays_step: bool = True


@dataclass(frozen=True, slots=True)
class AccessIndex:
    """Asks for `handle_index_result`. If `index` is set, it first replaces `expected`."""

    url: str
    expected: StoreIndex | None
    index: StoreIndex | None


@dataclass(frozen=True, slots=True)
class IndexResult:
    """The newest index after `request`. After an `error`, a write may still take effect."""

    request: AccessIndex
    index: StoreIndex | None
    error: str = ""
    has_unlisted_uploads: bool = False
    """The store has no index, but uploads without the records from which one is rebuilt."""

    @property
    def is_written(self) -> bool:
        return self.index is not None and self.index == self.request.index


@dataclass(frozen=True, slots=True)
class DeleteUploads:
    """Permits deleting the other uploads that were started before the last of these."""

    url: str
    published_names: tuple[str, ...]


Effect = (
    AccessIndex
    | DeleteUploads
    | Append
    | Send
    | Close
    | Probe
    | Notice
    | QueryPeer
    | Fenced
    | IncidentEvent
)
