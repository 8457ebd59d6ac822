"""The sum of the gradients of several batches, which one group contributes as one."""

import operator
from collections.abc import Callable, Collection, Mapping
from functools import cache, partial
from typing import Any

import numpy as np
import xxhash

from epochfence.errors import ConfigurationError, ProgramRefusedError
from epochfence.state import bins
from epochfence.state.encodings import Dtype
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array, map_parallel
from epochfence.state.metrics import RESERVED_PREFIX
from epochfence.state.sparse import SparseGradient, copy_gradient
from epochfence.state.sparse_buffer import validate_sparse_gradient

TASK_ELEMENT_COUNT = 1 << 20


@cache
def _get_submitted_dtype(dtype: Dtype) -> Dtype:
    """Return the dtype in which a sum of `dtype` cannot overflow. Its mean has that dtype too."""
    if dtype.kind in "biu":
        return np.dtype(np.float64)
    dtype = dtype if dtype.isnative else dtype.newbyteorder("=")
    is_narrow = dtype == np.float16 or (dtype.itemsize == 1 and dtype.kind in "fV")
    return np.dtype(np.float32) if is_narrow and np.can_cast(dtype, np.float32) else dtype


def _widen_gradient(gradient: Any) -> Any:
    if isinstance(gradient, SparseGradient):
        return SparseGradient(gradient.indexes, _widen_gradient(gradient.values), gradient.shape)
    array = np.asarray(gradient)
    return array.astype(_get_submitted_dtype(array.dtype), copy=False)


def widen_gradients(gradients: Gradients) -> dict[str, Any]:
    """Give one batch's gradients the layout of a sum."""
    if not isinstance(gradients, Mapping):
        raise ConfigurationError(f"gradients is a {type(gradients).__name__}, expected a dict")
    return {name: _widen_gradient(gradient) for name, gradient in gradients.items()}


def digest_gradients(gradients: dict[str, Any], names: Collection[str] | None) -> str:
    """Hash `names`, or all numbers of the program. Metrics and strings may depend on the group."""
    hasher = xxhash.xxh3_128()
    for name in sorted(gradients.keys() if names is None else gradients.keys() & names):
        gradient = gradients[name]
        is_sparse = isinstance(gradient, SparseGradient)
        for array in (gradient.indexes, gradient.values) if is_sparse else (gradient,):
            if array.dtype.kind != "S" and not name.startswith(RESERVED_PREFIX):
                hasher.update(np.ravel(array).view(np.uint8).data)
    return hasher.hexdigest()


def describe_layout(name: str, gradient: Any) -> str:
    """Raises ConfigurationError unless a sum can hold `gradient`."""
    is_sparse = isinstance(gradient, SparseGradient)
    dtype = (validate_sparse_gradient(name, gradient).values if is_sparse else gradient).dtype
    if dtype.kind != "S" and not np.can_cast(dtype, np.complex128):
        raise ConfigurationError(
            f"gradient {name!r} has dtype {dtype}, expected a number of at most 64 bits"
        )
    return f"{'sparse ' * is_sparse}{dtype}{list(gradient.shape)}"


def _add_values(total: Array, values: Array, is_first: bool) -> None:
    with np.errstate(all="ignore"):  # The submission rejects a sum that is not finite.
        if is_first:
            total[...] = values
        else:
            np.add(total, values, out=total)


