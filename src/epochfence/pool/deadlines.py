"""Gives each position a deadline for progress, after which a spare replaces its machine.

A hang looks like a slow start, so the timeouts are long, follow the job's measured starts and
double after each replacement. A replaced machine is not cordoned, but is the last spare to be used.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from epochfence.pool.machines import Machine
from epochfence.pool.table import MachineTable
from epochfence.pool.view import JobView

ASSIGNMENT_SECONDS = 40.0
"""A launcher without training members has this long to sync a new position."""
LINK_SECONDS = 30.0
DRAINED_SECONDS = 10.0
"""A stalled job waits this long for a machine that has both drained and running groups."""
_DRAINED_REASON = "the stalled job has lacked its drained group"
STALLED_START_SECONDS = 120.0
"""A start may take at least this long while a job that has been training waits for it."""
START_SECONDS = 300.0
NEW_JOB_START_SECONDS = 1800.0
"""One group of a new job may prepare the data for all."""
START_FACTOR = 5
MAX_DOUBLING_COUNT = 6
DETAIL_SECONDS = 10.0
"""After this delay, the status names the machine that is replaced next."""


class _Delay(NamedTuple):
    """The reason why a team does not train, and the machines that may be its cause."""

    reason: str
    suspects: Sequence[Machine]
    timeout: float
    stalled_timeout: float


def _get_suspicion(machine: Machine) -> tuple[object, ...]:
    """The maximum is replaced first. The team's first position has its vote, and so comes last."""
    has_trained = machine.position in machine.report.record.recorded_epochs
    return machine.expired_at is None, not has_trained, machine.position


def _list_groups(machine: Machine, view: JobView) -> range:
    """Return the groups of the machine's position."""
    if machine.position is None:
        return range(0)
    indexes = machine.report.shape.get_groups(machine.position)
    return range(indexes.start, min(indexes.stop, view.group_count))


def _needs_drained_groups(teams: Mapping[int, Sequence[Machine]], view: JobView) -> bool:
    """Return whether the job stays stalled even once all its other groups have joined."""
    drained = [team[0] for team in teams.values() if team[0].report.program_phase == "drained"]
    absent_count = sum(i not in view.groups for each in drained for i in _list_groups(each, view))
    is_stalled = view.is_recovered and not view.is_training
    return is_stalled and view.group_count - absent_count < view.min_replicas


def _is_only_source(first: int, teams: Mapping[int, Sequence[Machine]], view: JobView) -> bool:
    """Return whether the job has other groups, and none can heal without this team."""
    sources = {
        index
        for index, team in teams.items()
        if not view.head_holders.isdisjoint(_list_groups(team[0], view))
    }
    return sources == {first} and len(_list_groups(teams[first][0], view)) < view.group_count


