"""Runs one seed of a pool: faults, a convergence, lost machines, a cordon and a power loss."""

import traceback
from collections.abc import Callable, Sequence
from functools import partial

from epochfence.pool.deadlines import START_SECONDS
from epochfence.pool.machine import COLD_START_SECONDS
from epochfence.protocol.pool import CordonMachine
from epochfence.quorum.settings import QuorumSettings, get_majority
from epochfence.testing.simulator.invariants import InvariantError, require
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.launcher import LauncherProcess, Machine
from epochfence.testing.simulator.runner import SeedResult
from epochfence.testing.simulator.world import World, connect_processes

POLL_SECONDS = 0.1
CONVERGENCE_SECONDS = 700.0
"""This includes the longest readmission backoff."""
STEP_SECONDS = 60.0
"""P5: while enough groups are healthy, no step takes longer."""
REPLACEMENT_SECONDS = 5.0
SETTLE_SECONDS = 8.0
OVERLOAD_SECONDS, MAX_OVERLOAD_PAUSE_SECONDS = 50.0, 6.0
SCENARIO_SEED_INTERVAL = 4
"""The seeds end with an overload, an isolated machine, a hung start, or none of them, in turn."""


def _create_timeout_error(job: PoolJob, goal: str, timeout: float) -> InvariantError:
    reasons = [service.machine.get_status().stall_reason for service in job.iter_services()]
    positions = [(m.host, m.record.position) for m in job.machines if m.is_up]
    text = f"no {goal} in {timeout:g} s; stall reasons: {reasons}; positions: {positions}"
    return InvariantError("P5", text)


def wait_until(job: PoolJob, is_done: Callable[[], object], timeout: float, goal: str) -> None:
    deadline = job.world.now + timeout
    while not is_done():
        if job.world.now > deadline:
            raise _create_timeout_error(job, goal, timeout)
        job.world.run_until(job.world.now + POLL_SECONDS)


def wait_for_groups(job: PoolJob, group_count: int) -> None:
    """Wait until `group_count` groups have saved steps for SETTLE_SECONDS without a change."""
    invariants, since = job.invariants, dict[tuple[int, int], tuple[float, int]]()
    committed_at = {invariants.commit_count: job.world.now}

    def is_settled() -> bool:
        seconds = job.world.now - committed_at.setdefault(invariants.commit_count, job.world.now)
        if seconds > STEP_SECONDS:
            raise _create_timeout_error(job, "step", STEP_SECONDS)
        if (epoch := invariants.last_epoch) is None or len(epoch.groups) < group_count:
            return False
        key, now = (epoch.number, job.move_count), job.world.now
        started_at, commit_count = since.setdefault(key, (now, invariants.commit_count))
        return now - started_at > SETTLE_SECONDS and invariants.commit_count > commit_count + 8

    wait_until(job, is_settled, CONVERGENCE_SECONDS, f"steps of {group_count} groups")
    positions = [
        m.record.position for m in job.machines if m.is_up and m.record.position is not None
    ]
    require(len(set(positions)) == len(positions), "P3", f"two machines share one of {positions}")
    job_ids = {epoch.job.full_id for epoch in invariants.epochs.values() if epoch.base_commit}
    require(len(job_ids) <= 1, "P7", f"the job has had the ids {job_ids}")


def send_cordon(job: PoolJob, machine: Machine, *, is_cordoned: bool) -> None:
    service = job.get_active_service()
    if machine.launcher and (endpoints := connect_processes(machine.launcher, service)):
        service.accept_connection(endpoints[1])
        endpoints[0].send_message(CordonMachine(machine.host, is_cordoned))


def start_everything(job: PoolJob, max_delay: float, machines: Sequence[Machine] = ()) -> None:
    """Start the services and the `machines`, by default all, that are down, in a random order."""
    starts = [partial(job.start_service, index) for index in range(len(job.services))]
    for start in (
        *starts,
        *(partial(job.boot_machine, machine) for machine in machines or job.machines),
    ):
        job.world.schedule_action(job.world.random.uniform(0, max_delay), start)
    job.world.run_until(job.world.now + max_delay)


def cut_power(job: PoolJob) -> None:
    for service in job.iter_services():
        service.kill(is_silent=True)
    for machine in job.machines:
        job.power_off_machine(machine)


