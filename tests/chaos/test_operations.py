"""A job that is resized and rolled back under kills ends with the weights of a plain loop."""

from pathlib import Path

import msgspec
import pytest
from jobs.support import read_json_lines

from epochfence.state.layout import Layout
from epochfence.testing.chaos.results import format_result
from epochfence.testing.chaos.runner import Observer, run_scenario
from epochfence.testing.chaos.scenario import Scenario, load_scenario
from epochfence.testing.workload import Workload

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/resize-and-rollback.toml"


def test_final_weights_equal_a_plain_loop_over_the_saved_batches(tmp_path):
    scenario = load_scenario(SCENARIO_PATH)
    result = run_scenario(scenario, tmp_path, Observer(print))
    assert result.is_passed, format_result(result)
    assert result.report.counts["abandoned_steps"] and len(result.report.epochs[-1].groups) == 6
    events = (e for path in tmp_path.glob("history/group-*") for e in read_json_lines(path)[1:])
    callbacks = [event["body"] for event in events if event["kind"] == "saved"]
    callbacks.sort(key=lambda saved: (saved["epoch"], saved["index"]))
    steps, last = {saved["index"]: saved["batch_runs"] for saved in callbacks}, callbacks[-1]
    workload = Workload(scenario.workload, 0, 0)
    for step in range(1, last["index"] + 1):
        batches = [first + offset for _, first, count in steps[step] for offset in range(count)]
        workload.apply_update(workload.state, workload.compute_mean_gradients(batches), step)
    assert Layout(workload.state).compute_manifest().checksum == last["checksum"]


@pytest.mark.parametrize(
    ("cluster", "fault", "message"),
    [
        ({}, {"groups": 2, "min_replicas": 3}, "min_replicas=3 exceeds groups=2"),
        ({}, {"groups": 5000, "min_replicas": 3}, "needs 5000 processes"),
        ({"lightweight_processes": 1}, {"groups": 2, "min_replicas": 2}, "excludes"),
    ],
)
def test_invalid_resize_is_refused(cluster, fault, message):
    tables = {"cluster": {"groups": 4, **cluster}, "faults": [{"kind": "resize", **fault}]}
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert(tables, Scenario)
