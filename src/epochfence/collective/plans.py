"""Plans: what one member receives, sums and sends to all-reduce one block of elements.

A plan is a list of stages. A stage runs once its frames have arrived and the previous stage has
run.
"""

import math
from bisect import bisect_left
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import chain, cycle, islice, pairwise
from typing import NamedTuple

from epochfence.collective.frames import Kind

MIN_ROW_FRACTION = 0.85
"""Of a full row. The shortest row sets the number of members that share a row's work."""
MAX_UNALIGNED_ROW_LENGTH = 10
"""Rows up to this length give each member a slice, even if their lengths differ. That costs more
frames and connections, but one member without a slice would add over 5% to the others' bytes."""

GroupSet = frozenset[int]


class Source(Enum):
    INPUT = auto()
    PARTIAL = auto()
    """The sum of the sender's row."""
    OUTPUT = auto()


class Hop(NamedTuple):
    peer: int
    kind: Kind
    span: range
    source: Source = Source.OUTPUT


class Row(NamedTuple):
    members: Sequence[int]
    slices: Sequence[tuple[int, ...]]
    """A span is split into equal slices, and each of them among its owners."""


@dataclass(slots=True)
class Stage:
    receives: list[Hop] = field(default_factory=list)
    sum_span: range | None = None
    """If set, `receives` are summed in order, with `local_operand` inserted at `local_index`."""
    local_operand: Source | None = None
    is_final_sum: bool = False
    """The sum covers all contributors, and is divided by their count."""
    sends: list[Hop] = field(default_factory=list)
    local_index: int = 0


