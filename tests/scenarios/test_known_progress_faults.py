"""Known issues in the detection of hangs, the selection of groups and the admission of learners."""

from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from msgspec.structs import replace
from scenarios.scripted_job import (
    ADDRESS,
    LAYOUTS,
    OTHER_CONNECTION,
    create_report,
    create_value,
    recover_job,
)
from scenarios.test_partitions import PartitionedJob
from scenarios.test_slow_admission import LEARNER, HealingJob

from epochfence.group.ranks import RankTable
from epochfence.protocol import service_messages as messages
from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.rank_messages import Join, RankDescription, RankHeartbeat
from epochfence.protocol.records import Schedule
from epochfence.protocol.schedule import (
    create_initial_schedule,
    find_batch_position,
    get_batch_index,
    select_warmup_batch,
)
from epochfence.quorum.hangs import JOB_HANG_SECONDS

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


@parametrize_trigger("update_seconds", 1.5, 3.5, "the usual computation time excludes the update")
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
    check_promise(count_removals(job) == 1, job.get_status().group_details)


@parametrize_trigger("first_seconds", 20, 40, "without a warm-up, the limit is progress_timeout")
def test_restarted_group_at_the_minimum_finishes_its_first_computation(first_seconds):
    job = start_training_job(2, 2)
    restart_group(job, 1)
    assert count_removals(job) == 1
    report_busy_groups(job, [1], first_seconds)
    check_promise(count_removals(job) == 1, job.get_status().group_details)


@parametrize_trigger("is_gil_held", False, True, "each GIL hold is subtracted from busy_seconds")
def test_loop_of_calls_reaches_the_limit_of_a_job_wide_hang(is_gil_held):
    table = RankTable(0, 1)
    table.add_rank(Join(0, 0, 1, 7, ADDRESS, RankDescription(None, "layout", 1, 10, True)), 0.0)
    for now in range(1, 101):
        if is_gil_held:
            table.reset_silence_timers(now)  # The leader treats its own GIL hold as a pause.
        table.record_message(0, RankHeartbeat(), now)
    busy_seconds = table.summarize_heartbeats(100, 0.5).busy_seconds
    check_promise(busy_seconds > JOB_HANG_SECONDS, busy_seconds)


@parametrize_trigger("failed_link_count", 6, 2, "the greedy selection starts with group 0")
def test_majority_continues_beside_a_partly_connected_group(failed_link_count):
    cluster, majority = PartitionedJob(11, "direct"), range(5, 11)
    cluster.cut_links(range(1, 5), majority)
    cluster.cut_links([0], majority[:failed_link_count])
    job = cluster.job
    step, deadline = job.next_step, job.now + 60
    while job.next_step == step and job.now < deadline:
        cluster.advance_groups()
        job.run_tick()
    check_promise(job.next_step > step, job.get_status().stall_reason)


class SlowLinkJob(HealingJob):
    """The learner spends its time per update in the fetch, which `replay_seconds` excludes."""

    def _create_position(self):
        return replace(super()._create_position(), replay_seconds=0.01)


@parametrize_trigger("fetch_seconds", 0.5, 4, "throttle_seconds excludes the fetch of an update")
def test_job_is_slowed_for_a_learner_behind_a_slow_link(fetch_seconds):
    cluster = SlowLinkJob(fetch_seconds)
    job, lags = cluster.job, []
    for deadline in (60, 120):
        while job.now < deadline and LEARNER not in job.epoch.groups:
            cluster.advance_groups()
            job.run_tick()
        lags.append(job.next_step - job.heartbeat_fields[LEARNER]["heal_progress"].step)
    check_promise(LEARNER in job.epoch.groups or lags[1] < lags[0], lags)


@parametrize_trigger("update_seconds", 1.5, 3.5, "the usual computation time excludes the update")
def test_group_that_ends_a_usual_update_last_is_not_removed(update_seconds):
    job = start_training_job(5, 3)
    for _ in range(5):
        save_step(job)
        report_busy_groups(job, range(5), update_seconds + COMPUTE_SECONDS)
    assert count_removals(job) == 0
    for group in range(4):
        job.heartbeat_fields.pop(group)
    job.run_for(0.3)
    check_promise(count_removals(job) == 0, job.get_status().group_details)


@parametrize_trigger("first_index", 3, 0, "a batch position counts earlier skips as consumed")
def test_continuing_job_does_not_warm_up_on_a_skipped_batch(first_index):
    previous = plan_schedule(Schedule(skipped=((first_index, 6),)), 1, [0], lookahead=2)
    initial = create_initial_schedule(find_batch_position(previous, 10))
    batch_index = select_warmup_batch(plan_schedule(initial, 1, [0], lookahead=2), 10)
    check_promise(batch_index not in range(first_index, 6), batch_index)


@mark_known_issue("the state `draining` hides `hung`, on which a launcher kills its group")
def test_drained_late_group_is_hung_after_the_progress_timeout():
    job = start_training_job(4, 2)
    job.positions[3] = None
    report_busy_groups(job, [3], 5)
    assert job.get_status().group_details[3].state == "late"
    job.send_message(OTHER_CONNECTION, messages.Drain(3))
    report_busy_groups(job, [3], 35)
    detail = job.get_status().group_details[3]
    assert detail.is_drain_confirmed
    check_promise(detail.state == "hung", detail.state)
