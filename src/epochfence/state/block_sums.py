"""Lets an optimizer hash the state's blocks while they are in its cache. See xxh3.h."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np

from epochfence.state.memory import Array, allocate_buffer

BLOCK_BYTES = 1 << 10
SUM_BYTES = 64
PAGE_BLOCK_COUNT = 1 << 13
"""A page of sums covers the largest chunk, and fits between the allocations of a heap."""
PARITY_WORD_COUNT = 509
"""A prime, so that a strided write spreads over the columns."""
NO_OFFSET = -1


def create_parity() -> Array:
    return np.zeros(PARITY_WORD_COUNT, np.uint64)


class BlockSums:
    """Valid from an update until the hash that follows it."""

    def __init__(self, offsets: Mapping[tuple[int, int], int], byte_count: int) -> None:
        """`offsets` has the position of each tensor in the state, by its address and size."""
        block_count = -(-byte_count // BLOCK_BYTES)
        self._offsets, self._claimed = offsets, set[int]()
        self._is_recorded, self.parity = allocate_buffer(block_count), create_parity()
        self.buffers: tuple[tuple[Array, ...], Array, Array] | None = None
        """None unless a tensor is claimed."""

    def clear_blocks(self) -> None:
        if self._claimed:
            self._claimed, self.buffers = set(), None
            self._is_recorded.fill(0)
            self.parity.fill(0)

    def claim_tensor(self, address: int, byte_count: int) -> int:
        """Return the offset of a tensor that the caller writes last in this update, or NO_OFFSET.

        Each block may be recorded once, since a second XOR would remove it from the parity.
        """
        if (offset := self._offsets.get((address, byte_count), NO_OFFSET)) != NO_OFFSET:
            assert offset not in self._claimed
            self._claimed.add(offset)
            if self.buffers is None:
                # On the heap, the sums reuse the memory of the step's gradients and activations.
                starts = range(0, len(self._is_recorded), PAGE_BLOCK_COUNT)
                pages = tuple(np.empty(PAGE_BLOCK_COUNT * SUM_BYTES, np.uint8) for _ in starts)
                self.buffers = (pages, self._is_recorded, self.parity)
        return offset


_offered: ContextVar[BlockSums | None] = ContextVar("block_sums", default=None)
get_offered_sums = _offered.get


@contextmanager
def offer_sums(sums: BlockSums | None) -> Iterator[None]:
    """Let the calling thread record into `sums`, or forbid that with None."""
    token = _offered.set(sums)
    try:
        yield
    finally:
        _offered.reset(token)
