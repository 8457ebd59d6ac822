"""Idle, stalled, refused and misdirected clients of real processes on loopback."""

import asyncio
import socket
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest
from jobs.support import TIMEOUT_SECONDS, iter_free_ports
from monitoring.monitored_job import run_command, send_request

from epochfence.errors import RefusedError
from epochfence.launcher.rendezvous import LauncherState
from epochfence.protocol.discovery import GetServiceInfo, ServiceInfo
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import Hello, KeepAlive
from epochfence.transport import handshake
from epochfence.transport.blocking import receive_frame, send_frame
from epochfence.transport.client import ServiceConnection
from epochfence.transport.framing import encode_frame
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async, connect_blocking

TOKEN = "the-token-of-this-test"
IDLE_CONNECTION_COUNT = 1100
FRAME_TIMEOUT_SECONDS = 2.0
SHORT_TIMEOUT_SERVICE = (
    sys.executable,
    "-c",
    "from epochfence import cli; from epochfence.transport import connection; "
    f"connection.FRAME_TIMEOUT_SECONDS = {FRAME_TIMEOUT_SECONDS}; "
    f"connection.FIRST_MESSAGE_TIMEOUT_SECONDS = {FRAME_TIMEOUT_SECONDS}; "
    "connection.PROGRESS_CHECK_SECONDS = 0.2; cli.main()",
    "serve",
)


def limit_open_files(nodes, file_count):
    for node in nodes:
        node.command = ["sh", "-c", f'ulimit -n {file_count} && exec "$@"', "sh", *node.command]


def enable_dashboard(job):
    address = Address("127.0.0.1", next(iter_free_ports()))
    job.services[0].command.append(f"--http={address}")
    return address


@contextmanager
def hold_idle_connections(address):
    """Replace all connections every second, so that no timeout of the listener ends the load."""
    connections, stopped = deque(), threading.Event()

    def replace_connections():
        for _ in range(IDLE_CONNECTION_COUNT):
            connections.append(socket.create_connection((address.host, address.port), 10))
            if len(connections) > IDLE_CONNECTION_COUNT:
                connections.popleft().close()

    def repeat_replacement():
        for _ in range(int(TIMEOUT_SECONDS)):
            if not stopped.wait(1):
                replace_connections()

    with ExitStack() as stack:
        stack.callback(lambda: [connection.close() for connection in connections])
        replace_connections()
        stack.callback(stack.enter_context(ThreadPoolExecutor(1)).submit(repeat_replacement).result)
        stack.callback(stopped.set)
        yield


@pytest.mark.parametrize("target", ["service", "standby", "dashboard", "leader", "rank"])
def test_idle_connections_beyond_the_file_limit_affect_no_step_or_heal(create_job, target):
    job = create_job(
        group_count=2,
        group_size=2,
        min_replicas=1,
        standby_count=1,
        padding_bytes=1 << 20,
        service_options={"checkpoint_interval": 4},
        token=TOKEN,
    )
    dashboard = enable_dashboard(job)
    limit_open_files([*job.services, *job.get_all_members()], 1024)
    job.start_all()
    job.wait_for_groups(job.all_groups)
    before = job.wait_until(lambda status: status.standbys)
    leader, rank = map(job.get_member_address, job.get_members(1))
    addresses = dict(zip(("service", "standby"), job.addresses, strict=True))
    addresses |= {"dashboard": dashboard, "leader": leader, "rank": rank}
    with hold_idle_connections(addresses[target]):
        assert job.wait_for_more_steps(20).epoch == before.epoch
        job.remove_group(0)
        job.start_slow_heal(0, copy_seconds=0.1)
        assert job.wait_for_groups(job.all_groups).term == before.term
        assert job.get_service_status(job.standbys[0]).stall_kind == "standby"
        assert send_request(f"http://{dashboard}/metrics")[0] == 200
    for node in job.nodes:
        assert "Too many open files" not in node.read_log()
    assert sum(node.read_log().count("closing idle connections") for node in job.nodes) == 1


