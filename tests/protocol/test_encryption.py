"""Published test vectors, and the encrypted frames on real sockets."""

import random
import socket
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from epochfence.errors import ProtocolError
from epochfence.transport import encryption
from epochfence.transport.encryption import FrameDecryptor, FrameEncryptor
from epochfence.transport.noise import CipherState, HandshakeState

VECTORS = tomllib.loads(Path(__file__).with_name("noise_vectors.toml").read_text())["vector"]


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
        assert states[sender].split_ciphers()[sender].encrypt_message(payload, None) == ciphertext


def create_pair():
    return FrameEncryptor(CipherState(bytes(32))), FrameDecryptor(CipherState(bytes(32)))


@pytest.mark.parametrize("seed", range(8))
def test_stream_survives_short_reads_short_writes_and_rekeying(seed, monkeypatch):
    monkeypatch.setattr(encryption, "REKEY_BYTES", 100_000)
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


def test_key_changes_after_its_limit(monkeypatch):
    encryptor, decryptor = create_pair()
    with monkeypatch.context() as patch:
        patch.setattr(encryption, "REKEY_BYTES", 1)
        first, second = (encryptor.encrypt_bytes(b"text") for _ in range(2))
    assert decryptor.decrypt_bytes(first) == b"text"
    with pytest.raises(ProtocolError):
        decryptor.decrypt_bytes(second)


def test_every_changed_replayed_or_reordered_frame_is_rejected():
    encryptor, _ = create_pair()
    first, second = (encryptor.encrypt_bytes(b"text") for _ in range(2))
    value = int.from_bytes(first)
    changed = [(value ^ 1 << bit).to_bytes(len(first)) for bit in range(8 * len(first))]
    for stream in (first + first, second + first, *changed):
        with pytest.raises(ProtocolError, match="was changed"):
            create_pair()[1].decrypt_bytes(stream)
