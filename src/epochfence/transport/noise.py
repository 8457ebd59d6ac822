"""Noise_NNpsk0_25519_AESGCM_SHA256, of revision 34 of the Noise Protocol Framework.

-> psk, e
<- e, ee
"""

import hashlib
from functools import lru_cache

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from epochfence.errors import ProtocolError

PROTOCOL_NAME = b"Noise_NNpsk0_25519_AESGCM_SHA256"
KEY_BYTES = 32
_NONCE_BYTES = 12
_SHA256 = SHA256()


def _derive_keys(chaining_key: bytes, material: bytes) -> tuple[bytes, bytes]:
    keys = HKDF(_SHA256, 2 * KEY_BYTES, chaining_key, None).derive(material)
    return keys[:KEY_BYTES], keys[KEY_BYTES:]


@lru_cache(maxsize=16)
def _mix_shared_key(shared_key: bytes) -> tuple[bytes, bytes]:
    """The third output of MixKeyAndHash is a cipher key that the next token replaces."""
    return _derive_keys(PROTOCOL_NAME, shared_key)


class CipherState:
    """One direction's key, with a counter as the nonce."""

    __slots__ = ("_aead", "_counter")

    def __init__(self, key: bytes) -> None:
        self._aead, self._counter = AESGCM(key), 0

    def encrypt_message(self, plaintext: bytes, associated: bytes | None) -> bytes:
        nonce = self._counter.to_bytes(_NONCE_BYTES)
        self._counter += 1
        return self._aead.encrypt(nonce, plaintext, associated)

    def decrypt_message(self, ciphertext: bytes, associated: bytes | None) -> bytes:
        """Raises ProtocolError."""
        nonce = self._counter.to_bytes(_NONCE_BYTES)
        try:
            plaintext = self._aead.decrypt(nonce, ciphertext, associated)
        except InvalidTag:
            raise ProtocolError("a handshake message was changed or has another key") from None
        self._counter += 1
        return plaintext


class HandshakeState:
    """The initiator writes a message and then reads one. The responder does the reverse."""

    def __init__(
        self, shared_key: bytes, prologue: bytes, ephemeral: X25519PrivateKey | None = None
    ) -> None:
        """Only test vectors set `ephemeral`."""
        self._hash = PROTOCOL_NAME
        self._ephemeral = ephemeral
        self._remote_key = b""
        self._message_count = 0
        self._mix_hash(prologue)
        self._chaining_key, mixed = _mix_shared_key(shared_key)
        self._mix_hash(mixed)

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def _mix_ephemeral(self, public_key: bytes) -> CipherState:
        """Return the cipher of the message's payload."""
        self._mix_hash(public_key)
        self._chaining_key, key = _derive_keys(self._chaining_key, public_key)
        if self._message_count:
            assert self._ephemeral is not None
            try:
                secret = self._ephemeral.exchange(
                    X25519PublicKey.from_public_bytes(self._remote_key)
                )
            except ValueError as error:
                raise ProtocolError("the handshake has an invalid public key") from error
            self._chaining_key, key = _derive_keys(self._chaining_key, secret)
        self._message_count += 1
        return CipherState(key)

    def write_message(self, payload: bytes) -> bytes:
        # A responder does no public-key work for a client without the shared key.
        self._ephemeral = self._ephemeral or X25519PrivateKey.generate()
        public_key = self._ephemeral.public_key().public_bytes_raw()
        ciphertext = self._mix_ephemeral(public_key).encrypt_message(payload, self._hash)
        self._mix_hash(ciphertext)
        return public_key + ciphertext

    def read_message(self, message: bytes) -> bytes:
        """Return the payload. Raises ProtocolError."""
        self._remote_key, ciphertext = message[:KEY_BYTES], message[KEY_BYTES:]
        payload = self._mix_ephemeral(self._remote_key).decrypt_message(ciphertext, self._hash)
        self._mix_hash(ciphertext)
        return payload

    def split_keys(self) -> tuple[bytes, bytes]:
        """Return the key of the initiator's messages, and that of the responder's."""
        assert self._message_count == 2
        return _derive_keys(self._chaining_key, b"")
