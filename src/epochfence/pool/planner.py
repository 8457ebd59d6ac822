"""Chooses the machines that fill vacancies: spares first, then those of the most broken groups.

A team is the set of positions that one group needs, or the one position of several small groups.
Its first position has rank 0, whose disk holds the group's vote.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from epochfence.protocol.pool import NO_EPOCH, EpochKey


@dataclass(frozen=True, slots=True)
class Candidate:
    machine_id: str
    failure_domain: str
    recorded_epochs: Mapping[int, EpochKey]


@dataclass(frozen=True, slots=True)
class Team:
    positions: range
    holders: Mapping[int, Candidate]
    """This has the machine of each position that is not vacant."""

    def list_vacancies(self) -> list[int]:
        return [position for position in self.positions if position not in self.holders]


@dataclass(frozen=True, slots=True)
class Limits:
    newest_epochs: Mapping[int, EpochKey]
    """By position, this is the newest epoch that any known machine has recorded there."""
    empty_leader_count: int
    """At most this many teams may get a first machine that lacks their vote."""
    moved_leader_count: int
    """At most this many machines may leave a first position together with its vote."""
    missing_team_count: int
    """No machine is moved unless the plan completes at least this many teams."""
    may_mix_domains: bool = True
    """Otherwise an empty team waits until one failure domain has enough spares for it."""
    may_move: bool = True
    """Otherwise only spares fill vacancies."""


def has_newest_disk(machine: Candidate, position: int, newest: Mapping[int, EpochKey]) -> bool:
    epoch = machine.recorded_epochs.get(position, NO_EPOCH)
    return epoch > NO_EPOCH and epoch >= newest.get(position, NO_EPOCH)


class _Planner:
    def __init__(self, teams: Sequence[Team], spares: Sequence[Candidate], limits: Limits) -> None:
        self._limits, self._spares = limits, list(spares)
        self._empty_leader_count = limits.empty_leader_count
        self._moved_leader_count = limits.moved_leader_count
        self._teams = sorted(teams, key=self._get_priority)
        self._moved_positions: set[int] = set()
        self.assignments: dict[str, int] = {}
        self._completed: set[int] = set()

    @property
    def completed_count(self) -> int:
        return len(self._completed)

    def _has_disk(self, machine: Candidate, position: int) -> bool:
        return has_newest_disk(machine, position, self._limits.newest_epochs)

    def _has_vote(self, team: Team) -> bool:
        leader = team.holders.get(first := team.positions.start)
        machines = [leader] if leader else self._spares
        return any(self._has_disk(machine, first) for machine in machines)

    def _get_priority(self, team: Team) -> tuple[bool, int, bool, int]:
        """A stalled job needs votes more than it needs few moves."""
        lacks_vote, is_stalled = not self._has_vote(team), self._limits.missing_team_count > 0
        vacancy_count = len(team.list_vacancies())
        return (lacks_vote and is_stalled, vacancy_count, lacks_vote, team.positions.start)

    def _choose_domain(self, team: Team) -> str | None:
        """Return the team's failure domain, or None if it must wait for more spares."""
        counts = Counter(m.failure_domain for m in team.holders.values() or self._spares)
        domain, count = next(iter(counts.most_common(1)), ("", 0))
        is_mixed = not team.holders and count < len(team.positions)
        return None if is_mixed and not self._limits.may_mix_domains else domain

    def _list_donors(self, index: int, domain: str) -> list[tuple[int, Candidate]]:
        """Return the movable machines of the other incomplete teams, those with a vote last."""
        others: list[tuple[int, Candidate]] = []
        leaders: list[tuple[int, Candidate]] = []

        def get_order(team: Team) -> tuple[int, bool, int]:
            machines = [m for p, m in team.holders.items() if p not in self._moved_positions]
            is_remote = all(machine.failure_domain != domain for machine in machines)
            return len(machines), is_remote, -team.positions.start

        teams = (t for i, t in enumerate(self._teams) if i != index and i not in self._completed)
        for team in sorted((team for team in teams if team.holders), key=get_order):
            for position, machine in sorted(team.holders.items(), reverse=True):
                if position not in self._moved_positions:
                    has_vote = position == team.positions.start and self._has_vote(team)
                    (leaders if has_vote else others).append((position, machine))
        return others + leaders[: max(0, self._moved_leader_count)]

    def _take_spares(self, vacancies: list[int], domain: str) -> dict[int, Candidate]:
        chosen: dict[int, Candidate] = {}
        spares = sorted(self._spares, key=lambda spare: spare.failure_domain != domain)
        for position in vacancies:
            if owner := next((s for s in spares if self._has_disk(s, position)), None):
                chosen[position] = owner
                spares.remove(owner)
        # A spare whose disk has a position of another team is left for that team.
        spares.sort(key=lambda spare: any(self._has_disk(spare, p) for p in spare.recorded_epochs))
        return chosen | dict(zip((p for p in vacancies if p not in chosen), spares, strict=False))

    def _fill_team(self, index: int, may_move: bool) -> None:
        team = self._teams[index]
        vacancies = [
            p for p in team.positions if p not in team.holders or p in self._moved_positions
        ]
        if (domain := self._choose_domain(team)) is None:
            return
        chosen = self._take_spares(vacancies, domain)
        spare_ids = {spare.machine_id for spare in chosen.values()}
        remaining = [position for position in vacancies if position not in chosen]
        donors = self._list_donors(index, domain)[: len(remaining)] if may_move else []
        if len(donors) < len(remaining):
            return
        chosen |= {p: machine for p, (_, machine) in zip(remaining, donors, strict=True)}
        if (leader := chosen.get(first := team.positions.start)) and not self._has_disk(
            leader, first
        ):
            if self._empty_leader_count <= 0:
                return
            self._empty_leader_count -= 1
        self._spares = [spare for spare in self._spares if spare.machine_id not in spare_ids]
        for position, machine in donors:
            self._moved_positions.add(position)
            is_leader = position % len(team.positions) == 0
            self._moved_leader_count -= is_leader and self._has_disk(machine, position)
        self.assignments |= {machine.machine_id: position for position, machine in chosen.items()}
        self._completed.add(index)

    def fill_teams(self, *, may_move: bool) -> None:
        machine_count = len(self._spares) + sum(len(team.holders) for team in self._teams)
        for index, team in enumerate(self._teams):
            if (self.completed_count + 1) * len(team.positions) > machine_count:
                return
            if self._spares or may_move:
                self._fill_team(index, may_move)


def plan_assignments(
    teams: Sequence[Team], spares: Sequence[Candidate], limits: Limits
) -> dict[str, int]:
    """Return new positions by machine id. Each of the incomplete `teams` is completed or left."""
    with_spares, with_moves = _Planner(teams, spares, limits), _Planner(teams, spares, limits)
    with_spares.fill_teams(may_move=False)
    with_moves.fill_teams(may_move=limits.may_move)
    is_useful = with_moves.completed_count > with_spares.completed_count
    is_sufficient = with_moves.completed_count >= limits.missing_team_count
    return (with_moves if is_useful and is_sufficient else with_spares).assignments
