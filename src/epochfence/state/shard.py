"""One rank's training state and the saved step that it rolls back to."""

import threading
from collections.abc import Callable, Collection, Mapping, MutableMapping
from pathlib import Path

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import NO_STEP, Stripe
from epochfence.state.bindings import Bindings
from epochfence.state.block_sums import BlockSums
from epochfence.state.layout import Layout
from epochfence.state.manifest import ChunkSet, Manifest, compute_digests, split_chunks
from epochfence.state.memory import Array, stop_helper_threads
from epochfence.state.saved_copy import InheritedBase, Pin, RowChanges, SavedCopy, Staging


class Shard:
    """The live arrays of `state`, and one host copy of them.

    During a heal the host copy is the staging buffer, and the live arrays alone hold `position`.
    """

    def __init__(
        self,
        state: MutableMapping[str, Array],
        update_only: Collection[str] = (),
        saved_copy_path: Path | None = None,
    ) -> None:
        """The program's computation reads every tensor but `update_only`."""
        self._state = state
        self._arrays = dict(state)
        self._bindings = Bindings(state)
        self._layout = Layout(self._arrays)
        self._exposed_chunks = self._layout.find_chunks_outside(update_only)
        self._saved = SavedCopy(self._layout, saved_copy_path)
        self._lock = threading.RLock()
        self._manifest: Manifest | None = None
        self._is_saved = False
        self._row_changes: RowChanges | None = None
        self.layout_digest = self._layout.digest
        self.byte_count = self._layout.byte_count
        self.position: tuple[int, str] = (NO_STEP, "")

    def compute_manifest(self, known_digests: Mapping[int, bytes] | None = None) -> Manifest:
        """Hash the live arrays, but for the chunks in `known_digests`."""
        return self._layout.compute_manifest(known_digests)

    def hash_exposed_chunks(self) -> dict[int, bytes]:
        """Hash the chunks that a computation can read or write."""
        return self._layout.hash_chunks(self._exposed_chunks)

    def hash_with_parity(self, sums: BlockSums | None = None) -> tuple[dict[int, bytes], Array]:
        """Like `hash_exposed_chunks`, with the parity of those chunks."""
        return self._layout.hash_with_parity(self._exposed_chunks, sums)

    def prepare_block_sums(self) -> BlockSums | None:
        """Return empty sums for the next update, unless their parity would cover other chunks."""
        is_exposed = len(self._exposed_chunks) == self._layout.chunk_count
        if sums := self._layout.block_sums if is_exposed else None:
            sums.clear_blocks()
        return sums

    def find_parity_tensors(self, difference: Array) -> set[str]:
        return self._layout.find_parity_tensors(difference)

    def find_suspect_tensors(self) -> list[str]:
        """Return the tensors in the exposed chunks that differ from the position."""
        return self.find_changed_tensors(self.hash_exposed_chunks())

    def find_changed_tensors(self, digests: Mapping[int, bytes]) -> list[str]:
        manifest = self._manifest
        names = (
            name
            for index, digest in digests.items()
            if manifest is None or digest != manifest.get_digest(index)
            for name in self._layout.get_tensor_names(index)
        )
        return list(dict.fromkeys(names))

    def find_rebound_tensors(self) -> list[str]:
        """Return the keys of `state` that were added, removed or bound to another array."""
        state, arrays = self._state, self._arrays
        rebound = [name for name, array in arrays.items() if state.get(name) is not array]
        return rebound if len(state) == len(arrays) else list(state.keys() ^ arrays.keys())

    def compute_tensor_digests(self) -> dict[str, str]:
        return self._layout.compute_tensor_digests()

    def set_position(self, manifest: Manifest, step: int) -> None:
        """Record that the live arrays, which `manifest` describes, equal saved step `step`."""
        with self._lock:
            self._manifest, self._is_saved = manifest, False
            self.position = (step, manifest.checksum)

    def invalidate_position(self) -> None:
        with self._lock:
            self._manifest, self._is_saved = None, False
            self.position = (self.position[0], "")

    def record_row_changes(self, changes: RowChanges) -> None:
        """Let a save that leads from one of the two states to the other copy only those rows."""
        self._row_changes = changes

    def save_step(self, manifest: Manifest, step: int) -> None:
        """Set the position and copy the live arrays to the saved copy."""
        with self._lock:
            self.set_position(manifest, step)
            self.ensure_saved()

    def save_initial_state(self) -> None:
        """Make the live arrays step 0. A heal may still reuse what the saved copy holds."""
        with self._lock:
            self.set_position(self.compute_manifest(), 0)
            if self._saved.content is None:
                self.ensure_saved()

    def _mark_saved(self) -> None:
        self._is_saved = True
        self._saved.record_position(*self.position)

    def ensure_saved(self) -> None:
        """Bring the saved copy up to the position. Call this before a step follows a heal."""
        with self._lock:
            if not self._is_saved and self._manifest is not None:
                self._saved.store_state(self._manifest, self._row_changes)
                self._mark_saved()

    def discard_saved_copy(self) -> None:
        """Forget a corrupt saved copy, so that the next save rewrites every chunk."""
        with self._lock:
            if self._is_saved:
                self._is_saved = False
                self._saved.discard_content()

    def repair_saved_copy(self) -> None:
        """Rewrite the saved copy if it is corrupt. The live arrays must equal the position."""
        with self._lock:
            digests = compute_digests(split_chunks(self._saved.data, self._layout.chunk_bytes))
            if self._manifest is not None and digests != self._manifest.digests:
                self.discard_saved_copy()
            self.ensure_saved()

    def restore_state(self) -> bool:
        """Make the live arrays equal the position. On failure the position becomes invalid."""
        with self._lock:
            if self._manifest is None:
                return False
            if self._is_saved:
                manifest = self._layout.load_bytes(self._saved.data)
            else:
                manifest = self.compute_manifest()
            if manifest.checksum == self._manifest.checksum:
                return True
            self.invalidate_position()
            return False

    def check_bindings(self) -> None:
        """Copy the arrays that `apply_update` rebound into the original ones."""
        if self._bindings.is_unchanged():
            return
        if self._state.keys() != self._arrays.keys():
            added = sorted(map(repr, self._state.keys() - self._arrays.keys()))
            removed = sorted(map(repr, self._arrays.keys() - self._state.keys()))
            raise ConfigurationError(
                "the keys of state must not change; "
                f"added: {', '.join(added) or 'none'}; removed: {', '.join(removed) or 'none'}"
            )
        rebound = {
            name: np.asarray(value)
            for name, original in self._arrays.items()
            if (value := self._state[name]) is not original
        }
        if not rebound:
            return
        original_ids = set(map(id, self._arrays.values()))
        for name, array in rebound.items():
            original = self._arrays[name]
            if (array.shape, array.dtype) != (original.shape, original.dtype):
                raise ConfigurationError(
                    f"state tensor {name!r} was rebound to {array.dtype}{list(array.shape)}, "
                    f"expected {original.dtype}{list(original.shape)}"
                )
            # It may alias an original that is overwritten first, as in a swap of two entries.
            if id(array) in original_ids or not array.flags.owndata:
                rebound[name] = array.copy()
        for name, array in rebound.items():
            self._arrays[name][...] = array
            self._state[name] = self._arrays[name]

    def pin_stripe(self, checksum: str, stripe: Stripe) -> Pin | None:
        """Return `stripe` of the saved copy, or None if `checksum` is not the position."""
        with self._lock:
            if not checksum or checksum != self.position[1]:
                return None
            self.ensure_saved()
            return self._saved.create_pin(stripe)

    def reserve_pin_memory(self, group_count: int, update_bytes: int = 0) -> None:
        """Fault in the memory of later pins, or free it if `group_count` is 0. Takes no lock."""
        self._saved.reserve_pin_memory(group_count, update_bytes)

    def wait_for_pin_surplus(self, timeout: float) -> None:
        """Return once a save would need no more than the pin reserve. Takes no lock."""
        self._saved.wait_for_pin_surplus(timeout)

    def find_chunk_sets(self, checksum: str) -> list[ChunkSet]:
        """Return the pins and the saved or staged chunks of `checksum`. Never blocks."""
        return self._saved.find_chunk_sets(checksum)

    def get_inherited_base(self) -> InheritedBase | None:
        return self._saved.get_inherited_base()

    def find_reusable_chunks(self, manifest: Manifest) -> set[int]:
        return self._saved.find_reusable_chunks(manifest)

    def begin_staging(self, manifest: Manifest, is_cancelled: Callable[[], bool]) -> Staging | None:
        """Turn the saved copy into a staging buffer. The live arrays must equal the position.

        `is_cancelled` is evaluated under the lock of `save_step`, so a stopped heal cannot
        overwrite a later saved copy.
        """
        if manifest.tensors != self._layout.specs:
            raise ConfigurationError(
                f"state {manifest.checksum} has other tensor names, shapes, dtypes or memory "
                "orders than the state of this member"
            )
        with self._lock:
            if is_cancelled():
                return None
            self._is_saved = False
            return self._saved.begin_staging(manifest)

    def install_staging(self, staging: Staging, step: int) -> bool:
        """Copy `staging` to the live arrays and verify them. Returns False if it is incomplete.

        A chunk that became corrupt after its receipt is discarded. The position survives that,
        unless it is an initial state that `step` has superseded, which is not worth another pass.
        """
        with self._lock:
            if self._saved.content is not staging:
                return False
            staging.revoke_writers()
            if not self.position[0] <= 0 < step:
                staging.discard_corrupt_chunks()
            if not staging.is_complete:
                return False
            self.invalidate_position()
            if self._layout.load_bytes(self._saved.data).checksum != staging.manifest.checksum:
                if staging.discard_corrupt_chunks():
                    return False
                raise ConfigurationError(
                    f"the state arrays differ from state {staging.manifest.checksum} after a copy "
                    "of it; they overlap differently than its source's, or a thread writes them"
                )
            self.set_position(staging.manifest, step)
            self._mark_saved()
            return True

    def close(self) -> None:
        """Free the saved copy, all pins and the helper threads."""
        with self._lock:
            self._manifest, self._is_saved = None, False
            self._saved.close()
        stop_helper_threads()
