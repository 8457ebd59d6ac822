"""A training process reaches a bucket through a child process."""

import os
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from jobs.support import wait_for_result

from epochfence.objectstore import bucket_process, timeouts
from epochfence.objectstore.bucket_process import open_isolated_store
from epochfence.objectstore.chunks import REQUEST_TIMEOUT_SECONDS
from epochfence.objectstore.client import StoreError, describe_error

FORKING_PROGRAM = """
import multiprocessing, sys
from epochfence.objectstore.chunks import UploadedShard
from epochfence.objectstore.client import open_store
from epochfence.protocol.uploads import UploadLocation

def read_sample():
    assert open_store(sys.argv[1], 60).read_object("markers/id") == b"data"

UploadedShard(UploadLocation(sys.argv[1], "name", "id"), 0, "").check_shared_store()
assert "obstore" not in sys.modules
worker = multiprocessing.get_context("fork").Process(target=read_sample)
worker.start()
worker.join()
sys.exit(worker.exitcode)
"""
KILLED_PROGRAM = """
import os, signal, sys, threading
from epochfence.objectstore.bucket_process import open_isolated_store

threading.Thread(target=open_isolated_store(sys.argv[1], 600).read_object, args=["held"]).start()
sys.stdin.readline()
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_forked_worker_may_use_obstore_after_a_request_of_its_member(s3_server):
    open_isolated_store(url := s3_server.create_bucket(), 60).write_object("markers/id", b"data")
    subprocess.run([sys.executable, "-c", FORKING_PROGRAM, url], check=True, timeout=120)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_request_succeeds_after_a_signal_to_the_child(s3_server, number):
    store = open_isolated_store(s3_server.create_bucket(), 60)
    store.write_object("key", data := os.urandom(1 << 20))
    bucket_process._get_request_sender(os.getpid())._child._process.send_signal(number)
    assert store.read_object("key") == data


def test_child_that_never_answers_is_replaced(s3_server, monkeypatch):
    sender = bucket_process._RequestSender()
    monkeypatch.setattr(bucket_process, "_get_request_sender", lambda _: sender)
    store = bucket_process._BucketProxy(url := s3_server.create_bucket(), 60)
    store.write_object("key", b"data")
    process = sender._child._process
    with monkeypatch.context() as patch:  # No SIGCONT ends this pause.
        patch.setattr(bucket_process._ChildProcess, "resume_process", lambda _: None)
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
        with pytest.raises(StoreError, match="no answer"):
            bucket_process._BucketProxy(url, 0.001).write_object("key", b"late")
        try:
            wait_for_result(lambda: process.returncode)
        finally:
            process.kill()
    assert store.read_object("key") == b"data"


@mark_known_issue("the child gets the longest timeout that a slow store could need")
def test_hung_child_is_replaced_once_its_caller_has_timed_out(monkeypatch):
    """The sender replaces its child after the `timeout_seconds` of `send_request`."""
    durations = []
    sender = SimpleNamespace(send_request=lambda _, seconds: durations.append(seconds))
    monkeypatch.setattr(bucket_process, "_get_request_sender", lambda _: sender)
    bucket_process._BucketProxy("s3://bucket/job", REQUEST_TIMEOUT_SECONDS).write_object("key", b"")
    (hang_seconds,) = durations
    check_promise(hang_seconds <= timeouts.ATTEMPT_COUNT * REQUEST_TIMEOUT_SECONDS, hang_seconds)


def test_child_exits_with_its_parent_during_a_request(s3_server):
    s3_server.held_text = "held"
    command = [sys.executable, "-c", KILLED_PROGRAM, s3_server.create_bucket()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as parent:
        wait_for_result(lambda: s3_server.held_count)
        parent.communicate(b"\n", timeout=100)  # The child has inherited the pipe of stderr.
    assert parent.returncode == -signal.SIGKILL


def test_error_names_the_cause_of_a_failed_connection(s3_server, monkeypatch):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{unused.getsockname()[1]}")
        with pytest.raises(StoreError, match="Connection refused"):
            open_isolated_store("s3://bucket/job", 60).read_object("key")


@pytest.mark.parametrize("cause", ["UnknownIssuer,", "Other(\n OtherError(\n UnknownIssuer,"])
def test_error_names_an_invalid_certificate(cause):
    text = f"HTTP error: error sending request\n\nDebug source:\nInvalidCertificate(\n {cause}"
    assert "certificate (UnknownIssuer); set SSL_CERT_FILE" in describe_error(Exception(text))
