"""When a silent machine is absent, and when it is only slow."""

import dataclasses

import pytest
from pool.test_assignments import ScriptedPool, create_record, start_training
from pool.test_positions import remove_group_from_view

from epochfence.pool.absences import (
    ABSENCE_SECONDS,
    DELAY_WINDOW_SECONDS,
    UNCONFIRMED_ABSENCE_SECONDS,
)
from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.pool import MachineRecord
from epochfence.testing.simulator.pool.runner import (
    check_overloaded_resume,
    create_job,
    start_everything,
    wait_for_groups,
)
from epochfence.testing.simulator.world import World


def is_absent(pool, name):
    return pool.get_status(name).state == "absent"


def delay_answers(pool, names, seconds):
    reports = {name: pool.reports.pop(name) for name in names}
    pool.run_for(seconds)
    pool.reports |= reports
    for name in names:
        pool.update_report(name)


def lose_machine(pool, group):
    remove_group_from_view(pool, group)
    del pool.reports[f"m{group}"]


def test_machine_of_a_lost_member_is_absent_after_the_short_timeout():
    pool = start_training(has_trained=True)
    lose_machine(pool, 1)
    pool.run_for(ABSENCE_SECONDS + 1)
    assert pool.get_positions()["s0"] == 1


@pytest.mark.parametrize("is_connection_closed", [False, True])
def test_healing_machine_has_the_short_timeout_only_if_its_connection_closes(is_connection_closed):
    pool = start_training(has_trained=True)
    pool.view, pool.is_training = pool.get_view(), False
    groups = {**pool.view.groups, 1: GroupView("round", is_member=False)}
    pool.view = dataclasses.replace(pool.view, groups=groups)
    pool.run_for(0.1)
    lose_machine(pool, 1)
    if is_connection_closed:
        pool.pool.handle_disconnect(1, pool.now)
    pool.run_for(ABSENCE_SECONDS + 1)
    assert is_absent(pool, "m1") == is_connection_closed
    pool.run_for(UNCONFIRMED_ABSENCE_SECONDS - ABSENCE_SECONDS)
    assert pool.get_positions()["s0"] == 1


def test_late_heartbeat_does_not_complete_the_timeout_of_a_slow_launcher():
    pool = start_training(has_trained=True)
    del pool.reports["m1"]
    view = pool.view = dataclasses.replace(pool.get_view(), groups={1: GroupView("round", True)})
    pool.is_training = False
    pool.run_for(20)
    pool.view = dataclasses.replace(view, groups={})
    pool.run_for(ABSENCE_SECONDS - 0.5)
    assert not is_absent(pool, "m1")


@pytest.mark.parametrize("slow_names", [["s0"], ["s0", "s1"]])
def test_late_answers_of_two_machines_extend_the_timeouts_for_a_while(slow_names):
    pool = start_training(spare_count=2, has_trained=True)
    delay_answers(pool, slow_names, 8)
    lose_machine(pool, 1)
    pool.run_for(ABSENCE_SECONDS + 1)
    assert is_absent(pool, "m1") == (len(slow_names) == 1)
    pool.run_for(DELAY_WINDOW_SECONDS)
    assert is_absent(pool, "m1")


def test_machine_keeps_the_position_that_another_service_gave_it():
    """A standby knows it as a spare, from a connection that has only just closed."""
    pool = ScriptedPool(JobView(2, 2))
    pool.connect_machine(MachineRecord("machine"))
    pool.view = dataclasses.replace(pool.view, closed_groups=frozenset({0, 1}), job_id="job")
    pool.run_for(1)
    assert pool.get_positions() == {"machine": None}
    pool.pool.handle_disconnect(0, pool.now)
    pool.connect_machine(create_record("machine", 1, epoch=0), launcher_id="round")
    pool.run_for(1)
    assert pool.get_positions() == {"machine": 1}


def test_replaced_connection_is_closed():
    pool = start_training()
    pool.connect_machine(pool.reports["m1"].record, launcher_id="round")
    (reply,) = pool.pool.take_outputs()
    assert reply.connection == 1 and reply.message.is_retryable


def test_running_launchers_that_reconnect_one_after_another_keep_their_positions():
    pool = ScriptedPool(JobView(8, 5, "job", (0, 5), is_recovered=True))
    pool.connect_machine(create_record("spare"), has_trained=True)
    for position in range(8):
        record = create_record(f"m{position}", position)
        pool.connect_machine(record, has_trained=True, launcher_id="round")
        pool.run_for(1)
        assert pool.get_positions()["spare"] is None


def test_launchers_of_one_host_form_a_group_without_a_failure_domain():
    pool = ScriptedPool(JobView(4, 3), group_size=2)
    for index in range(8):
        pool.connect_machine(MachineRecord(name := f"m{index}"))
        pool.update_report(name, host=f"host-{index % 2}")
    pool.run_for(3)
    placements = {(r.record.position // 2, r.host) for r in pool.reports.values()}
    assert len(placements) == 4


@pytest.mark.parametrize("seed", [2, 10, 11])
def test_overloaded_resume_moves_no_machine(seed):
    job = create_job(World(seed, None))
    start_everything(job, 2.0)
    wait_for_groups(job, job.settings.group_count)
    check_overloaded_resume(job)
