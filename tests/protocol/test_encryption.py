"""Published test vectors, and the encrypted frames on real sockets."""

import random
import socket
import struct
import subprocess
import threading
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from pyaegis import Aegis256X4

import epochfence.transport
from epochfence.errors import ProtocolError
from epochfence.transport._records import MAX_PLAINTEXT_BYTES
from epochfence.transport.encryption import FrameDecryptor, FrameEncryptor
from epochfence.transport.noise import CipherState, HandshakeState

VECTORS = tomllib.loads(Path(__file__).with_name("noise_vectors.toml").read_text())["vector"]
KEY = bytes(range(32))


@pytest.mark.parametrize("vector", VECTORS)
def test_handshake_equals_the_published_vector(vector):
    values = {name: bytes.fromhex(text) for name, text in vector.items()}
    states = [
        HandshakeState(
            values["preshared_key"],
            values.get("prologue", b""),
            X25519PrivateKey.from_private_bytes(values[f"gen_{role}_ephemeral"]),
        )
        for role in ("init", "resp")
    ]
    messages = [(values[f"msg_{i}_payload"], values[f"msg_{i}_ciphertext"]) for i in range(4)]
    for sender, (payload, ciphertext) in enumerate(messages[:2]):
        assert states[sender].write_message(payload) == ciphertext
        assert states[1 - sender].read_message(ciphertext) == payload
    for sender, (payload, ciphertext) in enumerate(messages[2:]):
        cipher = CipherState(states[sender].split_keys()[sender])
        assert cipher.encrypt_message(payload, None) == ciphertext


def create_pair():
    return FrameEncryptor(KEY), FrameDecryptor(KEY)


@pytest.mark.parametrize("seed", range(8))
def test_stream_survives_short_reads_and_short_writes(seed):
    generator, (encryptor, decryptor) = random.Random(seed), create_pair()
    expected = generator.randbytes(12 << 20)
    received = bytearray(len(expected))
    unsent, unfilled = memoryview(expected), memoryview(received)
    queued = []

    def split_view(view):
        first, second = (generator.choice((1, 2, 90, 5000, 700_000, 3_000_000)) for _ in range(2))
        return [part for part in (view[:first], view[first:][:second]) if part]

    sender, receiver = socket.socketpair()
    with sender, receiver:
        sender.setblocking(False)
        receiver.setblocking(False)
        for _ in range(100_000):
            if not queued:
                queued = split_view(unsent)
                unsent = unsent[sum(map(len, queued)) :]
            with suppress(BlockingIOError):
                byte_count = encryptor.send_buffers(sender, queued, 0)
                while queued and byte_count >= len(queued[0]):
                    byte_count -= len(queued.pop(0))
                queued[:1] = [view[byte_count:] for view in queued[:1]]
            with suppress(BlockingIOError):
                unfilled = unfilled[decryptor.receive_buffers(receiver, split_view(unfilled), 0) :]
            if not unfilled:
                break
    assert received == expected


def test_records_equal_the_output_of_the_library_with_their_index_as_the_nonce():
    plaintext = random.Random(0).randbytes(MAX_PLAINTEXT_BYTES + 5)
    expected = b""
    for index, part in enumerate((plaintext[:-5], plaintext[-5:], b"text")):
        expected += struct.pack("<II", len(part), len(part) ^ 0xFFFFFFFF)
        expected += Aegis256X4(tag_size=16).encrypt(KEY, index.to_bytes(32, "little"), part)
    encryptor = FrameEncryptor(KEY)
    assert encryptor.encrypt_bytes(plaintext) + encryptor.encrypt_bytes(b"text") == expected


def test_records_before_a_changed_one_are_returned_and_the_error_is_permanent():
    encryptor, decryptor = create_pair()
    first, second = (encryptor.encrypt_bytes(b"text") for _ in range(2))
    sender, receiver = socket.socketpair()
    with sender, receiver:
        sender.sendall(first + second[:-1] + bytes([second[-1] ^ 1]) + second)
        target = memoryview(bytearray(12))
        assert decryptor.receive_buffers(receiver, [target], socket.MSG_WAITALL) == 4
        assert target == b"text" + bytes(8)
        for _ in range(2):
            assert decryptor.has_unread_bytes
            with pytest.raises(ProtocolError, match="record 1 was changed"):
                decryptor.receive_buffers(receiver, [target], 0)


def test_socket_timeout_applies_in_both_directions():
    encryptor, decryptor = create_pair()
    first, second = socket.socketpair()
    with first, second:
        first.settimeout(0.05)
        with pytest.raises(TimeoutError):
            decryptor.receive_buffers(first, [memoryview(bytearray(1))], 0)
        with pytest.raises(TimeoutError):
            for _ in range(1000):
                encryptor.send_buffers(first, [bytes(1 << 20)], 0)


def test_second_thread_cannot_use_a_stream_during_a_transfer():
    encryptor, decryptor = create_pair()
    target = memoryview(bytearray(4))
    sender, receiver = socket.socketpair()
    with sender, receiver:
        receiver.settimeout(60)
        thread = threading.Thread(target=decryptor.receive_buffers, args=(receiver, [target], 0))
        thread.start()
        with pytest.raises(RuntimeError, match="two threads"):
            while thread.is_alive():
                decryptor.decrypt_bytes(b"")
                thread.join(0.001)
        sender.sendall(encryptor.encrypt_bytes(b"text"))
        thread.join()
    assert target == b"text"


def test_fuzzed_streams_under_sanitizers(tmp_path):
    source, program = Path(__file__).with_name("fuzz_records.c"), tmp_path / "fuzz_records"
    options = ["-g", "-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    include = f"-I{Path(epochfence.transport.__file__).parent}"
    subprocess.run(["cc", *options, include, source, "-o", program], check=True, timeout=120)
    subprocess.run([program, "5000"], check=True, timeout=120)


def test_every_changed_replayed_or_reordered_frame_is_rejected():
    encryptor, _ = create_pair()
    first, second = (encryptor.encrypt_bytes(b"text") for _ in range(2))
    value = int.from_bytes(first)
    changed = [(value ^ 1 << bit).to_bytes(len(first)) for bit in range(8 * len(first))]
    for stream in (first + first, second + first, *changed):
        with pytest.raises(ProtocolError, match="was changed"):
            create_pair()[1].decrypt_bytes(stream)
