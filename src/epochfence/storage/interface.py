"""What a rank and its heals need of the store for updates and checkpoints."""

from collections.abc import Collection, Iterable
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple, Protocol

from epochfence.protocol.records import Stripe
from epochfence.state.manifest import Manifest, UpdateLink
from epochfence.state.saved_copy import Pin
from epochfence.state.update import Update
from epochfence.storage.stripe_file import StripeFile
from epochfence.storage.write_gate import WriteGate


class WrittenChunks(NamedTuple):
    """A file with an update's stripe, which has neither its header nor been synced."""

    path: Path
    data_offset: int


class StripeSource(Protocol):
    """Stored stripes, by the checksum of their object. Thread-safe."""

    def find_stripe_files(self, checksum: str) -> list[StripeFile]: ...

    def list_stripe_files(self) -> list[StripeFile]: ...

    def read_manifest(self, checksum: str) -> Manifest | None: ...


class CheckpointStore(StripeSource, Protocol):
    """Thread-safe. A write is durable when it returns, and raises OSError otherwise."""

    directory: Path
    job_id: str | None
    loss_count: int
    lost_step: int | None
    background_gate: WriteGate

    def bind_job(self, job_id: str) -> None: ...

    def write_chunks(
        self, update: Update, link: UpdateLink, stripe: Stripe
    ) -> WrittenChunks | None:
        """Begin the write of an unsealed update. This is not durable, and raises no OSError."""

    def write_update(
        self, update: Update, stripe: Stripe, written: WrittenChunks | None = None
    ) -> None: ...

    def write_checkpoint(self, pin: Pin, step: int) -> None: ...

    def copy_checkpoint(self, pin: Pin, step: int) -> None: ...

    def retain_objects(self, checkpoint_steps: Collection[int], log_floor: int) -> Future[None]: ...

    def cancel_retentions(self) -> None: ...

    def delete_files(self, entries: Iterable[StripeFile]) -> None: ...

    def delete_abandoned_files(self, saved_step: int) -> None: ...

    def reserve_space(self, checkpoint_bytes: int, update_bytes: int) -> None: ...

    def record_full_disk(self, step: int, releases_reserve: bool) -> None: ...

    def repair_directory(self) -> None: ...
