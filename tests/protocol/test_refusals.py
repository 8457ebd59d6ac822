"""Invalid connections and members are refused, and the running job is not disturbed."""

import random
import socket
import subprocess
from contextlib import ExitStack, closing, suppress
from typing import get_args

import numpy as np
import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st
from jobs.job import Job
from jobs.support import TIMEOUT_SECONDS
from jobs.trainer import Trainer
from protocol.message_strategies import create_strategy
from protocol.raw_frames import encode_header, encode_payload

from epochfence.errors import RefusedError
from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import GetServiceInfo
from epochfence.protocol.rank_messages import RankReply
from epochfence.protocol.records import Address
from epochfence.testing.cluster import SERVICE_COMMAND
from epochfence.transport import handshake
from epochfence.transport.client import connect_service, send_command
from epochfence.transport.framing import encode_frame
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking
from epochfence.transport.stream import send_bytes

TOKEN = "the-token-of-this-test"
VACANT_GROUP = 2
ENDPOINTS = {
    "service": (None, Channel.SERVICE),
    "leader_group": (0, Channel.GROUP),
    "leader_collective": (0, Channel.COLLECTIVE),
    "rank_chunks": (1, Channel.CHUNKS),
}
"""The rank of group 1, or None for the service, and a channel that it serves."""
for_each_endpoint = pytest.mark.parametrize("endpoint", ENDPOINTS)
without_shrinking = settings(max_examples=100, phases=[Phase.generate])


def start_job_with_vacancy(job: Job) -> Job:
    job.start_all()
    job.wait_for_groups(job.all_groups)
    job.remove_group(VACANT_GROUP)
    return job


@pytest.fixture(scope="module")
def shared_job(tmp_path_factory):
    with Job(tmp_path_factory.mktemp("job"), group_size=2, token=TOKEN) as job:
        yield start_job_with_vacancy(job)


@pytest.fixture
def job(shared_job):
    """The shared job, which must continue in the same term, epoch and attempt."""
    before = shared_job.require_status()
    yield shared_job
    after = shared_job.wait_for_more_steps()
    assert (after.term, after.epoch) == (before.term, before.epoch)
    assert after.counters["aborted_attempts"] == before.counters["aborted_attempts"]
    assert not shared_job.unexpected_exits


def get_address(job: Job, endpoint: str) -> Address:
    rank = ENDPOINTS[endpoint][0]
    return job.addresses[0] if rank is None else job.get_member_address(job.get_members(1)[rank])


def connect_raw(job: Job, endpoint: str) -> socket.socket:
    address = get_address(job, endpoint)
    return socket.create_connection((address.host, address.port), TIMEOUT_SECONDS)


def connect_authenticated(job: Job, endpoint: str, channel: int | None = None) -> socket.socket:
    channel = ENDPOINTS[endpoint][1] if channel is None else channel
    return connect_blocking(get_address(job, endpoint), channel, TOKEN, TIMEOUT_SECONDS)


def send_until_closed(connection: socket.socket, data: bytes = b"") -> bytes:
    """Return the reply. Raises TimeoutError unless the remote side closes the connection."""
    reply = b""
    with connection, suppress(ConnectionError):
        send_bytes(connection, data)
        while part := connection.recv(1 << 16):
            reply += part
    return reply


def run_refused_member(job: Job, name: str, group: int, rank: int, **environment: str) -> str:
    """Run a member on another machine until it fails, and return the last line of its log."""
    node = job.create_member(group, rank, suffix=f"-{name}")
    node.environment.update(environment)
    return job.run_until_error(node).splitlines()[-1]


@for_each_endpoint
def test_garbage_instead_of_a_handshake_is_disconnected(job, endpoint):
    preamble = handshake.CHALLENGE.pack(handshake.MAGIC, handshake.PROTOCOL_VERSION + 1, bytes(16))
    for data in (random.Random(0).randbytes(1 << 20), b"GET / HTTP/1.1\r\n" * 8, preamble * 3):
        assert len(send_until_closed(connect_raw(job, endpoint), data)) <= handshake.CHALLENGE.size


@for_each_endpoint
def test_invalid_frames_after_the_handshake_are_disconnected(job, endpoint):
    padding = bytes(256)
    for data in (
        random.Random(0).randbytes(1 << 20),
        encode_header(2**32 - 1, 0) + padding,
        encode_payload(b"\xc1" + padding),
    ):
        assert send_until_closed(connect_authenticated(job, endpoint), data) == b""


@for_each_endpoint
def test_wrong_token_and_unknown_channel_are_refused(job, endpoint):
    for token, text in (("", "requires a token"), ("another-token", "rejected the token")):
        with pytest.raises(RefusedError, match=text):
            connect_blocking(get_address(job, endpoint), ENDPOINTS[endpoint][1], token)
    assert send_until_closed(connect_authenticated(job, endpoint, channel=99)) == b""


