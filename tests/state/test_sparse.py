"""Sparse gradients in the gradient buffer, in updates and in the saved copy."""

from contextlib import closing

import ml_dtypes
import numpy as np
import pytest
from jobs.support import wait_for_result

from epochfence import ConfigurationError, SparseGradient
from epochfence.protocol.records import Stripe
from epochfence.state import _rows
from epochfence.state.gradients import GradientBuffer, describe_gradients
from epochfence.state.manifest import UpdateLink, decode_manifest
from epochfence.state.memory import BufferPool
from epochfence.state.saved_copy import ROW_REFRESH_PERIOD_SAVES, RowChanges
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import DiskStore

LINK = UpdateLink(1, "base", "", 1)


def create_rows(indexes, shape=(10, 2), dtype=np.float32):
    return SparseGradient(np.array(indexes), np.ones((len(indexes), *shape[1:]), dtype), shape)


def reduce_alone(buffer, gradients):
    """Return the outputs of both all-reduces of a single group."""
    stored = buffer.store_gradients(buffer.validate_gradients(gradients))
    dense = buffer.create_update()
    for encoding, *arrays in zip(buffer.encodings, buffer.segments, dense.segments, strict=True):
        encoding.sum_operands(arrays[:1], arrays[1], 1)
    update, means = buffer.append_rows(dense, buffer.sparse.bitmap)
    for name, mean in means.items():
        encoding, source, output = buffer.sparse.create_segment(name, stored.sparse[name], mean)
        encoding.sum_operands([source], output, 1)
    return dense, update


@pytest.mark.parametrize("shape", [(1001,), (13, 3), (70, 2, 5), (9, 0)], ids=str)
@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "c8", "i4", ml_dtypes.bfloat16])
def test_fetched_update_has_the_coalesced_rows(dtype, shape):
    generator, buffer = np.random.default_rng(0), None
    for count in (40, 0, 1, 200):
        indexes = generator.integers(shape[0], size=count, dtype=np.uint16)
        values = generator.integers(-3, 4, (*shape[:0:-1], count)).astype(dtype).T
        rows = SparseGradient(indexes, values, shape)
        gradients = {"a": rows, "b": np.ones(3, np.float16), "c": create_rows([9, 0, 9])}
        buffer = buffer or GradientBuffer(describe_gradients(gradients, ["a", "b"]))
        sent = reduce_alone(buffer, gradients)[1]
        manifest = sent.seal_chunks(LINK)
        decoded = decode_manifest(manifest.encoding, manifest.checksum)
        fetched = Update.from_manifest(decoded, BufferPool(0))
        fetched.data[:] = sent.data
        assert fetched.is_intact()
        actual = fetched.create_apply_argument(LINK)
        assert list(actual) == ["a", "b", "c"]
        assert actual["a"].indexes.tolist() == sorted(set(indexes.tolist()))
        np.testing.assert_array_equal(actual["a"].to_dense(), rows.to_dense())
        assert actual["b"].tolist() == [1, 1, 1]
        assert actual["c"].values.tolist() == [[1, 1], [2, 2]]


@pytest.mark.parametrize(
    ("gradient", "message"),
    [
        (create_rows([10]), "index 10, which is out of range for 10 rows"),
        (create_rows([-1]), "index -1"),
        (create_rows([1.0]), "expected a 1-D integer array"),
        (create_rows([[1]]), "expected a 1-D integer array"),
        (SparseGradient([1], np.ones((2, 2), "f4"), (10, 2)), r"\[2, 2\], expected \[1, 2\]"),
        (SparseGradient([], [], ()), "one or more non-negative integers"),
        (SparseGradient([], [], None), "one or more non-negative integers"),
    ],
)
def test_malformed_gradient_is_refused(gradient, message):
    buffer = GradientBuffer({"table": create_rows([])})
    for function in (describe_gradients, buffer.validate_gradients):
        with pytest.raises(ConfigurationError, match=f"sparse gradient 'table' has .*{message}"):
            function({"table": gradient})


