"""The numbers in `param_groups` and the schedulers, and how they differ from the saved ones."""

import logging
import struct
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.torch.optimizers import Optimizers
from epochfence.torch.scheduler_arguments import (
    ASSIGNABLE_ARGUMENTS,
    list_schedulers,
    read_fixed_arguments,
)

logger = logging.getLogger(__name__)
ASSIGNMENTS_KEY = "assignments"
_DIFFERENCE = "%s is %r in the saved state and %r in this program; %s"
_TYPES = (bool, int, float)
_ENCODING = struct.Struct("<Bd")
_MAX_ROUNDING_VARIANCE = 1e-7
"""If one of n contributors differs in a byte, the variance is about 1 / n or more."""


class ScalarPath(NamedTuple):
    group_index: int
    key: str
    item_index: int | None = None
    scheduler_name: str | None = None
    """If set, `key` is an attribute, and `group_index` an index into `list_schedulers`."""

    def get_options(self, optimizer: Optimizers, scheduler: object) -> dict[str, Any]:
        if self.scheduler_name is None:
            return optimizer.param_groups[self.group_index]
        attributes: dict[str, Any] = vars(list_schedulers(scheduler)[self.group_index])
        return attributes

    def __str__(self) -> str:
        if self.scheduler_name is not None:
            return f"{self.key} of {self.scheduler_name} (scheduler {self.group_index})"
        suffix = "" if self.item_index is None else f"[{self.item_index}]"
        return f"param_groups[{self.group_index}][{self.key!r}]{suffix}"


def read_scalars(optimizer: Optimizers, scheduler: object) -> dict[ScalarPath, float]:
    """Return the scheduler's assignable numbers, and those in `param_groups`, also if nested."""
    scalars: dict[ScalarPath, float] = {}
    for group_index, group in enumerate(optimizer.param_groups):
        for key in sorted(group.keys() - {"params", "param_names"}, key=str):
            option = group[key]
            items: Any = enumerate(option) if isinstance(option, list | tuple) else [(None, option)]
            for item_index, item in items:
                is_tensor = isinstance(item, torch.Tensor) and item.numel() == 1
                value = item.item() if is_tensor or isinstance(item, np.generic) else item
                if type(value) in _TYPES:
                    scalars[ScalarPath(group_index, key, item_index)] = value
    for index, child in enumerate(list_schedulers(scheduler)):
        for key in sorted(ASSIGNABLE_ARGUMENTS.intersection(getattr(child, "__dict__", ()))):
            if type(value := getattr(child, key)) in _TYPES:
                scalars[ScalarPath(index, key, None, type(child).__name__)] = value
    return scalars


def write_scalars(
    optimizer: Optimizers, scheduler: object, scalars: Mapping[ScalarPath, float]
) -> None:
    """Rebind the options without modifying their objects, which groups may share."""
    for path, value in scalars.items():
        group, key, item_index = path.get_options(optimizer, scheduler), path.key, path.item_index
        items = [group[key]] if item_index is None else list(group[key])
        previous = items[item_index or 0]
        is_tensor = isinstance(previous, torch.Tensor)
        items[item_index or 0] = torch.full_like(previous, value) if is_tensor else value
        group[key] = items[0] if item_index is None else type(group[key])(items)


def unpack_assignments(paths: list[ScalarPath], rows: Array) -> dict[ScalarPath, float]:
    """Return the assignments in an update that 0.3.0 logged, or their means where they differ.

    A row has a flag, the value, the sum of the squares of its encoding's bytes, and those bytes.
    """
    assigned: dict[ScalarPath, float] = {}
    for index in np.flatnonzero(rows[:, 0]):
        path, row = paths[index], rows[index] / rows[index, 0]
        if row[2] - np.square(row[3:]).sum() < _MAX_ROUNDING_VARIANCE:
            type_index, value = _ENCODING.unpack(np.rint(row[3:]).astype(np.uint8).tobytes())
            assigned[path] = _TYPES[type_index](value)
        else:
            assigned[path] = float(row[1])
    return assigned


