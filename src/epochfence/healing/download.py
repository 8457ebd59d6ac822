"""Fetches one object from many sources. One thread schedules; exchanges run on others."""

import math
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from queue import Empty, Queue
from typing import Protocol

from epochfence.healing.decoder import Decoder
from epochfence.healing.exchange import Exchange
from epochfence.healing.messages import MAX_REQUEST_CHUNK_COUNT, Request, TransferTag, expand_ranges
from epochfence.healing.pacing import LinkEstimate, RateLimiter
from epochfence.healing.receive_window import ReceiveWindow
from epochfence.healing.runner import ExchangeRunner
from epochfence.healing.sources import SourceIndex
from epochfence.protocol.records import Address, Stripe
from epochfence.state.layout import copy_memory
from epochfence.state.manifest import Manifest, decode_manifest
from epochfence.state.saved_copy import Staging
from epochfence.storage.parity import get_first_parity, get_symbol_limit
from epochfence.storage.stripe_file import StripeFile

LOCAL_RETRY_SECONDS = 1.0
TICK_SECONDS, LONG_TICK_SECONDS = 0.005, 0.04
"""The latter applies while a download only waits for responses."""
MAX_EXCHANGE_COUNT = 32
FULL_WINDOW_STREAM_COUNT = 3
FIRST_PROBE_COUNT, PROBE_CONCURRENCY = 2, 6
PREFETCH_SOURCE_COUNT = 32
"""All members finish the same chunks, so a prefetch probes further sources only slowly."""
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.01, 0.25
REFRESH_SECONDS = 0.1
MAX_PROBE_BYTES = 1 << 20
RECEIVING_FACTOR = 4
"""A request whose bytes still arrive is overdue this many times later."""
SLOW_SOURCE_SECONDS = 20.0
"""A source whose requests have timed out for less than this long may still have the data."""
MAX_CORRUPTION_COUNT = 3
CORRUPTION_MEMORY_SECONDS = 10.0
_generator = random.Random()
"""The global generator belongs to the training program."""


class DownloadCancelledError(Exception):
    """The caller cancelled the download, or its staging buffer was revoked."""


@dataclass(frozen=True, eq=False)
class Transfer:
    tag: TransferTag
    addresses: tuple[Address, ...]


class DownloadContext(Protocol):
    """The connections, local disks and counters that all downloads of one fetcher share."""

    transfer: Transfer | None
    client_id: int
    sources: SourceIndex
    runner: ExchangeRunner
    missing: dict[str, str]
    window: ReceiveWindow

    def is_remote(self, address: Address) -> bool: ...
    def count_received(self, manifest: Manifest, byte_count: int, rejected_count: int) -> None: ...
    def read_local_manifest(self, checksum: str) -> Manifest | None: ...
    def read_local_chunks(self, staging: Staging) -> None: ...
    def find_local_files(self, checksum: str) -> list[StripeFile]: ...


@dataclass(eq=False)
class _Source:
    address: Address
    available: set[int] = field(default_factory=set)
    least_served: set[int] = field(default_factory=set)
    corruption_counts: Counter[int] = field(default_factory=Counter)
    is_probed: bool = False
    is_learner: bool = False
    is_contended: bool = False
    query_time: float = -math.inf
    """The start of the request that determined `available`."""
    first_timeout_time: float | None = None
    """The start of the first of the consecutive requests that have timed out."""
    timeout_count: int = 0
    """Each lengthens the timeout, since an overloaded source may answer every request late."""
    request_time: float = 0.0
    """No request is sent before this time."""
    probe_time: float = 0.0
    backoff_seconds: float = MIN_BACKOFF_SECONDS

    def back_off(self, now: float) -> None:
        self.request_time = self.probe_time = now + self.backoff_seconds * _generator.uniform(
            0.5, 1.5
        )
        self.backoff_seconds = min(MAX_BACKOFF_SECONDS, 2 * self.backoff_seconds)

    def draw_cost(self, unrelayed: set[int]) -> tuple[int, float]:
        """Return a sort key. Learners are preferred, which spares the members' links.

        But a seed is first for `unrelayed` chunks: each second that it idles delays all learners.
        """
        if self.is_learner:
            # One that has just sent a chunk has a free upload slot and an open congestion window.
            return 1 if self.backoff_seconds == MIN_BACKOFF_SECONDS else 2, -self.probe_time
        return 3 if unrelayed.isdisjoint(self.least_served) else 0, _generator.random()


