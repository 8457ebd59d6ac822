"""Control frames: a header and a MessagePack payload.

The header holds the payload's length and CRC-32, a sequence number and a CRC-32 of those three.
Sequence numbers count from 1 and expose duplicated or lost frames. 0 marks a frame whose
repetition is harmless.
"""

import struct
import zlib
from collections.abc import Iterator
from functools import cache, lru_cache
from typing import Any, Generic, TypeVar

import msgspec

from epochfence.errors import ProtocolError

MAX_FRAME_BYTES = 16 << 20
HEADER = struct.Struct("<IIQI")
_FIELDS = struct.Struct("<IIQ")

MessageT = TypeVar("MessageT")
_encoder = msgspec.msgpack.Encoder()


def _encode_header(length: int, crc: int, sequence: int) -> bytes:
    fields = _FIELDS.pack(length, crc, sequence)
    return fields + zlib.crc32(fields).to_bytes(4, "little")


@lru_cache(maxsize=4)  # The connections of a broadcast mostly have equal sequence numbers.
def number_frame(frame: bytes, sequence: int) -> bytes:
    """Return `frame` with a sequence number, so that a broadcast is encoded only once."""
    length, crc, _ = _FIELDS.unpack_from(frame)
    return _encode_header(length, crc, sequence) + frame[HEADER.size :]


def encode_frame(message: object) -> bytes:
    payload = _encoder.encode(message)
    return _encode_header(len(payload), zlib.crc32(payload), 0) + payload


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type)


class FrameParser(Generic[MessageT]):
    """Splits a byte stream into messages of `message_type`."""

    def __init__(self, message_type: Any) -> None:
        self._decoder: msgspec.msgpack.Decoder[MessageT] = _get_decoder(message_type)
        self._buffer = bytearray()
        self._sequence = 0

    def parse_messages(self, data: bytes) -> Iterator[MessageT]:
        """Yield the messages that `data` completes. Raises ProtocolError on an invalid frame."""
        buffer = self._buffer
        buffer += data
        while len(buffer) >= HEADER.size:
            length, crc, sequence, header_crc = HEADER.unpack_from(buffer)
            if header_crc != zlib.crc32(buffer[: _FIELDS.size]):
                raise ProtocolError("frame header has an incorrect CRC-32")
            if length > MAX_FRAME_BYTES:
                raise ProtocolError(f"frame length {length} exceeds the limit {MAX_FRAME_BYTES}")
            end = HEADER.size + length
            if len(buffer) < end:
                return
            payload = buffer[HEADER.size : end]
            del buffer[:end]
            if zlib.crc32(payload) != crc:
                raise ProtocolError(f"frame of {length} bytes has an incorrect CRC-32")
            if sequence > self._sequence + 1:
                raise ProtocolError(f"frame {sequence} follows frame {self._sequence}")
            if 0 < sequence <= self._sequence:
                continue
            self._sequence = sequence or self._sequence
            try:
                message = self._decoder.decode(payload)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise ProtocolError(f"frame is not a valid message: {error}") from error
            yield message