class BatchSum:
    """Adds numbers, concatenates sparse rows and keeps the largest byte strings.

    bfloat16 is summed in float32, and rounded once. The arrays are reused by the next step.
    """

    def __init__(self) -> None:
        self._layouts: dict[str, str] = {}
        self._dtypes: dict[str, Dtype] = {}
        self._totals: dict[str, Array] = {}
        self._rows: dict[str, list[SparseGradient]] = {}
        self._names: set[str] = set()
        """The tensors that the current sum contains."""

    def clear_values(self) -> None:
        self._names, self._rows = set(), {}

    def check_gradients(self, gradients: dict[str, Any]) -> None:
        for name, gradient in gradients.items():
            layout = describe_layout(name, gradient)
            if name in self._names and layout != self._layouts[name]:
                raise ConfigurationError(
                    f"gradient {name!r} is {layout}, but was {self._layouts[name]} for an earlier "
                    "batch of this step"
                )
            if self._layouts.get(name) != layout:
                self._layouts[name] = layout
                self._totals.pop(name, None)

    def add_gradients(self, gradients: dict[str, Any], multiplicity: int = 1) -> None:
        """Add a result of `widen_gradients`, which stands for `multiplicity` batches."""
        self.check_gradients(gradients)
        tasks: list[Callable[[], None]] = []
        for name, gradient in gradients.items():
            is_first = name not in self._names
            if isinstance(gradient, SparseGradient):
                copy = copy_gradient(validate_sparse_gradient(name, gradient))
                assert isinstance(copy, SparseGradient)
                self._rows.setdefault(name, []).extend([copy] * multiplicity)
                continue
            self._dtypes[name] = dtype = gradient.dtype
            if dtype.kind == "S":
                previous = gradient if is_first else self._totals[name]
                self._totals[name] = np.where(gradient > previous, gradient, previous)
                continue
            tasks += self._plan_addition(name, gradient, is_first, multiplicity)
        byte_count = sum(self._totals[n].nbytes for n in gradients if n in self._totals)
        map_parallel(operator.call, tasks, byte_count)
        self._names.update(gradients)

    def _plan_addition(
        self, name: str, gradient: Array, is_first: bool, multiplicity: int
    ) -> list[Callable[[], None]]:
        if name not in self._totals:
            dtype = np.promote_types(gradient.dtype, np.float32)
            self._totals[name] = np.empty(gradient.shape, dtype)
        total, values = self._totals[name].reshape(-1), gradient.reshape(-1)
        values = values if multiplicity == 1 else values.astype(total.dtype) * multiplicity
        pieces = (
            slice(i, i + TASK_ELEMENT_COUNT) for i in range(0, len(total), TASK_ELEMENT_COUNT)
        )
        return [partial(_add_values, total[each], values[each], is_first) for each in pieces]

    def _get_total(self, name: str) -> tuple[str, Array]:
        return name, self._totals[name].astype(self._dtypes[name], copy=False)

    def get_gradients(self) -> dict[str, Any]:
        """The result is valid until the next `add_gradients`."""
        with np.errstate(all="ignore"):
            names = sorted(self._names.difference(self._rows))
            gradients: dict[str, Any] = dict(map(self._get_total, names))
        for name, parts in self._rows.items():
            indexes = np.concatenate([part.indexes for part in parts])
            values = np.concatenate([part.values for part in parts])
            gradients[name] = SparseGradient(indexes, values, parts[0].shape)
        return gradients


class BinnedSum(BatchSum):
    """Its result and that of the all-reduce do not depend on the order of the batches."""

    def __init__(self, rounded_means: frozenset[str]) -> None:
        super().__init__()
        self._rounded_means = rounded_means
        self._keys: dict[str, str] = {}

    def check_gradients(self, gradients: dict[str, Any]) -> None:
        for name, gradient in gradients.items():
            if isinstance(gradient, SparseGradient):
                raise ProgramRefusedError(
                    f"gradient {name!r} is sparse, which --reproducible does not support; submit "
                    "a dense one"
                )
        super().check_gradients(gradients)

    def _plan_addition(
        self, name: str, gradient: Array, is_first: bool, multiplicity: int
    ) -> list[Callable[[], None]]:
        dtype = gradient.dtype
        mean_dtype = dtype if name in self._rounded_means else np.promote_types(dtype, np.float32)
        key = self._keys[name] = bins.format_key(name, mean_dtype, gradient.shape)
        encoding, values = bins.parse_key(key)[3], bins.flatten_values(gradient)
        length = encoding.unit_length
        if name not in self._totals:
            self._totals[name] = np.empty(-(-len(values) // length), encoding.input_dtype)
        return [
            partial(
                bins.add_values,
                self._totals[name][start // length :][: TASK_ELEMENT_COUNT // length],
                values[start:][:TASK_ELEMENT_COUNT],
                is_first,
                multiplicity,
            )
            for start in range(0, len(values), TASK_ELEMENT_COUNT)
        ]

    def _get_total(self, name: str) -> tuple[str, Array]:
        return self._keys.get(name, name), self._totals[name]
