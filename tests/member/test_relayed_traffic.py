"""A relay between two member processes records their traffic, and changes its frames."""

import os
import random
import socket
import struct
import threading
from collections import defaultdict
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field

import numpy as np
import pytest
from jobs.support import TIMEOUT_SECONDS, iter_free_ports
from jobs.trainer import Trainer

from epochfence.protocol.records import Address
from epochfence.transport import handshake, sockets
from epochfence.transport._records import TAG_BYTES
from epochfence.transport.blocking import shut_down
from epochfence.transport.handshake import Channel
from epochfence.transport.stream import receive_exactly

TOKEN = "the-token-of-this-test"
STATE_PATTERN = random.Random(0).randbytes(8)
GRADIENT_VALUE = np.float64(np.pi)
PATTERNS = {Channel.CHUNKS: STATE_PATTERN, Channel.COLLECTIVE: GRADIENT_VALUE.tobytes()}
MIN_DATA_FRAME_BYTES = 1000
FRAME_HEADER = struct.Struct("<II")


class RelayedTrainer(Trainer):
    """Connects to the other member through the relay, and has tensors with known bytes."""

    def create_state(self):
        member_port, relay_port = map(int, os.environ["RELAY_PORTS"].split())
        sockets.get_route = lambda address: (
            Address(address.host, relay_port) if address.port == member_port else address
        )
        pattern = bytes(8) if "TRAINER_SEED" in os.environ else STATE_PATTERN
        known = np.frombuffer(bytearray(pattern * (1 << 18)), np.uint8)
        return {**super().create_state(), "known": known}

    def compute_gradients(self, step):
        return {**super().compute_gradients(step), "known": np.full(4096, GRADIENT_VALUE)}

    def apply_update(self, state, gradients, step_index):
        assert (gradients["known"] == GRADIENT_VALUE).all()
        assert (state["known"].view("<u8") == int.from_bytes(STATE_PATTERN, "little")).all()
        super().apply_update(state, gradients, step_index)


def flip_bit(frame, index):
    changed = bytearray(frame)
    changed[index] ^= 1
    return changed


