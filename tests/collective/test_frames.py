"""One member, group 1, against a scripted group 0 that sends invalid or misplaced frames."""

import io
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import numpy as np
import pytest
from collective.cluster import JOB_ID, TOKEN, Cluster, Round, wait_until
from jobs.support import TIMEOUT_SECONDS
from xxhash import xxh3_64_intdigest

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.frames import (
    HEADER_BYTES,
    MAX_PAYLOAD_BYTES,
    Header,
    Kind,
    OperationKey,
    decode_header,
    encode_header,
    hash_text,
)
from epochfence.collective.lane import Lane
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking, receive_exactly
from epochfence.transport.stream import send_bytes

EPOCH, STEP, ATTEMPT = 5, 7, 2
HELLO = Header(Kind.HELLO, 0, 0, hash_text(JOB_ID), EPOCH, 0, 0, block=1)
CONTROL_KINDS = (Kind.INVENTORY, Kind.READY)


class ScriptedPeer:
    """The root of a star: it receives group 1's input and sends it the result."""

    def __init__(self, cluster: Cluster, is_resumable: bool) -> None:
        self.cluster, self._is_resumable = cluster, is_resumable
        self._control_frame_count = len(CONTROL_KINDS) * is_resumable
        self._announced_keys: set[OperationKey] = set()
        self.member = cluster.members[1]
        self.socket = self.connect_socket(HELLO)

    def connect_socket(self, hello: Header) -> socket.socket:
        address = self.cluster.addresses[1]
        connection = connect_blocking(address, Channel.COLLECTIVE, TOKEN, TIMEOUT_SECONDS)
        send_bytes(connection, encode_header(hello))
        return connection

    def start_round(self, attempt: int = ATTEMPT, size: int = 1000) -> None:
        self.arrays = self.cluster.start_round(Round([0, 1], (size,)), STEP, attempt, [1])
        self.future = self.arrays.futures[1]

    def encode_control_frames(self, header: Header) -> bytes:
        """Return the INVENTORY and READY that begin a resumable operation, once for each."""
        is_due = header.job == HELLO.job and header.key >= (EPOCH, ATTEMPT, STEP, 0)
        if not (self._is_resumable and is_due) or header.key in self._announced_keys:
            return b""
        self._announced_keys.add(header.key)
        header = header._replace(sender=0, block=0, start=0, payload_bytes=1, fragment_bytes=0)
        header = header._replace(payload_checksum=xxh3_64_intdigest(bytes(1)))
        return b"".join(
            encode_header(header._replace(kind=kind, sequence=sequence)) + bytes(1)
            for sequence, kind in enumerate(CONTROL_KINDS)
        )

    def receive_frame(self) -> Header:
        """Return the next header that has a payload."""
        while True:
            header = decode_header(memoryview(receive_exactly(self.socket, HEADER_BYTES)))
            if payload := receive_exactly(self.socket, header.payload_bytes):
                assert xxh3_64_intdigest(payload) == header.payload_checksum
                return header

    def receive_contribution(self) -> Header:
        while (header := self.receive_frame()).kind in CONTROL_KINDS:
            send_bytes(self.socket, self.encode_control_frames(header))
        self.header = header
        return header

    def encode_result(self, payload: bytes | None = None, **changes: Any) -> bytes:
        payload = self.arrays.expected[0].tobytes() if payload is None else payload
        header = self.header._replace(
            kind=Kind.RESULT,
            sender=0,
            payload_bytes=len(payload),
            payload_checksum=xxh3_64_intdigest(payload),
        )
        header = header._replace(**changes)
        if "sequence" in changes:
            header = header._replace(sequence=header.sequence + self._control_frame_count)
        return self.encode_control_frames(header) + encode_header(header) + payload

    def check_failure(self) -> None:
        with pytest.raises(CollectiveError) as raised:
            self.future.result(TIMEOUT_SECONDS)
        assert raised.value.peers == (0,)


@pytest.fixture(params=[1 << 30, 0], ids=["plain", "resumable"])
def peer(request: pytest.FixtureRequest) -> Iterator[ScriptedPeer]:
    tuning = Tuning(Topology.STAR, 1, frame_bytes=8 << 20, min_resumable_bytes=request.param)
    with closing(Cluster([0, 1], tuning)) as cluster:
        cluster.members.pop(0).close()
        cluster.set_epoch(EPOCH)
        scripted = ScriptedPeer(cluster, is_resumable=request.param == 0)
        scripted.start_round()
        scripted.receive_contribution()
        yield scripted
        scripted.socket.close()


