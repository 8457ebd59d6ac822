"""Failure domains, and a stripe order in which the copies of a chunk are in different ones.

A domain is a path from the widest level to the narrowest, such as `site/rack`.
"""

import re
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import STRIPE_COPY_COUNT, order_holders

MAX_LEVEL_COUNT = 4
MAX_NAME_LENGTH = 63
MAX_SITE_COUNT = 16
MAX_SITE_GROUPS = 128
"""A group connects to all groups of its site, and to some of every other site."""
MAX_SWAP_ATTEMPTS = 2048
LOSS_COST = 1000
"""All copies in one domain outweigh any number of nearby pairs in one."""

Sites = tuple[tuple[int, ...], ...]
_Locations = tuple[tuple[int, tuple[str, ...]], ...]


def parse_failure_domain(text: str) -> str:
    name = rf"[\w.:-]{{1,{MAX_NAME_LENGTH}}}"
    if not re.fullmatch(rf"{name}(/{name}){{0,{MAX_LEVEL_COUNT - 1}}}", text):
        raise ConfigurationError(
            f"failure domain {text!r} is not a path such as site/rack, of at most "
            f"{MAX_LEVEL_COUNT} names with up to {MAX_NAME_LENGTH} letters, digits or `_.:-`"
        )
    return text


def index_domains(domains: Mapping[int, Sequence[str]]) -> dict[str, tuple[int, ...]]:
    """Return the groups by the domain of their rank 0, without those that have declared none."""
    index: dict[str, list[int]] = {}
    for group, by_rank in sorted(domains.items()):
        if by_rank and by_rank[0]:
            index.setdefault(by_rank[0], []).append(group)
    return {domain: tuple(groups) for domain, groups in sorted(index.items())}


def list_sites(groups: Iterable[int], index: Mapping[str, Sequence[int]]) -> Sites:
    """Return the groups of each widest domain, or () if the all-reduce should ignore those."""
    if not index:
        return ()
    names = {group: path.partition("/")[0] for path, each in index.items() for group in each}
    by_site: dict[str, list[int]] = {}
    for group in sorted(groups):
        by_site.setdefault(names.get(group, ""), []).append(group)
    sites = tuple(tuple(members) for _, members in sorted(by_site.items()))
    return (
        sites
        if 1 < len(sites) <= MAX_SITE_COUNT and 1 < max(map(len, sites)) <= MAX_SITE_GROUPS
        else ()
    )


def _list_prefixes(path: str) -> list[str]:
    names = path.split("/")
    return ["/".join(names[: level + 1]) for level in range(MAX_LEVEL_COUNT + 1)]


class _Order:
    """A cyclic stripe order. A column is one level of the domains of one rank."""

    def __init__(self, groups: Sequence[int], paths: Mapping[int, Sequence[str]]) -> None:
        self.groups = list(groups)
        rows = ([p for path in paths[group] for p in _list_prefixes(path)] for group in groups)
        columns = dict.fromkeys(zip(*rows, strict=False))
        self.columns = [list(column) for column in columns if len(set(column)) > 1]

    def get_window(self, column: list[str], start: int) -> set[str]:
        return {column[(start + offset) % len(column)] for offset in range(STRIPE_COPY_COUNT)}

    def measure_cost(self, starts: Iterable[int]) -> int:
        counts = (len(self.get_window(c, start)) for start in starts for c in self.columns)
        return sum(LOSS_COST if count == 1 else STRIPE_COPY_COUNT - count for count in counts)

    def _swap(self, first: int, second: int) -> None:
        for values in (self.groups, *self.columns):
            values[first], values[second] = values[second], values[first]

    def try_swap(self, first: int, second: int) -> None:
        offsets = range(STRIPE_COPY_COUNT)
        starts = {(index - o) % len(self.groups) for index in (first, second) for o in offsets}
        cost = self.measure_cost(starts)
        self._swap(first, second)
        if self.measure_cost(starts) >= cost:
            self._swap(first, second)


@lru_cache(maxsize=8)
def _order_locations(locations: _Locations) -> tuple[int, ...]:
    paths = dict(locations)
    ids = sorted(paths, key=lambda group: (paths[group][0].split("/"), group))
    order = _Order([ids[index] for index in order_holders(range(len(ids)))], paths)
    # That order separates the domains of rank 0. Exchanges then separate those of other ranks.
    count, attempt_count = len(ids), 0
    for min_cost in (LOSS_COST, 1, LOSS_COST):
        for start in range(count if count > STRIPE_COPY_COUNT else 0):
            for distance in range(1, min(count, 64)):
                if attempt_count >= MAX_SWAP_ATTEMPTS or order.measure_cost([start]) < min_cost:
                    break
                attempt_count += 1
                for offset in range(STRIPE_COPY_COUNT):
                    order.try_swap((start + offset) % count, (start + offset + distance) % count)
    return tuple(order.groups)


def order_by_domain(paths: Mapping[int, Sequence[str]]) -> tuple[int, ...]:
    """Return the groups in stripe order. `paths` has each rank's domain, followed by its host."""
    return _order_locations(tuple((group, tuple(paths[group])) for group in sorted(paths)))


def has_shared_domain(holders: Sequence[int], paths: Mapping[int, Sequence[str]]) -> bool:
    """Return whether, for some rank, a domain or host has several of `holders` but not all."""
    return any(len(set(column)) < len(column) for column in _Order(holders, paths).columns)


def find_critical_domain(
    holders: Sequence[int], domains: Mapping[int, Sequence[str]]
) -> str | None:
    """Return a domain that has all copies of some chunk, although the job has another one."""
    order = _Order(holders, domains)
    windows = (order.get_window(c, start) for c in order.columns for start in range(len(holders)))
    return min(filter(None, (min(each) for each in windows if len(each) == 1)), default=None)
