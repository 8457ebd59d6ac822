"""The handshake, which precedes all other bytes of every connection.

The server sends a challenge, the client a response and the server a verdict. The last two carry
the messages of Noise NNpsk0, whose key comes from the token and whose prologue is the cleartext.
All three have a fixed size, so an unauthenticated peer cannot cause an allocation. CRCs tell a
flipped bit from a wrong token or version, since only the former is worth a retry. The client
sends the response's preamble at once, so that an HTTP server answers it instead of waiting.
"""

import hashlib
import ipaddress
import os
import struct
from contextlib import suppress
from enum import IntEnum
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple
from zlib import crc32

from epochfence.errors import (
    ConfigurationError,
    ForeignJobError,
    ProtocolError,
    RefusedError,
    WrongPortError,
)
from epochfence.system.paths import parse_local_path
from epochfence.transport.credentials import (
    ENCRYPTION_VARIABLE,
    LABEL,
    Credentials,
    Token,
    derive_key,
    find_label_conflict,
    get_credentials,
    read_encryption_setting,
)
from epochfence.transport.encryption import SessionKeys

if TYPE_CHECKING:
    from epochfence.transport.noise import HandshakeState

MAGIC = b"EPOCHFNC"
PROTOCOL_VERSION = 7
HANDSHAKE_TIMEOUT_SECONDS = 5.0
PREAMBLE = struct.Struct("<8sH")
CHALLENGE = struct.Struct("<8sH16s")
_NOISE_BYTES = 32 + LABEL.size + 16
_REQUEST = struct.Struct("<8sHB?q")
"""Magic, version, channel, whether frames are encrypted, and the client's group."""
RESPONSE = struct.Struct(f"<{_REQUEST.size}s{_NOISE_BYTES}sI")
VERDICT = struct.Struct(f"<B{_NOISE_BYTES}s")
_ACCEPTED, _WRONG_TOKEN, _OTHER_ENCRYPTION, _MEMBER_PORT = 0xA5, 0x5A, 0x3C, 0xC3
_OTHER_USER = 0x69
MIN_TOKEN_LENGTH = 20
"""One recorded handshake allows unlimited guesses."""


class Channel(IntEnum):
    SERVICE = 1
    GROUP = 2
    COLLECTIVE = 3
    CHUNKS = 4
    RENDEZVOUS = 5
    PROBE = 6
    SAMPLES = 7
    RESULTS = 8
    AGGREGATOR = 9
    RECALL = 10
    """A parent tells a child behind an aggregator to connect directly. No frame follows."""


class ClientRefusedError(RefusedError):
    """The server's view of a refused handshake. `group` is the client's unverified claim."""

    def __init__(self, reason: str, group: int | None) -> None:
        super().__init__(reason)
        self.group = group


class _OpenHandshake:
    """Without a token there is nothing to prove: the kernel names a loopback peer's user."""

    def __init__(self, prologue: bytes) -> None:
        self._transcript = prologue

    def write_message(self, payload: bytes) -> bytes:
        self._transcript += payload
        return payload + hashlib.sha384(self._transcript).digest()

    def read_message(self, message: bytes) -> bytes:
        if self.write_message(payload := message[: LABEL.size]) != message:
            raise ProtocolError("the handshake has an incorrect checksum")
        return payload

    def split_keys(self) -> None:
        return None


def _create_state(credentials: Credentials, prologue: bytes) -> "HandshakeState | _OpenHandshake":
    if not credentials.token:
        return _OpenHandshake(prologue)
    from epochfence.transport.noise import HandshakeState  # It would delay a service's start.

    return HandshakeState(derive_key(credentials.token, b"epochfence connection"), prologue)


def prepare_handshakes(token: str) -> None:
    """Do the imports and the key derivation that would otherwise delay the first handshake."""
    _create_state(Credentials(token), b"")


def create_preamble() -> bytes:
    return PREAMBLE.pack(MAGIC, PROTOCOL_VERSION)


def check_preamble(magic: bytes, version: int) -> None:
    if magic != MAGIC:
        raise ProtocolError("the remote side does not use the epochfence protocol")
    if version != PROTOCOL_VERSION:
        raise RefusedError(
            f"the remote side uses protocol version {version}, expected {PROTOCOL_VERSION}"
        )


def _append_version_crc(nonce: bytes) -> bytes:
    return nonce + crc32(nonce, PROTOCOL_VERSION).to_bytes(4, "little")


def create_challenge() -> bytes:
    return CHALLENGE.pack(MAGIC, PROTOCOL_VERSION, _append_version_crc(os.urandom(12)))


