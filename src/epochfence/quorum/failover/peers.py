"""What a service knows about the job's other services. No safety property depends on it."""

import math
from collections.abc import Iterable

from epochfence.errors import ConfigurationError
from epochfence.protocol.discovery import MAX_LEARNED_ADDRESSES, ServiceAddresses, ServiceInfo
from epochfence.protocol.records import Address, parse_address

QUERY_SECONDS = 0.5
CONTACT_TIMEOUT_SECONDS = 1.5


class Peers:
    def __init__(self, own_address: Address | None, configured: Iterable[Address]) -> None:
        self.own_address = own_address
        self._known = ServiceAddresses(configured)
        self._heard_at: dict[Address, float] = {}
        self._working_at: dict[Address, float] = {}
        self._queried_at = -math.inf

    @property
    def has_peers(self) -> bool:
        return bool(self.own_address or self._known.get_addresses())

    def take_due_queries(self, now: float) -> list[Address]:
        if now - self._queried_at < QUERY_SECONDS:
            return []
        self._queried_at = now
        for times in (self._heard_at, self._working_at):
            for address in [a for a, at in times.items() if now - at > CONTACT_TIMEOUT_SECONDS]:
                del times[address]
        return [address for address in self._known.get_addresses() if address != self.own_address]

    def record_query(self, sender: Address, now: float) -> None:
        try:
            parse_address(str(sender))
        except ConfigurationError:
            return  # Every process of the job would dial it.
        self._known.learn_addresses([sender])
        self._heard_at[sender] = now

    def record_answer(self, address: Address, info: ServiceInfo | None, now: float) -> None:
        self._known.learn_addresses(info.addresses if info else ())
        if info and info.is_working:
            self._working_at[address] = now
        else:
            self._working_at.pop(address, None)

    @property
    def has_working_peer(self) -> bool:
        return bool(self._working_at)

    def get_working_addresses(self) -> tuple[Address, ...]:
        return tuple(self._working_at)

    def get_live_addresses(self) -> tuple[Address, ...]:
        """Return this service's address and those that query it, in the order of takeover."""
        live = {*self._heard_at, *filter(None, [self.own_address])}
        return tuple(sorted(live, key=str)[:MAX_LEARNED_ADDRESSES])

    def count_predecessors(self) -> int:
        live = self.get_live_addresses()
        return live.index(self.own_address) if self.own_address in live else len(live)
