"""A restarted program that hangs before it opens its Replica is restarted again."""

import sys

from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.launcher.policy import MIN_START_TIMEOUT_SECONDS, StartMonitor

LAUNCHER = """
import runpy, epochfence.launcher.policy as policy
policy.MIN_START_TIMEOUT_SECONDS, policy.START_TIMEOUT_FACTOR = 3.0, 2
runpy.run_module("epochfence", run_name="__main__")
"""
PROGRAM = """
import os, time, numpy, epochfence
restart_count = int(os.environ["EPOCHFENCE_RESTART_COUNT"])
time.sleep(600 if restart_count == 1 else 0)
with epochfence.Replica({"weights": numpy.zeros(1)}, lambda *_: None) as replica:
    for step in replica.iter_steps(10):
        time.sleep(0.1)
        if step.index == 5 and not restart_count:
            os._exit(1)
        replica.submit_gradients({"weights": numpy.ones(1)})
"""


def test_hung_start_is_restarted(workspace):
    arguments = ("run", "--groups=1", "--", sys.executable, "-c", PROGRAM)
    launcher = workspace.start_program(sys.executable, "-c", LAUNCHER, *arguments)
    assert launcher.wait_for_exit() == 0
    assert "it opened no Replica within" in launcher.stderr


def test_timeout_follows_earlier_starts_and_doubles():
    monitor = StartMonitor()
    monitor.record_start(0)
    assert not monitor.is_overdue(10_000), "nothing is known about a first start"
    monitor.record_opening(MIN_START_TIMEOUT_SECONDS)
    for timeout in (5 * MIN_START_TIMEOUT_SECONDS, 10 * MIN_START_TIMEOUT_SECONDS):
        monitor.record_start(0)
        assert [monitor.is_overdue(timeout + offset) for offset in (-1, 1)] == [False, True]
        monitor.record_timeout(timeout + 1)


@parametrize_trigger("is_first_start", False, True, "a first start may download a model")
def test_start_that_hangs_for_a_day_is_overdue(is_first_start):
    monitor = StartMonitor()
    if not is_first_start:
        monitor.record_start(0)
        monitor.record_opening(1)
    monitor.record_start(1)
    check_promise(monitor.is_overdue(86_400))