class ProgressDeadlines:
    """A team is identified by its first position."""

    def __init__(self, table: MachineTable) -> None:
        self._table = table
        self._delays: dict[int, tuple[frozenset[str], str, float]] = {}
        """By team, its machines, the reason for its delay, and the duration of both."""
        self._stalled_seconds = 0.0
        self._replaced_positions: dict[int, list[int]] = {}
        """By team, the positions that its delays have exchanged since it last trained."""

    def _get_start_timeouts(self, view: JobView) -> tuple[float, float]:
        reports = [machine.report for machine in self._table.iter_present()]
        minimum = START_SECONDS if view.job_id else NEW_JOB_START_SECONDS
        has_trained = view.job_id and any(report.has_trained for report in reports)
        stalled_minimum = STALLED_START_SECONDS if has_trained else minimum
        measured = START_FACTOR * max((each.start_seconds or 0.0 for each in reports), default=0.0)
        return max(minimum, measured), max(stalled_minimum, measured)

    @staticmethod
    def _find_delay(
        first: int,
        teams: Mapping[int, Sequence[Machine]],
        view: JobView,
        start_timeouts: tuple[float, float],
        needs_drained_groups: bool,
    ) -> _Delay | None:
        team = teams[first]
        shape, indexes = team[0].report.shape, _list_groups(team[0], view)
        if not indexes or not view.closed_groups.isdisjoint(indexes):
            return None
        if unsettled := [machine for machine in team if not machine.is_settled]:
            reason = "its launcher has not accepted its position"
            return _Delay(reason, unsettled, ASSIGNMENT_SECONDS, ASSIGNMENT_SECONDS)
        # The stall refuses the other groups' drains. Unlike a forced one, this keeps their disks.
        if team[0].report.program_phase == "drained" and needs_drained_groups:
            return _Delay(_DRAINED_REASON, team, DRAINED_SECONDS, DRAINED_SECONDS)
        groups = [view.groups.get(index) for index in indexes]
        if failed := [group for group in groups if group and group.has_failed_links]:
            tied = {shape.find_position(peer, 0) for group in failed for peer in group.tied_peers}
            ends = [machine for each in sorted({first, *tied}) for machine in teams.get(each, ())]
            return _Delay("its group cannot reach other groups", ends, LINK_SECONDS, LINK_SECONDS)
        # Between two Replicas, a program may evaluate or save its model for any length of time.
        if any(m.report.program_phase in ("closed", "drained") for m in team):
            return None
        if not all(groups):
            starting = [m for m in team if m.report.program_phase == "starting"]
            return _Delay("its group has not connected", starting or team, *start_timeouts)
        if any(group and group.is_heal_idle for group in groups):
            return _Delay("its group's heal has received no data", team, *start_timeouts)
        return None

    def _list_teams(self) -> Mapping[int, Sequence[Machine]]:
        """Return the complete teams. The machines of the others wait for the pool."""
        holders, teams = self._table.find_holders(), {}
        for first, machine in holders.items():
            size = machine.report.shape.machines_per_group
            positions = range(first, first + size)
            if first % size == 0 and all(position in holders for position in positions):
                teams[first] = [holders[position] for position in positions]
        return teams

    def _select_machine(self, first: int, delay: _Delay) -> Machine:
        counts = Counter[int | None](self._replaced_positions.get(first, ()))
        return max(delay.suspects, key=lambda m: (-counts[m.position], _get_suspicion(m)))

    def _is_overdue(self, first: int, machine: Machine, delay: _Delay) -> bool:
        assert machine.position is not None
        count = self._replaced_positions.get(first, []).count(machine.position)
        machine_ids, _, seconds = self._delays[first]
        # A link's other end follows a replacement that has failed on the same link.
        factor = (1.0 if machine.id in machine_ids else 0.5) * (1 << min(count, MAX_DOUBLING_COUNT))
        stalled_seconds = min(seconds, self._stalled_seconds)
        return seconds > factor * delay.timeout or stalled_seconds > factor * delay.stalled_timeout

    def _replace_machine(self, first: int, machine: Machine, text: str, now: float) -> None:
        assert machine.position is not None
        self._replaced_positions.setdefault(first, []).append(machine.position)
        self._table.add_event(machine, f"is exchanged with a spare: {text}", "replacement")
        self._table.set_position(machine, None)
        machine.expired_at, machine.expiry_reason = now, text
        del self._delays[first]

    def _review_departures(self, view: JobView, elapsed_seconds: float) -> None:
        for machine in self._table.iter_present():
            is_leaving = machine.report.record.position not in (None, machine.position)
            is_idle = is_leaving and (
                machine.expired_at is not None or not machine.is_training(view)
            )
            machine.leaving_seconds = (machine.leaving_seconds + elapsed_seconds) * is_idle
            if machine.is_settled and machine.is_training(view):
                machine.expired_at, machine.expiry_reason = None, ""

    def review_positions(
        self, view: JobView, now: float, elapsed_seconds: float, *, may_replace: bool
    ) -> None:
        """`elapsed_seconds` is the time since the last call, without a pause of the service."""
        self._review_departures(view, elapsed_seconds)
        self._stalled_seconds = 0.0 if view.is_training else self._stalled_seconds + elapsed_seconds
        teams, timeouts = self._list_teams(), self._get_start_timeouts(view)
        needs_drained_groups = _needs_drained_groups(teams, view)
        delays = {
            first: delay
            for first in teams
            if (delay := self._find_delay(first, teams, view, timeouts, needs_drained_groups))
        }
        previous, self._delays = self._delays, {}
        for first, delay in delays.items():
            key = (frozenset(machine.id for machine in teams[first]), delay.reason)
            entry = previous.get(first)
            self._delays[first] = (
                *key,
                entry[2] + elapsed_seconds if entry and entry[:2] == key else 0.0,
            )
        for first in (teams.keys() - delays.keys()) if view.is_training else ():
            if all(machine.is_training(view) for machine in teams[first]):
                self._replaced_positions.pop(first, None)
        # A fault of most groups is the job's, or this service is cut off from them.
        connected_count = sum(
            first not in delays and team[0].report.shape.get_groups(first).start in view.groups
            for first, team in teams.items()
        )
        is_alone = len(teams) == 1 and any(m.report.has_trained for m in self._table.iter_present())
        fault_count = sum(delay.reason != _DRAINED_REASON for delay in delays.values())
        is_common = fault_count > max(connected_count, view.is_recovered and is_alone)
        spare_count = self._table.count_spares() if delays else 0
        for first, delay in delays.items():
            if any(each.position is None for each in delay.suspects):
                continue  # The delay of another team has just exchanged an end of this link.
            machine = self._select_machine(first, delay)
            seconds = self._delays[first][2]
            text = f"{delay.reason} for {seconds:.0f} s"
            if not self._is_overdue(first, machine, delay):
                machine.detail = machine.detail or text * (seconds >= DETAIL_SECONDS)
            elif is_common:
                machine.detail = f"{text}; not replaced, since most groups do not train either"
            elif delay.reason == _DRAINED_REASON and _is_only_source(first, teams, view):
                machine.detail = f"{text}; not replaced until another group has its state"
            elif spare_count <= 0:
                machine.detail = f"{text}; not replaced, since the pool has no spare"
            elif may_replace:
                self._replace_machine(first, machine, text, now)
                spare_count -= 1
