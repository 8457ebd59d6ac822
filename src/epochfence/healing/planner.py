"""Chooses the base state from which a learner has the fewest bytes to fetch."""

from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass

from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.history import HistoryEntry
from epochfence.state.manifest import Manifest
from epochfence.state.shard import Shard
from epochfence.storage.stripe_file import StripeFile

StateVersion = tuple[int, str]
UPDATE_OVERHEAD_BYTES = 64 << 10
"""The cost of the round trips of one update, in bytes of a copy."""
REPLAY_COUNT_PER_COPY = 256
"""`apply_update` passes over the whole shard, so even a free update costs a part of a copy."""


@dataclass(frozen=True)
class HealPlan:
    base: StateVersion
    manifest: Manifest | None
    """The state to copy, or None if the live state is the base."""


def _find_checkpoint_plans(
    fetcher: Fetcher, bases: set[StateVersion], retained: StateVersion | None
) -> list[HealPlan]:
    """Sources can complete only the `retained` checkpoint; another must be whole on the disk."""
    return [
        HealPlan(base, manifest)
        for base in bases
        if (manifest := fetcher.read_local_manifest(base[1])) is not None
        and (base == retained or len(fetcher.find_local_chunks(manifest)) == manifest.chunk_count)
    ]


def _find_inherited_plan(
    shard: Shard, target_step: int, unusable: Collection[StateVersion]
) -> HealPlan | None:
    """Plan to install the saved copy of the previous process, if the job's history has it."""
    if (inherited := shard.get_inherited_base()) is None:
        return None
    base = (inherited.step, inherited.manifest.checksum)
    is_usable = 0 <= inherited.step <= target_step and base not in unusable
    return HealPlan(base, inherited.manifest) if is_usable else None


def plan_snapshot(
    fetcher: Fetcher, scope: FetchScope, position: StateVersion, snapshot: StateVersion
) -> HealPlan:
    if position == snapshot:
        return HealPlan(position, None)
    (manifest,) = fetcher.fetch_manifests(snapshot[1], snapshot[0], scope, is_update=False)
    return HealPlan(snapshot, manifest)


def choose_plan(
    shard: Shard,
    fetcher: Fetcher,
    local_files: list[StripeFile],
    scope: FetchScope,
    *,
    position: StateVersion,
    snapshot: StateVersion,
    checkpoint: StateVersion | None,
    target: HistoryEntry,
    unusable: Collection[StateVersion],
    is_job_running: bool,
) -> HealPlan:
    """`unusable` bases are not in the job's history, or lack chunks or updates."""
    step, checksum = position
    is_usable = bool(checksum) and position not in unusable and 0 <= step <= target.step
    inherited = _find_inherited_plan(shard, target.step, unusable)
    if inherited and inherited.base[0] > max(snapshot[0], step if is_usable else 0):
        return inherited
    if position == snapshot or (is_usable and step > snapshot[0]):
        return HealPlan(position, None)
    probe = FetchScope(scope.cancelled, is_missing_fatal=True)
    plans = [HealPlan(position, None)] if is_usable and step < snapshot[0] else []
    if inherited and inherited.base[0] < snapshot[0]:
        plans.append(inherited)
    older = {(f.step, f.checksum) for f in local_files if not f.is_update and f.step < snapshot[0]}
    plans += _find_checkpoint_plans(fetcher, older.difference(unusable), checkpoint)
    if snapshot == checkpoint == target[:2] and not is_job_running:
        # A run may have ended here, and the next one may have other update code. Only a saved step
        # in memory belongs to this run: an initial state or a checkpoint file may be older.
        plans = [p for p in plans if p.base[0] > 0 and (p is inherited or p.manifest is None)]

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

    local_bytes = {f.step: f.end_offset - f.data_offset for f in local_files if f.is_update}
    step_bytes = max(UPDATE_OVERHEAD_BYTES, shard.byte_count // REPLAY_COUNT_PER_COPY)

    def count_bytes(plan: HealPlan) -> int:
        steps = range(plan.base[0] + 1, snapshot[0] + 1)
        byte_count = len(steps) * (update_bytes + step_bytes)
        byte_count -= sum(min(n, update_bytes) for each, n in local_bytes.items() if each in steps)
        if plan.manifest is not None:
            present = shard.find_reusable_chunks(plan.manifest)
            present |= fetcher.find_local_chunks(plan.manifest)
            byte_count += shard.byte_count - sum(map(plan.manifest.get_chunk_bytes, present))
        return byte_count

    if manifest is None:
        if count_bytes(cheapest := min(plans, key=count_bytes)) <= shard.byte_count:
            return cheapest
        (manifest,) = fetcher.fetch_manifests(snapshot[1], snapshot[0], scope, is_update=False)
    return min([*plans, HealPlan(snapshot, manifest)], key=count_bytes)
