"""Small samples of a computation's results, and their comparison. No I/O."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from epochfence.protocol.records import Record
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.state.metrics import METRIC_PREFIX, RESERVED_PREFIX
from epochfence.state.sparse import SparseGradient

MAX_TENSOR_COUNT = 8
ELEMENT_COUNT = 64
"""Per tensor. Every step reads them, and each may be a cache miss."""
RELATIVE_TOLERANCE = 1e-3
LOSS_KEY = f"{METRIC_PREFIX}loss"


class ComputationInputs(Record, frozen=True):
    """Everything that the job gives to one computation of a rank."""

    state_checksum: str
    step: int
    batch_index: int
    contributor_count: int
    consumed_batch_count: int
    fixed_batch_count: int = 0


class ResultSample(Record, frozen=True):
    inputs: ComputationInputs
    tensors: dict[str, bytes]
    """The sampled elements of the gradients and the loss, as little-endian float64."""
    assignments: dict[str, float]
    """The values that the step has assigned to small state, such as a learning rate."""


@dataclass(slots=True)
class RawSample:
    """A step only collects these values. They are encoded if a learner requests them."""

    tensors: dict[str, Array] = field(default_factory=dict)
    assignments: Mapping[str, float] = field(default_factory=dict)
    is_complete: bool = False
    """The first batch of a list has been sampled, and the sum is ignored."""

    def add_gradients(self, gradients: Gradients, names: list[str] | None) -> None:
        """Copy elements of the tensors in `names`, or of all tensors if it is None."""
        if self.is_complete or not isinstance(gradients, Mapping):  # The submission reports that.
            return
        for name in _list_numeric_tensors(gradients) if names is None else names:
            if (value := gradients.get(name)) is not None:
                array = np.asarray(value)
                # An odd stride visits different columns of a matrix with an even width.
                self.tensors[name] = array.flat[:: array.size // ELEMENT_COUNT | 1]
        if (row := gradients.get(LOSS_KEY)) is not None:
            self.tensors[LOSS_KEY] = row[1:2]

    def select_tensors(self) -> list[str]:
        """Keep the loss and MAX_TENSOR_COUNT evenly spaced tensors, and return their names."""
        names = sorted(self.tensors.keys() - {LOSS_KEY})
        names = names[:: -(-len(names) // MAX_TENSOR_COUNT) or 1]
        self.tensors = {n: self.tensors[n] for n in (*names, LOSS_KEY) if n in self.tensors}
        return names

    def encode_sample(self, inputs: ComputationInputs) -> ResultSample:
        tensors = {
            name: array.astype("<c16" if array.dtype.kind == "c" else "<f8").tobytes()
            for name, array in self.tensors.items()
        }
        return ResultSample(inputs, tensors, dict(self.assignments))


def _list_numeric_tensors(gradients: Gradients) -> list[str]:
    return [
        name
        for name, value in gradients.items()
        if isinstance(name, str)
        and not (name.startswith(RESERVED_PREFIX) or isinstance(value, SparseGradient))
        and np.can_cast(np.asarray(value).dtype, np.complex128)
    ]


def _compute_relative_difference(first: Array, second: Array) -> float:
    """Return 0 for values that are not finite, since the job rejects such a gradient anyway."""
    scale = np.abs(np.concatenate([first, second])).max(initial=0.0)
    if first.shape != second.shape or not 0 < scale < np.inf:
        return 0.0
    with np.errstate(under="ignore"):
        first, second = first / scale, second / scale
        norms = [float(np.linalg.norm(values)) for values in (first - second, first, second)]
    return norms[0] / max(norms[1:])


def find_unreproduced_assignments(own: ResultSample, reference: ResultSample) -> frozenset[str]:
    return frozenset(name for name, _ in own.assignments.items() ^ reference.assignments.items())


def describe_differences(
    own: ResultSample, reference: ResultSample, ignored_assignments: frozenset[str]
) -> tuple[str, ...]:
    """Describe the values that both have, and that differ by more than RELATIVE_TOLERANCE."""
    pairs: dict[str, tuple[Array, Array]] = {}
    for name in own.tensors.keys() & reference.tensors.keys():
        subject = "the loss" if name == LOSS_KEY else f"gradient {name!r}"
        pairs[subject] = (
            np.frombuffer(own.tensors[name], "<f8"),
            np.frombuffer(reference.tensors[name], "<f8"),
        )
    for name in (own.assignments.keys() & reference.assignments.keys()) - ignored_assignments:
        pairs[name] = np.array([own.assignments[name]]), np.array([reference.assignments[name]])
    differences = ((_compute_relative_difference(*pair), name) for name, pair in pairs.items())
    return tuple(
        f"{name} by {difference:.1%}"
        for difference, name in sorted(differences, reverse=True)
        if difference > RELATIVE_TOLERANCE
    )
