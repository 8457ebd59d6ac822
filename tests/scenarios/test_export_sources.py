"""An export learns of the groups that report after its lease was granted."""

from scenarios.test_runs import ProgramRunner

from epochfence.protocol.service_messages import RequestSnapshot, SnapshotGrant

EXPORT_CONNECTION = 10**9


def test_export_of_a_finished_job_gets_the_groups_of_a_repeated_command(monkeypatch):
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script("""
        job group_count=2 min_replicas=2 final_step=5
        start A,0,1
        wait-finished 0,1 5
        sleep 5
    """)
    machine = runner.job.services[0].machine
    sources, send_reply = [], machine.state.send_reply

    def record_grant(connection, message, **options):
        if isinstance(message, SnapshotGrant):
            sources.append(sorted(message.sources))
        else:
            send_reply(connection, message, **options)

    monkeypatch.setattr(machine.state, "send_reply", record_grant)
    machine.handle_message(EXPORT_CONNECTION, RequestSnapshot(), machine.state.now)
    runner.run_script("sleep 2")
    assert sources == [[]]
    runner.run_script("start-run 0,1 5\nsleep 3")
    assert sources[-1] == [0, 1]
