"""Stalls that contradict P5 or P7. In each, the reports equal those of a job with later steps."""

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from scenarios.runner import ScenarioRunner

THREE_GROUPS = "job group_count=3 min_replicas=2\nstart A,0,1,2\nsave-steps A 0,1,2\n"
FORCED_GROUP = """job group_count=3 min_replicas=1
start A,0,1,2
save-steps A 0,1,2
lose-disk A,1,2
start A
sleep 5
force A
save-steps A 0
"""
CASES = {
    "absent group at the first start": (
        "job group_count=5 min_replicas=3\nstart A,0,1,2,3",
        "A 'stall_reason~group 4' stall_reason~--new-job",
    ),
    "two lost disks of three": (
        THREE_GROUPS + "lose-disk A,0,1\nstart A,0,1",
        "A 'stall_reason~groups 0, 1' stall_reason~--force",
    ),
    "bare majority after a power loss": (
        THREE_GROUPS + "power-off A,0,1,2\nstart A,0,1",
        "A 'stall_reason~for group 2' stall_reason~--force",
    ),
    "one absent group and one lost disk of three, with a running service": (
        THREE_GROUPS + "kill 2\nlose-disk 1\nstart 1",
        "A stall_kind=unconfirmed_epoch 'stall_reason~for group 2' stall_reason~--force",
    ),
    "lost machine in the first step after a shrink": (
        THREE_GROUPS
        + """resize A 1 1
        hide-epoch-start A 0
        cancel-commands
        lose-disk A,0
        release A
        start A,0""",
        "A 'stall_reason~disks of group 0' stall_reason~--force",
    ),
    "lost disk and restarted service before two added groups have joined": (
        THREE_GROUPS + "resize A 5 3\nwait-result 'is complete'\nlose-disk A,0\nstart A,0,3,4",
        "A 'stall_reason~groups 0, 3, 4' stall_reason~--force",
    ),
    "lost disk before two added groups have joined": (
        THREE_GROUPS + "resize A 5 3\nwait-result 'is complete'\nlose-disk 2\nstart 2,3,4",
        "A 'stall_reason~groups 2, 3, 4' stall_reason~--force",
    ),
    "restart of a minority that trains alone": (
        """job group_count=3 min_replicas=1
        start A,0,1,2
        save-steps A 0,1,2
        kill 0,2
        save-steps A 1
        kill 1
        start 1""",
        "A 'stall_reason~for groups 0, 2' stall_reason~--force",
    ),
    "restart of the only group after a forced recovery": (
        FORCED_GROUP + "kill 0\nstart 0",
        "A 'stall_reason~for groups 1, 2' stall_reason~--force",
    ),
    "two lost disks of four, of which one was replaced in an epoch whose start is lost": (
        """job group_count=4 min_replicas=2
        start A,0,1,2,3
        save-steps A 0,1,2,3
        lose-disk 3
        save-steps A 0,1,2
        start 3
        hide-epoch-start A 0,1,2,3
        lose-disk A,0
        release A
        start A,0""",
        "A 'stall_reason~disks of groups 0, 3' stall_reason~--force",
    ),
    "restarted bare majority beside an old disk that an unfinished epoch change removes": (
        """job group_count=5 min_replicas=3
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        copy-disk 3
        save-steps A 0,1,2,3,4 5
        drop 0,1,2,4 A ProposalSynced
        restore-disk 3
        wait-sent 0,1,2,4 A ProposalSynced
        power-off A,0,1,2,4
        release 0,1,2,4
        start A,0,1,3,4""",
        "A 'stall_reason~for group 2' stall_reason~--force",
    ),
    "one absent group and one lost disk of four": (
        """job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        lose-disk A,2,3
        start A,2""",
        "A 'stall_reason~for group 3' stall_reason~--force",
    ),
    "incomplete update that only one restarted holder refutes": (
        """job group_count=7 min_replicas=4 group_size=2
        start A,0,1,2,3,4,5,6
        save-steps A 0,1,2,3,4,5,6
        hold 0,3,5 0,3,5 Apply
        wait-held 0,3,5
        wait-sent 1,2,4,6 A Acknowledge
        power-off A,0,1,2,3,4,5,6
        release 0,3,5
        start A,0,1,2,4,6""",
        "A stall_kind=missing_data 'stall_reason~for groups 3, 5' stall_reason~--force",
    ),
    "takeover with a bare majority and a restarted machine": (
        """job group_count=3 min_replicas=2 service_count=3 lists_standbys=true
        start A,B,0,1,2
        save-steps A 0,1,2
        sleep 3
        power-off A,0,1
        start 1""",
        "B 'stall_reason~for group 0' stall_reason~--take-over",
    ),
}


def run_case(name):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"{CASES[name][0]}\nsleep 60")
    return runner


