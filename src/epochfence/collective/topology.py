"""The choice of topology, lanes and block size. Every member derives the same choice."""

from collections import Counter
from collections.abc import Set
from dataclasses import dataclass
from enum import StrEnum
from functools import lru_cache

from epochfence.collective.frames import MAX_PAYLOAD_BYTES, Kind
from epochfence.collective.plans import (
    GroupSet,
    Hop,
    Row,
    Source,
    Stage,
    build_rows,
    build_site_rows,
    build_stages,
    inherit_rows,
    split_rows,
)
from epochfence.protocol.failure_domains import Sites
from epochfence.protocol.records import MIN_RESUMABLE_BYTES
from epochfence.state.encodings import Encoding

CACHE_LINE_BYTES = 64
MAX_SINGLE_LEVEL_GROUPS = 16
MAX_TWO_LANE_GROUPS = 32
MAX_THREE_LANE_GROUPS = 8
MIN_THREE_LANE_BYTES = 64 << 20
FURTHER_LANE_BYTES = 64 << 20
"""A large operation has a lane for this many bytes, so that its rate grows with the cores."""
MAX_LANE_COUNT, MAX_LANE_COUNT_OF_MANY_GROUPS, MAX_FEW_GROUPS = 8, 4, 64
"""With these, a member has about 120 connections at 16, 64 and 256 groups."""
MAX_UNSLICED_BYTES = 32 << 10
FRAME_BYTES, BLOCK_BYTES = 1 << 20, 8 << 20
"""These are the limits for an operation of ordinary size."""
LARGE_BLOCK_COUNT = 64
"""A larger operation has this many blocks, since each frame costs time under the GIL."""
MAX_FRAME_BYTES = 4 << 20
MIN_PIPELINED_FRAME_BYTES = 64 << 10
"""With slow groups, their links are idle for the first and the last block, so blocks are small."""
MAX_CONCURRENT_BLOCKS = 4
"""The blocks whose inputs are hashed and queued ahead of the links, over all lanes."""


class Topology(StrEnum):
    DIRECT = "direct"
    TWO_LEVEL = "two_level"
    STAR = "star"
    TREE = "tree"

    @property
    def level_count(self) -> int:
        return _GRIDS[self][0]

    @property
    def is_sliced(self) -> bool:
        return _GRIDS[self][1]


# The level count and whether the span is sliced.
_GRIDS = {
    Topology.DIRECT: (1, True),
    Topology.TWO_LEVEL: (2, True),
    Topology.STAR: (1, False),
    Topology.TREE: (2, False),
}


