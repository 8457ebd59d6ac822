"""Each limit on a hang spares a slow group and catches a hung one, also beside pauses."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import (
    ADDRESS,
    EMPTY_REPORT,
    LAYOUTS,
    OTHER_CONNECTION,
    create_value,
    recover_job,
)

from epochfence.group.ranks import RankTable
from epochfence.protocol import service_messages as messages
from epochfence.protocol.rank_messages import Join, RankDescription, RankHeartbeat

GROUPS = (0, 1, 2, 3)


def list_hung_groups(job, groups, busy_seconds):
    """Let `groups` report that they have been in the program's code for `busy_seconds`."""
    for group in groups:
        job.heartbeat_fields[group] = {"waiting_step": None, "busy_seconds": busy_seconds}
        job.positions[group] = None
    job.run_for(3.0)
    return [group.group for group in job.get_status().group_details if group.state == "hung"]


def count_removals(job):
    return job.get_status().counters["removals"]


def test_second_computation_may_take_ten_first_ones():
    job = recover_job()
    for group in GROUPS:
        job.send_message(group, messages.GradientLayouts(LAYOUTS, first_compute_seconds=45))
    job.acknowledge_step(compute_seconds=45, is_first_computation=True)
    assert list_hung_groups(job, GROUPS, 440) == []
    assert list_hung_groups(job, GROUPS, 460) == list(GROUPS)


def test_hung_learner_is_marked_and_its_successor_gets_twice_the_time():
    job = recover_job()
    job.send_message(0, messages.GradientLayouts(LAYOUTS, first_compute_seconds=0.1))
    for process_id, limit in ((3, 90), (4, 180), (5, 360)):
        job.disconnect_group(3)
        job.send_message(OTHER_CONNECTION, messages.ProcessExited(3, 0, process_id))
        job.run_for(1.0)
        job.responsive.add(3)
        job.positions[3] = messages.Position(0, ("other",), False)
        job.send_message(3, messages.Hello(3, 0, 1, process_id + 1, ADDRESS))
        job.send_message(3, replace(EMPTY_REPORT, job_id="job"))
        assert list_hung_groups(job, [3], limit - 1) == []
        job.clear_messages()
        assert list_hung_groups(job, [3], limit + 1) == [3]
        assert job.get_receivers(messages.LogStack) == {3}


def test_contributors_that_block_enough_finished_spares_are_removed():
    job = recover_job(6, 3, batches_per_step="2")
    job.kill_groups(5)
    contributors = job.wait_for_epoch().schedule.contributors
    spares = tuple(sorted(set(job.epoch.groups) - set(contributors)))
    assert len(spares) == 3
    for _ in range(5):  # Until the spares have no batch of the previous epoch.
        job.acknowledge_step(value=create_value(job.next_step))
        job.run_for(0.1)
    job.acknowledge_step(*spares, value=create_value(job.next_step))
    assert list_hung_groups(job, contributors, 0) == []
    assert job.wait_for_epoch().groups == spares


def test_silence_after_a_long_pause_of_the_service_is_no_hang():
    job = recover_job()
    for group in GROUPS:
        job.send_message(group, messages.GradientLayouts(LAYOUTS))
    job.run_for(3.0)
    job.responsive.clear()
    job.now += 45
    job.run_for(3.0)
    assert count_removals(job) == 0


def test_repeated_pauses_of_the_service_do_not_hide_a_silent_group():
    job = recover_job()
    job.run_for(3.0)
    job.responsive.discard(3)
    for _ in range(4):
        job.now += 0.5
        job.run_for(1.5)
    assert job.epoch.groups == (0, 1, 2) and count_removals(job) == 1


@pytest.mark.parametrize("is_leader", [True, False])
def test_gil_hold_does_not_restart_the_busy_time(is_leader):
    table = RankTable(0, 1)
    table.add_rank(Join(0, 0, 1, 7, ADDRESS, RankDescription(None, "layout", 1, 10, True)), 0.0)
    table.record_message(0, RankHeartbeat(), 20.0)
    if is_leader:
        table.reset_silence_timers(21.0)
    else:
        table.record_message(0, messages.KeepAlive(0, 0, 7), 20.5)
    table.record_message(0, RankHeartbeat(), 21.0)
    assert table.summarize_heartbeats(21.0, 0.5).busy_seconds == 20


@pytest.mark.parametrize(("layouts", "has_warmup"), [(LAYOUTS, True), (("other",), False)])
def test_learner_warms_up_only_while_members_have_the_last_steps_layouts(layouts, has_warmup):
    job = recover_job()
    job.kill_groups(3)
    job.wait_for_epoch()
    job.send_message(0, messages.GradientLayouts(LAYOUTS))
    job.acknowledge_step(compute_seconds=0.1)
    job.send_message(0, messages.GradientLayouts(layouts))
    job.positions[3] = messages.Position(0, ("other",), False)
    job.connect_group(3, replace(EMPTY_REPORT, job_id="job"))
    job.wait_until(lambda: job.get_messages(messages.OpenTransfer))
    assert bool(job.get_messages(messages.OpenTransfer)[0].warmup) == has_warmup


def test_awaited_group_may_take_two_of_the_jobs_long_computations():
    job = recover_job()
    job.acknowledge_step(compute_seconds=36)
    list_hung_groups(job, [3], 1)
    job.run_for(60)
    assert count_removals(job) == 0
    job.run_for(15)
    assert count_removals(job) == 1


def test_limit_of_a_killed_first_computation_doubles_although_its_batch_is_a_suspect():
    job = recover_job(1, 1)
    job.send_message(0, messages.GradientLayouts((), first_compute_seconds=0.1))
    assert list_hung_groups(job, [0], 91) == [0]
    job.heartbeat_fields[0] = {}
    job.send_message(0, messages.Position(job.commit.value.step, job.commit.value.checksums, True))
    assert job.wait_for_epoch().schedule.suspects
    assert list_hung_groups(job, [0], 179) == []
    assert list_hung_groups(job, [0], 181) == [0]
