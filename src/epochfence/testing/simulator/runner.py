"""Runs one seed: faults first, then a healthy period in which the job must converge."""

import traceback
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from epochfence.protocol.records import STRIPE_COPY_COUNT
from epochfence.protocol.schedule import get_remaining_pool, list_quarantined_batches
from epochfence.testing.simulator import recoverability
from epochfence.testing.simulator.faults import FaultInjector
from epochfence.testing.simulator.invariants import HistoryConflictError, InvariantError, require
from epochfence.testing.simulator.job import ENDLESS_STEP, Job
from epochfence.testing.simulator.takeover import check_takeover
from epochfence.testing.simulator.world import World

PROGRESS_SECONDS = 60.0
CONVERGENCE_SECONDS = 700.0
"""Includes the longest readmission backoff."""
SUPERVISION_SECONDS = 0.25
DIAGNOSIS_SECONDS = 15.0
STABLE_STEP_COUNT = 8
DESTRUCTION_PROBABILITY = 0.25
BAD_BATCH_PROBABILITY = 0.3


@dataclass(frozen=True)
class SeedResult:
    seed: int
    failure: str | None
    event_count: int
    fault_count: int
    saved_step: int
    epoch_count: int
    forced_recovery_count: int
    is_unrecoverable: bool
    has_history_loss: bool
    """The job contradicted a history that an old group disk had hidden."""


class UnrecoverableJobError(Exception):
    """The job stalls after a fault beyond the documented limits, as it must. Ends the seed."""


def _choose_healthy_groups(job: Job, injector: FaultInjector) -> list[int]:
    """Destroy any groups above the minimum, or leave down one that no proof or data needs."""
    groups = list(range(job.settings.group_count))
    min_replicas = job.settings.min_replicas
    if len(groups) > min_replicas and job.world.random.random() < DESTRUCTION_PROBABILITY:
        lost_count = job.world.random.randint(1, len(groups) - min_replicas)
        injector.destroy_groups(lost := job.world.random.sample(groups, lost_count))
        return [group for group in groups if group not in lost]
    absent = job.world.random.choice(groups)
    others = [group for group in groups if group != absent]
    remembering_count = sum(job.disks[g][0].membership.has_participated for g in others)
    can_stay_down = (
        len(others) >= min_replicas > len(groups) / 2
        and remembering_count >= min_replicas
        and job.invariants.disk_losses.tolerated_count > 0
    )
    if not can_stay_down or job.world.random.random() < 0.5:
        return groups
    job.power_off_group(absent)
    return others


def _supervise_until(
    job: Job, groups: list[int], is_done: Callable[[], bool], timeout: float, goal: str
) -> None:
    world = job.world
    deadline, diagnosis_at = world.now + timeout, world.now + DIAGNOSIS_SECONDS
    while not is_done():
        if world.now > deadline:
            if recoverability.is_unrecoverable(job):
                raise UnrecoverableJobError
            reasons = [service.machine.get_status().stall_reason for service in job.iter_services()]
            raise InvariantError("P5", f"no {goal} in {timeout:g} s; stall reasons: {reasons}")
        if world.now > diagnosis_at:
            diagnosis_at += DIAGNOSIS_SECONDS
            for service in job.iter_services():
                job.operator.resolve_stall(service)
        if "hung" in job.bad_batches.values():  # Every other hang ends by itself.
            job.operator.kill_hung_groups()
        job.operator.restart_processes(groups)
        world.run_until(world.now + SUPERVISION_SECONDS)


def _wait_for_steps(job: Job, groups: list[int], count: int) -> None:
    invariants = job.invariants
    expected_count = invariants.commit_count + count

    def is_done() -> bool:
        return invariants.commit_count >= expected_count or invariants.saved_step >= job.final_step

    _supervise_until(job, groups, is_done, PROGRESS_SECONDS, f"{count} saved steps")


def _wait_for_deferred_batches(job: Job, groups: list[int]) -> None:
    """Run the steps to which the last epoch has assigned the batches of failed attempts."""
    schedule = job.invariants.get_schedule()
    step_count = len(schedule.rows) + len(schedule.returned) // len(schedule.contributors)
    while job.invariants.saved_step < schedule.first_step + step_count:
        _wait_for_steps(job, groups, 1)


def _get_quarantine(job: Job) -> set[int]:
    return set(list_quarantined_batches(job.invariants.get_schedule()))


def _wait_for_quarantine(job: Job, groups: list[int]) -> None:
    """Steps are saved in the meantime, so no bad batch stalls the job for PROGRESS_SECONDS."""
    deadline = job.world.now + CONVERGENCE_SECONDS
    while pending := sorted(job.bad_batches.keys() - _get_quarantine(job)):
        require(job.world.now < deadline, "P5", f"the bad batches {pending} are not quarantined")
        _wait_for_steps(job, groups, 1)


