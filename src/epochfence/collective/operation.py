"""Executes the plans of one lane's blocks. Does no I/O."""

from bisect import bisect_right
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from xxhash import xxh3_64_intdigest

from epochfence.collective.frames import Header, Kind
from epochfence.collective.pacing import count_active_flows
from epochfence.collective.plans import Source, Stage
from epochfence.collective.reduction import Block, InputProgress, Reduction, ResultSpan, get_bytes
from epochfence.collective.topology import CACHE_LINE_BYTES, Region
from epochfence.errors import ProtocolError
from epochfence.state.memory import Array, ArrayChecksum


@dataclass(slots=True)
class Payload:
    """The data of a frame. Frames with equal data share it, so that it is hashed once."""

    kind: Kind
    block: int
    start: int
    data: memoryview
    checksum: int | None = None

    def get_checksum(self) -> int:
        if self.checksum is None:
            self.checksum = xxh3_64_intdigest(self.data)
        return self.checksum


class Scratch:
    """The memory for operands and partial sums, reused across blocks and operations."""

    def __init__(self) -> None:
        self._free: list[Array] = []

    def acquire_slot(self, byte_count: int) -> Array:
        while self._free:
            if len(slot := self._free.pop()) >= byte_count:
                return slot
        memory = np.empty(byte_count + CACHE_LINE_BYTES, np.uint8)
        return memory[-memory.ctypes.data % CACHE_LINE_BYTES :]

    def release_slot(self, slot: Array, max_free_count: int) -> None:
        if len(self._free) < max_free_count:
            self._free.append(slot)


class _BlockProgress:
    __slots__ = (
        "block", "checksums", "expected", "missing_counts", "partial_checksum", "partial_sum",
        "scratch", "stage_index",
    )  # fmt: skip

    def __init__(self, block: Block, scratch: Array) -> None:
        self.block, self.scratch = block, scratch
        self.expected = block.plan.receives.copy()
        self.missing_counts = block.plan.stage_receive_counts.copy()
        self.stage_index = 0
        self.partial_sum = (0, scratch)
        """The index of its first element in the block, and its values."""
        self.partial_checksum: ArrayChecksum | None = None
        self.checksums: dict[int, list[tuple[Region, int]]] = {}
        """By stage, those of the received operands that have waited for it."""

    def verify_operands(self, stage: Stage) -> bool:
        """Return whether the values that waited for the current stage are unchanged."""
        sources = [stage.local_operand] if stage.sum_span else [hop.source for hop in stage.sends]
        partial = self.partial_checksum if Source.PARTIAL in sources else None
        return (partial is None or partial.is_intact()) and all(
            xxh3_64_intdigest(self.scratch[region.start : region.stop].data) == checksum
            for region, checksum in self.checksums.pop(self.stage_index, ())
        )

    def get_region(self, region: Region) -> Array:
        return self.scratch[region.start : region.stop].view(region.dtype)

    def get_elements(self, source: Source, span: range) -> Array:
        offset, array = 0, self.block.input if source is Source.INPUT else self.block.output
        if source is Source.PARTIAL:
            offset, array = self.partial_sum
        assert array is not None
        return array[span.start - offset : span.stop - offset]


