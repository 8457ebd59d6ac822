"""A job at its minimum waits for no warm-up, since each one delays its next step."""

from jobs.known_issues import check_promise, parametrize_trigger


@parametrize_trigger("warmup_check", "false", "true", "the check computes two warm-ups")
def test_stalled_job_waits_for_no_warmup(start_job, warmup_check):
    environment = {"EPOCHFENCE_WARMUP_CHECK": warmup_check}
    job = start_job(min_replicas=3, compile_seconds=1, environment=environment)
    job.wait_for_more_steps()
    job.restart(*job.get_members(2))
    job.wait_for_more_steps(5)
    check_promise(not (warmups := job.get_events("compute", is_warmup=True)), warmups)
