"""Slow updates and first computations are no hangs. GIL holds and drains hide no hang."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.scripted_job import (
    ADDRESS,
    COMMIT,
    LAYOUTS,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
    create_value,
    recover_job,
)

from epochfence.group.ranks import RankTable
from epochfence.protocol import service_messages as messages
from epochfence.protocol.rank_messages import Join, RankDescription, RankHeartbeat, SetFinalStep
from epochfence.protocol.schedule import (
    get_batch_index,
)
from epochfence.quorum.admission import sessions

COMPUTE_SECONDS = 0.3


def save_step(job):
    job.acknowledge_step(value=create_value(job.next_step), compute_seconds=COMPUTE_SECONDS)
    job.run_tick()


def start_training_job(group_count, min_replicas):
    job = recover_job(group_count, min_replicas)
    for group in job.epoch.groups:
        job.send_message(
            group, messages.GradientLayouts(LAYOUTS, first_compute_seconds=COMPUTE_SECONDS)
        )
    job.run_for(3)
    save_step(job)
    return job


def report_busy_groups(job, groups, seconds):
    """Let `groups` spend `seconds` in the program's code."""
    started_at = job.now
    while (busy_seconds := job.now - started_at) < seconds:
        for group in groups:
            job.heartbeat_fields[group] = {"waiting_step": None, "busy_seconds": busy_seconds}
        job.run_tick()


def restart_group(job, group):
    job.kill_groups(group)
    job.heartbeat_fields.pop(group, None)
    job.positions.pop(group, None)
    job.connect_group(group, create_report(job.epoch, job.commit))
    assert group in job.wait_for_epoch().groups


def count_removals(job):
    return job.get_status().counters["removals"]


@pytest.mark.parametrize("update_seconds", [1.5, 3.5])
def test_retry_of_a_hung_batch_may_take_the_usual_update_time(update_seconds):
    job = start_training_job(2, 2)
    hung_batch = get_batch_index(job.epoch.schedule, job.next_step, 1)
    job.positions[1] = None
    report_busy_groups(job, [1], 31)
    restart_group(job, 1)
    job.send_message(1, messages.GradientLayouts(LAYOUTS))

    def run_step():
        save_step(job)
        report_busy_groups(job, [0, 1], update_seconds + COMPUTE_SECONDS)

    def is_retry_next():
        return get_batch_index(job.epoch.schedule, job.next_step + 1, 0) == hung_batch

    job.wait_until(is_retry_next, run_step)
    assert count_removals(job) == 1
    run_step()
    assert count_removals(job) == 1


@pytest.mark.parametrize("update_seconds", [1.5, 3.5])
def test_group_that_ends_a_usual_update_last_is_not_removed(update_seconds):
    job = start_training_job(5, 3)
    for _ in range(5):
        save_step(job)
        report_busy_groups(job, range(5), update_seconds + COMPUTE_SECONDS)
    assert count_removals(job) == 0
    for group in range(4):
        job.heartbeat_fields.pop(group)
    job.run_for(0.3)
    assert count_removals(job) == 0


def test_drained_late_group_is_hung_after_the_progress_timeout():
    job = start_training_job(4, 2)
    job.positions[3] = None
    report_busy_groups(job, [3], 5)
    assert job.get_status().group_details[3].state == "late"
    job.send_message(OTHER_CONNECTION, messages.Drain(3))
    report_busy_groups(job, [3], 35)
    detail = job.get_status().group_details[3]
    assert detail.is_drain_confirmed
    assert detail.state == "hung"


def test_member_that_hangs_while_a_stalled_job_drains_it_is_hung():
    job = start_training_job(2, 2)
    job.kill_groups(0)
    job.send_message(OTHER_CONNECTION, messages.Drain(1, force=True))
    report_busy_groups(job, [1], 25)
    assert get_group_state(job, 1) == "draining"
    report_busy_groups(job, [1], 35)
    assert get_group_state(job, 1) == "hung"


def get_group_state(job, group):
    return job.get_status().group_details[group].state


