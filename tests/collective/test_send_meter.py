"""The busy time of a member's flows, as the kernel counts it."""

import socket
import time
from contextlib import ExitStack, suppress

import pytest

from epochfence.collective.send_meter import SendMeter


@pytest.mark.parametrize(("blocked_count", "is_busy"), [(1, False), (3, True)])
def test_only_a_delay_of_all_flows_counts(blocked_count, is_busy):
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        address, meter = listener.getsockname(), SendMeter()
        flows = [stack.enter_context(socket.create_connection(address)) for _ in range(3)]
        assert meter.measure_step(flows) == 0
        for flow in flows[:blocked_count]:
            flow.setblocking(False)
            with suppress(BlockingIOError):
                for _ in range(1024):
                    flow.send(bytes(1 << 16))
        time.sleep(0.4)
        assert (meter.measure_step(flows) > 0.3) == is_busy
