"""A detected conflict lasts until both sides agree, and applies only to its own job."""

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import ScriptedJob, create_epoch, create_report

from epochfence.protocol.records import Conflict, TermRecord


@pytest.mark.parametrize("is_same_job", [True, False])
def test_logged_conflict_stalls_only_its_own_job(is_same_job):
    epoch = create_epoch(3, 2)
    job_id = epoch.job.job_id if is_same_job else "earlier job"
    conflict = Conflict(0, {2: 20}, has_diverged_log=False, job_id=job_id)
    job = ScriptedJob(3, 2, [TermRecord(epoch.term, conflict=conflict)])
    for group in (0, 1):
        job.connect_group(group, create_report(epoch, has_current_disk=True))
    job.run_for(1)
    assert ("two histories conflict" in (job.get_status().stall_reason or "")) == is_same_job


def stall_on_conflict(has_newer_holder):
    """All disks but that of group 3 are restored, and save other steps before group 3 returns."""
    runner, extra_term = ScenarioRunner(seed=0), "kill A\nstart A\nsleep 1\n" * 2
    runner.run_script("job group_count=4 min_replicas=3\nstart A,0,1,2,3\nsave-steps A 0,1,2,3")
    runner.run_script("\n".join(f"copy-disk {node}" for node in "A012"))
    if has_newer_holder:
        runner.run_script(f"{extra_term}change-epoch A")
    runner.run_script("save-steps A 0,1,2,3 10\npower-off 3")
    runner.run_script("\n".join(f"restore-disk {node}" for node in "A012"))
    runner.run_script("""
        abandon-history
        start A,0,1,2
        save-steps A 0,1,2
        start 3
        wait A 'stall_reason~lacks saved steps'
        sleep 1
        power-off 3
    """)
    return runner


@pytest.mark.parametrize("has_newer_holder", [False, True])
@pytest.mark.parametrize("fault", ["kill A", "lose-disk A", "lose-disk A\npower-off 0,1,2"])
def test_conflict_outlasts_its_service_while_the_holder_is_absent(fault, has_newer_holder):
    runner = stall_on_conflict(has_newer_holder)
    runner.run_script(f"""
        {fault}
        start A,0,1,2
        sleep 40
        expect A counters.commits=0 'stall_reason~two histories conflict' 'stall_reason~group 3'
    """)


@pytest.mark.parametrize("has_newer_holder", [False, True])
@pytest.mark.parametrize("remedy", ["start 3", "sleep 2\nforce A"])
def test_empty_disk_of_the_holder_or_a_force_ends_a_synced_conflict(remedy, has_newer_holder):
    runner = stall_on_conflict(has_newer_holder)
    runner.job.erase_disks(3)
    runner.run_script(f"lose-disk A\nstart A\n{remedy}\nwait A counters.commits>2\nsleep 3")
    runner.run_script("kill 3" * (remedy == "start 3"))
    runner.run_script("lose-disk A\nstart A\nsave-steps A 0,1,2")
