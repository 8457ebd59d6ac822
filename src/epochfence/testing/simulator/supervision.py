"""Runs a job without faults until it reaches a goal, as its launcher and its operator would."""

from collections.abc import Callable

from epochfence.testing.simulator import recoverability
from epochfence.testing.simulator.initial_state import resolve_initial_state_stall
from epochfence.testing.simulator.invariants import InvariantError
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.service import ServiceProcess

PROGRESS_SECONDS = 60.0
CONVERGENCE_SECONDS = 700.0
"""Includes the longest readmission backoff."""
STABLE_STEP_COUNT = 8
SUPERVISION_SECONDS = 0.25
DIAGNOSIS_SECONDS = 15.0
JOB_HANG_SECONDS = 40.0
JOB_HANG_COMPUTATION_COUNT = 10
"""The documented limit on a job-wide hang is at least this many slowest computations."""


class UnrecoverableJobError(Exception):
    """The job stalls after a fault beyond the documented limits, as it must. Ends the seed."""


def get_hang_detection_delay(job: Job) -> float:
    """Return the seconds by which an earlier hang delays the detection of a hung majority."""
    if "hung" not in job.bad_batches.values():
        return 0.0
    return max(0.0, JOB_HANG_COMPUTATION_COUNT * job.longest_hang_seconds - JOB_HANG_SECONDS)


def supervise_until(
    job: Job, groups: list[int], is_done: Callable[[], bool], timeout: float, goal: str
) -> None:
    """A wait that needs `get_hang_detection_delay` beyond `timeout` is counted, and continues."""
    world = job.world
    deadline, delay_seconds = world.now + timeout, get_hang_detection_delay(job)
    diagnosis_at = world.now + DIAGNOSIS_SECONDS
    while not is_done():
        if world.now > deadline and delay_seconds:
            job.delayed_detection_count += 1
            deadline, delay_seconds = deadline + delay_seconds, 0.0
        if world.now > deadline:
            if recoverability.is_unrecoverable(job):
                raise UnrecoverableJobError
            reasons = [service.machine.get_status().stall_reason for service in job.iter_services()]
            raise InvariantError("P5", f"no {goal} in {timeout:g} s; stall reasons: {reasons}")
        if world.now > diagnosis_at:
            diagnosis_at += DIAGNOSIS_SECONDS
            for service in job.iter_services():
                if not resolve_initial_state_stall(job, service, groups):
                    job.operator.resolve_stall(service)
        if "hung" in job.bad_batches.values():  # Every other hang ends by itself.
            job.operator.kill_hung_groups()
        job.operator.restart_processes(groups)
        world.run_until(world.now + SUPERVISION_SECONDS)


def wait_for_steps(job: Job, groups: list[int], count: int) -> None:
    invariants = job.invariants
    expected_count = invariants.commit_count + count

    def is_done() -> bool:
        return invariants.commit_count >= expected_count or invariants.saved_step >= job.final_step

    supervise_until(job, groups, is_done, PROGRESS_SECONDS, f"{count} saved steps")


def count_aborted_attempts(services: list[ServiceProcess]) -> int:
    # A spare that becomes a contributor may still have an injected non-finite gradient.
    counters = (service.machine.get_status().counters for service in services)
    return sum(counts["aborted_attempts"] - counts["rejected_gradients"] for counts in counters)
