"""Control frames: a header and a MessagePack payload.

The header holds the payload's length and CRC-32, a sequence number and a CRC-32 of those three.
Sequence numbers count from 1 and expose duplicated or lost frames. 0 marks a frame whose
repetition is harmless.
"""

import logging
import struct
from collections.abc import Iterator
from functools import cache
from typing import Any, Generic, TypeVar
from zlib import crc32

import msgspec

from epochfence.errors import ProtocolError

logger = logging.getLogger(__name__)
MAX_FRAME_BYTES = 16 << 20
HEADER = struct.Struct("<IIQI")
_FIELDS = struct.Struct("<IIQ")

_FIELD_BYTES, _HEADER_BYTES = _FIELDS.size, HEADER.size

MessageT = TypeVar("MessageT")
encode_payload = msgspec.msgpack.Encoder().encode


def create_frame(payload: bytes, sequence: int, limit: int = MAX_FRAME_BYTES) -> bytes:
    """Raises ProtocolError if `payload` exceeds `limit`, which is that of the receiver."""
    if len(payload) > limit:
        reason = f"cannot send a frame of {len(payload)} bytes, since the limit is {limit}"
        # The callers treat the exception as a lost connection, which they do not report.
        logger.error(reason, stack_info=True)
        raise ProtocolError(reason)
    fields = _FIELDS.pack(len(payload), crc32(payload), sequence)
    return fields + crc32(fields).to_bytes(4, "little") + payload


def encode_frame(message: object, limit: int = MAX_FRAME_BYTES) -> bytes:
    return create_frame(encode_payload(message), 0, limit)


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type)


class FrameParser(Generic[MessageT]):
    """Splits a byte stream into messages of `message_type`."""

    __slots__ = ("_buffer", "_decoder", "_required_bytes", "_sequence")

    def __init__(self, message_type: Any) -> None:
        self._decoder: msgspec.msgpack.Decoder[MessageT] = _get_decoder(message_type)
        self._buffer: bytearray | None = None
        """The start of an incomplete frame."""
        self._required_bytes = 0
        self._sequence = 0

    @property
    def has_incomplete_frame(self) -> bool:
        return self._buffer is not None

    def parse_messages(self, data: bytes) -> Iterator[MessageT]:
        """Yield the messages that `data` completes. Raises ProtocolError on an invalid frame.

        A caller that passes further data must first exhaust the iterator.
        """
        if self._buffer is not None:
            self._buffer += data
            if len(self._buffer) < self._required_bytes:
                return
            data, self._buffer = bytes(self._buffer), None
        start, byte_count = 0, len(data)
        while start < byte_count:
            end = payload_start = start + _HEADER_BYTES
            if end <= byte_count:
                length, crc, sequence, header_crc = HEADER.unpack_from(data, start)
                if header_crc != crc32(data[start : start + _FIELD_BYTES]):
                    raise ProtocolError("frame header has an incorrect CRC-32")
                if length > MAX_FRAME_BYTES:
                    raise ProtocolError(
                        f"frame length {length} exceeds the limit {MAX_FRAME_BYTES}"
                    )
                end += length
            if end > byte_count:
                self._buffer, self._required_bytes = bytearray(data[start:]), end - start
                return
            payload, start = data[payload_start:end], end
            if crc32(payload) != crc:
                raise ProtocolError(f"frame of {length} bytes has an incorrect CRC-32")
            if sequence == self._sequence + 1:
                self._sequence = sequence
            elif sequence > self._sequence:
                raise ProtocolError(f"frame {sequence} follows frame {self._sequence}")
            elif sequence:
                continue
            try:
                message = self._decoder.decode(payload)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise ProtocolError(f"frame is not a valid message: {error}") from error
            yield message
