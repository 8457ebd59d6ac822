"""What a pool's launcher reports about its members."""

from unittest.mock import MagicMock

import pytest

from epochfence.launcher.pool.launcher import PoolLauncher


@pytest.mark.parametrize(
    ("running_flags", "expected"),
    [((True, False), "id"), ((False, True), "id"), ((False, False), None)],
)
def test_report_has_the_launcher_id_while_any_group_runs(running_flags, expected):
    groups = [MagicMock(launcher_id="id", is_running=flag, crashed_at=0) for flag in running_flags]
    launcher = MagicMock(_groups=groups, _resuming_until=0)
    assert PoolLauncher._create_report(launcher).launcher_id == expected
