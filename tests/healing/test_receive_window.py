"""A learner's TCP window stays clamped, although the kernel's autotuning resets the clamp."""

import socket
from concurrent.futures import ThreadPoolExecutor

from epochfence.healing.receive_window import BACKGROUND_INITIAL_BYTES, ReceiveWindow
from epochfence.transport.sockets import TCP_WINDOW_CLAMP

WINDOW_BYTES = 200_000


class RecordingSocket(socket.socket):
    """An arriving packet can reset the kernel's clamp at any time, so this records the calls."""

    clamp_since_read = None

    def recvmsg_into(self, *arguments):
        self.clamp_since_read = None
        return super().recvmsg_into(*arguments)

    def setsockopt(self, level, option, value):
        super().setsockopt(level, option, value)
        if (level, option) == (socket.IPPROTO_TCP, TCP_WINDOW_CLAMP):
            self.clamp_since_read = value


def test_clamp_is_restored_several_times_per_window():
    payload = bytes(range(256)) * 16_384
    received = memoryview(bytearray(len(payload)))
    window = ReceiveWindow()
    window._window_bytes = WINDOW_BYTES
    with (
        ThreadPoolExecutor(1) as executor,
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        RecordingSocket(fileno=listener.accept()[0].detach()) as receiver,
    ):
        window.add_connection(receiver)
        executor.submit(sender.sendall, payload)
        unfilled = received
        while unfilled:
            byte_count = window.receive_buffers(receiver, [unfilled[:1000], unfilled[1000:]])
            assert byte_count < WINDOW_BYTES / 4
            assert receiver.clamp_since_read == WINDOW_BYTES
            unfilled = unfilled[byte_count:]
        # No further packet arrives, so the kernel has kept the last value.
        assert receiver.getsockopt(socket.IPPROTO_TCP, TCP_WINDOW_CLAMP) == WINDOW_BYTES
    assert received == payload


def test_background_window_is_clamped_before_a_rate_is_known():
    """A member's heartbeats would wait for all chunks of the first requests."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        RecordingSocket() as receiver,
    ):
        receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        receiver.connect(listener.getsockname())
        ReceiveWindow(is_background=True).add_connection(receiver)
        assert receiver.clamp_since_read == BACKGROUND_INITIAL_BYTES // 4