def test_layout_is_fixed_by_the_first_submission():
    buffer = GradientBuffer({"table": create_rows([1]), "bias": np.ones((10, 2), "f4")})
    for gradients, message in [
        ({"table": np.ones((10, 2), "f4")}, "is float32.* but was sparse float32"),
        ({"bias": create_rows([1])}, "is sparse float32.* but was float32"),
        ({"table": create_rows([1], (11, 2))}, r"\[11, 2\], but was"),
        ({"table": create_rows([1], dtype="f8")}, "is sparse float64"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            buffer.validate_gradients(gradients)
    with pytest.raises(ConfigurationError, match="'table' is missing"):
        buffer.check_names(["bias"])


def test_sum_of_repeated_rows_that_overflows_is_not_finite():
    gradients = {"table": SparseGradient([3, 3], np.full(2, 60000, np.float16), (5,))}
    buffer = GradientBuffer(gradients)
    assert buffer.store_gradients(buffer.validate_gradients(gradients)) is None


def test_dense_tensors_stay_in_one_buffer_while_the_row_count_varies():
    layer, addresses = np.ones(1 << 18, np.float32), []
    buffer = GradientBuffer({"layer": layer, "table": create_rows([], (999, 2))})
    for count in (100, 110, 90, 150):
        gradients = {"layer": layer, "table": create_rows(range(count), (999, 2))}
        addresses.append({each.segments[0].ctypes.data for each in reduce_alone(buffer, gradients)})
    assert len(set.union(*addresses[1:])) == 1


def test_disk_reserve_grows_with_the_updates(tmp_path):
    with closing(DiskStore(tmp_path)) as store:
        for update_bytes in (100, 1 << 20, 100):
            store.reserve_space(100, update_bytes)
        wait_for_result(
            lambda: any(p.stat().st_size > 4 << 20 for p in tmp_path.rglob("*.reserve"))
        )


def save_rows(shard, state, indexes):
    base_checksum = shard.position[1]
    for array in state.values():
        array[indexes] += 1
    manifest = shard.compute_manifest()
    rows = dict.fromkeys(["table", "transposed"], np.array(indexes))
    shard.record_row_changes(RowChanges(base_checksum, manifest.checksum, rows))
    shard.save_step(manifest, shard.position[0] + 1)


@pytest.fixture
def state():
    tables = {"table": np.zeros((9000, 7), "f4"), "transposed": np.zeros((3, 9000)).T}
    return {"bytes": np.zeros(9001, np.uint8), **tables}


def test_save_of_rows_keeps_pins_and_restores_the_state(state):
    shard = Shard(state)
    shard.save_initial_state()
    pin = shard.pin_stripe(shard.position[1], Stripe(0, 1))
    save_rows(shard, state, [0, 1, 4000, 8999])
    assert all(pin.manifest.verify_chunk(*entry) for entry in pin.chunks.items())
    assert shard.restore_state()
    state["table"][2000] = 5  # The recorded rows do not describe this change.
    shard.save_step(shard.compute_manifest(), 2)
    assert shard.restore_state()


def test_save_skips_other_rows_until_their_refresh(state):
    shard = Shard(state)
    shard.save_initial_state()
    offset = state["bytes"].nbytes + state["table"][:4001].nbytes
    shard._saved.data[offset] = 1
    save_rows(shard, state, [4000])
    assert shard._saved.data[offset] == 1
    for _ in range(ROW_REFRESH_PERIOD_SAVES):
        save_rows(shard, state, [4000])
    assert shard.restore_state()


@pytest.mark.parametrize("index", [-1, 4])
def test_native_copy_refuses_an_index_out_of_range(index):
    with pytest.raises(ValueError, match="out of range"):
        _rows.copy_rows(bytearray(32), bytes(32), np.array([index]), 8)
