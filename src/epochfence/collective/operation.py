"""Executes the plans of one lane's blocks. Does no I/O."""

import struct
from bisect import bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Set
from dataclasses import replace
from functools import cached_property

from epochfence.collective.frames import Header, Kind
from epochfence.collective.input_meter import InputMeter
from epochfence.collective.late_frames import LateFrames
from epochfence.collective.operands import PARTIAL_SUM_SENDER, Operand, OperandKey, OperandStore
from epochfence.collective.pacing import MAX_WINDOW_FACTOR, count_active_flows
from epochfence.collective.plans import Hop, Source, Stage
from epochfence.collective.reduction import Block, InputProgress, Reduction, get_bytes
from epochfence.collective.send_queue import Payload, Priority, SendQueue
from epochfence.errors import ProtocolError
from epochfence.state.memory import Array, ArrayChecksum, compute_checksum

_INVENTORY_ENTRY = struct.Struct("<IIQ")
"""The block, the first element and the checksum. One byte of padding precedes the entries."""
_PADDING = b"\0"
_CHECKSUM = struct.Struct("<Q")
MAX_CACHED_BYTES = 16 << 20
"""More operands than this, in one lane, leave the CPU's cache before they are summed."""


class _BlockProgress:
    __slots__ = (
        "block",
        "confirmed_ranges",
        "expected",
        "missing_counts",
        "partial_sums",
        "stage_index",
    )

    def __init__(self, block: Block) -> None:
        self.block = block
        self.expected = block.plan.receives.copy()
        self.missing_counts = block.plan.stage_receive_counts.copy()
        self.stage_index = 0
        self.confirmed_ranges: list[tuple[int, int, int]] = []
        self.partial_sums: list[tuple[range, Array, ArrayChecksum]] = []

    def find_partial_sum(self, span: range) -> tuple[range, Array, ArrayChecksum]:
        return next(entry for entry in self.partial_sums if span.start in entry[0])


