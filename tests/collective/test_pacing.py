"""Windows follow the link, and an abort on a slow link leaves few bytes to send."""

import socket
import time
from contextlib import closing

import pytest
from collective.cluster import Cluster, Round, wait_until
from collective.relay import Relay
from xxhash import xxh3_64_intdigest

from epochfence.collective import Topology, Tuning
from epochfence.collective.connection import PayloadState, PeerConnection
from epochfence.collective.frames import MAX_PAYLOAD_BYTES, Header, Kind, encode_header
from epochfence.collective.link import Link
from epochfence.collective.pacing import ReceiveMeter, compute_flow_limits
from epochfence.errors import ProtocolError
from epochfence.protocol.records import Address
from epochfence.transport import sockets
from epochfence.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS

PAYLOAD = bytes(range(251)) * 2000


@pytest.fixture
def connections():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as server,
    ):
        sender = PeerConnection(client)
        sender.limit_flow(1000)
        yield sender, PeerConnection(server)


def start_frame(sender):
    fields = (len(PAYLOAD), xxh3_64_intdigest(PAYLOAD), sender.fragment_bytes)
    sender.start_frame(encode_header(Header(Kind.RESULT, *[0] * 10, *fields)), memoryview(PAYLOAD))


def transfer_frame(sender, receiver):
    receiver.destination = memoryview(bytearray(len(PAYLOAD)))
    header, deadline = None, time.monotonic() + 30
    while time.monotonic() < deadline:
        if sender.unsent:
            sender.write_unsent()
        header = header or receiver.read_header()
        if header and (state := receiver.read_payload(header)) is not PayloadState.PARTIAL:
            return state
    raise TimeoutError


def test_oversized_frame_is_not_started(connections):
    with pytest.raises(AssertionError, match="exceeds the limit"):
        connections[0].start_frame(b"", memoryview(bytes(MAX_PAYLOAD_BYTES + 1)))
    assert not connections[0].unsent


@pytest.mark.parametrize("write_count", [0, 1, 3])
def test_frame_after_an_abandoned_frame_is_intact(connections, write_count):
    sender, receiver = connections
    start_frame(sender)
    for _ in range(write_count):
        sender.write_unsent()
    assert sender.release_arrays()
    assert transfer_frame(sender, receiver) is PayloadState.ABANDONED
    start_frame(sender)
    assert transfer_frame(sender, receiver) is PayloadState.COMPLETE
    assert receiver.destination == PAYLOAD


def test_corrupt_marker_is_an_error(connections):
    sender, receiver = connections
    start_frame(sender)
    sender.unsent.append(b"\xa4")
    with pytest.raises(ProtocolError, match="invalid marker 164"):
        transfer_frame(sender, receiver)


def test_window_covers_the_round_trip_and_fast_flows_are_unlimited():
    assert compute_flow_limits(1e6, 1448, 0.08).window_bytes > 4 * 80_000
    assert 1448 <= compute_flow_limits(100, 1448, 0.001).window_bytes < 10_000
    assert compute_flow_limits(1e8, 1448, 0.001) is None


def test_meter_keeps_the_mean_until_an_operation_does_not_wait_for_the_link():
    meter = ReceiveMeter()
    for now, received_bytes in enumerate([100, 400, 500, None, 9000]):
        meter.add_sample(now, received_bytes)
    meter.end_operation(is_complete=True)
    meter.add_sample(9, 99_000)
    meter.end_operation(is_complete=False)
    assert meter.get_rate() == 200
    meter.end_operation(is_complete=True)
    assert meter.get_rate() is None


def test_low_estimate_rises_during_the_next_operation():
    meter = ReceiveMeter()
    for samples in ([1, 2], [2, 1002]):
        meter.end_operation(is_complete=False)
        for now, received_bytes in enumerate(samples):
            meter.add_sample(now, received_bytes)
    assert meter.get_rate() == 500


def test_abort_on_a_slow_link_omits_the_rest_of_a_frame():
    forwarded_sizes = []

    def delay_bytes(data):
        time.sleep(len(data) / 1e6)
        return count_bytes(data)

    def count_bytes(data):
        forwarded_sizes.append(len(data))
        return data

    frame_bytes = 4 << 20
    with (
        closing(Cluster(range(2), Tuning(Topology.DIRECT, 1, frame_bytes))) as cluster,
        closing(Relay(cluster.addresses[1])) as relay,
    ):
        cluster.addresses[1] = relay.address
        cluster.set_epoch(1)
        relay.filters.update(upstream=delay_bytes, downstream=delay_bytes)
        cluster.start_round(Round(range(2), (500_000,)), 1).check_results()
        forwarded_sizes.clear()
        cluster.start_round(Round(range(2), (frame_bytes // 2,)), 2)
        wait_until(lambda: sum(forwarded_sizes) > 100_000)
        for member in cluster.members.values():
            member.abort()
        relay.filters.update(upstream=count_bytes, downstream=count_bytes)
        cluster.start_round(Round(range(2), (100,)), 2, attempt=1).check_results()
        assert sum(forwarded_sizes) < 1.5 * frame_bytes  # Each direction had started a frame.


@pytest.mark.parametrize("backlog", [0, 9], ids=["dropped SYN", "no challenge"])
def test_link_repeats_a_silent_handshake_with_a_new_socket(monkeypatch, backlog):
    attempts = []
    monkeypatch.setattr(sockets, "register_socket", lambda item: attempts.append(item) or item)
    with (
        socket.create_server(("127.0.0.1", 0), backlog=backlog) as listener,
        socket.create_connection(listener.getsockname()),  # It fills a backlog of 0.
    ):
        link = Link(1, Address(*listener.getsockname()), 1)
        link.start_connecting("token", socket.socket.close)
        deadline = time.monotonic() + HANDSHAKE_TIMEOUT_SECONDS - 1
        wait_until(lambda: len(attempts) >= 3 or time.monotonic() > deadline)
        link.mark_removed()
    assert len(attempts) >= 3


def test_limits_of_a_new_connection_hold_a_segment_of_the_final_size(connections):
    """A connection starts with half of loopback's segment size. Smaller limits wait for timers."""
    sender, receiver = connections
    fragment_bytes = sender.fragment_bytes
    sender.limit_flow(None)
    for _ in range(4):
        start_frame(sender)
        assert transfer_frame(sender, receiver) is PayloadState.COMPLETE
    assert fragment_bytes >= sender.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
