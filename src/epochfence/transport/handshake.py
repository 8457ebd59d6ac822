"""Mutual challenge authentication, which precedes all other bytes of every connection.

The server sends a challenge, the client a response and the server a verdict. All three have a
fixed size, so an unauthenticated peer cannot cause an allocation. No token is the empty key.
The response and the verdict sign their sender's job id and run id. CRCs tell a flipped bit from a
wrong token or version, since only the former is worth a retry.
"""

import hmac
import ipaddress
import os
import struct
from enum import IntEnum
from pathlib import Path
from zlib import crc32

from epochfence.errors import ConfigurationError, ForeignJobError, ProtocolError, RefusedError
from epochfence.transport.credentials import LABEL, Token, find_label_conflict, get_credentials

MAGIC = b"EPOCHFNC"
PROTOCOL_VERSION = 4
HANDSHAKE_TIMEOUT_SECONDS = 5.0
CHALLENGE = struct.Struct("<8sH16s")
RESPONSE = struct.Struct(f"<8sHB16s{LABEL.size}s32sI")
VERDICT = struct.Struct(f"<B{LABEL.size}s32s")
_ACCEPTED, _WRONG_TOKEN = 0xA5, 0x5A


class Channel(IntEnum):
    SERVICE = 1
    GROUP = 2
    COLLECTIVE = 3
    CHUNKS = 4
    RENDEZVOUS = 5


class ClientRefusedError(RefusedError):
    """The server's view of a refused handshake. `group` is the client's unverified claim."""

    def __init__(self, reason: str, group: int | None) -> None:
        super().__init__(reason)
        self.group = group


def _compute_signature(token: Token, role: bytes, channel: int, *fields: bytes) -> bytes:
    key = get_credentials(token).token.encode()
    return hmac.digest(key, b"".join((role, bytes([channel]), *fields)), "sha256")


def _check_preamble(magic: bytes, version: int) -> None:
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


def create_response(token: Token, challenge: bytes, channel: Channel) -> bytes:
    magic, version, server_nonce = CHALLENGE.unpack(challenge)
    if version != PROTOCOL_VERSION and server_nonce == _append_version_crc(server_nonce[:12]):
        raise ProtocolError("the version in the handshake's challenge is corrupt")
    _check_preamble(magic, version)
    nonce, label = os.urandom(16), get_credentials(token).create_label()
    signature = _compute_signature(token, b"client", channel, challenge, nonce, label)
    fields = RESPONSE.pack(MAGIC, PROTOCOL_VERSION, channel, nonce, label, signature, 0)[:-4]
    return fields + crc32(challenge + fields).to_bytes(4, "little")


def create_verdict(token: Token, challenge: bytes, response: bytes) -> tuple[bytes, int | None]:
    """Return the verdict and the requested channel, which is None if the client is refused."""
    magic, version, channel, nonce, label, signature, crc = RESPONSE.unpack(response)
    _check_preamble(magic, version)
    if crc != crc32(challenge + response[:-4]):
        raise ProtocolError("the handshake has an incorrect CRC-32")
    expected = _compute_signature(token, b"client", channel, challenge, nonce, label)
    if not hmac.compare_digest(signature, expected):
        return VERDICT.pack(_WRONG_TOKEN, b"", b""), None
    server_label = get_credentials(token).create_label()
    server_signature = _compute_signature(
        token, b"server", channel, challenge, nonce, label, server_label
    )
    is_foreign = find_label_conflict(label, server_label) is not None
    return VERDICT.pack(_ACCEPTED, server_label, server_signature), None if is_foreign else channel


def create_refusal_error(response: bytes, verdict: bytes) -> ClientRefusedError:
    label = RESPONSE.unpack(response)[4]
    code, server_label, _ = VERDICT.unpack(verdict)
    conflict = find_label_conflict(label, server_label) if code == _ACCEPTED else None
    group = LABEL.unpack(label)[-1]
    reason = conflict or "the client has a wrong token, or none"
    return ClientRefusedError(reason, group if group >= 0 else None)


def check_verdict(token: Token, challenge: bytes, response: bytes, verdict: bytes) -> None:
    _, _, channel, nonce, label, *_ = RESPONSE.unpack(response)
    code, server_label, signature = VERDICT.unpack(verdict)
    if code == _WRONG_TOKEN:
        problem = "rejected the token" if get_credentials(token).token else "requires a token"
        raise RefusedError(
            f"the remote side {problem}; check --token-file, EPOCHFENCE_TOKEN_FILE or "
            "EPOCHFENCE_TOKEN"
        )
    expected = _compute_signature(token, b"server", channel, challenge, nonce, label, server_label)
    if code != _ACCEPTED or not hmac.compare_digest(signature, expected):
        raise ProtocolError("the remote side did not prove that it has the token")
    if conflict := find_label_conflict(label, server_label):
        raise ForeignJobError(conflict)


def load_token(token: str | None = None, token_file: str | Path | None = None) -> str:
    """Return the token from the arguments, EPOCHFENCE_TOKEN or EPOCHFENCE_TOKEN_FILE."""
    if token is None and token_file is None:
        token = os.environ.get("EPOCHFENCE_TOKEN") or None
        token_file = os.environ.get("EPOCHFENCE_TOKEN_FILE") or None
    if token is not None or token_file is None:
        if token and token.isspace():
            raise ConfigurationError("the token consists of whitespace only")
        return (token or "").strip()
    try:
        token = Path(token_file).read_text(encoding="utf-8-sig").strip()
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
