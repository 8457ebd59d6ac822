"""Each invariant of the simulator fails on one wrong event that follows a correct run."""

from functools import partial

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from simulator.test_disk_losses import start_job

from epochfence.protocol.records import Acknowledgement, Fork, Snapshot, Term, TransferRecord
from epochfence.protocol.service_messages import Refusal, Resize, RollBackJob
from epochfence.quorum.epochs.removal import require_epoch_change
from epochfence.testing.simulator import data_model
from epochfence.testing.simulator.invariants import InvariantError
from epochfence.testing.simulator.runner import check_liveness

GROUPS = [0, 1, 2]
BATCHES = {0: (6,), 1: (7,), 2: (8,)}
WRONG = ("wrong",)


def create_job(script=""):
    """Return a job of three groups that has saved step 2 in epoch 1, and has then run `script`."""
    runner = ScenarioRunner(seed=0)
    setup = "job group_count=3 min_replicas=2\nstart A,0,1,2\nwait A saved_step=2 epoch=1\n"
    runner.run_script(setup + script)
    return runner.job


def commit_step(job, step=3, groups=GROUPS, batches=BATCHES, **value_fields):
    """With the defaults, report a correct next step to the invariants."""
    invariants, base = job.invariants, job.invariants.saved[2]
    (state,), (previous,) = base.checksums, base.update_checksums
    gradients = [data_model.compute_gradient(state, index) for (index,) in batches.values()]
    update = data_model.compute_update(step, state, previous, gradients)
    checksums = (data_model.apply_update(state, update),)
    value = replace(base, step=step, checksums=checksums, update_checksums=(update,))
    value = replace(value, **value_fields)
    invariants.record_inputs(1, step, batches, batches)
    for group in groups:
        (disk,) = job.disks[group]
        acknowledgement = Acknowledgement(value, 1, 0, *batches[group])
        disk.progress = replace(disk.progress, acknowledgement=acknowledgement)
        disk.chunks[update] = 0 if disk.is_full else data_model.ALL_CHUNKS
        invariants.check_acknowledgement(group, acknowledgement)
    invariants.check_record(replace(job.disks[0][0].progress.commit, value=value), [])


def commit_without_a_stripe(job):
    job.disks[2][0].is_full = True
    commit_step(job)


def commit_without_the_checkpoint(job):
    for (disk,) in job.disks[1:]:
        del disk.chunks[job.invariants.saved[0].checksums[0]]
    commit_step(job)


def skip_batches(job):
    commit_step(job, batches=BATCHES | {2: (100,)})
    job.invariants.check_no_batch_is_skipped(window=15)


def finish_without_a_batch(job):
    commit_step(job, batches=BATCHES | {2: (9,)})
    job.invariants.check_pending_batches()


def repeat_commit_without_acknowledgements(job):
    start_epoch(job, number=2)
    job.invariants.check_record(replace(job.disks[0][0].progress.commit, epoch=2), [])


def start_epoch(job, log=(), /, **fields):
    job.invariants.check_record(replace(job.invariants.last_epoch, **fields), list(log))


def abandon_saved_steps(job):
    job.invariants.permit_forced_recovery()
    start_epoch(job, number=2, adopted=None)


def change_job(job, **fields):
    epoch = job.invariants.last_epoch
    base_commit = job.disks[0][0].progress.commit
    start_epoch(job, [epoch], number=2, job=replace(epoch.job, **fields), base_commit=base_commit)


def start_fork(job, step, skipped_batches):
    job_id = job.invariants.last_epoch.job.job_id
    job.invariants.requested_commands.add(RollBackJob(job_id, step, skipped_batches))
    change_job(job, fork=Fork(2, step, 0, 2, skipped_batches))


def use_skipped_batch(job):
    job.invariants.branch.skipped_batches.add(6)
    commit_step(job)


def send_unsynced_acknowledgement(job):
    job.invariants.check_acknowledgement(0, Acknowledgement(job.invariants.saved[2], 1, 1, 0))


