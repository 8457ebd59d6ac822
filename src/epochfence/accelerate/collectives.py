"""The collectives of `accelerate.utils`, which see one process and return their argument."""

from collections.abc import Callable
from weakref import WeakMethod

from accelerate import PartialState
from accelerate.utils import operations


def guard_collective_functions(check_call: Callable[[], None]) -> None:
    """Call the bound method `check_call` in each collective, for as long as its object exists.

    Scripts import these functions by name, so a replacement would miss their calls. Each of them
    gets the process count from its module's `PartialState`, which no other function there uses.
    """
    reference = WeakMethod(check_call)

    def get_checked_state() -> object:
        if method := reference():
            method()
        return PartialState()

    vars(operations)["PartialState"] = get_checked_state
