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
from contextlib import suppress
from pathlib import Path

import msgspec

from epochfence.errors import RefusedError
from epochfence.protocol.records import Address, Record
from epochfence.protocol.service_messages import KeepAlive, ProcessExited
from epochfence.rank.exit_lock import ExitLock
from epochfence.system.memory_file import create_memory_file
from epochfence.transport.blocking import send_frame
from epochfence.transport.handshake import Channel, prepare_handshakes
from epochfence.transport.sockets import connect_blocking, register_socket

SILENCE_SECONDS = 0.2
MAX_DATAGRAM_BYTES = 1 << 16
START_TIMEOUT_SECONDS = 30.0
READY_MESSAGE = b"ready"


class Watch(Record, frozen=True):
    receiver: Address | None
    token: str
    message: KeepAlive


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
                env={**os.environ, "PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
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

    def record_heartbeat(self, message: KeepAlive, receiver: Address | None) -> None:
        with suppress(OSError):
            self._socket.send(msgspec.msgpack.encode(Watch(receiver, self._token, message)))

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


def _connect_receiver(watch: Watch, receiver: Address) -> socket.socket:
    channel = Channel.GROUP if watch.message.rank else Channel.SERVICE
    return connect_blocking(receiver, channel, watch.token)


def _watch_member(pid: int, exit_lock: ExitLock) -> None:
    member = socket.socket(fileno=sys.stdin.fileno())
    member.settimeout(SILENCE_SECONDS)
    watch: Watch | None = None
    connection: socket.socket | None = None

    def report_exit() -> None:
        if exit_lock.wait_for_holder() and (last := watch) and last.receiver:
            exited = ProcessExited(last.message.group, last.message.rank, last.message.process_id)
            # After a failure, the member's closed sockets report the death.
            with suppress(OSError, RefusedError), _connect_receiver(last, last.receiver) as link:
                send_frame(link, exited)

    "".encode("idna")  # Otherwise the first connection would wait for the codec's import.
    member.send(READY_MESSAGE)
    while os.getppid() == pid:
        try:
            data = member.recv(MAX_DATAGRAM_BYTES)
        except TimeoutError:
            if watch and watch.receiver and _is_running(pid):
                try:
                    connection = connection or _connect_receiver(watch, watch.receiver)
                    send_frame(connection, watch.message)
                except (OSError, RefusedError):
                    connection = None
            continue
        if not data:
            return
        is_first, watch = watch is None, msgspec.msgpack.decode(data, type=Watch)
        if is_first:  # The member holds the lock by now.
            # It is no daemon, since the member's death also ends this loop.
            threading.Thread(target=report_exit).start()
            prepare_handshakes(watch.token)
        if connection is not None:
            connection.close()
            connection = None


if __name__ == "__main__":
    # A scheduler signals every process of a job, and the member needs heartbeats while it drains.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    with suppress(ConnectionError):
        _watch_member(int(sys.argv[1]), ExitLock(int(sys.argv[2])))
