"""Chooses the base state from which a learner has the fewest bytes to fetch."""

from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass

from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.history import HistoryEntry
from epochfence.state import Manifest, Shard

Position = tuple[int, str]
UPDATE_OVERHEAD_BYTES = 64 << 10
"""The cost of the round trips of one update, in bytes of a copy."""


@dataclass(frozen=True)
class Plan:
    base: Position
    manifest: Manifest | None
    """The state to copy, or None if the live state is the base."""


def choose_plan(
    shard: Shard,
    fetcher: Fetcher,
    scope: FetchScope,
    *,
    position: Position,
    snapshot: Position,
    checkpoint: Position | None,
    target: HistoryEntry,
    unusable: Collection[Position],
) -> Plan:
    """`unusable` bases are not in the job's history, or lack chunks or updates."""
    step, checksum = position
    is_usable = bool(checksum) and position not in unusable and 0 <= step <= target.step
    if position == snapshot or (is_usable and step > snapshot[0]):
        return Plan(position, None)
    probe = FetchScope(scope.cancelled, is_missing_fatal=True)
    plans = [Plan(position, None)] if is_usable and step < snapshot[0] else []
    if checkpoint is not None and checkpoint[0] < snapshot[0] and checkpoint not in unusable:
        manifest = fetcher.read_local_manifest(checkpoint[1])
        plans += [Plan(checkpoint, manifest)] if manifest is not None else []

    update_bytes = 0
    try:
        (manifest,) = fetcher.fetch_manifests(
            snapshot[1], snapshot[0], probe if plans else scope, is_update=False
        )
    except MissingDataError:
        # The sources may not have pinned yet, so assume that the whole snapshot must be copied.
        manifest = None
    if plans:
        with suppress(MissingDataError):
            update_bytes = fetcher.fetch_manifests(
                target.update_checksum, target.step, probe, is_update=True
            )[0].byte_count

    def count_bytes(plan: Plan) -> int:
        byte_count = (snapshot[0] - plan.base[0]) * (update_bytes + UPDATE_OVERHEAD_BYTES)
        if plan.manifest is not None:
            present = shard.find_reusable_chunks(plan.manifest)
            present |= fetcher.find_local_chunks(plan.manifest)
            byte_count += shard.byte_count - sum(map(plan.manifest.get_chunk_bytes, present))
        return byte_count

    if manifest is None:
        if count_bytes(cheapest := min(plans, key=count_bytes)) <= shard.byte_count:
            return cheapest
        (manifest,) = fetcher.fetch_manifests(snapshot[1], snapshot[0], scope, is_update=False)
    return min([*plans, Plan(snapshot, manifest)], key=count_bytes)
