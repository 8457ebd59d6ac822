"""The stripes that disks outside the complete groups have offered to this term."""

import math

from epochfence.protocol.stripe_sources import OFFER_LIFETIME_SECONDS, OfferStripes, StripeOffer


class OfferTable:
    def __init__(self) -> None:
        self._offers: dict[int, dict[StripeOffer, tuple[str, float]]] = {}
        """By group, this has the job id and the expiry time of each offer."""
        self.added_at = -math.inf
        """This is the last time at which an offer was new instead of repeated."""

    def record_offers(self, message: OfferStripes, now: float) -> bool:
        """Return whether an offer is new."""
        has_new_offer = False
        for offer in message.offers:
            known = self._offers.setdefault(offer.group, {})
            for expired in [each for each, (_, expires_at) in known.items() if expires_at < now]:
                del known[expired]
            has_new_offer |= offer not in known
            known[offer] = (message.job_id, now + OFFER_LIFETIME_SECONDS)
        self.added_at = now if has_new_offer else self.added_at
        return has_new_offer

    def remove_group(self, group: int) -> None:
        self._offers.pop(group, None)

    def list_offers(self, job_id: str, now: float) -> tuple[StripeOffer, ...]:
        return tuple(
            offer
            for known in self._offers.values()
            for offer, (offered_id, expires_at) in known.items()
            if offered_id == job_id and now <= expires_at
        )
