"""The group leader's state machine, observed through its effects."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import (
    ADDRESS,
    CHECKPOINT,
    COMMIT,
    FINAL_STEP,
    NEXT_VALUE,
    create_epoch,
    create_value,
)

from epochfence.group.context import Persist, SendToRanks, SendToService
from epochfence.group.machine import GroupMachine
from epochfence.group.session import LeaderIdentity
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import (
    NO_STEP,
    AdoptedStep,
    CommitRecord,
    HardState,
    ProgressRecord,
    TransferRecord,
)

EPOCH = replace(create_epoch(), base_commit=COMMIT)


class ScriptedLeader:
    """The leader of group 0, after the service's Welcome."""

    def __init__(self, group_size=1, final_step=FINAL_STEP, *, is_disk_paused=False):
        identity = LeaderIdentity(0, group_size, 0, ADDRESS)
        self._machine = GroupMachine(identity, HardState(), ProgressRecord(), 0.0)
        self._session = self._pending_write_count = 0
        self.group_size, self.is_disk_paused = group_size, is_disk_paused
        self.sent = []
        description = ranks.RankDescription(None, "layout", 1, final_step, has_computed=False)
        for rank in range(group_size):
            join = ranks.Join(
                0, rank, group_size, rank, ADDRESS, replace(description, epoch_number=rank)
            )
            self._machine.handle_join(join, 0.0)
        self.open_session()

    def execute_effects(self):
        for effect in self._machine.take_effects():
            match effect:
                case SendToService():
                    self.sent.append(effect.message)
                case SendToRanks() if 0 in effect.ranks:
                    self.sent.append(effect.command)
                case Persist():
                    self._pending_write_count += 1
        if self._pending_write_count and not self.is_disk_paused:
            self._pending_write_count -= 1
            self._machine.handle_persisted(None, 0.0)
            self.execute_effects()

    def get_messages(self, message_type):
        return [message for message in self.sent if isinstance(message, message_type)]

    def open_session(self):
        self._machine.handle_session_closed(self._session, 0.0)
        self._session += 1
        self.receive_message(messages.Welcome(EPOCH.term, None, 1.0))

    def receive_message(self, message):
        self._machine.handle_service_message(self._session, message, 0.0)
        self.execute_effects()

    def receive_reply(self, reply, rank=0):
        self._machine.handle_rank_message(rank, reply, 0.0)
        self.execute_effects()

    def answer_command(self, command_type, reply_type, **fields):
        """Every rank answers the last command of `command_type`."""
        request_id = self.get_messages(command_type)[-1].request_id
        for rank in range(self.group_size):
            self.receive_reply(reply_type(request_id=request_id, **fields), rank)

    def start_heal(self, checksum=COMMIT.value.checksums[0]):
        self.receive_message(messages.Exclude("", COMMIT, saved_step=10))
        self.answer_command(ranks.Rollback, ranks.RankPosition, step=10, checksum=checksum)

    def enter_epoch(self, epoch=EPOCH):
        addresses = dict.fromkeys(epoch.groups, (ADDRESS,) * self.group_size)
        value = replace(COMMIT.value, checksums=COMMIT.value.checksums * self.group_size)
        commit = replace(COMMIT, value=value)
        self.receive_message(messages.Propose(replace(epoch, base_commit=commit)))
        self.receive_message(messages.Directive(epoch.number, 0, commit, addresses=addresses))

    def start_reduce(self):
        self.start_heal()
        self.enter_epoch()
        self.answer_command(ranks.Compute, ranks.Computed)
        self.answer_command(ranks.Compute, ranks.StateVerified, is_intact=True)

    def start_apply(self):
        self.start_reduce()
        self.answer_command(ranks.Reduce, ranks.Reduced)

    def finish_apply(self, command_type=ranks.Apply, update=NEXT_VALUE.update_checksums[0]):
        state = NEXT_VALUE.checksums[0]
        self.answer_command(command_type, ranks.Applied, checksum=state, update_checksum=update)


@pytest.fixture
def leader():
    return ScriptedLeader()


def test_acknowledgement_is_sent_only_after_its_sync(leader):
    leader.start_apply()
    leader.is_disk_paused = True
    leader.finish_apply()
    assert not leader.get_messages(messages.Acknowledge)
    leader.is_disk_paused = False
    leader.execute_effects()
    assert leader.get_messages(messages.Acknowledge)[0].acknowledgement.value == NEXT_VALUE


def test_storage_failure_is_repeated_in_the_next_session(leader):
    leader.start_apply()
    leader.open_session()
    leader.receive_reply(failure := messages.StorageFailed("no space left"))
    leader.receive_message(messages.Directive(EPOCH.number, 0, COMMIT))
    assert leader.get_messages(messages.StorageFailed) == [failure]


@pytest.mark.parametrize(("epoch_number", "expected_count"), [(1, 1), (2, 0)])
def test_only_a_commit_of_its_own_epoch_saves_the_applied_step(
    leader, epoch_number, expected_count
):
    """Another epoch may reach the same bytes with other contributors."""
    leader.start_apply()
    leader.finish_apply()
    commit = CommitRecord(NEXT_VALUE, epoch_number, 0, CHECKPOINT)
    leader.receive_message(messages.Exclude("", commit))
    assert len(leader.get_messages(ranks.CommitStep)) == expected_count


