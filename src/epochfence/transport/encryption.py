"""A byte stream as AES-GCM frames: the plaintext's length, its complement, ciphertext and tag.

The complement exposes a flipped length at once. The tag covers the length too, and the nonce is
the frame's index, so a frame that is changed, replayed or reordered ends the connection.
"""

import socket
import struct
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from epochfence.errors import ProtocolError

if TYPE_CHECKING:
    from epochfence.transport.noise import CipherState

FRAME_HEADER = struct.Struct("<II")
TAG_BYTES = 16
MAX_PLAINTEXT_BYTES = 512 << 10
REKEY_BYTES = 1 << 30
"""Far below the 2^36 bytes up to which AES-GCM keeps its security margin."""
READ_AHEAD_BYTES = 256
"""Small frames then need no system call of their own."""
MAX_BATCH_FRAMES = 64
_HEADER_BYTES = FRAME_HEADER.size
_OVERHEAD_BYTES = _HEADER_BYTES + TAG_BYTES
_LENGTH_MASK = 0xFFFFFFFF
_EMPTY = memoryview(b"")
Bytes = bytes | memoryview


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


class FrameEncryptor(_Direction):
    def __init__(self, cipher: "CipherState") -> None:
        super().__init__(cipher)
        self._unsent: list[Bytes] = []

    def _encrypt_frame(self, plaintext: Bytes) -> tuple[bytes, bytes]:
        length, ciphertext = len(plaintext), self._cipher.encrypt_message(plaintext, None)
        self._count_frame(length)
        return FRAME_HEADER.pack(length, length ^ _LENGTH_MASK), ciphertext

    def encrypt_bytes(self, data: bytes) -> bytes:
        if len(data) <= MAX_PLAINTEXT_BYTES:
            return b"".join(self._encrypt_frame(data)) if data else b""
        return b"".join(part for p in _iter_pieces([data], 0) for part in self._encrypt_frame(p))

    def _flush_frames(self, connection: socket.socket, flags: int) -> bool:
        unsent = self._unsent
        byte_count = connection.sendmsg(unsent, (), flags)
        while unsent and byte_count >= len(unsent[0]):
            byte_count -= len(unsent.pop(0))
        if unsent:
            unsent[0] = memoryview(unsent[0])[byte_count:]
        return not unsent

    def send_buffers(self, connection: socket.socket, buffers: Sequence[Bytes], flags: int) -> int:
        """Like `sendmsg`. The last byte of a frame counts as sent only once the whole frame is.

        The caller therefore calls again, with that byte first, as after any short write.
        """
        sent_bytes = int(bool(self._unsent))
        while self._unsent:
            self._flush_frames(connection, flags)
        pieces = _iter_pieces(buffers, sent_bytes)
        while True:
            batch_end = sent_bytes + MAX_PLAINTEXT_BYTES
            for piece in pieces:
                self._unsent += self._encrypt_frame(piece)
                sent_bytes += len(piece)
                if sent_bytes >= batch_end or len(self._unsent) >= 2 * MAX_BATCH_FRAMES:
                    break
            if not self._unsent:
                return sent_bytes
            try:
                while not self._flush_frames(connection, flags):
                    if sent_bytes > 1:
                        return sent_bytes - 1
            except BlockingIOError:
                if sent_bytes == 1:
                    raise
                return sent_bytes - 1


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

    def _receive_frame_part(self, connection: socket.socket, frame_bytes: int, flags: int) -> None:
        buffered = self._buffer[self._start : self._end]
        if len(self._buffer) < self._start + frame_bytes + READ_AHEAD_BYTES:
            if len(self._buffer) < frame_bytes + READ_AHEAD_BYTES:
                self._buffer = memoryview(bytearray(frame_bytes + READ_AHEAD_BYTES))
            self._buffer[: len(buffered)] = buffered
            self._start, self._end = 0, len(buffered)
        stop = self._start + frame_bytes + (0 if flags & socket.MSG_WAITALL else READ_AHEAD_BYTES)
        byte_count = connection.recvmsg_into([self._buffer[self._end : stop]], 0, flags)[0]
        if not byte_count:
            raise ConnectionResetError("the remote side closed the connection")
        self._end += byte_count
        self.received_bytes += byte_count

    def receive_buffers(
        self, connection: socket.socket, buffers: list[memoryview], flags: int
    ) -> int:
        """Like `recvmsg_into`, but it reads the socket only while it has nothing to return."""
        byte_count = 0
        for target in buffers:
            while target:
                if self._plaintext:
                    length = min(len(target), len(self._plaintext))
                    target[:length] = self._plaintext[:length]
                    self._plaintext = self._plaintext[length:] or _EMPTY
                else:
                    buffered = self._buffer[self._start : self._end]
                    if len(buffered) < (frame_bytes := _parse_frame_bytes(buffered)):
                        self.has_unread_bytes = False
                        if byte_count:
                            return byte_count
                        self._receive_frame_part(connection, frame_bytes, flags)
                        continue
                    self._start, length = self._start + frame_bytes, frame_bytes - _OVERHEAD_BYTES
                    if length > len(target):
                        self._plaintext = memoryview(self._decrypt_frame(buffered[:frame_bytes]))
                        continue
                    self._decrypt_frame(buffered[:frame_bytes], target[:length])
                target, byte_count = target[length:], byte_count + length
        self.has_unread_bytes = bool(self._plaintext) or self._start < self._end
        if self._start == self._end:  # An idle connection keeps no buffer.
            self._buffer, self._start, self._end = _EMPTY, 0, 0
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
