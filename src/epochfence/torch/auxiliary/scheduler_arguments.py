"""The constructor arguments that a scheduler keeps in its state, and that a resume replaces."""

import inspect
from functools import cache
from typing import Any

ASSIGNABLE_ARGUMENTS = frozenset(
    {"T_max", "T_mult", "eta_min", "gamma", "step_size", "total_iters", "power"}
    | {"factor", "start_factor", "end_factor"}
)
"""torch's schedulers read these in every step, and derive no other attribute from them."""
_PROGRESS_ARGUMENTS = {"self", "optimizer", "schedulers", "last_epoch"}


def list_schedulers(scheduler: object) -> list[Any]:
    """Return `scheduler` and those that it contains."""
    if isinstance(scheduler, list):
        return [descendant for member in scheduler for descendant in list_schedulers(member)]
    children = getattr(scheduler, "_schedulers", ())
    descendants = [descendant for child in children for descendant in list_schedulers(child)]
    return [scheduler, *descendants]


@cache
def _list_argument_names(constructor: Any) -> list[str]:
    return sorted(inspect.signature(constructor).parameters.keys() - _PROGRESS_ARGUMENTS)


def read_fixed_arguments(scheduler: object) -> dict[str, object]:
    """Return the numeric arguments that are not assignable, by their descriptions."""
    arguments: dict[str, object] = {}
    for index, child in enumerate(list_schedulers(scheduler)):
        for name in _list_argument_names(type(child).__init__):
            value = getattr(child, name, getattr(child, f"_{name}", None))
            is_collection = isinstance(value, list | tuple | dict)
            items: list[Any] = list(value) if isinstance(value, list | tuple | dict) else [value]
            if name not in ASSIGNABLE_ARGUMENTS and all(isinstance(i, int | float) for i in items):
                description = f"{name} of {type(child).__name__} (scheduler {index})"
                arguments[description] = sorted(items) if is_collection else value
    return arguments
