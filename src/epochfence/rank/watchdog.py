"""A child process that heartbeats for a member whose interpreter is busy, and reports its death.

A thread cannot do this, since it needs the GIL. The member's event loop writes to the watchdog on
every heartbeat. When those writes stop although the member is not stopped, the watchdog sends
KeepAlive messages instead. When the member dies, it sends ProcessExited.
"""

import os
import signal
import socket
import subprocess
import sys
import threading
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from epochfence.errors import RefusedError
from epochfence.protocol.records import Address, Record
from epochfence.protocol.service_messages import KeepAlive, ProcessExited
from epochfence.rank.exit_lock import ExitLock
from epochfence.system.import_path import create_child_environment
from epochfence.system.memory_file import create_memory_file
from epochfence.transport.blocking import send_frame
from epochfence.transport.handshake import Channel, prepare_handshakes
from epochfence.transport.sockets import connect_blocking, register_socket

SILENCE_SECONDS = 0.2
AGGREGATOR_TIMEOUT_SECONDS = 0.2
"""An aggregator that has not answered within this time is bypassed until the next heartbeat."""
MAX_DATAGRAM_BYTES = 1 << 16
START_TIMEOUT_SECONDS = 30.0
READY_MESSAGE = b"ready"


class Watch(Record, frozen=True):
    receiver: Address | None
    token: str
    message: KeepAlive
    aggregator: Address | None = None
    """It forwards messages to `receiver`, and echoes each KeepAlive."""


class Watchdog:
    """The member's side. The child exits when the member does.

    The thread that calls `record_heartbeat` must hold `exit_lock`.
    """

    def __init__(self, token: str) -> None:
        self._token = token
        self._socket, child_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        register_socket(self._socket).setblocking(False)
        with child_socket, open(create_memory_file("epochfence-exit-lock"), "rb") as lock_file:
            self.exit_lock = ExitLock.create(descriptor := lock_file.fileno())
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, str(os.getpid()), str(descriptor)],
                stdin=child_socket.fileno(),
                stdout=subprocess.DEVNULL,
                pass_fds=[descriptor],
                env=create_child_environment(),
                process_group=0,
            )

    def wait_until_ready(self) -> None:
        """Wait for the child's imports. Until they end, a GIL hold would look like silence.

        A child that has died or hangs does not stop the member, whose safety does not need it.
        """
        self._socket.settimeout(START_TIMEOUT_SECONDS)
        with suppress(OSError):
            self._socket.recv(len(READY_MESSAGE))
        self._socket.setblocking(False)

    def record_heartbeat(
        self, message: KeepAlive, receiver: Address | None, aggregator: Address | None = None
    ) -> None:
        watch = Watch(receiver, self._token, message, aggregator)
        with suppress(OSError):
            self._socket.send(msgspec.msgpack.encode(watch))

    def close(self) -> None:
        self._socket.close()
        self._process.kill()
        self._process.wait()
        self.exit_lock.close()


def _is_running(pid: int) -> bool:
    """Return False for a stopped or dead process."""
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][:1] not in b"TtZX"
    except OSError:
        return False


class WatchdogLink:
    """The watchdog's connection during one silence of its member."""

    def __init__(self, watch: Watch) -> None:
        self._watch, self._aggregator = watch, watch.aggregator
        self._connection: socket.socket | None = None

    def _connect_receiver(self, receiver: Address) -> socket.socket:
        token = self._watch.token
        channel = Channel.GROUP if self._watch.message.rank else Channel.SERVICE
        if self._aggregator:
            return connect_blocking(self._aggregator, channel, token, AGGREGATOR_TIMEOUT_SECONDS)
        return connect_blocking(receiver, channel, token)

    def send_message(self, message: KeepAlive | ProcessExited) -> None:
        """Send `message` through the aggregator, or directly if that fails. It may be lost."""
        if self._watch.receiver is None:
            return
        with suppress(OSError, RefusedError):
            self._connection = self._connection or self._connect_receiver(self._watch.receiver)
            send_frame(self._connection, message)
            is_echoed = self._aggregator and type(message) is KeepAlive
            if not is_echoed or self._connection.recv(MAX_DATAGRAM_BYTES):
                return
        self.close()
        if self._aggregator:
            self._aggregator = None
            self.send_message(message)

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None


def _watch_member(pid: int, exit_lock: ExitLock) -> None:
    member = socket.socket(fileno=sys.stdin.fileno())
    member.settimeout(SILENCE_SECONDS)
    watch: Watch | None = None
    link: WatchdogLink | None = None

    def report_exit() -> None:
        if exit_lock.wait_for_holder() and (last := watch):
            exited = ProcessExited(last.message.group, last.message.rank, last.message.process_id)
            # After a failure, the member's closed sockets report the death.
            with closing(WatchdogLink(last)) as last_link:
                last_link.send_message(exited)

    "".encode("idna")  # Otherwise the first connection would wait for the codec's import.
    member.send(READY_MESSAGE)
    while True:
        try:
            data = member.recv(MAX_DATAGRAM_BYTES)
        except TimeoutError:
            if os.getppid() != pid:  # Only now, since a dead member's last Watch must be read.
                return
            if watch and _is_running(pid):
                link = link or WatchdogLink(watch)
                link.send_message(watch.message)
            continue
        if not data:
            return
        is_first, watch = watch is None, msgspec.msgpack.decode(data, type=Watch)
        if is_first:  # The member holds the lock by now.
            # It is no daemon, since the member's death also ends this loop.
            threading.Thread(target=report_exit).start()
            prepare_handshakes(watch.token)
        if link is not None:
            link.close()
            link = None


if __name__ == "__main__":
    # A scheduler signals every process of a job, and the member needs heartbeats while it drains.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    with suppress(ConnectionError):
        _watch_member(int(sys.argv[1]), ExitLock(int(sys.argv[2])))
