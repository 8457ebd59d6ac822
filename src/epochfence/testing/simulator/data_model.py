"""A model of the data plane in which states and updates are their own checksums."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import cache, lru_cache, reduce
from itertools import combinations
from operator import or_

from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    HardState,
    ProgressRecord,
    Stripe,
)

WITHDRAWN_STATE = "withdrawn"
MAX_DATA_COUNT = 6
CHUNK_COUNT = 420
"""Divisible by each row length up to MAX_DATA_COUNT."""
ALL_CHUNKS = (1 << CHUNK_COUNT) - 1
PARITY_COUNT = 2


def _list_column_offsets(data_count: int) -> list[int]:
    """Return the bit of each symbol of the code's first row. Parities follow all chunks."""
    row_count = CHUNK_COUNT // data_count
    parity_offset = (data_count - 1) * CHUNK_COUNT
    parities = range(parity_offset, parity_offset + PARITY_COUNT * row_count, row_count)
    return [*range(0, CHUNK_COUNT, row_count), *parities]


@cache
def _get_stripe_mask(stripe: Stripe) -> int:
    offsets = [0] * STRIPE_COPY_COUNT
    if stripe.data_count > 1:
        offsets = _list_column_offsets(stripe.data_count)
    columns = (
        (r, (stripe.index - r) % stripe.count) for r in range(CHUNK_COUNT // stripe.data_count)
    )
    return sum(1 << offsets[column] + row for row, column in columns if column < len(offsets))


@lru_cache(maxsize=4096)
def _is_decodable(mask: int) -> bool:
    """A row that lacks at most PARITY_COUNT symbols gives all its chunks."""
    previous = mask
    for data_count in range(2, MAX_DATA_COUNT + 1):
        offsets, all_rows = _list_column_offsets(data_count), (1 << CHUNK_COUNT // data_count) - 1
        once = twice = thrice = 0
        for lacking in (~(mask >> offset) & all_rows for offset in offsets):
            once, twice, thrice = (
                once | lacking,
                twice | (once & lacking),
                thrice | (twice & lacking),
            )
        mask |= sum((all_rows & ~thrice) << offset for offset in offsets[:data_count])
    return mask & ALL_CHUNKS == ALL_CHUNKS or (mask != previous and _is_decodable(mask))


@lru_cache(maxsize=4096)
def _count_fatal_losses(masks: tuple[int, ...]) -> int:
    for loss_count in range(min(STRIPE_COPY_COUNT, len(masks) + 1)):
        survivors = combinations(masks, len(masks) - loss_count)
        if not all(_is_decodable(reduce(or_, each, 0)) for each in survivors):
            return loss_count
    return STRIPE_COPY_COUNT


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
    """A bit mask of the stored chunks and parities, by checksum."""
    steps: dict[str, tuple[int, bool]] = field(default_factory=dict)
    """The step of each object, and whether it is a checkpoint."""
    is_full: bool = False
    is_copy: bool = False
    """Its files were copied since its last acknowledgement, which a leader detects."""

    def copy_disk(self) -> "Disk":
        return replace(self, chunks=dict(self.chunks), steps=dict(self.steps), is_full=False)

    def write_stripe(self, checksum: str, step: int, is_checkpoint: bool, stripe: Stripe) -> None:
        self.chunks[checksum] = self.chunks.get(checksum, 0) | _get_stripe_mask(stripe)
        self.steps[checksum] = (step, is_checkpoint)

    def retain_objects(self, checkpoint_steps: tuple[int, ...], log_floor: int) -> None:
        for checksum, (step, is_checkpoint) in list(self.steps.items()):
            is_kept = step in checkpoint_steps or step > max(checkpoint_steps, default=-1)
            if not (is_kept if is_checkpoint else step > log_floor):
                del self.steps[checksum], self.chunks[checksum]


def count_copies(disks: Iterable[Disk], checksum: str) -> int:
    """Return the fewest `disks` whose loss destroys a chunk of an object, up to three."""
    return _count_fatal_losses(tuple(disk.chunks.get(checksum, 0) for disk in disks))
