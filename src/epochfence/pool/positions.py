"""Decides which machine has each position: after an arrival, and when one is vacant."""

import math
from collections import Counter
from collections.abc import Container, Iterable
from dataclasses import replace

from epochfence.pool.candidates import Candidate, Team, has_newest_disk
from epochfence.pool.deadlines import ASSIGNMENT_SECONDS
from epochfence.pool.machines import Machine
from epochfence.pool.planner import Limits, plan_assignments
from epochfence.pool.table import MachineTable
from epochfence.pool.view import JobView
from epochfence.protocol.pool import NO_EPOCH, EpochKey, PoolShape
from epochfence.protocol.records import STRIPE_COPY_COUNT

TOLERATED_DISK_COUNT = STRIPE_COPY_COUNT - 1
DISPUTED_STEP_DETAIL = (
    "not used, since more empty disks could drop a step that may have been saved; start the absent "
    "machines, or restart the service with a lower --min-replicas and run `recover --force`"
)


def is_new_job(table: MachineTable, view: JobView) -> bool:
    records = (machine.report.record for machine in table.iter_present())
    return view.epoch == NO_EPOCH and not any(r.job_id or r.recorded_epochs for r in records)


def _find_shared_hosts(table: MachineTable) -> set[str]:
    counts = Counter(machine.report.host for machine in table.machines.values())
    return {host for host, count in counts.items() if count > 1}


def _describe_machine(machine: Machine, shared_hosts: Container[str] = ()) -> Candidate:
    """Without --failure-domain, the launchers of one host are a domain."""
    report = machine.report
    domain = report.failure_domain or (report.host if report.host in shared_hosts else "")
    return Candidate(machine.id, domain, report.record.recorded_epochs)


def _release_position(table: MachineTable, machine: Machine, successor: str) -> None:
    table.add_event(machine, f"is a spare, since {successor} has its position")
    table.set_position(machine, None)


def _restore_position(
    table: MachineTable, machine: Machine, position: int, holder: Machine | None
) -> None:
    if holder:
        _release_position(table, holder, machine.name)
    table.set_position(machine, position)
    table.add_event(machine, "returns to the position on its disk")


def _needs_recorded_disks(table: MachineTable, view: JobView) -> bool:
    """Return whether the job may be unable to continue with its present replacements."""
    if view.is_training or (shape := table.get_shape()) is None:
        return False
    if view.lacks_disks:
        return True
    holders, newest, lost_count = table.find_holders(), table.find_newest_epochs(), 0
    for group in range(view.group_count):
        holder = holders.get(first := shape.find_position(group, 0))
        lost_count += not (holder and has_newest_disk(_describe_machine(holder), first, newest))
    return lost_count >= view.min_replicas or 2 * lost_count >= view.group_count


def admit_arrivals(table: MachineTable, view: JobView, arrivals: Iterable[Machine]) -> None:
    """Give each machine the position in its record, unless another has a better claim to it."""

    def get_claim(machine: Machine, position: int) -> tuple[bool, bool, bool, EpochKey]:
        report, epoch = machine.report, machine.get_recorded_epoch(position)
        is_running = report.record.position == position and report.launcher_id is not None
        is_silent = not view.silent_members.isdisjoint(report.shape.get_groups(position))
        return (
            is_running and machine.is_training(view),
            is_running
            and is_silent
            and has_newest_disk(_describe_machine(machine), position, newest),
            # A starting or healing replacement keeps the position of a machine that returns.
            not needs_disks and machine is holders.get(position) and is_running,
            NO_EPOCH if view.is_training else epoch,
        )

    holders, newest = table.find_holders(), table.find_newest_epochs()
    needs_disks = _needs_recorded_disks(table, view)
    for machine in arrivals:
        record = machine.report.record
        machine.is_absent, machine.detail = False, ""
        machine.cordon, machine.runs_standby = record.cordon, record.runs_standby
        table.set_position(machine, position := record.position)
        if position is None:
            continue
        holder, group = holders.get(position), machine.report.shape.get_groups(position).start
        if holder and get_claim(holder, position) >= get_claim(machine, position):
            _release_position(table, machine, holder.name)
        elif (
            not holder
            and view.is_training
            and group in view.groups
            and not machine.find_group(view)
        ):
            _release_position(table, machine, "another process")
        else:
            holders[position] = machine
            if holder:
                _release_position(table, holder, machine.name)
    for machine in table.machines.values():
        if machine.is_absent and machine.position in holders:
            table.set_position(machine, None)


