"""The sum of the gradients of several batches, which one group contributes as one."""

from collections.abc import Mapping
from functools import cache
from typing import Any

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.state.encodings import Dtype
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array, map_parallel
from epochfence.state.sparse import SparseGradient, copy_gradient
from epochfence.state.sparse_buffer import validate_sparse_gradient

TASK_ELEMENT_COUNT = 1 << 20


@cache
def _get_submitted_dtype(dtype: Dtype) -> Dtype:
    """Return the dtype in which a sum of `dtype` cannot overflow. Its mean has that dtype too."""
    if dtype.kind in "biu":
        return np.dtype(np.float64)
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


def describe_layout(name: str, gradient: Any) -> str:
    """Raises ConfigurationError unless a sum can hold `gradient`."""
    is_sparse = isinstance(gradient, SparseGradient)
    dtype = (validate_sparse_gradient(name, gradient).values if is_sparse else gradient).dtype
    if dtype.kind != "S" and not np.can_cast(dtype, np.complex128):
        raise ConfigurationError(
            f"gradient {name!r} has dtype {dtype}, expected a number of at most 64 bits"
        )
    return f"{'sparse ' * is_sparse}{dtype}{list(gradient.shape)}"


def _add_values(task: tuple[Array, Array, bool]) -> None:
    total, values, is_first = task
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
        tasks = []
        for name, gradient in gradients.items():
            is_first = name not in self._names
            if isinstance(gradient, SparseGradient):
                copy = copy_gradient(gradient)
                assert isinstance(copy, SparseGradient)
                self._rows.setdefault(name, []).extend([copy] * multiplicity)
                continue
            self._dtypes[name] = dtype = gradient.dtype
            if dtype.kind == "S":
                previous = gradient if is_first else self._totals[name]
                self._totals[name] = np.where(gradient > previous, gradient, previous)
                continue
            if name not in self._totals:
                self._totals[name] = np.empty(gradient.shape, np.promote_types(dtype, np.float32))
            total = self._totals[name].reshape(-1)
            values = gradient.reshape(-1)
            values = values if multiplicity == 1 else values.astype(total.dtype) * multiplicity
            for start in range(0, len(total), TASK_ELEMENT_COUNT):
                elements = slice(start, start + TASK_ELEMENT_COUNT)
                tasks.append((total[elements], values[elements], is_first))
        map_parallel(_add_values, tasks, sum(task[0].nbytes for task in tasks))
        self._names.update(gradients)

    def get_gradients(self) -> dict[str, Any]:
        """The result is valid until the next `add_gradients`."""
        gradients: dict[str, Any] = {}
        with np.errstate(all="ignore"):
            for name in sorted(self._names.difference(self._rows)):
                gradients[name] = self._totals[name].astype(self._dtypes[name], copy=False)
        for name, parts in self._rows.items():
            indexes = np.concatenate([part.indexes for part in parts])
            values = np.concatenate([part.values for part in parts])
            gradients[name] = SparseGradient(indexes, values, parts[0].shape)
        return gradients
