"""Runs an aggregator in a child process, which its member's GIL does not delay.

The member sends the child its settings over a socket pair, and again when they
change. The child exits when that socket closes.
"""

import asyncio
import logging
import signal
import socket
import subprocess
import sys
from contextlib import suppress

import msgspec
import uvloop
from msgspec.structs import replace

from epochfence.aggregator.frames import Registration
from epochfence.aggregator.node import Aggregator
from epochfence.protocol.records import Address, Record
from epochfence.system.import_path import create_child_environment
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import create_listener, register_socket

logger = logging.getLogger(__name__)
RESTART_SECONDS = 1.0
MAX_RESTART_SECONDS = 60.0
MAX_DATAGRAM_BYTES = 1 << 16
LINGER_SECONDS = 1.0
"""The child outlives its member by this time, to forward a release to its children."""


class AggregatorSettings(Record, frozen=True):
    token: str
    channel: Channel
    """The children connect on this channel, as they would to the parent."""
    host: str
    ports: tuple[int, int]
    """The start and the stop of the range in which it listens."""
    first_child: int
    child_count: int
    parent: Address | None = None
    job_id: str | None = None
    """It refuses the children of other jobs, as the parent's own handshake would."""
    run_id: str | None = None
    """The same applies to the children of other runs that have no job yet."""


class AggregatorProcess:
    """The member's side. It starts the child, and restarts it with a backoff."""

    def __init__(self, settings: AggregatorSettings) -> None:
        self._settings = settings
        self._process: subprocess.Popen[bytes] | None = None
        self._socket: socket.socket | None = None
        self._restart_at, self._restart_seconds = 0.0, RESTART_SECONDS

    def maintain_child(self, parent: Address | None, now: float, run_id: str | None = None) -> None:
        """Call this periodically. Without a `parent`, the child keeps its last one."""
        settings = replace(self._settings, parent=parent or self._settings.parent, run_id=run_id)
        is_changed, self._settings = settings != self._settings, settings
        if self._process and self._process.poll() is not None:
            logger.warning("the aggregator has exited with %d", self._process.returncode)
            self.close()
        if self._process is None and now >= self._restart_at:
            self._restart_at = now + self._restart_seconds
            self._restart_seconds = min(2 * self._restart_seconds, MAX_RESTART_SECONDS)
            is_changed = self._start_child()
        if is_changed and self._socket:
            with suppress(OSError):
                self._socket.send(msgspec.msgpack.encode(self._settings))

    def _start_child(self) -> bool:
        try:
            self._socket, child_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            register_socket(self._socket).setblocking(False)
            with child_socket:
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", __name__],
                    stdin=child_socket.fileno(),
                    stdout=subprocess.DEVNULL,
                    env=create_child_environment(),
                    process_group=0,
                )
        except OSError as error:
            logger.warning("cannot start the aggregator: %s", error)
            self.close()
        return self._process is not None

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = self._process = None


async def _run_child(member: socket.socket) -> None:
    async def receive_settings() -> AggregatorSettings | None:
        data = await asyncio.get_running_loop().sock_recv(member, MAX_DATAGRAM_BYTES)
        return msgspec.msgpack.decode(data, type=AggregatorSettings) if data else None

    member.setblocking(False)
    if (settings := await receive_settings()) is None:
        return
    listener = create_listener(settings.host, range(*settings.ports), settings.token)
    address = Address(*listener.getsockname()[:2])
    registration = Registration(address, settings.first_child, settings.child_count)
    credentials = Credentials(
        settings.token, job_id=settings.job_id, is_member_port=settings.channel != Channel.SERVICE
    )
    aggregator = Aggregator(credentials, settings.channel, registration)
    async with asyncio.TaskGroup() as tasks:
        serving = tasks.create_task(aggregator.run(listener))
        while settings:
            credentials.run_id = settings.run_id
            if settings.parent:
                aggregator.set_parent(settings.parent)
            settings = await receive_settings()
        await asyncio.sleep(LINGER_SECONDS)
        serving.cancel()


if __name__ == "__main__":
    # A scheduler signals every process of a job, and the children need their links to drain.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    with suppress(ConnectionError):
        uvloop.run(_run_child(socket.socket(fileno=sys.stdin.fileno())))
