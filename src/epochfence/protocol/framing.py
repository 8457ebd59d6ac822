"""Control frames: payload length, CRC-32 of the length and of the payload, MessagePack payload."""

import struct
import zlib
from collections.abc import Iterator
from functools import cache
from typing import Any, Generic, TypeVar

import msgspec

from epochfence.errors import ProtocolError

MAX_FRAME_BYTES = 16 << 20
HEADER = struct.Struct("<III")

MessageT = TypeVar("MessageT")
_encoder = msgspec.msgpack.Encoder()


def _get_length_crc(length: int) -> int:
    return zlib.crc32(length.to_bytes(4, "little"))


def encode_frame(message: object) -> bytes:
    payload = _encoder.encode(message)
    return HEADER.pack(len(payload), _get_length_crc(len(payload)), zlib.crc32(payload)) + payload


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type)


class FrameParser(Generic[MessageT]):
    """Splits a byte stream into messages of `message_type`."""

    def __init__(self, message_type: Any) -> None:
        self._decoder: msgspec.msgpack.Decoder[MessageT] = _get_decoder(message_type)
        self._buffer = bytearray()

    def parse_messages(self, data: bytes) -> Iterator[MessageT]:
        """Yield the messages that `data` completes. Raises ProtocolError on an invalid frame."""
        buffer = self._buffer
        buffer += data
        while len(buffer) >= HEADER.size:
            length, length_crc, crc = HEADER.unpack_from(buffer)
            if length_crc != _get_length_crc(length):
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
            try:
                message = self._decoder.decode(payload)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise ProtocolError(f"frame is not a valid message: {error}") from error
            yield message
