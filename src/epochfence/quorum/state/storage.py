"""What the service knows of the members' checkpoints, and of those who read them."""

import math
from dataclasses import dataclass

from epochfence.protocol.records import NO_STEP, STRIPE_COPY_COUNT, EpochRecord, Snapshot
from epochfence.protocol.service_messages import ClaimExports, Retain, SnapshotGrant
from epochfence.quorum.state.copies import CopyLedger
from epochfence.quorum.state.offers import OfferTable
from epochfence.quorum.state.operation import EXPORT_SILENCE_SECONDS

TRUNCATION_COMMIT_COUNT = 2
"""The first commit names a checkpoint, and the second shows that all members have synced that."""


@dataclass(slots=True)
class CheckpointWrite:
    checkpoint_id: int
    snapshot: Snapshot
    holders: tuple[int, ...]
    pending: set[int]
    started_at: float
    is_intact: bool
    majority_seconds: float | None = None
    """The time in which half of the holders have finished, or the first one in a late write."""
    first_seconds: float | None = None
    written_count: int = 0

    def end_part(self, group: int, now: float, *, is_written: bool) -> None:
        self.pending.remove(group)
        self.is_intact &= is_written
        self.written_count += is_written
        if self.first_seconds is None and is_written:
            self.first_seconds = now - self.started_at
        if self.majority_seconds is None and 2 * len(self.pending) <= len(self.holders):
            self.majority_seconds = now - self.started_at

    def use_first_writer_as_reference(self) -> None:
        if self.majority_seconds is None:
            self.majority_seconds = self.first_seconds or 0.0

    def accept_holders(self) -> None:
        """Count this checkpoint although its holders are not the epoch's."""
        self.is_intact = True


@dataclass(slots=True)
class SpaceShortage:
    """Lasts from the first report of a full disk until the log is truncated at `step`."""

    groups: set[int]
    step: int
    """That of the checkpoint that frees the disks."""
    epoch: int
    """That of the first report, or of the last deletion of a restore point."""

    def add_report(self, group: int, step: int) -> None:
        self.groups.add(group)
        self.step = step

    def record_deletion(self, epoch: int) -> None:
        self.epoch = epoch


class Checkpoints:
    def __init__(self) -> None:
        self.complete: Snapshot | None = None
        """The newest complete checkpoint."""
        self.writers: tuple[int, ...] = ()
        """The holders of `complete`, if they have written it since it was adopted."""
        self.newest: Snapshot | None = None
        self.last_written: Snapshot | None = None
        """The newest checkpoint that all its writers have stored, however few they were."""
        self.synced: Snapshot | None = None
        """The checkpoint that every member's commit record names, once this term knows it."""
        self.shortage: SpaceShortage | None = None
        self.has_unused_reserve = False
        """Since the last write began, a disk was full whose reserve can hold the next one."""
        self.write: CheckpointWrite | None = None
        self.last_write: CheckpointWrite | None = None
        """It is the running or the last ended write."""
        self.needs_repair = False
        self.full_holders: set[int] = set()
        """The groups that are known to have every chunk of `complete` and of each later update."""
        self._full_writers: set[int] = set()
        """The same for the checkpoint that is being written."""
        self._full_epoch_holders: set[int] = set()
        """Those that have stored every chunk in this epoch, as up to three holders do."""
        self.failed_at = math.inf
        """When a holder's disk or session last failed, if no write has started since."""
        self.retention = Retain((), NO_STEP)
        self.shard_bytes = 0
        self.update_bytes = 0
        self.apply_seconds = 0.0
        """The longest `apply_update` call of the newest acknowledged step."""
        self._applied_step = NO_STEP
        self._write_count = 0
        self.ledger = CopyLedger()

    def record_sizes(self, *, shard_bytes: int = 0, update_bytes: int = 0) -> None:
        self.shard_bytes = shard_bytes or self.shard_bytes
        self.update_bytes = update_bytes or self.update_bytes

    def record_apply_time(self, step: int, seconds: float) -> None:
        previous_seconds = self.apply_seconds if step == self._applied_step else 0.0
        self._applied_step, self.apply_seconds = step, max(previous_seconds, seconds)

    def adopt_checkpoint(self, snapshot: Snapshot | None, *, needs_repair: bool) -> None:
        self.complete = self.newest = snapshot
        self.needs_repair, self.writers, self.shortage = needs_repair, (), None
        self.full_holders = set() if needs_repair else set(self._full_epoch_holders)
        self._full_writers, self.ledger = set(), CopyLedger()

    def adopt_first_checkpoint(self, snapshot: Snapshot, epoch: EpochRecord) -> None:
        """The acknowledgements of step 0 cover its checkpoint."""
        self.adopt_checkpoint(snapshot, needs_repair=False)
        self.ledger.start_write(epoch.holders, epoch.holders, epoch.data_count)
        self.ledger.complete_write(snapshot)

    def record_failure(self, now: float) -> None:
        self.request_repair()
        self.failed_at = now

    def request_repair(self) -> None:
        self.needs_repair = True

    def start_write(
        self, snapshot: Snapshot, holders: tuple[int, ...], now: float, *, is_intact: bool
    ) -> int:
        """Return the checkpoint's id."""
        self._write_count += 1
        self.write = self.last_write = CheckpointWrite(
            self._write_count, snapshot, holders, set(holders), now, is_intact
        )
        self.needs_repair &= not is_intact
        is_whole = len(holders) <= STRIPE_COPY_COUNT
        self._full_writers = self._full_epoch_holders.intersection(holders if is_whole else ())
        self.newest, self.failed_at, self.has_unused_reserve = snapshot, math.inf, False
        return self._write_count

    def finish_write(self) -> None:
        if self.write and self.write.written_count == len(self.write.holders):
            self.last_written = self.write.snapshot
        if self.write and self.write.is_intact:
            self.complete, self.writers = self.write.snapshot, self.write.holders
            self.full_holders = set(self._full_writers)
            self.ledger.complete_write(self.complete)
        self.write = None

    def distrust_holders(self, groups: set[int]) -> None:
        for holders in (self.full_holders, self._full_writers, self._full_epoch_holders):
            holders -= groups
        self.ledger.distrust_holders(groups)

    def record_holders(self, holders: tuple[int, ...]) -> None:
        """The updates after each checkpoint are stored on `holders` from now on."""
        self._full_epoch_holders = set(holders if len(holders) <= STRIPE_COPY_COUNT else ())
        self.full_holders &= self._full_epoch_holders
        self._full_writers &= self._full_epoch_holders

    def record_unused_reserve(self) -> None:
        self.has_unused_reserve = True

    def record_full_disk(self, group: int, saved_step: int, epoch: int) -> SpaceShortage:
        # A checkpoint that only waits for its truncation has used the reserves already.
        step = self.complete.step if self.complete else NO_STEP
        floor = max(self.retention.log_floor, self.synced.step if self.synced else NO_STEP)
        if step <= floor or saved_step - step >= TRUNCATION_COMMIT_COUNT:
            step = saved_step
        self.shortage = self.shortage or SpaceShortage(set(), step, epoch)
        self.shortage.add_report(group, step)
        return self.shortage

    def record_synced_checkpoint(self, snapshot: Snapshot) -> None:
        self.synced = snapshot
        self.ledger.delete_earlier_checkpoints(snapshot.step)

    def record_retention(self, retention: Retain) -> None:
        self.retention = retention
        if self.shortage and retention.log_floor >= self.shortage.step:
            self.shortage = None


