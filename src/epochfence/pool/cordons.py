"""Takes machines out of service, for an operator or because they fail."""

import math

from epochfence.pool.machines import Machine
from epochfence.pool.table import MachineTable, Reply
from epochfence.pool.view import JobView
from epochfence.protocol.pool import Cordon, CordonMachine
from epochfence.protocol.records import STRIPE_COPY_COUNT
from epochfence.protocol.service_messages import CommandResult

CRASH_COUNT = 3
CRASH_WINDOW_SECONDS = 600.0
CORDON_INTERVAL_SECONDS = 20.0
"""A fault that moves from machine to machine is the job's, and must not empty the pool."""
MAX_CORDONED_FRACTION = 0.1
MIN_CORDON_LIMIT = 2


def _list_departing_machines(table: MachineTable, leaving: list[Machine]) -> list[Machine]:
    """Return the machines that have a position in their records, and are about to vacate it."""
    machines = (m for m in table.iter_present() if m in leaving or not m.is_settled)
    return [machine for machine in machines if machine.report.record.position is not None]


def _count_remaining_members(view: JobView, departing: list[Machine]) -> int:
    lost = {
        group
        for machine in departing
        if (position := machine.report.record.position) is not None
        for group in machine.report.shape.get_groups(position)
        if group in view.groups and view.groups[group].is_member
    }
    return view.member_count - len(lost)


def _find_minimum_error(table: MachineTable, view: JobView, leaving: list[Machine]) -> str | None:
    if not any(machine.is_training(view) for machine in leaving):
        return None
    count = _count_remaining_members(view, _list_departing_machines(table, leaving))
    if count >= view.min_replicas:
        return None
    return f"that would leave {count} groups, below min_replicas={view.min_replicas}"


def _find_holder_error(table: MachineTable, view: JobView, leaving: list[Machine]) -> str | None:
    """Automatic cordons are exempt, since a faulty machine is worse than a missing copy."""
    if not any(machine.is_training(view) for machine in leaving):
        return None
    departing = _list_departing_machines(table, leaving)
    spare_count = table.count_spares() - sum(machine.is_spare for machine in leaving)
    count = _count_remaining_members(view, departing[spare_count:])
    if count >= (required_count := min(STRIPE_COPY_COUNT, view.group_count)):
        return None
    return (
        f"that would leave {count} groups that store stripes, so the job's data would have fewer "
        f"than {required_count} copies"
    )


def _find_refusal(
    table: MachineTable, view: JobView, command: CordonMachine, machines: list[Machine]
) -> CommandResult | None:
    if not machines:
        text = f"no connected machine of the pool has the address, name or id {command.name!r}"
        return CommandResult(False, text)
    if command.force or not command.is_cordoned:
        return None
    prefix = f"cannot cordon {command.name}"
    if error := _find_minimum_error(table, view, machines):
        return CommandResult(False, f"{prefix}: {error}; use --force to stall the job")
    if error := _find_holder_error(table, view, machines):
        text = f"{prefix}: {error}; add a spare machine first, or use --force"
        return CommandResult(False, text, is_retryable=True)
    return None


def _find_unconfirmed_change(command: CordonMachine, machine: Machine) -> str | None:
    """Return why `machine`, which obeys the pool, has not synced the result of `command`."""
    if machine.cordon and not command.is_cordoned:
        return f"{machine.name} is cordoned again: {machine.cordon.reason}"
    if command.is_cordoned and not machine.cordon:
        return f"{machine.name} is uncordoned again; repeat the command"
    if error := machine.report.write_error:
        return (
            f"{machine.name} obeys the command only until its launcher restarts, since {error}; "
            "repeat the command once its disk works"
        )
    return None


def set_cordon(table: MachineTable, machine: Machine, cordon: Cordon) -> None:
    table.add_event(machine, f"is cordoned: {cordon.reason}", "cordon")
    machine.cordon, machine.detail = cordon, ""
    table.set_position(machine, None)


def lift_cordon(table: MachineTable, machine: Machine, reason: str) -> None:
    table.add_event(machine, f"is uncordoned: {reason}", "cordon")
    machine.cordon = None
    machine.crash_times.clear()


