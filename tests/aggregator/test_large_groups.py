"""Groups whose ranks reach their leader through real aggregator processes."""

import json
import os
import random
import signal
import sys
import time
from pathlib import Path

import pytest

from epochfence.errors import ConfigurationError
from epochfence.member.settings import load_settings
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster

GROUP_SIZE, FAN_OUT = 9, 2
AGGREGATOR_COUNT = 4
COMMAND = [sys.executable, "-m", "epochfence.testing.lightweight", "--compute-seconds=0.005"]
TOKEN = "0123456789abcdef0123456789abcdef"


def start_ranks(cluster, group, first=0, last=GROUP_SIZE - 1, options=()):
    command = [*COMMAND, f"--groups={group}", f"--ranks={first}-{last}", *options]
    cluster.start(node := cluster.create_member(group, first, command=command))
    return node


def count_tcp_connections(pid):
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    established = {f"socket:[{row[9]}]" for row in rows if row[3] == "01"}
    return sum(os.readlink(path) in established for path in Path(f"/proc/{pid}/fd").iterdir())


def wait_for_aggregators(node, timeout=120):
    """Return their process ids, once each carries the links of all its children."""
    pid, deadline = node.process.pid, time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            pids = list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
            if [*map(count_tcp_connections, pids)] == [FAN_OUT + 1] * AGGREGATOR_COUNT:
                return pids
        except OSError:  # A process or a connection has just ended.
            pass
        time.sleep(0.05)
    pytest.fail(f"the ranks of {node.name} have not moved to their aggregators")


def wait_for_more_steps(cluster, step_count=20):
    return cluster.wait_for_step(cluster.wait_for_step(0).saved_step + step_count)


@pytest.fixture
def cluster(tmp_path):
    with Cluster(
        tmp_path,
        group_count=3,
        group_size=GROUP_SIZE,
        environment={"EPOCHFENCE_AGGREGATOR_FAN_OUT": str(FAN_OUT)},
        service_options={"heartbeat_timeout": 20},
        token=TOKEN,
    ) as cluster:
        cluster.start(*cluster.services)
        yield cluster


def check_job(cluster):
    cluster.close()
    assert cluster.unexpected_exits == []
    assert check_history(cluster.history_directory).list_failures() == []


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
def test_lost_aggregators_cost_no_epoch(cluster, fault):
    nodes = [start_ranks(cluster, group) for group in range(3)]
    epoch, generator = cluster.wait_for_groups(range(3)).epoch, random.Random(0)
    for node in nodes[:2]:
        victims = generator.sample(wait_for_aggregators(node), 3)
        try:
            for pid in victims:
                os.kill(pid, fault)
            wait_for_more_steps(cluster)
        finally:
            for pid in victims if fault == signal.SIGSTOP else ():
                os.kill(pid, signal.SIGCONT)
    for node in nodes:
        wait_for_aggregators(node)
    status = wait_for_more_steps(cluster)
    assert (status.epoch, status.counters["removals"]) == (epoch, 0)
    check_job(cluster)


def test_aggregator_is_paused_through_a_recovery(cluster):
    nodes = [start_ranks(cluster, group) for group in range(3)]
    epoch = cluster.wait_for_groups(range(3)).epoch
    paused = wait_for_aggregators(nodes[0])[1]
    cluster.kill(*cluster.services)
    os.kill(paused, signal.SIGSTOP)
    try:
        cluster.start(*cluster.services)
        status = wait_for_more_steps(cluster)
    finally:
        os.kill(paused, signal.SIGCONT)
    assert (status.epoch, status.counters["removals"]) == (epoch, 0)
    check_job(cluster)


def test_dead_rank_behind_an_aggregator_removes_its_group_before_any_timeout(cluster):
    others = start_ranks(cluster, 0, 0, GROUP_SIZE - 2)
    last = start_ranks(cluster, 0, GROUP_SIZE - 1)
    for group in (1, 2):
        start_ranks(cluster, group)
    cluster.wait_for_groups(range(3))
    wait_for_aggregators(others)
    cluster.kill(last)
    status = cluster.wait_for_groups([1, 2])
    assert f"lost rank {GROUP_SIZE - 1}" in status.recent_epochs[-1].cause
    cluster.start(last)
    cluster.wait_for_groups(range(3))
    wait_for_aggregators(others)
    check_job(cluster)


def test_history_of_a_rank_has_only_its_own_checksums(cluster):
    for node in [start_ranks(cluster, group) for group in range(3)]:
        wait_for_aggregators(node)
    wait_for_more_steps(cluster)
    check_job(cluster)
    (path,) = cluster.history_directory.glob(f"group-0-rank-{GROUP_SIZE - 1}-*")
    bodies = [json.loads(line)["body"] for line in path.read_text().split("\n")[1:-1]]
    assert {len(body["value"]["checksums"]) for body in bodies if "value" in body} == {1}


def test_release_reaches_the_ranks_behind_aggregators(cluster):
    nodes = [start_ranks(cluster, group) for group in range(3)]
    cluster.wait_for_groups(range(3))
    pids = wait_for_aggregators(nodes[0])
    cluster.terminate(nodes[0])
    assert cluster.wait_for_exit(nodes[0]) == [0]
    cluster.wait_for_groups([1, 2])

    def is_running(pid):
        try:
            return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
        except OSError:
            return False

    cluster.wait_until(lambda _: not any(map(is_running, pids)))
    check_job(cluster)


@pytest.mark.parametrize(
    ("group_size", "host_count"), [(256, 0), (257, 4), (1000, 16), (8192, 128)]
)
def test_default_aggregator_fan_out_gives_each_rank_one_aggregator(group_size, host_count):
    blocks = [
        load_settings(quorum="head:1", group=0, rank=rank, group_size=group_size).aggregated_ranks
        for rank in range(group_size)
    ]
    assert sum(map(bool, blocks)) == host_count and max(map(len, blocks)) <= 64
    expected = [*range(1, group_size)] if host_count else []
    assert [rank for block in blocks for rank in block] == expected


def test_aggregator_fan_out_of_zero_is_refused():
    with pytest.raises(ConfigurationError, match="aggregator_fan_out=0 is invalid"):
        load_settings(quorum="head:1", group=0, aggregator_fan_out=0)
