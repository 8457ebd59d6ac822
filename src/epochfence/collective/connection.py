"""Frame I/O on one non-blocking socket, without copies."""

import socket
from contextlib import suppress
from enum import Enum, auto

from epochfence.collective.frames import (
    HEADER_BYTES,
    MAX_PAYLOAD_BYTES,
    Header,
    Marker,
    decode_header,
    is_valid_header,
)
from epochfence.collective.pacing import MAX_WINDOW_FACTOR, FlowLimits, compute_flow_limits
from epochfence.errors import ProtocolError
from epochfence.state.memory import compute_checksum
from epochfence.transport.encryption import get_decryptor
from epochfence.transport.sockets import (
    TCP_NOTSENT_LOWAT,
    TCP_WINDOW_CLAMP,
    bound_backoff,
)
from epochfence.transport.stream import receive_buffers, send_buffers
from epochfence.transport.tcp_progress import read_tcp_progress

DISCARD_BYTES = 256 << 10
MIN_UNHASHED_BYTES = 256 << 10
"""A smaller payload is always verified on receipt, which costs little and fails sooner."""
MAX_WAKEUP_BYTES = 1 << 20
"""Within a frame, the socket becomes readable only with up to this many bytes. Otherwise each
packet would wake the lane, which then takes the GIL twice (journal/full-size-step.md)."""
UNLIMITED = FlowLimits(window_bytes=1 << 30, fragment_bytes=0)
TCP_RTO_MIN_US = 45
MIN_RETRANSMISSION_TIMEOUT_US = 20_000
"""With the default of 200 ms, a loss at the end of any frame delays the whole job that long."""
_TCP_QUICKACK: int | None = getattr(socket, "TCP_QUICKACK", None)
_CONTINUE = bytes([Marker.CONTINUE])


class PayloadState(Enum):
    PARTIAL = auto()
    COMPLETE = auto()
    ABANDONED = auto()


