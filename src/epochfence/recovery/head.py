"""The one derivation of a job's newest epoch and last saved step. It performs no I/O."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from epochfence.protocol.adoption import find_adopted_step
from epochfence.protocol.records import (
    NO_STEP,
    AdoptedStep,
    CommitRecord,
    EpochRecord,
    JobRecord,
    ScheduleRevision,
    find_newest_revision,
)
from epochfence.protocol.service_messages import Report
from epochfence.recovery.ancestry import is_in_history, is_same_history


class LoggedHead(NamedTuple):
    """The last records in a service's log."""

    epoch: EpochRecord | None
    commit: CommitRecord | None
    revision: ScheduleRevision | None


class JobHead(NamedTuple):
    epoch: EpochRecord | None
    """The newest one that is known to have started."""
    commit: CommitRecord | None
    proposals: list[EpochRecord]
    """These are newer than `epoch`, and may have started."""
    revision: ScheduleRevision | None = None
    adopted: AdoptedStep | None = None
    """The step after `commit`, with all claims. `recovery.claims` applies the evidence."""


def find_newest_epoch(reports: Iterable[Report], logs: Sequence[LoggedHead]) -> EpochRecord | None:
    """Return the newest started epoch of the first log's job, else of the most reported job."""
    logged = [log.epoch for log in logs if log.epoch]
    reported = [report.membership.epoch for report in reports if report.membership.epoch]
    if not (counts := Counter(epoch.job.job_id for epoch in logged[:1] or reported)):
        return None
    job_id = counts.most_common(1)[0][0]
    epochs = (epoch for epoch in (*reported, *logged) if epoch.job.job_id == job_id)
    return max(epochs, key=lambda epoch: epoch.order)


def _find_revision(
    epoch: EpochRecord, reports: Sequence[Report], logs: Sequence[LoggedHead]
) -> ScheduleRevision | None:
    reported = (report.membership.revision for report in reports)
    return find_newest_revision(epoch, [*(log.revision for log in logs), *reported])


def _get_commit_order(commit: CommitRecord) -> tuple[int, ...]:
    """An amended record of a step sorts after the original."""
    return (
        commit.value.step,
        commit.epoch,
        len(commit.stages),
        commit.run_number,
        commit.is_final,
        commit.checkpoint.step,
        commit.has_head_checkpoint,
        commit.settings_change.version if commit.settings_change else 0,
    )


def find_newest_commit(
    epoch: EpochRecord, reports: Sequence[Report], logs: Sequence[LoggedHead]
) -> CommitRecord | None:
    records: list[tuple[CommitRecord | None, EpochRecord | None]] = [(epoch.base_commit, epoch)]
    records += ((report.progress.commit, report.membership.epoch) for report in reports)
    if revision := _find_revision(epoch, reports, logs):
        records.append((revision.base_commit, epoch))
    records += ((log.commit, log.epoch) for log in logs)
    commits = (
        commit for commit, known in records if commit and is_in_history(commit, known, epoch)
    )
    return max(commits, key=_get_commit_order, default=None)


def derive_job(epoch: EpochRecord, commit: CommitRecord | None) -> JobRecord:
    """Return the job of `epoch`, with the settings that a later run without steps has passed."""
    change = commit.settings_change if commit else None
    if change is None or change.epoch != epoch.number:
        return epoch.job
    return replace(epoch.job, settings=dict(change.values))


def list_proposals(epoch: EpochRecord | None, reports: Iterable[Report]) -> list[EpochRecord]:
    proposals = {
        proposal.order: proposal
        for report in reports
        for proposal in report.membership.proposals
        if epoch is None or proposal.job.job_id == epoch.job.job_id
    }
    return list(proposals.values())


def is_proposal_obsolete(
    proposal: EpochRecord, epoch: EpochRecord, commit: CommitRecord | None
) -> bool:
    """Return whether an older epoch has saved a step that `proposal` would have saved."""
    if proposal.term < epoch.term:
        return True  # Only its generation is newer: a later recovery has cancelled that force.
    head = proposal.adopted or proposal.base_commit
    saved_step = commit.value.step if commit else NO_STEP
    key, step = proposal.job.history_key, head.value.step if head else NO_STEP
    if (fork := proposal.job.fork) and fork.epoch == proposal.number:
        key, step = (key[0], key[1], fork.parent_epoch), fork.parent_step
    return key == epoch.job.history_key and saved_step > step


def derive_head(
    epoch: EpochRecord | None, reports: Sequence[Report], logs: Sequence[LoggedHead]
) -> JobHead:
    """`epoch` is that of `find_newest_epoch`, or a later one that the job's witness has."""
    if epoch is None:
        return JobHead(None, None, list_proposals(None, reports))
    commit = find_newest_commit(epoch, reports, logs)
    revision = _find_revision(epoch, reports, logs)
    proposals = [
        proposal
        for proposal in list_proposals(epoch, reports)
        if proposal.order > epoch.order and not is_proposal_obsolete(proposal, epoch, commit)
    ]
    records = (r.progress for r in reports if is_same_history(r.membership.epoch, epoch.job))
    adopted = find_adopted_step(epoch, commit.value.step if commit else NO_STEP, records, revision)
    return JobHead(epoch, commit, proposals, revision, adopted)
