"""The bounded history of progress and stalls, from which the dashboard draws its charts."""

from collections import deque

from epochfence.protocol.records import Record
from epochfence.protocol.status import StallKind, Status

FINE_POINT_COUNT = 600
COARSE_POINT_COUNT = 720
COARSE_INTERVAL_SECONDS = 30.0
STALL_COUNT = 128


class Point(Record, frozen=True, array_like=True):
    """Totals at the time of a commit.

    Rates between any two points are exact, whatever the step time and the sampling interval.
    """

    uptime_seconds: float
    saved_step: int
    batch_count: int
    """Contributed batches. Spares, learners and aborted attempts add none."""


class Stall(Record, frozen=True):
    started_at: float
    ended_at: float | None
    kind: StallKind


class ProgressSeries:
    """All times are the service's `uptime_seconds`, so a new term starts a new series."""

    def __init__(self) -> None:
        self._term = 0
        self._fine_points: deque[Point] = deque(maxlen=FINE_POINT_COUNT)
        self._coarse_points: deque[Point] = deque(maxlen=COARSE_POINT_COUNT)
        self.stalls: deque[Stall] = deque(maxlen=STALL_COUNT)

    def add_status(self, status: Status) -> None:
        if status.term != self._term:
            self._term = status.term
            for history in (self._fine_points, self._coarse_points, self.stalls):
                history.clear()
        self._record_stall(status.stall_kind, status.uptime_seconds)
        fine, coarse = self._fine_points, self._coarse_points
        if status.saved_step is None or status.saved_step_age_seconds is None:
            return
        if fine and fine[-1].saved_step == status.saved_step:
            return
        saved_at = round(status.uptime_seconds - status.saved_step_age_seconds, 4)
        point = Point(saved_at, status.saved_step, status.counters["contributed_batches"])
        fine.append(point)
        if not coarse or saved_at - coarse[-1].uptime_seconds >= COARSE_INTERVAL_SECONDS:
            coarse.append(point)

    def _record_stall(self, kind: StallKind | None, now: float) -> None:
        ongoing = self.stalls[-1] if self.stalls and self.stalls[-1].ended_at is None else None
        if kind == (ongoing.kind if ongoing else None):
            return
        if ongoing:
            self.stalls[-1] = Stall(ongoing.started_at, now, ongoing.kind)
        if kind:
            self.stalls.append(Stall(now, None, kind))

    def get_points(self) -> list[Point]:
        """Return the points in order of time. Older ones are further apart."""
        fine = self._fine_points
        older = [p for p in self._coarse_points if p.uptime_seconds < fine[0].uptime_seconds]
        return [*older, *fine]
