"""The audit in the simulator, whose invariants fail if a wrong gradient is saved."""

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.test_fixed_batch import check_consecutive_batches

from epochfence import ConfigurationError
from epochfence.protocol.fixed_planning import plan_fixed_schedule
from epochfence.protocol.pool import Cordon, CordonMachine, MachineRecord, MachineReport, PoolShape
from epochfence.protocol.records import NO_STEP, Schedule
from epochfence.quorum.pool_view import create_job_view
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.steps.audit import plan_admission_audits
from epochfence.testing.simulator.supervision import wait_for_steps


def start_job(group_count, options="", min_replicas=2, audit_interval=4):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job {group_count=} {min_replicas=} batches_per_step=12 {audit_interval=} {options}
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


@pytest.mark.parametrize("fault", ["kill A\nstart A", "lose-disk A\nstart A", "power-off A"])
def test_verdict_outlasts_the_term_of_the_service(fault):
    runner, job = start_job(5, "service_count=3 lists_standbys=true")
    job.faulty_groups[1] = "wrong"
    runner.run_script("start B\nsave-steps A 0,2,3,4 8")
    del job.faulty_groups[1]  # An intermittent fault would pass the audit of an admission.
    runner.run_script(f"{fault}\nsleep 45")
    status = job.get_active_service().machine.get_status()
    assert status.groups == (0, 2, 3, 4) and status.counters["commits"] > 20
    assert "failed the audit of step 4" in status.group_details[1].detail


@pytest.mark.parametrize("fault", ["kill 1\nstart 1", "power-off A,0,1,2,3\nstart A,0,1,2,3"])
def test_first_contribution_of_an_admitted_group_is_audited(fault):
    runner, job = start_job(4, audit_interval=100_000)
    runner.run_script("save-steps A 0,1,2,3 5")
    step = job.invariants.saved_step
    job.faulty_groups[1] = "wrong"
    runner.run_script(f"{fault}\nwait A 'group_details.1.detail~failed the audit'")
    runner.run_script("save-steps A 0,2,3 5")
    later_rows = [row for s, row in job.invariants.branch.saved_batches.items() if s > step + 1]
    assert later_rows and not any(1 in row for row in later_rows)


def test_stall_names_the_group_that_an_audit_keeps_out():
    runner, job = start_job(3, min_replicas=3)
    job.faulty_groups[1] = "wrong"
    runner.run_script("wait A 'stall_reason~group 1 failed an audit' is_starting=False")
    runner.run_script("kill A\nstart A\nsleep 45\nexpect A saved_step=3")
    del job.faulty_groups[1]
    runner.run_script("kill 1\nstart 1\nsave-steps A 0,1,2 8")


def test_audit_of_an_admitted_spare_waits_for_its_first_contribution():
    counts = ((1, 2), (50, 3))
    first = plan_fixed_schedule(Schedule(), 1, (0, 1, 2, 3), counts, admitted=(0, 1, 2, 3))
    audits = plan_admission_audits(Schedule(), first, (0, 1, 2, 3), (0, 1, 2, 3))
    assert audits == {0: 1, 1: 1, 2: 50, 3: NO_STEP}
    first = replace(first, admission_audits=audits)
    second = plan_fixed_schedule(first, 10, (0, 2, 3), counts)
    assert plan_admission_audits(first, second, (0, 2, 3), ()).keys() == {2, 3}


@pytest.mark.parametrize(("name", "expected_groups"), [("host", "0,1,2"), ("unknown", "0,2")])
def test_uncordon_ends_the_verdict_of_a_cordoned_machine(name, expected_groups):
    runner, job = start_job(3)
    job.faulty_groups[1] = "wrong"
    runner.run_script("save-steps A 0,2\nreach 1 none\ndisconnect 1 A")
    del job.faulty_groups[1]
    service = job.get_active_service().machine
    record = MachineRecord("id", cordon=Cordon("audit", "its group 1 failed the audit"))
    service.handle_message(-1, MachineReport(record, PoolShape(1, 1), 1, "host"), job.world.now)
    runner.run_script("sleep 1")
    service.handle_message(-2, CordonMachine(name, is_cordoned=False), job.world.now)
    runner.run_script(f"reach 1 A\nsleep 30\nexpect A groups={expected_groups}")
