"""The ciphers of a connection: AEGIS-256X4 records, which records.h defines and transfers."""

import math
import socket
from collections.abc import Sequence
from functools import cache

from epochfence.transport import _records

SessionKeys = tuple[bytes, bytes]
"""The keys for sending and for receiving."""


@cache
def _find_cipher_addresses() -> tuple[int, int]:
    """Return libaegis's C functions, which records.h calls without the GIL."""
    from pyaegis.aegis import ffi, lib  # The import selects the CPU's instruction set.

    encrypt, decrypt = (
        int(ffi.cast("uintptr_t", ffi.addressof(lib, f"aegis256x4_{verb}_detached")))
        for verb in ("encrypt", "decrypt")
    )
    return encrypt, decrypt


class FrameEncryptor:
    def __init__(self, key: bytes) -> None:
        self._stream = _records.RecordStream(key, *_find_cipher_addresses())
        self.encrypt_bytes = self._stream.encrypt_bytes

    def send_buffers(
        self,
        connection: socket.socket,
        buffers: Sequence[bytes | memoryview],
        flags: int,
        deadline: float = math.inf,
    ) -> int:
        """Like `sendmsg`. The last byte of a record counts as sent only once the whole record is.

        The caller therefore calls again, with that byte first, as after any short write.
        """
        timeout = connection.gettimeout() or 0
        return self._stream.send_buffers(connection.fileno(), flags, timeout, [*buffers], deadline)


class FrameDecryptor:
    def __init__(self, key: bytes) -> None:
        self._stream = _records.RecordStream(key, *_find_cipher_addresses())
        self._incomplete = b""

    @property
    def received_bytes(self) -> int:
        return self._stream.received_bytes

    @property
    def buffered_bytes(self) -> int:
        """The bytes that have left the socket, but have not reached a caller's buffers."""
        return self._stream.buffered_bytes

    @property
    def has_unread_bytes(self) -> bool:
        """Whether the next call has a result although the socket is not readable."""
        return self._stream.has_unread_bytes

    @property
    def has_incomplete_frame(self) -> bool:
        return bool(self._incomplete)

    def set_cache_bypass(self, is_enabled: bool) -> None:
        """Enable this for bytes that would leave the CPU's cache before they are read."""
        self._stream.bypasses_cache = is_enabled

    def decrypt_bytes(self, data: bytes) -> bytes:
        """Return the plaintext of the records that `data` completes. For an event loop's reads."""
        plaintext, self._incomplete = self._stream.decrypt_bytes(self._incomplete + data)
        return plaintext

    def receive_buffers(
        self, connection: socket.socket, buffers: list[memoryview], flags: int
    ) -> int:
        """Like `recvmsg_into`. Even with MSG_WAITALL, a slow transfer returns after each record."""
        timeout = connection.gettimeout() or 0
        return self._stream.receive_buffers(connection.fileno(), flags, timeout, buffers)


class SecureSocket(socket.socket):
    """Has both ciphers after the handshake of an encrypted connection."""

    __slots__ = ("decryptor", "encryptor")
    encryptor: FrameEncryptor
    decryptor: FrameDecryptor

    def set_keys(self, keys: SessionKeys | None) -> None:
        if keys:
            self.encryptor, self.decryptor = FrameEncryptor(keys[0]), FrameDecryptor(keys[1])


def get_encryptor(connection: socket.socket) -> FrameEncryptor | None:
    return getattr(connection, "encryptor", None)


def get_decryptor(connection: socket.socket) -> FrameDecryptor | None:
    return getattr(connection, "decryptor", None)
