"""The pool's state machine: reports, views of the job and time in, replies and events out.

Its state is rebuilt from the machines' records by each service that they connect to. No safety
property of the job depends on it: a wrong assignment is an empty or old disk to the proofs.
"""

import dataclasses
import math

from msgspec.structs import replace

from epochfence.pool import positions
from epochfence.pool.absences import AnswerDelays
from epochfence.pool.cordons import Cordons
from epochfence.pool.deadlines import START_SECONDS, ProgressDeadlines
from epochfence.pool.machines import Machine
from epochfence.pool.standbys import assign_standbys
from epochfence.pool.table import MachineEvent, MachineTable, Reply
from epochfence.pool.trials import StragglerTrials
from epochfence.pool.view import JobView
from epochfence.pool.votes import find_left_votes
from epochfence.protocol.pool import (
    NO_EPOCH,
    AssignMachine,
    CordonMachine,
    EpochKey,
    MachineReport,
    MachineStatus,
)
from epochfence.protocol.service_messages import Refusal
from epochfence.protocol.status import get_refresh_seconds

REVIEW_SECONDS = 0.1
REVIEW_SECONDS_PER_MACHINE = 2.5e-4
PAUSE_SECONDS = 1.5
PROBE_SECONDS = 0.5
STEADY_PROBE_SECONDS = 10.0
"""The service hears from a connected group anyway, so its machines are rarely asked."""
RECONNECT_SECONDS = 3.0
"""After a takeover, running launchers have this long, and their status interval, to reconnect."""
COLD_START_SECONDS = 30.0
"""After a restart of all machines, their positions are kept for this long."""
DOMAIN_WAIT_SECONDS = 3.0
MOVE_QUIET_SECONDS, MOVE_LIMIT_SECONDS = 3.0, 10.0
"""In a stall, no group is dismantled while machines disappear or return, as around a partition."""
RETURN_SECONDS, RETURN_LIMIT_SECONDS = 1.5, 10.0
"""When a partition ends, members and launchers reconnect separately, and no vacancy is filled."""
VOTE_SECONDS = 8.0
"""An empty disk displaces its group's voter, so a recovery first gets this long to use it."""
VOTER_RESERVATION_SECONDS = START_SECONDS
"""The position of a connected voter stays vacant this long if the other groups suffice."""
DISK_WAIT_SECONDS = 5.0
"""An exchanged machine returns once the same groups have lacked disks for this long."""
FORGET_SECONDS = 3600.0
MAX_MACHINE_COUNT = 1 << 17