@dataclass(frozen=True)
class Tuning:
    """Overrides for benchmarks and tests. All members must use equal values."""

    topology: Topology | None = None
    lane_count: int | None = None
    frame_bytes: int | None = None
    """The largest payload of a frame of results."""
    window_blocks: int | None = None
    """The blocks whose inputs a lane hashes and queues ahead of the links."""
    is_paced: bool = True
    """Whether the flows on a saturated link get equal, small windows."""
    min_lane_bytes: int = 2 << 20
    """An operation uses at most one lane per this many bytes."""
    min_resumable_bytes: int = MIN_RESUMABLE_BYTES
    """From this size on, an operation may start without outputs, and reuses earlier operands."""
    min_balanced_bytes: int = MIN_RESUMABLE_BYTES
    """From this size on, a resumable operation gives no slice to the groups with slow links."""

    def __post_init__(self) -> None:
        if self.frame_bytes is not None and not 8 <= self.frame_bytes <= MAX_PAYLOAD_BYTES // 2:
            raise ValueError(f"frame_bytes {self.frame_bytes} must be from 8 bytes to 8 MiB")
        if min(self.get_window_blocks(1), self.min_lane_bytes, *self.get_lane_limits(1)) < 1:
            raise ValueError(f"the counts of {self} must be positive")

    def select_topology(self, group_count: int, byte_count: int) -> Topology:
        if self.topology is not None:
            return self.topology
        is_small = byte_count <= MAX_UNSLICED_BYTES
        if group_count <= MAX_SINGLE_LEVEL_GROUPS:
            return Topology.STAR if is_small else Topology.DIRECT
        return Topology.TREE if is_small else Topology.TWO_LEVEL

    def get_lane_limits(self, group_count: int) -> tuple[int, int]:
        """Return the number of lanes that always have connections, and the largest number."""
        if self.lane_count:
            return self.lane_count, self.lane_count
        return (
            1 + (group_count <= MAX_TWO_LANE_GROUPS) + (group_count <= MAX_THREE_LANE_GROUPS),
            MAX_LANE_COUNT if group_count <= MAX_FEW_GROUPS else MAX_LANE_COUNT_OF_MANY_GROUPS,
        )

    def count_active_lanes(self, group_count: int, byte_count: int) -> int:
        lane_limit, max_count = self.get_lane_limits(group_count)
        if not self.lane_count and byte_count < MIN_THREE_LANE_BYTES:
            lane_limit = min(lane_limit, 2)
        lane_limit = max(lane_limit, min(max_count, byte_count // FURTHER_LANE_BYTES))
        return max(1, min(lane_limit, byte_count // self.min_lane_bytes))

    def get_window_blocks(self, lane_count: int) -> int:
        if self.window_blocks is not None:
            return self.window_blocks
        return max(2, MAX_CONCURRENT_BLOCKS // lane_count)

    def get_block_bytes(
        self,
        topology: Topology,
        groups: tuple[int, ...],
        byte_count: int,
        sites: Sites = (),
        slow_groups: GroupSet = frozenset(),
    ) -> int:
        slice_count = count_slices(topology, groups, sites, slow_groups)
        if self.frame_bytes:
            return self.frame_bytes * slice_count
        large_bytes = min(byte_count // LARGE_BLOCK_COUNT, MAX_FRAME_BYTES * slice_count)
        frame_bytes = MIN_PIPELINED_FRAME_BYTES if slow_groups else FRAME_BYTES
        return max(large_bytes, min(BLOCK_BYTES, frame_bytes * slice_count))

    def find_neighbors(
        self,
        groups: tuple[int, ...],
        group: int,
        slice_groups: tuple[int, ...] = (),
        sites: Sites = (),
        slow_groups: GroupSet = frozenset(),
    ) -> GroupSet:
        """Return the groups that `group` exchanges frames with, for payloads of any size."""
        # The unsliced topologies use a subset of the connections of the sliced ones.
        topology = self.select_topology(len(slice_groups or groups), MAX_UNSLICED_BYTES + 1)
        return _find_neighbors(topology, groups, group, slice_groups, sites, slow_groups)


class Plan:
    """The stages of a topology, indexed for the receive path."""

    def __init__(self, stages: list[Stage], encoding: Encoding) -> None:
        self.stages, self.encoding = stages, encoding
        self.send_counts = Counter(send.peer for stage in stages for send in stage.sends)
        self.receive_counts = Counter(item.peer for stage in stages for item in stage.receives)
        dtypes = (encoding.input_dtype, encoding.partial_dtype, encoding.output_dtype)
        self.dtypes = dict(zip(Source, dtypes, strict=True))
        self.send_bytes: Counter[int] = Counter()
        for send in (send for stage in stages for send in stage.sends):
            self.send_bytes[send.peer] += len(send.span) * self.dtypes[send.source].itemsize
        self.input_bytes: Counter[int] = Counter()
        for send in stages[0].sends:
            self.input_bytes[send.peer] += len(send.span) * encoding.input_dtype.itemsize
        self.stage_receive_counts = [len(stage.receives) for stage in stages]
        self.final_sum_count = sum(stage.is_final_sum for stage in stages)
        self.has_columns = any(h.kind is Kind.RESULT for s in stages[:-1] for h in s.receives)
        """The member forwards the results of other rows."""
        self.last_input_stage = max(
            (
                index
                for index, stage in enumerate(stages)
                if Source.INPUT in (stage.local_operand, *(send.source for send in stage.sends))
            ),
            default=None,
        )
        self.receives: dict[tuple[int, int, int], tuple[int, Hop]] = {
            (hop.peer, hop.kind, hop.span.start): (index, hop)
            for index, stage in enumerate(stages)
            for hop in stage.receives
        }
        """Each received frame with the index of its stage, by peer, kind and start."""
        regions = [
            (h.span, h.source) for _, h in self.receives.values() if h.kind is Kind.CONTRIBUTION
        ]
        regions += [
            (s.sum_span, Source.PARTIAL) for s in stages if s.sum_span and not s.is_final_sum
        ]
        self.scratch_bytes = sum(
            len(span) * self.dtypes[source].itemsize + CACHE_LINE_BYTES for span, source in regions
        )


@lru_cache(maxsize=16)
def count_variants(
    topology: Topology,
    groups: tuple[int, ...],
    slice_groups: tuple[int, ...],
    slow_groups: GroupSet = frozenset(),
) -> int:
    """Return the number of ways in which blocks assign the slices of the absent `slice_groups`."""
    rows = split_rows(slice_groups, topology.level_count) if slice_groups else []
    present = ((set(groups).intersection(row), len(row)) for row in rows if len(rows) > 1)
    return max([1, *(len(row - slow_groups or row) for row, count in present if len(row) < count)])


@lru_cache(maxsize=16)
def _build_rows(
    topology: Topology, groups: tuple[int, ...], sites: Sites, slow_groups: GroupSet
) -> list[Row]:
    if sites:
        return build_site_rows(sites, topology.is_sliced)
    return build_rows(groups, topology.level_count, topology.is_sliced, slow_groups)


def count_slices(
    topology: Topology, groups: tuple[int, ...], sites: Sites, slow_groups: GroupSet
) -> int:
    """Return the number of slices of a block in the row that has the largest ones."""
    return min(len(row.slices) for row in _build_rows(topology, groups, sites, slow_groups))


def _build_stages(
    topology: Topology,
    groups: tuple[int, ...],
    group: int,
    contributors: Set[int],
    length: int,
    slice_groups: tuple[int, ...],
    variant: int,
    sites: Sites,
    slow_groups: GroupSet,
) -> list[Stage]:
    rows = _build_rows(topology, slice_groups or groups, sites, slow_groups)
    if slice_groups and not sites:
        rows = inherit_rows(rows, set(groups), variant, slow_groups)
    return build_stages(rows, group, contributors, range(length), topology.is_sliced)


@lru_cache(maxsize=16)
def _find_neighbors(
    topology: Topology,
    groups: tuple[int, ...],
    group: int,
    slice_groups: tuple[int, ...],
    sites: Sites,
    slow_groups: GroupSet,
) -> GroupSet:
    shape = (topology, groups, group, frozenset(groups), 1 << 32, slice_groups)
    return frozenset(
        hop.peer
        for variant in range(count_variants(topology, groups, slice_groups, slow_groups))
        for stage in _build_stages(*shape, variant, sites, slow_groups)
        for hop in (*stage.sends, *stage.receives)
    )


@lru_cache(maxsize=128)
def get_plan(
    topology: Topology,
    groups: tuple[int, ...],
    group: int,
    contributors: Set[int],
    length: int,
    encoding: Encoding,
    slice_groups: tuple[int, ...] = (),
    variant: int = 0,
    sites: Sites = (),
    slow_groups: GroupSet = frozenset(),
) -> Plan:
    """With `slice_groups`, each group owns the slice that it had there."""
    stages = _build_stages(
        topology, groups, group, contributors, length, slice_groups, variant, sites, slow_groups
    )
    return Plan(stages, encoding)
