"""Requests to a store that hangs, is slow or fails some of them."""

import os
import threading
import time
from collections import Counter

import pytest
from jobs.support import wait_for_result
from uploads.test_chunks import WEIGHTS, upload_weights
from uploads.test_uploads import get_status, list_run_arguments, list_uploaded_steps

from epochfence.objectstore import chunks, timeouts
from epochfence.objectstore.chunks import UploadedShard
from epochfence.objectstore.client import DirectoryStore, StoreError, open_store
from epochfence.protocol.uploads import UploadLocation


def test_holder_reports_a_hung_mount(tmp_path, monkeypatch):
    monkeypatch.setattr(chunks, "MARKER_TIMEOUT_SECONDS", 0.05)
    (marker := tmp_path / "markers/id").parent.mkdir()
    os.mkfifo(marker)
    with pytest.raises(StoreError, match="has had no answer"):
        UploadedShard(
            UploadLocation(f"file://{tmp_path}", "name", "id"), 0, ""
        ).check_shared_store()
    os.close(os.open(marker, os.O_RDWR))  # This ends the blocked reads.


def test_request_that_times_out_is_repeated(s3_server):
    store = open_store(s3_server.create_bucket(), 2)
    handle_request, held = s3_server.handle_s3_request, threading.Event()

    def hold_first_request(request, body):
        s3_server.handle_s3_request = handle_request
        held.wait(600)
        return handle_request(request, body)

    s3_server.handle_s3_request = hold_first_request
    try:
        store.write_object("key", b"data")
    finally:
        held.set()
    assert open_store(store.url, 60).read_object("key") == b"data"


def test_slow_answer_lengthens_later_timeouts():
    runner, answered = timeouts.RequestRunner(0.05), threading.Event()
    with pytest.raises(TimeoutError):
        runner.run_request(answered.wait, threading.Event())
    assert runner.timeout_seconds == 0.05
    answered.set()
    deadline = time.monotonic() + 60
    while runner.timeout_seconds <= 0.05:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert runner.timeout_seconds <= 0.05 * timeouts.MAX_TIMEOUT_FACTOR


def test_hung_requests_hold_a_bounded_number_of_threads(monkeypatch):
    monkeypatch.setattr(timeouts, "MAX_RUNNING_REQUEST_COUNT", 2)
    runner, answered = timeouts.RequestRunner(0.01), threading.Event()
    with pytest.raises(TimeoutError, match="2 earlier requests"):
        runner.run_request(answered.wait, threading.Event())
    answered.set()


def test_upload_completes_although_most_requests_fail(tmp_path, monkeypatch):
    counts, write_object = Counter(), DirectoryStore.write_object

    def write_third_attempt(store, key, data):
        counts[key] += 1
        if int(key.rpartition("-")[2]) >= chunks.STREAM_COUNT and counts[key] < 3:
            raise StoreError("throttled")
        write_object(store, key, data)

    monkeypatch.setattr(DirectoryStore, "write_object", write_third_attempt)
    monkeypatch.setattr(chunks, "RETRY_DELAY_SECONDS", 0.0)
    assert upload_weights(f"file://{tmp_path}") == WEIGHTS.tobytes()


def test_job_uploads_again_after_its_marker_has_expired(workspace):
    url = f"file://{workspace.directory}/store"
    launcher = workspace.start_command(*list_run_arguments(url, "--upload-interval=1"))
    launcher.wait_for_matches("uploaded step")
    (marker,) = workspace.directory.glob("store/markers/*")
    marker.unlink()
    step = get_status(launcher.wait_for_address()).saved_step
    wait_for_result(lambda: list_uploaded_steps(url)[-1] > step + 1 and marker.exists())
