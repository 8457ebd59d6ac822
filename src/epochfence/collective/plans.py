"""Plans: what one member receives, sums and sends to all-reduce one block of elements.

A plan is a list of stages. A stage runs once its frames have arrived and the previous stage has
run.
"""

from bisect import bisect_left
from collections.abc import Sequence, Set
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import pairwise
from typing import NamedTuple

from epochfence.collective.frames import Kind

MIN_ROW_FRACTION = 0.85
"""Of a full row. The shortest row sets the number of members that share a row's work."""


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
    """If set, `local_operand` and `receives` are summed, in this order."""
    local_operand: Source | None = None
    is_final_sum: bool = False
    """The sum covers all contributors, and is divided by their count."""
    sends: list[Hop] = field(default_factory=list)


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
    if min(map(len, rows)) >= MIN_ROW_FRACTION * -(-id_count // len(rows)):
        return rows
    return [groups[part.start : part.stop] for part in _split_by_root(len(groups), level_count)]


def _fill_vacant_columns(row: Sequence[int], numbers: range) -> list[int]:
    """Move the last groups of `row` to the indexes of its absent group `numbers`."""
    last_groups = reversed(row)
    return [number if number in row else next(last_groups) for number in numbers[: len(row)]]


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
    for remaining_levels in range(level_count, 0, -1):
        rows = split_rows(groups, remaining_levels)
        row = next(row for row in rows if group in row)
        column = row.index(group)
        # The last member of a longer row owns no slice.
        slices = split_range(span, min(map(len, rows)) if is_sliced else 1)
        # Each member starts with its successor, so that no member is everyone's first target.
        others = [index % len(row) for index in range(column + 1, column + len(row))]
        owners = [(row[i], slices[i]) for i in others if i < len(slices) and slices[i]]
        if local is not None:
            stages[-1].sends = [Hop(p, Kind.CONTRIBUTION, s, local) for p, s in owners]
        results = [Hop(peer, Kind.RESULT, part) for peer, part in owners]
        if column >= len(slices) or not slices[column]:
            gathers.append(([], results))
            break
        span = slices[column]
        gathers.append(([Hop(row[i], Kind.RESULT, span) for i in others], results))
        operands = [
            Hop(peer, Kind.CONTRIBUTION, span, Source.PARTIAL if peer in summers else Source.INPUT)
            for peer in map(row.__getitem__, others)
            if peer in contributors
        ]
        if operands or len(rows) == 1:
            stages.append(Stage(operands, span, local, is_final_sum=len(rows) == 1))
            local = Source.PARTIAL
        else:
            stages.append(Stage())
        if len(rows) == 1:
            break
        groups = [row[column] for row in rows]
        summers |= {row[column] for row in rows if contributors & (set(row) - {row[column]})}
        contributors = {row[column] for row in rows if not contributors.isdisjoint(row)}
    for sends, receives in reversed(gathers):
        stages[-1].sends += sends
        stages.append(Stage(receives))
    return stages


def build_ring_plan(
    groups: Sequence[int], group: int, contributors: Set[int], span: range
) -> list[Stage]:
    """Slice i is summed along the ring from member i + 1 to member i, then passed around."""
    count, index = len(groups), groups.index(group)
    previous, following = groups[index - 1], groups[(index + 1) % count]
    slices = split_range(span, count)
    local = Source.INPUT if group in contributors else None
    stages = []
    operand_count = 0
    for hop in range(count):
        operand_count += hop > 0 and groups[index - hop] in contributors
        has_partial_sum = operand_count > 0
        is_input = operand_count == 1 and previous in contributors
        received = Source.INPUT if is_input else Source.PARTIAL
        part, is_final = slices[index - hop - 1], hop == count - 1
        if not part or not (has_partial_sum or local):
            continue
        stage, source = Stage(), Source.INPUT
        if has_partial_sum or is_final:
            operands = [Hop(previous, Kind.CONTRIBUTION, part, received)] if has_partial_sum else []
            stage = Stage(operands, part, local, is_final)
            source = Source.OUTPUT if is_final else Source.PARTIAL
        if count > 1:
            kind = Kind.RESULT if is_final else Kind.CONTRIBUTION
            stage.sends = [Hop(following, kind, part, source)]
        stages.append(stage)
    for hop in range(1, count):
        if part := slices[index - hop]:
            sends = [Hop(following, Kind.RESULT, part)] if hop < count - 1 else []
            stages.append(Stage([Hop(previous, Kind.RESULT, part)], sends=sends))
    return stages
