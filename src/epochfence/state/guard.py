"""Finds changes of the state that `apply_update` did not make."""

import logging
from collections.abc import Collection, Iterator, MutableMapping, Sequence
from contextlib import contextmanager

import numpy as np

from epochfence.errors import (
    MEMORY_FAULT_PREFIX,
    UNSAVED_CHANGE_PREFIX,
    ConfigurationError,
    create_unsaved_change_error,
)
from epochfence.protocol.service_messages import StateModified
from epochfence.state.bindings import Bindings
from epochfence.state.manifest import compute_digest
from epochfence.state.memory import Array
from epochfence.state.shard import Shard

logger = logging.getLogger(__name__)
MAX_LISTED_TENSORS = 8
MAX_FLIPPED_BIT_COUNT = 4
"""A change of more bits is the program's write, unless only one of several groups has it."""
MIN_FLIP_DISTANCE_BITS = 128
"""Closer bits belong to one element or to adjacent ones, which independent faults rarely hit."""


def _format_names(names: Sequence[str]) -> str:
    text = ", ".join(map(repr, names[:MAX_LISTED_TENSORS]))
    surplus_count = len(names) - MAX_LISTED_TENSORS
    return f"{text} and {surplus_count} more" if surplus_count > 0 else text


def _create_error(names: Sequence[str], change: str) -> ConfigurationError:
    return ConfigurationError(
        f"state tensor {_format_names(names)} {change} outside the update. A heal replays only "
        "updates, so make the change there, or take the tensor out of the state"
    )


def describe_modification(suspects: Sequence[str]) -> str:
    change = "was modified" if len(suspects) == 1 else "(or one of them) was modified"
    return str(_create_error(suspects, change))


def is_bit_flip(difference: Array) -> bool:
    """Return whether the bytes of `difference`, an XOR, have a few isolated bits set."""
    if not 0 < np.count_nonzero(difference) <= MAX_FLIPPED_BIT_COUNT:
        return False
    offsets = np.flatnonzero(difference)
    rows, bits = np.nonzero(np.unpackbits(difference[offsets, None], axis=1, bitorder="little"))
    has_adjacent_bits = (np.diff(8 * offsets[rows] + bits) < MIN_FLIP_DISTANCE_BITS).any()
    return not has_adjacent_bits


class ModificationReporter:
    """Turns a changed state into a report for the service, or into an error if it recurs."""

    def __init__(self) -> None:
        self._has_reported_write = False

    def create_report(
        self, step: int, digest: str, suspects: Sequence[str], *, is_flip: bool, is_new: bool
    ) -> StateModified:
        """`is_new` is false if the previous verification may have found the same change."""
        description = describe_modification(suspects)
        if is_flip:
            return StateModified(digest, description, step, is_bit_flip=True)
        if self._has_reported_write and is_new:
            error = ConfigurationError(MEMORY_FAULT_PREFIX + description)
            error.is_unsaved_change = True
            raise error
        self._has_reported_write = True
        return StateModified(digest, UNSAVED_CHANGE_PREFIX + description, step, is_bit_flip=False)


def create_read_only_error(cause: BaseException) -> ConfigurationError:
    return create_unsaved_change_error(
        f"{cause}. If it is a state tensor, then it was modified outside the update, which a heal "
        "cannot replay; write it in apply_update, or outside the Replica's `with` block. If a "
        "library only reads the tensor but requires write access, name it in `writable`"
    )


def create_update_write_error(cause: BaseException) -> ConfigurationError:
    """The launcher takes a message that ends like NumPy's for a write outside the update."""
    return ConfigurationError(
        f"{cause}, in apply_update. A view of the state stays read-only if it was taken outside "
        "apply_update while the Replica was open; take it in apply_update or before the `with` "
        "block, or name its tensor in `writable`. The gradients are always read-only, so copy them"
    )


def _can_restore_write_access(array: Array) -> bool:
    """numpy refuses that for memory whose owner, such as a torch tensor, exports no buffer."""
    if array.base is not None and not isinstance(array.base, type(array)):
        return False  # A view would pass the test below, through `array` as its base.
    view = array.view()
    view.flags.writeable = False
    try:
        view.flags.writeable = True
    except ValueError:
        return False
    return True


