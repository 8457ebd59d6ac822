"""Reads the newest saved step, and the stripes of each rank, from a stopped job's directories."""

import logging
import re
from collections.abc import Iterable
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from pathlib import Path

from msgspec import structs

from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import ConfigurationError, StorageError
from epochfence.protocol.records import (
    NO_STEP,
    AdoptedStep,
    Claim,
    CommitRecord,
    EpochRecord,
    HardState,
    ProgressRecord,
    RestorePoint,
    Schedule,
    Snapshot,
    StepValue,
)
from epochfence.protocol.schedule import (
    create_fork_schedule,
    find_checkpoint_position,
    list_quarantined_batches,
)
from epochfence.protocol.service_messages import Report
from epochfence.recovery.ancestry import find_diverged_commit, is_same_history
from epochfence.recovery.claims import apply_disk_evidence, is_update_refuted
from epochfence.recovery.head import (
    JobHead,
    LoggedHead,
    derive_head,
    find_newest_epoch,
    list_proposals,
)
from epochfence.recovery.logs import LOG_FILE_NAME, read_logged_head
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
    optional_value: StepValue | None = None
    """The step after `value`. Some disks refute it, so a resume saves it only if it is complete."""
    is_value_disputed: bool = False
    """A resume would drop the step of `value` if the absent directories were lost."""
    warnings: tuple[str, ...] = ()
    released_step: int = NO_STEP
    """The highest saved step at which a group that knows `epoch` has left the job."""

    def list_older_checkpoints(self) -> list[Snapshot]:
        """Return the recorded checkpoints below `value`, newest first."""
        commit = self.last_commit
        snapshots = [commit.value.snapshot] if commit and commit.has_head_checkpoint else []
        return [each for each in (*snapshots, self.checkpoint) if each.step < self.value.step]

    def select_value(self, value: StepValue) -> "StoppedJob":
        return replace(self, value=value)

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
            position.consumed_count if position else None,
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


def _create_report(membership: HardState, progress: ProgressRecord | None) -> Report:
    """Return what a leader would report after a restart on these records."""
    if progress is None:
        membership = structs.replace(
            membership, has_participated=False, first_epoch=0, member_epoch=0
        )
    number = membership.epoch.number if membership.epoch else 0
    return Report(membership, progress or ProgressRecord(), number, None, (), (), 0, {}, NO_STEP)


def _select_newest_disks(
    disks: Iterable[tuple[int, Report]], epoch: EpochRecord
) -> dict[int, Report]:
    """Return one directory of each group, since a replaced machine keeps its old one."""

    def get_order(disk: tuple[int, Report]) -> tuple[int, tuple[int, ...]]:
        acknowledgement = disk[1].progress.acknowledgement
        return disk[1].membership.member_epoch, acknowledgement.order if acknowledgement else ()

    current = (
        (group, report)
        for group, report in disks
        if not (known := report.membership.epoch) or known.job.generation >= epoch.job.generation
    )
    return dict(sorted(current, key=get_order))


def _weigh_adopted_step(head: JobHead, reports: dict[int, Report]) -> AdoptedStep | None:
    """Return the step after the last commit, with the claims that a recovery would keep."""
    epoch, adopted = head.epoch, head.adopted
    assert epoch is not None
    for group, report in reports.items():
        if adopted and is_same_history(report.membership.epoch, epoch.job):
            adopted = apply_disk_evidence(
                adopted, epoch.job, epoch, group, report, reports.values()
            )
    return adopted and structs.replace(adopted, claims=_list_open_claims(adopted, epoch, reports))


def _list_open_claims(
    adopted: AdoptedStep, epoch: EpochRecord, reports: dict[int, Report]
) -> tuple[Claim, ...]:
    step = adopted.value.step
    return tuple(
        c for c in adopted.claims if not (step and is_update_refuted(c, step, epoch, reports))
    )


def _read_logs(directories: Iterable[Path], job_id: str) -> list[LoggedHead]:
    """Return the logs of job `job_id` that are in `directories`, or directly below them."""
    logs = []
    for directory in directories:
        for path in (*directory.glob(LOG_FILE_NAME), *directory.glob(f"*/{LOG_FILE_NAME}")):
            try:
                logs.append(read_logged_head(path))
            except StorageError as error:  # The groups remember the history too.
                logger.warning("ignoring a service's log: %s", error)
    return [log for log in logs if log.epoch and log.epoch.job.job_id == job_id]


