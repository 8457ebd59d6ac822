"""A standby takes no term in which it would lack as many groups as the active service."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.leader import LeaderShell

START = """
job group_count=3 min_replicas=2 group_size=2 service_count=3 lists_standbys=true
start A,B,C,0,1,2
save-steps A 0,1,2
kill 2
save-steps A 0,1
sleep 3
"""


def get_highest_term(runner):
    return max(service.machine.get_status().term for service in runner.job.iter_services())


@pytest.mark.parametrize("seed", range(3))
def test_silent_rank_below_the_minimum_causes_no_takeover(seed):
    runner = ScenarioRunner(seed)
    runner.run_script(START)
    term, rank = get_highest_term(runner), runner.job.members[1][1]
    rank.is_paused = True
    runner.run_script("sleep 30")
    assert get_highest_term(runner) == term
    rank.resume()
    runner.run_script("save-steps A 0,1")


def test_hung_disk_of_a_leader_causes_no_takeover_loop(monkeypatch):
    runner = ScenarioRunner(0)
    runner.run_script(START)
    term, leader = get_highest_term(runner), runner.job.members[1][0].leader
    complete_write = LeaderShell._complete_write
    monkeypatch.setattr(
        LeaderShell, "_complete_write", lambda shell: shell is leader or complete_write(shell)
    )
    runner.run_script("sleep 1\nkill A\nsleep 40")
    assert get_highest_term(runner) <= term + 1


def test_report_of_a_group_with_a_silent_rank_completes_a_proof():
    runner = ScenarioRunner(0)
    runner.run_script(
        """
        job group_count=3 min_replicas=1 group_size=2 service_count=3 lists_standbys=true
        start A,B,C,0,1,2
        save-steps A 0,1,2
        sleep 3
        """
    )
    runner.job.members[1][1].is_paused = True
    runner.run_script("save-steps A 0,2\nkill A\nsave-steps B 0,2")
