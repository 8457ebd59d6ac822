"""An operator's resize or rollback, from its request to its first saved step."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum, auto

from epochfence.protocol.records import RestorePoint
from epochfence.protocol.service_messages import Resize, RollBackJob

EXPORT_SILENCE_SECONDS = 60.0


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
    export_heard_at: dict[int, float] = field(default_factory=dict)
    """By connection with a lease at the request. A rollback would delete their checkpoints."""
    repeated_step: int | None = None
    """The saved step at a request whose result the epoch already had."""
    uploaded_point: RestorePoint | None = None
    """The target of a rollback that loads an upload instead of a retained checkpoint."""

    def waits_for_export(self, leases: Iterable[int]) -> bool:
        return not self.export_heard_at.keys().isdisjoint(leases)

    def record_export_heartbeat(self, connection: int, now: float) -> None:
        if connection in self.export_heard_at:
            self.export_heard_at[connection] = now

    def subtract_pause(self, seconds: float) -> None:
        for connection in self.export_heard_at:
            self.export_heard_at[connection] += seconds

    def remove_silent_exports(self, now: float) -> set[int]:
        """Stop waiting for the connections without a recent heartbeat, and return them."""
        silent = {c for c, at in self.export_heard_at.items() if now - at > EXPORT_SILENCE_SECONDS}
        return self.remove_exports(silent)

    def remove_exports(self, connections: set[int]) -> set[int]:
        """Stop waiting for `connections`, and return those that were awaited."""
        return {c for c in connections if self.export_heard_at.pop(c, None) is not None}

    def enter_phase(self, phase: OperationPhase) -> None:
        self.phase = phase

    def set_connection(self, connection: int | None) -> None:
        self.connection = connection

    def record_quorum(self, now: float) -> None:
        self.quorum_seen_at = now
