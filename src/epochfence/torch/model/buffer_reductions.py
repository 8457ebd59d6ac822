"""Declared reductions of buffers, and the comparison of integer buffers that have none."""

import hashlib
import math
from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from fractions import Fraction
from typing import Literal, get_args

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.state.memory import Array
from epochfence.torch.model.parameters import strip_wrappers

Reduction = Literal["sum", "first"]
BufferReductions = Mapping[str, Reduction]
_DIGEST_MASK = (1 << 64) - 1


def resolve_reductions(
    declared: BufferReductions, buffers: Mapping[str, Array]
) -> dict[str, Reduction]:
    """Return the reduction of each buffer that a name or a glob pattern of `declared` matches."""
    if not isinstance(declared, Mapping):
        raise ConfigurationError(f"buffer_reductions={declared!r} is not a mapping")
    reductions: dict[str, Reduction] = {}
    for pattern, reduction in declared.items():
        subject = f"buffer_reductions[{pattern!r}]={reduction!r}"
        if reduction not in get_args(Reduction):
            raise ConfigurationError(f"{subject} is neither 'sum' nor 'first'")
        names = [n for n in buffers if fnmatchcase(strip_wrappers(n), strip_wrappers(str(pattern)))]
        if not names:
            raise ConfigurationError(
                f"{subject} matches no persistent buffer; their names begin with {[*buffers][:5]}"
            )
        for name in names:
            dtype = buffers[name].dtype
            if dtype.kind in "bc" if reduction == "sum" else dtype.kind not in "biu":
                raise ConfigurationError(f"{subject} does not support {name!r} of dtype {dtype}")
            if reductions.setdefault(name, reduction) != reduction:
                raise ConfigurationError(f"{subject} conflicts with another entry for {name!r}")
    return reductions


def pack_digests(digests: Sequence[int]) -> Array:
    """The all-reduce keeps the largest strings, and so the largest and the smallest digest."""
    return np.array([[b"%016x" % d, b"%016x" % (d ^ _DIGEST_MASK)] for d in digests]).ravel()


def find_unequal_index(packed: Array) -> int | None:
    """Return the index of the first digest that differs between the contributors."""
    for index, (largest, inverted_smallest) in enumerate(packed.reshape(-1, 2).tolist()):
        if largest and int(largest, 16) != int(inverted_smallest, 16) ^ _DIGEST_MASK:
            return index
    return None


def create_divisor_probe(group: int, batch_index: int) -> Array:
    """Return 64 pseudorandom integers below 256, whose means reveal the all-reduce's divisor."""
    seed = b"%d %d" % (group, batch_index)
    return np.frombuffer(hashlib.blake2b(seed).digest(), np.uint8).astype(np.float64)


def find_divisor(probe_means: Array) -> int:
    """The result is too small only if a prime divides all 64 sums, with probability 2**-64."""
    fractions = (Fraction(mean).limit_denominator(MAX_GROUP_COUNT) for mean in probe_means.tolist())
    return math.lcm(*(fraction.denominator for fraction in fractions))


def pack_difference(live: Array, saved: Array) -> Array:
    """An integer's difference becomes two 32-bit words, whose sums are exact in float64."""
    dtype = np.dtype("<u8" if saved.dtype.kind in "iu" else np.float64)
    difference: Array = live.ravel().astype(dtype) - saved.ravel().astype(dtype)
    return difference.view("<u4").astype(np.float64) if dtype.kind == "u" else difference


def add_differences(saved: Array, total: Array) -> None:
    """Add `total`, a sum of results of `pack_difference`, to `saved`."""
    if saved.dtype.kind in "iu":
        low, high = np.rint(total).astype(np.uint64).reshape(-1, 2).T
        total = low + (high << np.uint64(32))
    saved[...] = (
        (saved.ravel().astype(total.dtype) + total).astype(saved.dtype).reshape(saved.shape)
    )
