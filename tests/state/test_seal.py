"""The seal of a reduced update verifies each result after it has hashed that result's chunks."""

import numpy as np
import pytest
import xxhash

from epochfence.collective.reduction import ResultSpan
from epochfence.rank import seal
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink

LINK = UpdateLink(1, "a", "", 2)
SPAN_LENGTH = 10_007


@pytest.fixture
def update():
    example = {"a": np.zeros(20_000, np.float64), "b": np.zeros(60_000, np.float32)}
    update = GradientBuffer(example).create_update()
    update.segments.append(np.zeros(4))  # Like the outlier check's, it is outside the buffer.
    for segment in update.segments:
        segment[:] = np.random.default_rng(0).standard_normal(len(segment))
    return update


def list_spans(update):
    return [
        ResultSpan(index, start, len(part), xxhash.xxh3_64_intdigest(part))
        for index, segment in enumerate(update.segments)
        for start in range(0, len(segment), SPAN_LENGTH)
        for part in [segment[start : start + SPAN_LENGTH]]
    ]


def test_intact_update_gets_the_digests_of_its_chunks(update):
    assert seal.seal_reduced_update(update, LINK, list_spans(update))
    assert update.manifest.digests == b"".join(map(xxhash.xxh3_128_digest, update.chunks))


def test_bit_flip_at_either_end_of_any_result_is_detected(update):
    spans = list_spans(update)
    for span in spans:
        for index in (span.start, span.start + span.element_count - 1):
            element = update.segments[span.output_index][index : index + 1].view(np.uint8)
            element ^= 1
            assert not seal.seal_reduced_update(update, LINK, spans)
            element ^= 1


def test_bit_flip_immediately_before_the_hash_of_any_chunk_is_detected(update, monkeypatch):
    spans, compute_digest = list_spans(update), seal.compute_chunk_digest
    # Threads may run the tasks in any order.
    monkeypatch.setattr(seal, "map_parallel", lambda f, items, _: list(map(f, reversed(items))))
    for target in update.chunks:
        for offset in (0, len(target) - 1):

            def flip_and_hash(chunk, target=target, offset=offset):
                if chunk is target:
                    chunk[offset] ^= 1
                return compute_digest(chunk)

            monkeypatch.setattr(seal, "compute_chunk_digest", flip_and_hash)
            assert not seal.seal_reduced_update(update, LINK, spans)
            target[offset] ^= 1
