"""Reads the newest saved step, and the stripes of each rank, from a stopped job's directories."""

import logging
import re
from collections.abc import Iterable
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from pathlib import Path

from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import ConfigurationError, StorageError
from epochfence.protocol.adoption import find_adopted_step, refute_claims
from epochfence.protocol.records import (
    NO_STEP,
    CommitRecord,
    EpochRecord,
    HardState,
    ProgressRecord,
    RestorePoint,
    Schedule,
    ScheduleRevision,
    Snapshot,
    StepValue,
    find_newest_revision,
)
from epochfence.protocol.schedule import (
    create_fork_schedule,
    find_checkpoint_position,
    list_quarantined_batches,
)
from epochfence.storage import DiskStore, RecordFile, files

logger = logging.getLogger(__name__)
_MEMBER_PATTERN = re.compile(r"group-(\d+)/rank-(\d+)")


@dataclass(frozen=True)
class StoppedJob:
    epoch: EpochRecord
    schedule: Schedule
    value: StepValue
    checkpoint: Snapshot
    stores: dict[int, list[DiskStore]]
    """By rank."""
    last_commit: CommitRecord | None = None
    """If its step is below that of `value`, the latter is only known to be acknowledged."""
    restore_points: tuple[RestorePoint, ...] = ()
    """The retained checkpoints below `value`, newest first."""

    def list_older_checkpoints(self) -> list[Snapshot]:
        """Return the recorded checkpoints below `value`, newest first."""
        commit = self.last_commit
        snapshots = [commit.value.snapshot] if commit and commit.has_head_checkpoint else []
        return [each for each in (*snapshots, self.checkpoint) if each.step < self.value.step]

    def select_checkpoint(self, checkpoint: Snapshot) -> "StoppedJob":
        return replace(self, checkpoint=checkpoint)

    def select_restore_point(self, point: RestorePoint) -> "StoppedJob":
        """Return the job with the batch position that a rollback to `point` would have."""
        return replace(self, schedule=create_fork_schedule(point.schedule, self.schedule, ()))

    def create_export_info(self, snapshot: Snapshot) -> ExportInfo:
        position = find_checkpoint_position(self.schedule, snapshot.step)
        return ExportInfo(
            self.epoch.job.full_id,
            snapshot.step,
            snapshot.checksums,
            position.batch_count if position else None,
            position.pending_batch_indexes if position else None,
            self.epoch.job.inputs,
            list_quarantined_batches(self.schedule),
            skipped_batches=position.skipped_batches if position else (),
        )


def _find_member_directories(
    directories: Iterable[Path], errors: list[Exception]
) -> dict[Path, tuple[int, int]]:
    """Append the error of each unreadable group directory to `errors`."""
    members = {}
    for directory in directories:
        if not (files.is_present(directory) and directory.is_dir()):
            raise ConfigurationError(f"data directory {directory} does not exist")
        for parent in files.list_directory(directory.resolve()):
            try:
                is_group = re.fullmatch(r"group-\d+", parent.name)
                for path in files.list_directory(parent) if is_group else ():
                    if match := _MEMBER_PATTERN.fullmatch(f"{parent.name}/{path.name}"):
                        members[path] = (int(match[1]), int(match[2]))
            except OSError as error:
                errors.append(error)
    return members


def _find_head(
    epoch: EpochRecord,
    revision: ScheduleRevision | None,
    memories: list[tuple[int, int, ProgressRecord]],
) -> tuple[StepValue, CommitRecord | None] | None:
    """Return the step from which a cold start would resume, and the last commit.

    `memories` holds each group's id, the first epoch on its disk, and its progress.
    """
    commits = [m.commit for group, _, m in memories if m.commit and group in epoch.groups]
    commits = [commit for commit in commits if commit.epoch >= epoch.job.fork_epoch]
    commits += [epoch.base_commit] if epoch.base_commit else []
    commits += [revision.base_commit] if revision else []
    commit = max(
        commits,
        key=lambda c: (c.value.step, c.checkpoint.step, c.has_head_checkpoint),
        default=None,
    )
    # A group records a commit with its next acknowledgement, so the last step may lack one.
    saved_step = commit.value.step if commit else NO_STEP
    adopted = find_adopted_step(epoch, saved_step, [memory for *_, memory in memories], revision)
    for group, first_epoch, memory in memories:
        adopted = adopted and refute_claims(
            adopted, group, first_epoch, memory.acknowledgement, None, may_be_old=True
        )
    if adopted is not None and adopted.claims:
        return adopted.value, commit
    return (commit.value, commit) if commit else None


