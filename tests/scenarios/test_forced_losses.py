"""A force drops no step without naming it, and a replaced job's disks stay out of the new job."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Recover
from epochfence.testing.simulator.invariants import InvariantError


def diagnose_stall(runner):
    """Return the answer to `recover` without `--force`."""
    results = []
    runner.job.operator._send_command(runner.job.services[0], Recover(), results.append)
    runner.run_script("sleep 0.1")
    return results[0]


def force_recovery_beside_an_old_disk():
    """Groups 0, 2 and 4 hold one chunk of saved step 6. Return the runner and the current disk."""
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=6 min_replicas=4
        start A,0,1,2,3,4,5
        wait A saved_step=5
        copy-disk 0
        sleep 0.05
        hold A 0,1,2,3,4,5 Directive
        wait A saved_step=6
    """)
    current_disk = runner.job.disks[0][0].copy_disk()
    runner.run_script("""
        lose-disk A,2,4
        restore-disk 0
        power-off 1,3,5
        release A
        start A,0,1,2,3,4,5
        force-unproven A
        sleep 30
        expect A counters.commits=0 stall_kind=missing_data
        expect A 'stall_reason~step 6 may have been saved'
    """)
    return runner, current_disk


def test_current_disk_restores_a_saved_step_after_a_force_without_it():
    runner, current_disk = force_recovery_beside_an_old_disk()
    saved_value = runner.job.invariants.saved[6]
    runner.run_script("power-off 0")
    runner.job.disks[0][0] = current_disk
    runner.run_script("start 0\nsave-steps A 0,1,2,3,4,5")
    assert runner.job.invariants.saved[6] == saved_value


def test_force_that_drops_an_acknowledged_step_names_it():
    runner, _ = force_recovery_beside_an_old_disk()
    assert "abandons step 6, which may have been saved" in diagnose_stall(runner).risk
    runner.run_script("abandon-history\nforce A\nsave-steps A 0,1,2,3,4,5")


@pytest.mark.parametrize("epoch_change_count", [0, 6])
def test_unadmitted_disk_of_a_replaced_job_is_refused(epoch_change_count):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        lose-disk 3
        save-steps A 0,1,2
        drop 3 A Position
        start 3
        wait-sent 3 A Report
        sleep 0.5
        change-epoch A
        wait-sent 3 A ProposalSynced
        kill 3
        release 3
    """)
    membership = runner.job.disks[3][0].membership
    assert membership.epoch and not membership.has_participated
    runner.run_script("""
        lose-disk A,0,1,2
        start A,0,1,2
        sleep 1
        abandon-history
        force A
        save-steps A 0,1,2
    """)
    runner.run_script("change-epoch A\nsleep 1\n" * epoch_change_count)
    new_epoch = runner.job.invariants.last_epoch
    assert (membership.epoch.number <= new_epoch.number) == bool(epoch_change_count)
    runner.run_script("""
        allow-refusal 3
        reset-counts
        start 3
        sleep 5
        change-epoch A
        sleep 5
        expect A groups=0,1,2 counters.refused_connections>0
        expect-sent 3 A ProposalSynced 0
    """)
    runner._refusable_hosts.clear()
    with pytest.raises(InvariantError, match=f"belongs to job {membership.epoch.job.job_id}"):
        runner.run_script("sleep 5")