def restore_recorded_positions(table: MachineTable, view: JobView, *, may_fill: bool) -> None:
    """In a stall, return each spare to the position whose newest disk it has.

    Without `may_fill` it takes no vacancy, since a machine with a newer disk may be booting.
    """
    if view.is_training:
        return
    holders, newest = table.find_holders(), table.find_newest_epochs()
    needs_disks = _needs_recorded_disks(table, view)
    for machine in [each for each in table.machines.values() if each.is_spare]:
        if machine.expired_at is not None:
            continue  # Only `restore_expired_machine` lets it displace its replacement.
        candidate, shape = _describe_machine(machine), machine.report.shape
        for position in sorted(candidate.recorded_epochs, key=machine.get_recorded_epoch)[::-1]:
            holder, group = holders.get(position), shape.get_groups(position).start
            has_better_holder = holder and (
                holder.is_training(view)
                or holder.get_recorded_epoch(position) >= newest[position]
                or not needs_disks
            )
            is_taken = has_better_holder or (not holder and (group in view.groups or not may_fill))
            is_needed = group < view.group_count and group not in view.closed_groups
            if is_needed and not is_taken and has_newest_disk(candidate, position, newest):
                _restore_position(table, machine, position, holder)
                holders[position] = machine
                break


def restore_expired_machine(table: MachineTable, view: JobView) -> None:
    """Undo the earliest exchange whose replacement has connected and lacks the newest disk.

    A later exchange is likelier to have removed the faulty machine.
    """
    holders, newest = table.find_holders(), table.find_newest_epochs()
    expired = (m for m in table.machines.values() if m.is_spare and m.expired_at is not None)
    for machine in sorted(expired, key=lambda each: each.expired_at or 0.0):
        candidate = _describe_machine(machine)
        for position in sorted(candidate.recorded_epochs, key=machine.get_recorded_epoch)[::-1]:
            holder = holders.get(position)
            if not (holder and holder.find_group(view)) or holder.is_training(view):
                continue
            is_older = holder.get_recorded_epoch(position) < newest[position]
            if is_older and has_newest_disk(candidate, position, newest):
                _restore_position(table, machine, position, holder)
                return


def revoke_surplus_positions(table: MachineTable, view: JobView) -> None:
    """A removed group that lacks a machine cannot start, so the service cannot release it."""
    if (shape := table.get_shape()) is None or not view.is_recovered or view.is_resizing:
        return
    holders, size = table.find_holders(), shape.machines_per_group
    position_count = shape.count_positions(view.group_count)
    for position, machine in holders.items():
        if position >= position_count and not machine.find_group(view):
            first = position - position % size
            if not all(each in holders for each in range(first, first + size)):
                table.add_event(machine, "is a spare, since a resize has removed its group")
                table.set_position(machine, None)


def _list_teams(table: MachineTable, view: JobView, shape: PoolShape) -> list[Team]:
    size, hosts = shape.machines_per_group, _find_shared_hosts(table)
    holders = {p: _describe_machine(m, hosts) for p, m in table.find_holders().items()}
    newest = table.find_newest_epochs()
    domains = {
        position: _describe_machine(machine, hosts).failure_domain
        for machine in table.machines.values()
        for position, epoch in machine.report.record.recorded_epochs.items()
        if epoch == newest[position]
    }
    starts = range(0, shape.count_positions(view.group_count), size)
    return [
        Team(
            positions,
            {p: holders[p] for p in positions if p in holders},
            domains.get(positions.start),
        )
        for positions in (range(start, start + size) for start in starts)
    ]


