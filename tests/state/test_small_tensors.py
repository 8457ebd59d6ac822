"""Many small tensors give the same bytes as few large ones, without Python code per tensor."""

import sys

import ml_dtypes
import msgspec
import numpy as np
import pytest

from epochfence.errors import ConfigurationError
from epochfence.rank.submission import Submission
from epochfence.state import _small_tensors
from epochfence.state.gradients import GradientBuffer
from epochfence.state.guard import StateGuard
from epochfence.state.manifest import UpdateLink, compute_digests, split_chunks
from epochfence.state.shard import Shard

LINK = UpdateLink(1, "", "", 1)


def create_mixed_arrays(seed):
    generator = np.random.default_rng(seed)
    shapes = [(), (0,), (7,), (3, 5), (4, 4), (2,), (1100,), (2, 3), (1,), (9,), (300,)]
    dtypes = [np.float32, np.float64, np.float16, np.int32, np.complex64, ml_dtypes.bfloat16, ">f4"]
    arrays = {
        f"w{i}": np.array(generator.integers(1, 99, shapes[i % 11]), dtypes[i // 100])
        for i in range(700)
    }
    return arrays | {"w4": arrays["w4"].T, "w13": arrays["w13"][::2]}


def create_update(buffer, gradients):
    buffer.check_names(gradients)
    Submission().store_gradients(buffer, buffer.validate_gradients(gradients), step=1)
    update = buffer.create_update()
    for output, values in zip(update.segments, buffer.segments, strict=True):
        output[:] = values
    return update


def assert_equal_arrays(actual, expected):
    assert actual.keys() == expected.keys()
    assert [name for name in expected if not np.array_equal(actual[name], expected[name])] == []


def count_lines_per_step(tensor_count):
    state = {f"w{i}": np.ones((2, 16_000 // tensor_count), np.float32) for i in range(tensor_count)}
    shard, buffer = Shard(state), GradientBuffer(state)
    guard, events = StateGuard(state, shard, ()), []

    def record_event(_, event, __):
        events.append(event)
        return record_event

    for step in range(2):
        for array in state.values():
            array += 1
        events.clear()
        previous_tracer = sys.gettrace()
        sys.settrace(record_event if step else previous_tracer)
        try:
            update = create_update(buffer, state)
            with guard.allow_writes():
                assert update.create_apply_argument(LINK)["w1"][1, 1] == step + 2
                shard.check_bindings()
            shard.save_step(shard.compute_manifest(), step)
            assert guard.verify_state()
        finally:
            sys.settrace(previous_tracer)
    return events.count("line")


def test_step_executes_no_python_line_per_tensor():
    assert count_lines_per_step(4000) < count_lines_per_step(400) + 1000


def test_digests_and_saved_copy_equal_the_concatenated_bytes():
    state = create_mixed_arrays(0)
    shard = Shard(state)
    manifest = shard.compute_manifest()
    data = b"".join(state[name].tobytes("A") for name in sorted(state))
    assert manifest.digests == compute_digests(split_chunks(memoryview(data), manifest.chunk_bytes))
    assert manifest.encoding == msgspec.msgpack.encode(manifest)
    shard.save_step(manifest, 1)
    for array in state.values():
        array[...] = 0
    assert shard.restore_state()
    assert_equal_arrays(state, create_mixed_arrays(0))


def test_each_update_has_its_own_values_and_is_read_only():
    buffer = GradientBuffer(create_mixed_arrays(0))
    for seed in range(3):
        expected = create_mixed_arrays(seed)
        actual = create_update(buffer, expected).create_apply_argument(LINK)
        assert_equal_arrays(actual, expected)
        assert list(actual) == sorted(expected)
        assert all(a.flags.aligned and not a.flags.writeable for a in actual.values())
        del actual


@pytest.mark.parametrize("retain", [lambda a: a, lambda a: a[:], memoryview])
def test_retained_gradient_is_not_overwritten(retain):
    expected = create_mixed_arrays(0)
    buffer = GradientBuffer(expected)
    retained = retain(create_update(buffer, expected).create_apply_argument(LINK)["w2"])
    later = create_update(buffer, create_mixed_arrays(1)).create_apply_argument(LINK)
    assert_equal_arrays(later, create_mixed_arrays(1))
    assert np.array_equal(retained, expected["w2"])


@pytest.mark.parametrize("array", [np.ones((5, 3), np.float32), np.ones((3, 5), np.int32)])
def test_later_submission_with_another_shape_or_dtype_is_refused(array):
    gradients = create_mixed_arrays(0)
    buffer = GradientBuffer(gradients)
    create_update(buffer, gradients)
    with pytest.raises(ConfigurationError, match="gradient 'w3' is"):
        buffer.validate_gradients(gradients | {"w3": array})


def test_native_loops_stay_inside_their_buffers():
    array, memory = np.arange(4, dtype=np.uint8), bytearray(8)
    flat, indexes = memoryview(memory)[:6], np.zeros(2, np.intp)
    assert not _small_tensors.join_arrays((array,), indexes, flat)
    assert not _small_tensors.join_arrays((b"abc",), indexes, flat)
    assert memory[4:] == bytes(4)
    with pytest.raises(IndexError):
        _small_tensors.join_arrays((array,), indexes + 1, flat)
    spans = _small_tensors.create_spans([array.data, array.data])
    with pytest.raises(ValueError, match="8 bytes"):
        _small_tensors.copy_spans(spans, flat, True)
    with pytest.raises(TypeError, match=r"views\[1\]"):
        _small_tensors.create_spans([array.data, array.data[::2]])
