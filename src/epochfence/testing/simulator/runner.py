"""Runs one seed: faults first, then a healthy period in which the job must converge."""

import traceback
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from epochfence.protocol.batch_counts import get_max_batch_count
from epochfence.protocol.records import STRIPE_COPY_COUNT
from epochfence.protocol.schedule import get_remaining_pool, list_quarantined_batches
from epochfence.protocol.service_messages import Resize
from epochfence.testing.simulator import operation_checks
from epochfence.testing.simulator.faults import FaultInjector
from epochfence.testing.simulator.initial_state import check_initial_state_source
from epochfence.testing.simulator.invariants import InvariantError, require
from epochfence.testing.simulator.job import ENDLESS_STEP, Job
from epochfence.testing.simulator.replacement import check_file_restore, check_replacement
from epochfence.testing.simulator.store_checks import (
    LAST_UPLOAD_SEEDS,
    check_last_upload,
    check_store,
)
from epochfence.testing.simulator.supervision import (
    CONVERGENCE_SECONDS,
    PROGRESS_SECONDS,
    STABLE_STEP_COUNT,
    UnrecoverableJobError,
    count_aborted_attempts,
    supervise_until,
    wait_for_steps,
)
from epochfence.testing.simulator.takeover import check_takeover
from epochfence.testing.simulator.world import World

DESTRUCTION_PROBABILITY = 0.25
BAD_BATCH_PROBABILITY = 0.3
REPLACEMENT_PROBABILITY = 0.4
RESTORE_PROBABILITY = 0.7
STORE_CHECK_PROBABILITY = 0.7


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
    resize_count: int
    rollback_count: int
    tolerated_fault_force_count: int = 0
    forced_start_count: int = 0
    delayed_detection_count: int = 0


def _list_possible_sizes(job: Job) -> list[Resize]:
    """Include those of commands that were cancelled too late, and of undone resizes."""
    sizes = [Resize(each.group_count, each.min_replicas) for each in job.list_open_configurations()]
    commands = (client.command for client in job.operations.clients if client.is_alive)
    return [job.size, *sizes, *(command for command in commands if isinstance(command, Resize))]


def _choose_healthy_groups(job: Job, injector: FaultInjector, sizes: list[Resize]) -> list[int]:
    """Destroy any groups above the minimum, or leave down one that no proof or data needs."""

    def has_minimum(remaining: list[int]) -> bool:
        return all(sum(g < s.group_count for g in remaining) >= s.min_replicas for s in sizes)

    groups = list(range(len(job.members)))
    spare_count = len(groups) - job.size.min_replicas
    if spare_count and job.world.random.random() < DESTRUCTION_PROBABILITY:
        lost = job.world.random.sample(groups, job.world.random.randint(1, spare_count))
        while not has_minimum(remaining := [group for group in groups if group not in lost]):
            lost.pop()
        injector.destroy_groups(lost)
        return remaining
    absent = job.world.random.choice(groups)
    others = [group for group in groups if group != absent]
    records = job.list_open_configurations()
    remembering = [
        g
        for g in others
        if all(job.disks[g][0].membership.has_participated_in(r, g) for r in records)
        and g not in job.restored_groups
    ]
    can_stay_down = (
        records
        and all(size.min_replicas > size.group_count / 2 for size in sizes)
        and has_minimum(remembering)
        and job.invariants.disk_losses.tolerated_count > 0
    )
    if not can_stay_down or job.world.random.random() < 0.5:
        return groups
    job.power_off_group(absent)
    return others


def _wait_for_deferred_batches(job: Job, groups: list[int]) -> None:
    """Run the steps to which the last epoch has assigned the batches of failed attempts."""
    schedule = job.invariants.get_schedule()
    step_count = len(schedule.batch_lists) + len(schedule.rows)
    step_count += len(schedule.returned) // len(schedule.contributors)
    while job.invariants.saved_step < schedule.first_step + step_count:
        wait_for_steps(job, groups, 1)


def _get_quarantine(job: Job) -> set[int]:
    return set(list_quarantined_batches(job.invariants.get_schedule()))


def _wait_for_quarantine(job: Job, groups: list[int]) -> None:
    """Steps are saved in the meantime, so no bad batch stalls the job for PROGRESS_SECONDS."""
    deadline = job.world.now + CONVERGENCE_SECONDS
    while pending := sorted(
        job.bad_batches.keys() - _get_quarantine(job) - job.invariants.branch.skipped_batches
    ):
        require(job.world.now < deadline, "P5", f"the bad batches {pending} are not quarantined")
        wait_for_steps(job, groups, 1)


def _check_bad_batches(job: Job, groups: list[int], injector: FaultInjector) -> None:
    """Exactly the bad batches are quarantined, and rejected gradients alone change no epoch."""
    invariants = job.invariants
    expected, epoch_count = _get_quarantine(job), len(invariants.epochs)
    _, first_index = get_remaining_pool(invariants.get_schedule(), invariants.saved_step + 3)
    has_other_fault = injector.add_bad_batches(first_index)
    job.has_launchers |= "hung" in job.bad_batches.values()  # Only a launcher ends such a hang.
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

    supervise_until(job, groups, is_repaired, PROGRESS_SECONDS, "repair of the lost copies")


