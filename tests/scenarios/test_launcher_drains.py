"""The groups of a signalled launcher leave on one step, however late its further commands are."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Drain


@pytest.mark.parametrize(("launcher_ids", "remaining_groups"), [("aaa", ()), ("aabbb", (2, 3, 4))])
def test_first_command_drains_all_groups_of_its_launcher(launcher_ids, remaining_groups):
    runner, groups = ScenarioRunner(seed=0), ",".join(map(str, range(len(launcher_ids))))
    runner.run_script(f"job group_count={len(launcher_ids)} min_replicas=2")
    runner.job.launcher_ids.update(enumerate(launcher_ids))
    runner.run_script(f"start A,{groups}\nsave-steps A {groups}")
    (service,), results = runner.job.iter_services(), []
    state = service.machine.state
    epoch_number = state.epoch_number
    command = Drain(0, force=True, launcher_id="a", drains_launcher=True)
    runner.job.operator._send_command(service, command, results.append)
    runner.run_script("sleep 3")
    assert [result.is_successful for result in results] == [True]
    assert tuple(group.id for group in state.get_members()) == remaining_groups
    assert state.epoch_number == epoch_number + bool(remaining_groups)


@pytest.mark.parametrize(("launcher_id", "is_successful"), [("a", True), ("b", False)])
def test_late_command_confirms_only_the_drain_of_its_own_launcher(launcher_id, is_successful):
    """After a failure, the launcher sends SIGTERM to ranks that may be in their cleanup."""
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=2")
    runner.job.launcher_ids.update(enumerate("aaa"))
    runner.run_script("start A,0,1,2\nsave-steps A 0,1,2")
    (service,), results = runner.job.iter_services(), []
    for group, sender_id in enumerate(["a", launcher_id]):
        command = Drain(group, force=True, launcher_id=sender_id, drains_launcher=True)
        runner.job.operator._send_command(service, command, results.append)
        runner.run_script("sleep 3")
        assert not any(runner.job.iter_members())
    assert [result.is_successful for result in results] == [True, is_successful]
