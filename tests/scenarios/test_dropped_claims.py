"""A learner's loop may end on the saved step once the next one is known not to be saved."""

from scenarios.scripted_job import COMMIT, NEXT_VALUE, ScriptedJob, create_epoch, create_report

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import Acknowledgement


def test_open_transfer_is_announced_again_without_the_dropped_step():
    epoch = create_epoch(3, 2)
    job = ScriptedJob(3, 2, [epoch, COMMIT])
    job.positions = dict.fromkeys(epoch.groups)
    for group in epoch.groups:
        acknowledgement = Acknowledgement(NEXT_VALUE, 1, 0, batch_index=30 + group)
        job.connect_group(group, create_report(epoch, COMMIT, acknowledgement))
    job.run_for(1)
    job.send_message(0, messages.Position(0, (), True))
    job.run_for(2)
    assert job.get_messages(messages.OpenTransfer, 0)[-1].min_final_step == NEXT_VALUE.step
    job._machine.state.history.adopt_step(None)  # As `recover --force` does.
    job.run_for(2)
    assert job.get_messages(messages.OpenTransfer, 0)[-1].min_final_step < NEXT_VALUE.step
