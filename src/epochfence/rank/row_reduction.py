"""The second all-reduce of an attempt with sparse gradients, which averages the union's rows."""

from collections.abc import Mapping, Sequence

import numpy as np
from xxhash import xxh3_64_hexdigest

from epochfence.collective.reduction import InputProgress, ResultSpan, Segment
from epochfence.rank.effects import ReduceGradient
from epochfence.state.gradients import GradientBuffer
from epochfence.state.memory import Array, ArrayChecksum
from epochfence.state.sparse import SparseGradient
from epochfence.state.update import Update

ROW_PHASE = 1


class RowReduction:
    def __init__(
        self,
        effect: ReduceGradient,
        gradients: GradientBuffer,
        dense_update: Update,
        dense_spans: Sequence[ResultSpan],
        union_bitmap: Array,
    ) -> None:
        """The last three arguments are the results of the first all-reduce of `effect`."""
        self.effect = effect
        # A member whose bitmap has changed since its receipt would add its rows to other ones.
        self.layout_digest = f"{gradients.layout_digest} {xxh3_64_hexdigest(union_bitmap.data)}"
        self.update, means = gradients.append_rows(dense_update, union_bitmap)
        stored: Mapping[str, SparseGradient] = effect.gradient.sparse if effect.gradient else {}
        self.segments: list[Segment] = []
        self.inputs = InputProgress()
        for name, mean in means.items():
            if not mean.values.size:
                continue
            rows = stored.get(name)
            if rows is not None and not effect.gradient.sparse_checksums[name][0].is_intact():
                # The indexes may not fit the union. The all-reduce fails on the same checksum.
                zeros = np.zeros(mean.values.shape, rows.values.dtype)
                rows = SparseGradient(mean.indexes, zeros, rows.shape)
            segment = Segment(*gradients.sparse.create_segment(name, rows, mean))
            elements = (len(self.segments), 0, segment.length)
            self.segments.append(segment)
            self.inputs.ranges.append(elements)
            if segment.input is not None:
                sources = effect.gradient.sparse_checksums[name]
                self.inputs.checksums[elements] = [*sources, ArrayChecksum(segment.input)]
        self._first_index = len(self.update.segments)
        self._dense_spans = [s for s in dense_spans if s.output_index < self._first_index]
        self.update.segments += [s.output for s in self.segments if s.output is not None]

    def join_spans(self, row_spans: Sequence[ResultSpan]) -> list[ResultSpan]:
        """Return the results of both all-reduces, with the indexes of `update.segments`."""
        shifted = (s._replace(output_index=self._first_index + s.output_index) for s in row_spans)
        return [*self._dense_spans, *shifted]
