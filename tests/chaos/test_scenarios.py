"""Every quick scenario passes its expectations and the checker."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from epochfence.testing.chaos.results import format_result
from epochfence.testing.chaos.runner import Observer, run_scenario
from epochfence.testing.chaos.scenario import Bounds, load_scenario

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