def test_checkpoint_write_of_an_earlier_session_is_ignored(leader):
    """Two terms give the same checkpoint id to different snapshots."""
    for snapshot in (CHECKPOINT, COMMIT.value.snapshot):
        leader.open_session()
        leader.start_heal()
        leader.receive_message(messages.WriteCheckpoint(1, snapshot, EPOCH.groups))
    first_write, second_write = leader.get_messages(ranks.WriteStripe)
    leader.receive_reply(messages.CheckpointWritten(first_write.checkpoint_id))
    assert not leader.get_messages(messages.CheckpointWritten)
    leader.receive_reply(messages.CheckpointWritten(second_write.checkpoint_id))
    assert leader.get_messages(messages.CheckpointWritten) == [messages.CheckpointWritten(1)]


def test_replay_beyond_a_recovered_saved_step_is_stopped(leader):
    """Otherwise the group would count as a holder of step 10 while a rank replays step 11."""
    leader.start_heal()
    leader.receive_message(messages.Follow(NEXT_VALUE))
    assert leader.get_messages(messages.Position)[-1].checksums == COMMIT.value.checksums
    leader.open_session()
    leader.sent.clear()
    leader.receive_message(messages.Exclude("", COMMIT, saved_step=10))
    assert leader.get_messages(ranks.Rollback) and not leader.get_messages(messages.Position)


def test_new_final_step_follows_a_report_that_waits_for_its_sync():
    """Otherwise the group counts as finished, and the job's first epoch starts without it."""
    leader = ScriptedLeader(final_step=NO_STEP, is_disk_paused=True)
    leader.receive_reply(ranks.SetFinalStep(FINAL_STEP))
    leader.is_disk_paused = False
    leader.execute_effects()
    sent = leader.get_messages(messages.Report | messages.Heartbeat)
    assert [message.final_step for message in sent] == [NO_STEP, FINAL_STEP]


def test_learner_with_another_checksum_does_not_enter_the_epoch(leader):
    leader.start_heal(checksum="other state")
    assert leader.get_messages(messages.Position)[-1].checksums == ("other state",)
    transfer = TransferRecord("transfer", 1, 0, COMMIT.value.snapshot, (1,))
    leader.receive_message(messages.OpenTransfer(transfer, "job", {}, COMMIT.value, CHECKPOINT, {}))
    assert leader.get_messages(messages.Position)[-1].checksums == ()
    leader.enter_epoch()
    assert leader.get_messages(messages.GroupBroken) and not leader.get_messages(ranks.EnterEpoch)


def test_failed_all_reduce_of_one_rank_cancels_those_of_the_others():
    leader = ScriptedLeader(group_size=2)
    leader.start_reduce()
    (command,) = leader.get_messages(ranks.Reduce)
    leader.sent.clear()
    leader.receive_reply(ranks.ReduceError(command.request_id, (1,), "reset"), rank=1)
    assert leader.sent == [ranks.CancelReduce(), messages.ReduceFailed(1, 11, 0, (1,), "reset")]


def test_results_of_different_attempts_are_not_applied_together():
    leader = ScriptedLeader(group_size=2)
    leader.start_reduce()
    first_result = ranks.Reduced(leader.get_messages(ranks.Reduce)[-1].request_id)
    leader.receive_reply(first_result, rank=1)
    leader.receive_message(messages.Directive(EPOCH.number, 1, COMMIT))
    second_result = ranks.Reduced(leader.get_messages(ranks.Reduce)[-1].request_id)
    leader.receive_reply(second_result, rank=0)
    leader.receive_reply(first_result, rank=1)
    assert not leader.get_messages(ranks.Apply)
    leader.receive_reply(second_result, rank=1)
    assert leader.get_messages(ranks.Apply)


def test_no_update_is_applied_after_it_was_reported_as_absent(leader):
    leader.start_reduce()
    leader.receive_message(messages.Directive(EPOCH.number, 0, COMMIT, is_closing=True))
    assert leader.get_messages(messages.UpdateAbsent) == [messages.UpdateAbsent(1, 11, 0)]
    leader.answer_command(ranks.Reduce, ranks.Reduced)
    assert not leader.get_messages(ranks.Apply)


def test_update_that_changed_in_memory_is_rolled_back_and_not_acknowledged(leader):
    leader.start_apply()
    leader.finish_apply(update="")
    assert list(map(type, leader.sent[-2:])) == [ranks.Rollback, messages.ReduceFailed]
    assert not leader.get_messages(messages.Acknowledge)


@pytest.mark.parametrize(
    ("adopted", "expected_commands"),
    [
        (AdoptedStep(NEXT_VALUE), [ranks.StoreStep]),
        (AdoptedStep(create_value(11, update="other")), [ranks.Rollback, ranks.FetchUpdate]),
        (None, [ranks.Rollback, ranks.Reduce]),
    ],
)
def test_applied_update_is_kept_only_if_the_next_epoch_adopts_it(
    leader, adopted, expected_commands
):
    leader.start_apply()
    leader.finish_apply()
    leader.sent.clear()
    leader.enter_epoch(replace(EPOCH, number=2, adopted=adopted))
    commands = map(type, leader.get_messages(ranks.RankCommand))
    assert [command for command in commands if command is not ranks.EnterEpoch] == expected_commands


def test_report_names_the_highest_epoch_that_a_rank_has_entered():
    (report,) = ScriptedLeader(group_size=3).get_messages(messages.Report)
    assert (report.epoch_number, report.rank_epoch_number) == (0, 2)


@pytest.mark.parametrize(
    ("summands", "expected"), [(("inf", "-inf"), "nan"), (("1e308", "1e308"), "inf")]
)
def test_group_sum_may_be_non_finite(summands, expected):
    leader = ScriptedLeader(group_size=2)
    leader.start_reduce()
    request_id = leader.get_messages(ranks.Reduce)[-1].request_id
    for rank, summand in enumerate(summands):
        leader.receive_reply(ranks.Reduced(request_id, float(summand)), rank)
    assert str(leader.get_messages(ranks.Apply)[-1].group_sum) == expected
