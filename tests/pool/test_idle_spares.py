"""A stalled job uses its spares, and keeps the votes that it needs."""

import dataclasses

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from msgspec.structs import replace
from pool.test_assignments import ScriptedPool, create_record

from epochfence.pool.machine import COLD_START_SECONDS, VOTER_RESERVATION_SECONDS
from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.pool import Cordon, MachineRecord
from epochfence.protocol.service_messages import Recover
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.failover.forced_recovery import handle_recover
from epochfence.quorum.pool_view import create_job_view
from epochfence.quorum.replication.transfers import LEASE_SECONDS
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import (
    STEP_SECONDS,
    cut_power,
    start_everything,
    wait_for_groups,
    wait_until,
)
from epochfence.testing.simulator.world import World


def start_job(group_count, min_replicas, spare_count):
    """Return the training job, and its machines in the order of their positions."""
    job = PoolJob(World(0, None), QuorumSettings(group_count, min_replicas), 1, 1)
    for _ in range(group_count + spare_count):
        job.add_machine()
    start_everything(job, 1.0)
    wait_for_groups(job, group_count)
    holders = {machine.record.position: machine for machine in job.machines}
    return job, [holders[position] for position in range(group_count)]


def run_for(job, seconds):
    job.world.run_until(job.world.now + seconds)


def wait_for_steps(job):
    saved_step = job.invariants.saved_step
    wait_until(job, lambda: job.invariants.saved_step > saved_step + 3, STEP_SECONDS, "steps")


def get_state(job):
    return job.get_active_service().machine.state


def test_epoch_of_another_job_does_not_block_a_replacement():
    job, holders = start_job(3, 3, spare_count=1)
    foreign = job.add_machine()
    foreign.record = MachineRecord(foreign.host, "earlier-job", None, {2: (0, 70)})
    job.boot_machine(foreign)
    run_for(job, 2)
    job.power_off_machine(foreign)
    run_for(job, 5)
    job.power_off_machine(holders[0])
    wait_for_steps(job)


def test_cancelled_force_does_not_block_a_replacement():
    job, holders = start_job(3, 2, spare_count=0)
    job.get_active_service().kill(is_silent=True)
    for machine in holders[1:]:
        job.power_off_machine(machine)
    job.start_service(0)
    run_for(job, 40)
    assert handle_recover(get_state(job), Recover(force=True)).is_successful
    run_for(job, 8)
    job.get_active_service().kill(is_silent=True)
    start_everything(job, 1.0)
    wait_for_groups(job, 3)
    assert job.invariants.last_epoch.job.generation == 0
    job.power_off_machine(holders[1])
    wait_for_groups(job, 2)
    job.power_off_machine(holders[2])
    run_for(job, 5)
    job.boot_machine(spare := job.add_machine())
    wait_until(job, lambda: spare.record.position is not None, STEP_SECONDS, "replacement")


@parametrize_trigger("epoch", (0, 1), (1, 1), "the record looks like that of a newer service")
def test_record_of_an_epoch_that_never_started_does_not_block_a_replacement(epoch):
    """Release 0.6.0 wrote such records."""
    job, holders = start_job(3, 3, spare_count=1)
    holders[0].record = replace(holders[0].record, recorded_epochs={0: epoch})
    run_for(job, 2)
    job.power_off_machine(holders[2])
    run_for(job, STEP_SECONDS)
    check_promise(all(m.record.position is not None for m in job.machines))


