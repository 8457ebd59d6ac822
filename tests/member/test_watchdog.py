"""The watchdog reports its member's death without waiting for the member's sockets to close."""

import ctypes
import os
import signal
import subprocess
import sys
import time

import pytest
from jobs.job import PYTHON_PATH
from jobs.trainer import Trainer

from epochfence.rank.watchdog import SILENCE_SECONDS, Watchdog
from epochfence.transport import handshake
from epochfence.transport.sockets import create_listener

DYING_MEMBER = """
import os, signal, sys
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import KeepAlive
from epochfence.rank.watchdog import Watchdog

watchdog = Watchdog("")
watchdog.wait_until_ready()
with watchdog.exit_lock.hold_mutex():
    watchdog.record_heartbeat(KeepAlive(0, 1, 7), Address("127.0.0.1", int(sys.argv[1])))
    os.kill(os.getpid(), signal.SIGKILL)
"""


class SocketKeepingTrainer(Trainer):
    """Its sockets outlive it, as they do while the kernel frees a large address space."""

    def compute_gradients(self, step):
        if self.consume_flag("fork"):
            libc = ctypes.PyDLL(None)
            if libc.fork() == 0:  # Runs none of Python's fork handlers.
                libc.sleep(300)
                os._exit(0)
            self.record_event("forked")
        return super().compute_gradients(step)


@pytest.mark.parametrize("rank", [0, 1])
def test_dead_member_is_removed_while_its_sockets_are_open(start_job, rank):
    timeouts = dict.fromkeys(["heartbeat_timeout", "progress_timeout", "link_timeout"], 600)
    job = start_job(SocketKeepingTrainer, group_size=2, service_options=timeouts)
    node = job.get_members(2)[rank]
    job.set_flag("fork", node)
    job.wait_for_event("forked")
    job.wait_for_more_steps(20)  # Spans a heartbeat, which names the receiver to the watchdog.
    job.kill(node)
    assert f"lost rank {rank}" in job.wait_for_groups([0, 1]).group_details[2].detail


def test_watchdog_outlives_its_member_until_it_has_reported_the_death():
    """The receiver delays its handshake until the watchdog has seen the member's socket close."""
    with create_listener("127.0.0.1", range(1), "") as listener:
        listener.settimeout(60)
        port = str(listener.getsockname()[1])
        member = subprocess.run([sys.executable, "-c", DYING_MEMBER, port], timeout=120)
        assert member.returncode == -signal.SIGKILL
        received = []
        while not any(b"ProcessExited" in each for each in received):  # A KeepAlive may be first.
            with listener.accept()[0] as client, client.makefile("rb") as stream:
                time.sleep(3 * SILENCE_SECONDS)
                client.sendall(challenge := handshake.create_challenge())
                response = stream.read(handshake.RESPONSE.size)
                assert len(response) == handshake.RESPONSE.size, "the watchdog has exited"
                client.sendall(handshake.answer_response("", challenge, response).verdict)
                received.append(stream.read())


def test_watchdog_starts_without_os_memfd_create(monkeypatch):
    """conda's builds of Python lack it."""
    monkeypatch.delattr(os, "memfd_create", raising=False)
    watchdog = Watchdog("")
    with watchdog.exit_lock.hold_mutex():
        watchdog.close()  # As after an interrupt; unmapping the held mutex would crash.
    assert watchdog._process.returncode is not None


class EarlyGilHoldingTrainer(Trainer):
    def compute_gradients(self, step):
        if (self.group, step.index) == (0, 1):
            ctypes.PyDLL(None).sleep(5)
        return super().compute_gradients(step)


def test_first_step_is_covered_by_a_watchdog_that_starts_slowly(create_job, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import sys, time\nif 'epochfence.rank.watchdog' in sys.orig_argv: time.sleep(8)\n"
    )
    job = create_job(EarlyGilHoldingTrainer, service_options={"heartbeat_timeout": 3})
    job.get_members(0)[0].environment["PYTHONPATH"] = f"{tmp_path}:{PYTHON_PATH}"
    job.start_all()
    assert job.wait_for_step(3).counters["removals"] == 0
