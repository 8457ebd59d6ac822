"""The reference deployment's timeline attributes a known delay to the right phase and machine."""

import json
import sys
from types import SimpleNamespace

import msgspec
import pytest
from launcher.commands import REPOSITORY

from epochfence.testing.workload import WorkloadSettings, write_workload_file


def write_history(directory, group, compute_seconds):
    """A step takes 10 s: 1 s of update, the computation, and an all-reduce until its end."""
    events = [(0.5, "command", {"type": "EnterEpoch"})]
    for step in range(1, 6):
        start, request = 10.0 * step, 3 * step
        compute = {"request_id": request + 1, "compute_seconds": compute_seconds}
        events += [
            (start, "command", {"type": "Apply", "request_id": request, "step": step - 1}),
            (start, "command", {"type": "Compute", "request_id": request + 1, "step": step}),
            (start + 2, "reply", {"type": "Applied", "request_id": request, "apply_seconds": 1}),
            (start + 3, "command", {"type": "Promote", "value": {"step": step - 1}}),
            (start + 3, "command", {"type": "Reduce", "request_id": request + 2, "step": step}),
            (start + 1 + compute_seconds, "reply", {"type": "Computed", **compute}),
            (start + 10, "reply", {"type": "Reduced", "request_id": request + 2}),
        ]
    lines = [{"time": 0.0}, *(dict(zip(("time", "kind", "body"), e, strict=True)) for e in events)]
    write_workload_file(directory, WorkloadSettings())
    (directory / f"group-{group}-rank-0-0.jsonl").write_bytes(
        msgspec.json.Encoder().encode_lines(lines)
    )


def test_timeline_names_the_slow_machine(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", [str(REPOSITORY / "benchmarks"), *sys.path])
    from reference_schedule import Phase, Plan
    from reference_timeline import create_timeline

    for group, seconds in enumerate([4, 4, 7]):
        write_history(tmp_path / f"machine-{group}" / "history", group, seconds)
    plan = Plan(15.0, [Phase(30.0)], [], [], 3, None, None)
    (tmp_path / "plan.json").write_bytes(msgspec.json.encode(plan))
    timeline = json.loads(json.dumps(create_timeline(tmp_path)))
    assert (timeline["step_count"], timeline["step_seconds"]["p50"]) == (2, 10)
    assert timeline["phases_p50_p90_last"]["computed"] == pytest.approx([5, 7.4, 8])
    shares = {name: seconds for name, seconds in timeline["seconds_until_p90"].items() if seconds}
    assert shares == {
        "update": 1,
        "computation": 5,
        "waiting_for_last_gradient": 2,
        "all_reduce": 2,
    }
    assert list(timeline["tail"]["machines"]) == ["machine-2"]
    assert timeline["tail"]["excess_seconds"]["computation"] == 3


@pytest.mark.parametrize(("kill_time", "removal_count"), [(9.99, 0), (10.01, 1), (None, 1)])
def test_only_a_recorded_kill_explains_a_removal(tmp_path, monkeypatch, kill_time, removal_count):
    monkeypatch.setattr(sys, "path", [str(REPOSITORY / "benchmarks"), *sys.path])
    from reference_report import measure_disturbances, read_kill_times
    from reference_schedule import Plan

    kills = [(5.0, "service-0"), (5.0, 0), *([(kill_time, 1)] if kill_time else [])]
    events = [
        {"time": time, "kind": "fault", "body": {"name": "kill", "targets": [target]}}
        for time, target in kills
    ]
    (tmp_path / "chaos.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(events))
    epochs = [
        SimpleNamespace(number=1, time=0.0, groups=(0, 1), cause=""),
        SimpleNamespace(number=2, time=10.0, groups=(0,), cause=""),
    ]
    report, plan = SimpleNamespace(epochs=epochs, transfers=[]), Plan(0, [], [], [], 1, None, None)
    figures = measure_disturbances(report, plan, read_kill_times(tmp_path))
    assert figures["healthy_removal_count"] == removal_count
