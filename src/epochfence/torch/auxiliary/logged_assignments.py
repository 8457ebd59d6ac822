"""Replays the assignments in an update of 0.3.0, which had no other changes of auxiliary state."""

import struct
from collections.abc import Mapping

import numpy as np

from epochfence.state.memory import Array
from epochfence.torch.auxiliary.assignments import SCALAR_TYPES, ScalarPath, write_scalars
from epochfence.torch.auxiliary.schedulers import Schedulers
from epochfence.torch.optim.optimizers import Optimizers
from epochfence.torch.update_format import ASSIGNMENTS_KEY

_ENCODING = struct.Struct("<Bd")
_MAX_ROUNDING_VARIANCE = 1e-7
"""If one of n contributors differs in a byte, the variance is about 1 / n or more."""


def _unpack_assignments(paths: list[ScalarPath], rows: Array) -> dict[ScalarPath, float]:
    """Return the assignments in an update that 0.3.0 logged, or their means where they differ.

    A row has a flag, the value, the sum of the squares of its encoding's bytes, and those bytes.
    """
    assigned: dict[ScalarPath, float] = {}
    for index in np.flatnonzero(rows[:, 0]):
        path, row = paths[index], rows[index] / rows[index, 0]
        if row[2] - np.square(row[3:]).sum() < _MAX_ROUNDING_VARIANCE:
            type_index, value = _ENCODING.unpack(np.rint(row[3:]).astype(np.uint8).tobytes())
            assigned[path] = SCALAR_TYPES[type_index](value)
        else:
            assigned[path] = float(row[1])
    return assigned


def apply_assignments(
    update: Mapping[str, Array],
    paths: list[ScalarPath],
    optimizers: Optimizers,
    schedulers: Schedulers,
) -> None:
    """`paths` are those of the constructed objects. An update of 0.2.0 has no assignments."""
    if ASSIGNMENTS_KEY in update:
        scalars = _unpack_assignments(paths, update[ASSIGNMENTS_KEY])
        write_scalars(optimizers, schedulers.members, scalars)
        for path in (path for path in scalars if path.key == "initial_lr"):
            schedulers.set_base_lr(optimizers.param_groups[path.group_index])
