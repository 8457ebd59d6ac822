"""An object that stands for a missed module attribute in a trial, and rejects every use."""

from collections.abc import Callable
from typing import NoReturn

_OPERATORS = ("add", "sub", "mul", "matmul", "truediv", "floordiv", "mod", "pow", "and", "or")
_METHOD_NAMES = (
    *("getattribute", "call", "bool", "hash", "format", "str", "float", "index", "neg", "invert"),
    *("eq", "lt", "le", "gt", "ge", "len", "iter", "contains", "getitem", "setitem"),
    *_OPERATORS,
    *(f"r{name}" for name in _OPERATORS),
)
"""Any other operation raises TypeError, which ends the trial too."""


def create_placeholder(create_error: Callable[[], Exception]) -> object:
    def reject_use(*_: object, **__: object) -> NoReturn:
        raise create_error()

    return type("Placeholder", (), {f"__{name}__": reject_use for name in _METHOD_NAMES})()
