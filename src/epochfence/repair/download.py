"""Copies the results that a member lacks from the other survivors of an attempt.

Each member decides alone. Results of one attempt are equal wherever they are, and those of the
withheld block exist only once every gradient is verified, so any complete set is the update.
"""

import logging
import math
import socket
import threading
import time
from collections import Counter, deque
from collections.abc import Mapping, Sequence

import numpy as np
from xxhash import xxh3_64_intdigest

from epochfence.errors import ProtocolError, RefusedError
from epochfence.protocol.records import Address
from epochfence.repair.coverage import Coverage, Span
from epochfence.repair.server import (
    MAX_REQUEST_BYTES,
    Inventory,
    ResultRequest,
    Results,
    shorten_retransmissions,
)
from epochfence.state.memory import Array
from epochfence.transport.blocking import receive_frame, send_frame, set_kernel_timeouts, shut_down
from epochfence.transport.credentials import Token
from epochfence.transport.framing import MAX_FRAME_BYTES
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking
from epochfence.transport.stream import receive_buffers

logger = logging.getLogger(__name__)
ROUND_INTERVAL_SECONDS, RELAY_TIMEOUT_SECONDS = 0.03, 1.0
"""Rounds that obtain nothing are repeated for this long, since the sources may obtain more."""
FIRST_CHALLENGE_TIMEOUT_SECONDS = 0.3
"""A full queue may drop a segment of the TCP handshake, which TCP repeats only after 1 s."""
INVENTORY_TIMEOUT_SECONDS = 1.0
"""After this time, a round starts without the missing inventories if the others suffice."""
LATE_INVENTORY_SECONDS = 0.05
"""Once the answers cover the update, a source that may have failed too is awaited this long."""
SILENCE_TIMEOUT_SECONDS = 2
RECEIVING_SECONDS = 0.6
MIN_REQUEST_BYTES = 96 << 10
REQUESTS_PER_SOURCE = 32
"""Small requests let fast sources do the work of slow ones, and keep the links' queues short."""
MAX_OPEN_REQUEST_COUNT = 2
MIN_OVERDUE_SECONDS, OVERDUE_FACTOR = 0.03, 2
"""The open requests are overdue after this many times the duration that the rate so far implies."""


class _Round:
    """One inventory of each source, and the requests that follow from them."""

    def __init__(self, lengths: list[int], held: list[Span], source_count: int) -> None:
        self.claimed, self.offered = Coverage(lengths, held), Coverage(lengths, held)
        self.received = Coverage(lengths, held)
        self.holder_counts: Counter[Span] = Counter()
        self.unanswered_count = source_count
        self.busy_groups: set[int] = set()
        """The sources that have answered, and have open requests or may claim a span."""
        self.idle_groups: set[int] = set()
        """Those whose spans are all claimed."""
        self.is_started = self.is_ended = False
        self.permits_overlap = False
        """With two levels, one source has a slice whole and another in parts. A span that is partly
        claimed is requested only once the disjoint ones are overdue or do not suffice."""
        self.started_at = self.progressed_at = 0.0
        self.received_bytes = self.open_bytes = 0

    def get_overdue_time(self) -> float:
        """Return when the link is idle if no span arrives, so that duplicates delay nothing."""
        if not (self.received_bytes and self.idle_groups):
            return math.inf
        rate = self.received_bytes / max(MIN_OVERDUE_SECONDS, self.progressed_at - self.started_at)
        return self.progressed_at + max(
            MIN_OVERDUE_SECONDS, OVERDUE_FACTOR * self.open_bytes / rate
        )