def test_burst_of_valid_clients_above_the_handshake_limit_is_admitted(create_job):
    job = create_job(token=TOKEN)
    limit_open_files(job.services, 2400)
    job.start(*job.services)
    job.wait_for_log(job.services[0], "listening on")  # No host has proved the token yet.

    async def connect_client():
        for _ in range(10):
            with suppress(OSError):
                return await connect_async(job.addresses[0], Channel.SERVICE, TOKEN)
        pytest.fail("a client failed 10 handshakes")

    async def request_info():
        connection = await connect_client()
        connection.settimeout(TIMEOUT_SECONDS)
        send_frame(connection, GetServiceInfo())  # The service closes a silent connection.
        return connection

    async def connect_clients():
        return await asyncio.gather(*(request_info() for _ in range(2048)))

    with ExitStack() as stack:
        connections = list(map(stack.enter_context, asyncio.run(connect_clients())))
        assert all(receive_frame(each, ServiceInfo, 1 << 16).is_active for each in connections)


@pytest.fixture
def short_timeout_job(start_job):
    job = start_job(
        group_count=1, standby_count=1, service_command=SHORT_TIMEOUT_SERVICE, token=TOKEN
    )
    job.wait_until(lambda status: status.standbys)
    return job


def test_connection_that_stops_inside_a_frame_is_closed(short_timeout_job):
    service, standby = short_timeout_job.addresses
    cases = [
        (service, Channel.SERVICE, GetServiceInfo()),
        (service, Channel.RENDEZVOUS, LauncherState(0, 0, 2, 1)),
        (standby, Channel.RENDEZVOUS, LauncherState(0, 0, 2, 1)),
        (standby, Channel.SERVICE, KeepAlive(0, 0, 1)),  # The standby relays this connection.
    ]
    with ExitStack() as stack:
        connections = []
        for address, channel, message in cases:
            for frame_count in (1, 2):
                connection = stack.enter_context(connect_blocking(address, channel, TOKEN, 20))
                frames = map(
                    connection.encryptor.encrypt_bytes, [encode_frame(message)] * frame_count
                )
                connection.sendall(b"".join(frames)[:-1])
                connections.append(connection)
        for connection in connections:
            with suppress(ConnectionError):
                while connection.recv(1 << 16):
                    pass


def test_slow_frame_idle_connection_and_paused_listener_cause_no_timeout(short_timeout_job):
    job = short_timeout_job
    job.kill(*job.standbys)
    with ExitStack() as stack:
        slow, idle = (
            stack.enter_context(connect_blocking(job.addresses[0], Channel.SERVICE, TOKEN))
            for _ in range(2)
        )
        send_frame(idle, KeepAlive(0, 0, 1))
        frame = slow.encryptor.encrypt_bytes(encode_frame(GetServiceInfo()))
        for byte in frame[:-1]:
            slow.sendall(bytes([byte]))
            time.sleep(1.5 * FRAME_TIMEOUT_SECONDS / len(frame))
        job.pause(job.services[0])
        time.sleep(1.2 * FRAME_TIMEOUT_SECONDS)
        job.resume(job.services[0])
        send_frame(idle, GetServiceInfo())
        assert receive_frame(idle, ServiceInfo, 1 << 16).is_active
        slow.sendall(frame[-1:])
        assert receive_frame(slow, ServiceInfo, 1 << 16).is_active


def assert_reported_once(job, node, reason):
    job.wait_for_log(node, reason)
    (line,) = [line for line in node.read_log().splitlines() if reason in line]
    (refusal,) = [r for r in job.get_service_status(node).refusals if reason in r.reason]
    assert refusal.host.startswith("127.") and f"from {refusal.host}:" in line


