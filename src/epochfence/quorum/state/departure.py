"""The lifecycle of a group's planned leave."""

import math
from enum import Enum, auto


class DeparturePhase(Enum):
    NONE = auto()
    DRAIN_REQUESTED = auto()
    """The group steps until the next boundary."""
    DRAINING = auto()
    DRAINED = auto()
    FINISHING = auto()
    """Its loop has ended, but a checkpoint or a learner may still need its memory."""
    FINISHED = auto()


class DepartureEvent(Enum):
    DRAIN_REQUEST = auto()
    DRAIN_CANCELLATION = auto()
    LEAVE = auto()
    RELEASE = auto()
    SESSION_END = auto()
    REPORT = auto()
    PROCESS_END = auto()


_Phase = DeparturePhase
_LEFT = {_Phase.DRAINING: _Phase.DRAINED, _Phase.FINISHING: _Phase.FINISHED}
_TRANSITIONS = {
    DepartureEvent.DRAIN_REQUEST: {
        _Phase.NONE: _Phase.DRAIN_REQUESTED,
        _Phase.FINISHING: _Phase.DRAINING,
    },
    DepartureEvent.DRAIN_CANCELLATION: {_Phase.DRAIN_REQUESTED: _Phase.NONE},
    DepartureEvent.LEAVE: {_Phase.NONE: _Phase.FINISHING, _Phase.DRAIN_REQUESTED: _Phase.DRAINING},
    DepartureEvent.RELEASE: {
        **_LEFT,
        _Phase.NONE: _Phase.DRAINED,
        _Phase.DRAIN_REQUESTED: _Phase.DRAINED,
    },
    DepartureEvent.SESSION_END: _LEFT,
    DepartureEvent.REPORT: {
        _Phase.DRAINING: _Phase.DRAIN_REQUESTED,
        _Phase.DRAINED: _Phase.DRAIN_REQUESTED,
        _Phase.FINISHING: _Phase.NONE,
        _Phase.FINISHED: _Phase.NONE,
    },
    DepartureEvent.PROCESS_END: {
        _Phase.DRAIN_REQUESTED: _Phase.NONE,
        _Phase.DRAINING: _Phase.FINISHING,
        _Phase.DRAINED: _Phase.FINISHED,
    },
}
"""An event leaves every other phase unchanged."""
_DRAIN_PHASES = (_Phase.DRAIN_REQUESTED, _Phase.DRAINING, _Phase.DRAINED)
_STEPPING_PHASES = (_Phase.NONE, _Phase.DRAIN_REQUESTED)
_ENDED_PHASES = (_Phase.DRAINED, _Phase.FINISHED)


class Departure:
    def __init__(self) -> None:
        self.phase = _Phase.NONE
        self.leaving_since = math.inf
        self.drain_connections: list[int] = []
        """The operators that wait for the release."""
        self._has_repeated_command = False
        self.is_forced = False
        """The requested drain may take the job below its minimum, and waits for no copies."""

    @property
    def is_drain(self) -> bool:
        return self.phase in _DRAIN_PHASES

    @property
    def has_started(self) -> bool:
        return self.phase not in _STEPPING_PHASES

    @property
    def has_ended(self) -> bool:
        return self.phase in _ENDED_PHASES

    @property
    def awaits_copies(self) -> bool:
        """Its processes serve their stripes until the other groups have replaced them."""
        return self.phase is _Phase.DRAINING and not self.is_forced

    def handle_event(self, event: DepartureEvent) -> None:
        self.phase = _TRANSITIONS[event].get(self.phase, self.phase)

    def start_leaving(self, now: float) -> None:
        self.leaving_since = now
        self.handle_event(DepartureEvent.LEAVE)

    def cancel_drain(self) -> None:
        self.handle_event(DepartureEvent.DRAIN_CANCELLATION)

    def request_drain(self, connection: int | None = None, *, is_forced: bool = True) -> None:
        self.is_forced = is_forced or (self.is_drain and self.is_forced)
        self._has_repeated_command = self.is_command_repeated
        self.handle_event(DepartureEvent.DRAIN_REQUEST)
        if connection is not None:
            self.drain_connections.append(connection)

    def repeat_command(self, *, is_forced: bool) -> None:
        """Continue a drain whose command an earlier term or session has received."""
        self.request_drain(is_forced=is_forced)
        self._has_repeated_command = True

    @property
    def is_command_repeated(self) -> bool:
        return self.is_drain and self._has_repeated_command

    def take_drain_connections(self) -> list[int]:
        connections, self.drain_connections = self.drain_connections, []
        return connections
