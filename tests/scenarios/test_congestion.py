"""Symptoms of a saturated network that must remove no group."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import COMMIT, ScriptedJob, create_epoch, create_report, recover_job

from epochfence.protocol import service_messages as messages


def fail_attempt(job, group, peer):
    attempt = job.create_acknowledgement(0).attempt
    job.send_message(group, messages.ReduceFailed(1, 11, attempt, (peer,), "reset"))
    job.wait_until(lambda: job.create_acknowledgement(0).attempt != attempt)


def test_silent_link_counts_only_once_the_all_reduce_has_stopped_everywhere():
    job = recover_job()
    job.heartbeat_fields[2]["unreachable"] = (3,)
    job.heartbeat_fields[0]["is_receiving"] = True
    job.run_for(10)
    assert job.epoch.number == 1
    job.heartbeat_fields[0].clear()
    assert job.wait_for_epoch().groups == (0, 1, 2)


def test_late_heartbeats_are_a_stall_only_once_the_all_reduce_has_stopped():
    job = recover_job()
    job.responsive -= {1, 2, 3}
    job.heartbeat_fields[0]["is_receiving"] = True
    job.run_for(3)
    assert job.get_status().stall_reason is None
    job.heartbeat_fields[0].clear()
    job.run_for(0.1)
    assert job.get_status().stall_kind == "below_minimum"


@pytest.mark.parametrize(("checksums", "is_kept"), [(COMMIT.value.checksums, True), ((), False)])
def test_admitted_learner_may_miss_the_start_of_its_epoch(checksums, is_kept):
    previous = create_epoch()
    job, report = ScriptedJob(log=[previous, COMMIT]), create_report(previous)
    for group in previous.groups:
        job.connect_group(group, report)
    epoch = job.wait_for_epoch()
    assert 3 in epoch.groups
    job.disconnect_group(3)
    job.clear_messages()
    membership = replace(report.membership, term=epoch.term, proposals=(epoch,))
    job.connect_group(3, replace(report, membership=membership, learner_checksums=checksums))
    assert any(message.addresses for message in job.get_messages(messages.Directive, 3)) is is_kept
    assert bool(job.get_messages(messages.Exclude, 3)) is not is_kept


def test_failures_of_different_links_do_not_add_up():
    job = recover_job()
    for link in [(2, 3), (0, 1), (1, 2), (3, 2)]:
        fail_attempt(job, *link)
        assert job.epoch.number == 1
    fail_attempt(job, 2, 3)
    assert job.epoch.groups == (0, 1, 2)


@parametrize_trigger("backoff_seconds", 1.0, 6.4, "a long backoff looks like a failed link")
def test_connection_in_its_retransmission_backoff_removes_no_group(backoff_seconds):
    """Linux 6.15 caps the backoff at 1 s. Earlier kernels reach 6.4 s after five more losses."""
    job = recover_job()
    job.heartbeat_fields[2]["unreachable"] = (3,)
    job.run_for(backoff_seconds)
    job.heartbeat_fields[2].clear()
    job.run_for(1)
    check_promise(job.get_status().counters["removals"] == 0, job.epoch.cause)


@parametrize_trigger("compute_seconds", 1, 30, "the next step starts only after the copy")
def test_step_follows_a_copy_of_40_seconds_within_the_limit_of_p5(compute_seconds):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=3 has_distinct_states=true
        start A,0,1,2
        save-steps A 0,1,2
        lose-disk 2
        sleep 2
    """)
    get_status = runner.job.services[0].machine.get_status
    next_step = get_status().saved_step + 2  # The others may have applied one more step.
    runner.job.copy_speed, runner.job.compute_seconds = 1 / 40, compute_seconds
    runner.run_script("start 2\nsleep 39")
    assert get_status().transfers
    runner.run_script("sleep 21")
    check_promise(get_status().saved_step >= next_step, get_status().stall_reason)


@pytest.mark.parametrize(
    ("attempt", "min_replicas", "removal_count"), [(0, 2, 1), (1, 2, 0), (0, 3, 0)]
)
def test_member_that_reconnects_without_its_directive_is_removed(
    attempt, min_replicas, removal_count
):
    job = recover_job(3, min_replicas)
    fail_attempt(job, 0, 1)
    report = create_report(job.epoch, attempt=attempt)
    job.positions[2] = None
    for _ in range(4):
        job.run_for(2)
        job.disconnect_group(2)
        job.connect_group(2, report)
    job.run_for(0.5)
    assert job.get_status().counters["removals"] == removal_count


@pytest.mark.parametrize(("is_receiving", "group_count"), [(True, 5), (False, 4)])
def test_probe_that_an_all_reduce_has_delayed_removes_no_group(is_receiving, group_count):
    job = recover_job(7, 3)
    job.heartbeat_fields[5]["unreachable"] = (6,)
    job.wait_for_epoch()
    job.heartbeat_fields[5].clear()
    job.wait_until(lambda: job.get_messages(messages.ProbeLinks, 0))
    job.heartbeat_fields[2]["is_receiving"] = is_receiving
    job.run_for(0.2)
    job.send_message(0, messages.LinksProbed((1,)))
    job.heartbeat_fields[2].clear()
    job.heartbeat_fields[3]["unreachable"] = (4,)
    assert len(job.wait_for_epoch().groups) == group_count