def test_repeated_refusal_is_logged_once_and_listed_with_its_host(start_job):
    job = start_job(group_count=1, group_size=2, standby_count=1, token=TOKEN)
    service = job.services[0]
    job.wait_until(lambda status: status.standbys)
    for node in job.services:
        for _ in range(50):
            with pytest.raises(RefusedError):
                connect_blocking(node.address, Channel.SERVICE, "another-token")
        assert_reported_once(job, node, "wrong token")
    for _ in range(50):
        with closing(ServiceConnection(service.address, TOKEN)) as client:
            client.send_message(Hello(0, 0, 2, 1, service.address, "other"))
            with pytest.raises(RefusedError):
                client.receive_message(TIMEOUT_SECONDS)
    assert_reported_once(job, service, "belongs to job other")
    with socket.create_connection((service.address.host, service.address.port)) as connection:
        connection.sendall(handshake.MAGIC + (99).to_bytes(2, "little"))
        assert_reported_once(job, service, "protocol version 99")
    with connect_blocking(service.address, Channel.RENDEZVOUS, TOKEN) as connection:
        for launcher_count in (2, 3):
            send_frame(connection, LauncherState(0, 0, launcher_count, 1))
        assert_reported_once(job, service, "expects 3 launchers")
    log = job.run_until_error(job.create_member(0, 1, suffix="-duplicate"))
    assert_reported_once(job, service, "another live process is rank 1")
    assert log.count("duplicate process") <= 5


def test_distinct_refusals_of_one_host_have_a_log_limit(create_job):
    job = create_job(token=TOKEN)
    job.start(service := job.services[0])
    job.require_status()
    for rank, host in [*((rank, "127.0.0.2") for rank in range(1, 100)), (1, "127.0.0.3")]:
        with closing(ServiceConnection(service.address, TOKEN)) as client:
            client.send_message(Hello(0, rank, 1, 1, Address(host, service.address.port)))
            with pytest.raises(RefusedError):
                client.receive_message(TIMEOUT_SECONDS)
    job.wait_for_log(service, "from 127.0.0.3")
    assert service.read_log().count("from 127.0.0.2") == 16


def test_member_that_retries_a_wrong_token_costs_few_log_lines(start_job):
    job = start_job(group_count=1, token=TOKEN, environment={"EPOCHFENCE_LOG_FORMAT": "text"})
    job.kill(service := job.services[0])
    line_counts = [node.read_log().count("\n") for node in job.nodes]
    job.token = service.environment["EPOCHFENCE_TOKEN"] = "the-token-of-another-job"
    job.start(service)
    job.wait_until(lambda status: status.counters["refused_connections"] >= 30)
    assert_reported_once(job, service, "wrong token")
    for node, line_count in zip(job.nodes, line_counts, strict=True):
        assert node.read_log().count("\n") - line_count < 10


@pytest.mark.parametrize("owner", ["dashboard", "member"])
def test_quorum_address_of_another_listener_is_diagnosed(create_job, owner):
    job = create_job(group_count=1, group_size=2, token=TOKEN)
    address = enable_dashboard(job)
    job.start_all()
    job.wait_for_groups(job.all_groups)
    if owner == "member":
        address = job.get_member_address(job.get_members(0)[0])
    errors = []
    for rank in range(2):
        node = job.create_member(0, rank, suffix="-misdirected")
        node.environment["EPOCHFENCE_QUORUM"] = str(address)
        errors.append(job.run_until_error(node))
    for name, *arguments in (
        ["status"],
        ["drain", "0"],
        ["export", f"--output={job.directory / 'export'}"],
        ["run", f"--data-dir={job.directory / 'launcher'}", "--", "true"],
    ):
        result = run_command(job, name, f"--quorum={address}", *arguments)
        assert result.returncode
        errors.append(result.stderr)
    for error in errors:
        line = error.splitlines()[-1]
        assert str(address) in line and f"{owner}'s" in line and "not the quorum service" in line


def test_one_wrong_address_among_several_stops_no_member(create_job):
    job = create_job(group_count=1, token=TOKEN)
    (node,) = job.get_all_members()
    node.environment["EPOCHFENCE_QUORUM"] = f"{enable_dashboard(job)},{job.addresses[0]}"
    job.start_all()
    assert job.wait_for_step(20).groups == (0,)
