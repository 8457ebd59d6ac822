"""A learner's request for a member's sample. The service sees no sample."""

import logging
import socket
import threading
import time
from collections.abc import Callable

from epochfence.errors import EpochfenceError
from epochfence.protocol.records import Address, Record
from epochfence.rank.warmup_check.samples import ComputationInputs, ResultSample
from epochfence.transport.blocking import receive_frame, send_frame, set_kernel_timeouts
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking

logger = logging.getLogger(__name__)
TIMEOUT_SECONDS = 2
POLL_SECONDS = 0.02
MAX_FRAME_BYTES = 1 << 20
MAX_CONNECTION_COUNT = 64


class SampleRequest(Record, frozen=True):
    program_digest: str
    inputs: ComputationInputs | None
    """None requests a probe: the member's warm-up on a batch of `probed_group`."""
    probed_group: int | None = None
    """Without it and `inputs`, the processes only exchange `do_members_differ`."""
    probe_after_step: int = 0
    do_members_differ: bool = False


class SampleResponse(Record, frozen=True):
    sample: ResultSample | None = None
    is_pending: bool = False
    """The member has not finished the requested step, so the learner repeats its request."""
    do_members_differ: bool = False


def fetch_response(
    address: Address,
    token: Token,
    request: SampleRequest,
    cancelled: threading.Event,
    timeout: float,
) -> SampleResponse:
    """The response is empty if the member is unreachable, or has no sample after `timeout`."""
    deadline = time.monotonic() + timeout
    try:
        with connect_blocking(address, Channel.SAMPLES, token, TIMEOUT_SECONDS) as connection:
            set_kernel_timeouts(connection, TIMEOUT_SECONDS, TIMEOUT_SECONDS)
            while True:
                send_frame(connection, request, MAX_FRAME_BYTES)
                response = receive_frame(connection, SampleResponse, MAX_FRAME_BYTES)
                is_overdue = time.monotonic() > deadline
                if not response.is_pending or is_overdue or cancelled.wait(POLL_SECONDS):
                    return response
    except (OSError, EpochfenceError) as error:
        logger.debug("cannot fetch a sample from %s: %r", address, error)
        return SampleResponse()


class SampleServer:
    def __init__(self, answer_request: Callable[[SampleRequest], SampleResponse]) -> None:
        self._answer_request = answer_request
        self._connection_slots = threading.Semaphore(MAX_CONNECTION_COUNT)

    def accept_socket(self, connection: socket.socket) -> None:
        """Take ownership of an authenticated socket. Does not block."""
        if not self._connection_slots.acquire(blocking=False):
            connection.close()
            return
        threading.Thread(
            target=self._serve_requests, args=(connection,), name="epochfence-samples", daemon=True
        ).start()

    def _serve_requests(self, connection: socket.socket) -> None:
        try:
            set_kernel_timeouts(connection, TIMEOUT_SECONDS, TIMEOUT_SECONDS)
            response = SampleResponse(is_pending=True)
            while response.is_pending:
                request = receive_frame(connection, SampleRequest, MAX_FRAME_BYTES)
                send_frame(connection, response := self._answer_request(request), MAX_FRAME_BYTES)
        except OSError as error:
            logger.debug("closing a sample connection: %r", error)
        finally:
            connection.close()
            self._connection_slots.release()