def _list_warnings(head: JobHead, disks: Iterable[tuple[int, Report]]) -> tuple[str, ...]:
    """Name the records because of which a resume may not continue from `head`."""
    assert head.epoch is not None
    warnings = [
        f"a rollback to step {fork.step} was interrupted, so a resume may abandon the later steps; "
        "pass the service's directory as another --data-dir"
        for proposal in head.proposals
        if (fork := proposal.job.fork) and fork != head.epoch.job.fork
    ]
    warnings += (
        f"two histories conflict: group {group} has saved step {commit.value.step}, which the "
        "exported history lacks"
        for group, report in disks
        if (
            commit := find_diverged_commit(
                report.progress.commit, report.membership.epoch, head.epoch
            )
        )
    )
    return tuple(dict.fromkeys(warnings))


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


def _create_job(
    head: JobHead, disks: list[tuple[int, Report]], stores: dict[int, list[DiskStore]]
) -> StoppedJob | None:
    """Return None if no step may have been saved."""
    epoch, commit = head.epoch, head.commit
    if epoch is None:
        return None
    reports = _select_newest_disks(disks, epoch)
    adopted, optional_value, is_disputed = _weigh_adopted_step(head, reports), None, False
    if adopted and adopted.claims:
        value, empty_report = adopted.value, _create_report(HardState(), None)
        all_reports = dict.fromkeys(range(epoch.job.group_count), empty_report) | reports
        is_disputed = not _list_open_claims(adopted, epoch, all_reports)
    elif commit:
        value = commit.value
        optional_value = adopted.value if adopted and not commit.is_final else None
    else:
        return None
    memberships = (report.membership for report in reports.values())
    # After a later epoch, a rollback or a force may have abandoned that step.
    released_steps = (
        report.progress.released_step
        for report in reports.values()
        if report.membership.epoch and report.membership.epoch.order == epoch.order
    )
    return StoppedJob(
        epoch,
        (head.revision or epoch).schedule,
        value,
        commit.checkpoint if commit else value.snapshot,
        stores,
        commit,
        _list_restore_points(epoch, memberships, value.step),
        optional_value,
        is_disputed,
        _list_warnings(head, disks),
        max(released_steps, default=NO_STEP),
    )


def open_stopped_job(directories: list[Path], stack: ExitStack) -> StoppedJob:
    """Return the job that the members' directories hold, whatever a service's log adds.

    `stack` releases the directories. Raises StorageError if a member still runs.
    """
    return open_job_views(directories, stack, reads_logs=False)[0]


def open_job_views(
    directories: list[Path], stack: ExitStack, *, reads_logs: bool = True
) -> list[StoppedJob]:
    """Return the job from which a resume continues, and then that of the members alone."""
    stores: dict[int, list[DiskStore]] = {}
    disks: list[tuple[int, Report]] = []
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
            disks.append((group, _create_report(membership or HardState(), progress)))
    reports = [report for _, report in disks]
    epochs = [report.membership.epoch for report in reports if report.membership.epoch]
    for failure in errors:
        logger.warning("cannot read a member's directory: %s", failure)
    names = ", ".join(map(str, directories))
    if len(job_ids := {epoch.job.job_id for epoch in epochs}) > 1:
        raise ConfigurationError(f"{names} hold several jobs: {', '.join(sorted(job_ids))}")
    logs = _read_logs(directories, *job_ids) if reads_logs and job_ids else []
    heads = [
        derive_head(find_newest_epoch(reports, each), reports, each)
        for each in ([logs, []] if logs else [logs])
    ]
    if not (jobs := [job for head in heads if (job := _create_job(head, disks, stores))]):
        if errors:
            raise StorageError(f"cannot read the job in {names}: {errors[0]}")
        raise ConfigurationError(
            f"no group-G/rank-0 directory directly in {names} records a saved step; pass the "
            "--data-dir of the job's members"
        )
    epoch = jobs[0].epoch
    if absent_ranks := sorted(set(range(len(epoch.job.layouts))) - stores.keys()):
        raise ConfigurationError(
            f"no group-G/rank-{absent_ranks[0]} directory is in {names}; repeat --data-dir for "
            "each machine's data directory"
        )
    memberships = {g: r.membership for g, r in _select_newest_disks(disks, epoch).items()}
    # A removed group knows the resize only as a proposal.
    resizes = [
        proposal
        for proposal in list_proposals(epoch, reports)
        if proposal.order > epoch.order
        and not proposal.job.has_same_size(epoch.job)
        and proposal.schedule.first_step > jobs[0].value.step
    ]
    for record in (epoch, *resizes):
        _check_absent_groups(record, memberships, errors)
    return jobs