OPEN_TRANSFER = TransferRecord("transfer", 1, 2, Snapshot(0, WRONG), (0,))
VIOLATIONS = {
    "P1: step 2 is saved with two values": lambda job: commit_step(
        job, step=2, batches={0: (3,), 1: (4,), 2: (5,)}
    ),
    "P1: step 4 follows 2": lambda job: commit_step(job, step=4),
    "P1: group 2 did not send": lambda job: commit_step(job, groups=[0, 1]),
    "P1: step 3 has a wrong update": lambda job: commit_step(job, update_checksums=WRONG),
    "P1: step 3 has a wrong state": lambda job: commit_step(job, checksums=WRONG),
    "P3: epoch 1 is reused": lambda job: start_epoch(job, groups=(0, 1)),
    "P4: epoch 2 with an open transfer": lambda job: start_epoch(job, [OPEN_TRANSFER], number=2),
    "P5: (0,) is too small": lambda job: start_epoch(job, number=2, groups=(0,)),
    "P7: group 0 sent": send_unsynced_acknowledgement,
    "P7: step 3 has the copy counts [3, 3, 3, 2]": commit_without_a_stripe,
    "P7: step 3 has the copy counts [1, 3, 3, 3]": commit_without_the_checkpoint,
    "P6: group 2 got Refusal": lambda job: job.operator.check_sent_refusal(
        Refusal("group=2 is outside 0..1")
    ),
    "P7: saved step 0 is abandoned": abandon_saved_steps,
    "P8: batch 0 is repeated": lambda job: commit_step(job, batches=BATCHES | {0: (0,)}),
    "P1: group 0 did not send": repeat_commit_without_acknowledgements,
    "P8: the pending batches are [], not [8]": finish_without_a_batch,
    "P8: the batches [8, 9,": skip_batches,
    "P5: (0, 3) has a surplus group": lambda job: start_epoch(job, number=2, groups=(0, 3)),
    "P6: nobody has requested": lambda job: change_job(job, min_replicas=1),
    "P1: Fork(epoch=2, step=0": lambda job: start_fork(job, 0, (0, 0)),
    "P8: Fork(epoch=2, step=1": lambda job: start_fork(job, 1, (4, 6)),
    "P8: batch 6 is used, but a rollback skips it": use_skipped_batch,
    "P7: Resize(group_count=4": lambda job: job.invariants.check_confirmation(Resize(4, 2)),
}
MEMBER_VIOLATIONS = {
    "P1: step 3 has contributors": lambda i: i.record_inputs(1, 3, BATCHES, [0, 1]),
    "P1: g0 was told of unsaved": lambda i: i.check_announced_commit(
        "g0", 1, replace(i.saved[2], step=3), BATCHES
    ),
    "P1: g0 finishes without step 2": lambda i: i.check_final_state("g0", 0, 2, *WRONG),
    "P2: g0 reduces step 3": lambda i: i.check_contribution("g0", 1, 0, 3, *i.saved[1].checksums),
    "P2: g0 replays intact steps": lambda i: i.check_replay_mismatch("g0", i.saved[2].checksums),
    "P3: g0 enters the old epoch 1": lambda i: i.check_epoch_entry("g0", 1, 1),
    "P3: g0 returns to the old Term": lambda i: i.check_term("g0", Term(1), Term(2)),
    "P3: group 0 repeats": lambda i: i.check_participation(0, GROUPS),
    "P4: the transfers ['transfer'] end": lambda i: i.check_abort(("transfer",)),
    "P5: step 3 has 1 gradients": lambda i: i.record_inputs(1, 3, {0: (6,)}, [0]),
    "P6: g0 got Refusal": lambda i: i.check_refusal("g0", Refusal("")),
    "P7: g0 cannot pin": lambda i: i.check_snapshot("g0", 0, i.saved[2].snapshot, *WRONG),
    "P8: step 2 of epoch 1 has two assignments": lambda i: i.record_inputs(1, 2, BATCHES, GROUPS),
    "P8: g0 was told {0: (6,)": lambda i: i.check_announced_commit("g0", 1, i.saved[2], BATCHES),
}


