"""The all-reduce of one member. Splits each operation into blocks and assigns them to lanes."""

import socket
import time
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence, Set
from concurrent.futures import Future
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple

import numpy as np

from epochfence.collective.frames import (
    BEFORE_FIRST_STEP,
    MAX_PAYLOAD_BYTES,
    Kind,
    OperationKey,
    hash_text,
)
from epochfence.collective.lane import Lane
from epochfence.collective.lane_pool import LanePool
from epochfence.collective.plans import GroupSet, split_range
from epochfence.collective.reduction import (
    Block,
    CollectiveError,
    InputProgress,
    Reduction,
    ResultSpan,
    Segment,
)
from epochfence.collective.send_meter import SendMeter
from epochfence.collective.slow_links import MIN_GROUP_COUNT, REPORT_ENCODING, LinkReport, SlowLinks
from epochfence.collective.topology import (
    Plan,
    Topology,
    Tuning,
    count_slices,
    count_variants,
    get_plan,
)
from epochfence.protocol.failure_domains import Sites
from epochfence.protocol.records import Address, InheritedSlices
from epochfence.state.memory import Array, shorten_switch_interval
from epochfence.transport.credentials import Token

MIN_BLOCK_FRACTION = 1 / 8
"""Of the largest block. Small blocks cost more per byte, but are ready sooner."""
MIN_COMPRESSED_BLOCK_FRACTION = 1 / 16
"""Counted in decoded bytes. Compression implies a slow link, which is idle until the first block is
ready and sends the last one after the backward pass (journal/gradient-compression.md)."""
TARGET_BLOCK_COUNT = 64
RECEIVING_SECONDS = 0.6
MAX_FULL_REPAIR_GROUPS = 40
"""Among more groups, a repair connects only to its own neighbors and to those of the lost ones,
which relay the results of their columns."""