def _check_drain(job: Job, groups: list[int]) -> None:
    """A drain of a healthy job succeeds, below three holders by force, and aborts no attempt."""
    drained = job.world.random.choice(groups)
    others, results = [group for group in groups if group != drained], job.operator.drain_results

    def is_drained() -> bool:
        has_exited = all(member and member.has_exited_cleanly for member in job.members[drained])
        if not has_exited or any(result.is_successful for result in results):
            return has_exited
        # If its connection ends unanswered, the command asks the next service for the status.
        successor = job.get_active_service()
        details = successor.machine.get_status().group_details
        is_reported = any(each.group == drained and each.state == "drained" for each in details)
        return successor is not service and not results and is_reported

    def is_connected() -> bool:
        """A service that a fault has restarted may just have taken over."""
        state = job.get_active_service().machine.state
        return state is not None and state.get_responsive_ids().issuperset(groups)

    supervise_until(job, groups, is_connected, PROGRESS_SECONDS, "session of every group")
    service, services = job.get_active_service(), list(job.iter_services())
    aborted_count = count_aborted_attempts(services)
    results.clear()
    state = job.get_active_service().machine.state
    assert state is not None
    holder_count = sum(job.world.now >= state.groups[group].disk.retry_at for group in others)
    is_forced = holder_count < min(STRIPE_COPY_COUNT, job.size.group_count)
    job.operator.drain_group(drained, force=is_forced)
    supervise_until(job, others, is_drained, PROGRESS_SECONDS, f"drain of group {drained}")
    is_pending = any(result.is_copy_pending for result in results)
    require(is_forced or not is_pending, "P7", f"group {drained} is released before its copies")
    wait_for_steps(job, others, 2)
    require(count_aborted_attempts(services) <= aborted_count, "P6", "a drain aborts an attempt")


def _check_convergence(job: Job, groups: list[int]) -> None:
    invariants = job.invariants

    def is_complete() -> bool:
        epoch = invariants.last_epoch
        return epoch is not None and list(epoch.groups) == groups

    _wait_for_quarantine(job, groups)
    for _ in range(4):  # A fault's last effects, such as a pending drain, may still come.
        supervise_until(job, groups, is_complete, CONVERGENCE_SECONDS, "epoch of all groups")
        epoch_count = len(invariants.epochs)
        wait_for_steps(job, groups, STABLE_STEP_COUNT)
        if len(invariants.epochs) == epoch_count:
            break
    require(len(invariants.epochs) == epoch_count, "P6", "epochs keep changing without a fault")
    _wait_for_repair(job, groups)
    _wait_for_deferred_batches(job, groups)
    batch_count = get_max_batch_count(job.settings.batch_counts, 1)
    window = max(len(job.members), batch_count) * (job.settings.batch_lookahead + 1)
    invariants.check_no_batch_is_skipped(window)


def check_liveness(job: Job, groups: list[int], injector: FaultInjector | None = None) -> None:
    """Require that the job saves steps and converges to an epoch of `groups`."""
    invariants = job.invariants
    job.world.log_event("HEALTHY", groups)
    if job.operations.clients:
        operation_checks.wait_for_operations(job, groups)
    wait_for_steps(job, groups, 2)
    check_initial_state_source(job)
    if job.final_step != ENDLESS_STEP:
        while invariants.saved_step < job.final_step:
            wait_for_steps(job, groups, 1)
        invariants.check_pending_batches()
        return

    groups = operation_checks.wait_for_release(job, groups)
    _check_convergence(job, groups)
    if injector and injector.has_operations:
        for _ in range(job.world.random.choice((0, 1, 1, 2))):
            groups = operation_checks.check_operation(job, groups)
            _check_convergence(job, groups)
        operation_checks.check_restore_points(job, groups)
    if injector and job.world.random.random() < BAD_BATCH_PROBABILITY * (
        not job.settings.reproducible
    ):
        _check_bad_batches(job, groups, injector)
        _check_convergence(job, groups)
    if injector and job.world.seed in LAST_UPLOAD_SEEDS:
        check_last_upload(job)
        return
    if injector and job.has_store and job.world.random.random() < STORE_CHECK_PROBABILITY:
        check_store(job)
        return
    if job.has_standbys:
        check_takeover(job, groups)
    elif len(groups) > job.size.min_replicas:
        _check_drain(job, groups)
    may_replace = injector and not (job.has_standbys or job.has_exclusive_service)
    if may_replace and job.has_file_copies and job.world.random.random() < RESTORE_PROBABILITY:
        check_file_restore(job)
    elif may_replace and job.world.random.random() < REPLACEMENT_PROBABILITY:
        check_replacement(job)


def simulate_seed(seed: int, trace: Callable[[str], None] | None = None) -> SeedResult:
    """Run the job of `seed`. The same seed gives the same events."""
    world = World(seed, trace)
    job = Job(world)
    injector = FaultInjector(job)
    world.log_event("JOB", (job.settings, job.group_size, job.final_step, len(job.services)))
    failure, is_unrecoverable = None, False
    try:
        job.operator.restart_processes(list(range(job.settings.group_count)))
        world.run_until(world.random.choice((4.0, 8.0, 16.0)) * (1 + injector.has_operations))
        sizes = _list_possible_sizes(job)
        injector.stop_faults()
        check_liveness(job, _choose_healthy_groups(job, injector, sizes), injector)
    except UnrecoverableJobError:
        is_unrecoverable = True
    except InvariantError as error:
        failure = str(error)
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
        sum(epoch.number == epoch.job.resize_epoch for epoch in job.invariants.epochs.values()),
        sum(epoch.number == epoch.job.fork_epoch for epoch in job.invariants.epochs.values()),
        job.operator.tolerated_fault_force_count,
        job.forced_start_count,
        job.delayed_detection_count,
    )


def simulate_seeds(
    seeds: Iterable[int], worker_count: int, simulate: Callable[[int], SeedResult] = simulate_seed
) -> Iterator[SeedResult]:
    with ProcessPoolExecutor(worker_count) as pool:
        yield from pool.map(simulate, seeds, chunksize=8)
