"""Connections between the ranks of a group that close while both processes live."""

from jobs.trainer import Trainer

from epochfence.protocol.rank_messages import Applied, Compute
from epochfence.transport.connection import Connection


class ResettingTrainer(Trainer):
    """Rank 1 of group 0 loses the Compute of step 5 and a later Applied, each with its link."""

    final_step = 15

    def reset_at_command(self):
        link = self.replica._runtime.client._link
        receive_command = link.on_message

        def receive_or_reset(command):
            if isinstance(command, Compute) and command.step == 5:
                self.record_event("reset")
                link.close()
            else:
                receive_command(command)

        link.on_message = receive_or_reset

    def reset_at_reply(self):
        send_message = Connection.send_message

        def send_or_reset(link, message):
            if isinstance(message, Applied):
                Connection.send_message = send_message
                self.record_event("reset")
                link.close()
            else:
                send_message(link, message)

        Connection.send_message = send_or_reset

    def compute_gradients(self, step):
        if (self.group, self.rank, step.index) == (0, 1, 2):
            self.reset_at_command()
        if (self.group, self.rank, step.index) == (0, 1, 10):
            self.reset_at_reply()
        return super().compute_gradients(step)


def test_reset_connection_loses_no_message_and_removes_no_group(create_job):
    options = {"heartbeat_timeout": 30, "link_timeout": 30}
    job = create_job(ResettingTrainer, group_count=1, group_size=2, service_options=options)
    job.start_all()
    job.wait_for_success()
    assert len(job.get_events("reset")) == 2
    for rank in range(2):
        steps = [(event.index, event.is_warmup) for event in job.get_events("compute", rank=rank)]
        assert steps == [(1, True), (1, True), *((index, False) for index in range(1, 16))]
    assert job.require_status().counters["removals"] == 0
