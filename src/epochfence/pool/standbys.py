"""Keeps the requested number of standbys on the pool's machines, whichever of them fail."""

from collections import Counter

from epochfence.pool.machines import Machine
from epochfence.pool.table import MachineTable
from epochfence.pool.view import JobView


def _has_service(machine: Machine) -> bool:
    return machine.report.has_fixed_service or machine.runs_standby


def assign_standbys(table: MachineTable, view: JobView) -> None:
    """Change at most one machine. A failure domain without a service comes first."""
    present = list(table.iter_present())
    hosts = list(filter(_has_service, present))
    own = view.standby_address
    if own is None:
        is_on_pool = any(m.report.has_fixed_service and not m.report.standby_address for m in hosts)
    else:
        is_on_pool = any(machine.report.standby_address == own for machine in hosts)
    count = len(hosts) - is_on_pool
    expected_count = max((machine.report.standby_count for machine in present), default=0)
    domain_counts = Counter(machine.report.failure_domain for machine in hosts)

    def get_domain_count(machine: Machine) -> int:
        return domain_counts[machine.report.failure_domain]

    idle = [machine for machine in present if not (_has_service(machine) or machine.cordon)]
    best = min(idle, key=get_domain_count, default=None)
    removable = [
        m for m in hosts if m.runs_standby and (not own or m.report.standby_address != own)
    ]
    worst = max(removable, key=lambda m: (bool(m.cordon), get_domain_count(m)), default=None)
    if count < expected_count and best:
        best.runs_standby = True
    elif worst and view.is_training and view.has_proposing_log:  # Else a standby has that log.
        is_crowded = best is not None and get_domain_count(best) < get_domain_count(worst) - 1
        if count > expected_count or (best and worst.cordon) or is_crowded:
            worst.runs_standby = False
