"""Detects the documented limit in which an old group disk hides the current history."""

from typing import NamedTuple

from epochfence.protocol.records import (
    NO_STEP,
    CommitRecord,
    EpochRecord,
    HardState,
    LogRecord,
    ProgressRecord,
    Term,
    TermRecord,
)
from epochfence.protocol.service_messages import Report

NO_EPOCH = (0, Term(), 0)


class HistoryVersion(NamedTuple):
    """The newest term, started epoch, proposed epoch and acknowledged step that a node knows."""

    term: Term = Term()
    epoch: tuple[int, Term, int] = NO_EPOCH
    proposal: tuple[int, Term, int] = NO_EPOCH
    step: int = NO_STEP

    def merge_version(self, other: "HistoryVersion") -> "HistoryVersion":
        return HistoryVersion(
            max(self.term, other.term),
            max(self.epoch, other.epoch),
            max(self.proposal, other.proposal),
            max(self.step, other.step),
        )


def get_disk_version(membership: HardState, progress: ProgressRecord) -> HistoryVersion:
    epoch = membership.epoch.order if membership.epoch else NO_EPOCH
    proposal = max([epoch, *(proposal.order for proposal in membership.proposals)])
    steps = [record.value.step for record in (progress.commit, progress.acknowledgement) if record]
    return HistoryVersion(membership.term, epoch, proposal, max(steps, default=NO_STEP))


class ServiceHistory:
    """What one service process can know from its log and from the groups' reports."""

    def __init__(self) -> None:
        self._version = HistoryVersion()
        self._reporting_groups: set[int] = set()

    def add_record(self, record: LogRecord) -> None:
        match record:
            case TermRecord():
                version = HistoryVersion(term=record.term)
            case EpochRecord():
                version = HistoryVersion(epoch=record.order, proposal=record.order)
            case CommitRecord():
                version = HistoryVersion(step=record.value.step)
            case _:
                return
        self._version = self._version.merge_version(version)

    def add_report(self, group: int, report: Report) -> None:
        self._reporting_groups.add(group)
        version = get_disk_version(report.membership, report.progress)
        self._version = self._version.merge_version(version)

    def has_only_empty_disks(self, group_count: int) -> bool:
        """Return whether all of `group_count` groups have reported, and no record has an epoch."""
        has_all_reports = self._reporting_groups.issuperset(range(group_count))
        return has_all_reports and self._version.epoch == NO_EPOCH

    def lacks_lost_history(
        self, lost_versions: dict[int, HistoryVersion], epoch: EpochRecord | None, saved_step: int
    ) -> bool:
        """Return whether only an old disk keeps a report from revealing a newer history.

        `lost_versions` has each group's version before its disk was replaced. `epoch` and
        `saved_step` are the newest of any service.
        """
        known, order = self._version, epoch.order if epoch else NO_EPOCH
        return any(
            lost.term > known.term
            or min(lost.epoch, order) > known.epoch
            or min(lost.proposal, order) > known.proposal
            or min(lost.step, saved_step) > known.step
            for group, lost in lost_versions.items()
            if group in self._reporting_groups
        )
