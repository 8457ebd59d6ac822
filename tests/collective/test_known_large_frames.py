"""The known issue of a repair that discards most of a gather, whose frames are all in flight."""

from contextlib import closing

import numpy as np
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.collective import Collective, Topology
from epochfence.collective.reduction import Segment
from epochfence.state.encodings import FLOAT64_ENCODING

LENGTH, GROUPS, LANE_COUNT = 1_752_000, tuple(range(10)), 2


@parametrize_trigger("tensor_count", 24, 1, "a repair discards the partly received frames")
def test_frames_in_flight_are_a_small_part_of_the_all_reduce(tensor_count):
    """The gather is half of the all-reduce, and each lane has one block's results in flight."""
    values, tensor_length = np.broadcast_to(np.zeros(1), LENGTH), LENGTH // tensor_count
    tensor_ends = range(tensor_length, LENGTH + 1, tensor_length)
    segments = [Segment(FLOAT64_ENCODING, values, values, tensor_ends)]
    with closing(collective := Collective(0, "token")):
        collective._groups = GROUPS
        arguments = (Topology.DIRECT, LANE_COUNT, segments, frozenset(GROUPS), ())
        blocks = collective._split_blocks(*arguments)
    fraction = LANE_COUNT * max(block.length for block in blocks) / (2 * LENGTH)
    check_promise(fraction <= 0.15, fraction)
