"""Nothing that a process sends allows a guess of its token without an scrypt."""

import hashlib

import pytest

from epochfence.monitoring.access import derive_read_only_credential
from epochfence.transport import handshake
from epochfence.transport.datagrams import encode_datagram


def create_response(token):
    challenge = handshake.create_challenge()
    return handshake.ClientHandshake(token, challenge, handshake.Channel.SERVICE).response


def create_datagram(token):
    return encode_datagram(token.encode(), b"payload")


@pytest.mark.parametrize(
    "use_token", [create_response, create_datagram, derive_read_only_credential]
)
def test_each_token_costs_one_scrypt(monkeypatch, use_token):
    secrets, scrypt = [], hashlib.scrypt

    def record_secret(secret, **parameters):
        assert 128 * parameters["n"] * parameters["r"] >= 16 << 20
        secrets.append(secret.decode())
        return scrypt(secret, **parameters)

    monkeypatch.setattr(hashlib, "scrypt", record_secret)
    tokens = [f"{use_token.__name__}-{index}" for index in range(2)]
    for token in 2 * tokens:
        use_token(token)
    assert secrets == tokens
