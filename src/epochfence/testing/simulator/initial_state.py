"""Checks that distinct initial states yield to group 0's, unless the operator decides otherwise."""

from epochfence.protocol.service_messages import Recover
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.service import ServiceProcess

STALL_REASON = "step 0 waits for the initial state of group 0, since no two known states are equal"


def resolve_initial_state_stall(job: Job, service: ServiceProcess, groups: list[int]) -> bool:
    """Force a start if the job waits for a lost group 0, and return whether it does.

    Unlike the force of a recovery, this relaxes no other invariant.
    """
    reason = service.machine.get_status().stall_reason or ""
    if 0 in groups or not reason.startswith(STALL_REASON):
        return False
    is_ambiguous = job.has_distinct_states or len(groups) == 1
    require(is_ambiguous, "P5", f"groups {groups} have equal initial states, but wait for group 0")
    job.forced_start_count += 1
    job.operator._send_command(service, Recover(True), lambda _: None)
    return True


def check_initial_state_source(job: Job) -> None:
    step_zero = job.invariants.saved.get(0)
    is_waived = job.forced_start_count > 0 or job.operator.has_forced_recovery
    if step_zero is None or is_waived:
        return
    is_from_group_zero = job.group_zero_states.issuperset(step_zero.checksums)
    require(is_from_group_zero, "P1", "step 0 is not an initial state of group 0")
