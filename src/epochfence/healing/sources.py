"""What the downloads of one fetcher know about their sources. Only their speed depends on it."""

import random
import threading
from bisect import bisect_left
from collections.abc import Callable, Container, Iterable
from functools import lru_cache

from epochfence.protocol.records import STRIPE_COPY_COUNT, Address, Stripe
from epochfence.state.manifest import get_stripe_chunks

MAX_STRIPE_COUNTS = 16
"""The holders are remembered for this many values of `Stripe.count`."""
_generator = random.Random()
"""The global generator belongs to the training program."""


@lru_cache(maxsize=2048)
def _get_chunk_set(chunk_count: int, index: int, count: int) -> frozenset[int]:
    return frozenset(get_stripe_chunks(chunk_count, Stripe(index, count)))


class SourceIndex:
    """Thread-safe. Objects of one epoch have equal stripes, so one probe per source finds all."""

    def __init__(self) -> None:
        self.useful: set[Address] = set()
        """They have sent chunks, so they probably have an open connection."""
        self.unresponsive: set[Address] = set()
        """Their last request has failed or is overdue."""
        self._lock = threading.Lock()
        self._holders: dict[int, dict[int, Address]] = {}
        """By `Stripe.count` and `Stripe.index`."""
        self._indexes: dict[int, dict[Address, int]] = {}
        """The inverse of `_holders`."""
        self._rotation = _generator.getrandbits(30)
        """Each fetcher always selects the same holders, and different fetchers different ones."""

    def order_addresses(
        self, addresses: tuple[Address, ...], is_remote: Callable[[Address], bool]
    ) -> list[Address]:
        """Return `addresses` in the order in which a new download probes them."""
        ordered = _generator.sample(addresses, len(addresses))
        useful, unresponsive = self.useful, self.unresponsive
        return sorted(ordered, key=lambda a: (a in unresponsive, is_remote(a), a not in useful))

    def record_stripe(self, address: Address, stripe: Stripe) -> None:
        with self._lock:
            holders = self._holders[stripe.count] = self._holders.pop(stripe.count, {})
            indexes = self._indexes.setdefault(stripe.count, {})
            if address in indexes:
                del holders[indexes.pop(address)]
            if stripe.index in holders:
                del indexes[holders[stripe.index]]
            holders[stripe.index], indexes[address] = address, stripe.index
            if len(self._holders) > MAX_STRIPE_COUNTS:
                oldest_count = next(iter(self._holders))
                del self._holders[oldest_count], self._indexes[oldest_count]

    def has_stripe(self, address: Address, stripe_count: int) -> bool:
        return address in self._indexes.get(stripe_count, ())

    def find_holder(
        self, stripe_count: int, chunk_count: int, chunks: set[int], eligible: Container[Address]
    ) -> tuple[Address, frozenset[int]] | None:
        """Return an `eligible` source that probably has some of `chunks`, and all that it has."""
        holders = self._holders.get(stripe_count, {})
        for chunk in self._rotate_chunks(chunks, chunk_count) if holders else ():
            candidates = []
            for offset in range(STRIPE_COPY_COUNT):
                copy_index = (offset + self._rotation) % STRIPE_COPY_COUNT
                index = (chunk * stripe_count // chunk_count + copy_index) % stripe_count
                address = holders.get(index)
                if address is not None and address in eligible and address not in self.unresponsive:
                    candidates.append((address, _get_chunk_set(chunk_count, index, stripe_count)))
            if candidates:
                return max(candidates, key=lambda candidate: len(candidate[1] & chunks))
        return None

    def _rotate_chunks(self, chunks: set[int], chunk_count: int) -> Iterable[int]:
        ordered, first = sorted(chunks), self._rotation % chunk_count
        split = bisect_left(ordered, first)
        return ordered[split:] + ordered[:split]
