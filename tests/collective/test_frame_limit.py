"""No frame of a large operation exceeds the limit, whatever its encoding. The arrays are views."""

from contextlib import closing

import numpy as np
import pytest

from epochfence.collective import Collective
from epochfence.collective.frames import MAX_PAYLOAD_BYTES
from epochfence.collective.reduction import Segment
from epochfence.state.bins import BINNED_ENCODINGS


@pytest.mark.parametrize("encoding", BINNED_ENCODINGS.values(), ids=lambda e: str(e.value_dtype))
@pytest.mark.parametrize("output_mib", [504, 512, 1 << 13])
@pytest.mark.parametrize(
    ("group_count", "slice_groups", "sites", "slow_groups"),
    [
        (2, (), (), ()),
        (8, (), (), (1, 2)),
        (3, (0, 1, 2, 3), (), ()),
        (19, tuple(range(20)), (), ()),
        (4, (), ((0,), (1, 2, 3)), ()),
    ],
)
def test_every_frame_of_a_reproducible_job_fits(
    encoding, output_mib, group_count, slice_groups, sites, slow_groups
):
    length = (output_mib << 20) // encoding.output_dtype.itemsize
    dtypes = encoding.input_dtype, encoding.output_dtype
    segment = Segment(encoding, *(np.broadcast_to(np.zeros(1, each), length) for each in dtypes))
    groups = tuple(range(group_count))
    with closing(collective := Collective(0, "token")):
        collective._groups, collective._sites = groups, sites
        topology = collective._tuning.select_topology(group_count, segment.output_bytes)
        blocks = collective._split_blocks(
            topology, 1, [segment], frozenset(groups), slice_groups, frozenset(slow_groups)
        )
    assert sum(block.length for block in blocks) == length
    for plan in {block.plan for block in blocks}:
        for hop in (hop for stage in plan.stages for hop in (*stage.sends, *stage.receives)):
            assert len(hop.span) * plan.dtypes[hop.source].itemsize <= MAX_PAYLOAD_BYTES
