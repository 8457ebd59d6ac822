"""The progress of the recovery with which a term begins."""

from enum import Enum, auto

from msgspec.structs import replace

from epochfence.protocol.records import NO_STEP, Claim, EpochRecord
from epochfence.protocol.service_messages import Report
from epochfence.quorum.state.evidence import RecoveryEvidence
from epochfence.recovery.head import JobHead


class RecoveryPhase(Enum):
    COLLECTING = auto()
    FORCING = auto()
    """The operator has waived the proof."""
    FORCED = auto()
    """Complete without proof, until the next epoch starts."""
    COMPLETE = auto()


_FORCE_TRANSITIONS = {
    RecoveryPhase.COLLECTING: RecoveryPhase.FORCING,
    RecoveryPhase.COMPLETE: RecoveryPhase.FORCED,
}
_COMPLETE_TRANSITIONS = {
    RecoveryPhase.COLLECTING: RecoveryPhase.COMPLETE,
    RecoveryPhase.FORCING: RecoveryPhase.FORCED,
}


def _get_history_position(report: Report) -> tuple[int, int]:
    records = (report.progress.commit, report.progress.acknowledgement)
    return report.epoch_number, max((each.value.step for each in records if each), default=NO_STEP)


class Recovery:
    def __init__(self, now: float) -> None:
        self.phase = RecoveryPhase.COLLECTING
        self.completed_at = self.last_arrival_at = now
        self.arrived_groups: set[int] = set()
        """Those that have reported in this term, at `last_arrival_at` or earlier."""
        self.last_disk_arrival_at = now
        """When a group last sent its first report of a disk that has been in an epoch."""
        self._groups_with_disks: set[int] = set()
        self.reason = "no group has reported"
        """Why the recovery is not complete."""
        self.reports: dict[int, Report] = {}
        self._inherited_reports: dict[int, Report] = {}
        """Those of this process's earlier terms."""
        self.evidence = RecoveryEvidence()
        self.allows_new_job = False
        """The operator lets a new job start without the absent groups."""
        self.allows_any_initial_state = False
        """The operator lets step 0 be chosen without group 0."""
        self.pool_jobs: dict[str, str] = {}
        """By job id, the host of a pool's machine that has stored it. It may have no position."""
        self.has_pool_disk = False
        """A machine of the pool has been in an epoch, so it may hold saved steps."""
        self.needs_index = False
        """An earlier term of this process has found an upload that its history lacks."""
        self.announced_run: int | None = None
        """An earlier term of this process has assigned the groups to this run, which was open."""
        self.index_deadline: float | None = None
        """Until when a job without a witness waits for the store's first answer."""
        self.is_automatic = False
        """A standby took this term without an operator."""
        self.is_rehearsal = False
        """A standby evaluates votes with it, and assumes that the store would answer."""
        self._has_standby = False
        self.cold_start_deadline: float | None = None
        """Until when a proof of restarted groups alone waits for the absent groups."""
        self.delayed_head: JobHead | None = None
        """The head in the reports, while the recovery has its proof and waits only for that."""
        self.timed_out_groups: set[int] = set()
        """This term has waited for them until that deadline, so they get no grace period."""
        self.reviewed_claims: tuple[int, int, tuple[Claim, ...]] | None = None
        """An epoch, a saved step, and the claims that the current reports do not refute in them."""

    def record_review(self, epoch: int, saved_step: int, claims: tuple[Claim, ...]) -> None:
        self.reviewed_claims = (epoch, saved_step, claims)

    def record_accept_backlog(self, now: float) -> None:
        self.last_arrival_at = now

    def record_arrival(self, group: int, now: float) -> None:
        if group not in self.arrived_groups:
            self.arrived_groups.add(group)
            self.last_arrival_at = now

    def record_disk_arrival(self, group: int, report: Report, now: float) -> None:
        if report.membership.has_participated and group not in self._groups_with_disks:
            self._groups_with_disks.add(group)
            self.last_disk_arrival_at = now

    @property
    def is_complete(self) -> bool:
        return self.phase is RecoveryPhase.COMPLETE or self.phase is RecoveryPhase.FORCED

    @property
    def is_delayed(self) -> bool:
        return self.delayed_head is not None

    @property
    def is_forced(self) -> bool:
        return self.phase is RecoveryPhase.FORCING or self.phase is RecoveryPhase.FORCED

    @property
    def is_exclusive(self) -> bool:
        """Whether one launcher runs this service and all groups, so that no other can exist."""
        reports = self.reports.values()
        return not self._has_standby and all(report.has_exclusive_service for report in reports)

    def record_standby(self) -> None:
        self._has_standby = True

    def mark_rehearsal(self) -> None:
        self.is_rehearsal = True

    def mark_automatic(self) -> None:
        self.is_automatic = True

    def allow_new_job(self) -> None:
        self.allows_new_job = True
        self.evidence.request_review()

    def allow_any_initial_state(self) -> None:
        self.allows_any_initial_state = True

    def record_pool_machine(self, job_id: str, host: str, *, has_disk: bool) -> None:
        if job_id not in self.pool_jobs or has_disk > self.has_pool_disk:
            self.pool_jobs.setdefault(job_id, host)
            self.has_pool_disk |= has_disk
            self.evidence.request_review()

    def require_index(self) -> None:
        self.needs_index = True

    def set_announced_run(self, number: int | None) -> None:
        self.announced_run = number

    def set_index_deadline(self, deadline: float | None) -> None:
        self.index_deadline = deadline

    def inherit_from(self, previous: "Recovery") -> None:
        self.evidence.inherit_from(previous.evidence)
        self._inherited_reports = previous._inherited_reports | previous.reports
        self.allows_new_job, self._has_standby = previous.allows_new_job, previous._has_standby
        self.allows_any_initial_state = previous.allows_any_initial_state
        self.pool_jobs, self.has_pool_disk = previous.pool_jobs, previous.has_pool_disk
        self.needs_index = previous.needs_index
        self.cold_start_deadline = previous.cold_start_deadline
        self.is_automatic = previous.is_automatic and not previous.is_complete

    def add_report(self, group: int, report: Report) -> None:
        inherited = self._inherited_reports.pop(group, report)
        previous = self.reports.get(group, inherited)
        is_older = _get_history_position(report) < _get_history_position(previous)
        if is_older and report.job_id == previous.job_id and not self.is_complete:
            self.evidence.add_late_report(group, previous)  # It has returned with an old disk.
        self.reports[group], self.reviewed_claims = report, None
        self.evidence.add_report(group)

    def get_latest_reports(self) -> dict[int, Report]:
        """Include the groups that have reported only to an earlier term of this process."""
        return self._inherited_reports | self.reports

    def wait_for_proof(self, reason: str) -> None:
        self.reason, self.delayed_head = reason, None

    def delay_until(self, deadline: float, reason: str, head: JobHead) -> None:
        self.cold_start_deadline, self.reason, self.delayed_head = deadline, reason, head

    def record_timed_out_groups(self, groups: set[int]) -> None:
        self.timed_out_groups = groups

    def waive_proof(self) -> None:
        self.phase = _FORCE_TRANSITIONS.get(self.phase, self.phase)

    def mark_complete(self, now: float) -> None:
        self.phase, self.completed_at = _COMPLETE_TRANSITIONS[self.phase], now
        self.delayed_head = None

    def start_epoch(self, epoch: EpochRecord) -> None:
        self.phase, self.needs_index = RecoveryPhase.COMPLETE, False
        self.pool_jobs, self.has_pool_disk = {}, False
        for group in epoch.groups:
            self.record_admission(group, epoch)

    def record_admission(self, group: int, epoch: EpochRecord) -> None:
        report = self.reports[group]
        membership = replace(report.membership, has_participated=True, member_epoch=epoch.number)
        self.reports[group] = replace(report, membership=membership, has_current_disk=True)
        self.reviewed_claims = None
