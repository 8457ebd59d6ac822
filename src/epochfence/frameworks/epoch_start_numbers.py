"""The numbers that an epoch's start hook has assigned to the attributes of the model's modules.

A repetition of the hook may read a counter that the epoch's steps have advanced. No rule can tell
which state the hook needs, so its result is saved instead.
"""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from torch import nn

from epochfence.torch.auxiliary.json_values import format_value
from epochfence.torch.model.parameters import strip_wrappers

logger = logging.getLogger(__name__)
MAX_NUMBER_COUNT = 64
"""The epoch's first step carries them, and may change only 4 KiB after compression."""
_RECORD_KEY = "epoch_start_numbers"
_NUMBER_TYPES = (bool, int, float, np.int64, np.float32, np.float64)


class EpochStartNumbers:
    def __init__(self, model: nn.Module, values: dict[str, Any]) -> None:
        """`values` is saved with each step."""
        self._values = values
        self._modules = {strip_wrappers(n): m for n, m in model.named_modules(prefix="model")}

    def _get_number(self, path: str) -> Any:
        name, _, key = path.rpartition(".")
        value = vars(self._modules[name]).get(key) if name in self._modules else None
        return value if type(value) in _NUMBER_TYPES else None

    def _has_number(self, path: str, number: Any) -> bool:
        return format_value(self._get_number(path)) == format_value(number)

    @contextmanager
    def _observe_assignments(self, paths: set[str]) -> Iterator[None]:
        """A comparison would miss the assignment of an equal value, as in the first epoch."""
        names = {id(module): name for name, module in self._modules.items()}
        assign: Any = nn.Module.__setattr__

        def record_assignment(module: nn.Module, key: str, value: object) -> None:
            assign(module, key, value)
            if id(module) in names and key != "training" and "." not in key:
                paths.add(f"{names[id(module)]}.{key}")

        nn.Module.__setattr__ = record_assignment  # type: ignore[assignment, method-assign]
        try:
            yield
        finally:
            nn.Module.__setattr__ = assign  # type: ignore[method-assign]

    @contextmanager
    def record_numbers(self, epoch: int, state_digest: str) -> Iterator[None]:
        """Wraps the original hook. `state_digest` is empty if it has no saved state to read."""
        self._values.pop(_RECORD_KEY, None)
        if not state_digest:
            yield
            return
        paths: set[str] = set()
        with self._observe_assignments(paths):
            yield
        numbers = [(p, n) for p in sorted(paths) if (n := self._get_number(p)) is not None]
        if numbers:
            selected = dict(numbers[:MAX_NUMBER_COUNT])
            self._values[_RECORD_KEY] = {"epoch": epoch, "state": state_digest, "numbers": selected}

    @contextmanager
    def restore_numbers(self, epoch: int, state_digest: str) -> Iterator[None]:
        """Wraps a repeated hook. With the original's `state_digest`, its own result applies."""
        record = self._values.get(_RECORD_KEY)
        if not record or record["epoch"] != epoch or record["state"] == state_digest:
            yield
            return
        paths: set[str] = set()
        with self._observe_assignments(paths):
            yield
        for path, number in record["numbers"].items():
            if path in paths and not self._has_number(path, number):
                logger.warning(
                    "the repeated start hook of epoch %d has assigned %s=%r from a later state; "
                    "keeping the job's value %r until the next assignment",
                    *(epoch, path, self._get_number(path), number),
                )
                name, _, key = path.rpartition(".")
                setattr(self._modules[name], key, number)

    def discard_changed_numbers(self) -> None:
        """Call before a submission. The start hook may be what restores another hook's number."""
        if record := self._values.get(_RECORD_KEY):
            numbers = {p: n for p, n in record["numbers"].items() if self._has_number(p, n)}
            self._values[_RECORD_KEY] = {**record, "numbers": numbers}
