"""The service's decisions on acknowledgements: commit, adoption, minorities and ties."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import (
    COMMIT,
    NEXT_VALUE,
    ScriptedJob,
    create_epoch,
    create_report,
    create_value,
    recover_job,
)

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import Acknowledgement, AdoptedStep, Claim, HealProgress
from epochfence.protocol.schedule import get_batch_indexes

WRONG_STATE = create_value(11, state="wrong state")
OTHER_UPDATE = create_value(11, update="other update")


def get_batches(job, step=11):
    return get_batch_indexes(job.epoch.schedule, step)


def recover_acknowledged_step(previous_groups, group_count=2, old_disk_groups=()):
    """All groups restart after `previous_groups`, the whole epoch, have acknowledged step 11."""
    epoch = replace(create_epoch(group_count, 1), groups=previous_groups)
    job = ScriptedJob(group_count, 1, [epoch, COMMIT])
    for group in range(group_count):
        acknowledgement = Acknowledgement(NEXT_VALUE, 1, 0, 0) if group in epoch.groups else None
        if group in old_disk_groups:
            acknowledgement = Acknowledgement(create_value(9), 1, 0, 0)
        job.connect_group(group, create_report(epoch, COMMIT, acknowledgement))
    assert job.wait_for_epoch().adopted.claims
    return job


def test_step_is_not_saved_by_a_majority_beside_another_result():
    """No exclusion reaches a disconnected group, so nothing revokes its acknowledgement."""
    job = recover_job()
    job.acknowledge_step(3, value=WRONG_STATE)
    job.disconnect_group(3)
    job.acknowledge_step(0, 1, 2)
    assert job.commit == COMMIT


def test_step_is_saved_only_with_the_last_acknowledgement():
    job = recover_job()
    job.acknowledge_step(0, 1, 2)
    job.run_for(5)
    assert job.commit == COMMIT
    job.acknowledge_step(3)
    assert job.commit.value == NEXT_VALUE


@pytest.mark.parametrize("fields", [{"attempt": 0}, {"epoch": 0}, {"value": COMMIT.value}])
def test_stale_acknowledgement_changes_nothing(fields):
    job = recover_job()
    job.send_message(0, messages.ReduceFailed(1, 11, 0, (1,), "reset"))
    job.wait_until(lambda: job.create_acknowledgement(3).attempt == 1)
    job.acknowledge_step(0, 1, 2)
    job.send_message(3, messages.Acknowledge(replace(job.create_acknowledgement(3), **fields)))
    job.run_for(1)
    assert job.commit == COMMIT and job.get_status().counters["stale_messages"] == 1
    job.acknowledge_step(3)
    assert (job.commit.value, job.commit.epoch, job.commit.attempt) == (NEXT_VALUE, 1, 1)


def test_adopted_update_keeps_the_batch_of_a_dead_group():
    job = recover_job()
    batches = get_batches(job)
    job.acknowledge_step(0)
    job.kill_groups(3)
    adopted = job.wait_for_epoch().adopted
    assert (adopted.value, adopted.claims, get_batches(job)) == (NEXT_VALUE, (), batches)
    assert all(batches[3] not in get_batches(job, step).values() for step in range(12, 30))


def test_update_that_only_a_dead_group_holds_is_not_adopted():
    job = recover_job()
    batch_index = get_batches(job)[3]
    job.acknowledge_step(3)
    job.kill_groups(3)
    assert job.wait_for_epoch().adopted is None
    assert sum(batch_index in get_batches(job, step).values() for step in range(11, 30)) == 1


def test_adopted_update_is_dropped_only_once_its_fetch_makes_no_progress():
    job = recover_job(progress_timeout=1000)
    job.acknowledge_step(0)
    job.kill_groups(3)
    epoch = job.wait_for_epoch()
    for byte_count in range(1, 20):
        job.heartbeat_fields[1] = {"heal_progress": HealProgress(verified_bytes=byte_count)}
        job.run_for(3)
    assert job.epoch == epoch and epoch.adopted
    assert job.wait_for_epoch().adopted is None


def test_minority_is_removed_and_readmitted_to_save_the_update_of_the_majority():
    job = recover_job(group_count=3, min_replicas=3)
    job.acknowledge_step(0, value=WRONG_STATE)
    job.acknowledge_step(1, 2)
    assert job.commit == COMMIT and job.get_receivers(messages.Exclude) == {0}
    assert job.wait_for_epoch().adopted.value == NEXT_VALUE
    job.acknowledge_step(1, 2)
    assert job.commit == COMMIT
    job.acknowledge_step(0)
    assert (job.commit.value, job.commit.epoch) == (NEXT_VALUE, 2)


def test_acknowledgements_of_dead_groups_outvote_the_survivor():
    job = recover_job(group_count=3, min_replicas=1)
    job.ignored_types = messages.Directive
    job.acknowledge_step(1, 2)
    job.kill_groups(1, 2)
    job.run_for(1)
    job.acknowledge_step(0, value=WRONG_STATE)
    assert job.get_receivers(messages.Exclude) == {0}
    assert job.wait_for_epoch().adopted is None


def test_only_survivor_is_no_majority_against_a_dead_group():
    job = recover_job(group_count=3, min_replicas=1)
    job.acknowledge_step(1)
    job.kill_groups(1, 2)
    job.acknowledge_step(0, value=WRONG_STATE)
    assert job.get_messages(messages.Directive, 0)[-1].attempt == 1
    assert job.wait_for_epoch().adopted is None


def test_tie_repeats_the_attempt_in_the_same_epoch():
    job = recover_job()
    job.acknowledge_step(0, 1, value=WRONG_STATE)
    job.acknowledge_step(2, 3)
    job.run_for(1)
    assert job.commit == COMMIT and not job.get_messages(messages.Exclude)
    job.acknowledge_step()
    assert (job.commit.value, job.commit.epoch, job.commit.attempt) == (NEXT_VALUE, 1, 1)


def test_mismatch_cancels_a_proposal_that_adopts_the_update():
    job = recover_job(group_count=3, min_replicas=1)
    job.ignored_types = messages.Propose | messages.Directive
    job.acknowledge_step(0, value=WRONG_STATE)
    job.kill_groups(2)
    job.wait_until(lambda: job.get_messages(messages.Propose))
    proposal = job.get_messages(messages.Propose)[0].proposal
    assert proposal.adopted.value == WRONG_STATE
    job.ignored_types = ()
    job.acknowledge_step(1)
    job.send_message(0, messages.ProposalSynced(proposal.number))
    assert job.wait_for_epoch().number > proposal.number and job.epoch.adopted is None


def test_update_that_may_be_saved_stays_adopted_after_a_tie():
    job = recover_acknowledged_step(previous_groups=(0, 1))
    adopted = job.epoch.adopted
    job.acknowledge_step(0, value=WRONG_STATE)
    job.acknowledge_step(1)
    assert job.wait_for_epoch().adopted == adopted


def test_other_update_than_the_adopted_one_is_not_saved():
    """A recovery would look only for acknowledgements of the adopted update."""
    job = recover_job()
    job.acknowledge_step(0)
    job.kill_groups(3)
    job.wait_for_epoch()
    job.acknowledge_step(value=OTHER_UPDATE)
    assert job.commit == COMMIT


@pytest.mark.parametrize(
    ("previous_groups", "old_disk_groups", "groups"),
    [
        ((0, 1), (1,), (0, 1)),
        ((0, 1), (), (0, 1)),
        ((0, 1), (1,), (0,)),
        ((0, 1), (), (0,)),
        ((0,), (), (0, 1)),
        ((0,), (), (0,)),
    ],
)
def test_claimed_state_is_not_replaced(previous_groups, old_disk_groups, groups):
    job = recover_acknowledged_step(previous_groups, old_disk_groups=old_disk_groups)
    if 1 not in groups:
        job.kill_groups(1)
        job.wait_for_epoch()
    job.acknowledge_step(value=WRONG_STATE)
    assert job.commit.value == COMMIT.value
    job.wait_for_epoch()
    job.acknowledge_step()
    assert job.commit.value == NEXT_VALUE


def test_recovery_adopts_the_acknowledgement_of_the_newest_attempt():
    epoch = create_epoch(group_count=3)
    job = ScriptedJob(3, 2, [epoch, COMMIT])
    for group, value in enumerate((OTHER_UPDATE, NEXT_VALUE)):
        acknowledgement = Acknowledgement(value, 1, attempt=group, batch_index=0)
        report = create_report(epoch, COMMIT, acknowledgement, has_current_disk=True)
        job.connect_group(group, report)
    assert job.wait_for_epoch().adopted.value == NEXT_VALUE


@pytest.mark.parametrize(("first_epoch", "is_claim_kept"), [(1, False), (2, True)])
def test_missing_acknowledgement_refutes_a_claim_only_on_a_disk_of_that_epoch(
    first_epoch, is_claim_kept
):
    """A disk that the group has lost since then may have had the acknowledgement."""
    claim = Claim(1, 0, (0, 1), is_first_step=True)
    adopted = AdoptedStep(NEXT_VALUE, (claim,))
    epoch = replace(create_epoch(group_count=2), number=2, base_commit=COMMIT, adopted=adopted)
    job, report = ScriptedJob(2, 2, [epoch]), create_report(epoch)
    for group in epoch.groups:
        membership = replace(report.membership, first_epoch=first_epoch)
        job.connect_group(group, replace(report, membership=membership))
    assert bool(job.wait_for_epoch().adopted.claims) == is_claim_kept


def test_group_that_an_earlier_epoch_admitted_gets_a_batch_once_the_step_needs_it():
    job = recover_job()
    job.kill_groups(0)
    job.connect_group(0, create_report(job.epoch))
    assert job.wait_for_epoch().groups == (0, 1, 2, 3) and set(get_batches(job)) == {1, 2, 3}
    job.kill_groups(1, 2)
    assert job.wait_for_epoch().groups == (0, 3) and set(get_batches(job)) == {0, 3}
    batch_indexes = [index for step in range(11, 30) for index in get_batches(job, step).values()]
    assert sorted(batch_indexes) == list(range(40, 40 + len(batch_indexes)))


def adopt_update_that_group_2_lacks():
    job = recover_job()
    job.acknowledge_step(0, 1)
    job.kill_groups(3)
    job.wait_for_epoch()
    job.acknowledge_step(0, 1)
    return job


def test_member_whose_fetch_makes_progress_is_not_removed_as_hung():
    job = adopt_update_that_group_2_lacks()
    for byte_count in range(1, 20):
        job.heartbeat_fields[2] = {"heal_progress": HealProgress(verified_bytes=byte_count)}
        job.run_for(3)
    job.acknowledge_step(2)
    assert (job.commit.value, job.commit.epoch) == (NEXT_VALUE, 2)


def test_slow_application_of_an_adopted_update_is_no_stalled_fetch():
    """The group reports that it waits while its acknowledgement is being synced."""
    job = adopt_update_that_group_2_lacks()
    job.heartbeat_fields[2] = {"waiting_step": None}
    job.run_for(10)
    job.heartbeat_fields[2] = {}
    job.run_for(0.5)
    job.acknowledge_step(2)
    assert (job.commit.value, job.commit.epoch) == (NEXT_VALUE, 2)
