"""The machines that may fill a vacancy, indexed so that no choice scans all of them."""

import heapq
from bisect import bisect_left, insort
from collections import OrderedDict, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, islice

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
    previous_domain: str | None = None
    """This is the failure domain of the last machine that trained at the first position."""

    def list_vacancies(self) -> list[int]:
        return [position for position in self.positions if position not in self.holders]


def has_newest_disk(machine: Candidate, position: int, newest: Mapping[int, EpochKey]) -> bool:
    epoch = machine.recorded_epochs.get(position, NO_EPOCH)
    return epoch > NO_EPOCH and epoch >= newest.get(position, NO_EPOCH)


class SpareIndex:
    def __init__(self, spares: Sequence[Candidate], newest: Mapping[int, EpochKey]) -> None:
        self._indexes = {spare.machine_id: index for index, spare in enumerate(spares)}
        """Of the spares that are still free, by machine id."""
        self._owners: dict[int, list[Candidate]] = defaultdict(list)
        """By position, the spares that have its newest disk."""
        # Unlike a dict, an OrderedDict finds its first item in constant time after deletions.
        self._queues: dict[tuple[bool, str | None], OrderedDict[str, Candidate]]
        self._queues = defaultdict(OrderedDict)
        """By whether they have a newest disk, and by failure domain or None for all."""
        for spare in spares:
            owned = [p for p in spare.recorded_epochs if has_newest_disk(spare, p, newest)]
            for position in owned:
                self._owners[position].append(spare)
            for domain in (spare.failure_domain, None):
                self._queues[bool(owned), domain][spare.machine_id] = spare
        domains = {spare.failure_domain for spare in spares}
        self._domain_heap = sorted(map(self._get_domain_key, domains))
        """An entry is obsolete if its domain has lost a spare since."""

    def __len__(self) -> int:
        return len(self._indexes)

    def _get_domain_key(self, domain: str) -> tuple[int, int, str]:
        queues = (self._queues[False, domain], self._queues[True, domain])
        first = min((self._indexes[next(iter(queue))] for queue in queues if queue), default=0)
        return -sum(map(len, queues)), first, domain

    def count_spares(self, domain: str) -> int:
        return -self._get_domain_key(domain)[0]

    def find_largest_domain(self) -> tuple[str, int]:
        """Return the failure domain with the most spares, and their count."""
        heap = self._domain_heap
        while self._indexes and heap[0] != (key := self._get_domain_key(heap[0][2])):
            heapq.heapreplace(heap, key)
        return (heap[0][2], -heap[0][0]) if self._indexes else ("", 0)

    def _list_owners(self, position: int) -> list[Candidate]:
        return [each for each in self._owners.get(position, ()) if each.machine_id in self._indexes]

    def has_disk(self, position: int) -> bool:
        return bool(self._list_owners(position))

    def choose_spares(self, vacancies: list[int], domain: str) -> dict[int, Candidate]:
        """Return spares by position: those with its disk, then preferably those of `domain`."""
        chosen: dict[int, Candidate] = {}
        chosen_ids: set[str] = set()
        for position in vacancies:
            owners = (m for m in self._list_owners(position) if m.machine_id not in chosen_ids)
            if owner := min(owners, key=lambda m: m.failure_domain != domain, default=None):
                chosen[position] = owner
                chosen_ids.add(owner.machine_id)
        # A spare whose disk has a position of another team is left for that team.
        keys = ((False, domain), (False, None), (True, domain), (True, None))
        queue = chain.from_iterable(self._queues[key].values() for key in keys)
        for position in (each for each in vacancies if each not in chosen):
            if spare := next((m for m in queue if m.machine_id not in chosen_ids), None):
                chosen[position] = spare
                chosen_ids.add(spare.machine_id)
        return chosen

    def remove_spare(self, spare: Candidate) -> None:
        del self._indexes[spare.machine_id]
        for has_disk in (False, True):
            for domain in (spare.failure_domain, None):
                self._queues[has_disk, domain].pop(spare.machine_id, None)


class DonorIndex:
    """The machines of the incomplete teams. A team is identified by its first position."""

    def __init__(self, teams: Sequence[Team], newest: Mapping[int, EpochKey]) -> None:
        self._holders = {team.positions.start: dict(team.holders) for team in teams}
        self._starts = {p: team.positions.start for team in teams for p in team.holders}
        self._voters = {
            start
            for start, holders in self._holders.items()
            if start in holders and has_newest_disk(holders[start], start, newest)
        }
        """The positions whose machines have their team's vote."""
        self._orders: dict[tuple[bool, str | None], list[tuple[int, int]]] = defaultdict(list)
        """Each team's machine count and negated first position, in ascending order.

        The key tells whether the team can give a vote or another machine, and has one of the
        team's failure domains, or None for all teams.
        """
        for start in self._holders:
            self._insert_entries(start)

    def _list_keys(self, start: int) -> list[tuple[bool, str | None]]:
        holders = self._holders[start]
        domains = {None, *(machine.failure_domain for machine in holders.values())}
        kinds = {position in self._voters for position in holders}
        return [(has_vote, domain) for has_vote in kinds for domain in domains]

    def _insert_entries(self, start: int) -> None:
        for key in self._list_keys(start):
            insort(self._orders[key], (len(self._holders[start]), -start))

    def _delete_entries(self, start: int) -> None:
        for order in map(self._orders.__getitem__, self._list_keys(start)):
            del order[bisect_left(order, (len(self._holders[start]), -start))]

    def get_holders(self, team: Team) -> Mapping[int, Candidate]:
        return self._holders[team.positions.start]

    def _iter_machines(
        self, receiver: Team, domain: str, *, has_vote: bool
    ) -> Iterator[tuple[int, Candidate]]:
        local = ((count, False, start) for count, start in self._orders[has_vote, domain])
        remote = ((count, True, start) for count, start in self._orders[has_vote, None])
        visited = {receiver.positions.start}
        for _, _, negated_start in heapq.merge(local, remote):
            if -negated_start not in visited:
                visited.add(-negated_start)
                holders = self._holders[-negated_start]
                positions = (p for p in sorted(holders)[::-1] if (p in self._voters) == has_vote)
                yield from ((position, holders[position]) for position in positions)

    def iter_donors(
        self, receiver: Team, domain: str, max_vote_count: int
    ) -> Iterator[tuple[int, Candidate]]:
        """Yield the other teams' machines, the most broken team's first and any vote last."""
        yield from self._iter_machines(receiver, domain, has_vote=False)
        voters = self._iter_machines(receiver, domain, has_vote=True)
        yield from islice(voters, max(0, max_vote_count))

    def remove_donor(self, position: int) -> None:
        self._delete_entries(start := self._starts[position])
        del self._holders[start][position]
        self._insert_entries(start)

    def remove_team(self, team: Team) -> None:
        self._delete_entries(team.positions.start)
