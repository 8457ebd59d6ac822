"""Groups heal while a recovery waits for absent groups, and nothing else happens."""

import copy

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.test_known_omissions import get_status

from epochfence.protocol.records import TermRecord, TransferRecord
from epochfence.protocol.service_messages import RequestSnapshot
from epochfence.testing.simulator.world import connect_processes

WAIT_REASON = "'stall_reason~all reporting groups have restarted'"
ALL_GROUPS = "0,1,2,3,4"


def start_job(options=""):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=5 min_replicas=3 has_distinct_states=true {options}
        start A,{ALL_GROUPS}
        save-steps A {ALL_GROUPS} 5
    """)
    return runner


def start_wait(runner, copy_seconds):
    runner.job.copy_speed = 1 / copy_seconds
    runner.run_script(f"start A,0,1,2,3\nsleep 10\nexpect A {WAIT_REASON}")


def list_learners(runner):
    return sorted(transfer.group for transfer in get_status(runner).transfers)


def restore_old_disks(runner, script):
    """Run `script`, and return the service and groups 0 to 3 to the disks that preceded it."""
    nodes = "A0123"
    runner.run_script("\n".join(f"copy-disk {node}" for node in nodes))
    runner.run_script(script)
    runner.run_script("\n".join(f"restore-disk {node}" for node in nodes))
    runner.run_script("power-off 4")


@pytest.mark.parametrize("group_size", [1, 2])
@pytest.mark.parametrize("fault", ["", "start 4", "kill A\nstart A", "disconnect A 1"])
def test_copy_of_40_seconds_overlaps_the_wait(fault, group_size):
    runner = start_job(f"group_size={group_size}")
    runner.run_script(f"power-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=40)
    runner.run_script(f"{fault}\nsleep 35\nexpect A counters.commits>1")
    runner.run_script(f"save-steps A 0,1,2,3{',4' * (fault == 'start 4')}")


def test_absent_group_gets_no_grace_period_after_the_wait():
    runner = start_job()
    runner.run_script(f"power-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=1)
    runner.run_script("sleep 22\nexpect A groups=0,1,2,3 counters.commits>1")


def test_wait_changes_no_disk_and_logs_only_transfers():
    runner = start_job("checkpoint_interval=2 retained_checkpoints=4 retention_interval=0.1")
    runner.run_script(f"save-steps A {ALL_GROUPS} 10\npower-off A,{ALL_GROUPS}")
    disks, log_length = copy.deepcopy(runner.job.disks), len(runner.job.service_disks[0])
    start_wait(runner, copy_seconds=1)
    assert list_learners(runner) == [0, 1, 2, 3]
    service, grants = runner.job.services[0], []
    client, server = connect_processes(runner.job.members[0][0], service)
    client.on_message = grants.append
    service.accept_connection(server)
    client.send_message(RequestSnapshot())
    runner.run_script(f"sleep 19\nexpect A {WAIT_REASON} counters.epochs=0")
    assert not grants
    for (old,), (new,) in zip(disks, runner.job.disks, strict=True):
        assert (old.chunks, old.progress) == (new.chunks, new.progress)
        assert old.membership.restore_points == new.membership.restore_points
    records = runner.job.service_disks[0][log_length:]
    assert {type(record) for record in records} == {TermRecord, TransferRecord}
    runner.run_script("save-steps A 0,1,2,3")
    assert grants


def test_late_group_with_later_steps_keeps_the_healed_groups_from_repeating_them():
    runner = start_job()
    restore_old_disks(runner, f"save-steps A {ALL_GROUPS} 5")
    saved_steps = dict(runner.job.invariants.saved)
    start_wait(runner, copy_seconds=1)
    assert list_learners(runner) == [0, 1, 2, 3]
    runner.run_script("start 4\nsleep 40\nexpect A counters.commits=0 'stall_reason~are old'")
    assert runner.job.invariants.saved == saved_steps


def test_late_acknowledgement_is_part_of_the_recovery():
    runner = start_job("group_size=2")
    runner.run_script(f"""
        hold 0,1,2,3 0,1,2,3 Apply
        wait-held 0,1,2,3
        sleep 0.2
        power-off A,{ALL_GROUPS}
        release 0,1,2,3
    """)
    steps = [disk.progress.acknowledgement.value.step for disk, _ in runner.job.disks]
    assert steps[4] > max(steps[:4])
    start_wait(runner, copy_seconds=1)
    runner.run_script("drop 0,1,2,3,4 A ProposalSynced\nstart 4\nsleep 1")
    assert runner.job.services[0].machine.state.adopted.value.step == steps[4]
    runner.run_script(f"release {ALL_GROUPS}\nkill A\nstart A\nsave-steps A {ALL_GROUPS}")


def test_report_of_a_later_step_restarts_the_heals_during_the_wait():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=7 min_replicas=4 group_size=2 has_distinct_states=true
        start A,0,1,2,3,4,5,6
        save-steps A 0,1,2,3,4,5,6 5
        copy-disk A
        save-steps A 0,1,2,3,4,5,6 2
        hold 0,1,2,3,4,6 0,1,2,3,4,6 Apply
        wait-held 0,1,2,3,4,6
        sleep 0.2
        power-off 0,1,2,3,4,5,6
        restore-disk A
        release 0,1,2,3,4,6
    """)
    commit = runner.job.invariants.saved[runner.job.invariants.saved_step]
    runner.run_script(f"start A,0,1,2,3,4\nsleep 5\nexpect A {WAIT_REASON}")
    state = runner.job.services[0].machine.state
    assert state.groups[0].position.step == commit.step - 1
    runner.run_script(f"start 5\nsleep 5\nexpect A {WAIT_REASON}")
    assert [group.position.checksums for group in state.groups[:6]] == [commit.checksums] * 6
    runner.run_script("save-steps A 0,1,2,3,4,5")


def test_loop_does_not_end_on_old_disks_during_the_wait():
    runner = start_job()
    runner.job.final_step = runner.job.invariants.saved_step - 2
    runner.run_script(f"power-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=1)
    assert list_learners(runner) == []
    assert all(member.is_alive for (member,) in runner.job.members[:4])


def test_empty_disk_is_not_bound_to_the_job_during_the_wait():
    runner = start_job("group_size=2")
    runner.run_script(f"lose-rank-disk 3 1\npower-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=1)
    assert list_learners(runner) == [0, 1, 2]
    runner.run_script("save-steps A 0,1,2,3")


def test_drain_during_the_wait_is_answered_at_once():
    runner = start_job()
    runner.run_script(f"power-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=40)
    runner.run_script("drain 3 --force\nsleep 1")
    assert [result.is_successful for result in runner.job.operator.drain_results] == [True]


def test_stop_request_during_the_wait_is_not_lost():
    runner = start_job()
    runner.run_script(f"power-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=1)
    runner.run_script(f"request-stop 3\nsleep 5\nexpect A {WAIT_REASON}")
    assert list_learners(runner) == [0, 1, 2]
    runner.run_script("sleep 30\nexpect A is_finished=True")


def test_force_during_the_wait_keeps_the_saved_steps():
    runner = start_job()
    job_id = get_status(runner).job_id
    runner.run_script(f"power-off A,{ALL_GROUPS}")
    start_wait(runner, copy_seconds=1)
    saved_steps = dict(runner.job.invariants.saved)
    runner.run_script("force A\nsleep 8\nexpect A counters.commits>1")
    assert get_status(runner).job_id != job_id
    assert saved_steps.items() <= runner.job.invariants.saved.items()
