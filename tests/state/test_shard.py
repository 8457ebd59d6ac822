import ml_dtypes
import numpy as np
import pytest

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Stripe
from epochfence.state import saved_copy
from epochfence.state.manifest import get_stripe_chunks
from epochfence.state.shard import Shard

PADDED = np.dtype([("flag", "u1"), ("value", "f8"), ("pair", "i2", (2,))], align=True)


def create_mixed_state():
    generator = np.random.default_rng(0)
    records = np.zeros(5000, PADDED)
    records["value"] = generator.random(5000)
    return {
        "scalar": np.array(3),
        "empty": np.zeros((0, 4), np.float32),
        "flags": generator.random(1001) > 0.5,
        "complex": generator.random(77).astype(np.complex64),
        "bfloat16": generator.random(999).astype(ml_dtypes.bfloat16),
        "float8": generator.random(33).astype(ml_dtypes.float8_e4m3fn),
        "records": records,
        "fortran": np.asfortranarray(generator.random((300, 70))),
        "permuted": generator.random((20, 30, 40)).transpose(1, 2, 0),
        "strided": generator.random((40, 61, 51))[::-1, 1::2, ::3],
        "large": generator.random((1500, 2001))[:, 1:],
    }


def save_shard(state, step=0):
    shard = Shard(state)
    shard.save_step(shard.compute_manifest(), step)
    return shard


def test_restore_recovers_every_kind_of_array():
    state, expected = create_mixed_state(), create_mixed_state()
    shard = save_shard(state)
    for array in state.values():
        array[...] = np.ones((), array.dtype)
    assert shard.restore_state()
    for name, array in state.items():
        assert np.array_equal(array, expected[name]), name


@pytest.mark.parametrize("name", sorted(create_mixed_state().keys() - {"empty", "flags"}))
def test_checksum_and_tensor_digest_cover_the_last_element(name):
    state = create_mixed_state()
    shard = Shard(state)
    checksum, digests = shard.compute_manifest().checksum, shard.compute_tensor_digests()
    state[name][(-1,) * state[name].ndim] = np.ones((), state[name].dtype)
    assert shard.compute_manifest().checksum != checksum
    assert [key for key, _ in shard.compute_tensor_digests().items() - digests.items()] == [name]


def test_checksum_ignores_key_order_strides_and_padding():
    state, other = create_mixed_state(), dict(reversed(create_mixed_state().items()))
    other["strided"] = other["strided"].copy()
    other["records"].view(np.uint8)[1 :: PADDED.itemsize] = 255
    assert Shard(state).compute_manifest() == Shard(other).compute_manifest()


def test_checksum_covers_names_shapes_and_dtypes():
    zeros = np.zeros(6, np.float32)
    states = [{"a": zeros}, {"b": zeros}, {"a": zeros.reshape(2, 3)}, {"a": zeros.view("i4")}, {}]
    assert len({Shard(state).compute_manifest().checksum for state in states}) == len(states)


@pytest.mark.parametrize("value", [[1.0], np.array([None]), np.frombuffer(b"abcd", np.uint8)])
def test_unsupported_tensor_is_named(value):
    with pytest.raises(ConfigurationError, match="'bad'"):
        Shard({"bad": value})


def test_restore_detects_a_corrupt_saved_copy():
    shard = save_shard({"a": np.zeros(10)}, step=4)
    shard.find_chunk_sets(shard.position[1])[0].chunks[0][3] ^= 1
    assert not shard.restore_state()
    assert shard.position == (4, "")


def create_dense_state(seed):
    """Spans several blocks of `Layout.load_bytes`, with tensors that cross their boundaries."""
    generator = np.random.default_rng(seed)
    sizes = [3, 5 << 20, 1, 100_001, 9 << 20, 7]
    return {f"t{i}": generator.integers(256, size=n, dtype=np.uint8) for i, n in enumerate(sizes)}


def stage_state(shard, source):
    manifest = source.compute_manifest()
    staging = shard.begin_staging(manifest, lambda: False)
    for index, chunk in source.find_chunk_sets(manifest.checksum)[0].chunks.items():
        staging.targets[index][:] = chunk
        staging.chunks[index] = staging.targets[index]
    return staging


@pytest.mark.parametrize("chunk_index", [0, 40, 112])
def test_restore_of_dense_arrays_verifies_every_block(chunk_index):
    state = create_dense_state(0)
    shard = save_shard(state)
    for array in state.values():
        array += 1
    assert shard.restore_state()
    assert all(np.array_equal(state[name], each) for name, each in create_dense_state(0).items())
    shard.find_chunk_sets(shard.position[1])[0].chunks[chunk_index][-1] ^= 1
    assert not shard.restore_state()


def test_install_refuses_arrays_that_overlap_unlike_the_source():
    tied = np.zeros(4 << 20, np.uint8)
    source = save_shard({"a": np.full_like(tied, 1), "b": np.full_like(tied, 2)})
    shard = save_shard({"a": tied, "b": tied[:]})
    with pytest.raises(ConfigurationError, match="overlap"):
        shard.install_staging(stage_state(shard, source), 5)
    assert shard.position[1] == ""