def test_first_slow_update_is_measured_by_the_groups_that_have_ended_it():
    job = start_training_job(3, 2)
    report_busy_groups(job, range(3), 5)
    for group in range(2):
        job.heartbeat_fields.pop(group)
    job.run_for(0.5)
    assert count_removals(job) == 0
    job.heartbeat_fields[2]["busy_seconds"] = 16
    job.run_for(0.5)
    assert count_removals(job) > 0


def test_usual_update_extends_the_limit_of_a_job_wide_hang():
    job = start_training_job(2, 2)
    report_busy_groups(job, range(2), 6)
    for _ in range(2):
        save_step(job)
        report_busy_groups(job, range(2), 0.2)
    report_busy_groups(job, range(2), 55)
    assert count_removals(job) == 0
    job.heartbeat_fields[0]["busy_seconds"] = 62
    job.run_tick()
    assert count_removals(job) > 0


@pytest.mark.parametrize(("known_seconds", "limit"), [(COMPUTE_SECONDS, 40), (8, 80)])
def test_restarted_group_at_the_minimum_gets_ten_first_computations(known_seconds, limit):
    job = start_training_job(2, 2)
    job.heartbeat_fields[0]["last_compute_seconds"] = COMPUTE_SECONDS
    job.send_message(0, messages.GradientLayouts(LAYOUTS, known_seconds))
    restart_group(job, 1)
    job.positions[1] = None
    report_busy_groups(job, [1], limit)
    assert count_removals(job) == 1
    job.heartbeat_fields[1]["busy_seconds"] = limit + 1
    job.run_tick()
    assert get_group_state(job, 1) == "hung"


def test_job_above_the_minimum_excludes_a_slow_first_computation_without_a_restart():
    job = recover_job(3, 2)
    for group in range(2):
        job.send_message(group, messages.GradientLayouts(LAYOUTS, COMPUTE_SECONDS))
    job.positions[2] = None
    report_busy_groups(job, [2], 85)
    assert (job.epoch.groups, get_group_state(job, 2)) == ((0, 1), "late")
    assert [batch.groups for batch in job.epoch.schedule.suspects] == [(2,)]
    job.heartbeat_fields[2]["busy_seconds"] = 91
    job.run_tick()
    assert get_group_state(job, 2) == "hung"


@pytest.mark.parametrize("was_stopped", [True, False])
def test_earlier_first_computations_bound_a_resume_only_after_a_crash(was_stopped):
    epoch = create_epoch(1, 1)
    commit = replace(COMMIT, checkpoint=COMMIT.value.snapshot) if was_stopped else COMMIT
    job, report = ScriptedJob(1, 1, [epoch, commit]), create_report(epoch, commit)
    progress = replace(report.progress, first_compute_seconds=COMPUTE_SECONDS)
    job.connect_group(0, replace(report, progress=progress))
    job.wait_for_epoch()
    job.heartbeat_fields[0] = {"waiting_step": None, "busy_seconds": 600}
    job.run_for(3)
    assert (count_removals(job) == 0) == was_stopped


def create_rank_table():
    table = RankTable(0, 1)
    table.add_rank(Join(0, 0, 1, 7, ADDRESS, RankDescription(None, "layout", 1, 10, True)), 0.0)
    return table


def test_work_between_two_iterations_is_no_busy_time_of_the_next_step():
    table = create_rank_table()
    table.record_message(0, RankHeartbeat(), 50.0)
    table.record_message(0, SetFinalStep(20), 50.0)
    assert table.summarize_heartbeats(50.25, 0.5).busy_seconds == 0.25


@parametrize_trigger("first_seconds", 35, 45, "it cannot be told from a hang")
def test_first_computation_may_be_far_slower_than_all_earlier_ones(first_seconds):
    job = start_training_job(2, 2)
    restart_group(job, 1)
    report_busy_groups(job, [1], first_seconds)
    check_promise(count_removals(job) == 1, job.get_status().group_details)