class ClientHandshake:
    """Raises OSError or RefusedError."""

    def __init__(self, token: Token, challenge: bytes, channel: Channel) -> None:
        magic, version, nonce = CHALLENGE.unpack(challenge)
        if magic.startswith(b"HTTP/"):
            raise WrongPortError(
                "this is an HTTP port, such as the dashboard's (--http), not the quorum service's "
                "(--listen)"
            )
        if version != PROTOCOL_VERSION and nonce == _append_version_crc(nonce[:12]):
            raise ProtocolError("the version in the handshake's challenge is corrupt")
        check_preamble(magic, version)
        credentials = self._credentials = get_credentials(token)
        request = _REQUEST.pack(
            MAGIC, PROTOCOL_VERSION, channel, credentials.is_encrypted, credentials.group
        )
        self._label, self._state = (
            credentials.create_label(),
            _create_state(credentials, challenge + request),
        )
        message = self._state.write_message(self._label)
        self.response = RESPONSE.pack(request, message, crc32(challenge + request + message))

    def check_verdict(self, verdict: bytes) -> SessionKeys | None:
        code, message = VERDICT.unpack(verdict)
        if code == _MEMBER_PORT:
            raise WrongPortError("this is a member's port, not the quorum service's (--listen)")
        if code == _WRONG_TOKEN:
            problem = "rejected the token" if self._credentials.token else "requires a token"
            raise RefusedError(
                f"the remote side {problem}; check --token-file, EPOCHFENCE_TOKEN_FILE or "
                "EPOCHFENCE_TOKEN"
            )
        if code == _OTHER_USER:
            raise RefusedError("the remote side has no token, so it accepts only its own user")
        if code == _OTHER_ENCRYPTION:
            subject = "the remote side" if self._credentials.is_encrypted else "this process"
            raise RefusedError(f"only {subject} has {ENCRYPTION_VARIABLE}=off")
        server_label = None
        with suppress(ProtocolError):
            server_label = self._state.read_message(message) if code == _ACCEPTED else None
        if server_label is None:
            raise ProtocolError("the remote side did not prove that it has the token")
        if conflict := find_label_conflict(self._label, server_label):
            raise ForeignJobError(conflict)
        return self._state.split_keys() if self._credentials.is_encrypted else None


def get_requested_channel(response: bytes) -> Channel:
    return Channel(_REQUEST.unpack_from(response)[2])


class HandshakeResult(NamedTuple):
    verdict: bytes
    channel: int
    refusal: ClientRefusedError | None
    keys: SessionKeys | None = None


def answer_response(
    token: Token, challenge: bytes, response: bytes, *, is_other_user: bool = False
) -> HandshakeResult:
    """Raises OSError or RefusedError if `response` deserves no verdict."""
    request, message, crc = RESPONSE.unpack(response)
    magic, version, channel, is_encrypted, group = _REQUEST.unpack(request)
    check_preamble(magic, version)
    if crc != crc32(challenge + request + message):
        raise ProtocolError("the handshake has an incorrect CRC-32")

    def refuse_client(reason: str, code: int, answer: bytes = b"") -> HandshakeResult:
        error = ClientRefusedError(reason, group if group >= 0 else None)
        return HandshakeResult(VERDICT.pack(code, answer), channel, error)

    if is_other_user:
        return refuse_client("the client is another user, and the job has no token", _OTHER_USER)
    credentials = get_credentials(token)
    if credentials.is_member_port and channel in (Channel.SERVICE, Channel.RENDEZVOUS):
        return refuse_client("the client expects the quorum service on this port", _MEMBER_PORT)
    state = _create_state(credentials, challenge + request)
    try:
        label = state.read_message(message)
    except ProtocolError:
        return refuse_client("the client has a wrong token, or none", _WRONG_TOKEN)
    if credentials.token and is_encrypted != credentials.is_encrypted:
        subject = "this process" if is_encrypted else "the client"
        return refuse_client(f"only {subject} has {ENCRYPTION_VARIABLE}=off", _OTHER_ENCRYPTION)
    answer = state.write_message(server_label := credentials.create_label())
    if conflict := find_label_conflict(label, server_label):
        return refuse_client(conflict, _ACCEPTED, answer)
    keys = state.split_keys() if is_encrypted else None
    return HandshakeResult(VERDICT.pack(_ACCEPTED, answer), channel, None, keys and keys[::-1])


def load_token(token: str | None = None, token_file: str | Path | None = None) -> str:
    """Return the token from the arguments, EPOCHFENCE_TOKEN or EPOCHFENCE_TOKEN_FILE."""
    read_encryption_setting()
    if 0 < len(token := _read_token(token, token_file)) < MIN_TOKEN_LENGTH:
        raise ConfigurationError(
            f"the token has {len(token)} characters, but one of fewer than {MIN_TOKEN_LENGTH} can "
            "be guessed from recorded traffic; create one with `openssl rand -hex 32`"
        )
    return token


def _read_token(token: str | None, token_file: str | Path | None) -> str:
    if token is None and token_file is None:
        token = os.environ.get("EPOCHFENCE_TOKEN") or None
        token_file = os.environ.get("EPOCHFENCE_TOKEN_FILE") or None
    if token is not None or token_file is None:
        if token and token.isspace():
            raise ConfigurationError("the token consists of whitespace only")
        return (token or "").strip()
    try:
        token = parse_local_path(token_file, "token_file").read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"cannot read token file {token_file}: {error}") from error
    if not token:
        raise ConfigurationError(f"token file {token_file} is empty")
    return token


def require_token(ip_address: str, token: str) -> None:
    """Refuse to listen on a non-loopback `ip_address` without a token."""
    if not token and not ipaddress.ip_address(ip_address).is_loopback:
        raise ConfigurationError(
            f"listening on the non-loopback address {ip_address} requires a token; "
            "set EPOCHFENCE_TOKEN or EPOCHFENCE_TOKEN_FILE"
        )
