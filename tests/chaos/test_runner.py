"""A run fails when it should, and the commands report it."""

import json
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from epochfence.testing.chaos.fault_schema import Drain, Kill, Partition, Pause
from epochfence.testing.chaos.runner import Observer, run_scenario
from epochfence.testing.chaos.scenario import ClusterSettings, Scenario
from epochfence.testing.demo import DEMO_SCENARIO, run_demo_scenario
from epochfence.testing.workload import WorkloadSettings

WORKLOAD = WorkloadSettings(state_bytes=1 << 20, gradient_bytes=4096, compute_seconds=0.05)
UNMET_SCENARIO = """
cluster = { groups = 3 }
workload = { state_bytes = 1_000_000, gradient_bytes = 4000, compute_seconds = 0.05 }
faults = [{ kind = "kill", target = [2] }]
expect = { epochs = 0, heals_finished = { min = 9 }, removed_groups = [1], causes = ["drained"] }
"""


@pytest.mark.parametrize(
    ("faults", "message"),
    [
        ((Kill(target=(0,), duration=float("inf")), Kill(target=(0,))), "is not running"),
        ((Drain(target=(0, 1)),), "the service refused the command"),
        ((Partition(target=(0,), channels=("group",), duration=float("inf")),), "had no effect"),
    ],
)
def test_fault_that_is_not_injected_fails_the_run(faults, message: str, tmp_path: Path) -> None:
    scenario = Scenario(cluster=ClusterSettings(groups=3), workload=WORKLOAD, faults=faults)
    result = run_scenario(scenario, tmp_path)
    assert not result.is_passed
    assert message in result.failures[0]
    assert result.report is not None


def test_increasing_copy_fractions_refer_to_one_learner(tmp_path: Path) -> None:
    # The second learner reaches 0.5 while the first is paused.
    faults = (
        Kill(target=(3, 4), disk="empty"),
        Pause(target="joiner", copy_fraction=0.1, duration=2.0),
        Kill(target="joiner", copy_fraction=0.5),
    )
    scenario = Scenario(
        cluster=ClusterSettings(groups=5, copy_seconds=2.0),
        workload=msgspec.structs.replace(WORKLOAD, state_bytes=4 << 20),
        faults=faults,
    )
    events = []
    result = run_scenario(scenario, tmp_path, Observer(events.append))
    assert result.is_passed, result.failures
    paused, killed = re.findall(r"(\S+) \(joiner\)", "\n".join(events))
    assert killed == paused


def test_command_lists_unmet_expectations(tmp_path: Path) -> None:
    path, output_directory = tmp_path / "scenario.toml", tmp_path / "output"
    path.write_text(UNMET_SCENARIO)
    command = [sys.executable, "-m", "epochfence", "chaos", str(path), "--json"]
    process = subprocess.run([*command, f"--output-dir={output_directory}"], capture_output=True)
    result = json.loads(process.stdout)
    assert process.returncode == 1
    assert [failure.partition(":")[0] for failure in result["failures"]] == [
        "expect.epochs",
        "expect.heals_finished",
        "expect.removed_groups",
        "expect.causes",
    ]
    assert [stall["fault"] for stall in result["report"]["stalls"]] == ["kill"]
    assert sorted(path.name for path in output_directory.iterdir()) == ["history", "logs"]


@pytest.mark.parametrize("is_terminal", [False, True])
def test_demo_shows_the_heal(
    is_terminal: bool, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setenv("FORCE_COLOR", "1" if is_terminal else "")
    replace = msgspec.structs.replace
    scenario = replace(
        DEMO_SCENARIO,
        cluster=replace(DEMO_SCENARIO.cluster, copy_seconds=3.0),
        workload=replace(WORKLOAD, group_size=2, state_bytes=4 << 20),
        faults=tuple(replace(f, at_seconds=0.0, duration=0.0) for f in DEMO_SCENARIO.faults),
    )
    result = run_demo_scenario(scenario)
    output = capsys.readouterr().out
    assert result.is_passed, result.failures
    assert result.directory is None
    assert "(source)" in output and "copying step" in output
    assert ("\x1b[" in output) == is_terminal