class Download:
    """`report_missing` gets the chunks that no source offers, or None for the manifest."""

    def __init__(
        self,
        fetcher: DownloadContext,
        checksum: str,
        cancelled: threading.Event,
        report_missing: Callable[[set[int] | None], None],
        link: LinkEstimate,
        limiter: RateLimiter | None,
        *,
        waits_for_slow_sources: bool,
    ) -> None:
        self.manifests: list[Manifest] = []
        self.stripes: tuple[Stripe | None, ...] = ()
        """What the source of `manifests` has stored of each."""
        self._fetcher = fetcher
        self._checksum = checksum
        self._cancelled = cancelled
        self._report_missing = report_missing
        self._link = link
        self._limiter = limiter
        self._waits_for_slow_sources = waits_for_slow_sources
        self._transfer: Transfer | None = None
        self._sources: dict[Address, _Source] = {}
        """Those that were sent a request. No step of a successful download iterates over all."""
        self._unasked: dict[Address, None] = {}
        """The other sources, in the order of their probes."""
        self._offering: dict[Address, _Source] = {}
        """It includes each source that offers a needed chunk."""
        self._lost_offers: dict[Address, _Source] = {}
        """They offered chunks until their last request failed, so they are probed first."""
        self._stripe_count = 0
        """The number of the object's holders, once a file has shown it."""
        self._is_prefetch = False
        self._update_count = 1
        self._is_exhausted = False
        """No responsive source offers a needed chunk, and each has been asked."""
        self._exchanges: list[Exchange] = []
        # In CPython 3.11, SimpleQueue.get blocks forever if its timeout expires at a wake-up.
        self._finished: Queue[Exchange] = Queue()
        self._staging: Staging | None = None
        self._needed: set[int] = set()
        self._decoder: Decoder | None = None
        """It exists once a source or a local file has parities."""
        self._rebuilt: set[int] = set()
        """The needed chunks that are not requested, since parities replace them."""
        self._uncovered: set[int] | None = set()
        """The chunks that no source offers, or None for the manifest."""
        self._uncovered_time = -math.inf
        self._manifest_count = 0
        self._rotation = _generator.getrandbits(30)
        self._last_probe_time = self._corruption_reset_time = time.monotonic()
        self._last_chunk_time = self._local_read_time = time.monotonic()

    def fetch_manifests(self, count: int) -> list[Manifest]:
        """Return the object's manifest, then up to `count - 1` of the preceding updates."""
        self._manifest_count = count
        self._run_until(lambda: bool(self.manifests))
        return self.manifests

    def fetch_chunks(self, staging: Staging) -> None:
        """Complete `staging`."""
        self._adopt_staging(staging)
        self._run_until(lambda: not self._needed)

    def prefetch_chunks(self, staging: Staging, is_saved: Callable[[], bool]) -> None:
        """Fill the provisional `staging` until `is_saved()`. Requests may then still be running."""
        self._adopt_staging(staging)
        self._is_prefetch = True
        self._run_until(is_saved)

    def fetch_bundle(self, staging: Staging, update_count: int, stripe_count: int) -> None:
        """Fill `staging` with those chunks of a bundle that responsive sources offer."""
        self._update_count, self._stripe_count = update_count, stripe_count
        self._adopt_staging(staging)
        self._run_until(lambda: not self._needed or self._is_exhausted)

    def adopt_requests(self, prefetch: "Download") -> None:
        """Take over the requests of `prefetch`, so that neither bytes nor connections are lost."""
        self._transfer, self._finished = prefetch._transfer, prefetch._finished
        self._exchanges, prefetch._exchanges = prefetch._exchanges, []
        self._sources = {
            address: _Source(address, source.available)
            for address, source in prefetch._sources.items()
        }
        self._unasked, self._offering = prefetch._unasked, self._sources.copy()

    def _adopt_staging(self, staging: Staging) -> None:
        self._staging, self._manifest_count = staging, 0
        self.manifests = [staging.manifest]
        self._needed = set(range(len(staging.targets))) - staging.chunks.keys()
        offers = (max(source.available, default=0) for source in self._sources.values())
        self._create_decoder(has_remote_parities=max(offers, default=0) >= len(staging.targets))

    def _create_decoder(self, *, has_remote_parities: bool) -> None:
        entries = self._fetcher.find_local_files(self._checksum)
        if entries and entries[0].is_update and entries[0].stripe.data_count == 1:
            self._stripe_count = self._stripe_count or entries[0].stripe.count
        has_parities = has_remote_parities or any(each.stripe.data_count > 1 for each in entries)
        if self._staging and has_parities and self._update_count == 1:
            self._decoder = Decoder(self._staging, entries)

    def close(self) -> None:
        """Stop all requests. Small probes run to their end, which keeps their connections."""
        is_large = any(len(each.encoding) > MAX_PROBE_BYTES for each in self.manifests[:1])
        for exchange in self._exchanges:
            if exchange.request.chunks or (is_large and exchange.request.manifest_count):
                exchange.cancel_request()

    def _run_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            if self._cancelled.is_set() or (self._staging and self._staging.is_revoked):
                raise DownloadCancelledError
            self._adopt_transfer()
            timeout = TICK_SECONDS
            if self._transfer is not None and (self._needed or self._staging is None):
                timeout = self._schedule_requests(time.monotonic())
            with suppress(Empty):
                self._finish_exchange(self._finished.get(timeout=timeout))
                while not self._finished.empty():
                    self._finish_exchange(self._finished.get())
            self._retry_local_reads(time.monotonic())
        self._report_missing(set())

    def _retry_local_reads(self, now: float) -> None:
        """The only copy of missing data may be in a local file whose read failed."""
        if (
            now - self._local_read_time < LOCAL_RETRY_SECONDS
            or self._checksum not in self._fetcher.missing
            or any(exchange.request.chunks for exchange in self._exchanges)
        ):
            return
        if self._staging is not None:
            self._fetcher.read_local_chunks(self._staging)
            self._needed -= self._staging.chunks.keys()
            if self._decoder is not None:
                self._decoder.set_local_files(self._fetcher.find_local_files(self._checksum))
        elif not self.manifests and (manifest := self._fetcher.read_local_manifest(self._checksum)):
            self.manifests = [manifest]
        self._local_read_time = time.monotonic()

    def _adopt_transfer(self) -> None:
        previous, transfer = self._transfer, self._fetcher.transfer
        if transfer is previous:
            return
        self._transfer = transfer
        is_same = previous is not None and transfer is not None and previous.tag == transfer.tag
        kept, fetcher = self._sources if is_same else {}, self._fetcher
        addresses = transfer.addresses if transfer else ()
        addresses_in_order = fetcher.sources.order_addresses(addresses, fetcher.is_remote)
        self._unasked = dict.fromkeys(addresses_in_order)
        self._sources = {a: source for a, source in kept.items() if a in self._unasked}
        for address in self._sources:
            del self._unasked[address]
        self._offering, self._lost_offers = self._sources.copy(), {}
        for exchange in self._exchanges:
            if exchange.address not in self._sources:
                exchange.cancel_request()

    def _add_source(self, address: Address) -> _Source:
        del self._unasked[address]
        source = self._sources[address] = _Source(address)
        return source

    def _find_holder(self, chunks: set[int]) -> tuple[Address, frozenset[int]] | None:
        """Return an unasked source whose stripe of an earlier object had some of `chunks`."""
        if not self._stripe_count or self._decoder is not None:
            return None
        return self._fetcher.sources.find_holder(
            self._stripe_count, self.manifests[0].chunk_count, chunks, self._unasked
        )

    def _add_holder(self, chunks: set[int]) -> _Source | None:
        """The holder needs no probe, since the response to a request also lists its chunks."""
        if (holder := self._find_holder(chunks)) is None:
            return None
        source = self._offering[holder[0]] = self._add_source(holder[0])
        source.available = set(holder[1])
        return source

    def _find_stragglers(self, now: float) -> list[Exchange]:
        """Return the slow last requests. Beside an all-reduce, a TCP flow can starve for seconds.

        The link is idle meanwhile, so a duplicate is free unless other learners need the sources.
        """
        streams = [each for each in self._exchanges if each.request.chunks]
        if (
            now - self._last_chunk_time < self._link.get_tail_timeout(len(streams))
            or self._needed.difference(self._rebuilt, *(each.request.chunks for each in streams))
            or any(source.is_learner or source.is_contended for source in self._sources.values())
        ):
            return []
        return [each for each in streams if now - each.start_time > self._link.median_seconds]

    def _find_overdue(self, now: float) -> list[Exchange]:
        """Each overdue transfer raises the threshold, so a slow link is not flooded."""
        overdue: list[Exchange] = []
        threshold_seconds = self._link.overdue_seconds
        stragglers = self._find_stragglers(now)
        for exchange in self._exchanges:
            seconds = now - exchange.start_time
            # Another probe would only receive the same manifest.
            is_late = seconds > RECEIVING_FACTOR * threshold_seconds and exchange.request.chunks
            if exchange in stragglers or (
                seconds > threshold_seconds and (is_late or not exchange.is_receiving())
            ):
                overdue.append(exchange)
                threshold_seconds *= 1.5 if exchange.request.chunks else 1
        return overdue

    def list_silent_sources(self) -> list[Address]:
        return [each.address for each in self._sources.values() if each.first_timeout_time]

    def _is_answer_pending(self, source: _Source, now: float) -> bool:
        """Return whether `source` may have data that it has not offered yet."""
        if not source.is_probed or not self._waits_for_slow_sources:
            return not source.is_probed
        since = source.first_timeout_time
        is_slow = since is not None and now - since < SLOW_SOURCE_SECONDS
        # An older answer may precede a relay's receipt of the data, or be a transient failure.
        return is_slow or source.query_time < self._uncovered_time

    def _report_uncovered(self, uncovered: set[int] | None, now: float) -> None:
        """Report `uncovered` as missing once each source was asked after its last change."""
        if uncovered != self._uncovered:
            self._uncovered, self._uncovered_time = uncovered, now
        is_missing = uncovered != set() and not (
            self._unasked or any(self._is_answer_pending(s, now) for s in self._sources.values())
        )
        self._report_missing(uncovered if is_missing else set())

    def _replace_absent_chunks(self, stalled: set[Address]) -> None:
        """Decode what the parities give, and choose those for the chunks that no source sends."""
        assert self._staging is not None and self._decoder is not None
        chunks = self._decoder.decode_rows()
        self._accept_chunks(chunks, self._staging, is_private=True)
        timely = [each for each in self._sources.values() if each.address not in stalled]
        self._needed.intersection_update(range(self._staging.manifest.chunk_count))
        self._rebuilt = set()
        is_asked = self._fetcher.sources.unresponsive.issuperset(self._unasked)
        if is_asked and all(source.query_time > -math.inf for source in timely):
            self._rebuilt, parities = self._decoder.plan_rows(
                self._needed,
                set().union(*(source.available for source in timely)),
                set().union(*(source.available for source in self._sources.values())),
            )
            self._needed |= parities

    def _schedule_requests(self, now: float) -> float:
        """Return the seconds after which to repeat this, unless an exchange finishes earlier."""
        self._fetcher.window.update_window()
        overdue = self._find_overdue(now)
        stalled = {exchange.address for exchange in overdue}
        if self._decoder is not None:
            self._replace_absent_chunks(stalled)
            self._offering = self._sources  # Any parity may become needed.
        requested = self._needed - self._rebuilt
        offering = [s for s in self._offering.values() if not s.available.isdisjoint(requested)]
        if self._staging is not None:
            self._offering = {source.address: source for source in offering}
        uncovered = requested.difference(*(source.available for source in offering))
        self._report_uncovered(uncovered if self.manifests else None, now)
        is_starved = not self.manifests
        if self._staging is not None:
            is_starved = self._request_chunks(now, offering, overdue)
            uncovered.difference_update(*(source.available for source in offering))
            is_starved = is_starved or (bool(uncovered) and not self._find_holder(uncovered))
        self._probe_sources(now, overdue, is_starved, len(offering), has_uncovered=bool(uncovered))
        self._fetcher.sources.unresponsive.update(
            exchange.address for exchange in overdue if exchange.response is None
        )
        if now - self._corruption_reset_time > CORRUPTION_MEMORY_SECONDS:
            self._corruption_reset_time = now
            for source in self._sources.values():
                source.corruption_counts.clear()
        self._is_exhausted = not offering and self._has_asked_responsive_sources(overdue)
        is_polling = self._is_prefetch or self._limiter or (is_starved and not self._unasked)
        is_polling = is_polling or any(source.request_time > now for source in offering)
        return LONG_TICK_SECONDS if self._exchanges and not is_polling else TICK_SECONDS

    def _has_asked_responsive_sources(self, overdue: list[Exchange]) -> bool:
        awaited = (self._sources.get(e.address) for e in self._exchanges if e not in overdue)
        return self._fetcher.sources.unresponsive.issuperset(self._unasked) and all(
            source is None or source.is_probed for source in awaited
        )

    def _may_start_exchange(self, overdue: list[Exchange], address: Address | None = None) -> bool:
        """One exchange may wait for a thread, so that each download gets its share of them."""
        runner = self._fetcher.runner
        if len(self._exchanges) >= MAX_EXCHANGE_COUNT:
            return False
        if address in self._fetcher.sources.unresponsive:
            return runner.has_idle_thread(is_unresponsive=True) or not self._exchanges
        return runner.has_idle_thread() or len(self._exchanges) == len(overdue)

    def _request_chunks(self, now: float, offering: list[_Source], overdue: list[Exchange]) -> bool:
        """Fill the free streams. Returns True if one stays free for lack of a source."""
        assert self._staging is not None
        manifest, is_remote = self._staging.manifest, self._fetcher.is_remote
        stalled = {exchange.address for exchange in overdue}
        ready = [s for s in offering if s.request_time <= now and s.address not in stalled]
        # The first source to answer does not get all the work while others are yet to be asked.
        is_spread = len(offering) < self._link.stream_count and (
            bool(self._unasked)
            or any(not (s.is_probed or s.address in stalled) for s in self._sources.values())
        )
        load_limit = 2 if is_spread else MAX_EXCHANGE_COUNT
        requested = self._needed - self._rebuilt
        while self._may_start_exchange(overdue):
            streams = [each for each in self._exchanges if each.request.chunks]
            timely = [each for each in streams if each not in overdue]
            unclaimed = requested.difference(*(each.request.chunks for each in streams))
            claimable = requested.difference(*(each.request.chunks for each in timely))
            count = self._link.count_batch_chunks(manifest.chunk_bytes, manifest.byte_count)
            if self._limiter is not None:
                allowance = self._limiter.get_allowance(manifest.chunk_bytes)
                count = min(count, int(allowance // manifest.chunk_bytes))
            if len(timely) >= self._link.stream_count or count <= 0 or not claimable:
                return False
            # Requests for small updates can fill the window's streams but not the link.
            if len(timely) >= FULL_WINDOW_STREAM_COUNT and self._fetcher.window.is_full:
                return False
            loads = Counter(each.address for each in streams)
            usable = [s for s in ready if loads[s.address] < (1 if s.is_contended else load_limit)]
            for pool in (unclaimed, claimable):
                if candidates := [s for s in usable if not s.available.isdisjoint(pool)]:
                    break
                if pool and (holder := self._add_holder(pool)):
                    offering.append(holder)
                    ready += (candidates := [holder])
                    break
            else:
                return True
            if not all(s.is_learner or is_remote(s.address) for s in candidates):
                # Remote chunks would delay the all-reduce of the members on this machine.
                candidates = [s for s in candidates if not is_remote(s.address)]
            unrelayed = pool.difference(*(s.available for s in offering if s.is_learner))
            source = min(candidates, key=lambda s: (loads[s.address], s.draw_cost(unrelayed)))
            self._request_batch(source, pool, count, offering, is_duplicate=pool is claimable)
        return False

    def _request_batch(
        self,
        source: _Source,
        pool: set[int],
        count: int,
        offering: list[_Source],
        *,
        is_duplicate: bool,
    ) -> None:
        assert self._staging is not None and self._transfer is not None
        manifest = self._staging.manifest
        candidates = source.available & pool
        candidates = candidates - source.corruption_counts.keys() or candidates
        # A seed first sends each chunk once; learners then get it from each other.
        least_served = set() if source.is_learner else candidates & source.least_served
        candidates = least_served or candidates
        holder_counts: Counter[int] = Counter()
        for other in offering if len(candidates) > count else ():
            if len(other.available) < manifest.chunk_count:
                holder_counts.update(other.available & candidates)
        # Rarest first. Ties follow a random rotation, which keeps a batch contiguous.
        rotation = _generator.getrandbits(30) if source.is_contended else self._rotation
        ordered = sorted(
            candidates, key=lambda i: (holder_counts[i], (i + rotation) % manifest.chunk_count)
        )
        indexes = tuple(sorted(ordered[: min(count, MAX_REQUEST_CHUNK_COUNT)]))
        if self._limiter is not None:
            self._limiter.charge_bytes(sum(map(manifest.get_chunk_bytes, indexes)))
        request = Request(
            self._transfer.tag,
            self._fetcher.client_id,
            self._checksum,
            chunks=indexes,
            is_conditional=bool(least_served),
            copy_index=source.corruption_counts[indexes[0]],
            update_count=self._update_count,
        )
        self._start_exchange(
            Exchange(
                source.address,
                request,
                self._staging,
                is_duplicate=is_duplicate or indexes[-1] >= manifest.chunk_count,
                timeout_count=source.timeout_count,
            )
        )

    def _iterate_unasked(self, *, has_uncovered: bool) -> Iterator[Address]:
        """Yield the next address to probe, for as long as the caller probes it."""
        index = self._fetcher.sources
        while self._unasked:
            # A known holder is asked for its chunks once they are needed.
            stripe_count = self._stripe_count if has_uncovered else 0
            useful = (
                address
                for address in self._unasked
                if address not in index.unresponsive and not index.has_stripe(address, stripe_count)
            )
            yield next(useful, None) or next(iter(self._unasked))

    def _iterate_due_sources(self, now: float, *, has_uncovered: bool) -> Iterator[Address]:
        """Yield the addresses in the order of their probes."""

        def list_due(sources: dict[Address, _Source]) -> list[Address]:
            busy = {exchange.address for exchange in self._exchanges}
            due = [s for s in sources.values() if s.probe_time <= now and s.address not in busy]
            return [source.address for source in sorted(due, key=lambda s: s.probe_time)]

        yield from list_due(self._lost_offers)
        if self._has_enough_sources:
            yield from list_due(self._sources)
        yield from self._iterate_unasked(has_uncovered=has_uncovered)
        yield from list_due(self._sources)

    @property
    def _has_enough_sources(self) -> bool:
        return self._is_prefetch and len(self._sources) >= PREFETCH_SOURCE_COUNT

    def _probe_sources(
        self,
        now: float,
        overdue: list[Exchange],
        is_starved: bool,
        offering_count: int,
        *,
        has_uncovered: bool,
    ) -> None:
        assert self._transfer is not None
        probe_count = sum(not e.request.chunks and e not in overdue for e in self._exchanges)
        has_unclaimed = self._needed.difference(*(e.request.chunks for e in self._exchanges))
        lacks_sources = offering_count + probe_count < self._link.stream_count
        is_exploring = is_starved or (lacks_sources and bool(has_unclaimed))
        has_answer = any(source.is_probed for source in self._sources.values())
        probe_limit = PROBE_CONCURRENCY if has_answer else FIRST_PROBE_COUNT
        interval_seconds = TICK_SECONDS if is_starved else REFRESH_SECONDS
        is_due = now - self._last_probe_time >= interval_seconds
        if probe_count >= probe_limit or not (is_exploring or is_due):
            return
        for address in self._iterate_due_sources(now, has_uncovered=has_uncovered):
            if probe_count >= probe_limit or not self._may_start_exchange(overdue):
                return
            if not self._may_start_exchange(overdue, address):
                if address in self._unasked:
                    return
                continue
            source = self._sources.get(address)
            if (source and source.is_probed) or not is_exploring or self._has_enough_sources:
                if not is_due:
                    return
                self._last_probe_time, is_due = now, False
            source = source or self._add_source(address)
            tag, client_id = self._transfer.tag, self._fetcher.client_id
            request = Request(
                tag,
                client_id,
                self._checksum,
                self._manifest_count,
                update_count=self._update_count,
            )
            self._start_exchange(Exchange(address, request, timeout_count=source.timeout_count))
            probe_count += 1

    def _start_exchange(self, exchange: Exchange) -> None:
        self._exchanges.append(exchange)
        self._fetcher.runner.start_exchange(exchange, self._finished.put)

    def _finish_exchange(self, exchange: Exchange) -> None:
        self._exchanges.remove(exchange)
        is_adopted = exchange.request.checksum != self._checksum
        if self._staging is not None and exchange.request.chunks:
            if is_adopted:
                exchange.verify_chunks(self._staging)
            self._collect_chunks(exchange, self._staging)
        source = self._sources.get(exchange.address)
        if source is None or exchange.is_interrupted or is_adopted:
            return
        now = time.monotonic()
        source.corruption_counts.update(exchange.corrupt)
        response, previous = exchange.response, source.available
        source.is_probed = response is None or not response.is_superseded
        source.query_time = exchange.start_time
        timeout_time = source.first_timeout_time or exchange.start_time
        source.first_timeout_time = timeout_time if exchange.has_timed_out else None
        source.timeout_count += exchange.has_timed_out
        self._lost_offers.pop(source.address, None)
        if exchange.has_failed and previous:
            self._lost_offers[source.address] = source
        source.available = set()
        if response is not None and not self.manifests:
            self._decode_manifests(exchange.manifest_encodings)
            self.stripes = response.stripes
        if response is None or exchange.has_failed or not self.manifests:
            source.back_off(now)
            return
        chunk_count = self.manifests[0].chunk_count
        symbols = expand_ranges(response.available, get_symbol_limit(chunk_count))
        source.available = symbols.difference(
            range(chunk_count, get_first_parity(chunk_count)),
            (i for i, count in source.corruption_counts.items() if count >= MAX_CORRUPTION_COUNT),
        )
        self._offering[source.address] = source
        for stripe in dict.fromkeys(reversed(response.stripes)):
            if stripe is not None and stripe.data_count == 1:
                self._fetcher.sources.record_stripe(source.address, stripe)
                if stripe == response.stripes[0]:
                    self._stripe_count = stripe.count
        if self._decoder is None and max(source.available, default=0) >= chunk_count:
            self._create_decoder(has_remote_parities=True)
        source.least_served = expand_ranges(response.least_served, chunk_count)
        source.is_learner, source.is_contended = response.is_learner, response.is_contended
        if response.is_reducing and not response.is_contended:
            self._link.record_reduce(len(self._sources) + len(self._unasked))
        if exchange.verified or (not exchange.request.chunks and source.available - previous):
            source.backoff_seconds = MIN_BACKOFF_SECONDS
            source.probe_time = now + MIN_BACKOFF_SECONDS
        else:
            source.back_off(now)
            if not exchange.request.chunks:
                source.request_time = now

    def _decode_manifests(self, encodings: list[bytes]) -> None:
        checksum = self._checksum
        for encoding in encodings:
            if (manifest := decode_manifest(encoding, checksum)) is None:
                return
            self.manifests.append(manifest)
            checksum = manifest.link.previous_checksum if manifest.link else ""

    def _collect_chunks(self, exchange: Exchange, staging: Staging) -> None:
        manifest = staging.manifest
        self._fetcher.count_received(manifest, exchange.received_bytes, len(exchange.corrupt))
        if self._limiter is not None:
            requested_bytes = sum(map(manifest.get_chunk_bytes, exchange.request.chunks))
            self._limiter.charge_bytes(exchange.received_bytes - requested_bytes)
        if not exchange.verified:
            return
        self._last_chunk_time = time.monotonic()
        if not exchange.has_failed and (response := exchange.response):
            self._link.record_latency(exchange.latency_seconds, is_reducing=response.is_reducing)
            is_shared = response.is_learner or response.is_contended
            self._link.record_request(
                exchange.received_bytes, exchange.duration_seconds, is_shared=is_shared
            )
            self._fetcher.sources.useful.add(exchange.address)
        chunks = {i: view for i, view in exchange.verified.items() if i < manifest.chunk_count}
        if self._decoder is not None and (source := self._sources.get(exchange.address)):
            for index in exchange.verified.keys() - chunks.keys():
                self._decoder.add_parity(index, exchange.verified[index], source.corruption_counts)
                self._needed.discard(index)
        self._accept_chunks(chunks, staging, is_private=exchange.is_duplicate)

    def _accept_chunks(
        self, chunks: dict[int, memoryview], staging: Staging, *, is_private: bool
    ) -> None:
        """Stop other requests for the verified `chunks`, and copy those in private buffers."""
        for other in self._exchanges:
            if chunks.keys().isdisjoint(other.request.chunks):
                continue
            if not other.is_duplicate or chunks.keys() >= set(other.request.chunks):
                other.stop_writing()
                if not other.is_duplicate and (slow_source := self._sources.get(other.address)):
                    slow_source.request_time = time.monotonic() + MAX_BACKOFF_SECONDS
        if is_private:
            with suppress(InterruptedError), staging.register_writer(lambda: None):
                for index in chunks.keys() - staging.chunks.keys():
                    copy_memory(staging.targets[index], chunks[index])
                    staging.chunks[index] = staging.targets[index]
        self._needed -= chunks.keys() & staging.chunks.keys()
