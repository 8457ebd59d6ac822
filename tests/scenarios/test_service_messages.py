"""Failure detection, admission, transfers and recovery, in message orders that few seeds reach."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import (
    ADDRESS,
    CHECKPOINT,
    COMMIT,
    EMPTY_REPORT,
    NEXT_VALUE,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
    create_value,
    recover_job,
)

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import (
    Acknowledgement,
    AdoptedStep,
    HardState,
    HealProgress,
    Schedule,
    StepValue,
    Term,
    TransferRecord,
)

INITIAL_POSITION = messages.Position(0, CHECKPOINT.checksums, True)
STEP_ZERO = StepValue(0, ("step zero",), ("",))


def start_learner(job, group, position=INITIAL_POSITION):
    """Connect a group that its launcher has restarted, and return its transfer."""
    job.positions[group] = position
    job.connect_group(group, create_report(job.log[0], has_current_disk=True))
    job.wait_until(lambda: job.get_messages(messages.OpenTransfer, group))
    return job.get_messages(messages.OpenTransfer, group)[-1].transfer


def test_busy_group_without_a_session_does_not_block_an_epoch_change():
    """Group 0 holds the GIL, so only its watchdog sends messages."""
    job = recover_job()
    job.disconnect_group(0)
    job.kill_groups(1)
    keep_alive = messages.KeepAlive(0, 0, 0)
    epoch = job.wait_for_epoch(lambda: job.send_message(OTHER_CONNECTION, keep_alive))
    assert epoch.groups == (2, 3)


def test_unreachable_groups_are_not_readmitted_by_the_epoch_that_removes_them():
    job = recover_job()
    job.heartbeat_fields[2] = job.heartbeat_fields[3] = {"unreachable": (0, 1)}
    assert job.wait_for_epoch().groups == (0, 1)


def test_link_timeout_grows_until_a_congested_step_is_saved():
    """In every epoch, one connection delivers nothing for 2.5 times `link_timeout`."""
    job = recover_job(link_timeout=2.0)
    start_times = {}

    def congest_connection():
        first, second = job.epoch.groups[:2]
        job.heartbeat_fields.clear()
        job.heartbeat_fields[first] = {"unreachable": (second,)}
        if job.now - start_times.setdefault(job.epoch.number, job.now) > 5.0:
            job.acknowledge_step()

    job.wait_until(lambda: job.commit != COMMIT, congest_connection)
    assert job.commit.value == NEXT_VALUE and job.commit.epoch > 1


def test_silent_group_is_removed_although_it_has_acknowledged():
    """The other groups still need its part of the all-reduce."""
    job = recover_job()
    job.acknowledge_step(3)
    job.responsive.remove(3)
    assert job.wait_for_epoch().groups == (0, 1, 2)


def test_peer_of_a_group_that_receives_nothing_is_not_removed():
    """The timeout of their link expires shortly before group 0 counts as silent."""
    job = recover_job(link_timeout=2.0)
    job.run_for(3)
    job.heartbeat_fields[0]["unreachable"] = (1,)
    job.run_for(1.25)
    job.heartbeat_fields[0]["is_service_silent"] = True
    assert job.wait_for_epoch().groups == (1, 2, 3)


def test_hung_group_is_removed_from_an_adopted_step():
    """The step's contributors 2 and 3 are lost, so they cannot count as waiting."""
    job = recover_job()
    job.acknowledge_step(1)
    job.kill_groups(2, 3)
    assert job.wait_for_epoch().adopted.value == NEXT_VALUE
    job.acknowledge_step(1)
    job.heartbeat_fields[0] = {"waiting_step": None}
    job.wait_until(lambda: job.get_messages(messages.Exclude, 0))
    assert job.get_messages(messages.Exclude, 0)[0].is_hung


def test_ready_learner_is_admitted_although_another_one_dies_during_the_hold():
    job = recover_job()
    job.kill_groups(2, 3)
    job.wait_for_epoch()
    for group in (2, 3):
        job.heartbeat_fields[group] = {"heal_progress": HealProgress(10)}
        start_learner(job, group, messages.Position(10, COMMIT.value.checksums, True))
    job.run_tick()
    job.acknowledge_step()
    assert job.get_messages(messages.Directive)[-1].is_held
    job.kill_groups(3)
    job.send_message(2, messages.Position(11, NEXT_VALUE.checksums, True))
    assert job.wait_for_epoch().groups == (0, 1, 2)