class ResultDownload:
    """Call `complete_results` in a thread of its own. The other methods are thread-safe."""

    def __init__(
        self,
        results: Results,
        sources: Mapping[int, Address],
        token: Token,
        relayed_ranges: Sequence[tuple[int, int, int]] | None = None,
    ) -> None:
        """Nothing else may write `results.outputs` any more.

        If `sources` are only some of the survivors, `relayed_ranges` has the segment, start and
        length of the results that other members can obtain only through this one.
        """
        self.is_result_lost = False
        """No source has some relayed result, so the repairs of other members would fail too."""
        self._is_relaying = relayed_ranges is not None
        self._relayed_spans = [(*elements, 0) for elements in relayed_ranges or ()]
        self._results: Results | None = results
        self._key, self._sources, self._token = results.key, dict(sources), token
        self._lengths = [len(output) for output in results.outputs]
        self._item_bytes = [output.itemsize for output in results.outputs]
        self._held = list(results.spans)
        self._relayed = Coverage(self._lengths, self._relayed_spans)
        self._late_results, self._late_count = results.late_results, 0
        self._condition = threading.Condition()
        self._connections: set[socket.socket] = set()
        self._received_at = time.monotonic()

    def is_receiving(self) -> bool | None:
        """Return whether data has recently arrived, or None once the download has ended."""
        is_recent = time.monotonic() - self._received_at < RECEIVING_SECONDS
        return None if self._results is None else is_recent

    def cancel(self) -> None:
        """On return, the outputs are neither written nor referenced."""
        with self._condition:
            self._results = None
            for connection in self._connections:
                shut_down(connection)
            self._condition.notify_all()

    def complete_results(self) -> list[Span] | None:
        """Return spans that cover the outputs, or None if the sources lack some result."""
        deadline = math.inf
        try:
            while not Coverage(self._lengths, self._held).is_complete:
                held_count = len(self._held)
                if time.monotonic() > deadline or not self._run_round():
                    return None
                if len(self._held) > held_count:
                    deadline = math.inf
                else:
                    deadline = min(deadline, time.monotonic() + RELAY_TIMEOUT_SECONDS)
                    time.sleep(ROUND_INTERVAL_SECONDS)
        finally:
            self.cancel()
        return self._held

    def _run_round(self) -> bool:
        """Return False if the sources that answer lack a result that no relay will give them."""
        with self._condition:
            current = _Round(self._lengths, self._held, len(self._sources))
            for group in self._sources:
                threading.Thread(
                    target=self._use_source,
                    args=(current, group),
                    name="epochfence-repair",
                    daemon=True,
                ).start()

            def has_all_answers() -> bool:
                return self._results is None or not current.unanswered_count

            def can_start() -> bool:
                has_relayed = all(map(current.offered.has_span, self._relayed_spans))
                return current.offered.is_complete or (self._is_relaying and has_relayed)

            wait_for = self._condition.wait_for
            wait_for(
                lambda: has_all_answers() or current.offered.is_complete, INVENTORY_TIMEOUT_SECONDS
            )
            wait_for(lambda: has_all_answers() or can_start(), SILENCE_TIMEOUT_SECONDS)
            self.is_result_lost = self._is_relaying and not (
                can_start() or current.unanswered_count
            )
            if can_start():
                wait_for(has_all_answers, LATE_INVENTORY_SECONDS)
                current.is_started, current.started_at = True, time.monotonic()
                self._condition.notify_all()
                self._wait_for_spans(current)
            current.is_ended = True
            self._condition.notify_all()
            return current.is_started and self._results is not None

    def _wait_for_spans(self, current: _Round) -> None:
        """One lost packet can stop a flow for seconds, so idle sources repeat overdue requests."""
        while self._results is not None and not current.received.is_complete:
            if not current.busy_groups and current.permits_overlap:
                return
            seconds = current.get_overdue_time() - time.monotonic()
            if current.busy_groups and seconds > 0:
                self._condition.wait(min(seconds, SILENCE_TIMEOUT_SECONDS))
            else:
                self._release_claims(current)

    def _release_claims(self, current: _Round) -> None:
        current.claimed, current.permits_overlap = Coverage(self._lengths, self._held), True
        current.busy_groups |= current.idle_groups
        current.idle_groups.clear()
        current.progressed_at = time.monotonic()
        self._condition.notify_all()

    def _connect_source(self, address: Address) -> socket.socket:
        arguments = (address, Channel.RESULTS, self._token, SILENCE_TIMEOUT_SECONDS)
        try:
            return connect_blocking(*arguments, FIRST_CHALLENGE_TIMEOUT_SECONDS)
        except TimeoutError:
            return connect_blocking(*arguments)

    def _use_source(self, current: _Round, group: int) -> None:
        has_answered, connection = False, None
        try:
            connection = self._connect_source(self._sources[group])
            with self._condition:
                self._connections.add(connection)
            set_kernel_timeouts(connection, SILENCE_TIMEOUT_SECONDS, SILENCE_TIMEOUT_SECONDS)
            shorten_retransmissions(connection)
            send_frame(connection, ResultRequest(self._key))
            spans = receive_frame(connection, Inventory, MAX_FRAME_BYTES).spans
            if not all(map(current.offered.is_valid, spans)):
                raise ProtocolError("an inventory has a result outside the update")
            has_answered = True
            useful = self._offer_spans(current, group, spans)
            while self._wait_for_work(current, group):
                self._download_spans(connection, current, useful)
                self._mark_idle(current, group)
        except (OSError, RefusedError, KeyError) as error:
            logger.debug("cannot copy results from group %d: %r", group, error)
            with self._condition:
                self._sources.pop(group, None)
        finally:
            with self._condition:
                current.unanswered_count -= not has_answered
                current.busy_groups.discard(group)
                if connection is not None:
                    self._connections.discard(connection)
                    connection.close()
                self._condition.notify_all()

    def _offer_spans(
        self, current: _Round, group: int, spans: tuple[Span, ...]
    ) -> list[tuple[int, Span]]:
        """Wait for the round's start, and return the useful spans with their indexes."""
        with self._condition:
            useful = [entry for entry in enumerate(spans) if not current.claimed.has_span(entry[1])]
            for _, span in useful:
                current.offered.add_span(span)
                current.holder_counts[span] += 1
            current.unanswered_count -= 1
            current.busy_groups.add(group)
            self._condition.notify_all()
            self._condition.wait_for(lambda: current.is_started or current.is_ended)
            # Other members wait for the relayed ones, and no other source has the rarest.
            is_relayed, counts = self._relayed.overlaps_span, current.holder_counts
            return sorted(useful, key=lambda entry: (not is_relayed(entry[1]), counts[entry[1]]))

    def _count_bytes(self, span: Span) -> int:
        return span[2] * self._item_bytes[span[0]]

    def _wait_for_work(self, current: _Round, group: int) -> bool:
        """Return False once the round has ended."""
        with self._condition:
            self._condition.wait_for(lambda: current.is_ended or group in current.busy_groups)
            return not current.is_ended

    def _mark_idle(self, current: _Round, group: int) -> None:
        with self._condition:
            current.busy_groups.remove(group)
            current.idle_groups.add(group)
            self._condition.notify_all()

    def _claim_spans(
        self, current: _Round, remaining: deque[tuple[int, Span]], min_bytes: int
    ) -> dict[int, Span]:
        """Return the spans of the next request by their indexes, or none if all are claimed."""
        request, byte_count = {}, 0
        with self._condition:
            for span, data in self._late_results[self._late_count :]:
                self._late_count += 1
                self._store_span(current, span, data)
            is_running = not current.is_ended and self._results is not None
            claimed = current.claimed
            is_claimed = claimed.has_span if current.permits_overlap else claimed.overlaps_span
            while is_running and remaining and byte_count < min_bytes:
                index, span = remaining.popleft()
                if not is_claimed(span):
                    current.claimed.add_span(span)
                    request[index] = span
                    byte_count += self._count_bytes(span)
            current.open_bytes += byte_count
        return request

    def _download_spans(
        self, connection: socket.socket, current: _Round, useful: list[tuple[int, Span]]
    ) -> None:
        """Return once all of `useful` is claimed, and this source's part of it has arrived."""
        useful_bytes = sum(self._count_bytes(span) for _, span in useful)
        min_bytes = max(MIN_REQUEST_BYTES, useful_bytes // REQUESTS_PER_SOURCE)
        remaining, open_requests = deque(useful), deque[dict[int, Span]]()
        buffer = np.empty(0, np.uint8)
        while True:
            while len(open_requests) < MAX_OPEN_REQUEST_COUNT and (
                request := self._claim_spans(current, remaining, min_bytes)
            ):
                send_frame(connection, ResultRequest(self._key, tuple(request)), MAX_REQUEST_BYTES)
                open_requests.append(request)
            if not open_requests:
                return
            for span in open_requests.popleft().values():
                byte_count = self._count_bytes(span)
                buffer = buffer if len(buffer) >= byte_count else np.empty(byte_count, np.uint8)
                self._receive_span(connection, current, span, buffer[:byte_count])

    def _store_span(self, current: _Round, span: Span, data: Array) -> None:
        if self._results is not None and not current.received.has_span(span):
            self._results.get_bytes(span)[:] = data
            self._held.append(span)
            current.received.add_span(span)
            current.claimed.add_span(span)
            if self._relayed.overlaps_span(span):
                self._results.relayed_spans.append(span)

    def _receive_span(
        self, connection: socket.socket, current: _Round, span: Span, data: Array
    ) -> None:
        unfilled = data.data
        while unfilled:
            unfilled = unfilled[receive_buffers(connection, [unfilled], socket.MSG_WAITALL) :]
            self._received_at = time.monotonic()
        # A span may overlap verified elements, so it is verified before it is copied.
        if xxh3_64_intdigest(data.data) != span[3]:
            raise ProtocolError(f"a result of {len(data)} bytes has an incorrect checksum")
        with self._condition:
            self._store_span(current, span, data)
            current.received_bytes += len(data)
            current.open_bytes -= len(data)
            current.progressed_at = self._received_at
            # While no source is idle, neither the round's end nor a duplicate is near.
            if current.idle_groups or current.received.is_complete:
                self._condition.notify_all()