def _check_bad_batches(job: Job, groups: list[int], injector: FaultInjector) -> None:
    """Exactly the bad batches are quarantined, and rejected gradients alone change no epoch."""
    invariants = job.invariants
    expected, epoch_count = _get_quarantine(job), len(invariants.epochs)
    _, first_index = get_remaining_pool(invariants.get_schedule(), invariants.saved_step + 3)
    has_other_fault = injector.add_bad_batches(first_index)
    _wait_for_quarantine(job, groups)
    injector.stop_faults()
    unexpected = sorted(_get_quarantine(job).difference(expected, job.bad_batches))
    require(not unexpected, "P8", f"the good batches {unexpected} are quarantined")
    kinds = {kind for index, kind in job.bad_batches.items() if index >= first_index}
    if kinds == {"non_finite"} and not has_other_fault:
        require(len(invariants.epochs) == epoch_count, "P6", "a rejected gradient costs an epoch")


def _wait_for_repair(job: Job, groups: list[int]) -> None:
    def is_repaired() -> bool:
        return job.invariants.count_saved_copies(groups[0]) >= min(STRIPE_COPY_COUNT, len(groups))

    _supervise_until(job, groups, is_repaired, PROGRESS_SECONDS, "repair of the lost copies")


def _check_drain(job: Job, groups: list[int]) -> None:
    """A drain of a healthy job succeeds, and aborts no attempt."""
    drained = job.world.random.choice(groups)
    others, results = [group for group in groups if group != drained], job.operator.drain_results

    def count_aborted_attempts() -> int:
        # A spare that replaces the drained group may still have an injected non-finite gradient.
        counters = (service.machine.get_status().counters for service in services)
        return sum(counts["aborted_attempts"] - counts["rejected_gradients"] for counts in counters)

    def is_drained() -> bool:
        has_exited = all(member and member.has_exited_cleanly for member in job.members[drained])
        return has_exited and any(result.is_successful for result in results)

    services = list(job.iter_services())
    aborted_count = count_aborted_attempts()
    results.clear()
    job.operator.drain_group(drained, force=False)
    _supervise_until(job, others, is_drained, PROGRESS_SECONDS, f"drain of group {drained}")
    _wait_for_steps(job, others, 2)
    require(count_aborted_attempts() <= aborted_count, "P6", "a drain aborts an attempt")


def _check_convergence(job: Job, groups: list[int]) -> None:
    invariants = job.invariants

    def is_complete() -> bool:
        epoch = invariants.last_epoch
        return epoch is not None and list(epoch.groups) == groups

    _wait_for_quarantine(job, groups)
    for _ in range(4):  # A fault's last effects, such as a pending drain, may still come.
        _supervise_until(job, groups, is_complete, CONVERGENCE_SECONDS, "epoch of all groups")
        epoch_count = len(invariants.epochs)
        _wait_for_steps(job, groups, STABLE_STEP_COUNT)
        if len(invariants.epochs) == epoch_count:
            break
    require(len(invariants.epochs) == epoch_count, "P6", "epochs keep changing without a fault")
    _wait_for_repair(job, groups)
    _wait_for_deferred_batches(job, groups)
    invariants.check_no_batch_is_skipped(len(job.members) * (job.settings.batch_lookahead + 1))


def check_liveness(job: Job, groups: list[int], injector: FaultInjector | None = None) -> None:
    """Require that the job saves steps and converges to an epoch of `groups`."""
    invariants = job.invariants
    job.world.log_event("HEALTHY", groups)
    _wait_for_steps(job, groups, 2)
    if job.final_step != ENDLESS_STEP:
        while invariants.saved_step < job.final_step:
            _wait_for_steps(job, groups, 1)
        invariants.check_pending_batches()
        return

    _check_convergence(job, groups)
    if injector and job.world.random.random() < BAD_BATCH_PROBABILITY:
        _check_bad_batches(job, groups, injector)
        _check_convergence(job, groups)
    if job.has_standbys:
        check_takeover(job, groups)
    elif len(groups) > job.settings.min_replicas:
        _check_drain(job, groups)


def simulate_seed(seed: int, trace: Callable[[str], None] | None = None) -> SeedResult:
    """Run the job of `seed`. The same seed gives the same events."""
    world = World(seed, trace)
    job = Job(world)
    injector = FaultInjector(job)
    world.log_event("JOB", (job.settings, job.group_size, job.final_step, len(job.services)))
    failure, is_unrecoverable, has_history_loss = None, False, False
    try:
        job.operator.restart_processes(list(range(job.settings.group_count)))
        world.run_until(world.random.choice((4.0, 8.0, 16.0)))
        injector.stop_faults()
        check_liveness(job, _choose_healthy_groups(job, injector), injector)
    except UnrecoverableJobError:
        is_unrecoverable = True
    except InvariantError as error:
        has_history_loss = job.has_resumed_old_history and isinstance(error, HistoryConflictError)
        failure = None if has_history_loss else str(error)
    except Exception:
        failure = f"crash: {traceback.format_exc(limit=-3)}"
    counts = (world.event_count, injector.fault_count, job.invariants.saved_step)
    return SeedResult(
        seed,
        failure,
        *counts,
        len(job.invariants.epochs),
        job.operator.forced_recovery_count,
        is_unrecoverable,
        has_history_loss,
    )


def simulate_seeds(seeds: Iterable[int], worker_count: int) -> Iterator[SeedResult]:
    with ProcessPoolExecutor(worker_count) as pool:
        yield from pool.map(simulate_seed, seeds, chunksize=8)
