"""The choice of topology, lanes and block size. Every member derives the same choice."""

from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass
from enum import StrEnum
from functools import lru_cache
from typing import NamedTuple

from epochfence.collective.frames import MAX_PAYLOAD_BYTES, Kind
from epochfence.collective.plans import Source, Stage, build_grid_plan, split_rows
from epochfence.state.encodings import Dtype, Encoding

CACHE_LINE_BYTES = 64
MAX_SINGLE_LEVEL_GROUPS = 16
MAX_TWO_LANE_GROUPS = 32
MAX_THREE_LANE_GROUPS = 8
MIN_THREE_LANE_BYTES = 64 << 20
MAX_UNSLICED_BYTES = 32 << 10
MAX_BLOCK_BYTES = 8 << 20
MAX_CONCURRENT_BLOCKS = 4
"""The total over all lanes. With MAX_BLOCK_BYTES, this bounds the scratch memory."""


class Topology(StrEnum):
    DIRECT = "direct"
    TWO_LEVEL = "two_level"
    STAR = "star"
    TREE = "tree"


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
    frame_bytes: int = 1 << 20
    """The largest payload of a frame of results."""
    window_blocks: int | None = None
    """The blocks that a lane reduces concurrently."""
    is_paced: bool = True
    """Whether the flows on a saturated link get equal, small windows."""
    min_lane_bytes: int = 2 << 20
    """An operation uses at most one lane per this many bytes."""

    def __post_init__(self) -> None:
        if not 8 <= self.frame_bytes <= MAX_PAYLOAD_BYTES // 2:
            raise ValueError(f"frame_bytes {self.frame_bytes} must be from 8 bytes to 8 MiB")
        if min(self.get_window_blocks(1), self.min_lane_bytes, self.get_lane_count(1)) < 1:
            raise ValueError(f"the counts of {self} must be positive")

    def select_topology(self, group_count: int, byte_count: int) -> Topology:
        if self.topology is not None:
            return self.topology
        is_small = byte_count <= MAX_UNSLICED_BYTES
        if group_count <= MAX_SINGLE_LEVEL_GROUPS:
            return Topology.STAR if is_small else Topology.DIRECT
        return Topology.TREE if is_small else Topology.TWO_LEVEL

    def get_lane_count(self, group_count: int) -> int:
        """Return the number of lanes that have connections."""
        if self.lane_count:
            return self.lane_count
        return 1 + (group_count <= MAX_TWO_LANE_GROUPS) + (group_count <= MAX_THREE_LANE_GROUPS)

    def count_active_lanes(self, group_count: int, byte_count: int) -> int:
        lane_limit = self.get_lane_count(group_count)
        if not self.lane_count and byte_count < MIN_THREE_LANE_BYTES:
            lane_limit = min(lane_limit, 2)
        return max(1, min(lane_limit, byte_count // self.min_lane_bytes))

    def get_window_blocks(self, lane_count: int) -> int:
        if self.window_blocks is not None:
            return self.window_blocks
        return max(1, MAX_CONCURRENT_BLOCKS // lane_count)

    def get_block_bytes(self, topology: Topology, groups: Sequence[int]) -> int:
        level_count, is_sliced = _GRIDS[topology]
        slice_count = min(map(len, split_rows(groups, level_count))) if is_sliced else 1
        return min(MAX_BLOCK_BYTES, self.frame_bytes * slice_count)

    def find_neighbors(self, groups: tuple[int, ...], group: int) -> set[int]:
        """Return the groups that `group` exchanges frames with, for payloads of any size."""
        # The unsliced topologies use a subset of the connections of the sliced ones.
        topology = self.select_topology(len(groups), MAX_UNSLICED_BYTES + 1)
        stages = _build_stages(topology, groups, group, frozenset(groups), 1 << 32)
        return {item.peer for stage in stages for item in (*stage.sends, *stage.receives)}


class Region(NamedTuple):
    """An array in a block's scratch memory."""

    start: int
    stop: int
    dtype: Dtype


class Plan:
    """The stages of a topology, indexed for the receive path."""

    def __init__(self, stages: list[Stage], encoding: Encoding) -> None:
        self.stages, self.encoding = stages, encoding
        self.send_counts = Counter(send.peer for stage in stages for send in stage.sends)
        self.receive_counts = Counter(item.peer for stage in stages for item in stage.receives)
        dtypes = dict(
            zip(
                Source,
                (encoding.input_dtype, encoding.partial_dtype, encoding.output_dtype),
                strict=True,
            )
        )
        self.send_bytes: Counter[int] = Counter()
        for send in (send for stage in stages for send in stage.sends):
            self.send_bytes[send.peer] += len(send.span) * dtypes[send.source].itemsize
        self.stage_receive_counts = [len(stage.receives) for stage in stages]
        self.last_input_stage = max(
            (
                index
                for index, stage in enumerate(stages)
                if Source.INPUT in (stage.local_operand, *(send.source for send in stage.sends))
            ),
            default=None,
        )
        self.scratch_bytes = 0
        self.operands: list[list[Region]] = [[] for _ in stages]
        self.partial_sums: dict[int, Region] = {}
        """By stage."""
        self.receives: dict[tuple[int, int, int], tuple[int, range, Region | None]] = {}
        """Peer, kind and start, to stage index, elements and a contribution's destination."""
        for index, stage in enumerate(stages):
            for peer, kind, span, source in stage.receives:
                region = None
                if kind is Kind.CONTRIBUTION:
                    is_input = source is Source.INPUT
                    dtype = encoding.input_dtype if is_input else encoding.partial_dtype
                    self.operands[index].append(region := self._add_region(len(span), dtype))
                self.receives[peer, kind, span.start] = (index, span, region)
            if stage.sum_span and not stage.is_final_sum:
                region = self._add_region(len(stage.sum_span), encoding.partial_dtype)
                self.partial_sums[index] = region

    def _add_region(self, length: int, dtype: Dtype) -> Region:
        start = self.scratch_bytes + -self.scratch_bytes % CACHE_LINE_BYTES
        self.scratch_bytes = start + length * dtype.itemsize
        return Region(start, self.scratch_bytes, dtype)


def _build_stages(
    topology: Topology, groups: tuple[int, ...], group: int, contributors: Set[int], length: int
) -> list[Stage]:
    return build_grid_plan(groups, group, contributors, range(length), *_GRIDS[topology])


@lru_cache(maxsize=128)
def get_plan(
    topology: Topology,
    groups: tuple[int, ...],
    group: int,
    contributors: Set[int],
    length: int,
    encoding: Encoding,
) -> Plan:
    return Plan(_build_stages(topology, groups, group, contributors, length), encoding)
