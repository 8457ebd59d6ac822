"""Every quick scenario passes its expectations and the checker."""

import re
from pathlib import Path

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from msgspec.structs import replace

from epochfence.testing.chaos.fault_schema import PowerLoss, SlowDisk
from epochfence.testing.chaos.results import format_result
from epochfence.testing.chaos.runner import Observer, run_scenario
from epochfence.testing.chaos.scenario import Bounds, load_scenario
from epochfence.testing.chaos.testbed import Testbed

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda p: p.stem)
def test_scenario_passes(path: Path, tmp_path: Path) -> None:
    result = run_scenario(load_scenario(path), tmp_path, Observer(print))
    assert result.is_passed, format_result(result)


@pytest.mark.parametrize(
    ("name", "compression"),
    [
        ("kill-in-every-phase", "int4"),
        ("power-loss-lost-disks", "int2"),
        ("heal-by-replay", "int8"),
    ],
)
def test_scenario_passes_with_compression(name: str, compression: str, tmp_path: Path) -> None:
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml")
    workload = replace(scenario.workload, gradient_compression=compression)
    result = run_scenario(replace(scenario, workload=workload), tmp_path, Observer(print))
    assert result.is_passed, format_result(result)


@pytest.mark.parametrize("name", ["gray-bad-network", "gray-group-link"])
def test_checksums_detect_damaged_traffic_without_encryption(name: str, tmp_path: Path) -> None:
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml")
    cluster = replace(scenario.cluster, is_encrypted=False)
    result = run_scenario(replace(scenario, cluster=cluster), tmp_path, Observer(print))
    assert result.is_passed, format_result(result)


@pytest.mark.parametrize("name", ["heal-corrupt-chunk", "heal-truncated-chunk"])
def test_no_damaged_chunk_reaches_a_learner_with_encryption(name: str, tmp_path: Path) -> None:
    scenario = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml")
    cluster = replace(scenario.cluster, is_encrypted=True)
    expect = replace(scenario.expect, corrupt_chunks=0, refetched_fraction=Bounds(max=0.1))
    scenario = replace(scenario, cluster=cluster, expect=expect)
    result = run_scenario(scenario, tmp_path, Observer(print))
    assert result.is_passed, format_result(result)


@pytest.mark.parametrize(
    "path", sorted(SCENARIO_DIRECTORY.glob("long/*.toml")), ids=lambda p: p.stem
)
def test_long_scenario_is_valid(path: Path) -> None:
    assert load_scenario(path).faults


@mark_known_issue("without the service's log, the remaining disks may be old copies")
@pytest.mark.parametrize("name", ["power-loss-lost-disks", "long/power-loss-lost-disks-repeated"])
def test_power_loss_with_lost_disks_resumes_without_a_force(name, tmp_path, monkeypatch):
    """The run ends once all groups have reported and the service still asks for a force."""
    scenario, stall_reasons = load_scenario(SCENARIO_DIRECTORY / f"{name}.toml"), []
    faults = [fault for fault in scenario.faults if isinstance(fault, PowerLoss | SlowDisk)]
    group_count, wait_until = scenario.cluster.groups, Testbed.wait_until
    pattern = f"{group_count - 2} of {group_count} groups remember the job.*recover --force"

    def wait_until_stalled(testbed, condition, *arguments, **keywords):
        def check_condition():
            reason = (status.stall_reason or "") if (status := testbed.status) else ""
            if re.search(pattern, reason) and "waiting for group" not in reason:
                stall_reasons.append(reason)
                testbed.fail(reason)
            return condition()

        return wait_until(testbed, check_condition, *arguments, **keywords)

    monkeypatch.setattr(Testbed, "wait_until", wait_until_stalled)
    result = run_scenario(replace(scenario, faults=tuple(faults)), tmp_path, Observer(print))
    assert result.report and not result.report.violations, format_result(result)
    check_promise(not stall_reasons, stall_reasons)
    assert result.is_passed, format_result(result)