def test_position_of_a_drained_incarnation_is_discarded():
    """The drain takes effect after the group's session has ended."""
    job = recover_job(group_count=2)
    job.send_message(1, messages.Leave(can_step=True))
    job.acknowledge_step()
    job.disconnect_group(1)
    job.wait_until(lambda: job.get_status().group_details[1].detail == "was drained")
    job.kill_groups(1)
    job.positions[1] = None
    job.connect_group(1, create_report(job.epoch))
    job.run_for(10)
    assert not job.get_messages(messages.Propose)
    job.send_message(1, messages.Position(11, NEXT_VALUE.checksums, True))
    assert job.wait_for_epoch().groups == (0, 1)


def test_stalled_job_offers_the_checkpoint_after_a_copy_of_the_saved_step_fails():
    """The saved copies of the last members may be corrupt."""
    job = recover_job(min_replicas=4)
    job.kill_groups(3)
    transfer = start_learner(job, 3)
    assert transfer.snapshot == COMMIT.value.snapshot
    job.clear_messages()
    job.send_message(3, messages.TransferFailed(transfer.transfer_id, "corrupt chunks"))
    job.wait_until(lambda: job.get_messages(messages.OpenTransfer))
    assert job.get_messages(messages.OpenTransfer)[0].transfer.snapshot == CHECKPOINT


def test_learner_gets_no_snapshot_beyond_its_target():
    """An earlier term saved step 11 and opened a transfer on it, and its disk is lost."""
    epoch = create_epoch()
    job = ScriptedJob(log=[epoch, COMMIT])
    for group in (0, 1, 2):
        job.connect_group(group, create_report(epoch, attempt=0))
    transfer = TransferRecord("1-0001-1", epoch.number, 3, NEXT_VALUE.snapshot, (0,))
    job.positions[3] = INITIAL_POSITION
    job.connect_group(3, create_report(epoch, transfer=transfer))
    job.run_for(1)
    openings = job.get_messages(messages.OpenTransfer)
    assert openings
    assert all(opening.transfer.snapshot.step <= opening.target.step for opening in openings)


def test_updates_are_retained_for_a_learner_that_is_25_checkpoints_behind():
    job = recover_job(checkpoint_interval=8)
    job.kill_groups(3)
    job.wait_for_epoch()
    snapshot = start_learner(job, 3).snapshot
    for step in range(11, 211):
        job.acknowledge_step(value=create_value(step))
        job.run_tick()
        write = job.get_messages(messages.WriteCheckpoint)[-1]
        for group in write.holders:
            job.send_message(group, messages.CheckpointWritten(write.checkpoint_id))
    retention = job.get_messages(messages.Retain)[-1]
    assert max(retention.checkpoint_steps) > 200
    assert snapshot.step in retention.checkpoint_steps and retention.log_floor <= snapshot.step


def test_commit_replaces_the_ping_only_of_members_that_know_the_stall_reason():
    job = recover_job()

    def get_ping_receivers(*, saves_steps):
        """Run for one ping interval."""
        counts = [len(job.get_messages(messages.Ping, group)) for group in range(4)]
        for _ in range(11):
            if saves_steps:
                job.acknowledge_step(value=create_value(job.next_step))
            job.run_tick()
        return [g for g in range(4) if len(job.get_messages(messages.Ping, g)) > counts[g]]

    assert get_ping_receivers(saves_steps=True) == [0, 1, 2, 3]
    assert get_ping_receivers(saves_steps=True) == []
    job.run_for(0.25)
    assert get_ping_receivers(saves_steps=False) == [0, 1, 2, 3]
    job.disconnect_group(3)
    job.connect_group(3, create_report(job.epoch, job.commit, attempt=0))
    assert 3 in get_ping_receivers(saves_steps=True)


def test_attempt_of_a_late_report_is_adopted():
    """A higher attempt would tell the next recovery that the reported one saved nothing."""
    job, epoch = ScriptedJob(group_count=3), create_epoch(group_count=3)
    for group in (0, 1):
        job.connect_group(group, create_report(epoch, attempt=0))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    job.clear_messages()
    job.connect_group(2, create_report(epoch, attempt=1))
    assert [directive.attempt for directive in job.get_messages(messages.Directive)] == [1, 1, 1]


