"""A job that needs a group which receives only small packets reports that stall throughout."""

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import create_report, recover_job
from scenarios.test_service_messages import start_learner

from epochfence.monitoring.advice import select_advice
from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import NO_STEP, HealProgress
from epochfence.protocol.status import STARTING_REASON
from epochfence.quorum.failover.forced_recovery import handle_recover


def check_link_stall(status, expected_kind):
    assert status.stall_kind == expected_kind
    assert "waiting for group 2" in status.stall_reason
    assert "MTU" in select_advice(status.stall_kind, status.stall_reason)


def restart_job(min_replicas, lost_message_type):
    """Group 2 receives nothing from a `lost_message_type` on, so it keeps reconnecting."""
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=3 min_replicas={min_replicas}
        start A,0,1,2
        save-steps A 0,1,2
        power-off A,0,1,2
        hold A 2 {lost_message_type}
        start A,0,1,2
        sleep 10
    """)
    return runner


@pytest.mark.parametrize(
    ("min_replicas", "lost_message_type", "expected_kind"),
    [
        (2, "Propose", "unconfirmed_epoch"),
        (3, "Propose", "below_minimum"),
        (3, "OpenTransfer", "below_minimum"),
    ],
)
def test_status_names_the_reconnecting_group(min_replicas, lost_message_type, expected_kind):
    runner = restart_job(min_replicas, lost_message_type)
    for _ in range(100):
        runner.run_script("sleep 0.1")
        check_link_stall(runner.job.services[0].machine.get_status(), expected_kind)
    runner.run_script("release A\nsave-steps A 0,1,2\nexpect A stall_kind=None")


def test_risk_of_a_force_names_the_reconnecting_group_throughout():
    runner = restart_job(2, "Propose")
    for _ in range(30):
        runner.run_script("sleep 0.1")
        result = handle_recover(runner.job.services[0].machine.state, messages.Recover())
        assert "disks of group 2." in result.risk


@pytest.mark.parametrize("delay_seconds", [0, 0.7, 1.4])
def test_force_continues_without_the_reconnecting_group(delay_seconds):
    runner = restart_job(2, "Propose")
    runner.run_script(f"sleep {delay_seconds}\nforce A\nsave-steps A 0,1")


@pytest.mark.parametrize("has_directive", [False, True])
def test_status_names_a_required_member_that_receives_no_directive(has_directive):
    job = recover_job(3, 3)
    job.send_message(0, messages.GradientRejected(job.epoch.number, job.next_step, 0))
    job.wait_until(lambda: job.get_messages(messages.Directive, 2)[-1].attempt)
    for _ in range(3):
        job.run_for(2)
        job.disconnect_group(2)
        job.connect_group(2, create_report(job.epoch, attempt=int(has_directive)))
    if has_directive:
        assert job.get_status().stall_kind is None
    else:
        check_link_stall(job.get_status(), "below_minimum")


def test_status_names_a_required_learner_while_its_copy_receives_no_data():
    job = recover_job(3, 3)
    job.kill_groups(2)
    start_learner(job, 2, messages.Position(NO_STEP, (), False))
    for received_bytes in range(3):
        progress = HealProgress(total_bytes=100, received_bytes=received_bytes)
        job.heartbeat_fields[2]["heal_progress"] = progress
        job.run_for(8)
        assert job.get_status().stall_reason.startswith(STARTING_REASON)
    job.run_for(3)
    check_link_stall(job.get_status(), "below_minimum")
    job.heartbeat_fields[2]["heal_progress"] = HealProgress(total_bytes=100, received_bytes=3)
    job.run_for(0.1)
    assert job.get_status().stall_reason.startswith(STARTING_REASON)
