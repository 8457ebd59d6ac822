"""What a service knows of one machine of the pool."""

import math
from collections import deque

from msgspec.structs import replace

from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.pool import (
    AssignMachine,
    Cordon,
    EpochKey,
    MachineReport,
    MachineState,
    MachineStatus,
)

MAX_CRASH_TIMES = 16


class Machine:
    def __init__(self, report: MachineReport, now: float) -> None:
        self.id, self.report = report.record.machine_id, report
        self.connection: int | None = None
        self.position: int | None = None
        """The pool has decided on this one. The report shows where the machine still is."""
        self.cordon: Cordon | None = report.record.cordon
        self.runs_standby = report.record.runs_standby
        self.is_absent = True
        self.is_provisional = True
        """No epoch is known to have had the machine at `position` since it last left the job."""
        self.is_on_trial = False
        """It has left a slow group, and gets no position until its replacement is measured."""
        self._has_run_members = False
        self.has_trained_members = False
        """Its members were in an epoch when last seen, and its launcher has reported no others."""
        self.detail = ""
        self.expired_at: float | None = None
        """When it missed the deadline of a position, unless it has trained since."""
        self.expiry_reason = ""
        self.leaving_seconds = 0.0
        """For how long it has kept a revoked position without training."""
        self._hung_launcher_id: str | None = None
        self.crash_cause = report.crash_cause
        self.heard_at = self.arrived_at = now
        self.unanswered_since = math.inf
        self.group_seen_at = -math.inf
        self.sent: tuple[AssignMachine | None, float] = (None, -math.inf)
        self.crash_times: deque[float] = deque(maxlen=MAX_CRASH_TIMES)

    @property
    def name(self) -> str:
        return f"machine {self.report.host} ({self.id})"

    @property
    def is_settled(self) -> bool:
        """Return whether the machine is where the pool has put it."""
        return self.report.record.position == self.position

    @property
    def is_spare(self) -> bool:
        is_idle = self.position is None and self.is_settled and not self.is_absent
        return (
            is_idle and self.cordon is None and not (self.report.health_error or self.is_on_trial)
        )

    @property
    def may_have_job_data(self) -> bool:
        """Return whether an epoch may have admitted one of its members."""
        return self._has_run_members or bool(self.report.record.recorded_epochs)

    def set_report(self, report: MachineReport) -> None:
        self.has_trained_members &= report.launcher_id == self.report.launcher_id
        if report.process_id != self.report.process_id:
            self.expired_at, self.expiry_reason = None, ""
        self.report = report
        self._has_run_members |= report.launcher_id is not None

    def discard_foreign_epochs(self, job_id: str) -> None:
        """The epochs of another job than `job_id` are not comparable with its own."""
        record = self.report.record
        if record.recorded_epochs and record.job_id not in (None, job_id):
            self.report = replace(self.report, record=replace(record, recorded_epochs={}))

    def record_group(self, group: GroupView, now: float) -> None:
        self.group_seen_at, self.has_trained_members = now, group.is_member
        shape, position = self.report.shape, self.report.record.position
        # Only a launcher of whole groups counts their hangs by itself.
        is_shared = position is not None and shape.machines_per_group > 1
        ranks = shape.get_ranks(position or 0) if is_shared else range(0)
        if group.hung_rank in ranks and group.launcher_id != self._hung_launcher_id:
            self._hung_launcher_id = group.launcher_id
            self.record_crash(f"rank {group.hung_rank} hung", now)

    def record_crash(self, cause: str, now: float) -> None:
        self.crash_times.append(now)
        self.crash_cause = cause

    def get_recorded_epoch(self, position: int | None) -> EpochKey:
        return self.report.record.get_recorded_epoch(position)

    def find_group(self, view: JobView) -> GroupView | None:
        """Return a group of the reported position that runs on this machine, a member if any."""
        report = self.report
        if report.record.position is None or report.launcher_id is None:
            return None
        groups = map(view.groups.get, report.shape.get_groups(report.record.position))
        own = (group for group in groups if group and group.launcher_id == report.launcher_id)
        return max(own, key=lambda group: group.is_member, default=None)

    def is_training(self, view: JobView) -> bool:
        group = self.find_group(view)
        return group is not None and group.is_member

    def _get_state(self, view: JobView) -> MachineState:
        if self.is_absent:
            return "absent"
        if self.report.record.position not in (None, self.position):
            return "leaving"
        if self.position is None:
            return "cordoned" if self.cordon else "spare"
        if self.is_training(view):
            return "training"
        return "waiting" if self.report.launcher_id is None else "starting"

    def create_status(self, view: JobView) -> MachineStatus:
        report, position = self.report, self.position
        return MachineStatus(
            self.id,
            report.host,
            report.hostname,
            report.failure_domain,
            self._get_state(view),
            position,
            "" if position is None else report.shape.describe_position(position),
            self.cordon.kind if self.cordon else None,
            self.cordon.reason if self.cordon else self.detail or self.expiry_reason,
            self.runs_standby,
        )
