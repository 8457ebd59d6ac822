"""A byte stream as AES-GCM frames: the plaintext's length, its complement, ciphertext and tag.

The complement exposes a flipped length at once. The tag covers the length too, and the nonce is
the frame's index, so a frame that is changed, replayed or reordered ends the connection.
"""

import math
import mmap
import socket
import struct
import time
from collections import deque
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from epochfence.errors import ProtocolError

if TYPE_CHECKING:
    from epochfence.transport.noise import CipherState

FRAME_HEADER = struct.Struct("<II")
TAG_BYTES = 16
MAX_PLAINTEXT_BYTES = 2 << 20
"""Each frame takes the GIL several times. See journal/encryption.md."""
REKEY_BYTES = 1 << 30
"""Far below the 2^36 bytes up to which AES-GCM keeps its security margin."""
READ_AHEAD_BYTES = 256
"""Small frames then need no system call of their own."""
_HEADER_BYTES = FRAME_HEADER.size
_OVERHEAD_BYTES = _HEADER_BYTES + TAG_BYTES
_LENGTH_MASK = 0xFFFFFFFF
_EMPTY = memoryview(b"")
Bytes = bytes | memoryview
MIN_POOLED_BYTES = 64 << 10
POOLED_BYTES = MAX_PLAINTEXT_BYTES + MIN_POOLED_BYTES
_free_buffers: deque[memoryview] = deque(maxlen=16)
"""Connections share these, so that an idle one has no buffer and a busy one no page faults."""


def acquire_buffer(min_bytes: int) -> memoryview:
    if min_bytes < MIN_POOLED_BYTES:
        return memoryview(bytearray(min_bytes))
    try:
        return _free_buffers.pop()
    except IndexError:
        return memoryview(mmap.mmap(-1, POOLED_BYTES, mmap.MAP_PRIVATE))


def release_buffer(buffer: memoryview) -> None:
    if len(buffer) == POOLED_BYTES:
        _free_buffers.append(buffer)


class _Direction:
    def __init__(self, cipher: "CipherState") -> None:
        self._cipher, self._keyed_bytes = cipher, 0

    def _count_frame(self, length: int) -> None:
        self._keyed_bytes += length + _OVERHEAD_BYTES
        if self._keyed_bytes >= REKEY_BYTES:
            self._cipher.replace_key()
            self._keyed_bytes = 0


def _iter_pieces(buffers: Sequence[Bytes], skipped_bytes: int) -> Iterator[memoryview]:
    for buffer in buffers:
        for start in range(skipped_bytes, len(buffer), MAX_PLAINTEXT_BYTES):
            yield memoryview(buffer)[start : start + MAX_PLAINTEXT_BYTES]
        skipped_bytes = max(0, skipped_bytes - len(buffer))


def _iter_batches(pieces: Iterator[memoryview]) -> Iterator[tuple[list[memoryview], int]]:
    """Yield the pieces that one system call sends, and the size of their frames."""
    batch: list[memoryview] = []
    batch_bytes = 0
    for piece in pieces:
        if batch_bytes + len(piece) + _OVERHEAD_BYTES > POOLED_BYTES:
            yield batch, batch_bytes
            batch, batch_bytes = [], 0
        batch.append(piece)
        batch_bytes += len(piece) + _OVERHEAD_BYTES
    if batch:
        yield batch, batch_bytes


class FrameEncryptor(_Direction):
    def __init__(self, cipher: "CipherState") -> None:
        super().__init__(cipher)
        self._buffer = self._unsent = _EMPTY

    def encrypt_bytes(self, data: Bytes) -> bytes:
        if not 0 < (length := len(data)) <= MAX_PLAINTEXT_BYTES:
            return b"".join(map(self.encrypt_bytes, _iter_pieces([data], 0)))
        ciphertext = self._cipher.encrypt_message(data, None)
        self._count_frame(length)
        return FRAME_HEADER.pack(length, length ^ _LENGTH_MASK) + ciphertext

    def _encrypt_batch(self, batch: list[memoryview], batch_bytes: int) -> None:
        self._buffer = unfilled = acquire_buffer(batch_bytes)
        for piece in batch:
            length = len(piece)
            FRAME_HEADER.pack_into(unfilled, 0, length, length ^ _LENGTH_MASK)
            self._cipher.encrypt_into(piece, unfilled[_HEADER_BYTES : length + _OVERHEAD_BYTES])
            self._count_frame(length)
            unfilled = unfilled[length + _OVERHEAD_BYTES :]
        self._unsent = self._buffer[:batch_bytes]

    def _flush_frames(self, connection: socket.socket, flags: int) -> bool:
        self._unsent = self._unsent[connection.sendmsg([self._unsent], (), flags) :]
        if not self._unsent:
            release_buffer(self._buffer)
            self._buffer = self._unsent = _EMPTY
        return not self._unsent

    def send_buffers(
        self,
        connection: socket.socket,
        buffers: Sequence[Bytes],
        flags: int,
        deadline: float = math.inf,
    ) -> int:
        """Like `sendmsg`. The last byte of a frame counts as sent only once the whole frame is.

        The caller therefore calls again, with that byte first, as after any short write.
        """
        sent_bytes = int(bool(self._unsent))
        while self._unsent:
            self._flush_frames(connection, flags)
        for batch, batch_bytes in _iter_batches(_iter_pieces(buffers, sent_bytes)):
            self._encrypt_batch(batch, batch_bytes)
            sent_bytes += batch_bytes - len(batch) * _OVERHEAD_BYTES
            try:
                while not self._flush_frames(connection, flags):
                    if sent_bytes > 1:
                        return sent_bytes - 1
            except BlockingIOError:
                if sent_bytes == 1:
                    raise
                return sent_bytes - 1
            if time.monotonic() > deadline:
                break
        return sent_bytes


