"""The release whose arithmetic an update needs. The update logs of every release must replay."""

from collections.abc import Mapping
from enum import IntEnum

REQUIRES_GRAD_KEY = "requires_grad"
ASSIGNMENTS_KEY = "assignments"
STATE_CHANGE_KEY = "proposal"
FORMAT_KEY = "format.5"
SEED_KEY = "job_seed"


class UpdateFormat(IntEnum):
    """Each property names one difference of the arithmetic, and the release that introduced it."""

    RELEASE_0_2 = 2
    RELEASE_0_3 = 3
    RELEASE_0_4 = 4
    UNSEEDED_0_5 = 5
    """The update has no job seed, as in early builds of 0.5.0 and outside a Replica."""
    RELEASE_0_5 = 6

    @property
    def has_flags(self) -> bool:
        """The update sets `requires_grad`, and step hooks may write buffers."""
        return self >= UpdateFormat.RELEASE_0_3

    @property
    def has_exact_square_roots(self) -> bool:
        return self >= UpdateFormat.RELEASE_0_3

    @property
    def checks_unsaved_state(self) -> bool:
        return self >= UpdateFormat.RELEASE_0_3

    @property
    def has_state_changes(self) -> bool:
        """The update holds the schedulers' results. Before, it stepped the schedulers itself."""
        return self >= UpdateFormat.RELEASE_0_4

    @property
    def uses_native_adam(self) -> bool:
        return self >= UpdateFormat.RELEASE_0_4

    @property
    def is_sorted(self) -> bool:
        """Parameters are in the order of their names instead of their registration."""
        return self >= UpdateFormat.UNSEEDED_0_5

    @property
    def restores_bindings(self) -> bool:
        """A tensor whose `data` the update has assigned returns to its memory."""
        return self >= UpdateFormat.UNSEEDED_0_5

    @property
    def limits_threads(self) -> bool:
        """User code and flushed denormals make the whole update single-threaded."""
        return self >= UpdateFormat.UNSEEDED_0_5

    @property
    def has_job_seed(self) -> bool:
        """Random numbers depend on the job's seed, the optimizer and the shard."""
        return self >= UpdateFormat.RELEASE_0_5


_FIRST_FORMATS = {
    SEED_KEY: UpdateFormat.RELEASE_0_5,
    FORMAT_KEY: UpdateFormat.UNSEEDED_0_5,
    STATE_CHANGE_KEY: UpdateFormat.RELEASE_0_4,
    REQUIRES_GRAD_KEY: UpdateFormat.RELEASE_0_3,
}
"""The key that each release has added to every update, from the newest release to the oldest."""


def find_update_format(update: Mapping[str, object]) -> UpdateFormat:
    for key, update_format in _FIRST_FORMATS.items():
        if key in update:
            return update_format
    return UpdateFormat.RELEASE_0_2
