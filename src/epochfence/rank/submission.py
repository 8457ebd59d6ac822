"""The gradients of one computation, which the program may hand over in parts."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from epochfence.collective.reduction import InputProgress
from epochfence.errors import ConfigurationError
from epochfence.rank.outliers import MOMENT_COUNT, compute_moments
from epochfence.state.gradients import GradientBuffer, Gradients
from epochfence.state.memory import Array, ArrayChecksum
from epochfence.state.sparse import SparseGradient, copy_gradient


@dataclass
class GradientProgress(InputProgress):
    moments: Array = field(default_factory=lambda: np.zeros(MOMENT_COUNT))
    """The input of the last block."""
    sparse: dict[str, SparseGradient] = field(default_factory=dict)
    """The input of the second all-reduce."""
    sparse_checksums: dict[str, list[ArrayChecksum]] = field(default_factory=dict)
    magnitude: float = 0.0
    magnitude_factor: float = 1.0
    """Removes the weight. It is 0 if the magnitude is only that of flags and buffers."""
    unweighted_magnitude: float = 0.0
    """Of the tensors that the weight has not scaled."""
    may_be_outlier: bool = False
    is_overwritten: bool = False
    """A later computation has taken the buffer."""

    def update_moments(self) -> None:
        magnitude = max(self.magnitude * self.magnitude_factor, self.unweighted_magnitude)
        self.moments[:] = compute_moments(magnitude, self.may_be_outlier)


class Submission:
    """Used by the training thread. The all-reduce reads `progress`."""

    def __init__(self) -> None:
        self.progress = GradientProgress()
        self.is_finite = True
        self.is_started = False
        self._names: set[str] = set()
        self._unhashed_names: list[str] = []
        self.pending: dict[str, Any] = {}
        """Copies of parts that came while the buffer held the previous step's gradient."""
        self._pending_checksums: list[ArrayChecksum] = []

    @property
    def names(self) -> set[str]:
        """Updated on demand, since nothing reads the names of a step's last part."""
        self._names.update(self._unhashed_names)
        self._unhashed_names.clear()
        return self._names

    def check_new_gradients(self, gradients: Gradients) -> None:
        if not isinstance(gradients, Mapping):
            raise ConfigurationError(f"gradients is a {type(gradients).__name__}, expected a dict")
        if self.names and (repeated := self.names.intersection(gradients)):
            raise ConfigurationError(f"gradient {min(repeated)!r} was submitted twice in one step")

    def defer_gradients(self, gradients: Gradients) -> None:
        self.names.update(gradients)
        for name, value in gradients.items():
            copy = self.pending[name] = copy_gradient(value)
            arrays = (copy.indexes, copy.values) if isinstance(copy, SparseGradient) else (copy,)
            # A first gradient is validated only later, and may have any dtype.
            self._pending_checksums += (
                ArrayChecksum(array.ravel("K")) for array in arrays if not array.dtype.hasobject
            )

    def clear_pending(self) -> None:
        self.pending, self._pending_checksums = {}, []

    def store_gradients(self, buffer: GradientBuffer, arrays: dict[str, Any], step: int) -> None:
        """Copy validated `arrays`, and offer them to the all-reduce."""
        self._unhashed_names.extend(arrays)
        self.is_started = True
        if self.pending:
            arrays = buffer.validate_gradients(self.pending) | arrays
        stored = buffer.store_gradients(arrays, step) if self.is_finite else None
        self.is_finite = stored is not None
        if not all(checksum.is_intact() for checksum in self._pending_checksums):
            self.progress.is_corrupt = True
        self.clear_pending()
        if stored and stored.ranges:
            self.progress.magnitude = max(self.progress.magnitude, stored.magnitude)
            self.progress.sparse.update(stored.sparse)
            self.progress.checksums.update(stored.checksums)
            self.progress.sparse_checksums.update(stored.sparse_checksums)
            self.progress.add_ranges(stored.ranges)
