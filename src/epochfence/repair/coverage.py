"""The elements of an update for which a member has results."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from itertools import accumulate

Span = tuple[int, int, int, int]
"""The segment, the first element, the element count and the checksum of a result."""


class Coverage:
    """A union of spans, which may overlap."""

    def __init__(self, segment_lengths: Sequence[int], spans: Iterable[Span]) -> None:
        self._lengths, self._offsets = segment_lengths, [0, *accumulate(segment_lengths)]
        self._bounds: list[int] = []
        """The ascending starts and stops of the covered ranges, over all segments."""
        for span in spans:
            self.add_span(span)

    @property
    def is_complete(self) -> bool:
        return self._bounds == [0, self._offsets[-1]]

    def is_valid(self, span: Span) -> bool:
        segment, start, count, _ = span
        return (
            0 <= segment < len(self._lengths)
            and 0 <= start < start + count <= self._lengths[segment]
        )

    def _locate_span(self, span: Span) -> tuple[int, int]:
        start = self._offsets[span[0]] + span[1]
        return start, start + span[2]

    def has_span(self, span: Span) -> bool:
        start, stop = self._locate_span(span)
        index = bisect_right(self._bounds, start)
        return index % 2 == 1 and stop <= self._bounds[index]

    def overlaps_span(self, span: Span) -> bool:
        start, stop = self._locate_span(span)
        index = bisect_right(self._bounds, start)
        return index % 2 == 1 or (index < len(self._bounds) and self._bounds[index] < stop)

    def add_span(self, span: Span) -> None:
        start, stop = self._locate_span(span)
        first, last = bisect_left(self._bounds, start), bisect_right(self._bounds, stop)
        self._bounds[first:last] = [start] * (first % 2 == 0) + [stop] * (last % 2 == 0)
