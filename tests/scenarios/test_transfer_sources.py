"""The addresses in a learner's OpenTransfer messages, of which each epoch sends another."""

from msgspec.structs import replace
from scenarios.scripted_job import ADDRESS, CHECKPOINT, COMMIT, create_report, recover_job
from scenarios.test_leader_messages import ScriptedLeader
from scenarios.test_service_messages import start_learner

from epochfence.protocol import rank_messages as ranks
from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import Address, TransferRecord

LEARNER = 7


def start_job():
    job = recover_job(8)
    job.kill_groups(LEARNER)
    job.wait_for_epoch()
    start_learner(job, LEARNER)
    assert get_last_opening(job).sources.keys() == set(range(LEARNER))
    job.clear_messages()
    return job


def get_last_opening(job):
    job.wait_until(lambda: job.get_messages(messages.OpenTransfer, LEARNER))
    return job.get_messages(messages.OpenTransfer, LEARNER)[-1]


def test_transfer_of_the_next_epoch_names_only_the_changed_sources():
    job = start_job()
    job.kill_groups(2)
    job.wait_for_epoch()
    opening = get_last_opening(job)
    assert opening.is_incremental and opening.sources == {2: ()}


def test_new_session_of_a_learner_gets_all_sources():
    job = start_job()
    job.disconnect_group(LEARNER)
    job.connect_group(LEARNER, create_report(job.epoch, has_current_disk=True))
    opening = get_last_opening(job)
    assert not opening.is_incremental and opening.sources.keys() == set(range(LEARNER))


def test_leader_merges_the_changes_also_of_a_message_that_it_ignores():
    leader, moved = ScriptedLeader(), Address("127.0.0.1", 9)
    transfer = TransferRecord("transfer", 1, 0, CHECKPOINT, (1,))
    sources = dict.fromkeys((1, 2, 3), (ADDRESS,))
    opening = messages.OpenTransfer(transfer, "job", sources, COMMIT.value, CHECKPOINT, {})
    leader.receive_message(opening)
    leader.start_heal(checksum="other state")
    leader.receive_message(replace(opening, sources={2: (), 3: (moved,)}, is_incremental=True))
    assert leader.get_messages(ranks.Heal)[-1].sources == {1: ADDRESS, 3: moved}