def _parse_frame_bytes(data: Bytes, offset: int = 0) -> int:
    """Return the size of the frame at `offset`, or of a header if that is incomplete."""
    if len(data) - offset < _HEADER_BYTES:
        return _HEADER_BYTES
    length, complement = FRAME_HEADER.unpack_from(data, offset)
    if length ^ complement != _LENGTH_MASK or not 0 < length <= MAX_PLAINTEXT_BYTES:
        raise ProtocolError("the length of an encrypted frame was changed")
    frame_bytes: int = length + _OVERHEAD_BYTES
    return frame_bytes


class FrameDecryptor(_Direction):
    def __init__(self, cipher: "CipherState") -> None:
        super().__init__(cipher)
        self._buffer, self._start, self._end = _EMPTY, 0, 0
        """The received bytes that are not decrypted yet."""
        self._plaintext = _EMPTY
        self._incomplete = b""
        self.received_bytes = 0
        self.has_unread_bytes = False
        """The next call may return bytes although the socket is not readable."""

    @property
    def has_incomplete_frame(self) -> bool:
        return bool(self._incomplete)

    def _decrypt_frame(self, frame: Bytes, output: memoryview | None = None) -> bytes:
        plaintext = self._cipher.decrypt_message(frame[_HEADER_BYTES:], None, output)
        self._count_frame(len(frame) - _OVERHEAD_BYTES)
        return plaintext

    def decrypt_bytes(self, data: bytes) -> bytes:
        """Return the plaintext of the frames that `data` completes. For an event loop's reads."""
        data, start, parts = self._incomplete + data, 0, []
        while (end := start + _parse_frame_bytes(data, start)) <= len(data):
            parts.append(self._decrypt_frame(data[start:end]))
            start = end
        self._incomplete = data[start:]
        return b"".join(parts)

    def _move_buffered(self, buffer: memoryview) -> None:
        """Make `buffer` the receive buffer, with the buffered bytes at its start."""
        if buffered := self._buffer[self._start : self._end]:
            buffer[: len(buffered)] = buffered
        if buffer is not self._buffer:
            release_buffer(self._buffer)
        self._buffer, self._start, self._end = buffer, 0, len(buffered)

    def _receive_part(self, connection: socket.socket, limit_bytes: int, flags: int) -> None:
        """Read once, until at most `limit_bytes` are buffered."""
        if len(self._buffer) < self._start + limit_bytes:
            is_too_small = len(self._buffer) < limit_bytes
            self._move_buffered(acquire_buffer(limit_bytes) if is_too_small else self._buffer)
        unfilled = self._buffer[self._end : self._start + limit_bytes]
        if not (byte_count := connection.recvmsg_into([unfilled], 0, flags)[0]):
            raise ConnectionResetError("the remote side closed the connection")
        self._end += byte_count
        self.received_bytes += byte_count

    def receive_buffers(
        self, connection: socket.socket, buffers: list[memoryview], flags: int
    ) -> int:
        """Like `recvmsg_into`, but it reads the socket only while it has nothing to return."""
        byte_count = 0
        for index, target in enumerate(buffers):
            while target:
                if self._plaintext:
                    length = min(len(target), len(self._plaintext))
                    target[:length] = self._plaintext[:length]
                    self._plaintext = self._plaintext[length:] or _EMPTY
                else:
                    buffered = self._buffer[self._start : self._end]
                    length = (frame_bytes := _parse_frame_bytes(buffered)) - _OVERHEAD_BYTES
                    if len(buffered) < frame_bytes:
                        self.has_unread_bytes = False
                        if byte_count:
                            return self._end_receive(byte_count)
                        if not flags & socket.MSG_WAITALL:
                            frame_bytes += READ_AHEAD_BYTES
                        elif 0 < length < len(target) + any(buffers[index + 1 : index + 2]):
                            frame_bytes += _HEADER_BYTES  # The caller waits for another frame.
                        self._receive_part(connection, frame_bytes, flags)
                        continue
                    self._start += frame_bytes
                    if length > len(target):
                        self._plaintext = memoryview(self._decrypt_frame(buffered[:frame_bytes]))
                        continue
                    self._decrypt_frame(buffered[:frame_bytes], target[:length])
                target, byte_count = target[length:], byte_count + length
        self.has_unread_bytes = bool(self._plaintext) or self._start < self._end
        return self._end_receive(byte_count)

    def _end_receive(self, byte_count: int) -> int:
        if self._start == self._end:
            self._move_buffered(_EMPTY)
        return byte_count


class SecureSocket(socket.socket):
    """Has both ciphers after the handshake of an encrypted connection."""

    __slots__ = ("decryptor", "encryptor")
    encryptor: FrameEncryptor
    decryptor: FrameDecryptor

    def set_ciphers(self, ciphers: "tuple[CipherState, CipherState] | None") -> None:
        """`ciphers` are those for sending and for receiving."""
        if ciphers:
            self.encryptor, self.decryptor = FrameEncryptor(ciphers[0]), FrameDecryptor(ciphers[1])


def get_encryptor(connection: socket.socket) -> FrameEncryptor | None:
    return getattr(connection, "encryptor", None)


def get_decryptor(connection: socket.socket) -> FrameDecryptor | None:
    return getattr(connection, "decryptor", None)
