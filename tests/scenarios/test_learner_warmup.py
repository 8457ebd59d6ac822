"""A learner's leader while its ranks replay to the step of their warm-up."""

from scenarios.scripted_job import CHECKPOINT, COMMIT, NEXT_VALUE
from scenarios.test_leader_messages import ScriptedLeader

from epochfence.protocol import rank_messages as ranks
from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import TransferRecord

WARMUP = messages.Warmup(3, 0, 0)


def test_ranks_fetch_the_steps_that_are_saved_before_their_warmup():
    leader = ScriptedLeader()
    leader.start_heal(checksum="other state")
    transfer = TransferRecord("transfer", 1, 0, CHECKPOINT, (1,))
    leader.receive_message(
        messages.OpenTransfer(transfer, "job", {}, COMMIT.value, CHECKPOINT, {}, WARMUP)
    )
    leader.receive_reply(ranks.RankPosition(CHECKPOINT.step, CHECKPOINT.checksums[0], None))
    for _ in range(2):
        leader.receive_message(messages.Follow(NEXT_VALUE, WARMUP))
    assert leader.get_messages(messages.Follow) == [messages.Follow(NEXT_VALUE, is_replayed=False)]

    leader.receive_reply(ranks.RankPosition(COMMIT.value.step, COMMIT.value.checksums[0], None))
    assert leader.get_messages(messages.Follow)[-1] == messages.Follow(NEXT_VALUE)
