"""The job's record carries its settings to every later service."""

import dataclasses

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import COMMIT, ScriptedJob, create_epoch, create_report
from scenarios.test_restore_points import create_points

from epochfence.cli.job_options import create_quorum_settings, format_job_options
from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import GetServiceInfo, ServiceInfo
from epochfence.protocol.records import Address
from epochfence.quorum.effects import Send
from epochfence.quorum.service import ServiceMachine, StandbySettings

ADDRESS = Address("127.0.0.1", 2)
SETTINGS = {"batches_per_step": "3", "retained_checkpoints": 12, "run_id": "first"}


def record_epoch():
    """Return the first epoch of a job that was stored without its settings."""
    job = ScriptedJob(5, 2, [create_epoch(5, 2), COMMIT], **SETTINGS)
    for group in range(5):
        job.connect_group(group, create_report(job.epoch))
    return job.wait_for_epoch()


def create_standby():
    standby = StandbySettings(Address("127.0.0.1", 3), (ADDRESS,))
    return ServiceMachine(create_quorum_settings(1, {}), [], 3, 0.0, standby)


def restart_service(epoch, **settings):
    job = ScriptedJob(5, 2, [epoch, COMMIT], **settings)
    for group in epoch.groups:
        job.connect_group(group, create_report(epoch, attempt=0))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    job.run_for(2)
    return job


def test_restarted_standby_takes_the_settings_from_a_vote():
    epoch, standby = record_epoch(), create_standby()
    standby.handle_message(0, messages.Hello(0, 0, 1, 0, ADDRESS), 0.0)
    standby.handle_message(0, messages.Vote(create_report(epoch)), 0.0)
    standby.handle_message(1, messages.Recover(take_over=True), 0.0)
    assert {name: getattr(standby.state.settings, name) for name in SETTINGS} == SETTINGS
    # A forced recovery continues with the size in the options.
    assert (standby.state.options.group_count, standby.state.options.min_replicas) == (5, 2)


def test_standby_copies_the_run_id_of_the_working_service():
    settings = create_quorum_settings(5, SETTINGS)
    service, standby = ServiceMachine(settings, [], 2, 0.0), create_standby()
    service.handle_message(0, GetServiceInfo(), 0.0)
    (info,) = (effect.message for effect in service.take_effects() if isinstance(effect, Send))
    assert isinstance(info, ServiceInfo)
    standby.handle_peer_answer(ADDRESS, info, 0.0)
    assert standby.run_id == "first"


def test_changed_options_are_recorded_at_once():
    epoch = record_epoch()
    job = restart_service(epoch, **{**SETTINGS, "retained_checkpoints": 20})
    assert job.epoch.job.settings == {**epoch.job.settings, "retained_checkpoints": 20}


def test_omitted_retention_options_are_inherited_settings():
    epoch, names = record_epoch(), create_quorum_settings(5, {}).inherited_settings
    job = restart_service(epoch, run_id="first", inherited_settings=names)
    assert job.epoch == epoch
    assert format_job_options(5, {"retained_checkpoints": 4}) == ["--retained-checkpoints=4"]


@pytest.mark.parametrize("has_settings", [False, True])
def test_standby_takes_over_only_a_job_whose_settings_it_knows(has_settings):
    epoch, standby = record_epoch() if has_settings else create_epoch(5, 2), create_standby()
    for now in (index / 10 for index in range(50)):
        for group in range(5):
            standby.handle_message(group, messages.Hello(group, 0, 1, group, ADDRESS), now)
            standby.handle_message(group, messages.Vote(create_report(epoch, attempt=0)), now)
        standby.advance(now)
        if standby.state:
            break
    assert (standby.state is not None) == has_settings
    assert has_settings or "no recorded settings" in standby.get_status().stall_reason


@pytest.mark.parametrize(
    ("point_count", "options", "expected_limit"),
    [(7, {}, 7), (2, {}, 4), (7, {"retained_checkpoints": 4}, 4)],
)
def test_default_deletes_no_checkpoint_of_a_job_without_recorded_settings(
    point_count, options, expected_limit
):
    epoch, names = create_epoch(3, 2), create_quorum_settings(3, options).inherited_settings
    job = ScriptedJob(3, 2, [epoch, COMMIT], inherited_settings=names, **options)
    report, points = create_report(epoch), create_points(epoch, range(point_count))
    report = replace(report, membership=replace(report.membership, restore_points=points))
    for group in epoch.groups:
        job.connect_group(group, report)
    assert job.wait_for_epoch().job.settings["retained_checkpoints"] == expected_limit
    job.acknowledge_step()
    job.run_for(1)
    assert len(job.get_status().retained_checkpoints) == min(point_count, expected_limit)


@pytest.mark.parametrize("close_timeout", [5, 20])
def test_close_timeout_limits_the_wait_for_a_learner(close_timeout):
    options = f"final_step=30 checkpoint_interval=4 copy_speed=0.001 close_timeout={close_timeout}"
    ScenarioRunner(0).run_script(f"""
        job group_count=3 min_replicas=2 compute_seconds=0.5 {options}
        start A,0,1,2
        save-steps A 0,1,2
        lose-disk 2
        wait A saved_step=20
        start 2
        wait A is_finished=True
        sleep {close_timeout - 1}
        expect-sent A 0 Release 0
        sleep 2
        expect-sent A 0 Release 1
    """)


@pytest.mark.parametrize("fault", ["kill", "lose-disk"])
def test_run_without_steps_records_its_settings(fault):
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=2 final_step=5\nstart A,0,1,2\nsleep 10")
    job, inherited = runner.job, runner.job.settings
    job.settings = dataclasses.replace(inherited, retained_checkpoints=10)
    runner.run_script("kill A")
    for members in job.members:
        members[0].has_exited_cleanly = False
    runner.run_script(f"start A,0,1,2\nsleep 10\nexpect A epoch=1 saved_step=5\n{fault} A")
    assert not any(job.iter_members())
    job.settings = dataclasses.replace(inherited, inherited_settings=("retained_checkpoints",))
    job.final_step = 100
    job.operator.restart_processes([0, 1, 2])
    runner.run_script("save-steps A 0,1,2")
    assert job.invariants.last_epoch.job.settings["retained_checkpoints"] == 10