def _iter_block_ranges(
    length: int, tensor_ends: Sequence[int], min_length: int, max_length: int
) -> Iterator[range]:
    """End a block at the first end of a tensor that it can, since tensors become ready whole."""
    start = 0
    while start < length:
        index = bisect_left(tensor_ends, start + min_length)
        stop = tensor_ends[index] if index < len(tensor_ends) else length
        yield from split_range(range(start, stop), -(-(stop - start) // max_length))
        start = stop


class _ReportExchange(NamedTuple):
    """The part of an operation that gives every member the link reports of all groups."""

    output: Array
    """By the index of the group in the epoch, its report divided by the operation's divisor."""
    level_count: int


class Collective:
    """Averages arrays over the groups of an epoch. No method waits for the network.

    `accept` and `get_unreachable` may be called from any thread, the other methods from one
    thread at a time. Callbacks of the futures run in an I/O thread and must not block.
    """

    def __init__(self, group: int, token: Token, tuning: Tuning | None = None) -> None:
        self._group = group
        self._tuning = tuning or Tuning()
        self._lanes = LanePool(group, token, self._tuning.is_paced)
        self._job_id: str | None = None
        self._peers: dict[int, Address] = {}
        self._groups: tuple[int, ...] = ()
        self._inherited: InheritedSlices | None = None
        self._sites: Sites = ()
        self._send_meter = SendMeter()
        self._slow_links = SlowLinks(group)
        self._report_exchange: _ReportExchange | None = None
        """Of the last operation, until its result is recorded."""
        self._measured_bytes = 0
        """The size of that operation, if its rates are still to be recorded."""
        self._segments: list[Segment] = []
        """Those of an operation that waits for its outputs."""
        self._block_plans: list[tuple[Plan, int, int]] = []
        """Of the last operation if it is resumable, each with its segment and first element."""
        self._key: OperationKey = (0, BEFORE_FIRST_STEP, 0, 0)
        self._reduction: Reduction | None = None

    @property
    def rejected_count(self) -> int:
        """The discarded frames: duplicates, and those of another job or an ended operation."""
        return sum(lane.rejected_count for lane in self._lanes)

    @property
    def finished_spans(self) -> Sequence[ResultSpan]:
        """The final results of the last operation.

        The sequence grows while that operation runs, and may be read from any thread.
        """
        return self._reduction.finished_spans if self._reduction else ()

    @property
    def late_results(self) -> Sequence[tuple[ResultSpan, Array]]:
        """The results of the last operation that have arrived after its abort, with their bytes.

        The sequence may grow, and may be read from any thread.
        """
        return self._reduction.late_results if self._reduction else ()

    @property
    def has_own_results(self) -> bool:
        """Whether the last operation has computed every result that this member owns."""
        return self._reduction is not None and not self._reduction.missing_sum_count

    def accept(self, accepted: socket.socket) -> None:
        """Take ownership of an authenticated socket of Channel.COLLECTIVE."""
        self._lanes.route_socket(accepted, None)

    def set_epoch(
        self,
        job_id: str,
        epoch: int,
        peers: dict[int, Address],
        inherited: InheritedSlices | None = None,
        *,
        sites: Sites = (),
        saved_step: int | None = None,
    ) -> None:
        """Abort the running operation and connect to `peers`, which includes this group.

        `sites` divides the peers into sets that each send the others only their sum. They replace
        `inherited`, since the site of an absent group is unknown. With `saved_step`, an epoch that
        only removes groups keeps the slow groups that the step after it had.
        """
        self._sites, inherited = sites, None if sites else inherited
        if self._group not in peers:
            raise ValueError(f"peers {sorted(peers)} do not include group {self._group}")
        self.abort()
        self._record_reports()
        if (job_id, epoch) != (self._job_id, self._key[0]):
            # An admitted group has no selection, and a repair or a fetch yields none.
            is_next = (job_id, epoch) == (self._job_id, self._key[0] + 1) and not sites
            if saved_step is not None and is_next and peers.items() <= self._peers.items():
                self._slow_links.discard_selections(saved_step + 1)
            else:
                self._slow_links.discard_selections(None)
            self._job_id, self._key = job_id, (epoch, BEFORE_FIRST_STEP, 0, 0)
        self._peers, self._groups, self._inherited = dict(peers), tuple(sorted(peers)), inherited
        slow_groups = self._slow_links.get_slow_groups((epoch, 0, (saved_step or 0) + 1, 0))
        neighbors = {
            peer: peers[peer]
            for slice_groups in {(), inherited.groups if inherited else ()}
            for peer in self._find_neighbors(self._group, slice_groups, slow_groups)
        }
        lane_counts = self._tuning.get_lane_limits(len(peers))
        self._lanes.set_epoch(hash_text(job_id), epoch, neighbors, *lane_counts)

    def start_reduce(
        self,
        step: int,
        attempt: int,
        segments: list[Segment],
        contributors: frozenset[int],
        layout_digest: str,
        inputs: InputProgress | None = None,
        phase: int = 0,
        divisor: int | None = None,
    ) -> Future[None]:
        """Start writing the mean of the inputs of `contributors` to the outputs of `segments`.

        The future is cancelled by an abort, or fails with CollectiveError. Once it is done, the
        arrays are no longer accessed. Without `inputs`, all elements are ready. An attempt may have
        several operations, with ascending `phase`. `divisor` replaces the number of contributors.

        A resumable operation may start without outputs. It only exchanges operands until
        `set_outputs`.
        """
        self._check_contributors(segments, contributors)
        self._check_arrays(segments)
        self.abort()
        self._record_reports()
        key = (self._key[0], attempt, step, phase)
        if key <= self._key:
            refused: Future[None] = Future()
            reason = f"epoch, attempt, step and phase {key} do not follow {self._key}"
            refused.set_exception(CollectiveError((), reason))
            return refused
        self._key = key
        tuning, byte_count = self._tuning, sum(segment.output_bytes for segment in segments)
        slice_groups = self._get_slice_groups(step)
        group_count = len(slice_groups or self._groups)
        topology = tuning.select_topology(group_count, byte_count)
        lanes = self._lanes.ensure_lanes(tuning.count_active_lanes(group_count, byte_count))
        lane_count = len(lanes)
        window_blocks = tuning.get_window_blocks(lane_count)
        is_resumable = byte_count >= tuning.min_resumable_bytes
        is_large = byte_count >= tuning.min_balanced_bytes and group_count >= MIN_GROUP_COUNT
        is_balanced = is_large and is_resumable and topology.is_sliced and not self._sites
        slow_groups = self._slow_links.get_slow_groups(key) if is_balanced else frozenset()
        has_reports = is_balanced and self._slow_links.is_report_due(key)
        self._measured_bytes = byte_count if is_balanced and not phase else 0
        blocks = self._split_blocks(
            topology, lane_count, segments, contributors, slice_groups, slow_groups
        )
        shapes = [(s.encoding.input_dtype.itemsize, s.output_bytes, s.length) for s in segments]
        divisor = divisor or len(contributors)
        layout = hash_text(
            f"{layout_digest} {shapes} {sorted(contributors)} {divisor} {slice_groups} "
            f"{sorted(slow_groups)} {has_reports} {tuning}"
        )
        sum_count = sum(block.plan.final_sum_count for block in blocks)
        reduction = Reduction(
            key, layout, divisor, lane_count, self._abort_lanes, sum_count, is_resumable
        )
        reduction.slow_groups = slow_groups
        self._block_plans = [(b.plan, b.output_index, b.start) for b in blocks if is_resumable]
        outputs = [segment.output for segment in segments if segment.output is not None]
        is_early = len(outputs) < len(segments)
        assert is_resumable or not is_early, "only a resumable operation may lack its outputs"
        self._reduction, self._segments = reduction, segments
        if has_reports:
            block = self._create_report_block(contributors, slow_groups, len(blocks))
            output = np.empty(block.length, REPORT_ENCODING.output_dtype)
            self._report_exchange = _ReportExchange(output, topology.level_count)
            blocks.append(block)
        if not is_early:
            self._attach_outputs(outputs)
        # The lanes run beside the program's backward pass, and need the GIL for every frame.
        scope = ExitStack()
        scope.enter_context(shorten_switch_interval())
        reduction.future.add_done_callback(lambda _: scope.close())
        peers = self._find_neighbors(self._group, slice_groups, slow_groups) if slow_groups else ()
        neighbors = {peer: self._peers[peer] for peer in peers}
        inputs = inputs or InputProgress([(i, 0, s.length) for i, s in enumerate(segments)])
        inputs.on_change = partial(self._notify_lanes, lanes)
        for index, lane in enumerate(lanes):
            share = blocks[index::lane_count]
            call = partial(lane.start_operation, reduction, share, window_blocks, inputs, neighbors)
            if not lane.poller.post_call(call):
                reduction.release_lane(False)
        return reduction.future

    def set_outputs(self, outputs: list[Array]) -> None:
        """Let the operation that has started without outputs compute and receive its results."""
        pairs = zip(self._segments, outputs, strict=True)
        self._check_arrays([segment._replace(output=output) for segment, output in pairs])
        self._attach_outputs(outputs)
        self._notify_lanes(self._lanes)

    def _attach_outputs(self, outputs: list[Array]) -> None:
        assert self._reduction is not None
        internal = [self._report_exchange.output] if self._report_exchange else []
        self._reduction.outputs, self._segments = [*outputs, *internal], []

    def _create_report_block(
        self, contributors: GroupSet, slow_groups: GroupSet, index: int
    ) -> Block:
        """Its plan ignores `slow_groups`, so members that disagree on them exchange frames."""
        groups, slice_groups = self._groups, self._get_slice_groups(self._key[2])
        reports = np.zeros((len(groups), len(LinkReport._fields)), REPORT_ENCODING.input_dtype)
        own_report = self._slow_links.get_own_report(is_slow=self._group in slow_groups)
        reports[groups.index(self._group)] = own_report
        topology = self._tuning.select_topology(len(slice_groups or groups), 0)
        shape = (reports.size, REPORT_ENCODING, slice_groups)
        plan = get_plan(topology, groups, self._group, contributors, *shape)
        return Block(plan, reports.ravel(), len(self._segments), 0, reports.size, index, True)

    def _record_reports(self) -> None:
        """Call this once the last operation has ended, and before the groups change."""
        exchange, self._report_exchange, reduction = self._report_exchange, None, self._reduction
        byte_count, self._measured_bytes = self._measured_bytes, 0
        if not byte_count or reduction is None or not reduction.has_succeeded:
            return
        # Otherwise a group that is no longer measured would stay slow.
        if reduction.input_rates or self._group in reduction.slow_groups:
            self._slow_links.record_own_rates(reduction.input_rates, byte_count)
        if exchange is None:
            return
        rows = (exchange.output * reduction.divisor).reshape(len(self._groups), -1).tolist()
        reports = dict(zip(self._groups, map(LinkReport._make, rows), strict=True))
        self._slow_links.record_reports(reduction.key, reports, exchange.level_count)

    def _find_neighbors(
        self, group: int, slice_groups: tuple[int, ...], slow_groups: GroupSet
    ) -> GroupSet:
        """Return the peers of `group` both with and without `slow_groups`."""
        find = partial(self._tuning.find_neighbors, self._groups, group, slice_groups, self._sites)
        return find(frozenset()) | find(slow_groups)

    def find_result_holders(self, lost_groups: Set[int]) -> set[int]:
        """Return the groups from which this one can copy the results that it lacks."""
        groups, slice_groups = self._groups, self._get_slice_groups(self._key[2])
        if len(groups) <= MAX_FULL_REPAIR_GROUPS:
            return set(groups) - lost_groups - {self._group}
        slow_groups = self._reduction.slow_groups if self._reduction else frozenset()
        neighbors = set(self._find_neighbors(self._group, slice_groups, slow_groups))
        for lost in neighbors & lost_groups:
            neighbors |= self._find_neighbors(lost, slice_groups, slow_groups)
        return neighbors - lost_groups - {self._group}

    def list_relayed_ranges(self) -> list[tuple[int, int, int]] | None:
        """Return the segment, start and length of each result that a repair passes on to its row.

        None means that every member's `find_result_holders` has all survivors.
        """
        if len(self._groups) <= MAX_FULL_REPAIR_GROUPS:
            return None
        return [
            (segment, start + hop.span.start, len(hop.span))
            for plan, segment, start in self._block_plans
            for stage in plan.stages[:-1]
            for hop in stage.receives
            if hop.kind is Kind.RESULT
        ]

    def release_memory(self) -> None:
        """Free the operands that were kept for a repeated operation."""
        for lane in self._lanes:
            lane.poller.post_call(lane.release_memory)

    def _get_slice_groups(self, step: int) -> tuple[int, ...]:
        inherited = self._inherited
        return inherited.groups if inherited and step <= inherited.last_step else ()

    @staticmethod
    def _notify_lanes(lanes: Iterable[Lane]) -> None:
        for lane in lanes:
            lane.poller.post_call(lane.read_inputs)

    def abort(self) -> None:
        """Cancel the running operation. On return, its arrays are no longer accessed."""
        reduction = self._reduction
        if reduction is None or reduction.released.is_set():
            return
        self._abort_lanes(reduction)
        # Without this wait, a lane could checksum and send inputs that the caller has already
        # overwritten, and a peer would complete with a wrong result. It lasts one poll iteration.
        if not self._lanes.is_lane_thread():
            reduction.released.wait()

    def get_unreachable(self) -> tuple[int, ...]:
        """Return the groups that the running operation needs and that are silent for a second."""
        return tuple(sorted({peer for lane in self._lanes for peer in lane.unreachable}))

    def measure_send_seconds(self) -> float:
        """Return for how long this member's link was busy. Call this once after each step's end.

        A slow group returns the time that it would need as an owner, and so remains a straggler.
        """
        is_slow = self._reduction is not None and self._group in self._reduction.slow_groups
        return self._send_meter.measure_step(self._iter_sockets()) * (2 if is_slow else 1)

    def _iter_sockets(self) -> Iterator[socket.socket]:
        yield from next(iter(self._lanes)).get_sockets().values()

    def is_receiving(self) -> bool | None:
        """Return whether the running operation has recently received data. None if none runs."""
        reduction = self._reduction
        if reduction is None or reduction.released.is_set() or reduction.outputs is None:
            return None
        return time.monotonic() - max(lane.received_at for lane in self._lanes) < RECEIVING_SECONDS

    def close(self) -> None:
        self._lanes.close()
        self._reduction, self._segments = None, []

    def _abort_lanes(self, reduction: Reduction) -> None:
        reduction.is_aborted = True
        for lane in self._lanes:
            lane.poller.post_call(partial(lane.abort_operation, reduction))

    def _check_contributors(self, segments: list[Segment], contributors: frozenset[int]) -> None:
        if not contributors or not contributors.issubset(self._groups):
            raise ValueError(
                f"contributors {sorted(contributors)} must be a non-empty subset of the epoch's "
                f"groups {list(self._groups)}"
            )
        if self._group in contributors and any(segment.input is None for segment in segments):
            raise ValueError(f"input is None, but group {self._group} is a contributor")

    @staticmethod
    def _check_arrays(segments: list[Segment]) -> None:
        for segment in segments:
            encoding, source, output, _ = segment
            if output is not None and not (
                output.dtype == encoding.output_dtype and output.ndim == 1 and output.flags.carray
            ):
                raise ValueError(
                    f"output {output.dtype}{output.shape} must be a flat contiguous writable "
                    f"{encoding.output_dtype} array"
                )
            if source is None:
                continue
            expected = (encoding.input_dtype, (segment.length,), True)
            if (source.dtype, source.shape, source.flags.c_contiguous) != expected:
                raise ValueError(
                    f"input {source.dtype}{source.shape} must be a contiguous "
                    f"{encoding.input_dtype}{expected[1]} array"
                )
            if output is not None and np.may_share_memory(source, output):
                raise ValueError("inputs and outputs must not overlap")

    def _split_blocks(
        self,
        topology: Topology,
        lane_count: int,
        segments: list[Segment],
        contributors: frozenset[int],
        slice_groups: tuple[int, ...],
        slow_groups: GroupSet = frozenset(),
    ) -> list[Block]:
        blocks: list[Block] = []
        byte_count = sum(segment.output_bytes for segment in segments)
        block_bytes = self._tuning.get_block_bytes(
            topology, slice_groups or self._groups, byte_count, self._sites, slow_groups
        )
        max_bytes = min(block_bytes, -(-byte_count // lane_count))
        slice_count = count_slices(topology, slice_groups or self._groups, self._sites, slow_groups)
        variant_count = count_variants(topology, self._groups, slice_groups, slow_groups)
        for index, segment in enumerate(segments):
            encoding, source, _, tensor_ends = segment
            item_bytes = encoding.output_dtype.itemsize
            target_length = byte_count // TARGET_BLOCK_COUNT // item_bytes
            is_compressed = encoding.decoded_item_bytes > item_bytes
            fraction = MIN_COMPRESSED_BLOCK_FRACTION if is_compressed else MIN_BLOCK_FRACTION
            min_bytes = int(fraction * block_bytes)
            min_length = max(1, target_length, min_bytes // encoding.decoded_item_bytes)
            # An input or a partial sum can have several times the bytes of its result.
            frame_length = MAX_PAYLOAD_BYTES // max(
                item_bytes, encoding.input_dtype.itemsize, encoding.partial_dtype.itemsize
            )
            lengths = min_length, max(1, min(max_bytes // item_bytes, slice_count * frame_length))
            for span in _iter_block_ranges(segment.length, tensor_ends, *lengths):
                shape = (
                    len(span),
                    encoding,
                    slice_groups,
                    len(blocks) % variant_count,
                    self._sites,
                    slow_groups,
                )
                plan = get_plan(topology, self._groups, self._group, contributors, *shape)
                part = None if source is None else source[span.start : span.stop]
                blocks.append(Block(plan, part, index, span.start, len(span), len(blocks)))
        return blocks
