"""The codec of compressed gradients."""

import importlib.util
import subprocess
import sysconfig
from pathlib import Path

import numpy as np
import pytest
from xxhash import xxh3_64_hexdigest

from epochfence.state import quantization
from epochfence.state.gradients import BLOCK_BYTES, GradientBuffer, describe_gradients
from epochfence.state.manifest import UpdateLink
from epochfence.state.memory import BufferPool
from epochfence.state.quantization import QUANTIZED_ENCODINGS, UNIT_LENGTH
from epochfence.state.update import Update

MAX_ERRORS = {"int8": 0.012, "int4": 0.11, "int2": 0.37}
"""Relative to the norm of normally distributed values, for one quantization."""
each_compression = pytest.mark.parametrize("compression", QUANTIZED_ENCODINGS)


def create_values(shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def encode_values(compression, values, step=1):
    encoding = QUANTIZED_ENCODINGS[compression]
    units = np.empty(-(-len(values) // UNIT_LENGTH), encoding.input_dtype)
    encoding.encode_values(values, units, step)
    return units


def decode_values(compression, units, template, step=1):
    values = np.empty_like(template)
    QUANTIZED_ENCODINGS[compression].decode_values(values, units, step)
    return values


def sum_units(compression, operands, divisor=None):
    output = np.empty_like(operands[0])
    QUANTIZED_ENCODINGS[compression].sum_operands(operands, output, divisor)
    return output


def compute_error(actual, expected):
    expected = expected.astype(np.float64)
    return np.linalg.norm(actual.astype(np.float64) - expected) / np.linalg.norm(expected)


@each_compression
@pytest.mark.parametrize(
    ("dtype", "scale"), [("float32", 1e-30), ("float32", 1e30), ("bfloat16", 1), ("float16", 1e4)]
)
def test_error_is_independent_of_the_magnitude(compression, dtype, scale):
    values = (create_values(10_001) * scale).astype(dtype)
    decoded = decode_values(compression, encode_values(compression, values), values)
    assert 0 < compute_error(decoded, values) < MAX_ERRORS[compression]


@each_compression
def test_errors_of_one_gradient_cancel_over_the_steps(compression):
    values = create_values(4096)
    steps = [
        decode_values(compression, encode_values(compression, values, step), values, step)
        for step in range(400)
    ]
    assert compute_error(np.mean(steps, 0), values) < MAX_ERRORS[compression] / 12


@pytest.mark.parametrize("ratio", [2, 4, 8, 20])
@pytest.mark.parametrize(
    ("compression", "tolerance"), [("int8", 0.01), ("int4", 0.05), ("int2", 0.33)]
)
def test_sum_keeps_a_contribution_beside_a_larger_one(compression, tolerance, ratio):
    rows = create_values((2, 1 << 19)) * np.float32([[ratio], [1]])
    units = sum_units(compression, [encode_values(compression, row) for row in rows])
    coefficients = np.linalg.lstsq(rows.T, decode_values(compression, units, rows[0]))[0]
    assert coefficients == pytest.approx([1, 1], abs=tolerance)


@each_compression
def test_units_of_zeros_stay_zero(compression):
    values = create_values(3 * UNIT_LENGTH)
    values[UNIT_LENGTH:-UNIT_LENGTH] = 0
    units = sum_units(compression, [encode_values(compression, values)] * 3, 3)
    assert not decode_values(compression, units, values)[UNIT_LENGTH:-UNIT_LENGTH].any()


@each_compression
def test_two_levels_bound_the_error_of_256_groups(compression):
    rows = create_values((16, 16, 4096))
    sums = [sum_units(compression, [encode_values(compression, v) for v in row]) for row in rows]
    mean = decode_values(compression, sum_units(compression, sums, 256), rows[0, 0])
    assert compute_error(mean, rows.mean((0, 1))) < 1.9 * MAX_ERRORS[compression]


@each_compression
@pytest.mark.parametrize("value", [np.nan, np.inf, -3e38])
def test_non_finite_gradient_is_rejected(compression, value):
    gradients = {"weights": create_values(20_001)}
    gradients["weights"][-1] = value
    buffer = GradientBuffer(describe_gradients(gradients, compression=compression))
    assert buffer.store_gradients(gradients, 1) is None


@each_compression
def test_copy_of_an_update_decodes_to_the_same_values(compression):
    compressed = {
        "long": create_values(BLOCK_BYTES // 2 + 77),
        "transposed": create_values((131, 257)).T,
        "rounded": create_values(20_000).astype("bfloat16"),
        "widened": create_values(20_000).astype("float16"),
    }
    exact = {
        "small": create_values(1 << 14),
        "wide": create_values(20_000).astype("float64"),
        "counts": np.arange(20_000),
        "excluded": create_values(20_000),
    }
    gradients = compressed | exact
    layout = describe_gradients(
        gradients, ["rounded"], compression, gradients.keys() - {"excluded"}
    )
    buffer = GradientBuffer(layout)
    assert buffer.store_gradients(gradients, 7).magnitude == 19_999
    update = buffer.create_update(7)
    for encoding, source, output in zip(
        buffer.encodings, buffer.segments, update.segments, strict=True
    ):
        encoding.sum_operands([source], output, 1)
    link = UpdateLink(7, "", "", 1)
    copy = Update.from_manifest(update.seal_chunks(link), BufferPool(0))
    for destination, source in zip(copy.chunks, update.chunks, strict=True):
        destination[:] = source

    means = copy.create_apply_argument(link)
    assert list(means) == sorted(gradients)
    assert all(np.array_equal(mean, update.gradients[name]) for name, mean in means.items())
    assert all(np.array_equal(means[name], values) for name, values in exact.items())
    for name, values in compressed.items():
        assert 0 < compute_error(means[name], values) < MAX_ERRORS[compression]
    assert (means["rounded"].dtype, means["widened"].dtype) == ("bfloat16", "float32")


def compute_codec_digest(first_row_factor=1):
    parts = []
    for compression in QUANTIZED_ENCODINGS:
        for dtype in quantization.COMPRESSIBLE_DTYPES:
            rows = (np.arange(30_003) ** 3 % 1009 / 512 - 1).astype(dtype).reshape(3, -1)
            rows[0] *= first_row_factor
            units = sum_units(compression, [encode_values(compression, row) for row in rows], 3)
            parts += [units.tobytes(), decode_values(compression, units, rows[0]).tobytes()]
    return xxh3_64_hexdigest(b"".join(parts))


def test_format_of_logged_updates_is_unchanged():
    """The digest is that of 0.4.0. A log is only decoded, so the encoder may round otherwise."""
    parts = []
    for compression, encoding in QUANTIZED_ENCODINGS.items():
        data = np.arange(157 * encoding.input_dtype.itemsize) ** 3 % 1009
        rows = data.astype(np.uint8).reshape(157, -1)
        rows[:, 1] = rows[:, 1] & 0x83 | 0x3C  # Scales of both signs, up to 2.
        units = rows.ravel().view(encoding.input_dtype)
        for dtype in quantization.COMPRESSIBLE_DTYPES:
            parts.append(decode_values(compression, units, np.empty(10_001, dtype)).tobytes())
    assert xxh3_64_hexdigest(b"".join(parts)) == "ecb5eb1edaaaedb4"


@pytest.mark.parametrize("options", ["-O0", "-O3", "-O3 -march=native"])
def test_bytes_are_independent_of_the_instruction_set(options, tmp_path, monkeypatch):
    source, library = (
        Path(quantization.__file__).with_name("_quantization.c"),
        tmp_path / "codec.so",
    )
    flags = f"{options} -shared -fPIC -ffp-contract=off -DEPOCHFENCE_SINGLE_TARGET".split()
    include = sysconfig.get_path("include")
    subprocess.run(["cc", *flags, "-I", include, source, "-o", library, "-lm"], check=True)
    spec = importlib.util.spec_from_file_location("_quantization", library)
    expected = compute_codec_digest(), compute_codec_digest(16)
    monkeypatch.setattr(quantization, "_quantization", importlib.util.module_from_spec(spec))
    assert (compute_codec_digest(), compute_codec_digest(16)) == expected