@pytest.mark.parametrize(
    "changes", [{"job": 1}, {"epoch": EPOCH - 1}, {"step": STEP - 1}, {"attempt": ATTEMPT - 1}]
)
def test_stale_frame_is_counted_and_discarded(peer: ScriptedPeer, changes: dict[str, int]) -> None:
    send_bytes(peer.socket, peer.encode_result(bytes(4000), **changes))
    wait_until(lambda: peer.member.rejected_count == 1)
    assert np.isnan(peer.arrays.outputs[1][0]).all()
    send_bytes(peer.socket, peer.encode_result())
    peer.arrays.check_group(1)


def test_frame_of_completed_operation_is_discarded(peer: ScriptedPeer) -> None:
    send_bytes(peer.socket, peer.encode_result() + peer.encode_result(bytes(4000)))
    wait_until(lambda: peer.member.rejected_count == 1)
    peer.arrays.check_group(1)


def test_future_frame_is_kept_behind_an_abort(peer: ScriptedPeer) -> None:
    send_bytes(peer.socket, peer.encode_result(attempt=ATTEMPT + 1))
    superseded = peer.arrays
    peer.start_round(ATTEMPT + 1)
    peer.arrays.check_group(1)
    assert superseded.futures[1].cancelled()
    assert np.isnan(superseded.outputs[1][0]).all()


def test_frames_of_two_phases_are_not_confused(peer: ScriptedPeer) -> None:
    first, second = peer.arrays, Round([0, 1], (1000,), seed=1)
    next_frame = peer.encode_result(second.expected[0].tobytes(), phase=1)
    send_bytes(peer.socket, peer.encode_result())
    first.check_group(1)
    peer.cluster.start_round(second, STEP, ATTEMPT, [1], phase=1)
    send_bytes(peer.socket, peer.encode_result() + next_frame)
    second.check_group(1)
    assert peer.member.rejected_count == 1


def test_frame_of_the_next_phase_reveals_lost_frames(peer: ScriptedPeer) -> None:
    send_bytes(peer.socket, peer.encode_result(phase=1))
    peer.check_failure()


def test_future_frames_are_not_buffered_without_bound(peer: ScriptedPeer) -> None:
    frame = peer.encode_result(bytes(1 << 20), attempt=ATTEMPT + 1)
    peer.socket.settimeout(0.5)
    with pytest.raises(TimeoutError):
        for _ in range(256):
            send_bytes(peer.socket, frame)


@pytest.mark.parametrize("index", [0, 5, 30, HEADER_BYTES - 1, HEADER_BYTES, -1])
def test_flipped_bit_fails(peer: ScriptedPeer, index: int) -> None:
    frame = bytearray(peer.encode_result())
    frame[index] ^= 1
    send_bytes(peer.socket, frame)
    peer.check_failure()


@pytest.mark.parametrize(
    "changes",
    [
        {"payload_bytes": MAX_PAYLOAD_BYTES + 1},
        {"payload_bytes": 4004},
        {"payload_bytes": 0},
        {"kind": 9},
        {"kind": Kind.CONTRIBUTION},
        {"sender": 3},
        {"block": 1},
        {"start": 1},
        {"sequence": 1},
        {"step": STEP + 1},
    ],
)
def test_frame_outside_the_plan_fails(peer: ScriptedPeer, changes: dict[str, int]) -> None:
    send_bytes(peer.socket, peer.encode_result(**changes))
    peer.check_failure()
    assert np.isnan(peer.arrays.outputs[1][0]).all()


@pytest.mark.parametrize("byte_count", [10, HEADER_BYTES + 10])
def test_truncated_stream_fails(peer: ScriptedPeer, byte_count: int) -> None:
    send_bytes(peer.socket, peer.encode_result()[:byte_count])
    peer.socket.close()
    peer.check_failure()


