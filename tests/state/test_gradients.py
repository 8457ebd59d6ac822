import weakref
from itertools import pairwise

import ml_dtypes
import numpy as np
import pytest

from epochfence.errors import ConfigurationError
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink


def create_gradients():
    generator = np.random.default_rng(0)
    return {
        "large": generator.random((1100, 2100), np.float32).T,
        "narrow": generator.random(7).astype(ml_dtypes.bfloat16),
        "half": generator.random(3).astype(np.float16),
        "integer": np.array(1 << 40),
        "complex": np.array([1 + 2j], np.complex64),
        "double": generator.random((3, 2)),
        "empty": np.zeros(0, np.float32),
    }


def test_update_has_the_stored_values_as_read_only_views():
    gradients = create_gradients()
    buffer = GradientBuffer(gradients)
    assert buffer.store_gradients(gradients)
    update = buffer.create_update()
    assert [segment.itemsize for segment in buffer.segments] == [8, 4, 2, 2]
    assert [segment.itemsize for segment in update.segments] == [8, 4, 4, 4]
    for destination, source in zip(update.segments, buffer.segments, strict=True):
        destination[:] = source
    for name, array in gradients.items():
        view = update.gradients[name]
        assert np.array_equal(view, array.astype(view.dtype)) and not view.flags.writeable
        assert isinstance(view, np.ndarray)
    assert list(update.gradients) == sorted(gradients)
    assert update.gradients["narrow"].dtype == np.float32
    checksums = {
        update.seal_chunks(UpdateLink(1, "a", "", 2, each)).checksum for each in (None, 1, 1.0)
    }
    assert len(checksums) == 2


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("large", np.nan),
        ("large", -1e35),
        ("narrow", np.inf),
        ("double", 1e305),
        ("complex", complex(0, np.nan)),
    ],
)
def test_non_finite_or_overflowing_value_is_reported(name, value):
    gradients = create_gradients()
    buffer = GradientBuffer(gradients)
    gradients[name].flat[-1] = value
    assert not buffer.store_gradients(gradients)
    assert buffer.store_gradients(create_gradients())


@pytest.mark.parametrize(
    "gradients", [{}, {"a": np.zeros(3)}, {"a": np.zeros(2, np.float32)}, {"a": np.array(["x"])}]
)
def test_other_layout_names_the_tensor(gradients):
    buffer = GradientBuffer({"a": np.zeros(2)})
    with pytest.raises(ConfigurationError, match="'a'"):
        buffer.check_names(buffer.validate_gradients(gradients))


def test_buffer_is_reused_only_when_no_view_references_it():
    buffer = GradientBuffer({"a": np.zeros(1 << 18, np.float32)})
    view = memoryview(buffer.create_update().segments[0][5:])
    view[0] = 7.0
    other = buffer.create_update()
    assert not np.shares_memory(other.segments[0], np.asarray(view))
    del view
    assert buffer.create_update().segments[0][5] == 7.0


@pytest.mark.parametrize("element_count", [5, 1 << 18])
def test_chunk_set_is_emptied_when_its_update_is_collected(element_count):
    update = GradientBuffer({"a": np.zeros(element_count, np.float32)}).create_update()
    update.segments[0][:] = np.arange(element_count)
    manifest, chunk_set = update.seal_chunks(UpdateLink(1, "a", "", 2)), update.chunk_set
    assert len(chunk_set.chunks) == manifest.chunk_count
    assert all(manifest.verify_chunk(*entry) for entry in chunk_set.chunks.items())
    del update
    assert not chunk_set.chunks


def test_byte_range_locates_the_elements_of_each_segment():
    gradients = {"narrow": np.zeros(9, np.float32), "wide": np.zeros(7, np.float64)}
    update = GradientBuffer(gradients).create_update()
    for index, segment in enumerate(update.segments):
        segment[:] = np.arange(1, segment.size + 1)
        part = update.find_byte_range(index, 2, 3)
        assert update.chunks[0][part.start : part.stop] == segment[2:5].tobytes()


def test_chunk_in_an_upload_does_not_prevent_reuse_of_the_buffer():
    buffer = GradientBuffer({"a": np.zeros(1 << 18, np.float32)})
    update = buffer.create_update()
    update.seal_chunks(UpdateLink(1, "a", "", 2))
    chunk = update.chunk_set.chunks[0]
    del update
    assert np.shares_memory(buffer.create_update().segments[0], np.asarray(chunk))


def test_released_gradient_is_freed_and_cannot_be_reduced():
    gradients = create_gradients()
    buffer = GradientBuffer(gradients)
    buffer.store_gradients(gradients)
    expected = [segment.copy() for segment in buffer.segments]
    memory = weakref.ref(buffer.segments[0].base)
    buffer.release_memory()
    assert memory() is None
    assert not buffer.segments
    assert buffer.store_gradients(gradients)
    assert all(map(np.array_equal, buffer.segments, expected))


def test_aligned_blocks_start_at_the_given_ranges_and_hold_the_same_values(monkeypatch):
    monkeypatch.setattr("epochfence.state.gradients.MAX_CACHED_BYTES", 0)
    gradients = create_gradients() | {f"small{i}": np.full(100, i, np.float32) for i in range(9)}
    gradients["wide"] = np.arange(1500, dtype=np.float32)
    expected, buffer = GradientBuffer(gradients), GradientBuffer(gradients)
    assert expected.store_gradients(gradients)
    assert buffer.store_gradients(gradients)
    # The first two elements of segment 1 are one complex value.
    length = len(buffer.segments[1])
    starts = [0, 1, 2, 1_000_001, 2_000_003, length - 1950, length - 1900, length - 700]
    ranges = [(1, *span) for span in pairwise([*starts, length])]
    buffer.align_blocks(ranges)
    for segment in buffer.segments:
        segment.fill(0)
    stored = buffer.store_gradients(gradients)
    assert [each for each in stored.ranges if each.segment == 1] == [(1, 0, 2), *ranges[2:]]
    assert all(entry.is_intact() for (entry,) in stored.checksums.values())
    assert [s.tobytes() for s in buffer.segments] == [s.tobytes() for s in expected.segments]
