"""Consecutive small updates as one object, so that a holder sends its stripes of all at once.

Chunk i of a bundle is the concatenation of chunk i of each update. A source offers it only if it
has all those pieces, so updates whose stripes differ cannot be fetched as one bundle.
"""

import logging
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import groupby
from typing import cast

from epochfence.healing.catalog import Copy, select_copy
from epochfence.state.manifest import ChunkSet, Manifest, group_ranges
from epochfence.state.memory import allocate_buffer
from epochfence.state.saved_copy import Staging
from epochfence.storage import files

logger = logging.getLogger(__name__)
MAX_BUNDLE_BYTES = 24 << 20


class BundleManifest(Manifest, frozen=True):
    parts: tuple[Manifest, ...] = ()
    """Newest first. Their chunk counts are equal."""

    @cached_property
    def checksum(self) -> str:
        return f"{self.parts[0].checksum}-{len(self.parts)}"

    def get_chunk_bytes(self, index: int) -> int:
        if index == self.chunk_count - 1:
            return self.byte_count - index * self.chunk_bytes
        return self.chunk_bytes

    def split_chunk(self, index: int, chunk: memoryview) -> Iterator[memoryview]:
        """Yield the piece of each part."""
        offset, is_last = 0, index == self.chunk_count - 1
        for part in self.parts:
            byte_count = part.get_chunk_bytes(index) if is_last else part.chunk_bytes
            yield chunk[offset : offset + byte_count]
            offset += byte_count

    def verify_chunk(self, index: int, chunk: memoryview) -> bool:
        pieces = zip(self.parts, self.split_chunk(index, chunk), strict=True)
        return all(part.verify_chunk(index, piece) for part, piece in pieces)


def create_bundle_manifest(parts: Sequence[Manifest]) -> BundleManifest | None:
    """Return None unless `parts` have equal chunk counts and at most MAX_BUNDLE_BYTES in all."""
    newest, byte_count = parts[0], sum(part.byte_count for part in parts)
    if not 0 < byte_count <= MAX_BUNDLE_BYTES or len({part.chunk_count for part in parts}) > 1:
        return None
    chunk_bytes = sum(part.chunk_bytes for part in parts)
    return BundleManifest((), byte_count, chunk_bytes, newest.digests, newest.link, tuple(parts))


def distribute_chunks(bundle: Staging, stagings: Sequence[Staging]) -> None:
    """Copy the verified chunks of `bundle` to the stagings of its parts."""
    manifest = cast(BundleManifest, bundle.manifest)
    for index, chunk in bundle.chunks.items():
        for staging, piece in zip(stagings, manifest.split_chunk(index, chunk), strict=True):
            if index not in staging.chunks:
                staging.targets[index][:] = piece
                staging.chunks[index] = staging.targets[index]


def read_bundle_chunks(
    manifest: BundleManifest, part_copies: list[list[Copy]], indexes: list[int], copy_index: int
) -> Copy:
    """Return `indexes` in new memory. Those that could not be read count as overwritten."""
    chunks = {index: allocate_buffer(manifest.get_chunk_bytes(index)).data for index in indexes}
    intact = chunks.copy()
    pieces = {index: list(manifest.split_chunk(index, chunk)) for index, chunk in chunks.items()}
    for position, copies in enumerate(part_copies):
        targets = {index: pieces[index][position] for index in indexes}
        for number, run in groupby(indexes, lambda i: select_copy(copies, i, copy_index)):  # noqa: B023
            for index in _read_pieces(copies[number], {index: targets[index] for index in run}):
                intact.pop(index, None)
    return Copy(ChunkSet(manifest, intact), chunks)


def _read_pieces(copy: Copy, targets: dict[int, memoryview]) -> list[int]:
    """Fill `targets`, and return the indexes whose memory was overwritten or is unreadable."""
    holder, locations = copy
    if isinstance(holder, ChunkSet):
        for index, target in targets.items():
            target[:] = cast(memoryview, locations[index])
        return [index for index in targets if holder.chunks.get(index) is not locations[index]]
    try:
        with files.open_descriptor(holder.path) as descriptor:
            for start, stop in group_ranges(targets):
                views = [targets[index] for index in range(start, stop)]
                files.read_at(descriptor, cast(int, locations[start]), views)
    except OSError as error:
        logger.warning("cannot read %s: %s", holder.path, error)
        for index in targets:
            holder.record_read_error(index)
        return list(targets)
    return []
