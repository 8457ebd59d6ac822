"""Jobs whose leaders and launchers reach the service through real aggregator processes."""

import asyncio
import os
import signal
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from epochfence.group.leader import Leader
from epochfence.launcher.rendezvous import RendezvousClient
from epochfence.launcher.watcher import StatusWatcher
from epochfence.member.settings import load_settings
from epochfence.protocol.records import Address, Term
from epochfence.protocol.service_messages import Hello
from epochfence.quorum import aggregators
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state import JobState
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster
from epochfence.transport.credentials import Credentials

GROUP_COUNT, FAN_OUT, AGGREGATOR_COUNT = 17, 2, 8
COMMAND = [sys.executable, "-m", "epochfence.testing.lightweight", "--compute-seconds=0.05"]
TOKEN = "0123456789abcdef0123456789abcdef"
TIMEOUT_SECONDS = 120


def list_peer_ports(pid):
    """Return the remote port of each established connection of `pid`."""
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    ports = {f"socket:[{row[9]}]": int(row[2][-4:], 16) for row in rows if row[3] == "01"}
    names = (path.resolve().name for path in Path(f"/proc/{pid}/fd").iterdir())
    return [ports[name] for name in names if name in ports]


def wait_for_aggregators(nodes, service):
    """Return their process ids, once each carries its child's session to `service`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            paths = (Path(f"/proc/{n.process.pid}/task/{n.process.pid}/children") for n in nodes)
            pids = [int(pid) for path in paths for pid in path.read_text().split()]
            ports = map(list_peer_ports, pids)
            if sum(len(p) > 1 and service.address.port in p for p in ports) == AGGREGATOR_COUNT:
                return pids
        except OSError:  # A process or a connection has just ended.
            pass
        time.sleep(0.1)
    pytest.fail("the leaders have not moved to their aggregators")


def wait_for_more_steps(cluster):
    return cluster.wait_for_step(cluster.wait_for_step(0).saved_step + 5)


@pytest.fixture
def job(tmp_path):
    """The last node has only group 15, which is behind the aggregator of group 14."""
    with Cluster(
        tmp_path,
        group_count=GROUP_COUNT,
        environment={"EPOCHFENCE_AGGREGATOR_FAN_OUT": str(FAN_OUT)},
        service_options={"heartbeat_timeout": 20},
        standby_count=1,
        token=TOKEN,
    ) as cluster:
        nodes = [
            cluster.create_member(first, 0, command=[*COMMAND, f"--groups={first}-{last}"])
            for first, last in ((0, 14), (16, 16), (15, 15))
        ]
        cluster.start(*cluster.services, *nodes)
        cluster.wait_for_groups(range(GROUP_COUNT))
        yield cluster, nodes, wait_for_aggregators(nodes, cluster.services[0])
    assert check_history(cluster.history_directory).list_failures() == []


def test_faults_of_aggregators_and_a_takeover_remove_only_a_dead_group(job):
    cluster, nodes, pids = job
    first = cluster.wait_until(lambda status: status.standbys)
    paths = cluster.history_directory.glob("group-1-rank-0-*")
    assert sum(path.read_text().count('"Welcome"') for path in paths) == 1  # A move is no session.
    os.kill(pids[0], signal.SIGKILL)
    os.kill(pids[1], signal.SIGSTOP)
    try:
        wait_for_more_steps(cluster)
    finally:
        os.kill(pids[1], signal.SIGCONT)
    wait_for_aggregators(nodes, cluster.services[0])
    status = wait_for_more_steps(cluster)
    assert (status.term, status.epoch) == (first.term, first.epoch)

    cluster.kill(cluster.services[0])
    wait_for_aggregators(nodes, cluster.standbys[0])
    assert wait_for_more_steps(cluster).epoch == first.epoch

    cluster.kill(nodes[-1])
    status = cluster.wait_for_groups(set(range(GROUP_COUNT)) - {15})
    assert "group 15 lost rank 0: its process exited" in status.recent_epochs[-1].cause


def test_leaders_keep_their_connections_to_a_standby(job):
    cluster, _, _ = job

    def has_kept_connections(_):
        ports = set(list_peer_ports(cluster.standbys[0].process.pid))
        time.sleep(2.5)  # Each leader probes the standby twice.
        return len(ports & set(list_peer_ports(cluster.standbys[0].process.pid))) >= GROUP_COUNT

    cluster.wait_until(has_kept_connections)


def test_launchers_meet_through_an_aggregator_and_without_it(job):
    cluster, _, pids = job
    watchers = [StatusWatcher(cluster.addresses, Credentials(TOKEN)) for _ in range(2)]
    clients = [RendezvousClient(1, index, 2) for index in range(2)]

    async def wait_until(predicate):
        while not predicate():
            await asyncio.sleep(0.02)

    async def start_round():
        starts = await asyncio.gather(*(each.join_round(Address("host", 1), 2) for each in clients))
        assert starts[0] == starts[1] and starts[1].leader_port == 2

    async def run_launchers():
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            tasks = []
            for watcher, client in zip(watchers, clients, strict=True):
                watcher.watch_groups([1])
                tasks.append(group.create_task(watcher.watch_status()))
                await wait_until(lambda watcher=watcher: watcher.locator.aggregator)
                connection = client.maintain_connection(watcher.locator, watcher.credentials)
                tasks.append(group.create_task(connection))
            port = watchers[0].locator.aggregator.port
            await start_round()
            await wait_until(lambda: list_peer_ports(os.getpid()).count(port) == 4)

            await asyncio.to_thread(cluster.wait_until, lambda status: status.standbys)
            cluster.kill(cluster.services[0])
            await wait_until(lambda: not any(each.status.standbys for each in watchers))
            await start_round()
            await watchers[0].refresh_status()
            assert watchers[0].locator.address == cluster.addresses[1]

            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            paused_at = time.monotonic() + 0.5
            await wait_until(lambda: all(each.requested_at > paused_at for each in watchers))
            await start_round()
            for task in tasks:
                task.cancel()

    try:
        asyncio.run(run_launchers())
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_only_a_group_that_is_silent_behind_an_aggregator_at_two_reviews_is_recalled(monkeypatch):
    recalled = []

    async def record_recall(address, channel, credentials, timeout):
        recalled.append(address.port)

    async def review_sessions():
        state = JobState(QuorumSettings(3, 2), Term(), (), 0.0)
        service = aggregators.ServiceAggregators(Credentials(""), {}, None)
        for group in state.groups:
            hello = Hello(group.id, 0, 1, 7, Address("host", group.id))
            group.session.open(group.id, hello, None, 0.0)
        service._tunneled |= {1, 2}
        for now, expected in ((0.4, []), (0.6, []), (0.7, [1]), (0.8, [1])):
            service.review_sessions(state, now)
            await asyncio.sleep(0)
            assert recalled == expected
            state.groups[2].session.record_liveness(0.65 if now > 0.5 else 0.0)

    monkeypatch.setattr(aggregators, "reach_child", record_recall)
    asyncio.run(review_sessions())


@pytest.mark.parametrize(("group_count", "host_count"), [(512, 0), (513, 8), (2048, 32)])
def test_default_fan_out_gives_each_group_at_most_one_aggregator(group_count, host_count):
    blocks = [
        load_settings(quorum="head:1", group=group).list_aggregated_groups(group_count)
        for group in range(group_count)
    ]
    assert sum(map(bool, blocks)) == host_count
    expected = [group for group in range(group_count) if group % 64] if host_count else []
    assert [group for block in blocks for group in block] == expected


class RecordingLink:
    """It stands in for a direct connection, and for the uplink of a tunnel."""

    def __init__(self):
        self.messages, self.tunnels = [], {}
        self.send_message = self.messages.append

    def close(self):
        self.messages.append("closed")


@pytest.mark.parametrize("is_tunnel_closed", [False, True])
def test_messages_in_a_tunnel_wait_for_the_last_direct_one(is_tunnel_closed):
    direct, uplink, received = RecordingLink(), RecordingLink(), []

    def attach_tunnel(connection_id, tunnel):
        tunnel.on_message, tunnel.on_close = received.append, lambda: received.append("closed")

    state = JobState(QuorumSettings(2, 2), Term(), (), 0.0)
    state.history.commit_times.append(0.0)
    state.groups[1].session.connection, state.groups[1].session.report = 5, object()
    service = aggregators.ServiceAggregators(Credentials(""), {5: direct}, attach_tunnel)
    service._addresses[1] = (uplink, Address("host", 1))
    service._movable.add(1)
    service.review_sessions(state, 0.0)
    move = replace(direct.messages.pop(), is_offer=False)
    tunnel = aggregators.Tunnel(uplink, 0)
    uplink.tunnels = {} if is_tunnel_closed else {0: tunnel}
    service.handle_move(tunnel, move)
    tunnel.on_message("early")
    assert received == direct.messages == []
    service.handle_move(direct, move)
    assert received == ["early", *["closed"] * is_tunnel_closed]
    assert direct.messages == [move, "closed"]


@pytest.mark.parametrize("is_aggregated", [False, True])
def test_recall_ends_only_a_session_behind_an_aggregator(is_aggregated):
    link = SimpleNamespace(is_aggregated=is_aggregated, connection=RecordingLink())
    Leader.leave_aggregator(SimpleNamespace(_sessions={0: link}))
    assert link.connection.messages == ["closed"] * is_aggregated
