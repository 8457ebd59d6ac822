"""Lets a member's child processes import the modules that the member has imported."""

import os
import sys
from itertools import takewhile

_STANDARD_DIRECTORY = os.path.dirname(os.__file__)
_INITIAL_ENTRIES = tuple(sys.path)
"""They have provided this package's dependencies. The program may prepend others later."""


def _has_standard_name(entry: str) -> bool:
    try:
        names = os.listdir(entry)
    except OSError:
        return False
    return any(name.removesuffix(".py") in sys.stdlib_module_names for name in names)


def create_child_environment() -> dict[str, str]:
    """Return `os.environ` with `sys.path` as PYTHONPATH.

    PYTHONPATH precedes the standard library, so an entry that would shadow it comes last.
    """
    strings = (entry for entry in (*_INITIAL_ENTRIES, *sys.path) if isinstance(entry, str))
    entries = list(dict.fromkeys(filter(None, strings)))
    shadowing = set(filter(_has_standard_name, takewhile(_STANDARD_DIRECTORY.__ne__, entries)))
    entries.sort(key=shadowing.__contains__)
    return {**os.environ, "PYTHONPATH": os.pathsep.join(entries)}