def _list_restore_points(
    epoch: EpochRecord, memberships: Iterable[HardState], head_step: int
) -> tuple[RestorePoint, ...]:
    """Return the points below `head_step` in the history of `epoch`, newest first."""
    points = list(epoch.restore_points)
    for membership in memberships:
        known, record = membership.epoch, membership.restore_points
        has_same_id = known is not None and known.job.full_id == epoch.job.full_id
        if has_same_id and record.history_key == epoch.job.history_key:
            points += record.points
    by_step = {point.step: point for point in points if point.step < head_step}
    return tuple(by_step[step] for step in sorted(by_step, reverse=True))


def _check_absent_groups(
    epoch: EpochRecord, memberships: dict[int, HardState], errors: list[Exception]
) -> None:
    """Warn if the other groups could have started an epoch after `epoch`."""
    job = epoch.job
    groups = {
        group
        for group, membership in memberships.items()
        if group < job.group_count and membership.has_participated_in(job, group)
    }
    absent_count = job.group_count - len(groups)
    has_all_members = groups.issuperset(epoch.groups)
    is_unproven = absent_count >= job.min_replicas and not has_all_members
    # As in a recovery, one directory may be an old copy, whose original joined the absent groups.
    if any(group not in memberships for group in range(job.group_count)):
        absent_count, has_all_members = absent_count + 1, False
    if absent_count >= job.min_replicas and not has_all_members:
        if errors and is_unproven:
            raise StorageError(f"an unreadable directory may hold later steps: {errors[0]}")
        logger.warning(
            "the directories hold only %d of the job's %d groups, so the other groups may have "
            "saved later steps than the exported one",
            len(groups),
            job.group_count,
        )


def open_stopped_job(directories: list[Path], stack: ExitStack) -> StoppedJob:
    """`stack` releases the directories. Raises StorageError if a member still runs."""
    stores: dict[int, list[DiskStore]] = {}
    disks: list[tuple[int, HardState, ProgressRecord | None]] = []
    errors: list[Exception] = []
    for path, (group, rank) in _find_member_directories(directories, errors).items():
        try:
            store = stack.enter_context(closing(DiskStore(path, is_read_only=True)))
            stores.setdefault(rank, []).append(store)
            membership = RecordFile(path / "membership", HardState, is_read_only=True).load()
            progress = RecordFile(path / "progress", ProgressRecord, is_read_only=True).load()
        except (OSError, StorageError) as error:
            if not isinstance(error.__cause__ or error, OSError):
                raise  # The directory is locked, or has another format version.
            errors.append(error)
            continue
        if rank == 0:
            disks.append((group, membership or HardState(), progress))
    epochs = [membership.epoch for _, membership, _ in disks if membership.epoch]
    for failure in errors:
        logger.warning("cannot read a member's directory: %s", failure)
    names = ", ".join(map(str, directories))
    if len(job_ids := {epoch.job.job_id for epoch in epochs}) > 1:
        raise ConfigurationError(f"{names} hold several jobs: {', '.join(sorted(job_ids))}")
    epoch = max(epochs, key=lambda epoch: epoch.order, default=None)
    revision = find_newest_revision(epoch, [m.revision for _, m, _ in disks]) if epoch else None
    memories, memberships = [], {}
    for group, membership, progress in sorted(disks, key=lambda disk: disk[1].member_epoch):
        known = membership.epoch
        is_abandoned = known and epoch and known.job.generation < epoch.job.generation
        if progress and not is_abandoned:
            memories.append((group, membership.first_epoch, progress))
            memberships[group] = membership
    if epoch is None or (head := _find_head(epoch, revision, memories)) is None:
        if errors:
            raise StorageError(f"cannot read the job in {names}: {errors[0]}")
        raise ConfigurationError(
            f"no group-G/rank-0 directory directly in {names} records a saved step; pass the "
            "--data-dir of the job's members"
        )
    if absent_ranks := sorted(set(range(len(epoch.job.layouts))) - stores.keys()):
        raise ConfigurationError(
            f"no group-G/rank-{absent_ranks[0]} directory is in {names}; repeat --data-dir for "
            "each machine's data directory"
        )
    # A removed group knows the resize only as a proposal.
    resizes = {
        proposal.order: proposal
        for membership in memberships.values()
        for proposal in membership.proposals
        if proposal.order > epoch.order
        and not proposal.job.has_same_size(epoch.job)
        and proposal.schedule.first_step > head[0].step
    }
    for record in (epoch, *resizes.values()):
        _check_absent_groups(record, memberships, errors)
    value, commit = head
    checkpoint = commit.checkpoint if commit else value.snapshot
    points = _list_restore_points(epoch, memberships.values(), value.step)
    schedule = (revision or epoch).schedule
    return StoppedJob(epoch, schedule, value, checkpoint, stores, commit, points)
