"""Exceptions of the public interface."""

SHARED_MEMORY_PREFIX = "the shared memory of /dev/shm is too small"
UNDECLARED_STATE_PREFIX = "the program has undeclared state"
UNSAVED_CHANGE_PREFIX = "unsaved change: "
MEMORY_FAULT_PREFIX = UNSAVED_CHANGE_PREFIX + "either a memory fault, or "
"""A launcher abandons only the group with this error, since the others may be correct."""
READ_ONLY_ERROR_SUFFIX = " is read-only"
"""The ValueErrors of NumPy and Cython for a write to a read-only array end with this."""


class EpochfenceError(Exception):
    """Base class of the errors that epochfence raises."""


class ConfigurationError(EpochfenceError, ValueError):
    """A setting, file or argument of the caller is invalid."""

    is_unsaved_change = False
    """The program has changed something that the job does not save."""


def create_unsaved_change_error(message: str) -> ConfigurationError:
    """A launcher does not restart a member after this error, since it would skip the change."""
    error = ConfigurationError(UNSAVED_CHANGE_PREFIX + message)
    error.is_unsaved_change = True
    return error


class ProtocolError(EpochfenceError, ConnectionError):
    """The remote side sent bytes that violate the protocol."""


class WrongPortError(ProtocolError):
    """The address belongs to another kind of listener than the expected one."""


class RefusedError(EpochfenceError):
    """The remote side refused this process: wrong token, version, job, layout or identity."""


class ForeignJobError(RefusedError):
    """The remote side belongs to another job or run."""


class RestartRequiredError(EpochfenceError):
    """A new process must continue, for the warm-up check or after a rollback into a past loop."""


class ProgramRefusedError(RefusedError):
    """The program's inputs, initial state or gradients do not fit the job. No restart can help."""


class StorageError(EpochfenceError):
    """A data directory is locked, corrupt or has an unsupported format version."""


class DeviceError(EpochfenceError):
    """The bytes on an accelerator differ from the expected ones. A restart heals the group."""


class ReplayMismatchError(EpochfenceError):
    """Replaying saved updates repeatedly gave another checksum than the job recorded."""


class StepRefusedError(EpochfenceError):
    """The job stalled for longer than `stall_timeout`. Calling again resumes the wait."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.reason = reason


class MemberReleased(SystemExit):
    """The group was drained, or its run ended before it could heal. The exit code is 0."""

    def __init__(self, reason: str) -> None:
        super().__init__(0)
        self.reason = reason