class PoolMachine:
    """Call `review_pool` at `review_at`, and execute `take_outputs` after every call."""

    def __init__(self) -> None:
        self._table = MachineTable()
        self._cordons = Cordons(self._table)
        self._trials = StragglerTrials(self._table, self._cordons)
        self._deadlines = ProgressDeadlines(self._table)
        self._delays = AnswerDelays()
        self._connections: dict[int, Machine] = {}
        self._arrivals: dict[str, Machine] = {}
        self.review_at = math.inf
        self._reviewed_at = self._arrived_at = self._reserved_until = -math.inf
        self._is_cold = False
        self._votes: dict[str, tuple[int, ...]] = {}
        self._votes_began_at = -math.inf
        self._disk_wait: tuple[frozenset[int], float] | None = None
        """The connected groups that lack disks, and the time since which they have."""
        self._closed_since = math.inf
        """Some group has had a closed run since this time."""
        self._changes_began_at = self._changed_at = -math.inf
        self._returns_began_at = self._returned_at = -math.inf

    def take_outputs(self) -> list[Reply | MachineEvent]:
        outputs, self._table.outputs = self._table.outputs, []
        return outputs

    def list_statuses(self, view: JobView) -> tuple[MachineStatus, ...]:
        statuses = (machine.create_status(view) for machine in self._table.machines.values())
        return tuple(sorted(statuses, key=lambda s: (s.position is None, s.position, s.host)))

    def _find_refusal(self, report: MachineReport, group_size: int | None) -> Refusal | None:
        shape, known = report.shape, self._table.machines.get(report.record.machine_id)
        sizes = sorted((shape.group_size, shape.members_per_machine))
        expected = self._table.get_shape() or shape
        text = f"--group-size={shape.group_size} --members-per-machine={shape.members_per_machine}"
        if sizes[0] < 1 or sizes[1] % sizes[0]:
            return Refusal(f"in {text}, neither is a multiple of the other")
        if group_size not in (None, shape.group_size):
            return Refusal(f"this machine has {text}, but the job's group size is {group_size}")
        if shape != expected:
            return Refusal(
                f"this machine has {text}, but the pool has --group-size={expected.group_size} "
                f"--members-per-machine={expected.members_per_machine}"
            )
        if known is None and len(self._table.machines) >= MAX_MACHINE_COUNT:
            return Refusal(f"the pool has {MAX_MACHINE_COUNT} machines", is_retryable=True)
        is_open = known is not None and known.connection is not None and not known.is_absent
        if known and is_open and known.report.process_id != report.process_id:
            known.sent = (None, -math.inf)  # A probe shows whether that launcher is alive.
            reason = f"{known.name} has the same --data-dir, or a copy of it"
            return Refusal(reason, is_retryable=True)
        return None

    @property
    def has_machines(self) -> bool:
        return bool(self._table.machines)

    def count_spare_groups(self) -> int:
        """A drain of one of a machine's several groups vacates no position."""
        shape = self._table.get_shape()
        if shape is None or shape.members_per_machine > shape.group_size:
            return 0
        return self._table.count_spares() // shape.machines_per_group

    def is_connected(self, connection: int) -> bool:
        return connection in self._connections

    def list_connections(self) -> list[int]:
        return list(self._connections)

    def handle_first_report(
        self, connection: int, report: MachineReport, group_size: int | None, now: float
    ) -> None:
        """`group_size` is that of the job, if it has started."""
        if refusal := self._find_refusal(report, group_size):
            self._table.outputs.append(Reply(connection, refusal))
            return
        machine_id = report.record.machine_id
        machine = self._table.machines.setdefault(machine_id, Machine(report, now))
        if machine.connection is not None:
            # A late report on it would displace the new connection, unnoticed by the launcher.
            self._connections.pop(machine.connection)
            refusal = Refusal(f"{machine.name} has a newer connection", is_retryable=True)
            self._table.outputs.append(Reply(machine.connection, refusal))
        self._connections[connection] = machine
        machine.connection, machine.sent = connection, (None, -math.inf)
        machine.unanswered_since = math.inf  # The time without a connection is no answer's delay.
        if report.record.position not in (machine.report.record.position, machine.position):
            machine.is_absent = True  # Another service has moved it, so it arrives again.
        self.handle_report(connection, report, now)

    def handle_report(self, connection: int, report: MachineReport, now: float) -> None:
        machine = self._connections[connection]
        previous = machine.report
        machine.set_report(report)
        self._delays.record_answer(machine, now - machine.unanswered_since, now)
        machine.heard_at, machine.unanswered_since = now, math.inf
        if report.process_id == previous.process_id and report.crash_count > previous.crash_count:
            machine.record_crash(report.crash_cause, now)
        if report.launcher_id != previous.launcher_id:
            machine.is_provisional = True
        if report.record.position is None and previous.record.position == machine.position:
            machine.position = None  # A resize has released its members.
        if machine.is_absent:
            self._arrivals[machine.id] = machine
            is_same_process = report is not previous and report.process_id == previous.process_id
            if is_same_process or report.launcher_id is not None:
                self._record_return(now)
        self.review_at = min(self.review_at, max(now, self._reviewed_at + self._interval))

    def handle_command(
        self, connection: int, command: CordonMachine, view: JobView, now: float
    ) -> None:
        self._cordons.handle_command(connection, command, view)
        self.review_at = now

    def handle_disconnect(self, connection: int, now: float) -> None:
        self._cordons.cancel_command(connection)
        if machine := self._connections.pop(connection, None):
            machine.connection = None
            machine.unanswered_since = min(machine.unanswered_since, now)

    @property
    def _interval(self) -> float:
        return max(REVIEW_SECONDS, REVIEW_SECONDS_PER_MACHINE * len(self._table.machines))

    def _record_presence_change(self, now: float) -> None:
        if now - self._changed_at > MOVE_QUIET_SECONDS:
            self._changes_began_at = now
        self._changed_at = now

    def _record_return(self, now: float) -> None:
        """A process of an absent machine was running, so a partition or a takeover is ending."""
        if now - self._returned_at > RETURN_SECONDS:
            self._returns_began_at = now
        self._returned_at = now

    def _is_partition_ending(self, now: float) -> bool:
        is_recent = now - self._returned_at <= RETURN_SECONDS
        return is_recent and now - self._returns_began_at <= RETURN_LIMIT_SECONDS

    def _may_move(self, view: JobView, now: float) -> bool:
        is_quiet = now - self._changed_at > MOVE_QUIET_SECONDS
        return view.is_training or is_quiet or now - self._changes_began_at > MOVE_LIMIT_SECONDS

    def _is_silent(self, machine: Machine, now: float) -> bool:
        """Return whether neither the launcher nor its group has responded within the timeout."""
        seconds = now - max(machine.unanswered_since, machine.group_seen_at)
        return seconds > 0 and seconds > self._delays.get_timeout(machine)

    def _detect_absences(self, view: JobView, now: float) -> None:
        table, has_paused = self._table, now - self._reviewed_at > PAUSE_SECONDS + self._interval
        self._delays.review_delays(now)
        for machine in list(table.machines.values()):
            if has_paused and machine.unanswered_since < now:
                machine.unanswered_since = now
            if machine.is_absent:
                if machine.position is not None and machine.find_group(view):
                    self._record_return(now)
                if now - machine.heard_at > FORGET_SECONDS and machine.connection is None:
                    del table.machines[machine.id]
            elif group := machine.find_group(view):
                machine.record_group(group, now)  # Working members outweigh a slow launcher.
            elif self._is_silent(machine, now):
                machine.is_absent = True
                table.add_event(machine, "is absent")
                self._record_presence_change(now)

    def _reserve_positions(self, view: JobView, now: float, *, was_empty: bool) -> None:
        """Fill no vacancy while its machine may only be reconnecting or booting."""
        present = list(self._table.iter_present())
        is_new = positions.is_new_job(self._table, view)
        has_trained = view.is_training or any(machine.report.has_trained for machine in present)
        has_job = view.job_id is not None or any(m.report.record.job_id for m in present)
        is_cold = bool(present) and has_job and not has_trained
        rank_count = view.group_count * view.group_size  # A launcher has one or more.
        seconds = RECONNECT_SECONDS + get_refresh_seconds(view.group_count, rank_count)
        if is_cold and not self._is_cold:
            self._reserved_until = now + COLD_START_SECONDS
        # A standby creates no job, and cannot see the assignments of the service that does.
        elif view.standby_address if is_new else (was_empty and present):
            self._reserved_until = now + seconds
        if present and all(machine.report.is_resuming for machine in present):
            # The job may resume, and change its service, before the last machines have booted.
            self._reserved_until = max(self._reserved_until, now + self._interval)
        elif view.has_continuing_members:  # A takeover can precede the launchers' first status.
            self._reserved_until = min(self._reserved_until, now + seconds)
        self._is_cold = is_cold

    def _is_job_short(self, view: JobView) -> bool:
        if view.is_training or view.closed_groups or (shape := self._table.get_shape()) is None:
            return False
        usable_count = sum(machine.cordon is None for machine in self._table.iter_present())
        return usable_count < shape.count_positions(view.min_replicas)

    def _find_fence(self, view: JobView) -> EpochKey:
        """A recovered service that saves no steps may have been superseded without knowing it."""
        if view.is_recovered and not view.is_training:
            return view.epoch
        return max([view.epoch, *self._table.find_newest_epochs().values()])

    def _send_assignments(self, view: JobView, fence: EpochKey, now: float) -> None:
        for machine in self._table.machines.values():
            record, group = machine.report.record, machine.find_group(view)
            if machine.connection is None or (machine.is_absent and machine.sent[0]):
                continue
            is_recorded = bool(group and group.is_member and machine.is_provisional)
            is_recorded &= not view.is_force_pending
            if is_recorded and machine.get_recorded_epoch(record.position) >= view.epoch:
                machine.is_provisional = is_recorded = False
            job_id = view.job_id or record.job_id
            assignment = AssignMachine(
                machine.position,
                fence,
                is_recorded,
                job_id,
                machine.cordon,
                machine.runs_standby,
                view.retention,
                aborts_step=machine.position is None and machine.expired_at is not None,
                voting_groups=self._votes.get(machine.id, ()),
            )
            previous, sent_at = machine.sent
            is_changed = previous is None or _get_orders(previous) != _get_orders(assignment)
            interval = STEADY_PROBE_SECONDS if group else PROBE_SECONDS
            is_answered = machine.unanswered_since == math.inf
            if is_changed or (is_answered and now - sent_at >= interval):
                if machine.runs_standby:
                    hosts = {each.report.host for each in self._table.machines.values()}
                    assignment = replace(assignment, hosts=tuple(sorted(hosts)))
                machine.sent = (assignment, now)
                machine.unanswered_since = min(machine.unanswered_since, now)
                self._table.outputs.append(Reply(machine.connection, assignment))

    def _reopen_closed_groups(self, view: JobView, now: float) -> JobView:
        """Machines that have all arrived after the groups closed their run belong to the next."""
        self._closed_since = min(self._closed_since, now) if view.closed_groups else math.inf
        present = self._table.iter_present()
        if view.closed_groups and all(each.arrived_at > self._closed_since for each in present):
            return dataclasses.replace(view, closed_groups=frozenset())
        return view

    def _review_votes(self, view: JobView, now: float, *, is_open: bool) -> None:
        """Without `is_open`, a machine with a newer disk may be booting."""
        if not self._votes:
            self._votes_began_at = now
        self._votes = find_left_votes(self._table, view) if is_open else {}

    def _awaits_votes(self, view: JobView, now: float) -> bool:
        is_recent = now - self._votes_began_at < VOTE_SECONDS
        return bool(self._votes) and is_recent and not view.is_recovered

    def _find_reserved_groups(self, view: JobView, now: float) -> frozenset[int]:
        """The recovery and its first epoch may need these voters, which a spare would displace."""
        if view.member_count or now - self._votes_began_at > VOTER_RESERVATION_SECONDS:
            return frozenset()
        return view.voter_groups & {group for groups in self._votes.values() for group in groups}

    def _review_exchanges(self, view: JobView, now: float) -> None:
        """An exchanged machine may be faulty, so it returns only if its replacement cannot help."""
        if not view.lacks_disks:
            self._disk_wait = None
        elif self._disk_wait is None or self._disk_wait[0] != view.groups.keys():
            self._disk_wait = (frozenset(view.groups), now)
        elif now - self._disk_wait[1] > DISK_WAIT_SECONDS:
            positions.restore_expired_machine(self._table, view)
            self._disk_wait = None

    def review_pool(self, view: JobView, now: float) -> None:
        table = self._table
        if view.epoch_job_id:
            for machine in table.machines.values():
                machine.discard_foreign_epochs(view.epoch_job_id)
        self._detect_absences(view, now)
        was_empty = table.get_shape() is None
        if self._arrivals:
            positions.admit_arrivals(table, view, self._arrivals.values())
            self._arrivals, self._arrived_at = {}, now
            self._record_presence_change(now)
        view = self._reopen_closed_groups(view, now)
        self._reserve_positions(view, now, was_empty=was_empty)
        fence, is_open = self._find_fence(view), now >= self._reserved_until
        newest = max(table.find_newest_epochs().values(), default=NO_EPOCH)
        if newest <= fence:  # Otherwise some machines would ignore their assignments.
            self._cordons.review_machines(
                view, now, is_job_short=is_open and self._is_job_short(view)
            )
            self._trials.review_stragglers(view, now)
            positions.restore_recorded_positions(table, view, may_fill=is_open)
            self._review_exchanges(view, now)
            self._review_votes(view, now, is_open=is_open)
            is_waiting = self._is_partition_ending(now) or self._awaits_votes(view, now)
            if may_fill := is_open and not is_waiting:
                positions.revoke_surplus_positions(table, view)
                positions.fill_vacancies(
                    table,
                    view,
                    self._find_reserved_groups(view, now),
                    may_mix_domains=now - self._arrived_at > DOMAIN_WAIT_SECONDS,
                    may_move=self._may_move(view, now),
                )
                assign_standbys(table, view)
            elapsed_seconds = min(now - self._reviewed_at, PAUSE_SECONDS + self._interval)
            self._deadlines.review_positions(view, now, elapsed_seconds, may_replace=may_fill)
        self._send_assignments(view, fence, now)
        self._cordons.answer_commands(view)
        self._reviewed_at = now
        self.review_at = now + self._interval if table.machines else math.inf


def _get_orders(assignment: AssignMachine) -> tuple[object, ...]:
    """Return the fields whose change is sent at once."""
    return (
        assignment.position,
        assignment.is_recorded,
        assignment.job_id,
        assignment.cordon,
        assignment.runs_standby,
        assignment.voting_groups,
    )
