"""Plans: what one member receives, sums and sends to all-reduce one block of elements.

A plan is a list of stages. A stage runs once its frames have arrived and the previous stage has
run.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence, Set
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import pairwise
from typing import NamedTuple

from epochfence.collective.frames import Kind

MIN_ROW_FRACTION = 0.85
"""Of a full row. The shortest row sets the number of members that share a row's work."""
MAX_UNALIGNED_ROW_LENGTH = 10
"""Rows up to this length give each member a slice, even if their lengths differ. That costs more
frames and connections, but one member without a slice would add over 5% to the others' bytes."""


class Source(Enum):
    INPUT = auto()
    PARTIAL = auto()
    """The sender's latest partial sum."""
    OUTPUT = auto()


class Hop(NamedTuple):
    peer: int
    kind: Kind
    span: range
    source: Source = Source.OUTPUT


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


def _count_slices(rows: list[Sequence[int]], level_count: int, is_sliced: bool) -> list[int]:
    """Return the number of each row's first members that own a slice."""
    lengths = list(map(len, rows))
    if is_sliced and level_count == 2 and max(lengths) <= MAX_UNALIGNED_ROW_LENGTH:
        return lengths
    return [min(lengths) if is_sliced else 1] * len(rows)


def _split_columns(
    rows: list[Sequence[int]], slice_counts: list[int], span: range, group: int
) -> list[tuple[Sequence[int], range]]:
    """Return the parts of `group`'s slice of `span` that have one owner per row, with those."""
    unit_count = math.lcm(*slice_counts)
    bounds = {i * unit_count // count for count in set(slice_counts) for i in range(count + 1)}
    columns: list[tuple[Sequence[int], range]] = []
    for start, stop in pairwise(sorted(bounds)):
        owners = [row[start * n // unit_count] for row, n in zip(rows, slice_counts, strict=True)]
        part = span[len(span) * start // unit_count : len(span) * stop // unit_count]
        if part and group in owners:
            columns.append((owners, part))
    return columns


def build_grid_plan(
    groups: Sequence[int],
    group: int,
    contributors: Set[int],
    span: range,
    level_count: int,
    is_sliced: bool,
) -> list[Stage]:
    """Reduce-scatter within rows, recurse into the columns, then gather in reverse order.

    Without `is_sliced`, the first member of a row sums the whole span, which makes a tree.
    """
    stages = [Stage()]
    gathers: list[tuple[list[Hop], list[Hop]]] = []
    local = Source.INPUT if group in contributors else None
    summers: set[int] = set()
    columns = [(groups, span)]  # Only the last level can have several.
    for remaining_levels in range(level_count, 0, -1):
        scatter, operand, parts, columns = stages[-1], local, columns, []
        gathers.append(([], []))
        for members, part in parts:
            rows = split_rows(members, remaining_levels)
            slice_counts = _count_slices(rows, remaining_levels, is_sliced)
            row = next(row for row in rows if group in row)
            column = row.index(group)
            slices = split_range(part, slice_counts[rows.index(row)])
            # Each member starts with its successor, so that no member is everyone's first target.
            others = [index % len(row) for index in range(column + 1, column + len(row))]
            owners = [(row[i], slices[i]) for i in others if i < len(slices) and slices[i]]
            if operand is not None:
                scatter.sends += [Hop(p, Kind.CONTRIBUTION, s, operand) for p, s in owners]
            gathers[-1][1].extend(Hop(p, Kind.RESULT, s) for p, s in owners)
            if column >= len(slices) or not (owned := slices[column]):
                continue
            gathers[-1][0].extend(Hop(row[i], Kind.RESULT, owned) for i in others)
            # Ascending order makes a mean independent of its slice, as tied weights require.
            operands = [
                Hop(p, Kind.CONTRIBUTION, owned, Source.PARTIAL if p in summers else Source.INPUT)
                for p in sorted(map(row.__getitem__, others))
                if p in contributors
            ]
            if operands or len(rows) == 1:
                stages.append(Stage(operands, owned, operand, is_final_sum=len(rows) == 1))
                stages[-1].local_index = sum(hop.peer < group for hop in operands)
                local = Source.PARTIAL
            else:
                stages.append(Stage())
            if len(rows) > 1:
                columns = _split_columns(rows, slice_counts, part, group)
                row_contributors = {
                    owner: contributors & set(row)
                    for column_members, _ in columns
                    for owner, row in zip(column_members, rows, strict=True)
                }
                summers |= {owner for owner, peers in row_contributors.items() if peers - {owner}}
                contributors = {owner for owner, peers in row_contributors.items() if peers}
        if not columns:
            break
    for sends, receives in reversed(gathers):
        stages[-1].sends += sends
        stages.append(Stage(receives))
    return stages