def recover_step_zero(acknowledging_groups):
    """The other groups of epoch 1 have empty disks and another initial state."""
    job = ScriptedJob()
    epoch = replace(create_epoch(), schedule=Schedule(), adopted=AdoptedStep(STEP_ZERO))
    report = create_report(epoch, None, Acknowledgement(STEP_ZERO, 1, 0, None))
    for group in epoch.groups:
        job.positions[group] = INITIAL_POSITION
        job.connect_group(group, report if group in acknowledging_groups else EMPTY_REPORT)
    job.wait_until(lambda: job.get_messages(messages.Exclude))
    return job


def test_step_zero_is_chosen_again_if_three_groups_lack_its_acknowledgement():
    job = recover_step_zero(acknowledging_groups={0})
    assert job.wait_for_epoch().adopted.value.checksums == INITIAL_POSITION.checksums


@pytest.mark.parametrize("is_abandoned", [True, False])
def test_acknowledgements_of_an_abandoned_step_zero_support_no_claim(is_abandoned):
    """Only group 0 has acknowledged in epoch 2. The disks are copies, so no single one refutes."""
    job = ScriptedJob()
    epoch = replace(create_epoch(), number=2, schedule=Schedule(), adopted=AdoptedStep(STEP_ZERO))
    earlier_value = StepValue(0, ("abandoned",), ("",)) if is_abandoned else STEP_ZERO
    acknowledgements = [Acknowledgement(STEP_ZERO, 2, 0, None)]
    acknowledgements += [Acknowledgement(earlier_value, 1, 0, None)] * 3
    for group, acknowledgement in enumerate(acknowledgements):
        job.positions[group] = INITIAL_POSITION
        job.connect_group(group, create_report(epoch, None, acknowledgement, has_copied_disk=True))
    job.run_for(10)
    chosen = [message.proposal.adopted.value for message in job.get_messages(messages.Propose)]
    expected = {INITIAL_POSITION.checksums} if is_abandoned else set()
    assert {value.checksums for value in chosen} == expected
    assert bool(job.get_messages(messages.OpenTransfer)) != is_abandoned


def test_step_zero_that_may_be_saved_is_kept_after_a_failed_transfer():
    """The learner may only have been unable to reach the holders."""
    job = recover_step_zero(acknowledging_groups={0, 1})
    job.wait_until(lambda: job.get_messages(messages.OpenTransfer, 3))
    transfer = job.get_messages(messages.OpenTransfer, 3)[-1].transfer
    job.clear_messages()
    job.send_message(3, messages.TransferFailed(transfer.transfer_id, "no source has the chunks"))
    job.run_for(50)
    assert {opening.target for opening in job.get_messages(messages.OpenTransfer)} == {STEP_ZERO}
    assert not job.get_messages(messages.Propose)


def start_new_job(position, proposals=()):
    job = ScriptedJob(group_count=3)
    membership = HardState(Term(1, 1), proposals=proposals)
    for group in range(3):
        job.positions[group] = position
        job.connect_group(group, replace(EMPTY_REPORT, membership=membership))
    job.wait_until(lambda: job.get_messages(messages.Exclude))
    job.clear_messages()
    return job


def test_service_without_an_epoch_is_fenced_by_a_higher_term_of_another_job_id():
    job = start_new_job(position=None)
    hello = messages.Hello(0, 0, 1, 0, ADDRESS, "other job", Term(5, 1), is_probe=True)
    job.send_message(OTHER_CONNECTION, hello)
    assert "fenced by a live service with term 5" in job.exit_reason


def test_job_id_of_a_first_proposal_is_adopted():
    """The proposal may be a started epoch in the log of a service that returns."""
    job = start_new_job(INITIAL_POSITION, proposals=(create_epoch(group_count=3),))
    job.wait_until(lambda: job.get_status().epoch)
    assert job.epoch.job.job_id == "job"