def split_range(whole: range, part_count: int) -> list[range]:
    bounds = (whole.start + len(whole) * index // part_count for index in range(part_count + 1))
    return [range(start, stop) for start, stop in pairwise(bounds)]


def _split_by_root(count: int, level_count: int) -> list[range]:
    row_count = count // max(2, round(count ** (1 / level_count)))
    return split_range(range(count), max(1, row_count))


def split_rows(groups: Sequence[int], level_count: int) -> list[Sequence[int]]:
    """Split sorted `groups` into rows whose length is about the `level_count`-th root of the count.

    Rows are ranges of group numbers while those are balanced, so that an absent group moves one
    other group to a new column, and all other connections stay in use.
    """
    id_count = groups[-1] + 1
    rows: list[Sequence[int]] = [
        _fill_vacant_columns(
            groups[bisect_left(groups, part.start) : bisect_left(groups, part.stop)], part
        )
        for part in _split_by_root(id_count, level_count)
    ]
    full_length = -(-id_count // len(rows))
    min_fraction = MIN_ROW_FRACTION if full_length > MAX_UNALIGNED_ROW_LENGTH else 0.6
    if min(map(len, rows)) >= min_fraction * full_length:
        return rows
    return [groups[part.start : part.stop] for part in _split_by_root(len(groups), level_count)]


def _fill_vacant_columns(row: Sequence[int], numbers: range) -> list[int]:
    """Move the last groups of `row` to the indexes of its absent group `numbers`."""
    last_groups = reversed(row)
    return [number if number in row else next(last_groups) for number in numbers[: len(row)]]


def _list_possible_owners(members: Sequence[int], slow_groups: GroupSet) -> list[int]:
    """The last members replace the slow ones, so that the others keep their columns."""
    fast = [group for group in members if group not in slow_groups] or list(members)
    last_groups = reversed(fast)
    return [group if group in fast else next(last_groups) for group in members[: len(fast)]]


def build_rows(
    groups: Sequence[int], level_count: int, is_sliced: bool, slow_groups: GroupSet = frozenset()
) -> list[Row]:
    """Without `is_sliced`, the first member of a row sums the whole span, which makes a tree.

    `slow_groups` own no slice, unless their row has no other member. They stay in their rows, so
    that the order of every sum is the same with and without them.
    """
    rows = split_rows(groups, level_count)
    owners = [_list_possible_owners(row, slow_groups) for row in rows]
    lengths = list(map(len, owners))
    if not (is_sliced and max(map(len, rows)) <= MAX_UNALIGNED_ROW_LENGTH):
        lengths = [min(lengths) if is_sliced else 1] * len(rows)
    return [
        Row(row, [(owner,) for owner in row_owners[:length]])
        for row, row_owners, length in zip(rows, owners, lengths, strict=True)
    ]


def build_site_rows(sites: Sequence[Sequence[int]], is_sliced: bool) -> list[Row]:
    """Only the columns cross between sites, and each carries a part of the sites' sums."""
    return [Row(site, [(owner,) for owner in (site if is_sliced else site[:1])]) for site in sites]


def inherit_rows(
    rows: list[Row], groups: Set[int], variant: int, slow_groups: GroupSet = frozenset()
) -> list[Row]:
    """Give the slices of the absent groups to the other `groups` of their rows, who keep their own.

    A single row splits each such slice. Of several rows, one member per `variant` takes it whole,
    since every part would be split again within its column. A new group owns nothing.
    """
    remaining = []
    for row in rows:
        members, slices = [group for group in row.members if group in groups], []
        possible_owners = _list_possible_owners(members, slow_groups)
        substitutes = islice(cycle(possible_owners), variant, None)
        for owners in row.slices if members else ():
            is_split = len(rows) == 1 and len(row.slices) > 1
            if owners[0] not in groups:
                owners = tuple(possible_owners) if is_split else (next(substitutes),)
            slices.append(owners)
        remaining += [Row(members, slices)] if members else []
    added = sorted(groups - {group for row in rows for group in row.members})
    return [
        Row([*row.members, *added[index :: len(remaining)]], row.slices)
        for index, row in enumerate(remaining)
    ]


def _split_slices(row: Row, span: range) -> list[tuple[int, range]]:
    """Return each owner with its part of `span`."""
    slices = zip(row.slices, split_range(span, len(row.slices)), strict=True)
    pairs = (zip(owners, split_range(part, len(owners)), strict=True) for owners, part in slices)
    return [(owner, part) for owner, part in chain.from_iterable(pairs) if part]


def _split_columns(rows: list[Row], span: range, group: int) -> list[tuple[list[int], range]]:
    """Return the parts of `group`'s slices of `span` that have one owner per row, with those."""
    counts = [len(row.slices) for row in rows]
    unit_count = math.lcm(*counts)
    bounds = {i * unit_count // count for count in set(counts) for i in range(count + 1)}
    columns = []
    for start, stop in pairwise(sorted(bounds)):
        owners = [row.slices[start * len(row.slices) // unit_count][0] for row in rows]
        part = span[len(span) * start // unit_count : len(span) * stop // unit_count]
        if part and group in owners:
            columns.append((owners, part))
    return columns


class _Exchange:
    """One member's part in the all-reduce of `span` within a row or a column."""

    def __init__(self, row: Row, group: int, sources: Mapping[int, Source], span: range) -> None:
        """`sources` has the operand of each member that has one, in the order of their sum."""
        # Each member starts with its successor, so that no member is everyone's first target.
        column = row.members.index(group)
        self._others = [*row.members[column + 1 :], *row.members[:column]]
        order = {peer: index for index, peer in enumerate(self._others)}
        parts = _split_slices(row, span)
        self.owned = [part for owner, part in parts if owner == group]
        foreign = sorted(((o, part) for o, part in parts if o != group), key=lambda p: order[p[0]])
        self._group, self._sources = group, sources
        self.scatter = [
            Hop(owner, Kind.CONTRIBUTION, part, sources[group])
            for owner, part in (foreign if group in sources else ())
        ]
        self.results = [Hop(owner, Kind.RESULT, part) for owner, part in foreign]

    def list_gather_sends(self, span: range) -> list[Hop]:
        return [Hop(peer, Kind.RESULT, span) for peer in self._others]

    def create_sum(self, span: range, *, is_final: bool) -> Stage:
        # One order makes a mean independent of its slice, as tied weights require.
        operands = [
            Hop(peer, Kind.CONTRIBUTION, span, self._sources[peer])
            for peer in self._sources
            if peer != self._group
        ]
        if not (operands or is_final):
            return Stage()
        sends = self.list_gather_sends(span) if is_final else []
        local_index = [*self._sources, self._group].index(self._group)
        return Stage(operands, span, self._sources.get(self._group), is_final, sends, local_index)


def _find_column_sources(
    rows: list[Row], owners: list[int], contributors: Set[int]
) -> dict[int, Source]:
    """The only contributor of its row sends its input unchanged."""
    by_row = (contributors & set(row.members) for row in rows)
    return {
        owner: Source.PARTIAL if peers - {owner} else Source.INPUT
        for owner, peers in zip(owners, by_row, strict=True)
        if peers
    }


def build_stages(
    rows: list[Row], group: int, contributors: Set[int], span: range, is_sliced: bool
) -> list[Stage]:
    """Reduce-scatter within the row, all-reduce within the columns, then gather within the row."""
    row = next(row for row in rows if group in row.members)
    sources = {member: Source.INPUT for member in sorted(row.members) if member in contributors}
    exchange = _Exchange(row, group, sources, span)
    row_sums = [exchange.create_sum(part, is_final=len(rows) == 1) for part in exchange.owned]
    stages = [Stage(sends=exchange.scatter), *row_sums]
    if len(rows) > 1:
        forwarding = Stage()
        for owners, part in _split_columns(rows, span, group):
            column = Row(owners, [(owner,) for owner in (owners if is_sliced else owners[:1])])
            inner = _Exchange(column, group, _find_column_sources(rows, owners, contributors), part)
            index = next(i for i, owned in enumerate(exchange.owned) if part.start in owned)
            row_sums[index].sends += inner.scatter
            stages += [inner.create_sum(owned, is_final=True) for owned in inner.owned]
            forwarding.receives += inner.results
        forwarding.sends = [h for part in exchange.owned for h in exchange.list_gather_sends(part)]
        stages.append(forwarding)
    return [*stages, Stage(exchange.results)]


def build_grid_plan(
    groups: Sequence[int],
    group: int,
    contributors: Set[int],
    span: range,
    level_count: int,
    is_sliced: bool,
) -> list[Stage]:
    rows = build_rows(groups, level_count, is_sliced)
    return build_stages(rows, group, contributors, span, is_sliced)
