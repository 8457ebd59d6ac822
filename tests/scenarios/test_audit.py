"""The audit in the simulator, whose invariants fail if a wrong gradient is saved."""

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.test_fixed_batch import check_consecutive_batches

from epochfence import ConfigurationError
from epochfence.quorum.pool_view import create_job_view
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.supervision import wait_for_steps


def start_job(group_count, options=""):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count={group_count} min_replicas=2 batches_per_step=12 audit_interval=4 {options}
        start A,{",".join(map(str, range(group_count)))}
        wait A saved_step=2
    """)
    return runner, runner.job


@pytest.mark.parametrize(("group_count", "loser"), [(3, 0), (3, 2), (5, 1)])
def test_audit_interval_removes_the_faulty_group_until_its_launcher_changes(group_count, loser):
    runner, job = start_job(group_count, "group_size=2")
    job.faulty_groups[loser] = "wrong"
    runner.run_script("wait A saved_step=30")
    service = job.get_active_service().machine
    status = service.get_status()
    assert loser not in status.groups and len(status.groups) == group_count - 1
    assert f"group {loser} failed the audit of step 4" in status.recent_epochs[-1].cause
    assert create_job_view(service.state, None).groups[loser].audit_failure[0] == (1,)
    check_consecutive_batches(job)
    del job.faulty_groups[loser]
    runner.run_script(f"kill {loser}")
    wait_for_steps(job, list(range(group_count)), 20)
    assert len(service.get_status().groups) == group_count


@pytest.mark.parametrize(("group_count", "advice"), [(2, "add a third"), (3, "deterministic")])
def test_undecided_audit_blames_nobody_and_saves_nothing(group_count, advice):
    runner, job = start_job(group_count)
    job.faulty_groups.update((group, f"wrong {group}") for group in range(1, group_count))
    runner.run_script("wait A stall_kind=audit_mismatch\nsleep 70\nexpect A saved_step=3 epoch=1")
    assert advice in job.get_active_service().machine.get_status().stall_reason
    job.faulty_groups.clear()
    runner.run_script("wait A saved_step=9")


@pytest.mark.parametrize("route", ["1 A AuditReport", "A 1 AuditDirective"])
def test_audit_survives_a_lost_message(route):
    runner, _ = start_job(3)
    runner.run_script(f"""
        hold {route}
        sleep 0.6
        expect A saved_step=3
        disconnect A 1
        release A,1
        wait A saved_step=9 epoch=1
    """)


def test_audit_needs_a_fixed_global_batch():
    with pytest.raises(ConfigurationError, match="--audit-interval needs --batches-per-step"):
        QuorumSettings(3, 2, audit_interval=10)


def test_corrupt_state_in_an_audited_step_is_healed_and_blames_nobody():
    runner, job = start_job(3)
    runner.run_script("wait A saved_step=3")
    member = job.members[1][0]
    member.on_compute = lambda _: member.flip_state_bit()  # That computation is the probe.
    member.on_verified = lambda: None  # It delays the verification.
    runner.run_script("wait A saved_step=40")
    service = job.get_active_service().machine
    assert service.get_status().groups == (0, 1, 2) and service.get_status().epoch > 1
    assert not service.state.suspicion.audit_failures
