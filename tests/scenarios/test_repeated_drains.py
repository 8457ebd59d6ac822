"""A drain that a group repeats to a new term has the effect of the original command."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import ScriptedJob, create_report, recover_job

from epochfence.protocol import service_messages as messages


@pytest.mark.parametrize("fields", [{}, {"is_from_launcher": True}])
def test_new_term_confirms_only_an_operators_drain(fields):
    job = recover_job()
    job.send_message(3, messages.PendingDrain(is_forced=True, **fields))
    job.acknowledge_step()
    job.wait_until(lambda: job.get_receivers(messages.Release) == {3})
    details = job.get_status().group_details[3]
    assert (details.is_drain_confirmed, details.is_launcher_stopping) == (not fields, bool(fields))


@pytest.mark.parametrize("fault", ["kill A", "lose-disk A"])
def test_new_term_confirms_an_unforced_drain(fault):
    runner = ScenarioRunner(0)
    runner.run_script(f"""
        job group_count=4 min_replicas=2 compute_seconds=10 copy_speed=1
        start A,0,1,2,3
        save-steps A 0,1,2,3
        drain 3
        sleep 1
        {fault}
        start A
        save-steps A 0,1,2 3
        wait A group_details.3.is_drain_confirmed=True group_details.3.was_drained=True
        expect A copy_count=3
        sleep 1
    """)
    assert runner.job.members[3][0].has_exited_cleanly


@parametrize_trigger("is_replaced", False, True, "only the draining service's disk has the drain")
def test_status_shows_a_waiting_command_the_completed_drain(is_replaced):
    job = recover_job()
    job.send_message(3, messages.PendingDrain(is_forced=True))
    job.acknowledge_step()
    job.wait_until(lambda: job.get_receivers(messages.Release) == {3})
    if is_replaced:
        epoch, commit = job.epoch, job.commit
        job = ScriptedJob(4, 2)
        for group in epoch.groups:
            job.connect_group(group, create_report(epoch, commit, attempt=0))
        job.wait_until(lambda: job.get_messages(messages.Directive))
    check_promise(job.get_status().group_details[3].detail == "was drained")