class PeerConnection:
    """Every method raises OSError, which includes ProtocolError, if the connection is unusable."""

    def __init__(self, connected: socket.socket) -> None:
        connected.setblocking(False)
        self.is_backoff_bounded = bound_backoff(connected)
        with suppress(OSError):  # Before Linux 6.15.
            connected.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)
        self.socket, self.decryptor = connected, get_decryptor(connected)
        self.peer: int | None = None
        """None until the HELLO frame of an accepted connection is processed."""
        self.header: Header | None = None
        """The frame whose payload is read next."""
        self.is_parked = False
        """`header` belongs to a future operation, so the socket is not read."""
        self.is_closed = False
        self.is_write_blocked = False
        self.selector_events = 0
        self.silent_ticks = 0
        self.unsent: list[bytes | memoryview] = []
        """The remainder of the frame that is being written."""
        self.has_unsent_payload = False
        """`unsent` is a part of the running operation."""
        self.is_keepalive_due = False
        self.destination: memoryview | None = None
        """The memory for the payload of `header`. If None, the payload is discarded."""
        self.is_late = False
        """`destination` belongs to no running operation, and its payload is not verified here."""
        self._is_payload_hashed = True
        self._header_buffer = memoryview(bytearray(HEADER_BYTES))
        self._header_fill = 0
        self._payload_fill = 0
        self._fragment_index = 0
        self._later_fragments: tuple[memoryview, int] | None = None
        """The payload that follows `unsent`, and its fragment size."""
        self._limits = UNLIMITED
        self._wakeup_bytes = 1
        self._recent_bytes = 0
        """Received since `reset_wakeup`."""

    @property
    def fragment_bytes(self) -> int:
        return self._limits.fragment_bytes

    def limit_flow(self, flow_rate: float | None) -> None:
        """Size the socket's queues for `flow_rate` bytes per second. Raises nothing."""
        with suppress(OSError):
            limits = UNLIMITED
            if flow_rate and (progress := read_tcp_progress(self.socket)):
                # A window or a fragment below one segment is sent only by a timer of 200 ms.
                segment_bytes = progress.max_segment_bytes
                round_trip_seconds = progress.min_round_trip_us / 1e6
                limits = compute_flow_limits(flow_rate, segment_bytes, round_trip_seconds) or limits
            if limits != self._limits:
                self._limits = limits
                self._clamp_window()
                # Linux reports a socket as writable below half of this value.
                unsent_bytes = 2 * limits.fragment_bytes
                self.socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent_bytes)

    def read_header(self, may_read_socket: bool = True) -> Header | None:
        if self._header_fill < HEADER_BYTES and may_read_socket:
            self._header_fill += self._receive_into([self._header_buffer[self._header_fill :]])
        if self._header_fill < HEADER_BYTES:
            return None
        self._header_fill = 0
        return decode_header(self._header_buffer)

    def set_destination(
        self, destination: memoryview, *, is_verified_later: bool, exceeds_cache: bool
    ) -> None:
        """The cipher's tags cover the wire, so an encrypted payload need not be hashed twice."""
        self.destination, self.is_late, self._is_payload_hashed = destination, False, True
        if self.decryptor:
            is_small = len(destination) < MIN_UNHASHED_BYTES
            self._is_payload_hashed = is_small or not is_verified_later
            self.decryptor.set_cache_bypass(exceeds_cache and not self._is_payload_hashed)

    def set_late_destination(self, destination: memoryview | None) -> None:
        """Move the received part of the payload to `destination`. None discards the payload."""
        if destination and self.destination:
            destination[: self._payload_fill] = self.destination[: self._payload_fill]
        self.destination, self.is_late, self._is_payload_hashed = destination, True, False

    def read_payload(self, header: Header) -> PayloadState:
        """Read a part of the payload, at most to the end of a fragment."""
        state = self._read_fragment(header)
        # A sender may abandon a frame only between fragments, so the due bytes will arrive.
        is_unpaced = self._limits is UNLIMITED and not header.fragment_bytes
        if state is PayloadState.PARTIAL and is_unpaced:
            due_bytes = header.payload_bytes - self._payload_fill
            due_bytes -= self.decryptor.buffered_bytes if self.decryptor else 0
            # A large value also enlarges the receive window, which must not happen on a slow link.
            self._set_wakeup_bytes(min(due_bytes, self._recent_bytes, MAX_WAKEUP_BYTES))
        else:
            self._set_wakeup_bytes(1)
        return state

    def reset_wakeup(self) -> None:
        """Make any byte wake the lane. Without this in each tick, a slow flow seems silent."""
        self._recent_bytes = 0
        self._set_wakeup_bytes(1)

    def _set_wakeup_bytes(self, byte_count: int) -> None:
        if (byte_count := max(1, byte_count)) != self._wakeup_bytes:
            self._wakeup_bytes = byte_count
            with suppress(OSError):
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def _read_fragment(self, header: Header) -> PayloadState:
        fragment_end = (self._fragment_index + 1) * header.fragment_bytes
        has_marker = 0 < fragment_end < header.payload_bytes
        missing_bytes = (fragment_end if has_marker else header.payload_bytes) - self._payload_fill
        if self.destination is None:
            target = memoryview(bytearray(min(missing_bytes, DISCARD_BYTES)))
        else:
            target = self.destination[self._payload_fill : self._payload_fill + missing_bytes]
        # Reading the next marker or header in the same call saves a system call.
        trailer = self._header_buffer[:1] if has_marker else self._header_buffer
        is_last_part = len(target) == missing_bytes
        byte_count = self._receive_into([target, trailer] if is_last_part else [target])
        self._payload_fill += min(byte_count, missing_bytes)
        if byte_count < missing_bytes + has_marker:
            # After lost bytes, keepalives would otherwise fill the payload for minutes.
            if byte_count >= HEADER_BYTES and is_valid_header(
                target[byte_count - HEADER_BYTES : byte_count]
            ):
                raise ProtocolError(f"a frame of {header.payload_bytes} bytes is truncated")
            return PayloadState.PARTIAL
        if has_marker and trailer[0] == Marker.CONTINUE:
            self._fragment_index += 1
            return PayloadState.PARTIAL
        self._payload_fill = self._fragment_index = 0
        if has_marker:
            if trailer[0] != Marker.ABANDON:
                raise ProtocolError(f"a fragment is followed by the invalid marker {trailer[0]}")
            return PayloadState.ABANDONED
        self._header_fill = byte_count - missing_bytes
        if _TCP_QUICKACK is not None:
            # BBR takes a delayed acknowledgement for a slow link, and then paces frames for over
            # 100 ms. See journal/all-reduce.md.
            self.socket.setsockopt(socket.IPPROTO_TCP, _TCP_QUICKACK, 1)
        destination = self.destination if self._is_payload_hashed else None
        if destination is not None and compute_checksum(destination) != header.payload_checksum:
            raise ProtocolError(f"a frame of {len(destination)} bytes has an incorrect checksum")
        return PayloadState.COMPLETE

    def start_frame(self, header: bytes, payload: memoryview, window_factor: int = 1) -> None:
        """`header` must state the current `fragment_bytes` times `window_factor`."""
        assert len(payload) <= MAX_PAYLOAD_BYTES, (
            f"a frame of {len(payload)} bytes exceeds the limit {MAX_PAYLOAD_BYTES}"
        )
        self.has_unsent_payload = True
        self._queue_fragment(header, payload, window_factor * self.fragment_bytes or len(payload))

    def write_unsent(self) -> bool:
        """Write at most one fragment, and return whether the frame is complete."""
        unsent = self.unsent
        try:
            # Without MSG_MORE, each fragment would end in a short segment.
            flags = socket.MSG_MORE if self._later_fragments else 0
            byte_count = send_buffers(self.socket, unsent, flags)
        except BlockingIOError:
            byte_count = 0
        while unsent and byte_count >= len(unsent[0]):
            byte_count -= len(unsent.pop(0))
        if byte_count:
            # A one-byte slice of a `bytes` header could be the same object as `_CONTINUE`.
            unsent[0] = memoryview(unsent[0])[byte_count:]
        elif not unsent and self._later_fragments:
            self._queue_fragment(_CONTINUE, *self._later_fragments)
        self.is_write_blocked = bool(self.unsent)
        return not self.unsent

    def release_arrays(self) -> bool:
        """Drop all references to the payload that is being sent, keeping the stream well-formed.

        Return whether a partly sent frame was abandoned.
        """
        is_between_fragments = bool(self.unsent) and self.unsent[0] is _CONTINUE
        is_abandoned = is_between_fragments or self._later_fragments is not None
        if is_between_fragments:
            self.unsent = []
        if is_abandoned:
            self.unsent.append(bytes([Marker.ABANDON]))
        if self.unsent:
            self.unsent = [memoryview(b"".join(self.unsent))]
        self._later_fragments = None
        self.has_unsent_payload = False
        return is_abandoned

    def _queue_fragment(self, prefix: bytes, payload: memoryview, fragment_bytes: int) -> None:
        self.unsent = [prefix, payload[:fragment_bytes]]
        is_last = len(payload) <= fragment_bytes
        self._later_fragments = None if is_last else (payload[fragment_bytes:], fragment_bytes)

    def _clamp_window(self) -> None:
        factor = min(self.header.window_factor, MAX_WINDOW_FACTOR) if self.header else 1
        window_bytes = min(factor * self._limits.window_bytes, UNLIMITED.window_bytes)
        self.socket.setsockopt(socket.IPPROTO_TCP, TCP_WINDOW_CLAMP, window_bytes)

    def _receive_into(self, buffers: list[memoryview]) -> int:
        if self._limits is not UNLIMITED:
            self._clamp_window()  # The kernel's buffer autotuning overwrites the clamp.
        previous_bytes = self.decryptor.received_bytes if self.decryptor else 0
        try:
            byte_count = receive_buffers(self.socket, buffers)
        except BlockingIOError:
            if self.decryptor and self.decryptor.received_bytes > previous_bytes:
                self.silent_ticks = 0
            return 0
        self.silent_ticks = 0
        self._recent_bytes += byte_count
        return byte_count