def test_rebound_and_swapped_arrays_are_copied_into_the_originals():
    first, second, count = np.zeros(3), np.ones(3), np.array(1)
    state = {"first": first, "second": second, "count": count}
    shard = Shard(state)
    state.update(first=second, second=first, count=count + 1)
    shard.check_bindings()
    assert state["first"] is first and state["count"] is count
    assert (first.tolist(), second.tolist(), count) == ([1] * 3, [0] * 3, 2)


@pytest.mark.parametrize("change", [{"new": np.zeros(1)}, {"a": np.zeros(4)}, {"a": np.arange(3)}])
def test_layout_change_is_refused(change):
    state = {"a": np.zeros(3)}
    shard = Shard(state)
    state.update(change)
    with pytest.raises(ConfigurationError, match=repr(next(iter(change)))):
        shard.check_bindings()


def test_pin_keeps_its_stripe_across_saves():
    state = {"a": np.arange(500_000.0)}
    shard = save_shard(state)
    assert shard.pin_stripe("0" * 32, Stripe(0, 1)) is None
    pin = shard.pin_stripe(shard.position[1], Stripe(1, 8))
    state["a"] += 1
    shard.save_step(shard.compute_manifest(), 1)
    assert sorted(pin.chunks) == get_stripe_chunks(pin.manifest.chunk_count, Stripe(1, 8))
    assert all(pin.manifest.verify_chunk(*entry) for entry in pin.chunks.items())


def test_partial_saves_keep_the_saved_copy_and_every_pin_exact():
    # "a" shifts the strided elements of "b" across the chunk boundaries.
    state = {"a": np.zeros(3, np.uint8), "b": np.zeros(80_000, np.uint64)[::2]}
    shard, generator, pins = save_shard(state), np.random.default_rng(0), []
    chunk_bytes = shard.compute_manifest().chunk_bytes
    for step in range(1, 100):
        pins = [*pins[-3:], shard.pin_stripe(shard.position[1], Stripe(step % 4, 4))]
        spanning_index = generator.integers(1, 19) * chunk_bytes // 8 - 1
        state["b"][spanning_index] += np.uint64(1 << int(generator.choice([0, 56])))
        shard.save_step(shard.compute_manifest(), step)
        for chunk_set in (*pins, *shard.find_chunk_sets(shard.position[1])):
            assert chunk_set.chunks
            assert all(chunk_set.manifest.verify_chunk(*each) for each in chunk_set.chunks.items())


def test_saves_repair_a_flipped_bit_in_an_unchanged_chunk():
    state = {"frozen": np.arange(500_000.0), "step": np.zeros(1)}
    shard = save_shard(state)
    for chunk in shard.find_chunk_sets(shard.position[1])[0].chunks.values():
        chunk[0] ^= 1
    for step in range(1, 1 + saved_copy.REFRESH_PERIOD_SAVES):
        state["step"] += 1
        shard.save_step(shard.compute_manifest(), step)
    assert shard.restore_state()


def test_pins_hold_at_most_one_shard(monkeypatch):
    monkeypatch.setattr(saved_copy, "PIN_BUDGET_SLACK_BYTES", 0)
    state = {"a": np.arange(500_000.0)}
    shard, pins = save_shard(state), []
    for step in (1, 2):
        pins.append(shard.pin_stripe(shard.position[1], Stripe(0, 1)))
        state["a"] += 1
        shard.save_step(shard.compute_manifest(), step)
    assert [bool(pin.chunks) for pin in pins] == [False, True]


@pytest.mark.parametrize("old_step", [0, 3])
def test_chunk_that_is_corrupted_after_its_receipt_is_staged_again(old_step):
    state, source = {"a": np.zeros(100_000)}, save_shard({"a": np.ones(100_000)})
    shard = Shard(state)
    shard.save_step(shard.compute_manifest(), old_step)
    old_checksum = shard.position[1]
    staging = stage_state(shard, source)
    staging.targets[2][0] ^= 1
    assert not shard.install_staging(staging, 5)
    assert shard.position == (old_step, old_checksum if old_step else "")
    retry = shard.begin_staging(staging.manifest, lambda: False)
    assert set(range(len(retry.targets))) - retry.chunks.keys() == {2}
    assert shard.install_staging(stage_state(shard, source), 5) and (state["a"] == 1).all()


def test_staging_leaves_the_position_valid_and_is_revoked_by_a_save():
    state = {"a": np.zeros(100_000)}
    shard = save_shard(state)
    staging = shard.begin_staging(Shard({"a": np.ones(100_000)}).compute_manifest(), lambda: False)
    staging.targets[0][0] = 9
    assert not shard.install_staging(staging, 5)
    assert shard.restore_state() and not state["a"].any()
    shard.ensure_saved()
    with pytest.raises(InterruptedError), staging.register_writer(lambda: None):
        pass
    state["a"] += 1
    assert shard.restore_state() and not state["a"].any()


@pytest.mark.parametrize("holder_count", [1, 2, 3, 4, 7, 256])
@pytest.mark.parametrize("chunk_count", [1, 5, 129, 256])
def test_each_chunk_is_on_three_holders_evenly(holder_count, chunk_count):
    stripes = [get_stripe_chunks(chunk_count, Stripe(i, holder_count)) for i in range(holder_count)]
    stored = sorted(index for stripe in stripes for index in stripe)
    assert stored == sorted(list(range(chunk_count)) * min(3, holder_count))
    assert max(map(len, stripes)) - min(map(len, stripes)) <= 1