class Operation:
    """Reduces `blocks`, at most a window of them on its own initiative.

    Blocks start in the order in which their inputs become ready, which members need not share.
    So a member also starts a ready block that a peer has started, and, once all its blocks are
    ready, the first unfinished one. The latter is the same on all members, which rules out a
    deadlock.
    """

    def __init__(
        self,
        reduction: Reduction,
        blocks: list[Block],
        window_blocks: int,
        scratch: Scratch,
        inputs: InputProgress,
    ) -> None:
        self.reduction = reduction
        self.outbox: list[tuple[int, Payload]] = []
        """Frames to send, with their peers. The lane removes them."""
        self.receive_counts: Counter[int] = Counter()
        self.send_counts: Counter[int] = Counter()
        for plan, count in Counter(block.plan for block in blocks).items():
            self.receive_counts.update({p: n * count for p, n in plan.receive_counts.items()})
            self.send_counts.update({p: n * count for p, n in plan.send_counts.items()})
        self.unsent_count = self.send_counts.total()
        self._blocks, self._window_blocks, self._scratch = blocks, window_blocks, scratch
        self._slot_bytes = max((block.plan.scratch_bytes for block in blocks), default=0)
        self._inputs, self._range_count = inputs, 0
        self._block_ends = [(b.output_index, b.start + len(b.output)) for b in blocks]
        self._unready_counts = {index: len(block.output) for index, block in enumerate(blocks)}
        """The missing input elements of each block that is not ready."""
        self._overlaps: dict[int, list[tuple[tuple[int, int, int], int]]] = defaultdict(list)
        """By block, its input ranges and the number of its elements in each."""
        self.has_corrupt_input = False
        """The lane must discard `outbox`, without which no group finishes."""
        self._ready: deque[int] = deque()
        self._running: set[int] = set()
        self._finished: set[int] = set()
        self._first_unfinished = 0
        self._progress: dict[int, _BlockProgress] = {}
        self.read_inputs()

    @cached_property
    def active_flow_count(self) -> float:
        flow_bytes: Counter[int] = sum((block.plan.send_bytes for block in self._blocks), Counter())
        return count_active_flows(flow_bytes.values())

    def read_inputs(self) -> None:
        """Start the blocks whose inputs have become ready."""
        ranges = self._inputs.ranges[self._range_count :]
        self._range_count += len(ranges)
        for segment, start, stop in ranges:
            for index in range(bisect_right(self._block_ends, (segment, start)), len(self._blocks)):
                block = self._blocks[index]
                overlap = min(stop, self._block_ends[index][1]) - max(start, block.start)
                if block.output_index != segment or overlap <= 0:
                    break
                self._unready_counts[index] -= overlap
                self._overlaps[index].append(((segment, start, stop), overlap))
                if not self._unready_counts[index]:
                    del self._unready_counts[index]
                    self._ready.append(index)
                    if index in self._progress:
                        self._run_stages(index)
        self._advance_window()

    def has_all_inputs(self) -> bool:
        return not self._unready_counts

    def is_complete(self) -> bool:
        return not self.unsent_count and len(self._finished) == len(self._blocks)

    def get_destination(self, header: Header) -> memoryview:
        """Return the memory for the payload. Raises ProtocolError if the plan has no such frame."""
        if header.block < len(self._blocks) and header.block not in self._finished:
            progress = self._get_progress(header.block)
            if entry := progress.expected.get((header.sender, header.kind, header.start)):
                _, span, region = entry
                array = (
                    progress.get_region(region)
                    if region
                    else progress.get_elements(Source.OUTPUT, span)
                )
                if array.nbytes == header.payload_bytes:
                    return get_bytes(array)
        raise ProtocolError(
            f"unexpected frame of {header.payload_bytes} bytes for block {header.block}, "
            f"element {header.start}"
        )

    def complete_receive(self, header: Header) -> None:
        """Run the stages that waited for this frame, whose payload is verified."""
        progress = self._progress[header.block]
        stage_index, span, region = progress.expected.pop(
            (header.sender, header.kind, header.start)
        )
        if header.kind == Kind.RESULT:
            self._record_result(progress.block, span, header.payload_checksum)
        progress.missing_counts[stage_index] -= 1
        is_waiting = progress.missing_counts[stage_index] or stage_index > progress.stage_index
        if region and (is_waiting or header.block in self._unready_counts):
            progress.checksums.setdefault(stage_index, []).append((region, header.payload_checksum))
        can_advance = not progress.missing_counts[stage_index] or header.block not in self._running
        if can_advance and header.block not in self._unready_counts:
            self._run_stages(header.block)
            self._advance_window()

    def _record_result(self, block: Block, span: range, checksum: int) -> None:
        result = ResultSpan(block.output_index, block.start + span.start, len(span), checksum)
        self.reduction.finished_spans.append(result)

    def _get_progress(self, index: int) -> _BlockProgress:
        progress = self._progress.get(index)
        if progress is None:
            slot = self._scratch.acquire_slot(self._slot_bytes)
            progress = self._progress[index] = _BlockProgress(self._blocks[index], slot)
        return progress

    def _advance_window(self) -> None:
        while self._ready and len(self._running) < self._window_blocks:
            if (index := self._ready.popleft()) not in self._finished:
                self._run_stages(index)
        while self.has_all_inputs() and self._first_unfinished < len(self._blocks):
            if self._first_unfinished in self._running:
                return
            if self._first_unfinished in self._finished:
                self._first_unfinished += 1
            else:
                self._run_stages(self._first_unfinished)

    def _run_stages(self, index: int) -> None:
        progress = self._get_progress(index)
        stages = progress.block.plan.stages
        self._running.add(index)
        while progress.stage_index < len(stages):
            if progress.missing_counts[progress.stage_index]:
                return
            stage = stages[progress.stage_index]
            self.has_corrupt_input |= not progress.verify_operands(stage)
            checksum = payload = None
            if stage.sum_span:
                checksum = self._sum_operands(progress, stage, stage.sum_span)
            for peer, kind, span, source in stage.sends:
                if payload is None or payload.start != span.start:
                    data = get_bytes(progress.get_elements(source, span))
                    is_sum = kind == Kind.RESULT and span == stage.sum_span
                    payload = Payload(kind, index, span.start, data, checksum if is_sum else None)
                    if source is not Source.OUTPUT:
                        payload.get_checksum()  # The receiver detects any later change.
                self.outbox.append((peer, payload))
            if progress.stage_index == progress.block.plan.last_input_stage:
                self._verify_inputs(index)
            progress.stage_index += 1
        # The result depends on every frame that was sent from the scratch memory.
        self._running.remove(index)
        self._finished.add(index)
        self._scratch.release_slot(self._progress.pop(index).scratch, 2 * self._window_blocks)

    def _verify_inputs(self, index: int) -> None:
        for elements, element_count in self._overlaps.pop(index, ()):
            if self.reduction.record_read(elements, element_count):
                self.has_corrupt_input |= not self._inputs.verify_range(elements)

    def _sum_operands(self, progress: _BlockProgress, stage: Stage, span: range) -> int | None:
        """Return the checksum of the sum if it is final."""
        plan, index = progress.block.plan, progress.stage_index
        operands = list(map(progress.get_region, plan.operands[index]))
        if stage.local_operand is not None:
            operands.insert(stage.local_index, progress.get_elements(stage.local_operand, span))
        if not stage.is_final_sum:
            progress.partial_sum = (span.start, progress.get_region(plan.partial_sums[index]))
            plan.encoding.sum_operands(operands, progress.partial_sum[1], None)
            progress.partial_checksum = ArrayChecksum(progress.partial_sum[1])
            return None
        output = progress.get_elements(Source.OUTPUT, span)
        plan.encoding.sum_operands(operands, output, self.reduction.contributor_count)
        checksum = xxh3_64_intdigest(get_bytes(output))
        self._record_result(progress.block, span, checksum)
        return checksum
