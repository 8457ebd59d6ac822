"""Thousands of launchers neither flood each other nor overload the service."""

import asyncio
import select
import socket
from collections import Counter

import pytest
from msgspec.structs import replace

from epochfence.launcher import rendezvous, watcher
from epochfence.launcher.backoff import MAX_DELAY_SECONDS, ConnectionBackoff
from epochfence.launcher.rendezvous import EndRound, FinishRound, LauncherState, StartRound
from epochfence.protocol.records import Address
from epochfence.protocol.status import LauncherStatus, Subscribe, get_refresh_seconds
from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.subscriptions import Subscriptions
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Credentials
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener
from epochfence.transport.tcp_progress import count_queued_connections

LAUNCHER_COUNT = 256


class RecordingConnection:
    def __init__(self):
        self.messages = []
        self.send_message = self.messages.append


def record_broadcast(connections, message):
    for connection in connections:
        connection.send_message(message)


@pytest.fixture
def group(monkeypatch):
    """Return the launchers' connections, and a function that reports a launcher's state."""
    monkeypatch.setattr(rendezvous, "broadcast_message", record_broadcast)
    server = rendezvous.RendezvousServer()
    connections = [RecordingConnection() for _ in range(LAUNCHER_COUNT)]

    def report_state(index, **fields):
        state = replace(LauncherState(0, index, LAUNCHER_COUNT, index), **fields)
        server._handle_state(rendezvous._Peer(connections[index], state, 0.0))

    return connections, report_state


def test_restart_of_a_group_sends_two_messages_per_launcher(group):
    connections, report_state = group
    for fields in ({"is_ready": True}, {}, {"is_ready": True}):
        for index in range(LAUNCHER_COUNT):
            report_state(index, master=Address("127.0.0.1", 1), **fields)
    counts = Counter(type(message) for each in connections for message in each.messages)
    assert counts == {StartRound: 2 * LAUNCHER_COUNT, EndRound: LAUNCHER_COUNT - 1}


@pytest.mark.parametrize(
    ("fields", "notice_type"),
    [({}, EndRound), ({"round_id": 5, "has_finished": True}, FinishRound)],
)
def test_launchers_that_reconnect_later_get_the_notice_of_their_round(group, fields, notice_type):
    connections, report_state = group
    report_state(0, **fields)
    for index in (1, 2):
        report_state(index, round_id=5)
        assert list(map(type, connections[index].messages)) == [notice_type]


@pytest.mark.parametrize(("group_count", "max_seconds"), [(3, 0.5), (2048, MAX_DELAY_SECONDS)])
def test_only_slow_failures_lengthen_the_delay(group_count, max_seconds):
    backoff = ConnectionBackoff()
    backoff.set_refresh_seconds(get_refresh_seconds(group_count))
    for _ in range(10):
        backoff.record_attempt(2.0, is_successful=False)
    assert backoff.get_delay_limit() == max_seconds
    backoff.record_attempt(0.001, is_successful=False)
    assert backoff.get_delay_limit() == 0


@pytest.mark.parametrize("has_second_address", [False, True])
def test_first_request_stays_in_the_queue_of_a_busy_service(monkeypatch, has_second_address):
    monkeypatch.setattr(watcher, "REQUEST_TIMEOUT_SECONDS", 0.02)
    monkeypatch.setattr(ConnectionBackoff, "get_delay_limit", lambda _: 0.0)
    status = LauncherStatus("job", True, 5, 2048, 64, 1025, frozenset(), {})

    async def answer_client(client, channel):
        connection = Connection(Subscribe, lambda _: connection.send_message(status), lambda: None)
        await connection.attach_client(client)

    async def request_status(listener, addresses):
        launcher = watcher.StatusWatcher(addresses, Credentials(""))
        waiting = asyncio.create_task(launcher.wait_for_status())
        await asyncio.sleep(1.0)
        assert count_queued_connections(listener) == 1
        serving = asyncio.create_task(accept_clients(listener, "", answer_client))
        assert (await asyncio.wait_for(waiting, 20)).saved_step == 5
        assert launcher.locator.address == addresses[0]
        serving.cancel()

    with create_listener("127.0.0.1", [0], "") as listener, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        addresses = [Address(*each.getsockname()) for each in (listener, closed)]
        asyncio.run(request_status(listener, addresses[: 1 + has_second_address]))


def test_launchers_of_few_groups_get_a_bounded_rate_of_statuses():
    status = QuorumMachine(QuorumSettings(16, 9), (), 1, 0.0).get_status()
    subscriptions, launcher_count = Subscriptions(), 16_384
    for now in (0.0, 10.0):
        for index in range(launcher_count):
            last = subscriptions.renew_subscription(index, (index % 16,), status, now)
    assert get_refresh_seconds(last.group_count, last.launcher_count) == 10
    assert list(subscriptions.iter_due_messages(status, 13.0)) == []
    assert len(list(subscriptions.iter_due_messages(status, 20.0))) == launcher_count


def test_accept_queue_is_counted():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert count_queued_connections(listener) == 0
        with socket.create_connection(listener.getsockname()):
            assert select.select([listener], [], [], 10)[0]
            assert count_queued_connections(listener) == 1
