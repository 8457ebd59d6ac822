"""Time that a framework excludes from a computation never makes its duration negative."""

from functools import partial
from types import SimpleNamespace

from scenarios.test_known_omissions import start_scenario

from epochfence.frameworks import loop as loop_module
from epochfence.frameworks.loop import FrameworkLoop
from epochfence.quorum.state.group import StepStatistics


def test_nested_exclusions_count_once(monkeypatch):
    clock, core = SimpleNamespace(now=11.0), SimpleNamespace(_step_started_at=10.0)
    monkeypatch.setattr(loop_module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    loop = SimpleNamespace(replica=SimpleNamespace(_core=core))
    exclude_time = partial(FrameworkLoop._exclude_from_computation, loop)
    with exclude_time(), exclude_time():
        clock.now += 5
    assert clock.now - core._step_started_at == 1


def test_service_survives_a_negative_duration(monkeypatch):
    runner, record_step = start_scenario(), StepStatistics.record_step
    negative_times = runner.job.services[0].machine.state.groups[2].steps

    def negate_duration(times, message, batch_count):
        record_step(times, message, batch_count)
        times.compute_seconds *= -1 if times is negative_times else 1

    monkeypatch.setattr(StepStatistics, "record_step", negate_duration)
    runner.run_script("sleep 5\nsave-steps A 0,1,2")
    assert negative_times.compute_seconds < 0
