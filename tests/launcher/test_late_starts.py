"""A group that has just opened its Replica is not mistaken for one that lacks other ranks."""

from unittest.mock import MagicMock

import pytest

from epochfence.launcher.group import GroupSupervisor


@pytest.mark.parametrize(("group_size", "expected"), [(2, False), (4, True)])
def test_only_a_part_of_a_group_waits_for_peers(group_size, expected):
    supervisor = MagicMock(is_running=True)
    supervisor._assignment.ranks, supervisor._settings.group_size = range(2), group_size
    supervisor._watcher.get_group_state.return_value = "absent"
    supervisor._read_programs.return_value = [MagicMock(is_open=True)] * 2
    assert GroupSupervisor.is_waiting_for_peers.fget(supervisor) is expected
