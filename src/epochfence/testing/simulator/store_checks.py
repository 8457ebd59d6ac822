"""Checks of a job with a store. Each starts from a healthy job, and ends it."""

from collections.abc import Callable

from msgspec.structs import replace

from epochfence.protocol.status import LastStepStatus, digest_checksums
from epochfence.quorum.failover.recovery import COLD_START_SECONDS
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.replacement import OBSERVATION_SECONDS, save_steps
from epochfence.testing.simulator.supervision import PROGRESS_SECONDS

LAST_UPLOAD_SEEDS = range(59 * 10**9, 60 * 10**9)
"""These jobs have a store, and end with `check_last_upload`."""
POLL_SECONDS = 0.25
FAULT_SECONDS = 6.0
OUTAGE_SECONDS = 30.0
ROLLBACK_POLL_SECONDS = 0.001


def _run_until(job: Job, is_done: Callable[[], object], seconds: float) -> bool:
    """Unlike `supervise_until`, this has no operator who could force a recovery."""
    deadline = job.world.now + seconds
    while not is_done() and job.world.now < deadline:
        job.world.run_until(job.world.now + POLL_SECONDS)
    return bool(is_done())


def _require_steps(job: Job, description: str) -> None:
    saved = dict(job.invariants.saved)
    step = job.invariants.saved_step + 2
    is_saved = _run_until(job, lambda: job.invariants.saved_step >= step, PROGRESS_SECONDS)
    reasons = [service.machine.get_status().stall_reason for service in job.iter_services()]
    require(is_saved, "P5", f"no step follows {description}: {reasons}")
    require(saved.items() <= job.invariants.saved.items(), "P7", f"{description} loses steps")


def _has_current_witness(job: Job) -> bool:
    epoch, index = job.invariants.last_epoch, job.store.index
    state = job.get_active_service().machine.state
    is_claimed = index is not None and state is not None and index.term == state.term
    return bool(epoch and epoch.job.witness and is_claimed and index and index.uploads)


def _return_originals(job: Job, originals: dict[int, list[Disk]], groups: list[int]) -> None:
    """The replaced disks reach a new service, beside empty ones, and must save no step."""
    job.world.log_event("RETURN", sorted(originals))
    for service in job.iter_services():
        service.kill(is_silent=True)
    job.service_disks[0].clear()
    for group in groups:
        job.power_off_group(group)
        job.disks[group][:] = originals.get(group, [Disk() for _ in range(job.group_size)])
    job.store.is_down = job.world.random.random() < 0.3
    counts = (len(job.invariants.epochs), job.invariants.commit_count)
    job.operator.restart_processes(groups)
    job.world.run_until(job.world.now + COLD_START_SECONDS + OBSERVATION_SECONDS)
    is_stalled = counts == (len(job.invariants.epochs), job.invariants.commit_count)
    require(is_stalled, "P1", f"the replaced groups {sorted(originals)} continue")


def _erase_groups(job: Job, groups: list[int]) -> dict[int, list[Disk]]:
    originals = {group: job.disks[group][:] for group in groups}
    for group in groups:
        job.power_off_group(group)
        job.erase_disks(group)
    return originals


def _disturb_store(job: Job) -> None:
    def end_fault() -> None:
        job.store.timeout_probability = 0.0

    if job.world.random.random() < 0.5:
        job.store.timeout_probability = 0.6
        job.world.schedule_action(job.world.random.uniform(0, FAULT_SECONDS), end_fault)