@pytest.mark.parametrize("name", CASES)
def test_stall_names_its_groups_and_its_command(name):
    run_case(name).run_script(f"expect {CASES[name][1]}")


@mark_known_issue("no proof is possible without the named groups")
@pytest.mark.parametrize("name", CASES)
def test_healthy_minimum_resumes_without_an_operator(name):
    service = CASES[name][1][0]
    mismatch = run_case(name)._find_mismatch(service, ["counters.commits>0", "stall_kind=None"])
    check_promise(mismatch is None, mismatch)


@pytest.mark.parametrize(
    ("name", "groups"),
    [
        ("two lost disks of three", "0,1,2"),
        ("bare majority after a power loss", "0,1"),
        ("one absent group and one lost disk of three, with a running service", "0,1"),
        ("one absent group and one lost disk of four", "0,1,2"),
        ("lost disk before two added groups have joined", "0,1,2,3,4"),
    ],
)
def test_force_ends_the_stall_and_keeps_every_saved_step(name, groups):
    runner = run_case(name)
    saved = dict(runner.job.invariants.saved)
    runner.run_script(f"force A\nsave-steps A {groups}")
    assert saved.items() < runner.job.invariants.saved.items()


@pytest.mark.parametrize("name", [n for n in CASES if "epoch change" in n or "start is lost" in n])
def test_force_ends_a_stall_after_an_interrupted_epoch_change(name):
    """One old disk does not require the stall, so the simulated operator does not excuse it."""
    runner, has_old_disk = run_case(name), "old disk" in name
    saved = dict(runner.job.invariants.saved)
    if has_old_disk:
        runner.job.restored_groups.add(3)
    runner.run_script("resolve-stall A\nsleep 1")
    assert runner.job.operator.has_forced_recovery != has_old_disk
    runner.run_script("force A\n" * has_old_disk + "wait A counters.commits>1")
    assert saved.items() < runner.job.invariants.saved.items()


@pytest.mark.parametrize(
    "script",
    [
        FORCED_GROUP.replace("min_replicas=1", "min_replicas=1 has_launchers=true"),
        FORCED_GROUP + "resize A 1 1\nwait-result 'is complete'\n",
    ],
    ids=["launcher", "shrink"],
)
def test_launcher_or_shrink_avoids_a_second_force(script):
    ScenarioRunner(seed=0).run_script(f"{script}kill 0\nstart 0\nsleep 1\nsave-steps A 0")


def test_half_of_the_disks_need_a_force_after_a_service_restart():
    ScenarioRunner(seed=0).run_script("""
        job group_count=2 min_replicas=2
        start A,0,1
        save-steps A 0,1
        kill A,0
        lose-disk 1
        start A,0,1
        force-unproven A 'only 1 groups with intact data directories persisted it'
        save-steps A 0,1
    """)


def test_operator_forces_one_intact_disk_beside_an_old_and_an_empty_one():
    """The reports equal those of recovery/old-disk-breaks-no-tie.txt, which has later steps."""
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=3\nstart A,0,1,2\nsave-steps A 0,1,2")
    old_disk = runner.job.disks[0][0].copy_disk()
    runner.run_script("save-steps A 0,1,2 5\npower-off 0\nlose-disk 1")
    runner.job.replace_disk(0, 0, old_disk)
    runner.run_script("""
        start 0,1
        sleep 20
        expect A 'stall_reason~only 1 groups with intact data directories persisted it'
        resolve-stall A
        wait A epoch>1
        save-steps A 0,1,2
    """)


@parametrize_trigger("holders", "0,1", "0,1,2", "no heal reads the memory of a removed group")
def test_removed_group_restores_a_lost_checkpoint_from_its_memory(holders):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 checkpoint_interval=8
        start A,0,1,2
        save-steps A 0,1,2 70
        drop 0,1 A CheckpointWritten
        resize A 2 2
        save-steps A 0,1 4
        power-off A,0,1
        release 0,1
    """)
    for group in map(int, holders.split(",")):
        runner.job.invariants.disk_losses.record_loss(group, 0)
    for step in runner.job.invariants.saved:
        runner.run_script(f"delete-checkpoint {holders} {step}")
    runner.run_script("start A,0,1\nsleep 30")
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] or "cannot be rebuilt" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


@pytest.mark.parametrize("is_proposed", [False, True])
def test_original_disks_resume_after_their_replacements_are_discarded(is_proposed):
    """All three original disks and the service's log are intact, and epoch 2 never starts."""
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""{THREE_GROUPS}
        replace-machine 1
        replace-machine 2
        reach 1,2 {"A" if is_proposed else "none"}
        start 1,2
        sleep 10
        expect A epoch=1 {"stall_kind=unconfirmed_epoch" if is_proposed else ""}
        kill A
        restore-machine 1
        restore-machine 2
        reach 1,2 A
        start A,1,2
        sleep 60
    """)
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"], status.stall_reason
