"""A synthetic training program whose every saved step can be recomputed bit-exactly.

A gradient repeats a short sequence of small integers, so float32 sums are exact in any order. The
sequence is seeded by the batch index, the rank and a sample of every page of the state. An update
hashes the whole mean gradient into a pattern of non-zero bytes and XORs it over the state.

With compression, the sums are still exact in any order, since all scales are similar. The mean then
depends only on which contributions the all-reduce quantizes together.
"""

import math
import os
import random
import time
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Any

import ml_dtypes
import msgspec
import numpy as np
import xxhash

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import Step
from epochfence.state.gradients import GradientBuffer, describe_gradients
from epochfence.state.memory import Array, map_parallel
from epochfence.state.quantization import MAX_EXACT_ELEMENT_COUNT, QUANTIZED_ENCODINGS, UNIT_LENGTH

WORKLOAD_FILE_NAME = "workload.json"
GRADIENT_NAME = "gradient"
GRADIENT_PERIOD = 4099
"""Prime, so that a slice of the all-reduce at a wrong offset changes the mean."""
BACKWARD_SHARE = 2 / 3
"""The gradient's tensors are finished at equal intervals in this last part of a computation."""
PATTERN_BYTES = 32 << 10
BLOCK_BYTES = 128 * PATTERN_BYTES
SAMPLE_STRIDE_BYTES = 4096
FINITE_MASK = 0xBF
"""Clears the highest exponent bit of every float type, which keeps all values finite."""
_WORD_MASK = np.uint64(int.from_bytes(bytes([FINITE_MASK] * 8), "little"))
_DTYPES: tuple[Any, ...] = (
    np.float32, ml_dtypes.bfloat16, np.float32, np.float16, np.int64, np.uint8, np.float64,
)  # fmt: skip


class WorkloadSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Sizes are per group; each rank has an equal share."""

    state_bytes: int = 256 << 20
    gradient_bytes: int = 16 << 20
    group_size: int = 1
    tensor_count: int = 24
    tensor_sizes: tuple[int, ...] = ()
    """The bytes of each tensor. Overrides `state_bytes` and `tensor_count`."""
    constant_tensors: tuple[int, ...] = ()
    """The indexes of the tensors that no update changes."""
    compute_seconds: float = 0.2
    compute_jitter: float = 0.0
    """Each computation takes `compute_seconds` times a random factor of 1 +- this value."""
    iteration_length: int = 0
    """If positive, the steps of each `iter_steps` call."""
    evaluation_seconds: float = 0.0
    """The time that group 0 spends in `use_saved_state` after each call."""
    seed: int = 0
    distinct_initial_states: bool = False
    gradient_compression: str | None = None
    """If set, `gradient_bytes` is the compressed size, so traffic and disk use stay the same."""
    gradient_tensor_count: int = 1
    """With several, the all-reduce overlaps the computation, as it does a backward pass."""
    is_update_parallel: bool = False

    def __post_init__(self) -> None:
        minimums = {
            "group_size": 1,
            "tensor_count": 1,
            "state_bytes": 1 if self.tensor_sizes else self.group_size * self.tensor_count,
            "gradient_tensor_count": 1,
            "gradient_bytes": 4 * self.group_size * self.gradient_tensor_count,
            "compute_seconds": 0,
            "iteration_length": 0,
            "evaluation_seconds": 0,
            "seed": 0,
        }
        for name, minimum in minimums.items():
            if not minimum <= (value := getattr(self, name)) < math.inf:
                raise ConfigurationError(
                    f"{name}={value} must be a finite number of at least {minimum}"
                )
        if self.gradient_compression not in (None, *QUANTIZED_ENCODINGS):
            raise ConfigurationError(
                f"gradient_compression={self.gradient_compression!r} is not one of "
                f"{', '.join(QUANTIZED_ENCODINGS)}"
            )
        if self.gradient_compression and self.gradient_tensor_count > 1:
            raise ConfigurationError(
                f"gradient_tensor_count={self.gradient_tensor_count} must be 1 with "
                f"gradient_compression={self.gradient_compression!r}"
            )
        if not 0 <= self.compute_jitter <= 1:
            raise ConfigurationError(f"compute_jitter={self.compute_jitter} is outside 0..1")
        tensor_count = len(self.tensor_sizes) or self.tensor_count
        if not {*self.constant_tensors} < {*range(tensor_count)}:
            raise ConfigurationError(
                f"constant_tensors={list(self.constant_tensors)} must name some but not all of the "
                f"tensors 0..{tensor_count - 1}"
            )
        if self.tensor_sizes and min(self.tensor_sizes) < self.group_size:
            raise ConfigurationError(
                f"tensor_sizes has the entry {min(self.tensor_sizes)}, "
                f"which is less than one byte for each of {self.group_size} ranks"
            )

    def get_gradient_length(self) -> int:
        """Return the elements of one rank's gradient, which are never too few for compression."""
        byte_count = self.gradient_bytes // self.group_size
        if self.gradient_compression is None:
            return byte_count // 4
        unit_bytes = QUANTIZED_ENCODINGS[self.gradient_compression].output_dtype.itemsize
        return max(byte_count // unit_bytes * UNIT_LENGTH, MAX_EXACT_ELEMENT_COUNT + UNIT_LENGTH)

    def get_shard_tensor_sizes(self) -> list[int]:
        """Return the bytes of each tensor of one rank."""
        if self.tensor_sizes:
            return [size // self.group_size for size in self.tensor_sizes]
        generator = random.Random(self.tensor_count)
        weights = [generator.randrange(1, 32) ** 3 for _ in range(self.tensor_count)]
        shard_bytes, total_weight = self.state_bytes // self.group_size, sum(weights)
        sizes = [1 + (shard_bytes - len(weights)) * weight // total_weight for weight in weights]
        sizes = [size - size % 8 or size for size in sizes]
        sizes[-1] += shard_bytes - sum(sizes)
        return sizes


def write_workload_file(history_directory: Path, settings: WorkloadSettings) -> None:
    """Record `settings` for the checker. Concurrent writers are allowed."""
    history_directory.mkdir(parents=True, exist_ok=True)
    temporary_path = history_directory / f".{WORKLOAD_FILE_NAME}.{os.urandom(8).hex()}"
    temporary_path.write_bytes(msgspec.json.encode(settings))
    temporary_path.replace(history_directory / WORKLOAD_FILE_NAME)


def read_workload_file(history_directory: Path) -> WorkloadSettings | None:
    """Return the settings recorded in or below `history_directory`, or None without a file."""
    found = set()
    for path in history_directory.rglob(WORKLOAD_FILE_NAME):
        try:
            found.add(msgspec.json.decode(path.read_bytes(), type=WorkloadSettings))
        except (OSError, msgspec.DecodeError) as error:
            raise ConfigurationError(f"cannot read workload file {path}: {error}") from error
    if len(found) > 1:
        raise ConfigurationError(f"the workload files below {history_directory} differ")
    return found.pop() if found else None


def _create_generator(*keys: int) -> np.random.Generator:
    return np.random.Generator(np.random.SFC64(keys))


def _view_bytes(array: Array) -> Array:
    return array.reshape(-1).view(np.uint8)


def _create_tensor(byte_count: int, index: int, generator: np.random.Generator) -> Array:
    """Random rows times random odd factors: no two chunks are equal, at the speed of a copy."""
    word_count = -(-byte_count // 8)
    row = generator.bit_generator.random_raw(min(word_count, PATTERN_BYTES // 8))
    factors = generator.bit_generator.random_raw(-(-word_count // len(row))) | np.uint64(1)
    words = np.multiply.outer(factors, row)
    words &= _WORD_MASK
    dtype = np.dtype(_DTYPES[index % len(_DTYPES)])
    data = _view_bytes(words)[:byte_count]
    tensor = data if byte_count % dtype.itemsize else data.view(dtype)
    return tensor if tensor.size % 2 else tensor.reshape(2, -1)


def _repeat_period(period: Array, output: Array) -> None:
    body_size = len(output) - len(output) % len(period)
    output[:body_size].reshape(-1, len(period))[...] = period
    output[body_size:] = period[: len(output) - body_size]


def _xor_pattern(block: Array, pattern: Array) -> None:
    body_size = len(block) - len(block) % len(pattern)
    if body_size:
        rows = block[:body_size].reshape(-1, len(pattern))
        rows ^= pattern
    block[body_size:] ^= pattern[: len(block) - body_size]


class Workload:
    """One rank's share."""

    def __init__(self, settings: WorkloadSettings, group: int, rank: int) -> None:
        if group < 0 or not 0 <= rank < settings.group_size:
            raise ConfigurationError(
                f"group={group} and rank={rank} violate group >= 0 and "
                f"0 <= rank < group_size={settings.group_size}"
            )
        self.settings, self._rank = settings, rank
        variant = group if settings.distinct_initial_states else 0
        generator = _create_generator(settings.seed, rank, variant)
        sizes = settings.get_shard_tensor_sizes()
        self.state: dict[str, Array] = {
            f"tensor_{index:05}": _create_tensor(size, index, generator)
            for index, size in enumerate(sizes)
        }
        self._parallel_bytes = sum(sizes) if settings.is_update_parallel else 0
        self._gradient = np.empty(settings.get_gradient_length(), np.float32)
        parts = np.array_split(self._gradient, settings.gradient_tensor_count)
        self._gradients = {
            f"{GRADIENT_NAME}_{index:05}" if index else GRADIENT_NAME: part
            for index, part in enumerate(parts)
        }
        self._jitter_generator = random.Random(f"{settings.seed}/{group}/{rank}")

    def apply_update(
        self, state: Mapping[str, Array], gradients: Mapping[str, Array], step_index: int
    ) -> None:
        """Change every variable byte of `state` as a function of every byte of the gradient."""
        hasher = xxhash.xxh3_128()
        for name in sorted(gradients):
            hasher.update(_view_bytes(gradients[name]).data)
        generator = _create_generator(hasher.intdigest(), step_index)
        words = generator.bit_generator.random_raw(PATTERN_BYTES // 8)
        pattern = _view_bytes(words) & FINITE_MASK | 1
        blocks = [
            data[start : start + BLOCK_BYTES]
            for index, data in enumerate(map(_view_bytes, state.values()))
            if index not in self.settings.constant_tensors
            for start in range(0, len(data), BLOCK_BYTES)
        ]
        map_parallel(lambda block: _xor_pattern(block, pattern), blocks, self._parallel_bytes)

    def compute_gradients(
        self, step: Step, submit_part: Callable[[dict[str, Array]], None] | None = None
    ) -> dict[str, Array]:
        """Return the gradient of `step` after the compute time. The next call reuses the arrays.

        `submit_part` gets each tensor but the last when it is due, and those are not returned.
        """
        factor = 1 + self.settings.compute_jitter * self._jitter_generator.uniform(-1, 1)
        seconds = self.settings.compute_seconds * factor
        deadline = time.monotonic() + seconds
        fingerprint = self._sample_state()
        _repeat_period(self._create_period(step.batch_index, fingerprint), self._gradient)
        gradients = self._gradients.copy()
        interval = seconds * BACKWARD_SHARE / len(gradients)
        while submit_part and len(gradients) > 1:
            name, part = gradients.popitem()
            time.sleep(max(0.0, deadline - len(gradients) * interval - time.monotonic()))
            submit_part({name: part})
        time.sleep(max(0.0, deadline - time.monotonic()))
        if self._sample_state() != fingerprint:
            # The state changed during the computation, so this gradient must not be saved.
            self._gradient += 1
        return gradients

    def compute_mean_gradients(self, batch_indexes: Collection[int]) -> dict[str, Array]:
        """Return what the all-reduce must make of `batch_indexes` on the current state."""
        fingerprint = self._sample_state()
        total = np.zeros(GRADIENT_PERIOD, np.float32)
        for batch_index in batch_indexes:
            total += self._create_period(batch_index, fingerprint)
        _repeat_period(total / np.float32(len(batch_indexes)), self._gradient)
        return self._gradients

    def compute_compressed_mean(
        self, rows: Collection[Collection[tuple[int, ...]]], step_index: int
    ) -> dict[str, Array]:
        """Each of `rows` has the batch lists of one quantized partial sum."""
        gradients, fingerprint = self._gradients, self._sample_state()
        compression = self.settings.gradient_compression
        buffer = GradientBuffer(describe_gradients(gradients, compression=compression))

        def encode_list(indexes: tuple[int, ...]) -> Array:
            periods = [self._create_period(index, fingerprint) for index in indexes]
            _repeat_period(np.array(periods, np.float32).sum(axis=0), self._gradient)
            buffer.store_gradients(gradients, step_index)
            return buffer.segments[0].copy()

        def sum_operands(operands: list[Array], divisor: int | None = None) -> Array:
            buffer.encodings[0].sum_operands(operands, total := np.empty_like(operands[0]), divisor)
            return total

        encoded_rows = [list(map(encode_list, row)) for row in rows]
        operands = (
            encoded_rows[0]
            if len(rows) == 1
            else list(map(sum_operands, filter(None, encoded_rows)))
        )
        update = buffer.create_update(step_index)
        update.segments[0][:] = sum_operands(
            operands, sum(len(each) for row in rows for each in row)
        )
        return update.gradients

    def _sample_state(self) -> int:
        """Hash one byte per page. A step changes every variable byte, so a torn chunk shows."""
        samples = (_view_bytes(array)[::SAMPLE_STRIDE_BYTES] for array in self.state.values())
        return xxhash.xxh3_128_intdigest(b"".join(sample.tobytes() for sample in samples))

    def _create_period(self, batch_index: int, fingerprint: int) -> Array:
        # Values below 2**8 from at most 2**16 groups sum exactly in float32.
        generator = _create_generator(fingerprint, self._rank, batch_index)
        return generator.integers(1, 256, GRADIENT_PERIOD, np.uint8)
