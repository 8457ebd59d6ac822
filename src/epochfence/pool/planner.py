"""Chooses the machines that fill vacancies: spares first, then those of the most broken groups.

A team is the set of positions that one group needs, or the one position of several small groups.
Its first position has rank 0, whose disk holds the group's vote.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import islice

from epochfence.pool.candidates import Candidate, DonorIndex, SpareIndex, Team, has_newest_disk
from epochfence.protocol.pool import EpochKey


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


class _Planner:
    def __init__(self, teams: Sequence[Team], spares: Sequence[Candidate], limits: Limits) -> None:
        self._limits, self._spares = limits, SpareIndex(spares, limits.newest_epochs)
        self._empty_leader_count = limits.empty_leader_count
        self._moved_leader_count = limits.moved_leader_count
        self._teams = sorted(teams, key=self._get_priority)
        self._donors = DonorIndex(teams, limits.newest_epochs)
        self.assignments: dict[str, int] = {}
        self.completed_count = 0

    def _has_disk(self, machine: Candidate, position: int) -> bool:
        return has_newest_disk(machine, position, self._limits.newest_epochs)

    def _has_vote(self, team: Team) -> bool:
        leader = team.holders.get(first := team.positions.start)
        return self._has_disk(leader, first) if leader else self._spares.has_disk(first)

    def _get_priority(self, team: Team) -> tuple[bool, int, bool, int]:
        """A stalled job needs votes more than it needs few moves."""
        lacks_vote, is_stalled = not self._has_vote(team), self._limits.missing_team_count > 0
        vacancy_count = len(team.list_vacancies())
        return (lacks_vote and is_stalled, vacancy_count, lacks_vote, team.positions.start)

    def _choose_domain(self, team: Team) -> str | None:
        """Return the team's failure domain, or None if it must wait for more spares."""
        if team.holders:
            return Counter(m.failure_domain for m in team.holders.values()).most_common(1)[0][0]
        previous = team.previous_domain
        if previous is not None and self._spares.count_spares(previous) >= len(team.positions):
            return previous
        domain, count = self._spares.find_largest_domain()
        return None if count < len(team.positions) and not self._limits.may_mix_domains else domain

    def _fill_team(self, team: Team, may_move: bool) -> None:
        holders = self._donors.get_holders(team)
        vacancies = [position for position in team.positions if position not in holders]
        if (domain := self._choose_domain(team)) is None:
            return
        spares = self._spares.choose_spares(vacancies, domain)
        remaining = [position for position in vacancies if position not in spares]
        movable = self._donors.iter_donors(team, domain, self._moved_leader_count)
        donors = list(islice(movable, len(remaining) if may_move else 0))
        if len(donors) < len(remaining):
            return
        chosen = spares | {p: machine for p, (_, machine) in zip(remaining, donors, strict=True)}
        if (leader := chosen.get(first := team.positions.start)) and not self._has_disk(
            leader, first
        ):
            if self._empty_leader_count <= 0:
                return
            self._empty_leader_count -= 1
        for spare in spares.values():
            self._spares.remove_spare(spare)
        for position, machine in donors:
            self._donors.remove_donor(position)
            is_leader = position % len(team.positions) == 0
            self._moved_leader_count -= is_leader and self._has_disk(machine, position)
        self._donors.remove_team(team)
        self.assignments |= {machine.machine_id: position for position, machine in chosen.items()}
        self.completed_count += 1

    def fill_teams(self, *, may_move: bool) -> None:
        machine_count = len(self._spares) + sum(len(team.holders) for team in self._teams)
        for team in self._teams:
            if (self.completed_count + 1) * len(team.positions) > machine_count:
                return
            if self._spares or may_move:
                self._fill_team(team, may_move)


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
