"""Sends a training process's requests to a bucket through a child process.

obstore starts one runtime per process. A forked loader worker inherits it without its threads, so
the program's own use of obstore would block there. Each request has a socket pair of its own.
"""

import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Sequence
from contextlib import suppress
from functools import cache, partialmethod
from typing import Any

from epochfence.objectstore import timeouts
from epochfence.objectstore.client import (
    BucketStore,
    ObjectStore,
    StoreError,
    TimedStore,
    open_store,
)
from epochfence.protocol.uploads import normalize_store_url
from epochfence.system.import_path import create_child_environment
from epochfence.transport.sockets import register_socket

ATTEMPT_COUNT = 2
"""A signal may end the child before it has begun to ignore that signal."""
HANG_TIMEOUT_FACTOR = timeouts.ATTEMPT_COUNT * timeouts.MAX_TIMEOUT_FACTOR
"""Times a request's timeout, it is the longest time for which `TimedStore` awaits an answer."""
_VARIABLE_PREFIXES = ("AWS_", "GOOGLE_")


def _stop_process(process: subprocess.Popen[bytes], control: socket.socket) -> None:
    control.close()
    process.kill()
    process.wait()


def _read_store_variables() -> dict[str, str]:
    return {k: v for k, v in os.environ.copy().items() if k.startswith(_VARIABLE_PREFIXES)}


class _ChildProcess:
    """It exits when its parent does, or releases this object."""

    def __init__(self) -> None:
        self._variables = _read_store_variables()
        self.control, child_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with register_socket(child_socket):
            register_socket(self.control)
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__],
                stdin=child_socket.fileno(),
                stdout=subprocess.DEVNULL,
                env=create_child_environment(),
                process_group=0,
            )
        weakref.finalize(self, _stop_process, self._process, self.control)

    @property
    def is_usable(self) -> bool:
        return self._process.poll() is None and self._variables == _read_store_variables()

    def resume_process(self) -> None:
        """It has a process group of its own, so the SIGCONT that ends a pause may omit it."""
        self._process.send_signal(signal.SIGCONT)


class _RequestSender:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._child: _ChildProcess | None = None

    def send_request(self, request: object, timeout_seconds: float | None) -> Any:
        """Return the child's answer. Raises OSError, EOFError or UnpicklingError if it exits.

        After a TimeoutError, later requests use a new child, and the old one ends once unused.
        """
        with self._lock:
            if not (self._child and self._child.is_usable):
                self._child = _ChildProcess()
            child = self._child
            child.resume_process()
        connection, child_socket = map(register_socket, socket.socketpair())
        connection.settimeout(timeout_seconds)
        try:
            with connection, connection.makefile("rwb") as file:
                with child_socket:
                    socket.send_fds(child.control, [b"\0"], [child_socket.fileno()])
                pickle.dump(request, file, pickle.HIGHEST_PROTOCOL)
                file.flush()
                return pickle.load(file)
        except (OSError, EOFError, pickle.UnpicklingError):
            with self._lock:  # Its sockets close before `poll` shows its exit.
                if self._child is child:
                    self._child = None
            raise


@cache
def _get_request_sender(process_id: int) -> _RequestSender:
    """A forked process needs its own."""
    return _RequestSender()


class _BucketProxy:
    def __init__(self, url: str, timeout_seconds: float) -> None:
        self.url, self._timeout_seconds = url, timeout_seconds

    def _call_method(self, name: str, *arguments: str | bytes | Sequence[str]) -> Any:
        # `delete_prefix` sends any number of requests to the bucket.
        seconds = None if name == "delete_prefix" else HANG_TIMEOUT_FACTOR * self._timeout_seconds
        for _ in range(ATTEMPT_COUNT):
            try:
                request = self.url, self._timeout_seconds, name, arguments
                result = _get_request_sender(os.getpid()).send_request(request, seconds)
            except TimeoutError:  # No caller awaits a repetition.
                result = StoreError(f"cannot access {self.url}: its client process gave no answer")
                break
            except (OSError, EOFError, pickle.UnpicklingError) as error:
                result = StoreError(f"cannot access {self.url}: its client process failed: {error}")
            else:
                break
        if isinstance(result, StoreError):
            raise result
        return result

    read_object = partialmethod(_call_method, "read_object")
    write_object = partialmethod(_call_method, "write_object")
    create_object = partialmethod(_call_method, "create_object")
    list_names = partialmethod(_call_method, "list_names")
    delete_objects = partialmethod(_call_method, "delete_objects")
    delete_prefix = partialmethod(_call_method, "delete_prefix")


def open_isolated_store(
    url: str, timeout_seconds: float, cancelled: threading.Event | None = None
) -> ObjectStore:
    """Like `open_store`, for a process that runs the program's code."""
    if (url := normalize_store_url(url)).startswith("file:"):
        return open_store(url, timeout_seconds, cancelled)
    proxy: Any = _BucketProxy(url, timeout_seconds)
    return TimedStore(proxy, timeout_seconds, cancelled or threading.Event())


_open_bucket = cache(BucketStore)


def _answer_request(connection: socket.socket) -> None:
    with suppress(OSError, EOFError), connection, connection.makefile("rwb") as file:
        url, timeout_seconds, name, arguments = pickle.load(file)
        try:
            result = getattr(_open_bucket(url, timeout_seconds), name)(*arguments)
        except StoreError as error:
            result = error
        pickle.dump(result, file, pickle.HIGHEST_PROTOCOL)


def _serve_requests(control: socket.socket) -> None:
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        connection = socket.socket(fileno=descriptors[0])
        threading.Thread(target=_answer_request, args=(connection,)).start()


if __name__ == "__main__":
    # A scheduler signals every process of a job, whose last upload follows that signal.
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, signal.SIG_IGN)
    try:
        _serve_requests(socket.socket(fileno=sys.stdin.fileno()))
    finally:
        os._exit(0)  # No request outlives the parent.
