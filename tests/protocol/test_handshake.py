"""The handshake succeeds only with equal tokens and unmodified bytes."""

from collections.abc import Callable
from zlib import crc32

import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

from epochfence.errors import ConfigurationError, ProtocolError, RefusedError
from epochfence.transport import handshake
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import CHALLENGE, MAGIC, RESPONSE, VERDICT, Channel

# HMAC pads its key with zero bytes, and an environment variable cannot contain one.
tokens = st.text(st.characters(codec="utf-8", exclude_characters="\0"), max_size=80)
channels = st.sampled_from(Channel)
MESSAGE_SIZES = {"challenge": CHALLENGE.size, "response": RESPONSE.size, "verdict": VERDICT.size}


def run_handshake(
    client_token: str,
    server_token: str,
    channel: Channel,
    transmit: Callable[[str, bytes], bytes] = lambda _, message: message,
) -> int | None:
    challenge = handshake.create_challenge()
    client = handshake.ClientHandshake(client_token, transmit("challenge", challenge), channel)
    result = handshake.answer_response(
        server_token, challenge, transmit("response", client.response)
    )
    client.check_verdict(transmit("verdict", result.verdict))
    return None if result.refusal else result.channel


@given(token=tokens, channel=channels)
def test_equal_tokens_open_the_requested_channel(token, channel):
    assert run_handshake(token, token, channel) == channel


@given(client_token=tokens, server_token=tokens, channel=channels)
def test_different_tokens_are_refused(client_token, server_token, channel):
    assume(client_token != server_token)
    with pytest.raises(RefusedError, match="EPOCHFENCE_TOKEN"):
        run_handshake(client_token, server_token, channel)


@pytest.mark.parametrize("corrupt_name", MESSAGE_SIZES)
def test_every_flipped_bit_fails_the_handshake(corrupt_name):
    for bit_index in range(8 * MESSAGE_SIZES[corrupt_name]):

        def flip_bit(name: str, message: bytes, mask: int = 1 << bit_index) -> bytes:
            value = int.from_bytes(message) ^ (mask if name == corrupt_name else 0)
            return value.to_bytes(len(message))

        with pytest.raises((ProtocolError, RefusedError)):
            run_handshake("token", "token", Channel.SERVICE, flip_bit)


@given(token=tokens, has_preamble=st.booleans(), data=st.data())
def test_random_response_opens_no_channel(token, has_preamble, data):
    challenge = handshake.create_challenge()
    preamble = challenge[: len(MAGIC) + 2] if has_preamble else b""
    byte_count = RESPONSE.size - len(preamble) - 4
    response = preamble + data.draw(st.binary(min_size=byte_count, max_size=byte_count))
    response += crc32(challenge + response).to_bytes(4, "little")
    if response.startswith(MAGIC):
        assert handshake.answer_response(token, challenge, response).refusal
    else:
        with pytest.raises(ProtocolError, match="does not use the epochfence protocol"):
            handshake.answer_response(token, challenge, response)


@given(token=tokens, verdict=st.binary(min_size=VERDICT.size, max_size=VERDICT.size))
def test_random_verdict_is_not_accepted(token, verdict):
    challenge = handshake.create_challenge()
    client = handshake.ClientHandshake(token, challenge, Channel.SERVICE)
    with pytest.raises((ProtocolError, RefusedError)):
        client.check_verdict(verdict)


def test_response_to_another_challenge_opens_no_channel():
    response = handshake.ClientHandshake(
        "token", handshake.create_challenge(), Channel.SERVICE
    ).response[:-4]
    challenge = handshake.create_challenge()
    response += crc32(challenge + response).to_bytes(4, "little")
    assert handshake.answer_response("token", challenge, response).refusal


def test_other_protocol_version_is_named():
    version = handshake.PROTOCOL_VERSION + 1
    with pytest.raises(RefusedError, match=f"version {version}, expected {version - 1}"):
        handshake.ClientHandshake("", CHALLENGE.pack(MAGIC, version, bytes(16)), Channel.SERVICE)


@pytest.mark.parametrize("ip_address", ["0.0.0.0", "::", "192.0.2.1"])
def test_non_loopback_address_requires_a_token(ip_address):
    handshake.require_token(ip_address, "token")
    with pytest.raises(ConfigurationError, match="requires a token"):
        handshake.require_token(ip_address, "")


def test_token_sources_and_their_precedence(tmp_path, monkeypatch):
    path = tmp_path / "token"
    path.write_text("a-long-token-from-file\n")
    assert handshake.load_token() == ""
    monkeypatch.setenv("EPOCHFENCE_TOKEN_FILE", str(path))
    assert handshake.load_token() == "a-long-token-from-file"
    monkeypatch.setenv("EPOCHFENCE_TOKEN", "a-long-token-from-environment")
    assert handshake.load_token() == "a-long-token-from-environment"
    assert handshake.load_token(token_file=path) == "a-long-token-from-file"
    assert handshake.load_token("a-long-token-from-argument", path) == "a-long-token-from-argument"


@pytest.mark.parametrize(
    "contents", [None, b" \n", b"\xff\xfe"], ids=["missing", "empty", "binary"]
)
def test_unusable_token_file_is_named(tmp_path, contents):
    path = tmp_path / "token"
    if contents is not None:
        path.write_bytes(contents)
    with pytest.raises(ConfigurationError, match=f"token file {path}"):
        handshake.load_token(token_file=path)


@pytest.mark.parametrize("name", MESSAGE_SIZES)
def test_no_flipped_bit_looks_like_a_refusal_to_the_client(name):
    def transmit(message_name, data):
        return (int.from_bytes(data) ^ ((message_name == name) << bit)).to_bytes(len(data))

    for bit in range(8 * MESSAGE_SIZES[name]):  # noqa: B007
        with pytest.raises(OSError):
            received = transmit("challenge", challenge := handshake.create_challenge())
            client = handshake.ClientHandshake("token", received, Channel.SERVICE)
            try:
                verdict, *_ = handshake.answer_response(
                    "token", challenge, transmit("response", client.response)
                )
            except RefusedError as error:
                raise ConnectionResetError from error
            client.check_verdict(transmit("verdict", verdict))


def test_short_token_is_refused():
    with pytest.raises(ConfigurationError, match=r"6 characters.*openssl rand"):
        handshake.load_token("secret")


@pytest.mark.parametrize("is_client_encrypted", [False, True])
def test_encryption_is_never_negotiated_down(is_client_encrypted):
    client = Credentials("token", is_encrypted=is_client_encrypted)
    server = Credentials("token", is_encrypted=not is_client_encrypted)
    subject = "the remote side" if is_client_encrypted else "this process"
    with pytest.raises(RefusedError, match=f"only {subject} has EPOCHFENCE_ENCRYPTION=off"):
        run_handshake(client, server, Channel.SERVICE)


def test_changed_encryption_flag_fails_the_handshake():
    challenge = handshake.create_challenge()
    response = bytearray(
        handshake.ClientHandshake("token", challenge, Channel.SERVICE).response[:-4]
    )
    response[len(MAGIC) + 3] = 0
    response += crc32(challenge + response).to_bytes(4, "little")
    server = Credentials("token", is_encrypted=False)
    assert "wrong token" in str(
        handshake.answer_response(server, challenge, bytes(response)).refusal
    )