class Readers:
    def __init__(self) -> None:
        self.leases: dict[int, SnapshotGrant | None] = {}
        """The first grant to each export connection."""
        self.leased_writes: dict[int, CheckpointWrite] = {}
        """By export connection, it has the write of the leased checkpoint, if that is known."""
        self.scheduled_leases: dict[int, int] = {}
        """The step interval of each export connection that waits for a multiple of it."""
        self._heard_at: dict[int, float] = {}
        """By connection in `leases`, the time of its first grant or its last heartbeat."""
        self.expected_groups: dict[int, int] = {}
        """The `expected_groups` of all launchers' ProgramReports."""
        self.offers = OfferTable()
        self.directory_version = self._leased_version = 0
        self._export_group, self._export_expires_at = 0, -math.inf
        self._transfer_count = 0

    def expect_groups(self, first_runs: dict[int, int]) -> None:
        self.expected_groups = first_runs

    def claim_exports(self, claim: ClaimExports, now: float) -> int:
        """Return the group whose launcher exports: the lowest with an unexpired claim."""
        if claim.group <= self._export_group or now >= self._export_expires_at:
            self._export_group, self._export_expires_at = claim.group, now + claim.lease_seconds
        return self._export_group

    def get_exporting_group(self, now: float) -> int | None:
        return self._export_group if now < self._export_expires_at else None

    def schedule_lease(self, connection: int, interval_steps: int) -> None:
        self.scheduled_leases[connection] = interval_steps

    def request_lease(self, connection: int) -> None:
        self.scheduled_leases.pop(connection, None)
        self.leases.setdefault(connection, None)

    def grant_lease(
        self, connection: int, grant: SnapshotGrant, write: CheckpointWrite | None = None
    ) -> None:
        self.leases[connection] = grant
        if write and write.snapshot == grant.snapshot:
            self.leased_writes[connection] = write

    def record_liveness(self, connection: int, now: float) -> None:
        if connection in self.leases:
            self._heard_at[connection] = now

    def subtract_pause(self, seconds: float) -> None:
        for connection in self._heard_at:
            self._heard_at[connection] += seconds

    def list_responsive_leases(self, now: float) -> list[SnapshotGrant | None]:
        return [
            lease
            for connection, lease in self.leases.items()
            if now - self._heard_at.get(connection, now) <= EXPORT_SILENCE_SECONDS
        ]

    def end_lease(self, connection: int) -> None:
        self._heard_at.pop(connection, None)
        self.leases.pop(connection, None)
        self.leased_writes.pop(connection, None)
        self.scheduled_leases.pop(connection, None)

    def record_new_source(self) -> None:
        self.directory_version += 1

    def take_source_change(self) -> bool:
        """Return whether a group has reported since the last call."""
        previous, self._leased_version = self._leased_version, self.directory_version
        return previous != self.directory_version

    def allocate_transfer_number(self) -> int:
        self._transfer_count += 1
        return self._transfer_count
