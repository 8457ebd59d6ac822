"""A learner's TCP window stays clamped, although the kernel's autotuning resets the clamp."""

import socket
from concurrent.futures import ThreadPoolExecutor

from epochfence.healing.receive_window import ReceiveWindow
from epochfence.transport.sockets import TCP_WINDOW_CLAMP

WINDOW_BYTES = 200_000


def test_clamp_is_restored_several_times_per_window():
    payload = bytes(range(256)) * 16_384
    received = memoryview(bytearray(len(payload)))
    window = ReceiveWindow()
    window._window_bytes = WINDOW_BYTES
    with (
        ThreadPoolExecutor(1) as executor,
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        window.add_connection(receiver)
        executor.submit(sender.sendall, payload)
        unfilled = received
        while unfilled:
            byte_count = window.receive_buffers(receiver, [unfilled[:1000], unfilled[1000:]])
            assert byte_count < WINDOW_BYTES / 4
            assert receiver.getsockopt(socket.IPPROTO_TCP, TCP_WINDOW_CLAMP) == WINDOW_BYTES
            unfilled = unfilled[byte_count:]
    assert received == payload
