"""The newest records of the job."""

import math
import statistics
from collections import deque
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from epochfence.protocol.records import (
    AdoptedStep,
    CommitRecord,
    EpochRecord,
    JobRecord,
    LogRecord,
    RestorePoint,
    Schedule,
    ScheduleRevision,
    Term,
    TermRecord,
    find_newest_revision,
)
from epochfence.protocol.schedule import create_fork_schedule

HISTORY_LENGTH = 32


class PendingRollback(NamedTuple):
    schedule: Schedule
    parent_commit: CommitRecord
    parent_step: int
    skipped_batches: tuple[int, int]
    parent_id_offset: int
    """That of the job id in the operator's command, by which a repeated command is recognized."""


class JobHistory:
    def __init__(self, log: Iterable[LogRecord]) -> None:
        self.job: JobRecord | None = None
        """That of the next epoch. None until the recovery is complete."""
        self.epoch: EpochRecord | None = None
        self.commit: CommitRecord | None = None
        self.revision: ScheduleRevision | None = None
        self.logged_revision: ScheduleRevision | None = None
        """The newest one under which a step was saved."""
        self.adopted: AdoptedStep | None = None
        self.rollback: PendingRollback | None = None
        """Until the fork's epoch starts. `commit` is then that of the restore point."""
        self.unresolved_proposals: list[EpochRecord] = []
        """Proposals of earlier terms that may have become epochs."""
        self.last_resize_proposal: EpochRecord | None = None
        """Since the epoch started. Even a dropped one needs a proof until a later step."""
        self.epoch_started_at = -math.inf
        self.commit_times: deque[float] = deque(maxlen=HISTORY_LENGTH)
        self.recent_epochs: deque[tuple[EpochRecord, float]] = deque(maxlen=HISTORY_LENGTH)
        self._highest_epoch_number = 0
        self.term_record = TermRecord(Term())
        for record in log:
            if isinstance(record, EpochRecord):
                self.epoch = record
            elif isinstance(record, CommitRecord):
                self.commit = record
            elif isinstance(record, ScheduleRevision):
                self.logged_revision = record
            elif isinstance(record, TermRecord):
                self.term_record = record
        if self.epoch:
            self.revision = find_newest_revision(self.epoch, [self.logged_revision])
            if self.commit and self.commit.epoch < self.epoch.job.fork_epoch:
                self.commit = self.epoch.base_commit

    @property
    def logged_commit(self) -> CommitRecord | None:
        return self.rollback.parent_commit if self.rollback else self.commit

    @property
    def has_stopped_in_order(self) -> bool:
        """A planned stop checkpoints its step. A regular checkpoint looks the same."""
        if (commit := self.commit) is None:
            return False
        has_checkpoint = commit.has_head_checkpoint or commit.checkpoint == commit.value.snapshot
        return commit.is_final or (has_checkpoint and commit.value.step > 0)

    def begin_rollback(
        self, point: RestorePoint, skipped_batches: tuple[int, int], parent_id_offset: int
    ) -> None:
        assert self.commit is not None and self.epoch is not None
        parent_step = (self.adopted or self.commit).value.step
        parent = (self.revision or self.epoch).schedule
        schedule = create_fork_schedule(point.schedule, parent, (skipped_batches,))
        self.rollback = PendingRollback(
            schedule, self.commit, parent_step, skipped_batches, parent_id_offset
        )
        self.commit, self.adopted = point.commit, None

    def get_step_seconds(self) -> float | None:
        intervals = [later - earlier for earlier, later in pairwise(self.commit_times)]
        return statistics.median(intervals) if intervals else None

    def set_term_record(self, record: TermRecord) -> None:
        self.term_record = record

    def configure_job(self, job: JobRecord) -> None:
        self.job = job

    def reserve_epoch_numbers(
        self, records: Iterable[EpochRecord | None], minimum: int = 0
    ) -> None:
        numbers = [record.number for record in records if record]
        self._highest_epoch_number = max([self._highest_epoch_number, minimum, *numbers])

    def add_unresolved_proposal(self, proposal: EpochRecord) -> None:
        self.unresolved_proposals = [*self.unresolved_proposals, proposal]

    def record_resize_proposal(self, proposal: EpochRecord) -> None:
        self.last_resize_proposal = proposal

    def allocate_epoch_number(self) -> int:
        self._highest_epoch_number += 1
        return self._highest_epoch_number

    def start_epoch(self, epoch: EpochRecord, now: float) -> None:
        self.epoch, self.epoch_started_at, self.unresolved_proposals = epoch, now, []
        self.job, self.revision, self.rollback = epoch.job, None, None
        self.last_resize_proposal = None
        self.recent_epochs.append((epoch, now))

    def recover_epoch(
        self,
        epoch: EpochRecord,
        commit: CommitRecord | None,
        newer_proposals: list[EpochRecord],
        now: float,
    ) -> None:
        self.job, self.epoch, self.commit = epoch.job, epoch, commit
        self.unresolved_proposals = newer_proposals
        self.recent_epochs.append((epoch, now))

    def set_revision(self, revision: ScheduleRevision | None) -> None:
        self.revision = revision

    def take_unlogged_revision(self, commit: CommitRecord) -> ScheduleRevision | None:
        """Return the revision that the log needs before `commit`.

        If it were logged when it is made, a later term could find one that no member has received.
        """
        revision = self.revision
        if revision is None or revision is self.logged_revision:
            return None
        if commit.value.step < revision.schedule.first_step:
            return None
        self.logged_revision = revision
        return revision

    def adopt_step(self, step: AdoptedStep | None) -> None:
        self.adopted = step

    def save_step(self, commit: CommitRecord, now: float) -> None:
        self.commit, self.adopted = commit, None
        self.commit_times.append(now)

    def amend_commit(self, commit: CommitRecord) -> None:
        """Replace the last commit with one of the same step that names a newer checkpoint."""
        self.commit = commit