def test_idle_connections_are_closed_and_block_nobody(job):
    with ExitStack() as stack:
        connections = [
            (endpoint, stack.enter_context(connect(job, endpoint)))
            for endpoint in ENDPOINTS
            for connect in (connect_raw, connect_authenticated) * 25
        ]
        for _, connection in connections[::3]:
            send_bytes(connection, b"E")
        job.wait_for_more_steps()
        for endpoint, connection in connections:
            try:
                send_until_closed(connection)
            except TimeoutError:
                pytest.fail(f"endpoint {endpoint} keeps an idle connection open")


def send_messages(connection: socket.socket, sequence: list[object]) -> None:
    with suppress(ConnectionError):
        send_bytes(connection, b"".join(map(encode_frame, sequence)))
        connection.shutdown(socket.SHUT_WR)
    send_until_closed(connection)


def create_service_sequences() -> st.SearchStrategy[list[object]]:
    """Omits the messages with which a token holder drains, takes over or adds a standby."""
    omitted = (messages.Hello, messages.Drain, messages.Superseded, GetServiceInfo)
    kinds = [kind for kind in get_args(messages.ToService) if kind not in omitted]
    return st.lists(st.one_of(*map(create_strategy, kinds)), min_size=1, max_size=6)


def test_nonsensical_messages_without_a_session_change_nothing(job):
    @without_shrinking
    @given(create_service_sequences(), st.lists(create_strategy(RankReply), min_size=1, max_size=4))
    def send_examples(service_messages, rank_messages):
        send_messages(connect_authenticated(job, "service"), service_messages)
        send_messages(connect_authenticated(job, "leader_group"), rank_messages)

    send_examples()
    assert job.require_status().counters["stale_messages"] > 0


def test_nonsensical_messages_in_a_session_change_nothing(job):
    @without_shrinking
    @given(create_service_sequences())
    def send_examples(sequence):
        hello = messages.Hello(VACANT_GROUP, 0, 2, 1, job.addresses[0])
        send_messages(connect_authenticated(job, "service"), [hello, *sequence])

    send_examples()

    def is_group_vacant(status):
        # A generated Report that does not fit the job is refused, and the status then says so.
        is_refused = any(refusal.group == VACANT_GROUP for refusal in status.refusals)
        return status.group_details[VACANT_GROUP].state == ("refused" if is_refused else "absent")

    assert job.wait_until(is_group_vacant, timeout=5).groups == (0, 1)


@pytest.mark.parametrize(
    ("group", "rank", "group_size", "job_id", "reason"),
    [
        (-1, 0, 2, None, r"group=-1 is outside 0\.\.2"),
        (3, 0, 2, None, r"group=3 is outside 0\.\.2"),
        (VACANT_GROUP, -1, 2, None, "rank=-1"),
        (VACANT_GROUP, 2, 2, None, "rank=2"),
        (VACANT_GROUP, 0, 0, None, "group_size=0"),
        (VACANT_GROUP, 0, 2, "other", "belongs to job other"),
        (0, 0, 2, None, "duplicate process"),
    ],
)
def test_nonsensical_hello_is_refused(job, group, rank, group_size, job_id, reason):
    hello = messages.Hello(group, rank, group_size, 1, job.addresses[0], job_id)
    with closing(connect_service(job.addresses, TOKEN)) as client:
        client.send_message(hello)
        with pytest.raises(RefusedError, match=reason):
            client.receive_message(10)


@pytest.mark.parametrize(
    ("group", "text"),
    [(-1, "outside 0..2"), (VACANT_GROUP, "not connected"), (0, "min_replicas=2")],
)
def test_impossible_drain_is_refused(job, group, text):
    result = send_command(job.addresses, TOKEN, messages.Drain(group))
    assert not result.is_successful and text in result.text


@pytest.mark.parametrize(
    ("name", "group", "rank", "environment", "text"),
    [
        (
            "token",
            VACANT_GROUP,
            0,
            {"EPOCHFENCE_TOKEN": "the-token-of-another-job"},
            "rejected the token",
        ),
        ("no-token", VACANT_GROUP, 1, {"EPOCHFENCE_TOKEN": ""}, "requires a token"),
        ("group", 3, 0, {}, "group=3 is outside 0..2"),
        (
            "size",
            VACANT_GROUP,
            0,
            {"EPOCHFENCE_GROUP_SIZE": "1"},
            "group_size=1, but the job has 2",
        ),
        ("duplicate-leader", 0, 0, {}, "duplicate process"),
        ("duplicate-rank", 0, 1, {}, "duplicate process"),
    ],
)
def test_misconfigured_member_exits_with_the_reason(job, name, group, rank, environment, text):
    error = run_refused_member(job, name, group, rank, **environment)
    assert "RefusedError" in error and text in error


class NewerProtocolTrainer(Trainer):
    def run(self):
        handshake.PROTOCOL_VERSION += 1
        super().run()