def _create_limits(
    table: MachineTable, view: JobView, shape: PoolShape, teams: list[Team]
) -> Limits:
    """An empty disk has no vote, and several of them can make a recovery drop an unproven step."""
    newest, width = table.find_newest_epochs(), len(shape.get_groups(0))
    complete_count = voter_count = empty_count = 0
    for team in teams:
        groups = shape.get_groups(first := team.positions.start)
        is_connected, leader = groups.start in view.groups, team.holders.get(first)
        has_vote = has_newest_disk(leader, first, newest) if leader else is_connected
        complete_count += is_connected or not team.list_vacancies()
        voter_count += has_vote
        empty_count += leader is not None and not has_vote
    missing_count = max(0, -(-view.min_replicas // width) - complete_count)
    if view.is_training or is_new_job(table, view):
        empty_limit = len(teams)
    elif view.has_disputed_step:  # The disk that disputes it counts as lost too.
        empty_limit = (TOLERATED_DISK_COUNT - 1) // width - empty_count
    elif view.is_recovered:
        empty_limit = len(teams)
    else:
        empty_limit = max(TOLERATED_DISK_COUNT // width - empty_count, missing_count)
    # After a power loss, the proofs discount one restarted disk.
    needed_count = 1 + max(
        view.group_count - view.min_replicas + 1, min(view.min_replicas, view.group_count // 2 + 1)
    )
    return Limits(newest, empty_limit, voter_count - needed_count, missing_count)


def fill_vacancies(
    table: MachineTable,
    view: JobView,
    reserved_groups: frozenset[int],
    *,
    may_mix_domains: bool,
    may_move: bool,
) -> None:
    """Spares that have missed a deadline come last, and the latest of them after all others.

    `reserved_groups` are filled only if the other groups cannot reach `min_replicas`.
    """
    times = sorted(m.expired_at for m in table.iter_present() if m.expired_at is not None)
    for limit in (*sorted({*times[:1], *times[-1:]}), math.inf):
        spares = [
            machine
            for machine in table.machines.values()
            if machine.is_spare and (machine.expired_at is None or machine.expired_at < limit)
        ]
        _assign_machines(
            table, view, spares, reserved_groups, may_mix_domains=may_mix_domains, may_move=may_move
        )


def _assign_machines(
    table: MachineTable,
    view: JobView,
    spare_machines: list[Machine],
    reserved_groups: frozenset[int],
    *,
    may_mix_domains: bool,
    may_move: bool,
) -> None:
    if (shape := table.get_shape()) is None:
        return
    holders = table.find_holders()
    if len(holders) >= (position_count := shape.count_positions(view.group_count)) and all(
        position in holders for position in range(position_count)
    ):
        return
    # A machine that is leaving a position still drains its members.
    leaving = (m for m in table.iter_present() if m.leaving_seconds < ASSIGNMENT_SECONDS)
    pending = {machine.report.record.position for machine in leaving if not machine.is_settled}
    pending.update(position for position, machine in holders.items() if not machine.is_settled)
    hosts, teams = _find_shared_hosts(table), _list_teams(table, view, shape)

    def is_open(team: Team) -> bool:
        groups = shape.get_groups(team.positions.start)
        is_taken = any(group in view.groups or group in view.closed_groups for group in groups)
        is_taken |= view.is_training and not view.silent_members.isdisjoint(groups)
        return bool(team.list_vacancies()) and not is_taken and pending.isdisjoint(team.positions)

    open_teams = list(filter(is_open, teams))
    spares = [_describe_machine(m, hosts) for m in spare_machines]
    may_mix_domains |= len(spares) >= sum(len(team.list_vacancies()) for team in open_teams)
    limits = _create_limits(table, view, shape, teams)
    limits = replace(limits, may_mix_domains=may_mix_domains, may_move=may_move)
    unreserved_teams = [
        team
        for team in open_teams
        if reserved_groups.isdisjoint(shape.get_groups(team.positions.start))
    ]
    assignments = plan_assignments(unreserved_teams, spares, limits)
    filled_count = len({position // shape.machines_per_group for position in assignments.values()})
    if filled_count < limits.missing_team_count and len(unreserved_teams) < len(open_teams):
        assignments = plan_assignments(open_teams, spares, limits)
    if view.has_disputed_step and max(0, limits.empty_leader_count) < limits.missing_team_count:
        for machine in (each for each in spare_machines if each.id not in assignments):
            machine.detail = DISPUTED_STEP_DETAIL
    absent = {m.position: m for m in table.machines.values() if m.is_absent}
    for machine_id, position in assignments.items():
        machine = table.machines[machine_id]
        source = "the spares"
        if machine.position is not None:
            source = shape.describe_position(machine.position)
        table.set_position(machine, position)
        text = f"moves from {source} to {shape.describe_position(position)}"
        if previous := absent.get(position):
            table.set_position(previous, None)
            text += f", since {previous.name} is absent"
        table.add_event(machine, text, "replacement" if view.job_id else None)
