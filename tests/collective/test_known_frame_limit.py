"""The known issue of a reproducible job whose frames no receiver accepts."""

from contextlib import closing

import ml_dtypes
import numpy as np
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.collective import Collective
from epochfence.collective.frames import MAX_PAYLOAD_BYTES
from epochfence.collective.reduction import Segment
from epochfence.state import bins


@parametrize_trigger("row_count", 4032, 4096, "only a frame's output bytes are limited")
def test_contribution_of_bfloat16_gradients_fits_a_frame(row_count):
    """Two groups have sixteen gradients with 4,096 columns. The arrays take no memory."""
    key = bins.format_key("weight", np.dtype(ml_dtypes.bfloat16), (16 * row_count, 4096))
    encoding = bins.parse_key(key)[-1]
    length = 16 * row_count * 4096 // encoding.unit_length
    dtypes = encoding.input_dtype, encoding.output_dtype
    segment = Segment(encoding, *(np.broadcast_to(np.zeros(1, each), length) for each in dtypes))
    with closing(collective := Collective(0, "token")):
        collective._groups = (0, 1)
        topology = collective._tuning.select_topology(2, segment.output_bytes)
        blocks = collective._split_blocks(topology, 1, [segment], frozenset((0, 1)), ())
    hops = [hop for block in blocks for stage in block.plan.stages for hop in stage.receives]
    byte_count = max(len(hop.span) for hop in hops) * encoding.input_dtype.itemsize
    check_promise(byte_count <= MAX_PAYLOAD_BYTES, byte_count)
