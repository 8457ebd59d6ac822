from contextlib import ExitStack

import pytest

from epochfence.errors import ConfigurationError
from epochfence.launcher.environment import find_stored_group_count, reserve_port
from epochfence.launcher.placement import LauncherPosition, assign_members, detect_position
from epochfence.launcher.policy import FailureHistory, HealthMonitor, find_crash_loop


@pytest.mark.parametrize("launcher_count", [None, 1, 2, 4, 8, 16])
def test_launchers_cover_every_member_once(launcher_count):
    members = [
        (assignment.group, rank)
        for index in range(launcher_count or 4)
        for assignment in assign_members(LauncherPosition(index, launcher_count), 4, 4)
        for rank in assignment.ranks
    ]
    assert members == [(group, rank) for group in range(4) for rank in range(4)]


@pytest.mark.parametrize(("index", "count"), [(0, 5), (0, 3), (4, 4), (4, None)])
def test_uneven_or_outside_position_is_refused(index, count):
    with pytest.raises(ConfigurationError):
        assign_members(LauncherPosition(index, count), 4, 3)


def test_innermost_scheduler_decides():
    variables = {"RANK": "5", "WORLD_SIZE": "8", "LOCAL_RANK": "1"}
    assert detect_position(variables) is None
    variables["JOB_COMPLETION_INDEX"] = "3"
    assert detect_position(variables) == LauncherPosition(3, None, None, "Kubernetes")
    variables |= {"SLURM_PROCID": "1", "SLURM_NTASKS": "4", "SLURM_STEP_NUM_TASKS": "2"}
    assert detect_position(variables) == LauncherPosition(1, 2, None, "Slurm")
    variables["TORCHELASTIC_RUN_ID"] = "none"
    assert detect_position(variables) == LauncherPosition(5, 8, 1, "torchrun")


def test_reserved_ports_are_distinct_and_within_the_range():
    with reserve_port(None) as first:
        port = first.getsockname()[1]
        with reserve_port(range(port - 200, port + 1)) as second:
            assert port - 200 <= second.getsockname()[1] < port


def test_silence_of_the_previous_start_kills_nothing():
    health = HealthMonitor(silence_timeout=5)
    assert [health.find_fault("silent", now) for now in (0, 100)] == [None, None]
    assert health.find_fault("training", 101) is health.find_fault("silent", 102) is None
    assert health.find_fault("silent", 107) == "it was silent for 5 s"


def test_only_failures_without_progress_are_a_crash_loop():
    history = FailureHistory()
    backoffs = [history.record_failure("killed", 1.0, step) for step in range(1, 20)]
    assert backoffs == sorted(backoffs) and backoffs[0] < 1 < backoffs[-1] < 60
    assert find_crash_loop([history], 19) is None
    for _ in range(5):
        history.record_failure("killed", 1.0, 19)
    assert "after saved step 19" in find_crash_loop([history], 19)
    assert find_crash_loop([history, FailureHistory()], 19) is None
    assert find_crash_loop([history], 20) is None
    assert history.record_failure("killed", 3600.0, 20) == backoffs[0]


def test_reserved_port_is_not_reserved_twice():
    with reserve_port(None) as first, ExitStack() as stack:
        port = first.getsockname()[1]
        with pytest.raises(ConfigurationError, match="MASTER_PORT"):
            stack.enter_context(reserve_port(range(port, port + 1)))


def test_group_count_of_a_disk_without_rank_0_follows_from_the_placement(tmp_path):
    for rank in (2, 3):
        (directory := tmp_path / f"group-0/rank-{rank}").mkdir(parents=True)
        (directory / "job").touch()
    assert find_stored_group_count(tmp_path, launcher_count=6, group_size=4) == 3
