"""Small samples of a computation's results, and their comparison. No I/O."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import combinations, pairwise

import numpy as np

from epochfence.protocol.rank_messages import CheckOutcome
from epochfence.protocol.records import Record
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.state.metrics import METRIC_PREFIX, RESERVED_PREFIX
from epochfence.state.sparse import SparseGradient

MAX_TENSOR_COUNT = 8
ELEMENT_COUNT = 64
"""Per tensor. Every step reads them, and each may be a cache miss."""
RELATIVE_TOLERANCE = 1e-3
DISTINCT_RESULT_COUNT = 3
"""A first computation may differ from all later ones, as after a lazy initialization."""
DRIFT_RESULT_COUNT = 10
"""Continuous noise orders the distances from the first of these results with probability 1/9!."""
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
    """The values that the step has assigned to auxiliary state, such as a learning rate."""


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


def _decode_values(sample: ResultSample) -> dict[str, Array]:
    """Return the sampled values by the names that a message gives them."""
    tensors = {
        "the loss" if name == LOSS_KEY else f"gradient {name!r}": np.frombuffer(data, "<f8")
        for name, data in sample.tensors.items()
    }
    return tensors | {name: np.array([value]) for name, value in sample.assignments.items()}


def describe_differences(
    first: ResultSample, second: ResultSample, tolerance: float = RELATIVE_TOLERANCE
) -> tuple[str, ...]:
    """Describe the values that both have, and whose relative difference exceeds `tolerance`."""
    own, other = _decode_values(first), _decode_values(second)
    differences = (
        (_compute_relative_difference(own[name], other[name]), name)
        for name in own.keys() & other.keys()
    )
    return tuple(
        f"{name} by {difference:.{1 if difference > RELATIVE_TOLERANCE else 4}%}"
        for difference, name in sorted(differences, reverse=True)
        if difference > tolerance
    )


def _is_drifting(series: Sequence[ResultSample]) -> bool:
    """Return whether the gradients, the loss or an assignment move monotonically."""
    first, *later = map(_decode_values, series)
    names = [n for n in first if all(n in v and v[n].shape == first[n].shape for v in later)]
    gradient_names = [name for name in names if name.startswith("gradient ")]
    for subject in (gradient_names, *([name] for name in names if name not in gradient_names)):
        with np.errstate(all="ignore"):
            distances = [
                sum(float(np.linalg.norm(values[name] - first[name])) for name in subject)
                for values in later
            ]
        # Later distances may be equal, since a schedule can reach its final value.
        if 0 < distances[0] < distances[1] and all(a <= b for a, b in pairwise(distances)):
            return True
    return False


def classify_repetitions(series: Sequence[ResultSample]) -> tuple[CheckOutcome, tuple[str, ...]]:
    """Classify the results of consecutive computations with the same inputs."""
    pairs = combinations(series[:DISTINCT_RESULT_COUNT], 2)
    if not all(describe_differences(*pair) for pair in pairs):
        return CheckOutcome.EQUAL, ()
    if len(series) < DISTINCT_RESULT_COUNT:
        return CheckOutcome.INCOMPLETE, ()
    differences = describe_differences(series[0], series[1])
    if not _is_drifting(series):
        return CheckOutcome.DIFFERENT, differences
    is_complete = len(series) >= DRIFT_RESULT_COUNT
    return CheckOutcome.DRIFTING if is_complete else CheckOutcome.INCOMPLETE, differences
