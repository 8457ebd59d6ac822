"""The collectives of `accelerate.utils`, which see one process and return their argument."""

from collections.abc import Callable
from types import ModuleType
from weakref import WeakMethod


def guard_collective_functions(accelerate: ModuleType, check_call: Callable[[], None]) -> None:
    """Call the bound method `check_call` in each collective, for as long as its object exists.

    Scripts import these functions by name, so a replacement would miss their calls. Each of them
    gets the process count from its module's `PartialState`, which no other function there uses.
    """
    reference = WeakMethod(check_call)

    def get_checked_state() -> object:
        if method := reference():
            method()
        return accelerate.PartialState()

    accelerate.utils.operations.PartialState = get_checked_state