def _inject_fault(job: PoolJob) -> None:
    world, random = job.world, job.world.random
    machine, kind = random.choice(job.machines), random.randrange(12)
    service_index, seconds = random.randrange(len(job.services)), random.choice((0.5, 4, 12, 45))
    world.log_event("FAULT", (kind, machine.host, service_index, seconds))
    job.faults_end_at = max(job.faults_end_at, world.now + 2 * seconds)
    if kind < 5:
        in_domain = [m for m in job.machines if m.failure_domain == machine.failure_domain]
        for each in in_domain if kind == 0 else [machine]:
            job.power_off_machine(each)
            world.schedule_action(seconds * random.uniform(1, 2), partial(job.boot_machine, each))
    elif kind < 7 and (service := job.services[service_index]) and service.is_alive:
        service.kill(is_silent=random.random() < 0.5)
        world.schedule_action(seconds, partial(job.start_service, service_index))
    elif kind in (7, 8):
        hosts = [m.host for m in job.machines] + [f"service-{i}" for i in range(len(job.services))]
        side = set(random.sample(hosts, random.randint(1, len(hosts) // 2)))
        pairs = {(a, b) for a in hosts for b in hosts if (a in side) != (b in side)}
        world.blocked |= pairs
        world.schedule_action(seconds, partial(world.blocked.difference_update, pairs))
    elif kind == 9 and machine.launcher:
        for member in (member for member in machine.launcher.members if member.is_alive):
            member.kill()
    elif kind == 10 and any(job.iter_services()):
        send_cordon(job, machine, is_cordoned=True)
    elif kind == 11 and random.random() < 0.5:
        cut_power(job)
        start_everything(job, seconds)


def _lift_cordons(job: PoolJob) -> None:
    def are_lifted() -> bool:
        cordoned = [machine for machine in job.machines if machine.record.cordon]
        for machine in cordoned:
            send_cordon(job, machine, is_cordoned=False)
        return not cordoned

    job.world.run_until(job.world.now + SETTLE_SECONDS)
    wait_until(job, are_lifted, CONVERGENCE_SECONDS, "end of the cordons")


def _get_positions(job: PoolJob) -> dict[str, int | None]:
    return {machine.host: machine.record.position for machine in job.machines}


def _check_power_loss(job: PoolJob) -> None:
    """Every machine returns to its position, in any order of arrival."""
    expected, saved_step = _get_positions(job), job.invariants.saved_step
    cut_power(job)
    start_everything(job, job.world.random.choice((2.0, COLD_START_SECONDS - 2)))
    wait_for_groups(job, job.settings.group_count)
    require(job.invariants.saved_step > saved_step, "P7", f"saved step {saved_step} is lost")
    require(_get_positions(job) == expected, "P6", f"{expected} became {_get_positions(job)}")


def _pause_repeatedly(job: PoolJob, launcher: LauncherProcess, end_time: float) -> None:
    world, processes = job.world, [launcher, *launcher.members]

    def resume_processes() -> None:
        for process in processes:
            process.resume()
        if world.now < end_time:
            repeat = partial(_pause_repeatedly, job, launcher, end_time)
            world.schedule_action(world.random.uniform(0.3, 1.0), repeat)

    for process in processes:
        process.is_paused = True
    world.schedule_action(world.random.uniform(0, MAX_OVERLOAD_PAUSE_SECONDS), resume_processes)


def check_overloaded_resume(job: PoolJob) -> None:
    """No machine moves while the heals after a power loss keep pausing all machines."""
    move_count, copy_speed = job.move_count, job.copy_speed
    cut_power(job)
    job.copy_speed = 0  # No copy ends during the overload.
    start_everything(job, 2.0)
    job.world.run_until(job.world.now + 3)
    for launcher in job.iter_launchers():
        _pause_repeatedly(job, launcher, job.world.now + OVERLOAD_SECONDS)
    job.world.run_until(job.world.now + OVERLOAD_SECONDS + MAX_OVERLOAD_PAUSE_SECONDS)
    job.copy_speed = copy_speed
    wait_for_groups(job, job.settings.group_count)
    text = f"an overload has caused {job.move_count - move_count} moves"
    require(job.move_count == move_count, "P6", text)


def check_stuck_machine(job: PoolJob, *, is_isolated: bool) -> None:
    """A spare replaces a machine that reaches only the services, or whose program hangs."""
    machine = job.world.random.choice([m for m in job.machines if m.record.position is not None])
    if is_isolated:
        pairs = {(machine.host, each.host) for each in job.machines if each is not machine}
        job.world.blocked |= pairs | {pair[::-1] for pair in pairs}
    else:
        assert machine.launcher is not None
        job.hung_hosts.add(machine.host)
        machine.launcher.stop_members()
    timeout = job.group_size * START_SECONDS + STEP_SECONDS
    wait_until(job, lambda: machine.record.position is None, timeout, f"spare for {machine.host}")
    wait_for_groups(job, job.settings.group_count)
    require(machine.record.position is None, "P5", f"{machine.host} has got a position again")


def _check_cordon(job: PoolJob) -> None:
    """A spare replaces a cordoned machine, which a later service does not use either."""
    machine = job.world.random.choice([m for m in job.machines if m.record.position is not None])
    send_cordon(job, machine, is_cordoned=True)
    wait_until(job, lambda: machine.record.cordon, REPLACEMENT_SECONDS, "cordon")
    service = job.get_active_service()
    service.kill(is_silent=True)
    job.world.schedule_action(6.0, partial(job.start_service, job.services.index(service)))
    job.world.run_until(job.world.now + SETTLE_SECONDS)
    wait_for_groups(job, job.settings.group_count)
    is_kept = machine.record.cordon and machine.record.position is None
    require(is_kept, "P6", f"the cordon of {machine.host} is lost")
    _lift_cordons(job)


def _lose_machine(job: PoolJob, machine: Machine) -> None:
    position, spares = machine.record.position, [
        each for each in job.machines if each.is_up and each.record.position is None
    ]  # fmt: skip
    epoch = job.invariants.last_epoch
    assert epoch is not None and position is not None
    job.power_off_machine(machine)
    if spares and position // job.group_size in epoch.groups:

        def is_replaced() -> bool:
            return any(spare.record.position == position for spare in spares)

        wait_until(job, is_replaced, REPLACEMENT_SECONDS, f"spare at position {position}")


def _check_power_loss_without_repair(job: PoolJob, group_count: int) -> None:
    """The job resumes while the lost machines stay absent, if enough votes remain."""
    working = [machine for machine in job.machines if machine.is_up]
    settings, saved_step = job.settings, job.invariants.saved_step
    positions = {machine.record.position for machine in working if machine.record.recorded_epochs}
    vote_count = sum(g * job.group_size in positions for g in range(settings.group_count))
    if vote_count < settings.group_count:
        return
    cut_power(job)
    start_everything(job, 2.0, working)
    wait_for_groups(job, group_count)
    require(job.invariants.saved_step > saved_step, "P7", f"saved step {saved_step} is lost")


def _check_lost_machines(job: PoolJob) -> None:
    """The working machines form every group for which no vote has to move."""
    settings, size, formed_count = job.settings, job.group_size, 0
    for _ in range(job.world.random.randint(1, 5)):
        working = [machine for machine in job.machines if machine.is_up]
        machine = job.world.random.choice([m for m in working if m.record.position is not None])
        working.remove(machine)
        leader_count = sum(
            m.record.position is not None and m.record.position % size == 0 for m in working
        )
        # In the worst case, each incomplete group keeps only its first machine.
        count = max(
            count
            for count in range(min(settings.group_count, len(working) // size) + 1)
            if count * size + max(0, leader_count - count) <= len(working)
        )
        if count <= settings.min_replicas:
            break
        _lose_machine(job, machine)
        wait_for_groups(job, count)
        formed_count = count
    if formed_count:
        _check_power_loss_without_repair(job, formed_count)
    start_everything(job, 2.0)
    wait_for_groups(job, settings.group_count)


def create_job(world: World) -> PoolJob:
    random = world.random
    group_count = random.randint(3, 6)
    minimum = random.choice((get_majority(group_count), random.randint(2, group_count - 1)))
    settings = QuorumSettings(group_count, minimum, progress_timeout=3.0, checkpoint_interval=8)
    job = PoolJob(world, settings, random.choice((1, 2, 2, 3)), random.choice((1, 3, 3)))
    for index in range(group_count * job.group_size + random.choice((0, 1, 2, 4))):
        job.add_machine(f"rack-{index // job.group_size % 4}")
    return job


def simulate_pool_seed(seed: int, trace: Callable[[str], None] | None = None) -> SeedResult:
    """Run the job of `seed`. No fault destroys a disk, so it must never need an operator."""
    world = World(seed, trace)
    job, failure = create_job(world), None
    fault_count = world.random.choice((3, 8, 16))
    world.log_event("JOB", (job.settings, job.group_size, len(job.machines), len(job.services)))
    try:
        start_everything(job, 2.0)
        for _ in range(fault_count):
            world.run_until(world.now + world.random.expovariate(0.25))
            _inject_fault(job)
        world.run_until(max(world.now, job.faults_end_at))
        world.log_event("HEALTHY", None)
        _lift_cordons(job)
        wait_for_groups(job, job.settings.group_count)
        if has_spare := len(job.machines) > job.settings.group_count * job.group_size:
            _check_cordon(job)
        _check_lost_machines(job)
        _check_power_loss(job)
        if (scenario := seed % SCENARIO_SEED_INTERVAL) == 0:
            check_overloaded_resume(job)
        elif has_spare and scenario < 3:
            check_stuck_machine(job, is_isolated=scenario == 1)
    except InvariantError as error:
        failure = str(error)
    except Exception:
        failure = f"crash: {traceback.format_exc(limit=-3)}"
    counts = (world.event_count, fault_count, job.invariants.saved_step, len(job.invariants.epochs))
    return SeedResult(seed, failure, *counts, 0, False, 0, 0)
