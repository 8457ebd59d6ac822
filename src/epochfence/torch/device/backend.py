"""The StateBackend of a rank that computes on a device, while the core sees the mirror."""

import logging
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from epochfence.errors import DeviceError
from epochfence.protocol.records import NO_STEP
from epochfence.state.backend import State, Verdict
from epochfence.state.guard import ModificationReporter, describe_modification, is_bit_flip
from epochfence.state.layout import Layout
from epochfence.state.manifest import Manifest, compute_digest
from epochfence.state.saved_copy import Staging
from epochfence.state.shard import Shard
from epochfence.torch.device.mirror import DeviceMirror
from epochfence.torch.device.transfers import HostValue

logger = logging.getLogger(__name__)


class _MirroredShard(Shard):
    """Refreshes the mirror before a hash, and calls `load_device` after a write to it."""

    def __init__(
        self,
        state: State,
        saved_copy_path: Path | None,
        mirror: DeviceMirror,
        load_device: Callable[[], None],
    ) -> None:
        super().__init__(state, state.keys(), saved_copy_path)
        self._mirror, self._load_device = mirror, load_device

    def compute_manifest(self, known_digests: Mapping[int, bytes] | None = None) -> Manifest:
        self._mirror.finish_refresh()
        return super().compute_manifest(known_digests)

    def save_initial_state(self) -> None:
        self._mirror.is_outdated |= self.position[0] == NO_STEP
        super().save_initial_state()

    def restore_state(self) -> bool:
        is_restored = super().restore_state()
        self._load_device()
        return is_restored

    def install_staging(self, staging: Staging, step: int) -> bool:
        is_installed = super().install_staging(staging, step)
        self._load_device()
        return is_installed


class DeviceBackend:
    """The arrays of `state` are those of `mirror`, and others that exist only on the host."""

    def __init__(
        self,
        mirror: DeviceMirror,
        state: State,
        apply_update: Callable[[Any, Any, int], object],
        update_only: Collection[str],
        saved_copy_path: Path | None,
    ) -> None:
        """Every tensor is verified, so `update_only` has no effect."""
        self.state, self._mirror, self._apply_update = state, mirror, apply_update
        self._host_layout = Layout({k: v for k, v in state.items() if k not in mirror.arrays})
        self._has_last_verification_failed = self._is_device_modified = False
        self._reporter = ModificationReporter()
        if mirror.has_host_changes():  # `epochfence verify` has loaded an initial state.
            mirror.load_device()
        self._host_checksum = self._compute_host_checksum()
        """That of the arrays outside the mirror, after the last update or load."""
        self.shard = _MirroredShard(state, saved_copy_path, mirror, self._load_device)

    def _compute_host_checksum(self) -> str:
        return self._host_layout.compute_manifest().checksum

    def _load_device(self) -> None:
        self._mirror.load_device()
        self._host_checksum, self._is_device_modified = self._compute_host_checksum(), False

    def apply_update(self, gradients: Any, step: int) -> object:
        """The mirror is refreshed only for a hash, so a replay of many updates copies it once."""
        self._mirror.is_outdated = True
        result = self._apply_update(self.state, gradients, step)
        self._host_checksum = self._compute_host_checksum()
        return result

    def record_applied_state(self, manifest: Manifest | None) -> Callable[[], Manifest]:
        self._mirror.start_refresh()
        return partial(self._complete_manifest, manifest)

    def _complete_manifest(self, manifest: Manifest | None) -> Manifest:
        complete = manifest or self.shard.compute_manifest()
        if self._compute_host_checksum() != self._host_checksum:
            raise DeviceError(
                "a state tensor in host memory changed while the state was hashed; either the "
                "memory is faulty, or the program wrote optimizer.state outside the update"
            )
        return complete

    def record_healed_state(self) -> None:
        """The load of the device has recorded its fingerprint."""

    @contextmanager
    def allow_writes(self) -> Iterator[None]:
        yield
        self._load_device()

    def reload_state(self) -> None:
        if self._is_device_modified:
            self._load_device()
        self._host_checksum = self._compute_host_checksum()

    def prepare_computation(self) -> None:
        """The mirror identifies a modified tensor, so nothing is recorded."""

    def check_bindings(self) -> None:
        """The program has no access to `state`, and the adapter checks its tensors."""

    def start_verification(self) -> Callable[[], Verdict]:
        return partial(self._verify_state, self._mirror.start_fingerprint())

    def _verify_state(self, pending: HostValue) -> Verdict:
        fingerprint, host_checksum = pending.wait_for_array(), self._compute_host_checksum()
        if not self.shard.position[1]:
            return False, None
        differences = self._mirror.find_differences(fingerprint)
        is_repeated = self._has_last_verification_failed
        is_intact = differences is None and host_checksum == self._host_checksum
        self._has_last_verification_failed = not is_intact
        if is_intact:
            return True, None
        self._is_device_modified = True
        suspects = list(differences or ["optimizer state or buffers"])
        is_flip = not differences or is_bit_flip(np.concatenate([*differences.values()]))
        digest = compute_digest([fingerprint.tobytes(), host_checksum.encode()]).hex()
        report = self._reporter.create_report(
            self.shard.position[0], digest, suspects, is_flip=is_flip, is_new=True
        )
        if is_repeated:
            description = describe_modification(suspects)
            raise DeviceError(f"in two consecutive steps on {self._mirror.device}, {description}")
        logger.warning(
            "the state of step %d changed on %s outside the update, in %s; the change and the "
            "gradient are discarded",
            self.shard.position[0],
            self._mirror.device,
            ", ".join(map(repr, differences or ())) or "host memory or only temporarily",
        )
        return False, report

    def create_early_verifier(self) -> None:
        return None

    def close(self) -> None:
        self.shard.close()
