"""Frames with arbitrary contents, which `encode_frame` cannot produce."""

import zlib

from epochfence.protocol.framing import HEADER


def encode_header(length: int, payload_crc: int) -> bytes:
    return HEADER.pack(length, zlib.crc32(length.to_bytes(4, "little")), payload_crc)


def encode_payload(payload: bytes) -> bytes:
    return encode_header(len(payload), zlib.crc32(payload)) + payload
