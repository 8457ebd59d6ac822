"""One all-reduce as its caller sees it: the arrays, split into blocks, and the future."""

import threading
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from epochfence.collective.frames import OperationKey
from epochfence.collective.input_meter import InputRate
from epochfence.collective.operands import OperandKey
from epochfence.collective.plans import GroupSet, Source
from epochfence.collective.topology import Plan
from epochfence.errors import EpochfenceError
from epochfence.state.encodings import Encoding
from epochfence.state.memory import Array, ArrayChecksum, compute_checksum


def get_bytes(array: Array) -> memoryview:
    return array.view(np.uint8).data


class Segment(NamedTuple):
    """Flat arrays of equal length."""

    encoding: Encoding
    input: Array | None
    """None on a member with weight zero."""
    output: Array | None
    """None in an operation that starts early."""
    tensor_ends: Sequence[int] = ()
    """Ascending indexes at which a block should end, since its input is then complete sooner."""

    @property
    def length(self) -> int:
        array = self.input if self.output is None else self.output
        assert array is not None
        return len(array)

    @property
    def output_bytes(self) -> int:
        return self.length * self.encoding.output_dtype.itemsize


@dataclass
class InputProgress:
    """The input elements that may be sent. No group finishes before it has all of them."""

    ranges: list[tuple[int, int, int]] = field(default_factory=list)
    """Segment index, start and stop, disjoint and in the order in which they became ready."""
    on_change: Callable[[], None] = lambda: None
    checksums: dict[tuple[int, int, int], list[ArrayChecksum]] = field(default_factory=dict)
    """By range, the arrays that are verified once an operation has read all its elements."""
    is_corrupt: bool = False
    read_ranges: list[tuple[int, int, int]] = field(default_factory=list)
    """What operations have hashed in one piece. Such a range needs no pass of `verify_range`."""

    def confirm_range(self, elements: tuple[int, int, int], checksum: int) -> bool:
        """Return whether `elements`, which were read with `checksum`, are one intact range."""
        self.read_ranges.append(elements)
        return [entry.checksum for entry in self.checksums.get(elements, ())] == [checksum]

    def verify_range(self, elements: tuple[int, int, int]) -> bool:
        is_intact = all(entry.is_intact() for entry in self.checksums.get(elements, ()))
        # The owner removes a checksum before it overwrites withdrawn elements.
        if not is_intact and elements in self.checksums:
            self.is_corrupt = True
        return not self.is_corrupt

    def add_ranges(self, ranges: Iterable[tuple[int, int, int]]) -> None:
        """May be called from any thread."""
        self.ranges.extend(ranges)
        self.on_change()


class CollectiveError(EpochfenceError):
    """The attempt cannot complete. `peers` are the groups whose connections caused that."""

    def __init__(self, peers: tuple[int, ...], reason: str) -> None:
        super().__init__(peers, reason)
        self.peers = peers
        self.reason = reason

    def __str__(self) -> str:
        return self.reason


class Block(NamedTuple):
    plan: Plan
    input: Array | None
    output_index: int
    start: int
    """The first element of the block in the caller's segment `output_index`."""
    length: int
    number: int
    """The index of the block in the whole operation."""
    is_internal: bool = False
    """It has the link reports, which are ready at once. The caller sees none of its spans."""

    def get_operand_key(self, sender: int, span: range, source: Source) -> OperandKey:
        byte_count = len(span) * self.plan.dtypes[source].itemsize
        return (sender, self.output_index, self.start + span.start, byte_count)

    def get_result_span(self, span: range, checksum: int) -> "ResultSpan":
        return ResultSpan(self.output_index, self.start + span.start, len(span), checksum)


class ResultSpan(NamedTuple):
    """Final elements of an output, with the checksum that they had when they arrived."""

    output_index: int
    start: int
    element_count: int
    checksum: int

    def is_intact(self, outputs: list[Array]) -> bool:
        elements = outputs[self.output_index][self.start : self.start + self.element_count]
        return compute_checksum(get_bytes(elements)) == self.checksum


class Reduction:
    """Resolves the future once every lane has released the arrays."""

    def __init__(
        self,
        key: OperationKey,
        layout: int,
        divisor: int,
        lane_count: int,
        abort_lanes: Callable[["Reduction"], None],
        final_sum_count: int,
        is_resumable: bool,
    ) -> None:
        self.key, self.step = key, key[2]
        self.layout = layout
        self.divisor = divisor
        self.is_resumable = is_resumable
        self.slow_groups: GroupSet = frozenset()
        """They own no slice."""
        self.input_rates: list[InputRate] = []
        """Of each complete lane that has sent inputs."""
        self.outputs: list[Array] | None = None
        """Until the caller sets them, the lanes only exchange operands."""
        self.missing_sum_count = final_sum_count
        """The results that this member owns and has not computed."""
        self.future: Future[None] = Future()
        self.released = threading.Event()
        self.finished_spans: list[ResultSpan] = []
        self.late_results: list[tuple[ResultSpan, Array]] = []
        """The verified bytes of the results that have arrived after an abort."""
        self.is_aborted = False
        """Stops a lane whose start is queued behind another lane's failure."""
        self._abort_lanes = abort_lanes
        self._lock = threading.Lock()
        self._running_lane_count = lane_count
        self._is_complete = True
        self._error: CollectiveError | None = None
        self._read_counts: Counter[tuple[int, int, int]] = Counter()

    @property
    def has_succeeded(self) -> bool:
        return self.released.is_set() and self._is_complete

    def record_read(self, elements: tuple[int, int, int], element_count: int) -> bool:
        """Return whether the lanes have now read the whole input range `elements`."""
        with self._lock:
            self._read_counts[elements] += element_count
            return self._read_counts[elements] == elements[2] - elements[1]

    def record_final_sum(self) -> None:
        with self._lock:
            self.missing_sum_count -= 1

    def release_lane(self, is_complete: bool, error: CollectiveError | None = None) -> None:
        with self._lock:
            self._is_complete &= is_complete
            self._error = self._error or error
            self._running_lane_count -= 1
            is_last = not self._running_lane_count
        if not is_last:
            if error is not None:
                self._abort_lanes(self)
            return
        self.outputs = None  # The next update reuses their buffer once nothing references it.
        self.released.set()
        if not self._is_complete and self._error is None:
            self.future.cancel()
        if self.future.set_running_or_notify_cancel():
            if self._error is None:
                self.future.set_result(None)
            else:
                self.future.set_exception(self._error)
