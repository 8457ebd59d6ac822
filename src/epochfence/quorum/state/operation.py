"""An operator's resize or rollback, from its request to its first saved step."""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum, auto

from epochfence.protocol.service_messages import Resize, RollBackJob


class OperationPhase(Enum):
    REQUESTED = auto()
    LOADING = auto()
    """The groups load a rollback's checkpoint. The disks still hold the whole parent."""
    STARTED = auto()
    """Its epoch has started, but a recovery may undo that until a step is saved."""


@dataclass(slots=True)
class JobOperation:
    command: Resize | RollBackJob
    connection: int | None
    quorum_seen_at: float
    phase: OperationPhase = OperationPhase.REQUESTED
    export_connections: frozenset[int] = frozenset()
    """Those with a lease at the request. A rollback would delete their checkpoints."""

    def waits_for_export(self, leases: Iterable[int]) -> bool:
        return not self.export_connections.isdisjoint(leases)

    def enter_phase(self, phase: OperationPhase) -> None:
        self.phase = phase

    def set_connection(self, connection: int | None) -> None:
        self.connection = connection

    def record_quorum(self, now: float) -> None:
        self.quorum_seen_at = now
