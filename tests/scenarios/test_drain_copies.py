"""A drain is confirmed only once the remaining disks have all copies of the job's data."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.quorum.replication import copies
from epochfence.quorum.state.copies import count_copies
from epochfence.testing.simulator import data_model
from epochfence.testing.simulator.invariants import InvariantError


def start_job(group_count, options="", min_replicas=2):
    runner, groups = ScenarioRunner(seed=0), ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job group_count={group_count} {min_replicas=} checkpoint_interval=8 {options}
        start A,{groups}
        save-steps A {groups} 30
    """)
    return runner


def get_status(runner):
    return runner.job.get_active_service().machine.get_status()


def list_results(runner):
    return [(r.is_successful, r.is_copy_pending) for r in runner.job.operator.drain_results]


@pytest.mark.parametrize("options", ["", "has_large_updates=1", "group_size=2"])
def test_concurrent_drains_leave_three_copies_of_every_checkpoint(options):
    runner = start_job(8, options, min_replicas=5)
    steps = [point.step for point in get_status(runner).retained_checkpoints]
    runner.run_script("drain 0\ndrain 3\ndrain 6")  # These three are the holders of one chunk.
    runner._wait_until(lambda: len(list_results(runner)) < 3)
    assert list_results(runner) == [(True, False)] * 3 and len(steps) > 1
    remaining = [runner.job.disks[group][-1] for group in (1, 2, 4, 5, 7)]
    for point in get_status(runner).retained_checkpoints:
        checksum = runner.job.invariants.saved[point.step].checksums[-1]
        assert point.copy_count == data_model.count_copies(remaining, checksum) == 3
    runner.run_script(f"""
        expect A counters.aborted_attempts=0 copy_count=3 holder_count=5
        power-off A,1,2,4,5,7
        start A,1,2,4,5,7
        save-steps A 1,2,4,5,7
        roll-back A {steps[-2]}
        wait-result 'is complete'
    """)


@pytest.mark.parametrize(
    ("reply", "condition"),
    [
        ("CheckpointWritten", "copy_count=2"),
        ("StripeCopied", "retained_checkpoints.0.copy_count=2"),
    ],
)
def test_drain_waits_for_each_kind_of_copy_through_a_service_restart(reply, condition):
    runner = start_job(5)
    runner.run_script(f"""
        drop 0 A {reply}
        drain 4
        save-steps A 0,1,2,3 50
        expect A group_details.4.state=draining {condition}
        kill A
        start A
        save-steps A 0,1,2,3 50
        expect A group_details.4.state=draining
    """)
    assert runner.job.members[4][0].is_alive and not list_results(runner)
    runner.run_script("release 0\ndisconnect 0 A")
    runner._wait_until(lambda: not runner.job.members[4][0].has_exited_cleanly)
    runner.run_script("expect A copy_count=3 retained_checkpoints.0.copy_count=3")


@pytest.mark.parametrize(
    "script", ["drain 4 --force", "request-stop 0", "pause 4\nsleep 30\nresume 4"]
)
def test_release_without_the_copies_leaves_them_pending(script):
    runner = start_job(5)
    runner.run_script(f"drop 0 A StripeCopied\ndrain 4\nsave-steps A 0,1,2,3 20\n{script}")
    runner._wait_until(lambda: not list_results(runner))
    assert list_results(runner)[0] == (True, True)


def lose_group_during_a_drain(is_forced=False):
    """Group 1 is lost after group 3 has left the epoch, and before its stripes are replaced."""
    runner = start_job(4, min_replicas=3)
    runner.run_script(f"""
        drain 3 {"--force" * is_forced}
        wait A groups=0,1,2
        power-off 1
        sleep 60
    """)
    return runner


@parametrize_trigger("is_forced", True, False, "a drain is not cancelled after its boundary")
def test_draining_group_exits_or_rejoins_if_the_job_falls_below_its_minimum(is_forced):
    runner = lose_group_during_a_drain(is_forced)
    status = get_status(runner)
    has_exited = runner.job.members[3][0].has_exited_cleanly
    check_promise(has_exited or not status.stall_reason, status.stall_reason)


@pytest.mark.parametrize("groups", [[0, 1, 2], [0, 2, 3]], ids=["lost_group", "drained_group"])
def test_start_of_either_group_ends_the_stall_during_a_drain(groups):
    runner = lose_group_during_a_drain()
    runner.run_script("expect A 'stall_reason~waiting for groups 1, 3'")
    if 3 in groups:
        runner.run_script("drain 3 --force\nsleep 5")
    runner.job.operator.restart_processes(groups)
    runner.run_script(f"save-steps A {','.join(map(str, groups))}")


def test_confirmation_before_the_copies_violates_an_invariant(monkeypatch):
    runner = start_job(5)
    monkeypatch.setattr(copies, "count_fewest_copies", lambda _: 3)
    with pytest.raises(InvariantError, match=r"P7: groups \[0, 1, 2, 3\] have 2 of 3 copies"):
        runner.run_script("drain 4\nsleep 5")


@pytest.mark.parametrize(
    ("group_count", "script"),
    [(3, "drain 2"), (4, "drain 3\nsleep 0.1\ndrain 2"), (4, "drain 2\nsleep 1\nkill 3")],
    ids=["three_groups", "second_drain", "failure_before_the_boundary"],
)
def test_drain_below_three_holders_needs_force(group_count, script):
    runner = start_job(group_count, "compute_seconds=1.5")
    runner.run_script(f"{script}\nsave-steps A 0,1,2 4\nsleep 20")
    (refusal,) = (each for each in runner.job.operator.drain_results if not each.is_successful)
    assert "would leave 2 groups that store stripes" in refusal.text and "--force" in refusal.text
    runner.run_script("drain 2 --force\nsave-steps A 0,1")


def test_spare_permits_a_drain_below_three_holders_whose_copies_stay_pending():
    runner = start_job(3)
    runner.job.get_active_service().machine.state.set_spare_group_count(1)
    runner.run_script("drain 2\nsave-steps A 0,1 20\nexpect A holder_count=2 copy_count=2")
    assert list_results(runner) == [(True, True)]


@pytest.mark.parametrize(
    ("groups", "data_count", "expected_count"),
    [({0, 1, 2, 3, 4, 5}, 1, 3), ({1, 2, 4, 5}, 1, 2), ({1, 2, 4, 5}, 4, 1), ({2, 3, 4}, 1, 0)],
)
def test_copy_count_depends_on_the_stripe_order(groups, data_count, expected_count):
    assert count_copies(tuple(range(6)), groups, data_count) == expected_count
