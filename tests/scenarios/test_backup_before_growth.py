"""One old disk is a proof for a job of one group, which may have grown since."""

from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Resize


def test_cold_start_waits_for_the_other_groups_of_the_options():
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=1 min_replicas=1\nstart A,0\nsave-steps A 0\ncopy-disk 0")
    runner.job.operations.prepare_growth(Resize(3, 2))
    runner.run_script("""
        save-steps A 0
        resize A 3 2
        start 1,2
        save-steps A 0,1,2 30
        power-off 1,2
        lose-disk A
        restore-disk 0
        start A,0
        sleep 20
        expect A stall_kind=recovering 'stall_reason~waiting for groups 1, 2 for up to 30 s'
        start 1,2
        force-unproven A
        save-steps A 0,1,2
    """)
