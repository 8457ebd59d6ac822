"""Where a rank's live state resides, and how it is updated and verified there."""

from collections.abc import Callable, Collection, MutableMapping
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Protocol

from epochfence.protocol.service_messages import StateModified
from epochfence.state.block_sums import BlockSums, offer_sums
from epochfence.state.guard import StateGuard
from epochfence.state.manifest import Manifest
from epochfence.state.memory import Array
from epochfence.state.shard import Shard

State = MutableMapping[str, Array]
Verdict = tuple[bool, StateModified | None]
"""Whether a computation has read the shard's position, and otherwise what has changed."""


class StateBackend(Protocol):
    """The state that the program computes with. Storage and heals see only `shard`.

    Methods run on the training thread, unless they say otherwise.
    """

    @property
    def state(self) -> State:
        """The live arrays in host memory, which `shard` hashes and saves."""

    @property
    def shard(self) -> Shard: ...

    def apply_update(self, gradients: Any, step: int) -> object:
        """Advance the state to `step`, and return the result of the program's callback."""

    def record_applied_state(self, manifest: Manifest | None) -> Callable[[], Manifest]:
        """Hash what the next computation can write. `manifest` is the state's, if it is known.

        Returns a function for the state thread, which hashes the remainder beside that computation.
        """

    def record_healed_state(self) -> None:
        """Prepare an initial or healed state for verification. Runs on the state thread."""

    def allow_writes(self) -> AbstractContextManager[None]:
        """Enclose a write to `state` that is no update."""

    def reload_state(self) -> None:
        """Make what the program computes with equal `state`, after a restore."""

    def prepare_computation(self) -> None:
        """Called before the program receives a step."""

    def check_bindings(self) -> None:
        """Raise ConfigurationError if the program has added, removed or replaced a tensor."""

    def start_verification(self) -> Callable[[], Verdict]:
        """Called after a computation. Returns a function for the state thread."""

    def create_early_verifier(self) -> Callable[[], bool] | None:
        """Return a function for any thread: whether the state equals the last applied one.

        Returns None if only `start_verification` may decide.
        """

    def close(self) -> None: ...


class HostBackend:
    """The program computes directly with the NumPy arrays of `state`."""

    def __init__(
        self,
        state: State,
        apply_update: Callable[[Any, Any, int], object],
        update_only: Collection[str],
        saved_copy_path: Path | None,
        read_only: Collection[str] = (),
    ) -> None:
        """The tensors in `update_only` and `read_only` are writable only in an update."""
        self.state, self._apply_update = state, apply_update
        self.shard = Shard(state, update_only, saved_copy_path)
        self._guard = StateGuard(state, self.shard, {*update_only, *read_only})
        self._applied_digests: dict[int, bytes] = {}
        """The digests of the chunks that a computation can read, after the last update."""
        self._sums: BlockSums | None = None
        """What the last update has hashed itself."""

    def apply_update(self, gradients: Any, step: int) -> object:
        self._sums = self.shard.prepare_block_sums()
        with self._guard.allow_writes(), offer_sums(self._sums):
            result = self._apply_update(self.state, gradients, step)
            self.shard.check_bindings()
        return result

    def record_applied_state(self, manifest: Manifest | None) -> Callable[[], Manifest]:
        # Hashed later, they could include a write of the loop that no replay repeats.
        sums, self._sums = self._sums, None
        exposed_digests, parity = self.shard.hash_with_parity(sums)
        if sums:
            sums.clear_blocks()
        if manifest is not None:
            exposed_digests = {index: manifest.get_digest(index) for index in exposed_digests}
        self._applied_digests = exposed_digests

        def complete_manifest() -> Manifest:
            complete = manifest or self.shard.compute_manifest(exposed_digests)
            self._guard.record_parity(complete.checksum, parity)
            return complete

        return complete_manifest

    def record_healed_state(self) -> None:
        self._guard.ensure_parity()

    def allow_writes(self) -> AbstractContextManager[None]:
        return self._guard.allow_writes()

    def reload_state(self) -> None:
        """The program computes with `state` itself."""

    def prepare_computation(self) -> None:
        self._guard.prepare_computation()

    def check_bindings(self) -> None:
        self._guard.check_bindings()

    def start_verification(self) -> Callable[[], Verdict]:
        return self._guard.verify_state

    def create_early_verifier(self) -> Callable[[], bool] | None:
        if self._guard.has_last_verification_failed:
            return None
        expected = self._applied_digests
        return lambda: self.shard.hash_exposed_chunks() == expected

    def close(self) -> None:
        self._guard.set_write_access(True)
        self.shard.close()
