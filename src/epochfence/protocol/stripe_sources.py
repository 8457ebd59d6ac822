"""Disks that serve their stripes although their group has no session with all its ranks."""

from collections.abc import Iterable

from epochfence.protocol.records import Address, Directory, Message, Record

OFFER_INTERVAL_SECONDS = 1.0
OFFER_LIFETIME_SECONDS = 8.0
"""This exceeds two intervals between the Hello messages of a rank that waits for its leader."""


class StripeOffer(Record, frozen=True, array_like=True):
    """The chunk server at `address` reads a data directory of `rank` of `group`."""

    group: int
    rank: int
    address: Address


class OfferStripes(Message, frozen=True):
    """A launcher or the leader of an incomplete group repeats this while the offers hold."""

    job_id: str
    offers: tuple[StripeOffer, ...]


def select_sources(
    directory: Directory, offers: Iterable[StripeOffer], rank: int
) -> dict[int, Address]:
    """Return the sources of `rank`. A member's key is its group, and an offer's is negative."""
    offered = dict.fromkeys(offer.address for offer in offers if offer.rank == rank)
    members = {group: addresses[rank] for group, addresses in directory.items()}
    return members | {~index: address for index, address in enumerate(offered)}
