"""Conclusions from a Status that the dashboard, the terminal view and the metrics share."""

import heapq
import statistics
from collections import Counter
from typing import Literal, get_args

from epochfence.protocol.records import Record
from epochfence.protocol.status import GroupState, GroupStatus, StallKind, Status, TransferStatus

JobPhase = Literal["training", "starting", "stalled", "finished"]
GROUP_STATES: tuple[GroupState, ...] = get_args(GroupState)
STALL_KINDS: tuple[StallKind, ...] = get_args(StallKind)
ACTIVE_STATES: tuple[GroupState, ...] = ("training", "spare", "draining")
SLOWEST_GROUP_COUNT = 5

STALL_ADVICE: dict[StallKind, str] = {
    "recovering": (
        "Start the groups that the service waits for, with their data directories, and check "
        "--groups and --min-replicas. If those groups are lost for good, `epochfence recover "
        "--new-job` starts a new job and discards nothing; for an existing job, "
        "`epochfence recover` shows the options."
    ),
    "below_minimum": (
        "Restart or replace the groups that the job waits for. Healing groups need no action. "
        "Training resumes by itself once enough groups are healthy."
    ),
    "missing_data": (
        "Bring back groups of the last epoch with their data directories, and delete none of "
        "those directories. `epochfence recover` tells whether the step can be dropped instead."
    ),
    "unconfirmed_epoch": (
        "Bring back a group of the previous epoch, and check that the groups' disks are "
        "writable. If that epoch's groups are lost for good, run `epochfence recover --force`."
    ),
    "checksum_mismatch": (
        "Make apply_update deterministic for the listed tensors, and use the same library "
        "versions, thread counts and processor type in every group."
    ),
    "non_finite_gradients": (
        "The model or the data produces NaN or infinity in every group. Check the loss, the "
        "learning rate and the input, then restart the members with the fix."
    ),
    "rolling_back": "Wait. Training resumes once min_replicas groups have loaded the checkpoint.",
    "bad_batches": (
        "Too many batches fail for the data alone to be at fault. `epochfence batches` lists them. "
        "Restart the members with a fixed program, then requeue the batches."
    ),
    "standby": (
        "No active service answers. A standby takes over once enough groups ask it to; "
        "the reason says what it waits for."
    ),
    "no_storage": (
        "Free space in, or repair, the data directory of the named group. The job retries by "
        "itself."
    ),
    "blocked": (
        "Inspect the named groups, which heartbeat but have not finished the step. They are "
        "removed after --progress-timeout and log their stacks; `epochfence drain` retires a "
        "slow group."
    ),
}


class Summary(Record, frozen=True):
    phase: JobPhase
    advice: str | None
    """What to do about the stall."""
    state_counts: dict[GroupState, int]
    active_group_count: int
    """Responsive members. The epoch of a stalled job still lists its failed groups."""
    slowest_groups: tuple[GroupStatus, ...]
    """The contributors with the longest last computation, slowest first."""
    median_compute_seconds: float | None


def _get_phase(status: Status) -> JobPhase:
    if status.is_finished:
        return "finished"
    if status.stall_reason is not None:
        return "stalled"
    return "starting" if status.saved_step is None else "training"


def create_summary(status: Status) -> Summary:
    counts = Counter(group.state for group in status.group_details)
    timed = [g for g in status.group_details if g.state == "training" and g.compute_seconds > 0]
    return Summary(
        _get_phase(status),
        STALL_ADVICE[status.stall_kind] if status.stall_kind else None,
        {state: counts[state] for state in GROUP_STATES},
        sum(counts[state] for state in ACTIVE_STATES),
        tuple(heapq.nlargest(SLOWEST_GROUP_COUNT, timed, key=lambda g: g.compute_seconds)),
        statistics.median(group.compute_seconds for group in timed) if timed else None,
    )


def select_transfers(status: Status, limit: int) -> tuple[TransferStatus, ...]:
    """Return at most `limit` transfers, starting with those that cannot finish."""
    ordered = sorted(
        status.transfers, key=lambda t: not (t.is_falling_behind or t.progress.missing)
    )
    return tuple(ordered[:limit])
