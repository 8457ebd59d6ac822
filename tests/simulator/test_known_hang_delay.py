"""The timeout of P5, without the simulator's allowance for an earlier slow computation."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.test_known_omissions import get_status, start_scenario


@parametrize_trigger("slow_seconds", 1.0, 8.0, "a slow computation raises the hang timeout")
def test_hung_groups_are_removed_within_60_seconds_after_a_slow_computation(slow_seconds):
    runner = start_scenario()
    for compute_seconds in (slow_seconds, 1.0):
        runner.job.compute_seconds = compute_seconds
        runner.run_script("sleep 15")
    assert get_status(runner).stall_kind is None
    for member in runner.job.iter_members():
        member.is_hung = True
    runner.run_script("sleep 60")
    status = get_status(runner)
    check_promise(status.stall_kind == "below_minimum", status.stall_reason)