def test_correct_step_violates_no_invariant():
    commit_step(job := create_job())
    job.invariants.check_no_batch_is_skipped(window=0)
    assert job.invariants.saved_step == 3


@pytest.mark.parametrize("expected_error", [*VIOLATIONS, *MEMBER_VIOLATIONS])
def test_violation_is_detected(expected_error):
    job = create_job()
    with pytest.raises(InvariantError) as raised:
        if expected_error in VIOLATIONS:
            VIOLATIONS[expected_error](job)
        else:
            MEMBER_VIOLATIONS[expected_error](job.invariants)
    assert str(raised.value).startswith(expected_error)


@pytest.mark.parametrize(
    ("script", "expected_error"),
    [
        ("pause A", "P5: no 2 saved steps"),
        ("pause 2\nsave-steps A 0,1", "P5: no epoch of all groups"),
        # The operator forces no recovery while the groups that it waits for still exist.
        ("pause 1,2\nkill A\nstart A", "P5: no 2 saved steps .* waiting for groups 1, 2"),
    ],
)
def test_missing_progress_is_detected(script, expected_error):
    job = create_job(script)
    job.compute_seconds = 2.0
    with pytest.raises(InvariantError, match=expected_error):
        check_liveness(job, GROUPS)
    assert job.operator.forced_recovery_count == 0


@pytest.mark.parametrize("old_count", [1, 2])
def test_operator_excuses_a_stall_of_four_of_five_groups_only_with_two_old_disks(old_count):
    runner = start_job(5, 3)
    job = runner.job
    runner.run_script("power-off 0,1,2,3,4")
    for group in range(old_count):
        job.replace_disk(group, 0, job.disks[group][0])
    runner.run_script("start 0,1,2,3")
    assert job.operator._is_proof_destroyed(job.services[0]) == (old_count == 2)


@pytest.mark.parametrize("is_exclusive", [False, True])
def test_operator_excuses_no_stall_of_an_exclusive_service_with_most_disks_lost(is_exclusive):
    runner = start_job(3, 3)
    job = runner.job
    job.has_exclusive_service = is_exclusive
    for group in (0, 1):
        job.power_off_group(group)
        job.erase_disks(group)
    runner.run_script("start 0,1")
    assert job.operator._is_proof_destroyed(job.services[0]) != is_exclusive


@pytest.mark.parametrize("term", [Term(0), Term(9)])
def test_refusal_by_another_term_is_a_violation_once_that_term_saves_a_step(term):
    operator, refusal = create_job().operator, Refusal("group=2 is outside 0..1")
    operator.check_sent_refusal(replace(refusal, saved_progress=(term, 2)))
    with pytest.raises(InvariantError, match="P6: group 2 got Refusal"):
        operator.check_sent_refusal(replace(refusal, saved_progress=(term, 3)))


def test_undone_resize_is_detected():
    job = create_job("resize A 3 3\nwait-result 'is complete'")
    first = job.invariants.epochs[1]
    with pytest.raises(InvariantError, match="P7: epoch 3 undoes the epochs"):
        job.invariants.check_record(replace(first, number=3), [first])


def test_endless_epoch_changes_are_detected():
    job = create_job()
    change_epoch = partial(require_epoch_change, job.services[0].machine.state, "no fault")
    for index in range(100):
        job.world.schedule_action(0.5 * index, change_epoch)
    with pytest.raises(InvariantError, match="P6: epochs keep changing"):
        check_liveness(job, GROUPS)


def test_drain_that_aborts_an_attempt_is_detected():
    job = create_job()
    drain_group = job.operator.drain_group

    def drain_and_corrupt_updates(group, force):
        drain_group(group, force=force)
        for member in job.iter_members():
            member.has_corrupt_update = True

    job.operator.drain_group = drain_and_corrupt_updates
    with pytest.raises(InvariantError, match="P6: a drain aborts an attempt"):
        check_liveness(job, GROUPS)
