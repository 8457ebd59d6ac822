"""Old copies of disks that no leader detects, such as block-level snapshots, lose no step."""

from pathlib import Path

import pytest
from scenarios.runner import ScenarioRunner


@pytest.mark.parametrize(
    "faults",
    [
        "lose-disk A,0\nrestore-disk 1\nrestore-disk 2\nstart A,0,1,2,3,4",
        "lose-disk A,0,1\nrestore-disk 2\nstart A,0,1,2,3,4",
        "lose-disk A\npower-off 0\nrestore-disk 1\nrestore-disk 2\nstart A,1,2,3,4",
    ],
    ids=["two old and one empty", "one old and two empty", "two old and one absent"],
)
def test_restarted_disks_are_no_proof_without_the_log(faults):
    ScenarioRunner(seed=0).run_script(f"""
        job group_count=5 min_replicas=3
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        copy-disk 1
        copy-disk 2
        kill 3,4
        save-steps A 0,1,2 10
        {faults}
        sleep 60
        expect A stall_kind=recovering 'stall_reason~lacks the log' stall_reason~--force
    """)


@pytest.mark.parametrize(
    ("faults", "service", "groups"),
    [
        ("power-off A,B,0,1,2,3,4\nstart A,0,1,2,3,4", "A", "0,1,2,3,4"),
        ("power-off A,B,0,1,2,3,4\nstart A,0,1,2,3", "A", "0,1,2,3"),
        ("power-off A,B,0,1,2\nlose-disk 3,4\nstart A,0,1,2,3,4", "A", "0,1,2,3,4"),
        ("power-off B,0,1,2,3,4\nlose-disk A\nstart A,0,1,2,3,4", "A", "0,1,2,3,4"),
        ("lose-disk A,0,1", "B", "2,3,4"),
        ("lose-disk A,0\npower-off 1\nstart 1", "B", "1,2,3,4"),
    ],
)
def test_ordinary_faults_need_no_operator(faults, service, groups):
    ScenarioRunner(seed=0).run_script(f"""
        job group_count=5 min_replicas=3 service_count=3 lists_standbys=true
        start A,B,0,1,2,3,4
        save-steps A 0,1,2,3,4
        sleep 3
        {faults}
        save-steps {service} {groups}
    """)


@pytest.mark.parametrize(
    "name",
    [
        "old-disk-refutes-no-step",
        "admitted-old-disk-refutes-no-step",
        "admitted-old-disks-lack-a-retained-step",
    ],
)
def test_old_log_that_proposed_the_epoch_drops_no_claimed_step(name):
    script = (Path(__file__).parent / "recovery" / f"{name}.txt").read_text()
    script = script.replace("copy-disk", "copy-disk A\ncopy-disk", 1)
    script = script.replace("lose-disk A", "restore-disk A").replace("force-unproven A", "")
    ScenarioRunner(seed=0).run_script(script)


@pytest.mark.parametrize("is_cloned", [False, True])
def test_clone_of_the_service_disk_wins_no_tie(is_cloned):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=2 min_replicas=2
        start A,0,1
        save-steps A 0,1
        copy-disk A
        replace-machine 1
        start 1
        wait A epoch>1
        save-steps A 0,1 10
        {"restore-disk" if is_cloned else "lose-disk"} A
        lose-disk 0
        restore-machine 1
        start A,0,1
        sleep 40
    """)
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] == 0 and "recover --force" in status.stall_reason


@pytest.mark.parametrize("groups", ["3", "2,3"])
def test_old_disks_beside_an_absent_holder_drop_no_saved_step(groups):
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=4 min_replicas=3\nstart A,0,1,2,3\nwait A saved_step=5")
    runner.run_script("\n".join(f"copy-disk {group}" for group in groups.split(",")))
    runner.run_script("sleep 0.05\nhold A 0,1,2,3 Directive\nwait A saved_step=6")
    saved_value = runner.job.invariants.saved[6]
    runner.run_script("lose-disk A\nrelease A\npower-off 0,1")
    for group in "23":
        runner.run_script(f"{'restore-disk' if group in groups else 'power-off'} {group}")
    runner.run_script("start A,0,2,3\nforce-unproven A")
    if groups == "3":
        runner.run_script("save-steps A 0,2,3")
    else:
        runner.run_script("""
            sleep 50
            expect A counters.commits=0 'stall_reason~waiting for group 1' stall_reason~--force
            start 1
            save-steps A 0,1,2,3
        """)
    assert runner.job.invariants.saved[6] == saved_value


@pytest.mark.parametrize("retained_count", [0, 2])
def test_two_old_disks_beside_an_absent_holder_keep_step_zero(retained_count):
    runner = ScenarioRunner(seed=0)
    options = f"retained_checkpoints={retained_count} has_distinct_states=true compute_seconds=1.0"
    runner.run_script(f"""
        job group_count=5 min_replicas=3 {options}
        start A,0,1,2,3,4
        wait-synced-epoch 1
        wait-synced-epoch 2
        copy-disk 1
        copy-disk 2
        wait A saved_step=0
        sleep 0.2
        lose-disk A
        restore-disk 1
        restore-disk 2
        power-off 0,3,4
    """)
    runner.run_script("start A,0,1,2,3\nsleep 50\nstart 4\nsave-steps A 0,1,2,3,4")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_two_old_disks_that_report_after_the_recovery_drop_no_retained_step(is_restarted):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=7 min_replicas=5 checkpoint_interval=6 compute_seconds=1.0
        start A,0,1,2,3,4,5,6
        wait A saved_step=5
    """)
    first, second, absent, *others = runner.job.invariants.last_epoch.holders
    intact = ",".join(map(str, others))
    runner.run_script(f"""
        copy-disk {first}
        copy-disk {second}
        wait A saved_step=6
        sleep 0.5
        lose-disk A
        restore-disk {first}
        restore-disk {second}
        power-off {absent},{intact}
        start A,{intact}
        force-unproven A
        sleep 45
        expect A counters.commits=0 stall_kind=missing_data
    """)
    if is_restarted:
        runner.run_script("kill A\nstart A\nsleep 15")
    runner.run_script(f"start {first},{second}\nsleep 55")
    runner.run_script(f"start {absent}\nsave-steps A 0,1,2,3,4,5,6")
