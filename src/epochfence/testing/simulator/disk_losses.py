"""Compares the injected disk losses with the number that P7 tolerates."""

from typing import NamedTuple

from epochfence.protocol.records import (
    STRIPE_COPY_COUNT,
    CommitRecord,
    EpochRecord,
    Snapshot,
    StepValue,
)
from epochfence.testing.simulator.branches import Branch
from epochfence.testing.simulator.data_model import Disk, count_copies


class LostDisk(NamedTuple):
    group: int
    rank: int
    disk: Disk
    """The content at the time of the loss."""


class RepairOffsets(NamedTuple):
    """The numbers of disk losses and of holder counts that precede an event."""

    losses: int = 0
    holder_counts: int = 0


class DiskLosses:
    """A loss, or an epoch with few holders, counts until a later checkpoint has repaired it."""

    def __init__(self, min_replicas: int, disks: list[list[Disk]]) -> None:
        self._min_copy_count = min(STRIPE_COPY_COUNT, min_replicas)
        self._disks = disks
        self._losses: list[LostDisk] = []
        self._holder_counts: list[int] = []
        """Of each epoch and step."""
        self._epoch_offsets: dict[int, RepairOffsets] = {}
        self._checkpoint_offsets: dict[Snapshot, RepairOffsets] = {}
        self._commit_offsets: dict[Snapshot, RepairOffsets] = {}
        self._repaired = RepairOffsets()
        self.deleted_checkpoint_steps: set[int] = set()
        """A fault has deleted stripes of these checkpoints, which only a read can reveal."""

    @property
    def promised_copy_count(self) -> int:
        holder_counts = self._holder_counts[self._repaired.holder_counts :]
        return min(STRIPE_COPY_COUNT, min(holder_counts, default=self._min_copy_count))

    @property
    def tolerated_count(self) -> int:
        """The number of further groups whose disks may be lost. Below 0, P7 does not apply."""
        return self.promised_copy_count - 1 - self._count_groups(self._repaired.losses)

    def _count_groups(self, offset: int) -> int:
        return len({loss.group for loss in self._losses[offset:]})

    def has_lost_disk(self, group: int) -> bool:
        return any(loss.group == group for loss in self._losses)

    def count_losses_since_epoch(self, number: int) -> int:
        return self._count_groups(self._epoch_offsets[number].losses)

    def count_lost_epoch_copies(self, epoch: EpochRecord) -> int:
        """Return the number of groups that lost a disk on which they had synced `epoch`."""
        groups = {
            loss.group
            for loss in self._losses
            for record in (loss.disk.membership.epoch, *loss.disk.membership.proposals)
            if record and record.order >= epoch.order
        }
        return len(groups)

    def merge_lost_disks(self, rank: int) -> list[Disk]:
        """Return each group's disk with the chunks that it has lost since the last repair."""
        disks = [group[rank].copy_disk() for group in self._disks]
        for loss in self._losses[self._repaired.losses :]:
            if loss.rank == rank:
                chunks = disks[loss.group].chunks
                for checksum, mask in loss.disk.chunks.items():
                    chunks[checksum] = chunks.get(checksum, 0) | mask
        return disks

    def record_loss(self, group: int, rank: int) -> None:
        """Call this before the disk is replaced."""
        self._losses.append(LostDisk(group, rank, self._disks[group][rank].copy_disk()))

    def record_epoch(self, epoch: EpochRecord) -> None:
        self._min_copy_count = min(STRIPE_COPY_COUNT, epoch.job.min_replicas)
        self._epoch_offsets[epoch.number] = self._get_offsets()
        self._holder_counts.append(len(epoch.holders))

    def record_checkpoint_start(self, snapshot: Snapshot, holder_count: int) -> None:
        if holder_count >= self._min_copy_count:
            self._checkpoint_offsets[snapshot] = self._get_offsets()

    def record_commit(self, value: StepValue, epoch: EpochRecord, branch: Branch) -> None:
        """A repair ends once every group of `epoch` has synced a record of its checkpoint."""
        # Only the checkpoint of step 0 is written before its commit.
        offsets = self._get_offsets() if value.step else self._epoch_offsets[epoch.number]
        self._commit_offsets[value.snapshot] = offsets
        self._holder_counts.append(len(epoch.holders))
        commits = (self._disks[group][0].progress.commit for group in epoch.groups)
        repaired = min(self._get_repair_offsets(commit, branch) for commit in commits)
        self._repaired = max(self._repaired, repaired)

    def _get_offsets(self) -> RepairOffsets:
        return RepairOffsets(len(self._losses), len(self._holder_counts))

    def _is_saved_before(self, value: StepValue, offsets: RepairOffsets) -> bool:
        return self._commit_offsets.get(value.snapshot, offsets) < offsets

    def _get_repair_offsets(self, commit: CommitRecord | None, branch: Branch) -> RepairOffsets:
        if commit is None:
            return RepairOffsets()
        checkpoint = commit.checkpoint
        offsets = self._checkpoint_offsets.get(checkpoint)
        successor = branch.saved.get(checkpoint.step + 1)
        # A loss after the checkpoint's step may affect an earlier write of it, or the next update.
        if offsets and successor and offsets > self._repaired:
            expected_count = min(STRIPE_COPY_COUNT, *self._holder_counts[offsets.holder_counts :])
            # A rollback that is undone has not repaired the updates after its restore point.
            updates = [
                value.update_checksums
                for value in branch.saved.values()
                if value.step > checkpoint.step
                and (value == successor or self._is_saved_before(value, offsets))
            ]
            if all(
                count_copies((disks[rank] for disks in self._disks), checksum) >= expected_count
                for checksums in (checkpoint.checksums, *updates)
                for rank, checksum in enumerate(checksums)
            ):
                return offsets
        return self._commit_offsets.get(checkpoint, RepairOffsets())
