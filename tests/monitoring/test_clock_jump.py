"""The goodput after a jump of the service's clock and a restart."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from scenarios.test_known_omissions import get_status, start_scenario

from epochfence.quorum.incidents import recorder as recorder_module
from epochfence.quorum.incidents.recorder import IncidentRecorder


def record_job(runner, recorder, seconds):
    for _ in range(10 * seconds):
        runner.run_script("sleep 0.1")
        recorder._observe_state()
    with ThreadPoolExecutor(1) as executor:
        asyncio.run(recorder._write_changes(executor))


@pytest.mark.parametrize(
    ("jump_seconds", "recorded_seconds"),
    [
        (0, 0),
        (0, 10),
        (3600, 10),
        (-3600, 10),
        pytest.param(3600, 0, marks=mark_known_issue("the service stores no time after the jump")),
    ],
)
def test_goodput_ignores_a_clock_jump_before_a_restart(
    tmp_path, monkeypatch, jump_seconds, recorded_seconds
):
    """The service runs for `recorded_seconds` between the jump and its restart."""
    runner, offset_seconds = start_scenario(), 1e6
    clock = SimpleNamespace(
        monotonic=lambda: runner.world.now, time=lambda: runner.world.now + offset_seconds
    )
    monkeypatch.setattr(recorder_module, "time", clock)

    def create_recorder():
        return IncidentRecorder(tmp_path, lambda: runner.job.services[0].machine.state)

    record_job(runner, recorder := create_recorder(), 20 - recorded_seconds)
    offset_seconds += jump_seconds
    if recorded_seconds:
        record_job(runner, recorder, recorded_seconds)
    runner.run_script("kill A\nsleep 3\nstart A")
    (recorder := create_recorder())._observe_state()
    record_job(runner, recorder, 10)
    summary = recorder.extend_status(get_status(runner)).incidents
    assert summary.goodput < 0.95
    check_promise(summary.goodput > 0.8, summary.goodput)
