"""Exit codes of the commands, which the launcher also reads from its child processes."""

from enum import IntEnum

from epochfence.errors import EpochfenceError


class ExitCode(IntEnum):
    SUCCESS = 0
    FAILURE = 1
    CONFIGURATION = 2
    UNREACHABLE = 3
    REFUSED = 4
    STORAGE = 5
    TIMEOUT = 7
    MEMBERS_FAILED = 8
    UNDECLARED_STATE = 9
    NONDETERMINISTIC = 10


class CommandError(EpochfenceError):
    """Ends a command with a message and a chosen exit code."""

    def __init__(self, message: str, exit_code: int = ExitCode.FAILURE) -> None:
        super().__init__(message)
        self.exit_code = int(exit_code)
