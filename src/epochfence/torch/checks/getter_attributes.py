"""Finds the attributes that an object's properties and getter methods read."""

import dis
import threading
from functools import cache
from inspect import CO_VARARGS, getattr_static
from itertools import pairwise
from types import CodeType, FunctionType

_LOCK_TYPES = type(threading.Lock()), type(threading.RLock()), threading.Condition


@cache
def _is_getter(code: CodeType) -> bool:
    """A getter takes only `self` or an index, returns a value, and assigns no attribute."""
    instructions = [*dis.get_instructions(code)]
    return (
        (code.co_argcount == 1 or code.co_name == "__getitem__")
        and not code.co_flags & CO_VARARGS
        and all(each.opname != "STORE_ATTR" for each in instructions)
        and any(
            second.opname == "RETURN_VALUE" and first.opname != "LOAD_CONST"
            for first, second in pairwise(instructions)
        )
    )


def list_getter_attributes(value: object, names: set[str]) -> set[str]:
    """Return the names in the code of the getters among `names`, and of those that they call.

    The result is empty for an object with a lock, such as a queue, since other threads use it.
    """
    attributes = getattr(value, "__dict__", None)
    if isinstance(attributes, dict) and any(
        issubclass(type(each), _LOCK_TYPES) for each in attributes.values()
    ):
        return set()
    class_names = {name for base in type(value).__mro__ for name in vars(base)}
    found: set[str] = set()
    pending = names & class_names
    while pending:
        member = getattr_static(type(value), pending.pop(), None)
        function = member.fget if isinstance(member, property) else member
        if isinstance(function, FunctionType) and _is_getter(function.__code__):
            new_names = {*function.__code__.co_names} - found
            found |= new_names
            pending |= new_names & class_names
    return found
