"""A restart waits for a killed rank that still holds its data directory."""

import asyncio
from types import SimpleNamespace

import pytest
from launcher.test_foreign_faults import create_watcher
from launcher.test_known_outage_stalls import create_settings

from epochfence.launcher.group import GroupSupervisor
from epochfence.launcher.placement import Assignment
from epochfence.system.directory_lock import DirectoryLock

POLL_COUNT = 5


@pytest.mark.parametrize("is_locked", [True, False])
def test_restart_waits_while_a_killed_rank_holds_its_directory(tmp_path, is_locked):
    settings, assignment = create_settings(data_directory=tmp_path), Assignment(0, range(1), 0)
    group = GroupSupervisor(
        settings, assignment, {}, create_watcher(), "", has_leader=True, has_remote_ranks=False
    )
    (directory,) = group.list_rank_directories()
    directory.mkdir(parents=True)
    lock, answers = DirectoryLock(directory), [False, *[True] * POLL_COUNT]
    if not is_locked:
        lock.release()
    group._killed_processes = {0: SimpleNamespace(has_live_processes=answers.pop)}

    async def fail_start(stack):
        raise InterruptedError

    group._agree_on_master = fail_start
    with pytest.raises(InterruptedError):
        asyncio.run(group._run_ranks())
    lock.release()
    group.close()
    assert (not answers) == is_locked
