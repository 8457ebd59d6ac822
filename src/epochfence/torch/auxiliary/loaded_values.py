"""What `load_export` hands to the Replica that is created afterwards for the same optimizer."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from torch.optim import Optimizer

from epochfence.torch.optim.optimizers import Optimizers

ScalarAddress = tuple[int, str, int | None]
"""The id of a parameter group or of a scheduler's attributes, the key and the item index."""


class ReplacedScalar(NamedTuple):
    constructed: float | None
    loaded: float


class ExportedFlag(NamedTuple):
    initial: bool | None
    """`requires_grad` in step 0 of the exported job's program. None if it began before 0.5.0."""
    final: bool


@dataclass
class LoadedValues:
    scalars: dict[ScalarAddress, ReplacedScalar] = field(default_factory=dict)
    program_values: dict[str, Any] = field(default_factory=dict)
    flags: dict[int, ExportedFlag] = field(default_factory=dict)
    """By the id of the parameter."""
    metrics: dict[str, float] = field(default_factory=dict)
    cursor_table: bytes = b""


_values_by_optimizer: WeakKeyDictionary[Optimizer, LoadedValues] = WeakKeyDictionary()


def record_loaded_values(optimizers: Optimizers, values: LoadedValues) -> None:
    _values_by_optimizer[optimizers.members[0]] = values


def take_loaded_values(optimizers: Optimizers) -> LoadedValues:
    return _values_by_optimizer.pop(optimizers.members[0], None) or LoadedValues()
