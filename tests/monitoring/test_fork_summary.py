from scenarios.test_known_omissions import get_status, start_scenario

from epochfence.monitoring.summary import create_summary
from epochfence.quorum.failover.recovery import start_generation


def test_id_from_a_forced_recovery_is_not_attributed_to_an_earlier_rollback():
    runner = start_scenario(script="sleep 3")
    parent_id = get_status(runner).job_id
    runner.run_script("roll-back A 0\nsleep 3")
    fork_id = get_status(runner).job_id
    start_generation(runner.job.services[0].machine.state, was_recovered=True)
    runner.run_script("sleep 3")
    status = get_status(runner)
    assert len({parent_id, fork_id, status.job_id}) == 3
    expected_note = f"The last rollback in this job's history was of job {parent_id}."
    assert expected_note in create_summary(status).notes