def _check_witnessed_replacement(job: Job, groups: list[int]) -> None:
    """All groups but one get empty disks, and the job continues without an operator."""
    random = job.world.random
    replaced = random.sample(groups, random.randint(len(groups) // 2, len(groups) - 1))
    job.world.log_event("REPLACE", replaced)
    originals = _erase_groups(job, replaced)
    _disturb_store(job)
    job.operator.restart_processes(groups)
    if random.random() < 0.5:  # This may be during the write of the epoch.
        job.world.run_until(job.world.now + random.uniform(1.0, 3.0))
        job.power_off_group(random.choice(replaced))
        job.operator.restart_processes(groups)
    _require_steps(job, f"the replacement of groups {replaced}")
    if job.store.index and job.store.index.epoch and len(replaced) >= job.size.min_replicas:
        _return_originals(job, originals, groups)


def _stop_job(job: Job, groups: list[int]) -> None:
    for group in job.world.random.sample(groups, len(groups)):
        job.operator.drain_group(group, force=True)
        job.world.run_until(job.world.now + job.world.random.choice((0.0, 0.0, 0.3, 2.0)))
    _wait_for_exits(job, groups)


def _wait_for_exits(job: Job, groups: list[int]) -> None:
    def have_exited() -> bool:
        return not any(member.group in groups for member in job.iter_members())

    require(_run_until(job, have_exited, PROGRESS_SECONDS), "P5", "the drained groups do not exit")


def _require_seal(job: Job, description: str) -> None:
    """The store, and the status from which the launchers learn that, have the last saved step."""
    index, saved = job.store.index, job.invariants.saved[job.invariants.saved_step]
    is_sealed = index and index.is_sealed and index.uploads[-1].commit.value == saved
    require(is_sealed, "P7", f"{description} leaves no sealed upload of step {saved.step}")
    last_step = job.get_active_service().machine.get_status().last_step
    expected = LastStepStatus(saved.step, digest_checksums(saved.checksums))
    is_reported = last_step and replace(last_step, has_written_stripe=False) == expected
    require(is_reported, "P7", f"the status after {description} is {last_step}")


def _start_outage(job: Job) -> None:
    def end_outage() -> None:
        job.store.is_down = False

    job.store.is_down = True
    job.world.schedule_action(job.world.random.uniform(0, OUTAGE_SECONDS), end_outage)


def _check_stop_in_outage(job: Job, groups: list[int]) -> None:
    _start_outage(job)
    _stop_job(job, groups)
    job.world.run_until(job.world.now + POLL_SECONDS)
    _require_seal(job, "a stop in an outage of the store")


def _check_stop_in_rollback(job: Job, groups: list[int]) -> None:
    service = job.get_active_service()
    if command := job.operations.choose_rollback(job.services.index(service)):
        job.operations.send_command(command)
    deadline = job.world.now + FAULT_SECONDS
    while job.world.now < deadline and not (
        (state := service.machine.state) and state.history.rollback
    ):
        job.world.run_until(job.world.now + ROLLBACK_POLL_SECONDS)
    job.operations.cancel_commands()
    for group in groups:
        job.operator.drain_group(group, force=True)
    _wait_for_exits(job, groups)
    job.world.run_until(job.world.now + POLL_SECONDS)
    _require_seal(job, "a stop in a rollback")


def _check_service_shutdown(job: Job, groups: list[int]) -> None:
    """The service stores the last step beside running groups, which the next service continues."""
    service = job.get_active_service()
    if job.world.random.random() < 0.5:
        _start_outage(job)
    service.machine.start_shutdown()

    def has_ended() -> bool:
        last_step = service.machine.get_status().last_step
        return last_step is not None and not last_step.is_pending

    require(_run_until(job, has_ended, PROGRESS_SECONDS), "P5", "the shutdown does not end")
    job.world.run_until(job.world.now + job.world.random.uniform(0, FAULT_SECONDS))
    _require_seal(job, "the service's shutdown")
    service.kill()
    job.operator.restart_processes(groups)
    _require_steps(job, "the service's shutdown")
    if job.world.random.random() < 0.3:
        _check_outage_in_last_upload(job, groups)


def _check_outage_in_last_upload(job: Job, groups: list[int]) -> None:
    """A service that abandons its last upload leaves an epoch that continues without the store."""
    groups, store = _prepare_job(job), job.store
    service = job.get_active_service()
    state = service.machine.state
    assert state is not None
    service.machine.start_shutdown()
    while not state.store.final_snapshot:
        is_delayed = job.world.now > state.store.shutdown_started_at + PROGRESS_SECONDS
        require(not is_delayed, "P5", "the last upload does not start")
        job.world.run_until(job.world.now + ROLLBACK_POLL_SECONDS)
    job.world.run_until(
        job.world.now + job.world.random.uniform(0, 5 * job.world.max_delay_seconds)
    )
    store.is_down, store.is_read_only = job.world.random.choice(((True, False), (False, True)))

    def has_ended() -> bool:
        last_step = service.machine.get_status().last_step
        return last_step is None or not last_step.is_pending

    require(_run_until(job, has_ended, 2 * PROGRESS_SECONDS), "P5", "the shutdown does not end")
    if state.store.may_be_sealed:  # The seal's request may have taken effect.
        store.is_down = store.is_read_only = False
    else:
        _require_steps(job, "an abandoned last upload")
    service.kill()
    job.operator.restart_processes(groups)
    _require_steps(job, "a shutdown whose last upload has failed")
    store.is_down = store.is_read_only = False


def _check_sealed_resume(job: Job, groups: list[int]) -> None:
    """A stopped job loses any of its disks, and continues from its last step."""
    random = job.world.random
    _stop_job(job, groups)
    require(job.store.index and job.store.index.is_sealed, "P7", "an orderly stop is not sealed")
    erased = random.choice((groups, groups, random.sample(groups, random.randint(0, len(groups)))))
    job.world.log_event("RESCHEDULE", erased)
    originals = _erase_groups(job, erased)
    if random.random() < 0.7:
        for service in job.iter_services():
            service.kill()
        for log in job.service_disks if random.random() < 0.7 else ():
            log.clear()
    job.invariants.permit_forced_recovery()  # The job may take the size of the service's options.
    _disturb_store(job)
    job.operator.restart_processes(list(range(len(job.members))))
    _require_steps(job, f"a stop and the loss of groups {erased}")
    if erased == groups:
        _return_originals(job, originals, groups)


def _check_unsealed_loss(job: Job, groups: list[int]) -> None:
    """A killed job that loses every disk stalls, and a force continues it from its upload."""
    job.world.log_event("LOSE ALL", groups)
    _erase_groups(job, list(range(len(job.members))))
    if job.world.random.random() < 0.7:
        for service, log in zip(job.services, job.service_disks, strict=True):
            log.clear()
            if service:
                service.kill(is_silent=True)
    job.world.run_until(job.world.now + 1)
    count, epoch = job.invariants.commit_count, job.invariants.last_epoch
    job.operator.restart_processes(list(range(len(job.members))))
    job.world.run_until(job.world.now + COLD_START_SECONDS + OBSERVATION_SECONDS)
    is_stalled = (count, epoch) == (job.invariants.commit_count, job.invariants.last_epoch)
    require(is_stalled, "P7", "an unsealed job continues without its disks")
    assert job.store.index is not None
    upload = job.store.index.uploads[-1]
    job.invariants.permit_history_loss()
    job.operator.force_recovery(job.get_active_service())
    is_resumed = _run_until(job, lambda: job.invariants.commit_count > count, PROGRESS_SECONDS)
    is_kept = job.invariants.saved.get(upload.step) == upload.commit.value
    require(is_resumed and is_kept, "P5", f"a force does not continue from step {upload.step}")


def _prepare_job(job: Job) -> list[int]:
    groups = list(range(job.size.group_count))
    job.bad_batches.clear()  # An older upload repeats them, and no launcher ends their hangs here.
    save_steps(job, groups)
    has_witness = _run_until(job, lambda: _has_current_witness(job), PROGRESS_SECONDS)
    require(has_witness, "P7", "a healthy job has no witness or no upload")
    save_steps(job, groups)
    return groups


def check_store(job: Job) -> None:
    groups = _prepare_job(job)
    checks = [_check_sealed_resume, _check_sealed_resume, _check_unsealed_loss]
    checks += [_check_witnessed_replacement] * 2 * (len(groups) > 1)
    job.world.random.choice(checks)(job, groups)


def check_last_upload(job: Job) -> None:
    groups = _prepare_job(job)
    checks = [_check_stop_in_outage, _check_stop_in_rollback, _check_service_shutdown]
    job.world.random.choice(checks)(job, groups)