def test_member_with_another_protocol_version_exits_with_both_versions(job):
    node = job.create_member(VACANT_GROUP, 0, suffix="-version")
    job.set_trainer(node, trainer=NewerProtocolTrainer)
    version = handshake.PROTOCOL_VERSION
    assert f"protocol version {version}, expected {version + 1}" in job.run_until_error(node)


class OtherLayoutTrainer(Trainer):
    """Rank 1 has one more tensor in its state or in its gradient."""

    extended = "state"

    def extend_tensors(self, name, tensors):
        return tensors | ({"extra": np.zeros(1)} if (self.extended, self.rank) == (name, 1) else {})

    def create_state(self):
        return self.extend_tensors("state", super().create_state())

    def compute_gradients(self, step):
        return self.extend_tensors("gradient", super().compute_gradients(step))


def wait_for_layout_errors(job, nodes, extended):
    for node in nodes:
        node.is_exit_expected = True
    assert job.wait_for_exit(*nodes, timeout=30) == [1, 1]
    for node in nodes:
        error = node.read_log().splitlines()[-1]
        assert "RefusedError" in error and "layout" in error and extended in error


def run_group_with_other_layout(job, extended):
    """Return the epoch in which the job continues."""
    nodes = job.get_members(VACANT_GROUP)
    job.set_trainer(*nodes, trainer=OtherLayoutTrainer, extended=extended)
    job.restart(*nodes, wipe=True)
    wait_for_layout_errors(job, nodes, extended)
    return job.wait_for_more_steps().epoch


@pytest.mark.parametrize(("extended", "compile_seconds"), [("state", 0), ("gradient", 1)])
def test_layout_that_is_known_before_the_admission_costs_no_epoch(
    create_job, extended, compile_seconds
):
    job = start_job_with_vacancy(create_job(group_size=2, compile_seconds=compile_seconds))
    epoch = job.wait_for_more_steps().epoch
    assert run_group_with_other_layout(job, extended) == epoch


def test_other_gradient_layout_without_a_warmup_ends_every_rank_and_is_admitted_once(create_job):
    job = start_job_with_vacancy(create_job(group_size=2))
    saved_step = job.wait_for_more_steps().saved_step
    assert len({run_group_with_other_layout(job, "gradient") for _ in range(3)}) == 1
    later = [event for event in job.get_events("saved") if event.index > saved_step]
    assert later and all(str(VACANT_GROUP) not in event.batch_indexes for event in later)
    job.set_trainer(*job.get_members(VACANT_GROUP))
    job.restart(*job.get_members(VACANT_GROUP))
    job.wait_for_groups(job.all_groups)


@pytest.mark.parametrize("min_replicas", [2, 3])
def test_minority_gradient_layout_in_the_first_step_ends_every_rank(create_job, min_replicas):
    job = create_job(group_size=2, min_replicas=min_replicas)
    nodes = job.get_members(0)
    job.set_trainer(*nodes, trainer=OtherLayoutTrainer, extended="gradient")
    job.start_all()
    wait_for_layout_errors(job, nodes, "gradient")
    job.set_trainer(*nodes)
    job.restart(*nodes)
    job.wait_for_groups(job.all_groups)


@pytest.mark.parametrize("rank", [0, 1])
def test_member_with_the_data_directory_of_another_job_exits_with_both_ids(job, start_job, rank):
    other_job = start_job(group_size=2)
    other_id = other_job.wait_for_more_steps().job_id
    other_job.kill(*other_job.nodes)
    data_directory = str(other_job.directory / "data")
    error = run_refused_member(
        job, f"job-{rank}", VACANT_GROUP, rank, EPOCHFENCE_DATA_DIR=data_directory
    )
    assert "RefusedError" in error and other_id in error and job.require_status().job_id in error


@pytest.mark.parametrize(
    ("option", "text"),
    [
        ("--groups=0", "groups=0"),
        ("--min-replicas=4", "min_replicas=4"),
        ("--batches-per-step=4,1:8", "ascending steps above 1"),
        ("--heartbeat-timeout=nan", "heartbeat_timeout=nan"),
        ("--reconfiguration-hold=-1", "reconfiguration_hold=-1"),
        ("--listen=127.0.0.1", "is not HOST:PORT"),
        ("--listen=0.0.0.0:0", "requires a token"),
        ("--listen={address}", "in use"),
        ("--data-dir={data_directory}", "another service uses"),
    ],
)
def test_misconfigured_service_exits_with_one_line(job, tmp_path, option, text):
    option = option.format(address=job.addresses[0], data_directory=job.services[0].data_directory)
    command = [*SERVICE_COMMAND, "--groups=3", "--listen=127.0.0.1:0", f"--data-dir={tmp_path}"]
    result = subprocess.run(
        [*command, option], capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    (line,) = result.stderr.splitlines()
    assert result.returncode and text in line
