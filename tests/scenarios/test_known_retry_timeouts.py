"""A known issue: the time for which a group blocks a step accumulates over the step's attempts."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.scripted_job import recover_job

from epochfence.protocol import service_messages as messages


@parametrize_trigger("attempt_seconds", 1.0, 2.0, "a new attempt resets no blocking timer")
def test_retried_step_removes_no_group_within_its_progress_timeout(attempt_seconds):
    job = recover_job(3, 3, progress_timeout=3.0)
    job.heartbeat_fields[1] = {"waiting_step": None, "busy_seconds": 1.0}
    job.run_for(attempt_seconds)
    attempt = job.get_messages(messages.Directive, 0)[-1].attempt
    job.send_message(0, messages.GradientRejected(job.epoch.number, job.next_step, attempt))
    job.run_for(attempt_seconds)
    assert any(each.attempt > attempt for each in job.get_messages(messages.Directive, 1))
    check_promise(job.get_status().counters["removals"] == 0, job.epoch.cause)
