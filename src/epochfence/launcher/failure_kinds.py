"""Decodes a member's uncaught exception, of which its launcher receives only the traceback."""

from enum import Enum, auto

from epochfence.errors import (
    MEMORY_FAULT_PREFIX,
    READ_ONLY_ERROR_SUFFIX,
    SHARED_MEMORY_PREFIX,
    UNSAVED_CHANGE_PREFIX,
    ConfigurationError,
    ProgramRefusedError,
)


class FailureKind(Enum):
    OTHER = auto()
    UNSAVED_CHANGE = auto()
    """A restart would train without a change that the program has made."""
    MEMORY_FAULT = auto()
    """Either the program or the memory has changed the state."""
    REFUSAL = auto()
    """The program does not fit the job."""
    SHARED_MEMORY = auto()
    """This refusal can occur at any step."""
    DUPLICATE = auto()
    """Another process runs the same rank."""


_KINDS = {
    f"{ConfigurationError.__name__}: {MEMORY_FAULT_PREFIX}": FailureKind.MEMORY_FAULT,
    f"{ConfigurationError.__name__}: {UNSAVED_CHANGE_PREFIX}": FailureKind.UNSAVED_CHANGE,
    f"{ProgramRefusedError.__name__}: {SHARED_MEMORY_PREFIX}": FailureKind.SHARED_MEMORY,
    f"{ProgramRefusedError.__name__}: ": FailureKind.REFUSAL,
    "duplicate process: ": FailureKind.DUPLICATE,
}


def parse_failure_kind(exception_line: str) -> FailureKind:
    """`exception_line` is the last line of a traceback, which may quote a wrapped exception."""
    kinds = (kind for text, kind in _KINDS.items() if text in exception_line)
    # Without a `with` block, no Replica translates numpy's error.
    is_value_error = f"{ValueError.__name__}: " in exception_line
    is_write = is_value_error and exception_line.endswith(READ_ONLY_ERROR_SUFFIX)
    return next(kinds, FailureKind.UNSAVED_CHANGE if is_write else FailureKind.OTHER)