def interrupt_rank(job, seconds, *, is_leader, is_paused=False, is_blocked=False):
    """Let the rank of group 0 send one heartbeat per second, as between GIL holds or pauses."""
    table, keep_alive = create_rank_table(), messages.KeepAlive(0, 0, 7)
    table.record_message(0, RankHeartbeat(is_blocked=True), job.now)
    for tick in range(1, 20 * seconds):
        if is_running := tick % 20 == 0:
            if is_leader:
                table.reset_silence_timers(job.now)
            table.record_message(0, RankHeartbeat(is_blocked), job.now)
        elif not is_leader:
            table.record_message(0, keep_alive, job.now)
        elif not is_paused:
            job.send_message(OTHER_CONNECTION, replace(keep_alive, process_id=0))
        summary = table.summarize_heartbeats(job.now, 0.5)
        names = ("busy_seconds", "interrupted_seconds", "is_gil_held")
        job.heartbeat_fields[0] = {"waiting_step": None} | {n: getattr(summary, n) for n in names}
        job.responsive = job.responsive - {0} | ({0} if is_running or not is_leader else set())
        job.run_tick()


@pytest.mark.parametrize("is_leader", [True, False])
@pytest.mark.parametrize(("seconds", "is_removed"), [(38, False), (45, True)])
def test_loop_of_gil_holds_reaches_the_limit_of_a_job_wide_hang(is_leader, seconds, is_removed):
    job = start_training_job(1, 1)
    interrupt_rank(job, seconds, is_leader=is_leader)
    assert bool(count_removals(job)) == is_removed


@pytest.mark.parametrize("condition", ["is_paused", "is_blocked"])
def test_pauses_and_gil_holds_beside_a_waiting_training_thread_are_no_hang(condition):
    job = start_training_job(1, 1)
    interrupt_rank(job, 60, is_leader=True, **{condition: True})
    assert count_removals(job) == 0


def test_gil_holds_make_no_group_late():
    job = start_training_job(3, 2)
    interrupt_rank(job, 20, is_leader=True)
    assert count_removals(job) == 0


def test_hang_that_delays_an_acknowledgement_does_not_extend_its_own_limit():
    job = start_training_job(2, 2)
    report_busy_groups(job, range(2), 12)
    save_step(job)
    job.heartbeat_fields[0]["busy_seconds"] = 41
    job.run_for(3)
    assert count_removals(job) > 0


@pytest.mark.parametrize("group_count", [2, 3])
def test_work_after_a_drain_that_the_program_requested_is_no_hang(group_count):
    job = start_training_job(group_count, 2)
    job.positions[1] = None
    job.send_message(1, messages.Leave(can_step=True))
    report_busy_groups(job, [1], 50)
    assert get_group_state(job, 1) == "draining"


@pytest.mark.parametrize("epoch_number", [0, 1])
def test_rank_that_was_disconnected_during_its_drain_is_released(epoch_number, monkeypatch):
    monkeypatch.setattr(sessions, "_check_group_size", lambda *_: None)  # The job's size is 1.
    job = start_training_job(3, 2)
    job.send_message(1, messages.Leave(can_step=False, is_drain=True))
    job.wait_for_epoch()
    job.kill_groups(1)
    job.send_message(
        OTHER_CONNECTION, messages.Hello(1, 1, 2, 9, ADDRESS, epoch_number=epoch_number)
    )
    job.run_for(1)
    assert len(job.get_messages(messages.Release, OTHER_CONNECTION)) == epoch_number


@parametrize_trigger("is_own_request", False, True, "it cannot be told from work after `break`")
def test_hang_of_a_drained_group_is_detected(is_own_request):
    job = start_training_job(3, 2)
    job.positions[1] = None
    if is_own_request:
        job.send_message(1, messages.Leave(can_step=True))
    else:
        job.send_message(OTHER_CONNECTION, messages.Drain(1))
    report_busy_groups(job, [1], 5)
    job.heartbeat_fields[1]["busy_seconds"] = 100_000
    job.run_for(35)
    check_promise(get_group_state(job, 1) == "hung")


@parametrize_trigger("loses_packets", False, True, "a blocked all-reduce looks like a hang")
def test_group_whose_link_loses_large_packets_is_not_hung(loses_packets):
    """Group 2 sends heartbeats and waits in the all-reduce, which the others have finished."""
    job = start_training_job(3, 2)
    groups = (0, 1) if loses_packets else (0, 1, 2)
    job.acknowledge_step(*groups, value=create_value(job.next_step))
    job.run_for(40)
    check_promise(not any(message.is_hung for message in job.get_messages(messages.Exclude, 2)))
