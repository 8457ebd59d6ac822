"""A growth adds a group that an earlier shrink has released."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner


@parametrize_trigger("keeps_disk", False, True, "a released directory waits for no growth")
def test_restarted_surplus_group_waits_for_a_growth(keeps_disk):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        resize A 3 3
        wait-result 'is complete'
        wait-released 3
        power-off A,0,1,2
    """)
    operations = runner.job.operations
    if keeps_disk:
        runner.job.disks[3][:] = operations.released_disks[3]
    runner.run_script("""
        start A,0,1,2,3
        save-steps A 0,1,2
        sleep 20
    """)
    check_promise(3 not in operations.released_groups)
    runner.run_script("resize A 4 3\nsave-steps A 0,1,2,3")
