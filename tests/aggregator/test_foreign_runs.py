"""An aggregator's port refuses the processes that its service's port refuses."""

import time
from contextlib import closing

import psutil
import pytest
from jobs.support import wait_for_result

from epochfence.aggregator.process import AggregatorProcess, AggregatorSettings
from epochfence.errors import ForeignJobError
from epochfence.protocol.records import Address
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking

TOKEN = "the-token-of-both-runs"


def test_new_member_of_another_run_is_refused():
    settings = AggregatorSettings(TOKEN, Channel.SERVICE, "127.0.0.1", (0, 1), 1, 2, job_id="job")
    with closing(aggregator := AggregatorProcess(settings)):
        aggregator.maintain_child(None, time.monotonic(), "first")
        child = psutil.Process(aggregator._process.pid)
        (listener,) = wait_for_result(
            lambda: [each for each in child.net_connections() if each.status == "LISTEN"], "a port"
        )
        address = Address(*listener.laddr)
        for credentials in (
            Credentials(TOKEN, "first"),
            Credentials(TOKEN, "second", job_id="job"),
        ):
            connect_blocking(address, Channel.SERVICE, credentials, 60).close()
        with pytest.raises(ForeignJobError, match="has run id 'second', but the service has"):
            connect_blocking(address, Channel.SERVICE, Credentials(TOKEN, "second"), 60)
