"""The native hash loops give the bytes of the xxhash library, on every instruction set."""

import importlib.util
import subprocess
import sysconfig
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
import xxhash

from epochfence.state import _hashes, block_sums
from epochfence.state.block_sums import create_parity
from epochfence.state.layout import Layout
from epochfence.state.memory import compute_checksum

MIN_LONG_BYTES = 241
PAGE = np.zeros(block_sums.PAGE_BLOCK_COUNT * block_sums.SUM_BYTES, np.uint8)


@pytest.fixture(scope="module", params=["installed", "portable", "avx2"])
def module(request, tmp_path_factory):
    if request.param == "installed":
        return _hashes
    library = tmp_path_factory.mktemp("hashes") / "hashes.so"
    option = {
        "portable": "-DEPOCHFENCE_SINGLE_TARGET",
        "avx2": "-D__builtin_cpu_supports(name)=(__builtin_cpu_supports(name) && name[3] == 50)",
    }[request.param]
    source, include = (
        Path(block_sums.__file__).with_name("_hashes.c"),
        sysconfig.get_path("include"),
    )
    command = ["cc", "-O1", "-shared", "-fPIC", option, "-I", include, source, "-o", library]
    subprocess.run(command, check=True)
    return importlib.util.module_from_spec(
        importlib.util.spec_from_file_location("_hashes", library)
    )


def compute_parity(data, offset=0):
    parity = create_parity().view(np.uint8)
    np.bitwise_xor.at(parity, (offset + np.arange(len(data))) % len(parity), data)
    return parity.view(np.uint64)


def test_digest_and_parity_are_independent_of_the_pieces(module):
    generator = np.random.default_rng(0)
    for length in [*range(1, 3200), (1 << 20) + 1]:
        data = generator.integers(0, 256, length, np.uint8)
        cuts = np.sort(generator.integers(0, length + 1, generator.integers(6)))
        offset, parity = 1024 * int(generator.integers(1 << 30)), create_parity()
        digest = module.hash_pieces([part.copy() for part in np.split(data, cuts)], offset, parity)
        assert digest == (xxhash.xxh3_128_digest(data) if length >= MIN_LONG_BYTES else None)
        assert np.array_equal(parity, compute_parity(data, offset))


def test_checksum_is_xxh3_64(module):
    data = np.random.default_rng(0).bytes((1 << 20) + 1)
    for length in [*range(3200), len(data)]:
        expected = xxhash.xxh3_64_intdigest(data[:length])
        assert module.hash_bytes(data[:length]) == (expected if length >= MIN_LONG_BYTES else None)
        assert compute_checksum(data[:length]) == expected


def test_uncached_copy_writes_exactly_its_target_at_every_alignment(module):
    source = np.random.default_rng(0).integers(1, 256, (1 << 20) + 9, np.uint8)
    for offset in range(65):
        for length in (*range(200), len(source) - 3):
            memory = np.zeros(length + 130, np.uint8)
            module.copy_uncached(memory[offset : offset + length].data, source[3:][:length].data)
            assert np.array_equal(memory[offset : offset + length], source[3:][:length])
            assert np.count_nonzero(memory) == length
    with pytest.raises(ValueError, match="cannot copy 2 bytes to 1"):
        _hashes.copy_uncached(bytearray(1), b"ab")


@pytest.mark.parametrize("bypasses_cache", [False, True])
@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64])
def test_copy_returns_the_checksum_and_the_largest_magnitude(module, dtype, bypasses_cache):
    generator = np.random.default_rng(0)
    for length in [*range(121, 1200, 7), 512, 1024, 100_000]:
        source = generator.standard_normal(length).astype(dtype)
        memory, size = np.zeros(length + 64, dtype), source.itemsize
        target = memory[generator.integers(33) :][:length]
        buffers = target.view(np.uint8), source.view(np.uint8)
        result = module.copy_floats(*buffers, size, bypasses_cache)
        assert target.tobytes() == source.tobytes()
        assert np.count_nonzero(memory) == np.count_nonzero(source)
        largest = int(np.abs(source).view(f"u{size}").max())
        assert result == (xxhash.xxh3_64_intdigest(source.tobytes()), largest)


@pytest.mark.parametrize(
    "arguments",
    [
        ([],),
        ([bytes(2000)], 1),
        ([bytes(2000)], -1024),
        ([bytes(2000)], 0, np.zeros(8, np.uint8)),
        ([bytes(2000)], 0, None, ((PAGE,), np.zeros(1, np.uint8), create_parity())),
        ([bytes(2000)], 0, None, ((PAGE[1:],), np.zeros(2, np.uint8), create_parity())),
        ([bytes(2000)], 0, None, ((), np.zeros(2, np.uint8), create_parity())),
        ([bytes(2000)], 0, None, ((PAGE,), np.zeros(2, np.uint8), create_parity()[1:])),
        ([bytes(9 << 20)], 0, None, ((PAGE, PAGE), np.zeros(1 << 14, np.uint8), create_parity())),
    ],
)
def test_inconsistent_arguments_are_refused(arguments):
    with pytest.raises(ValueError):
        _hashes.hash_pieces(*arguments)


def test_layout_hashes_the_concatenated_tensors():
    generator = np.random.default_rng(0)
    sizes = [3, 0, 70_001, *[11] * 300, 16_384 * 3 - 73_304 % 16_384 + 7]
    arrays = {f"{i:03}": generator.integers(0, 256, n, np.uint8) for i, n in enumerate(sizes)}
    layout, data = Layout(arrays), np.concatenate(list(arrays.values()))
    digests, parity = layout.hash_with_parity(range(layout.chunk_count))
    chunks = np.split(data, range(layout.chunk_bytes, len(data), layout.chunk_bytes))
    assert len(chunks[-1]) < MIN_LONG_BYTES
    assert list(digests.values()) == list(map(xxhash.xxh3_128_digest, chunks))
    assert np.array_equal(parity, compute_parity(data))