class Operation:
    """Reduces `blocks`, in the order in which their inputs become ready.

    It accepts the operands of any block at any time, so members need not share that order. It
    hashes and queues the inputs of at most `window_blocks` blocks ahead of the links.

    In a resumable reduction, each peer gets an INVENTORY, and a READY before it may send results.
    The INVENTORY for one of `late_peers` waits for `send_inventory`.
    """

    def __init__(
        self,
        reduction: Reduction,
        blocks: list[Block],
        window_blocks: int,
        store: OperandStore,
        inputs: InputProgress,
        late_peers: Set[int] = frozenset(),
    ) -> None:
        self.reduction = reduction
        self.receive_counts: Counter[int] = Counter()
        self.send_counts: Counter[int] = Counter()
        input_bytes: Counter[int] = Counter()
        for block in blocks if reduction.is_resumable else ():
            input_bytes.update({} if block.is_internal else block.plan.input_bytes)
        self.input_meter = InputMeter(input_bytes)
        for plan, count in Counter(block.plan for block in blocks).items():
            self.receive_counts.update({p: n * count for p, n in plan.receive_counts.items()})
            self.send_counts.update({p: n * count for p, n in plan.send_counts.items()})
        peers = self.send_counts.keys() | self.receive_counts.keys()
        admitted_peers = peers - self.receive_counts.keys() if reduction.is_resumable else set()
        self._control_peers = sorted(peers) if reduction.is_resumable else []
        for counts in (self.send_counts, self.receive_counts):
            counts.update(2 * self._control_peers)
        self._unsent_count = self.send_counts.total()
        self._queue = SendQueue(
            peers,
            self._control_peers,
            admitted_peers,
            is_ordered_per_peer=bool(reduction.slow_groups),
        )
        self.is_paced = False
        """The lane sets this while the link limits its flows."""
        self._may_await_first_copies = reduction.is_resumable and not (
            admitted_peers or reduction.slow_groups or any(b.plan.has_columns for b in blocks)
        )
        """An admitted or slow peer would delay all other copies. Two levels gain nothing."""
        sum_count = sum(block.plan.final_sum_count for block in blocks)
        self._first_copy_factor = max(1, min(MAX_WINDOW_FACTOR, len(peers) // max(1, sum_count)))
        self.outbox = self._queue.outbox
        """Frames to send, with their peers. The lane removes them, and calls `complete_send`."""
        self._blocks, self._window_blocks, self._store = blocks, window_blocks, store
        self._inputs, self._range_count = inputs, 0
        self._block_ends = [(b.output_index, b.start + b.length) for b in blocks]
        self._unready_counts = {i: b.length for i, b in enumerate(blocks) if not b.is_internal}
        """The missing input elements of each block that is not ready."""
        self._overlaps: dict[int, list[tuple[tuple[int, int, int], int]]] = defaultdict(list)
        """By block, its input ranges and the number of its elements in each."""
        self.has_corrupt_input = False
        """The lane must discard `outbox`, without which no group finishes."""
        self._ready = deque(index for index, block in enumerate(blocks) if block.is_internal)
        self._started: set[int] = set()
        self._finished: set[int] = set()
        self._progress: dict[int, _BlockProgress] = {}
        self._outputs: list[Array] | None = None
        self._inventory_buffers: dict[int, memoryview] = {}
        self._missing_inventories = set(self._control_peers)
        self._held_operands: dict[tuple[int, int, int], int] = {}
        """The checksums of this member's operands that its peers hold, by peer, block and start."""
        byte_count = sum(block.plan.scratch_bytes for block in blocks)
        self.exceeds_cache = byte_count > MAX_CACHED_BYTES
        keys = (key for _, _, key in self._iter_operands())
        self._is_repeated = store.begin_operation(reduction.step, byte_count, keys)
        self._uninformed_peers: dict[int, list[tuple[int, int, OperandKey]]] = {
            peer: [] for peer in self._control_peers
        }
        """For each peer that lacks its inventory, the block, start and key of its operands."""
        is_listed = self._control_peers and self._is_repeated
        for index, hop, key in self._iter_operands() if is_listed else ():
            self._uninformed_peers[hop.peer].append((index, hop.span.start, key))
        for peer, operands in list(self._uninformed_peers.items()):
            if not (operands and peer in late_peers):
                self.send_inventory(peer)
        self.read_inputs()

    @cached_property
    def active_flow_count(self) -> float:
        flow_bytes: Counter[int] = sum((block.plan.send_bytes for block in self._blocks), Counter())
        return count_active_flows(flow_bytes.values())

    @cached_property
    def _operand_owners(self) -> set[int]:
        """An admitted group is not among them, so no operand waits for its first connections."""
        stages = (stage for plan in {b.plan for b in self._blocks} for stage in plan.stages)
        return {hop.peer for s in stages for hop in s.sends if hop.kind is Kind.CONTRIBUTION}

    def _iter_operands(self) -> Iterator[tuple[int, Hop, OperandKey]]:
        for index, block in enumerate(self._blocks):
            for _, hop in block.plan.receives.values():
                if hop.kind is Kind.CONTRIBUTION:
                    yield index, hop, block.get_operand_key(hop.peer, hop.span, hop.source)

    def send_inventory(self, peer: int) -> None:
        """Does nothing if `peer` has had its inventory, or needs none."""
        if (operands := self._uninformed_peers.pop(peer, None)) is None:
            return
        entries = (
            _INVENTORY_ENTRY.pack(index, start, checksum)
            for index, start, key in operands
            if (checksum := self._store.get_checksum(key)) is not None
        )
        data = memoryview(_PADDING + b"".join(entries))
        self._queue.add_control_frame(peer, Payload(Kind.INVENTORY, 0, 0, data))

    def create_late_frames(self) -> LateFrames:
        return LateFrames(self.reduction, self._blocks, self._store, self._control_peers)

    def read_inputs(self) -> None:
        """Start the blocks whose inputs have become ready, and any sums that lacked the outputs."""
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
        if self._outputs is None and self.reduction.outputs is not None:
            self._outputs, ready = (
                self.reduction.outputs,
                Payload(Kind.READY, 0, 0, memoryview(_PADDING)),
            )
            for peer in self._control_peers:
                self._queue.add_control_frame(peer, ready)
            for index in sorted(self._started):
                self._run_stages(index)
        self._release_frames()

    def is_complete(self) -> bool:
        is_awaiting_peers = self._missing_inventories or self._queue.unready_peers
        return not (self._unsent_count or is_awaiting_peers) and len(self._finished) == len(
            self._blocks
        )

    def complete_send(self, peer: int) -> None:
        self._unsent_count -= 1
        self._queue.complete_send(peer)
        self._release_frames()

    def _release_frames(self) -> None:
        may_start = not (self._is_repeated and self._missing_inventories & self._operand_owners)
        # During the backward pass no repair is possible, and the results fill the idle links.
        self._queue.awaits_first_copies = (
            self.is_paced and self._may_await_first_copies and not self._unready_counts
        )
        while not self.has_corrupt_input:
            if may_start and self._ready and len(self._queue.input_counts) < self._window_blocks:
                self._started.add(index := self._ready.popleft())
                self._run_stages(index)
            elif not self._queue.release_frames():
                return

    def get_destination(self, header: Header) -> memoryview:
        """Return the memory for the payload. Raises ProtocolError if the plan has no such frame."""
        destination = self._find_destination(header)
        if destination is None or len(destination) != header.payload_bytes:
            raise ProtocolError(
                f"unexpected frame of kind {header.kind} and {header.payload_bytes} bytes for "
                f"block {header.block}, element {header.start}"
            )
        return destination

    def _find_destination(self, header: Header) -> memoryview | None:
        sender = header.sender
        if header.kind == Kind.READY:
            return memoryview(bytearray(1)) if sender in self._queue.unready_peers else None
        if header.kind == Kind.INVENTORY:
            entry_count = header.payload_bytes // _INVENTORY_ENTRY.size
            if sender not in self._missing_inventories or entry_count > self.send_counts[sender]:
                return None
            buffer = memoryview(bytearray(1 + entry_count * _INVENTORY_ENTRY.size))
            self._inventory_buffers[sender] = buffer
            return buffer
        if header.block >= len(self._blocks) or header.block in self._finished:
            return None
        progress = self._get_progress(header.block)
        kind = Kind.CONTRIBUTION if header.kind == Kind.REUSE else header.kind
        if (entry := progress.expected.get((sender, kind, header.start))) is None:
            return None
        if kind == Kind.RESULT:
            has_outputs = self._outputs is not None
            return get_bytes(self._get_elements(progress, entry[1])) if has_outputs else None
        operand = self._get_operand(progress.block, entry[1])
        if header.kind == Kind.REUSE:
            if not self._is_repeated or operand.checksum is None:
                return None
            is_equal = compute_checksum(_CHECKSUM.pack(operand.checksum)) == header.payload_checksum
            return memoryview(bytearray(_CHECKSUM.size)) if is_equal else None
        operand.checksum = None
        self._queue.operand_senders.add(sender)
        return operand.data.data

    def is_verified_later(self, header: Header) -> bool:
        """Return whether a sum or the update's seal compares this accepted frame's checksum.

        A forwarded result gets a new checksum, so it must be verified on receipt.
        """
        if header.kind != Kind.RESULT:
            return header.kind == Kind.CONTRIBUTION
        plan = self._blocks[header.block].plan
        stage_index, _ = plan.receives[header.sender, header.kind, header.start]
        return plan.encoding.is_in_update and stage_index == len(plan.stages) - 1

    def complete_receive(self, header: Header) -> None:
        """Run the stages that waited for this frame."""
        if header.kind == Kind.READY:
            self._queue.unready_peers.remove(header.sender)
        elif header.kind == Kind.INVENTORY:
            self._missing_inventories.remove(header.sender)
            entries = self._inventory_buffers.pop(header.sender)[1:]
            for index, start, checksum in _INVENTORY_ENTRY.iter_unpack(entries):
                self._held_operands[header.sender, index, start] = checksum
        else:
            self._complete_hop(header)
        self._release_frames()

    def _complete_hop(self, header: Header) -> None:
        progress = self._progress[header.block]
        kind = Kind.CONTRIBUTION if header.kind == Kind.REUSE else header.kind
        stage_index, hop = progress.expected.pop((header.sender, kind, header.start))
        if header.kind == Kind.RESULT and not progress.block.is_internal:
            self._record_result(progress.block, hop.span, header.payload_checksum)
        elif header.kind == Kind.CONTRIBUTION:
            self._get_operand(progress.block, hop).checksum = header.payload_checksum
            self._queue.operand_senders.discard(header.sender)
        progress.missing_counts[stage_index] -= 1
        if header.block in self._started and not progress.missing_counts[stage_index]:
            self._run_stages(header.block)

    def _record_result(self, block: Block, span: range, checksum: int) -> None:
        self.reduction.finished_spans.append(block.get_result_span(span, checksum))

    def _get_progress(self, index: int) -> _BlockProgress:
        progress = self._progress.get(index)
        if progress is None:
            progress = self._progress[index] = _BlockProgress(self._blocks[index])
        return progress

    def _get_operand(self, block: Block, hop: Hop) -> Operand:
        return self._store.ensure_operand(block.get_operand_key(hop.peer, hop.span, hop.source))

    def _get_elements(self, progress: _BlockProgress, hop: Hop) -> Array:
        block, span = progress.block, hop.span
        if hop.source is Source.INPUT:
            assert block.input is not None
            return block.input[span.start : span.stop]
        if hop.source is Source.PARTIAL:
            whole, values, _ = progress.find_partial_sum(span)
            return values[span.start - whole.start : span.stop - whole.start]
        assert self._outputs is not None
        return self._outputs[block.output_index][block.start + span.start : block.start + span.stop]

    def _run_stages(self, index: int) -> None:
        progress = self._get_progress(index)
        plan = progress.block.plan
        while progress.stage_index < len(plan.stages):
            is_early = progress.stage_index and self._outputs is None
            if is_early or progress.missing_counts[progress.stage_index] or self.has_corrupt_input:
                return
            stage = plan.stages[progress.stage_index]
            checksum = (
                self._sum_operands(progress, stage, stage.sum_span) if stage.sum_span else None
            )
            self._queue_sends(index, progress, stage, checksum)
            if progress.stage_index == plan.last_input_stage:
                self._verify_inputs(index)
            # A repair or a learner may copy any recorded result, so this follows the verification.
            is_recorded = not (self.has_corrupt_input or progress.block.is_internal)
            if stage.sum_span and checksum is not None and is_recorded:
                self._record_result(progress.block, stage.sum_span, checksum)
                self.reduction.record_final_sum()
            progress.stage_index += 1
        self._started.remove(index)
        self._finished.add(index)
        del self._progress[index]

    def _queue_sends(
        self, index: int, progress: _BlockProgress, stage: Stage, sum_checksum: int | None
    ) -> None:
        payload = None
        first_copy_index = progress.block.number % max(1, len(stage.sends))
        for position, hop in enumerate(stage.sends):
            if payload is None or payload.start != hop.span.start:
                data = get_bytes(self._get_elements(progress, hop))
                payload = Payload(hop.kind, index, hop.span.start, data, sum_checksum)
            if hop.kind is Kind.CONTRIBUTION:
                # Hashed now, so that the receiver detects any later change.
                held = self._held_operands.get((hop.peer, index, hop.span.start))
                if hop.source is Source.INPUT:
                    self._confirm_input(progress, hop.span, payload.get_checksum())
                if payload.get_checksum() == held:
                    data = memoryview(_CHECKSUM.pack(held))
                    payload = Payload(Kind.REUSE, index, hop.span.start, data)
                priority = Priority.PARTIAL_SUM if progress.stage_index else Priority.INPUT
            elif not stage.is_final_sum:
                priority = Priority.FORWARDED_RESULT
            else:
                is_first = position == first_copy_index
                priority = Priority.FIRST_COPY if is_first else Priority.FURTHER_COPY
            frame = payload
            if priority is Priority.FIRST_COPY and self._queue.awaits_first_copies:
                frame = replace(payload, window_factor=self._first_copy_factor)
            self._queue.add_frame(hop.peer, frame, priority)

    def _confirm_input(self, progress: _BlockProgress, span: range, checksum: int) -> None:
        block = progress.block
        elements = (block.output_index, block.start + span.start, block.start + span.stop)
        if not block.is_internal and self._inputs.confirm_range(elements, checksum):
            progress.confirmed_ranges.append(elements)

    def _verify_inputs(self, index: int) -> None:
        confirmed = self._progress[index].confirmed_ranges
        for elements, element_count in self._overlaps.pop(index, ()):
            if elements not in confirmed and self.reduction.record_read(elements, element_count):
                self.has_corrupt_input |= not self._inputs.verify_range(elements)

    def _sum_operands(self, progress: _BlockProgress, stage: Stage, span: range) -> int | None:
        """Return the checksum of the sum if it is final."""
        block, plan = progress.block, progress.block.plan
        received = [(self._get_operand(block, hop), hop.source) for hop in stage.receives]
        operands = [operand.data.view(plan.dtypes[source]) for operand, source in received]
        if stage.local_operand is not None:
            local = Hop(PARTIAL_SUM_SENDER, Kind.CONTRIBUTION, span, stage.local_operand)
            operands.insert(stage.local_index, self._get_elements(progress, local))
        if stage.is_final_sum:
            output = self._get_elements(progress, Hop(PARTIAL_SUM_SENDER, Kind.RESULT, span))
        else:
            key = block.get_operand_key(PARTIAL_SUM_SENDER, span, Source.PARTIAL)
            output = self._store.ensure_operand(key).data.view(plan.encoding.partial_dtype)
        divisor = self.reduction.divisor if stage.is_final_sum else None
        *checksums, sum_checksum = plan.encoding.sum_and_hash(operands, output, divisor)
        if stage.local_operand is not None:
            local_checksum = checksums.pop(stage.local_index)
            if stage.local_operand is Source.INPUT:
                self._confirm_input(progress, span, local_checksum)
        is_intact = checksums == [operand.checksum for operand, _ in received]
        if stage.local_operand is Source.PARTIAL:
            is_intact &= progress.find_partial_sum(span)[2].is_intact()
        if not is_intact:
            self.has_corrupt_input = True
            self._store.discard_operands()
        if stage.is_final_sum:
            return sum_checksum
        progress.partial_sums.append((span, output, ArrayChecksum(output, sum_checksum)))
        return None