class ConstructorValues:
    """The numbers that the program created its optimizer with, which a saved state replaces."""

    def __init__(
        self, optimizer: Optimizers, scheduler: object, override_keys: Iterable[str]
    ) -> None:
        self._optimizer, self._values = optimizer, read_scalars(optimizer, scheduler)
        self._scheduler, self._fixed_arguments = scheduler, read_fixed_arguments(scheduler)
        known_keys = {path.key for path in self._values}
        is_collection = isinstance(override_keys, Iterable) and not isinstance(
            override_keys, str | Mapping
        )
        self._override_keys = set(override_keys) if is_collection else set()
        if not is_collection or self._override_keys - known_keys:
            raise ConfigurationError(
                f"override_hyperparameters={override_keys!r}, expected a list of keys from "
                f"{sorted(known_keys)}"
            )
        self._first_step_index: int | None = None
        self._has_reported = False
        self._replaced: dict[ScalarPath, tuple[object, float, float]] = {}
        """The option's object, its saved value and the constructor's, until they are reported."""

    def _find_differences(self) -> dict[ScalarPath, float]:
        """A scheduler changes `lr`, so the constructor's value is then that of `initial_lr`."""
        saved, values = read_scalars(self._optimizer, self._scheduler), dict(self._values)
        for path, value in self._values.items():
            if path.key == "initial_lr" and (lr_path := path._replace(key="lr")) in saved:
                if saved.get(path, value) == value:
                    values[lr_path] = saved[lr_path]
                elif saved[path]:
                    values[lr_path] = saved[lr_path] / saved[path] * value
            if path.key == "max_momentum":  # OneCycleLR and CyclicLR change the momentum too.
                values.pop(path._replace(key="momentum"), None)
                values.pop(path._replace(key="betas", item_index=0), None)
        return {path: value for path, value in values.items() if saved.get(path, value) != value}

    def _is_overridden(self, path: ScalarPath) -> bool:
        keys = {"lr", "initial_lr"} if path.key in ("lr", "initial_lr") else {path.key}
        return bool(keys & self._override_keys)

    def report_differences(self) -> None:
        """Log, once, the differences from the saved values, or defer them to the step's end."""
        if self._has_reported:
            return
        self._has_reported, saved = True, read_scalars(self._optimizer, self._scheduler)
        for path, value in self._find_differences().items():
            if self._is_overridden(path):
                outcome = "override_hyperparameters selects this program's value"
                logger.warning(_DIFFERENCE, path, saved[path], value, outcome)
            else:
                self._replaced[path] = (self._get_option(path), saved[path], value)
        for name, argument in read_fixed_arguments(self._scheduler).items():
            if argument != self._fixed_arguments.get(name, argument):
                outcome = (
                    "the saved value is used. To replace it, start a new job from an export, and "
                    "create the scheduler with last_epoch= after load_export"
                )
                logger.warning(_DIFFERENCE, name, argument, self._fixed_arguments[name], outcome)

    def _get_option(self, path: ScalarPath) -> object:
        return path.get_options(self._optimizer, self._scheduler).get(path.key)

    def report_unassigned_differences(self) -> None:
        """Call at a step's end. A saved value that the loop has overwritten is not used."""
        replaced, self._replaced = self._replaced, {}
        current = read_scalars(self._optimizer, self._scheduler) if replaced else {}
        for path, (option, saved, value) in replaced.items():
            if self._get_option(path) is option and current.get(path) == saved:
                outcome = (
                    "the saved value is used. To replace it, pass "
                    f"override_hyperparameters=[{path.key!r}] to Replica"
                )
                logger.warning(_DIFFERENCE, path, saved, value, outcome)

    def repeat_overrides(self) -> None:
        """A rollback may have restored the values that were overridden."""
        self._first_step_index, self._has_reported = None, False

    def assign_overrides(self, step_index: int) -> None:
        """Assign as a loop would, in every attempt of this member's first step."""
        self._first_step_index = self._first_step_index or step_index
        if step_index == self._first_step_index:
            differences = self._find_differences().items()
            write_scalars(
                self._optimizer,
                self._scheduler,
                {p: v for p, v in differences if self._is_overridden(p)},
            )
