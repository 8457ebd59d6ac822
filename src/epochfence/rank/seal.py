"""Hashes an update's chunks, and verifies its all-reduce results while they are in the cache."""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate

from epochfence.collective.reduction import ResultSpan
from epochfence.state.manifest import MIN_UNLOCKED_HASH_BYTES, UpdateLink, compute_chunk_digest
from epochfence.state.memory import count_threads, map_parallel
from epochfence.state.update import Update

TASKS_PER_THREAD = 2


def _find_chunk_range(update: Update, span: ResultSpan, chunk_ends: list[int]) -> range | None:
    """Return the chunks that hold `span`, or None if it is empty or not in the update's buffer."""
    elements = update.segments[span.output_index][span.start : span.start + span.element_count]
    start = elements.ctypes.data - update.address
    if not 0 <= start < start + elements.nbytes <= update.byte_count:
        return None
    last_index = bisect_right(chunk_ends, start + elements.nbytes - 1)
    return range(bisect_right(chunk_ends, start), last_index + 1)


def seal_reduced_update(update: Update, link: UpdateLink, spans: Sequence[ResultSpan]) -> bool:
    """Seal `update`, and return whether `spans` still have their checksums.

    Each span is verified after all its chunks are hashed, so a digest never covers changed bytes.
    """
    chunks = update.chunks
    is_unlocked = bool(chunks) and len(chunks[0]) >= MIN_UNLOCKED_HASH_BYTES
    parallel_bytes = update.byte_count if is_unlocked else 0
    task_length = len(chunks) // (TASKS_PER_THREAD * count_threads(parallel_bytes)) + 1
    chunk_ends = list(accumulate(map(len, chunks)))
    spans_by_last_chunk: list[list[ResultSpan]] = [[] for _ in chunks]
    late_spans: list[ResultSpan] = []
    for span in spans:
        indexes = _find_chunk_range(update, span, chunk_ends)
        is_in_one_task = indexes and indexes[0] // task_length == indexes[-1] // task_length
        (spans_by_last_chunk[indexes[-1]] if indexes and is_in_one_task else late_spans).append(
            span
        )
    digests, verdicts = [b""] * len(chunks), []

    def hash_chunks(first_index: int) -> None:
        for index in range(first_index, min(first_index + task_length, len(chunks))):
            digests[index] = compute_chunk_digest(chunks[index])
            verdicts.extend([s.is_intact(update.segments) for s in spans_by_last_chunk[index]])

    map_parallel(hash_chunks, range(0, len(chunks), task_length), parallel_bytes)
    update.seal_chunks(link, b"".join(digests))
    return all(verdicts) and all(span.is_intact(update.segments) for span in late_spans)
