"""The update of a step that is not saved yet. A learner fetches it during the all-reduce.

It has no digests and no checksum, so it is requested by step. Its chunks may come from an attempt
that is aborted later, and count only once they match the manifest in the step's commit record.
It has the dense tensors only, since the size of the sparse ones is not known in advance.
"""

import weakref
from collections import Counter
from collections.abc import Sequence
from functools import cached_property

from epochfence.state.manifest import (
    DIGEST_BYTES,
    ChunkSet,
    Manifest,
    TensorSpec,
    UpdateLink,
    choose_chunk_bytes,
)
from epochfence.state.sparse import split_specs
from epochfence.state.update import Packing, Update

FinishedSpans = Sequence[tuple[int, int, int, int]]
"""Segment index, first element, element count and checksum. The spans are disjoint."""


class ProvisionalManifest(Manifest, frozen=True):
    """Has the chunk boundaries of the later manifest, and accepts any content."""

    @cached_property
    def checksum(self) -> str:
        assert self.link is not None
        return f"provisional-{self.link.step}-{self.byte_count}"

    def verify_chunk(self, index: int, chunk: memoryview) -> bool:
        return True


def create_provisional_manifest(
    step: int, byte_count: int, tensors: tuple[TensorSpec, ...] = ()
) -> ProvisionalManifest:
    chunk_bytes = choose_chunk_bytes(byte_count, is_update=True)
    digests = bytes(DIGEST_BYTES * -(-byte_count // chunk_bytes))
    link = UpdateLink(step, "", "", 0)
    return ProvisionalManifest(tensors, byte_count, chunk_bytes, digests, link)


def count_dense_bytes(manifest: Manifest) -> int:
    dense_specs, sparse_specs = split_specs(manifest.tensors)
    return Packing(dense_specs).byte_count if sparse_specs else manifest.byte_count


class ReductionOutput:
    """The output of a member's latest all-reduce. Does not keep it in memory."""

    def __init__(self, step: int, update: Update, finished_spans: FinishedSpans) -> None:
        self.manifest = create_provisional_manifest(step, update.byte_count)
        self._update = weakref.ref(update)
        self._finished_spans = finished_spans
        self._element_count = sum(segment.size for segment in update.segments)
        self._segment_count = len(update.segments)
        self._chunk_set: ChunkSet | None = None

    def _list_spans(self) -> FinishedSpans:
        """The bitmap of the sparse rows is not a segment of the update."""
        return [span for span in self._finished_spans[:] if span[0] < self._segment_count]

    def is_running(self) -> bool:
        finished_count = sum(span[2] for span in self._list_spans())
        return self._update() is not None and finished_count < self._element_count

    def find_finished_chunks(self) -> tuple[ChunkSet, dict[int, memoryview]] | None:
        """Return the set of all chunks, and those of its entries whose every byte is final."""
        if (update := self._update()) is None:
            return None
        chunk_set = self._chunk_set = self._chunk_set or update.create_chunk_set(self.manifest)
        chunk_bytes = self.manifest.chunk_bytes
        finished_bytes: Counter[int] = Counter()
        for span in self._list_spans():
            part = update.find_byte_range(*span[:3])
            for start in range(part.start - part.start % chunk_bytes, part.stop, chunk_bytes):
                overlap_bytes = min(part.stop, start + chunk_bytes) - max(part.start, start)
                finished_bytes[start // chunk_bytes] += overlap_bytes
        chunks = chunk_set.chunks
        return chunk_set, {
            i: chunks[i] for i, n in finished_bytes.items() if n and n == len(chunks[i])
        }