FRAME_FAULTS = {
    "changed_length": lambda frame, _: flip_bit(frame, 1),
    "changed_ciphertext": lambda frame, _: flip_bit(frame, len(frame) // 2),
    "changed_tag": lambda frame, _: flip_bit(frame, -1),
    "replayed": lambda frame, _: frame + frame,
    "reordered": lambda frame, source: receive_frame(source) + frame,
}


def receive_frame(source):
    header = receive_exactly(source, FRAME_HEADER.size)
    return header + receive_exactly(source, FRAME_HEADER.unpack(header)[0] + TAG_BYTES)


@dataclass
class Fault:
    name: str
    rejected: threading.Event = field(default_factory=threading.Event)
    """The receiver of the faulty frame has closed the connection before its sender."""


class FrameRelay:
    def __init__(self, hosts, relay_port, member_port, is_encrypted):
        self.traffic = defaultdict(list)
        """The byte streams of each channel."""
        self.pending_faults = defaultdict(list)
        self._applied_faults = {}
        self._is_encrypted = is_encrypted
        self._sockets = [socket.create_server((host, relay_port)) for host in hosts]
        for listener, host in zip(list(self._sockets), hosts, strict=True):
            self._start_thread(self._accept_clients, listener, (host, member_port))

    def _start_thread(self, function, *arguments):
        def call_function():
            with suppress(OSError):
                function(*arguments)

        threading.Thread(target=call_function, daemon=True).start()

    def _accept_clients(self, listener, target):
        while True:
            self._start_thread(self._relay_connection, listener.accept()[0], target)

    def _relay_connection(self, client, target):
        self._sockets.append(client)
        try:
            self._sockets.append(server := socket.create_connection(target))
            client.sendall(receive_exactly(server, handshake.CHALLENGE.size))
            server.sendall(response := receive_exactly(client, handshake.RESPONSE.size))
            client.sendall(verdict := receive_exactly(server, handshake.VERDICT.size))
            channel = handshake.get_requested_channel(response)
            self.traffic[channel] += [response, verdict]
            self._start_thread(self._relay_stream, channel, client, server, [])
            self._relay_stream(channel, server, client, self.pending_faults[channel])
        finally:
            shut_down(client)

    def _relay_stream(self, channel, source, target, pending_faults):
        self.traffic[channel].append(stream := bytearray())
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while data := receive_frame(source) if self._is_encrypted else source.recv(1 << 16):
                stream += data
                if len(data) >= MIN_DATA_FRAME_BYTES and target not in self._applied_faults:
                    with suppress(IndexError):
                        fault = self._applied_faults[target] = pending_faults.pop()
                        data = FRAME_FAULTS[fault.name](data, source)
                with suppress(ConnectionError):  # The opposite stream sees the closed connection.
                    target.sendall(data)
        finally:
            self._applied_faults.pop(target, None)
            if fault := self._applied_faults.get(source):
                fault.rejected.set()
            shut_down(target)

    def inject_fault(self, channel, name):
        self.pending_faults[channel].append(fault := Fault(name))
        assert fault.rejected.wait(TIMEOUT_SECONDS), f"a {name} frame was not rejected"

    def contains_bytes(self, channel, pattern):
        return any(pattern in bytes(stream) for stream in self.traffic[channel])

    def close(self):
        for connection in self._sockets:
            shut_down(connection)
            connection.close()


@pytest.fixture
def start_relayed_job(create_job, monkeypatch):
    with ExitStack() as relays:

        def start_job(encryption):
            if encryption != "default":
                monkeypatch.setenv("EPOCHFENCE_ENCRYPTION", encryption)
            ports = iter_free_ports()
            member_port, relay_port = next(ports), next(ports)
            environment = {
                "EPOCHFENCE_PORT_RANGE": f"{member_port}-{member_port}",
                "RELAY_PORTS": f"{member_port} {relay_port}",
            }
            job = create_job(
                RelayedTrainer,
                group_count=2,
                min_replicas=1,
                padding_bytes=4 << 20,
                token=TOKEN,
                environment=environment,
            )
            hosts = [node.address.host for node in job.get_all_members()]
            relay = FrameRelay(hosts, relay_port, member_port, encryption != "off")
            relays.enter_context(closing(relay))
            relays.callback(job.kill, *job.nodes)
            job.start_all()
            job.wait_for_groups(job.all_groups)
            return job, relay

        yield start_job


@pytest.mark.parametrize("encryption", ["default", "off"])
def test_relay_finds_known_tensors_only_with_encryption_off(start_relayed_job, encryption):
    job, relay = start_relayed_job(encryption)
    job.remove_group(1)
    job.start_slow_heal(1, copy_seconds=0.1)
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    for channel, min_bytes in ((Channel.CHUNKS, 6 << 20), (Channel.COLLECTIVE, 3 * 8 * 4096)):
        assert sum(map(len, relay.traffic[channel])) > min_bytes
        assert relay.contains_bytes(channel, PATTERNS[channel]) == (encryption == "off")
        assert not relay.contains_bytes(channel, TOKEN.encode())


def test_faulty_frames_of_an_all_reduce_are_rejected(start_relayed_job):
    job, relay = start_relayed_job("default")
    for name in FRAME_FAULTS:
        relay.inject_fault(Channel.COLLECTIVE, name)
        job.wait_for_more_steps()
        job.wait_for_groups(job.all_groups)


def test_faulty_frames_of_a_heal_are_rejected(start_relayed_job):
    job, relay = start_relayed_job("default")
    job.remove_group(1)
    faults = [Fault(name) for name in FRAME_FAULTS]
    relay.pending_faults[Channel.CHUNKS] += faults
    job.start_slow_heal(1, copy_seconds=0.1)
    job.wait_for_groups(job.all_groups)
    assert [fault.name for fault in faults if not fault.rejected.is_set()] == []
    job.wait_for_more_steps()