@pytest.mark.parametrize(("group_count", "lost_count"), [(3, 1), (5, 2)])
def test_spare_does_not_displace_a_vote_that_the_recovery_needs(group_count, lost_count):
    job, holders = start_job(group_count, group_count // 2 + 1, spare_count=lost_count + 1)
    cut_power(job)
    cordoned, lost = holders[0], holders[-lost_count:]
    cordoned.record = replace(cordoned.record, position=None, cordon=Cordon("operator", "a fan"))
    start_everything(job, 1.0, [machine for machine in job.machines if machine not in lost])
    wait_for_steps(job)
    wait_for_groups(job, group_count)


@pytest.mark.parametrize(("min_replicas", "is_reserved"), [(2, True), (3, False)])
def test_position_of_a_voter_is_reserved_only_while_the_others_may_suffice(
    min_replicas, is_reserved
):
    view = JobView(3, min_replicas, "job", (0, 5), is_recovered=True, voter_groups=frozenset([2]))
    pool = ScriptedPool(view)
    voter = replace(create_record("voter", 2), position=None, cordon=Cordon("operator", "a fan"))
    for record in (create_record("m0", 0), create_record("m1", 1), voter, create_record("spare")):
        pool.connect_machine(record)
    pool.run_for(2 * COLD_START_SECONDS)
    assert pool.get_positions()["spare"] == (None if is_reserved else 2)
    pool.run_for(VOTER_RESERVATION_SECONDS)
    assert pool.get_positions()["spare"] == 2


def test_position_of_a_voter_is_not_reserved_beside_running_members():
    members = {group: GroupView(None, is_member=True) for group in (0, 3, 4)}
    view = JobView(5, 4, "job", (0, 5), True, groups=members, member_count=3)
    pool = ScriptedPool(dataclasses.replace(view, voter_groups=frozenset([2])))
    voter = replace(create_record("voter", 2), position=None, cordon=Cordon("operator", "a fan"))
    holders = (create_record(f"m{position}", position) for position in (0, 1, 3, 4))
    for record in (*holders, voter, create_record("spare")):
        pool.connect_machine(record)
    pool.run_for(COLD_START_SECONDS + 5)
    assert pool.get_positions()["spare"] == 2


@parametrize_trigger("is_cordoned", False, True, "no vote is reserved beside a running member")
def test_spare_does_not_displace_a_vote_beside_a_running_member(is_cordoned):
    job, holders = start_job(3, 2, spare_count=2)
    spares = [machine for machine in job.machines if machine not in holders]
    for machine in (*holders[1:], *spares):
        job.power_off_machine(machine)
    run_for(job, 5)
    if is_cordoned:
        cordon = Cordon("operator", "a fan")
        holders[2].record = replace(holders[2].record, position=None, cordon=cordon)
    for machine in (holders[2], *spares):
        job.boot_machine(machine)
    saved_step = job.invariants.saved_step
    run_for(job, STEP_SECONDS)
    check_promise(job.invariants.saved_step > saved_step + 3)


def replace_service_log(job):
    job.get_active_service().kill(is_silent=True)
    job.service_disks[0].clear()
    run_for(job, 3)


@mark_known_issue("two empty disks could drop a step that an old disk seems to lack")
def test_spares_replace_two_machines_that_are_lost_with_the_log():
    job, holders = start_job(5, 5, spare_count=2)
    replace_service_log(job)
    for machine in holders[3:]:
        job.power_off_machine(machine)
    job.start_service(0)
    wait_until(job, lambda: get_state(job) and get_state(job).adopted, STEP_SECONDS, "claim")
    assert all(claim.is_log_missing for claim in get_state(job).adopted.claims)
    saved_step = job.invariants.saved_step
    run_for(job, STEP_SECONDS)
    check_promise(job.invariants.saved_step > saved_step + 3)


def test_claim_without_the_log_is_disputed_even_if_all_disks_acknowledge_it():
    """A disk may later return as an old copy, beside a service that has the proposing log."""
    job, holders = start_job(5, 5, spare_count=0)
    replace_service_log(job)
    job.power_off_machine(holders[4])
    job.start_service(0)
    wait_until(job, lambda: get_state(job) and get_state(job).adopted, STEP_SECONDS, "claim")
    state = get_state(job)
    view = create_job_view(state, None)
    assert view.lacks_disks and view.has_disputed_step
    report = state.recovery.reports[0]
    progress = replace(report.progress, acknowledgement=None)
    state.recovery.reports[0] = replace(report, progress=progress)
    assert create_job_view(state, None).has_disputed_step


@parametrize_trigger("is_disputed", False, True, "two empty disks could drop the disputed step")
def test_spares_replace_two_machines_after_an_interrupted_step(is_disputed):
    view = JobView(5, 5, "job", (0, 5), is_recovered=True, has_disputed_step=is_disputed)
    pool = ScriptedPool(view)
    for position in range(3):
        pool.connect_machine(create_record(f"m{position}", position))
    for name in ("s0", "s1"):
        pool.connect_machine(create_record(name))
    pool.run_for(COLD_START_SECONDS + STEP_SECONDS)
    assert ("recover --force" in pool.get_status("s1").detail) == is_disputed
    check_promise(None not in pool.get_positions().values())


def inject_fault(job, machine, fault):
    """The fault also affects the later processes of `machine`."""
    if fault == "power_loss":
        job.power_off_machine(machine)
    for member in machine.launcher.members:
        member.disk.is_full = fault == "full_disk"
        member.has_non_finite_gradient = fault == "non_finite_gradient"
        member.has_corrupt_update = fault == "wrong_update"
    job.world.schedule_action(0.01, lambda: inject_fault(job, machine, fault))


@pytest.mark.parametrize("fault", ["full_disk", "non_finite_gradient", "wrong_update"])
@parametrize_trigger("is_connected", False, True, "the pool takes a connected group as working")
def test_spare_replaces_a_faulty_machine_of_a_job_at_its_minimum(fault, is_connected):
    job, holders = start_job(3, 3, spare_count=1)
    inject_fault(job, holders[2], fault if is_connected else "power_loss")
    run_for(job, 5)
    saved_step = job.invariants.saved_step
    run_for(job, STEP_SECONDS)
    check_promise(job.invariants.saved_step > saved_step + 3)


def test_heal_stays_idle_between_two_transfers():
    job, _ = start_job(3, 2, spare_count=0)
    state = get_state(job)
    group = state.groups[0]
    remove_member(state, group, "has failed")
    group.heal.idle_since = group.heal.progressed_at = state.now - LEASE_SECONDS
    assert group.heal.transfer is None
    assert create_job_view(state, None).groups[0].is_heal_idle
    group.heal.progressed_at -= LEASE_SECONDS + 1  # It waits for a free source.
    assert not create_job_view(state, None).groups[0].is_heal_idle
