"""Replays updates on the live state. Runs on the training thread."""

import time
from collections.abc import Callable

from epochfence.healing.feed import UpdateFeed
from epochfence.healing.history import History, HistoryEntry
from epochfence.state.shard import Shard
from epochfence.state.update import Update

BATCH_SECONDS = 0.5
"""A learner that is behind hashes its state, and yields the training thread, this often."""


class ChecksumMismatchError(Exception):
    """A replay gave another state than the job saved."""


def replay_batch(
    shard: Shard,
    feed: UpdateFeed,
    history: History,
    apply_update: Callable[[Update], object],
) -> int:
    """Apply consecutive updates, verify the result and return their count.

    The position is invalid while the state is unverified, and stays so after an error.
    """
    base_step = shard.position[0]
    deadline = time.monotonic() + BATCH_SECONDS
    reached = None
    while (update := feed.take_update()) is not None:
        reached = history.get_entry(update.link.step)
        shard.invalidate_position()
        apply_update(update)
        del update  # Its buffer can take the next update.
        history.forget_step(reached.step - 1)
        remaining_seconds = deadline - time.monotonic()
        is_last = reached.step >= history.target.step or remaining_seconds <= 0
        if is_last or not feed.wait_for_update(remaining_seconds):
            break
    if reached is None:
        return 0
    verify_replay(shard, base_step, reached)
    return reached.step - base_step


def verify_replay(shard: Shard, base_step: int, reached: HistoryEntry) -> None:
    manifest = shard.compute_manifest()
    if manifest.checksum != reached.checksum:
        raise ChecksumMismatchError(
            f"replaying steps {base_step + 1} to {reached.step} gave checksum "
            f"{manifest.checksum}, but the job saved {reached.checksum}"
        )
    shard.set_position(manifest, reached.step)