@pytest.mark.parametrize("byte_count", [0, 10, HEADER_BYTES + 10])
def test_keepalive_after_lost_bytes_fails(peer: ScriptedPeer, byte_count: int) -> None:
    keepalive = peer.encode_result(b"", kind=Kind.KEEPALIVE, sequence=1)
    send_bytes(peer.socket, peer.encode_result()[:byte_count] + keepalive)
    peer.check_failure()


@pytest.mark.parametrize("changes", [{"job": 1}, {"epoch": EPOCH - 1}, {"block": 2}, {"sender": 9}])
def test_foreign_connection_is_closed(peer: ScriptedPeer, changes: dict[str, Any]) -> None:
    with peer.connect_socket(HELLO._replace(**changes)) as connection:
        assert connection.recv(1) == b""
    assert peer.member.rejected_count == 1
    send_bytes(peer.socket, peer.encode_result())
    peer.arrays.check_group(1)


def test_abort_with_frozen_peer_keeps_the_stream_valid(peer: ScriptedPeer) -> None:
    peer.start_round(ATTEMPT + 1, size=16 << 20)
    wait_until(lambda: peer.member.get_unreachable() == (0,))
    peer.member.abort()
    assert peer.future.cancelled()
    assert peer.member.get_unreachable() == ()
    peer.arrays.inputs[1][0][:] = 1
    peer.start_round(ATTEMPT + 2)
    while peer.receive_contribution().attempt != ATTEMPT + 2:
        assert peer.header.attempt == ATTEMPT + 1
    send_bytes(peer.socket, peer.encode_result())
    peer.arrays.check_group(1)


def test_lane_sleeps_through_small_parts_of_a_frame_until_a_tick(
    peer: ScriptedPeer, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The frame's last bytes wake it without a tick."""
    run_tick, is_ticking, part_bytes = Lane._run_tick, threading.Event(), 1000
    monkeypatch.setattr(
        Lane, "_run_tick", lambda lane: run_tick(lane) if is_ticking.is_set() else time.sleep(0.001)
    )
    peer.start_round(ATTEMPT + 1, size=10 * part_bytes)
    peer.receive_contribution()
    frame, output = io.BytesIO(peer.encode_result()), peer.arrays.outputs[1][0]

    def count_received_parts() -> int:
        return 4 * np.count_nonzero(~np.isnan(output)) // part_bytes

    send_bytes(peer.socket, frame.read(HEADER_BYTES + 30 * part_bytes))
    wait_until(lambda: count_received_parts() == 30)
    accepted = peer.cluster.accepted[-1]
    wait_until(lambda: accepted.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) > part_bytes)
    send_bytes(peer.socket, frame.read(part_bytes))
    time.sleep(0.1)
    assert count_received_parts() == 30
    is_ticking.set()
    wait_until(lambda: count_received_parts() == 31)
    is_ticking.clear()
    send_bytes(peer.socket, frame.read(8 * part_bytes))
    wait_until(lambda: count_received_parts() == 39)
    send_bytes(peer.socket, frame.read())
    peer.arrays.check_group(1)
    assert accepted.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1


def test_abort_during_a_frame_stops_writes_to_outputs(peer: ScriptedPeer) -> None:
    frame, output = peer.encode_result(), peer.arrays.outputs[1][0]
    send_bytes(peer.socket, frame[:2000])
    wait_until(lambda: not np.isnan(output[0]))
    peer.start_round(ATTEMPT + 1)
    output[:] = 0
    while peer.receive_frame().attempt != ATTEMPT + 1:
        pass
    send_bytes(peer.socket, frame[2000:] + peer.encode_result(attempt=ATTEMPT + 1))
    peer.arrays.check_group(1)
    assert not output.any()


def test_duplicate_frame_is_used_once(peer: ScriptedPeer) -> None:
    peer.start_round(ATTEMPT + 1, size=3 << 20)
    peer.receive_contribution()
    peer.receive_contribution()
    first, second = (half.tobytes() for half in np.split(peer.arrays.expected[0], 2))
    send_bytes(peer.socket, peer.encode_result(first, block=0, sequence=0))
    send_bytes(peer.socket, peer.encode_result(second, block=0, sequence=0))
    send_bytes(peer.socket, peer.encode_result(second, block=1, sequence=1))
    peer.arrays.check_group(1)
    assert peer.member.rejected_count == 1
