"""The frame parser yields the messages that were sent or raises ProtocolError, for any input."""

import zlib
from contextlib import suppress
from itertools import pairwise
from typing import Any, get_args
from unittest.mock import Mock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from protocol.message_strategies import create_strategy
from protocol.raw_frames import encode_header, encode_payload

from epochfence.errors import ProtocolError
from epochfence.protocol.rank_messages import RankCommand, RankReply
from epochfence.protocol.service_messages import FromService, GetStatus, ToService
from epochfence.transport.blocking import send_frame
from epochfence.transport.connection import Connection
from epochfence.transport.framing import (
    HEADER,
    MAX_FRAME_BYTES,
    FrameParser,
    create_frame,
    encode_frame,
)

MESSAGE_TYPES = {
    "to_service": ToService,
    "from_service": FromService,
    "rank_command": RankCommand,
    "rank_reply": RankReply,
}
for_each_message_type = pytest.mark.parametrize(
    "message_type", MESSAGE_TYPES.values(), ids=MESSAGE_TYPES
)
service_messages = create_strategy(ToService)


def parse_stream(message_type: Any, stream: bytes) -> list[Any]:
    return list(FrameParser(message_type).parse_messages(stream))


@for_each_message_type
@given(data=st.data())
def test_messages_survive_any_segmentation(message_type, data):
    messages = data.draw(st.lists(create_strategy(message_type), max_size=4))
    stream = b"".join(map(encode_frame, messages))
    offsets = sorted(data.draw(st.lists(st.integers(0, len(stream)), max_size=8)))
    parser = FrameParser(message_type)
    parsed = [
        message
        for start, end in pairwise([0, *offsets, len(stream)])
        for message in parser.parse_messages(stream[start:end])
    ]
    assert parsed == messages


@given(messages=st.lists(service_messages, min_size=1, max_size=3), data=st.data())
def test_flipped_bit_raises_after_the_intact_prefix(messages, data):
    frames = list(map(encode_frame, messages))
    frame_index = data.draw(st.integers(0, len(frames) - 1))
    corrupt_frame = bytearray(frames[frame_index])
    bit_index = data.draw(st.integers(0, 8 * len(corrupt_frame) - 1))
    corrupt_frame[bit_index // 8] ^= 1 << bit_index % 8
    frames[frame_index] = bytes(corrupt_frame)
    parsed = []
    with pytest.raises(ProtocolError, match="CRC-32"):
        for message in FrameParser(ToService).parse_messages(b"".join(frames)):
            parsed.append(message)
    assert parsed == messages[:frame_index]


@given(sequences=st.lists(st.integers(0, 4), max_size=12))
def test_duplicated_frame_is_dropped_and_lost_frame_raises(sequences):
    parser, last_sequence = FrameParser(ToService), 0
    for sequence in sequences:
        messages = parser.parse_messages(
            create_frame(msgspec.msgpack.encode(GetStatus()), sequence)
        )
        if sequence > last_sequence + 1:
            with pytest.raises(ProtocolError, match=f"{sequence} follows frame {last_sequence}"):
                list(messages)
            return
        assert len(list(messages)) == (sequence in (0, last_sequence + 1))
        last_sequence = max(last_sequence, sequence)


@given(message=service_messages, data=st.data())
def test_truncated_frame_yields_nothing(message, data):
    frame = encode_frame(message)
    assert parse_stream(ToService, frame[: data.draw(st.integers(0, len(frame) - 1))]) == []


@given(stream=st.binary(min_size=HEADER.size, max_size=256))
def test_random_bytes_yield_no_message(stream):
    with suppress(ProtocolError):
        assert parse_stream(ToService, stream) == []


@for_each_message_type
@given(data=st.data())
def test_mutated_payload_with_valid_crc_raises_only_protocol_error(message_type, data):
    payload = msgspec.msgpack.encode(data.draw(create_strategy(message_type)))
    start = data.draw(st.integers(0, len(payload)))
    end = data.draw(st.integers(start, min(start + 4, len(payload))))
    mutated = payload[:start] + data.draw(st.binary(max_size=10)) + payload[end:]
    with suppress(ProtocolError):
        (message,) = parse_stream(message_type, encode_payload(mutated))
        assert isinstance(message, get_args(message_type))


@pytest.mark.parametrize("length", [MAX_FRAME_BYTES + 1, 2**31, 2**32 - 1])
def test_oversized_frame_raises_before_its_payload_arrives(length):
    with pytest.raises(ProtocolError, match=f"{length} exceeds the limit {MAX_FRAME_BYTES}"):
        parse_stream(ToService, encode_header(length, zlib.crc32(b"")))


@pytest.mark.parametrize("limit", [100, MAX_FRAME_BYTES])
def test_blocking_sender_refuses_an_oversized_frame(limit, caplog):
    assert len(create_frame(bytes(limit), 0, limit)) == HEADER.size + limit
    with pytest.raises(ProtocolError, match=f"the limit is {limit}"):
        send_frame(connection := Mock(), bytes(limit), limit)
    assert not connection.mock_calls
    assert f"the limit is {limit}" in caplog.text


@pytest.mark.parametrize("is_broadcast", [False, True])
def test_control_connection_closes_instead_of_sending_an_oversized_frame(is_broadcast, caplog):
    connections = [Connection(ToService, Mock(), Mock()) for _ in range(2)]
    transports, message = [Mock(), Mock()], bytes(MAX_FRAME_BYTES)
    for connection, transport in zip(connections, transports, strict=True):
        connection._transport = transport
        if not is_broadcast:
            connection.send_message(message)
    if is_broadcast:
        Connection.broadcast_messages(connections, [message])
    assert [[call[0] for call in each.mock_calls] for each in transports] == [["close"]] * 2
    assert f"the limit is {MAX_FRAME_BYTES}" in caplog.text


STATUS_WITH_EXTRA_FIELD = b"\x82\xa4type\xa9GetStatus\xa1x"


@pytest.mark.parametrize(
    "payload",
    [
        pytest.param(b"", id="empty"),
        pytest.param(msgspec.msgpack.encode({"type": "Unknown"}), id="unknown_type"),
        pytest.param(msgspec.msgpack.encode({"type": "Drain"}), id="missing_field"),
        pytest.param(msgspec.msgpack.encode({"type": "Drain", "group": "0"}), id="wrong_type"),
        pytest.param(msgspec.msgpack.encode(GetStatus()) + b"\x00", id="trailing_bytes"),
        pytest.param(b"\x82\xa4type\xabGroupBroken\xa6reason\xa2\xff\xfe", id="invalid_utf8"),
        pytest.param(STATUS_WITH_EXTRA_FIELD + b"\x91" * 1_000_000, id="deep_nesting"),
        pytest.param(
            b"\x82\xa4type\xa9Heartbeat\xabunreachable\xdd\xff\xff\xff\xff", id="huge_array_length"
        ),
        pytest.param(
            b"\x82\xa4type\xadTensorDigests\xa7digests\xdf\xff\xff\xff\xff", id="huge_map_length"
        ),
    ],
)
def test_invalid_payload_raises_protocol_error(payload):
    with pytest.raises(ProtocolError, match="not a valid message"):
        parse_stream(ToService, encode_payload(payload))


def test_unknown_field_is_ignored():
    assert parse_stream(ToService, encode_payload(STATUS_WITH_EXTRA_FIELD + b"\x01")) == [
        GetStatus()
    ]
