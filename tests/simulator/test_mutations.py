"""A defect in the service or its records fails the simulator's check that guards against it."""

import pytest
from msgspec.structs import replace
from simulator.test_disk_losses import start_job

from epochfence.protocol.records import AdoptedStep, Claim
from epochfence.protocol.service_messages import CommandResult, Resize
from epochfence.quorum.epochs import operations
from epochfence.testing.simulator import runner as seed_runner
from epochfence.testing.simulator.invariants import InvariantError
from epochfence.testing.simulator.operation_checks import check_undeclared_growth
from epochfence.testing.simulator.supervision import PROGRESS_SECONDS, supervise_until

GROUPS = [0, 1, 2]


def test_drain_that_fails_in_a_service_restart_is_a_violation(monkeypatch):
    runner = start_job(3, 2)
    operator = runner.job.operator
    drain_group = operator.drain_group

    def fail_drain(group, *, force):
        drain_group(group, force=force)
        runner.run_script("sleep 5\nkill A\nstart A")
        operator.drain_results[:] = [CommandResult(False, "defect")]

    monkeypatch.setattr(operator, "drain_group", fail_drain)
    with pytest.raises(InvariantError, match="P5: no drain of group"):
        seed_runner._check_drain(runner.job, GROUPS)


def test_repeated_forces_do_not_extend_the_timeout():
    job = start_job(1, 1).job
    finished_at = job.world.now + PROGRESS_SECONDS + 5

    def is_done():
        job.operator.forced_recovery_count = 3
        return job.world.now > finished_at

    with pytest.raises(InvariantError, match="P5: no goal in 60 s"):
        supervise_until(job, [0], is_done, PROGRESS_SECONDS, "goal")


def test_two_batches_of_one_group_are_below_a_minimum_of_two():
    invariants = start_job(3, 2).job.invariants
    with pytest.raises(InvariantError, match="P5: step 9 has 2 gradients of 1 groups"):
        invariants.record_inputs(1, 9, {0: (30, 31)}, [0])


def adopt_claim(job, groups, checksums):
    """Give the last epoch a claim on the step that the disks have acknowledged last."""
    invariants, synced = job.invariants, job.disks[0][0].progress.acknowledgement
    claim = Claim(synced.epoch, synced.attempt, groups, False, checksums)
    adopted = AdoptedStep(synced.value, (claim,))
    invariants.last_epoch = replace(invariants.last_epoch, adopted=adopted)
    return synced.value


def test_corrupt_claim_requires_a_force_only_without_a_refuting_disk():
    job = start_job(3, 2).job
    job.invariants.flipped_results.add("corrupt")
    adopt_claim(job, (0, 1), ("corrupt",))
    assert job.invariants.has_binding_corrupt_claim([2])
    assert not job.invariants.has_binding_corrupt_claim([0, 2])


@pytest.mark.parametrize(("groups", "is_unprotected"), [((0,), True), ((0, 1), False)])
def test_corrupt_claim_permits_a_loss_only_if_one_group_has_made_it(groups, is_unprotected):
    job = start_job(3, 2).job
    job.invariants.flipped_results.add("corrupt")
    value = adopt_claim(job, groups, ("corrupt",))
    for (disk,) in job.disks:
        disk.progress = replace(disk.progress, acknowledgement=None)
    assert job.invariants._is_unprotected(value.step) == is_unprotected


def test_growth_of_a_service_with_an_outdated_group_count_must_be_refused(monkeypatch):
    check_undeclared_growth(start_job(3, 2).job, GROUPS, Resize(4, 2))
    monkeypatch.setattr(operations, "find_growth_error", lambda *_: None)
    with pytest.raises(InvariantError, match="outdated --groups answers"):
        check_undeclared_growth(start_job(3, 2).job, GROUPS, Resize(4, 2))


def test_service_that_wrongly_reports_a_missing_log_gets_no_force():
    runner = start_job(3, 2)
    runner.run_script("power-off 2")
    job, service = runner.job, runner.job.services[0]
    value = replace(job.invariants.saved[2], step=9, checksums=("absent",))
    claim = Claim(1, 0, (0, 1, 2), False, value.checksums, is_log_missing=True)
    adopted = AdoptedStep(value, (claim,))
    job.invariants.last_epoch = replace(job.invariants.last_epoch, adopted=adopted)
    assert not job.operator._is_update_destroyed(service)
    job.invariants.last_epoch_without_log = 2
    assert job.operator._is_update_destroyed(service)