class StateGuard:
    """Verifies the tensors that a computation reads, and keeps `read_only` from being written."""

    def __init__(
        self, state: MutableMapping[str, Array], shard: Shard, read_only: Collection[str]
    ) -> None:
        self._state, self._shard = state, shard
        arrays = {name: state[name] for name in read_only}
        self._replaced = {n: a for n, a in arrays.items() if not _can_restore_write_access(a)}
        self._views = {name: array.view() for name, array in self._replaced.items()}
        for view in self._views.values():
            view.flags.writeable = False
        locked = (array for name, array in arrays.items() if name not in self._replaced)
        # A view becomes writable only after its base.
        self._locked = sorted(locked, key=lambda array: array.base is not None)
        self.has_last_verification_failed = False
        self._reporter = ModificationReporter()
        self._tensor_digests: dict[str, str] | None = None
        """Of the state before the current computation, if the last one changed it."""
        self._parities: dict[str, Array] = {}
        """The parities of the saved step and of the applied one, by checksum."""
        self.set_write_access(False)
        self._bindings = Bindings(state)

    def set_write_access(self, is_writable: bool) -> None:
        self._state.update(self._replaced if is_writable else self._views)
        for array in self._locked:
            array.setflags(write=is_writable)

    @contextmanager
    def allow_writes(self) -> Iterator[None]:
        """Enclose an update. Raises ConfigurationError if the loop has rebound a tensor."""
        self.check_bindings()
        self.set_write_access(True)
        try:
            yield
        finally:
            self.set_write_access(False)

    def check_bindings(self) -> None:
        if self._bindings.is_unchanged():
            return
        state, views = self._state, self._views
        rebound = self._shard.find_rebound_tensors()
        if names := [n for n in rebound if n not in views or state.get(n) is not views[n]]:
            raise _create_error(names, "was added, removed or replaced")

    def prepare_computation(self) -> None:
        """After a failed verification, record what identifies the tensor of a second one."""
        if self.has_last_verification_failed:
            self._tensor_digests = self._shard.compute_tensor_digests()

    def record_parity(self, checksum: str, parity: Array) -> None:
        """Let a failed verification of state `checksum` count the changed bits."""
        saved_checksum = self._shard.position[1]  # An abort returns to it.
        retained = {key: value for key, value in self._parities.items() if key == saved_checksum}
        self._parities = {checksum: parity, **retained}

    def ensure_parity(self) -> None:
        """Record the parity of an initial or healed state, unless that has already changed."""
        if (checksum := self._shard.position[1]) not in self._parities:
            digests, parity = self._shard.hash_with_parity()
            if not self._shard.find_changed_tensors(digests):
                self.record_parity(checksum, parity)

    def _find_written_tensors(self, suspects: list[str]) -> list[str]:
        """Narrow `suspects` down, or return none if only a few isolated bits have changed."""
        parity = self._parities.get(self._shard.position[1])
        if parity is None:
            return []
        difference = (self._shard.hash_with_parity()[1] ^ parity).view(np.uint8)
        # The state has changed, so an equal parity means that several changes cancel each other.
        if is_bit_flip(difference):
            return []
        names = self._shard.find_parity_tensors(difference).intersection(suspects)
        return sorted(names) or suspects

    def verify_state(self) -> tuple[bool, StateModified | None]:
        """Return whether the state that the computation read equals the shard's position.

        Raises ConfigurationError for the second change in a row, and for this process's second
        change that is no flipped bit. A memory fault rarely recurs once the state is restored.
        """
        step, checksum = self._shard.position
        if not checksum:
            return False, None
        expected, self._tensor_digests = self._tensor_digests, None
        suspects = self._shard.find_suspect_tensors()
        is_new = not self.has_last_verification_failed
        self.has_last_verification_failed = bool(suspects)
        if not suspects:
            return True, None
        if expected:
            digests = self._shard.compute_tensor_digests()
            if names := [name for name in suspects if digests[name] != expected[name]]:
                raise _create_error(names, "was modified")
        written = self._find_written_tensors(suspects)
        suspects = written or suspects
        digest = compute_digest(self._shard.hash_exposed_chunks().values()).hex()
        report = self._reporter.create_report(
            step, digest, suspects, is_flip=not written, is_new=is_new
        )
        logger.warning(
            "the state of step %d changed outside the update, in %s%s; the change and the "
            "gradient are discarded",
            step,
            "one of " if len(suspects) > 1 else "",
            _format_names(suspects),
        )
        return False, report
