"""A model of the data plane in which states and updates are their own checksums."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    HardState,
    ProgressRecord,
    Stripe,
)

WITHDRAWN_STATE = "withdrawn"
MAX_GROUP_COUNT = 7
CHUNK_COUNT = 420
"""Divisible by every holder count up to MAX_GROUP_COUNT."""
ALL_CHUNKS = (1 << CHUNK_COUNT) - 1
_STRIPE_MASKS = {
    Stripe(index, count): sum(
        1 << chunk for chunk in range(CHUNK_COUNT) if (index - chunk) % count < STRIPE_COPY_COUNT
    )
    for count in range(1, MAX_GROUP_COUNT + 1)
    for index in range(count)
}


def compute_digest(*parts: object) -> str:
    return hashlib.blake2b(repr(parts).encode(), digest_size=6).hexdigest()


def compute_gradient(state: str, batch_index: int) -> str:
    return compute_digest("gradient", state, batch_index)


def compute_update(step: int, base: str, previous: str, gradients: Iterable[str]) -> str:
    return compute_digest("update", step, base, previous, sorted(gradients))


def apply_update(state: str, update: str) -> str:
    return compute_digest("state", state, update)


@dataclass
class SimulatedGradient:
    states: dict[int, str]
    """By batch of the sum, the state that it was computed from, or WITHDRAWN_STATE."""
    stage: str = ""
    """The Replica that computed it had this stage."""
    is_released: bool = False
    """No all-reduce of it can end before its release."""
    is_overwritten: bool = False


@dataclass(frozen=True)
class SimulatedUpdateLink:
    step: int
    base: str
    previous: str


@dataclass
class Disk:
    """What one member has synced."""

    job_id: str | None = None
    membership: HardState = field(default_factory=HardState)
    progress: ProgressRecord = field(default_factory=ProgressRecord)
    chunks: dict[str, int] = field(default_factory=dict)
    """A bit mask of the stored chunks, by checksum."""
    steps: dict[str, tuple[int, bool]] = field(default_factory=dict)
    """The step of each object, and whether it is a checkpoint."""
    is_full: bool = False
    is_copy: bool = False
    """Its files were copied since its last acknowledgement, which a leader detects."""

    def copy_disk(self) -> "Disk":
        return replace(self, chunks=dict(self.chunks), steps=dict(self.steps), is_full=False)

    def write_stripe(self, checksum: str, step: int, is_checkpoint: bool, stripe: Stripe) -> None:
        self.chunks[checksum] = self.chunks.get(checksum, 0) | _STRIPE_MASKS[stripe]
        self.steps[checksum] = (step, is_checkpoint)

    def retain_objects(self, checkpoint_steps: tuple[int, ...], log_floor: int) -> None:
        for checksum, (step, is_checkpoint) in list(self.steps.items()):
            is_kept = step in checkpoint_steps or step > max(checkpoint_steps, default=-1)
            if not (is_kept if is_checkpoint else step > log_floor):
                del self.steps[checksum], self.chunks[checksum]


def count_copies(disks: Iterable[Disk], checksum: str) -> int:
    """Return the fewest copies that any chunk of an object has, up to three."""
    once = twice = thrice = 0
    for disk in disks:
        mask = disk.chunks.get(checksum, 0)
        once, twice, thrice = once | mask, twice | (once & mask), thrice | (twice & mask)
    return (once, twice, thrice).count(ALL_CHUNKS)
