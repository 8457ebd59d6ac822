"""Known issues of a service whose log is older than that of another service."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner


@parametrize_trigger("service", "B", "A", "a forced recovery reads only its own service's log")
def test_forced_recovery_continues_from_a_step_in_the_memory_of_a_learner(service):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=2 min_replicas=1 service_count=3 lists_standbys=true
        start A,B,0,1
        save-steps A 0,1
        kill 1
        save-steps A 0
        kill A
        save-steps B 0
        hold 0 B Acknowledge
        wait-held 0
        start 1
        sleep 2
        lose-disk 0
        kill B
        start {service}
        sleep 3
        take-over {service}
        sleep 3
        force {service}
        sleep 60
    """)
    status = runner.job.get_active_service().machine.get_status()
    assert status.counters["commits"] or "cannot be rebuilt" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


@parametrize_trigger("fault", "lose-disk", "kill", "its log makes it ignore the new job's votes")
def test_standby_of_a_previous_job_takes_over(fault):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=3 min_replicas=2 service_count=3 lists_standbys=true
        start A,B,0,1,2
        save-steps A 0,1,2
        lose-disk A
        save-steps B 0,1,2
        {fault} B
        lose-disk 0,1,2
        abandon-history
        start A,B,0,1,2
        save-steps A 0,1,2
        sleep 3
        kill A
        sleep 60
    """)
    status = runner.job.services[1].machine.get_status()
    assert status.counters["commits"] or "with an empty --data-dir" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)
