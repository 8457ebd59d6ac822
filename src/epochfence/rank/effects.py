"""The work that a RankMachine requests, and the completions that its workers return.

A `gradient`, `rows`, `update` or `state` is a worker's own object. The machine only passes it on.
"""

from typing import Any

from msgspec import Struct

from epochfence.protocol.rank_messages import RankCommand, RankReply
from epochfence.protocol.records import NO_STEP, Address, BatchLists, Schedule, Snapshot, Stripe
from epochfence.protocol.schedule import count_batches, get_batch_lists, list_contributors
from epochfence.protocol.service_messages import StateModified
from epochfence.state.manifest import UpdateLink


class SendReply(Struct, frozen=True):
    reply: RankReply


class FetchLayout(Struct, frozen=True):
    """Obtain the gradient's layout from the epoch's peers. Completed by LayoutObtained."""

    request_id: int
    digest: str


class ReduceGradient(Struct, frozen=True):
    """Completed by UpdateObtained or ReductionFailed, or with sparse gradients by RowsSelected."""

    request_id: int
    step: int
    attempt: int
    schedule: Schedule
    gradient: Any
    """None on a rank with weight zero."""
    may_be_outlier: bool = False
    is_scattered: bool = False
    """It continues the all-reduce of a ScatterGradient."""

    def find_contributors(self) -> frozenset[int]:
        return frozenset(list_contributors(self.schedule, self.step))

    @property
    def batch_count(self) -> int:
        """The divisor of the mean, since each contributor submits the sum of its batches."""
        return count_batches(self.schedule, self.step)


class ScatterGradient(Struct, frozen=True):
    """Send the operands of `reduction`. A ReduceGradient that continues it reports any failure."""

    reduction: ReduceGradient


class RepairUpdate(Struct, frozen=True):
    """Finishes the last ReduceGradient. Completed by UpdateObtained or ReductionFailed."""

    request_id: int
    lost_groups: tuple[int, ...]


class ReduceRows(Struct, frozen=True):
    """Continues a ReduceGradient, whose request UpdateObtained or ReductionFailed completes."""

    rows: Any


class ReleaseGradient(Struct, frozen=True):
    """Send the last block of `gradient`, without which no group finishes the all-reduce."""

    gradient: Any


class DownloadUpdate(Struct, frozen=True):
    """Completed by UpdateObtained."""

    request_id: int
    checksum: str
    sources: dict[int, Address]


class ComputeSummand(Struct, frozen=True):
    """Completed by SummandComputed."""

    request_id: int
    update: Any


class ApplyUpdate(Struct, frozen=True):
    """Runs on the training thread. Completed by StateHashed and UpdateStored, in any order."""

    request_id: int
    update: Any
    link: UpdateLink
    """Not for a downloaded update, which has its own."""
    stripe: Stripe | None
    is_single_group: bool = False
    """No other group's checksum will verify the result."""
    may_fail: bool = False


class StoreUpdate(Struct, frozen=True):
    """Completed by UpdateStored."""

    request_id: int
    step: int
    update: Any
    stripe: Stripe | None


class StoreCheckpoint(Struct, frozen=True):
    """Completed by CheckpointStored, unless the write fails."""

    request_id: int
    snapshot: Snapshot
    stripe: Stripe | None


class SaveState(Struct, frozen=True):
    """Make the applied `state` the saved copy, and tell the program on the training thread."""

    step: int
    epoch: int
    checksum: str
    state: Any
    schedule: Schedule

    @property
    def batch_lists(self) -> BatchLists:
        return get_batch_lists(self.schedule, self.step)


class RestoreState(Struct, frozen=True):
    """Ends any heal. Runs on the training thread, and is completed by StateRestored."""

    request_id: int
    undoes_update: bool
    restores_initial_state: bool
    skipped_request_id: int | None


RankEffect = (
    SendReply | FetchLayout | ReduceGradient | DownloadUpdate | ComputeSummand | ApplyUpdate
    | StoreUpdate | StoreCheckpoint | SaveState | RestoreState | ReleaseGradient | ReduceRows
    | ScatterGradient | RepairUpdate | RankCommand
)  # fmt: skip
"""A command that needs no decision is its own effect."""


class Completion(Struct, frozen=True):
    request_id: int


class LayoutObtained(Completion, frozen=True):
    pass


class GradientStarted(Completion, frozen=True):
    """A part of the gradient of a Compute can be reduced."""

    gradient: Any


class BatchDigested(Completion, frozen=True):
    """Precedes the GradientStored of an audited Compute."""

    digest: str


class GradientStored(Completion, frozen=True):
    """Completes a Compute, together with VerificationEnded."""

    is_finite: bool
    compute_seconds: float
    layout: str


class VerificationEnded(Completion, frozen=True):
    is_intact: bool
    modification: StateModified | None = None


class RowsSelected(Completion, frozen=True):
    """The dense gradients are reduced, and the union of the sparse ones' rows is known."""

    rows: Any


class UpdateObtained(Completion, frozen=True):
    update: Any
    is_resumable: bool = False


class ReductionFailed(Completion, frozen=True):
    peers: tuple[int, ...]
    reason: str
    is_outlier: bool = False
    is_corrupt: bool = False
    """The stored gradient has changed or was overwritten, and must be computed again."""
    is_link_fault: bool = True
    is_result_lost: bool = False


class SummandComputed(Completion, frozen=True):
    summand: float


class StateHashed(Completion, frozen=True):
    checksum: str
    state: Any = None
    apply_seconds: float = 0.0


class UpdateStored(Completion, frozen=True):
    checksum: str
    """Empty if the update has changed in memory since its receipt."""
    byte_count: int
    sync_seconds: float | None
    """None if the stripe was not written."""


class CheckpointStored(Completion, frozen=True):
    pass


class StateRestored(Completion, frozen=True):
    step: int
    checksum: str
    is_copied: bool
    has_collective_update: bool = False
    inherited_step: int = NO_STEP