class Cordons:
    def __init__(self, table: MachineTable) -> None:
        self._table = table
        self._commands: dict[int, tuple[CordonMachine, list[Machine]]] = {}
        self._cordoned_at = -math.inf

    def handle_command(self, connection: int, command: CordonMachine, view: JobView) -> None:
        table = self._table
        machines = [
            machine
            for machine in table.iter_present()
            if command.name in (machine.id, machine.report.host, machine.report.hostname)
        ]
        if refusal := _find_refusal(table, view, command, machines):
            table.outputs.append(Reply(connection, refusal))
            return
        cordon = Cordon("operator", command.reason or "an operator's command")
        for machine in machines:
            if command.is_cordoned and machine.cordon != cordon:
                set_cordon(table, machine, cordon)
            elif not command.is_cordoned and machine.cordon:
                lift_cordon(table, machine, "an operator's command")
        self._commands[connection] = (command, machines)

    def cancel_command(self, connection: int) -> None:
        self._commands.pop(connection, None)

    def answer_commands(self, view: JobView) -> None:
        for connection, (command, machines) in list(self._commands.items()):
            names = ", ".join(machine.name for machine in machines)
            if any(machine.is_absent for machine in machines):
                result = CommandResult(False, f"{names} is absent")
            elif all(m.report.record.cordon == m.cordon for m in machines):
                action = "cordoned" if command.is_cordoned else "uncordoned"
                has_job = view.job_id or any(m.report.record.job_id for m in machines)
                has_data = bool(has_job) and any(m.may_have_job_data for m in machines)
                result = CommandResult(
                    True, f"{action} {names}", is_copy_pending=has_data and command.is_cordoned
                )
                errors = (_find_unconfirmed_change(command, machine) for machine in machines)
                if error := next(filter(None, errors), None):
                    result = CommandResult(False, error)
            else:
                continue
            del self._commands[connection]
            self._table.outputs.append(Reply(connection, result))

    def find_obstacle(self, machine: Machine, view: JobView, now: float) -> str | None:
        """Return why `machine` must keep its position for now."""
        table = self._table
        if not (view.is_training or table.has_spare()):
            return "the stalled job has no spare"
        if error := _find_minimum_error(table, view, [machine]):
            return error
        present = list(table.iter_present())
        count = sum(m.cordon is not None and m.cordon.kind != "operator" for m in present)
        if count >= max(MIN_CORDON_LIMIT, MAX_CORDONED_FRACTION * len(present)):
            return f"{count} machines are already cordoned automatically"
        if now - self._cordoned_at < CORDON_INTERVAL_SECONDS:
            return f"the last automatic cordon was less than {CORDON_INTERVAL_SECONDS:g} s ago"
        return None

    def request_cordon(self, machine: Machine, cordon: Cordon, view: JobView, now: float) -> bool:
        """Return whether the limits on automatic cordons have allowed this one."""
        if machine.position is not None:
            if obstacle := self.find_obstacle(machine, view, now):
                machine.detail = f"{cordon.reason}; not cordoned, since {obstacle}"
                return False
            self._cordoned_at = now
        set_cordon(self._table, machine, cordon)
        return True

    def _find_crash_loop(self, machine: Machine, view: JobView, now: float) -> Cordon | None:
        """The other ranks of a group may crash with the faulty one, but less often or later."""

        def count_crashes(each: Machine) -> int:
            return sum(now - crashed_at < CRASH_WINDOW_SECONDS for crashed_at in each.crash_times)

        if machine.position is None or (count := count_crashes(machine)) < CRASH_COUNT:
            return None
        shape, holders = machine.report.shape, self._table.find_holders()
        first = machine.position - machine.position % shape.machines_per_group
        team = [holders.pop(p, None) for p in range(first, first + shape.machines_per_group)]
        if any(count_crashes(each) > count for each in team if each):
            return None
        if not view.is_training:  # Only other groups that wait without crashes clear the program.
            since = machine.crash_times[-CRASH_COUNT]
            is_common = any(m.crash_times and m.crash_times[-1] >= since for m in holders.values())
            if is_common or not view.groups.keys() - shape.get_groups(machine.position):
                return None
        reason = f"its members failed {count} times, last since {machine.crash_cause}"
        return Cordon("crashes", reason)

    def _find_audit_failure(self, machine: Machine, view: JobView) -> Cordon | None:
        """A collective may spread an error to all ranks, which then names no machine."""
        shape, position = machine.report.shape, machine.position
        for group in () if position is None else shape.get_groups(position):
            if group in view.groups and (failure := view.groups[group].audit_failure):
                is_named = {shape.find_position(group, rank) for rank in failure[0]} == {position}
                is_leader = position == shape.find_position(group, 0)
                is_replaced = (
                    is_leader and view.groups[group].launcher_id != machine.report.launcher_id
                )
                if is_named and not is_replaced:
                    return Cordon("audit", f"its group {group} {failure[1]}")
        return None

    def _find_fault(self, machine: Machine, view: JobView, now: float) -> Cordon | None:
        crash_loop = self._find_crash_loop(machine, view, now) if view.is_recovered else None
        return self._find_audit_failure(machine, view) or crash_loop

    def review_machines(self, view: JobView, now: float, *, is_job_short: bool) -> None:
        """`is_job_short` tells that the usable machines cannot form `min_replicas` groups."""
        table = self._table
        for machine in table.iter_present():
            kind, error = machine.cordon and machine.cordon.kind, machine.report.health_error
            machine.detail = ""
            if kind == "health_check" and not error:
                lift_cordon(table, machine, "its health check has passed")
            elif kind in ("crashes", "straggler") and is_job_short:
                lift_cordon(table, machine, "the job is below min_replicas without it")
            elif kind is None and error:
                self.request_cordon(machine, Cordon("health_check", error), view, now)
            elif not kind and (cordon := self._find_fault(machine, view, now)):
                self.request_cordon(machine, cordon, view, now)