def test_groups_restore_their_initial_states_if_all_are_mixed():
    job = start_new_job(messages.Position(0, ("mixed",), True, is_mixed=True))
    job.wait_until(lambda: job.get_messages(messages.Exclude))
    assert job.get_receivers(messages.Exclude) == {0, 1, 2}
    assert all(request.restores_initial_state for request in job.get_messages(messages.Exclude))
    assert not job.get_messages(messages.Propose | messages.OpenTransfer)
    job.positions = dict.fromkeys(range(3), INITIAL_POSITION)
    job.wait_until(lambda: job.get_status().epoch)
    assert job.epoch.adopted.value.checksums == INITIAL_POSITION.checksums


def test_unsaved_initial_state_that_only_a_silent_member_holds_is_replaced():
    job = start_new_job(messages.Position(0, STEP_ZERO.checksums, True))
    job.wait_until(lambda: job.get_status().epoch)
    job.responsive.remove(0)
    job.kill_groups(1, 2)
    for group in (1, 2):
        job.positions[group] = INITIAL_POSITION
        job.connect_group(group, EMPTY_REPORT)
    job.run_for(10)  # Their predecessors may have saved steps with another service.
    assert "for group 0, or for `epochfence recover --force`" in job.get_status().stall_reason
    job.send_message(OTHER_CONNECTION, messages.Recover(force=True))
    epoch = job.wait_for_epoch()
    assert (epoch.groups, epoch.adopted.value.checksums) == ((1, 2), INITIAL_POSITION.checksums)


def test_checkpoint_is_recorded_only_if_every_holder_has_written_it():
    job = recover_job()
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    write = job.get_messages(messages.WriteCheckpoint)[-1]
    for group in (0, 1, 2):
        job.send_message(group, messages.CheckpointWritten(write.checkpoint_id))
    job.disconnect_group(3)
    job.connect_group(3, create_report(job.epoch, attempt=0))
    job.run_for(10)
    job.acknowledge_step()
    assert (job.commit.value, job.commit.checkpoint) == (NEXT_VALUE, CHECKPOINT)
    assert all(r.log_floor <= CHECKPOINT.step for r in job.get_messages(messages.Retain))
    assert job.get_receivers(messages.Retain) == {0, 1, 2, 3}


def test_job_that_silent_members_stall_offers_the_saved_step_from_memory():
    """The silent groups may have every copy of some chunks of the checkpoint."""
    epoch = create_epoch(group_count=5, min_replicas=3)
    epoch = replace(epoch, groups=(0, 1, 2, 3), holders=(0, 1, 2, 3))
    job = ScriptedJob(5, 3, [epoch, COMMIT])
    for group in (0, 1):
        job.connect_group(group, create_report(epoch, attempt=0))
    transfer = start_learner(job, 4)
    job.run_for(5)
    job.clear_messages()
    job.send_message(4, messages.TransferFailed(transfer.transfer_id, "data is missing"))
    job.wait_until(lambda: job.get_messages(messages.OpenTransfer))
    snapshots = {transfer.snapshot, job.get_messages(messages.OpenTransfer)[0].transfer.snapshot}
    assert snapshots == {CHECKPOINT, COMMIT.value.snapshot}


def test_epoch_number_that_only_a_rank_remembers_is_not_reused():
    """A forced recovery has abandoned that epoch, and the rank's leader has lost its disk."""
    job = recover_job()
    job.kill_groups(3)
    job.connect_group(3, replace(EMPTY_REPORT, rank_epoch_number=5))
    assert job.wait_for_epoch().number == 6


def test_operator_can_drop_a_step_zero_whose_data_is_lost():
    job = recover_step_zero(acknowledging_groups={0, 1})
    job.heartbeat_fields[3] = {"heal_progress": HealProgress(missing="chunk 0")}
    job.run_for(5)
    job.send_message(OTHER_CONNECTION, messages.Recover(force=True))
    (result,) = job.get_messages(messages.CommandResult)
    assert result.is_successful and "abandons step 0" in result.risk
    assert job.wait_for_epoch().adopted.value.checksums == INITIAL_POSITION.checksums


def test_drain_of_an_absent_added_group_names_its_absence():
    job = recover_job(3, 2)
    job.send_message(OTHER_CONNECTION, messages.Resize(6, 4, is_service_command_updated=True))
    assert job.get_status().group_limit == 6
    for group, text in ((4, "group 4 is not connected"), (6, "group 6 is outside 0..5")):
        job.send_message(OTHER_CONNECTION + 1, messages.Drain(group))
        assert job.get_messages(messages.CommandResult)[-1].text == text
