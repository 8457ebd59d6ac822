"""Chooses between three copies and an erasure code for an epoch's updates.

A row of the code has `data_count` chunks and two parities, on consecutive holders. Any two of
them may be lost, as with three copies, which are the code with one chunk per row. But a third loss
is fatal more often, so the code is used only where no known fault takes three disks at once.
See journal/erasure-code.md.
"""

from collections.abc import Mapping, Sequence

from epochfence.protocol.failure_domains import has_shared_domain
from epochfence.protocol.records import STRIPE_COPY_COUNT, EpochRecord, Stripe, find_stripe

PARITY_COUNT = STRIPE_COPY_COUNT - 1
MAX_DATA_COUNT = 6
MAX_CODED_HOLDER_COUNT = 14
"""With more holders, copies cost each of them at most a fifth of an update."""
MIN_CODED_BYTES = 8 << 20
"""The write of a smaller update takes little longer than its sync."""


def _tolerates_adjacent_losses(holders: Sequence[int], data_count: int) -> bool:
    """Return whether any third of the groups with adjacent numbers may be lost, as in a zone."""
    count, ids = len(holders), sorted(holders)
    rows = [{*(2 * [*holders])[start:][: data_count + PARITY_COUNT]} for start in range(count)]
    losses = (ids[start:][: count // 3] for start in range(count))
    return all(len(row.intersection(lost)) <= PARITY_COUNT for lost in losses for row in rows)


def choose_data_count(holders: Sequence[int], paths: Mapping[int, Sequence[str]]) -> int:
    """Return the chunks per row. `paths` has each rank's domain, followed by its host."""
    if len(holders) > MAX_CODED_HOLDER_COUNT or has_shared_domain(holders, paths):
        return 1
    candidates = range(min(MAX_DATA_COUNT, len(holders) - PARITY_COUNT), 1, -1)
    return next((each for each in candidates if _tolerates_adjacent_losses(holders, each)), 1)


def find_step_stripe(epoch: EpochRecord, group: int, step: int) -> Stripe | None:
    """Return what `group` stores of the update of `step`, or of the state if that is 0."""
    stripe = find_stripe(epoch.holders, group)
    return stripe and Stripe(stripe.index, stripe.count, epoch.data_count if step else 1)


def select_stored_stripe(stripe: Stripe, update_bytes: int) -> Stripe:
    """Return `stripe`, but with copies if the update is small. All holders decide alike."""
    return stripe if update_bytes >= MIN_CODED_BYTES else Stripe(stripe.index, stripe.count)
