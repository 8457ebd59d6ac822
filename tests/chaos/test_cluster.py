"""The cluster leaves no process behind, and records exits that it did not cause."""

import os
import select
import subprocess
import sys
from pathlib import Path

import pytest

from epochfence.testing.cluster import EVENT_FILE_NAME, Cluster

OWNER_PROGRAM = """
import pathlib, sys
from epochfence.testing.cluster import Cluster
cluster = Cluster(pathlib.Path(sys.argv[1]), group_count=2, command=["sleep", "120"])
cluster.start_all()
cluster.pause(*cluster.get_members(0))
print(*(node.process.pid for node in cluster.nodes), flush=True)
sys.stdin.read()
"""


def test_processes_end_when_the_owner_is_killed(tmp_path: Path) -> None:
    command = [sys.executable, "-c", OWNER_PROGRAM, str(tmp_path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        descriptors = [os.pidfd_open(int(pid)) for pid in owner.stdout.readline().split()]
        owner.kill()
    assert len(descriptors) == 3
    for descriptor in descriptors:
        assert select.select([descriptor], [], [], 60)[0], "a process outlived its cluster"
        os.close(descriptor)


def test_only_failures_count_as_unexpected_exits(tmp_path: Path) -> None:
    command = ["sh", "-c", 'test "$EPOCHFENCE_GROUP" = 0 && exit 3; exec sleep 120']
    with Cluster(tmp_path, group_count=2, command=command) as cluster:
        failing, killed = cluster.get_members(0, 1)
        cluster.start(failing, killed)
        cluster.kill(killed)
        assert cluster.wait_for_exit(failing, killed) == [3, -9]
    assert cluster.unexpected_exits == [(failing, 3)]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize("is_full_at_start", [False, True])
def test_cluster_closes_on_a_full_disk(tmp_path, is_full_at_start):
    with Cluster(tmp_path, group_count=1, command=["sleep", "120"]) as cluster:
        [node] = cluster.get_members(0)
        if not is_full_at_start:
            cluster.start(node)
        (event_path := cluster.history_directory / EVENT_FILE_NAME).unlink(missing_ok=True)
        event_path.symlink_to("/dev/full")
        if is_full_at_start:
            with pytest.raises(OSError, match="No space left"):
                cluster.start(node)
    assert not node.is_running and node.exit_code == -9
