"""A repeated command saves a claimed step of a later one only if it can reproduce that step."""

import pytest
from scenarios.test_runs import ProgramRunner


def repeat_first_command(monkeypatch, group_count, first_stage="", second_stage=""):
    """Step 6, the first of the second command, is acknowledged and not committed."""
    groups = ",".join(map(str, range(group_count)))
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script(f"""
        job group_count={group_count} min_replicas=2 final_step=5
        name-stages {groups} '{first_stage}'
        start A,{groups}
        wait-finished {groups} 5
        hold {groups} A Acknowledge
        name-stages {groups} '{second_stage}'
        start-run {groups} 30
        wait-held {groups}
        kill A,{groups}
        release {groups}
        start A
        name-stages {groups} '{first_stage}'
        start-run {groups} 5
    """)
    return runner


@pytest.mark.parametrize(("group_count", "changed_groups"), [(2, "0"), (3, "0,1")])
def test_remaining_group_skips_the_claimed_step(monkeypatch, group_count, changed_groups):
    runner = repeat_first_command(monkeypatch, group_count, "first", "second")
    runner.run_script(f"change-update {changed_groups}\nsleep 70")
    assert all(group[0].has_exited_cleanly for group in runner.job.members)
    assert [group[0].finished_step for group in runner.job.members] == [5] * group_count
    groups = ",".join(map(str, range(group_count)))
    runner.run_script(f"name-stages {groups} second")
    runner.run_script(f"start-run {groups} 30\nwait-finished {groups} 30")


def test_enough_remaining_groups_save_the_claimed_step(monkeypatch):
    runner = repeat_first_command(monkeypatch, 3)
    runner.run_script("change-update 0\nwait-finished 1,2 6")
