import socket
import sys
import threading
from contextlib import ExitStack, closing

import pytest
from healing.healing_cluster import JOB_ID, TOKEN, wait_until

from epochfence.healing import download, exchange, pacing, server, uploads
from epochfence.healing.exchange import Exchange
from epochfence.healing.messages import Request, Response, TransferTag
from epochfence.healing.uploads import MAX_CLIENT_COUNT, UploadScheduler
from epochfence.transport.blocking import receive_frame
from epochfence.transport.framing import HEADER, MAX_FRAME_BYTES, encode_frame
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking
from epochfence.transport.stream import receive_exactly, send_bytes


def inject_fault(connection, fault, triggered, released):
    """Make a source misbehave whenever it sends chunks, before it encrypts them."""

    def send_buffers(_, views, *__):
        data = bytearray(b"".join(views))
        middle = len(data) // 2
        send_bytes(connection, data[:middle])
        triggered.set()
        if fault == "truncate":
            raise ConnectionResetError
        if fault == "freeze":
            released.wait(60)
        data[middle] ^= 1
        send_bytes(connection, data[middle:])
        return len(data)

    connection.encryptor.send_buffers = send_buffers
    return connection


@pytest.mark.parametrize("fault", ["corrupt", "truncate", "freeze"])
def test_faulty_source_costs_only_its_chunks(create_job, fault):
    job = create_job(2)
    faulty, learner = job.holders[0], job.add_member(9)
    triggered, released = threading.Event(), threading.Event()
    faulty.wrap_connection = lambda each: inject_fault(each, fault, triggered, released)
    learner.healer.start_heal(job.create_command(sources=[faulty]))
    assert triggered.wait(60)
    if fault == "corrupt":
        wait_until(lambda: learner.healer.get_progress().rejected_chunk_count)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    released.set()
    assert learner.healer.get_progress().received_bytes < 2 * learner.shard.byte_count
    assert learner.shard.restore_state()


def test_save_does_not_spoil_the_chunks_of_a_slow_request(create_job, monkeypatch):
    job = create_job(1, row_count=120)
    (source,), is_copied, send_or_copy = job.holders, threading.Event(), server._send_or_copy

    def record_copies(connection, views):
        if copies := send_or_copy(connection, views):
            is_copied.set()
        return copies

    monkeypatch.setattr(server, "_send_or_copy", record_copies)
    manifest, expected = source.shard.compute_manifest(), source.state["weights"].copy()
    indexes = tuple(range(manifest.chunk_count))
    with closing(connect_blocking(source.address, Channel.CHUNKS, TOKEN)) as connection:
        request = Request(TransferTag(JOB_ID, 1, "t"), 1, manifest.checksum, chunks=indexes)
        send_bytes(connection, encode_frame(request))
        assert receive_frame(connection, Response, MAX_FRAME_BYTES).chunks == indexes
        assert is_copied.wait(60)
        job.run_steps(1)
        assert receive_exactly(connection, manifest.byte_count)[8:] == expected.tobytes()


def test_connection_with_an_invalid_trailer_is_not_reused(create_job, monkeypatch):
    """Bytes were lost or inserted, so the next response would not start at a frame boundary."""
    job, outcomes, run_request = create_job(1), [], Exchange.run_request

    def record_outcome(exchange, *arguments):
        run_request(exchange, *arguments)
        if exchange.verified:
            outcomes.append(exchange.has_failed)

    monkeypatch.setattr(Exchange, "run_request", record_outcome)
    monkeypatch.setattr(server, "INTACT_TRAILER", bytes(len(server.INTACT_TRAILER)))
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    wait_until(lambda: outcomes)
    assert all(outcomes)


def test_dead_source_is_skipped(create_job):
    job = create_job(4)
    job.write_checkpoint()
    job.run_steps(2)
    learner = job.add_member(9)
    job.holders[1].close()
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)


def test_old_epochs_other_jobs_and_aborted_transfers_are_rejected(create_job):
    job = create_job(1)
    (source,) = job.holders
    source.server.set_epoch(JOB_ID, 5)
    source.server.set_epoch(JOB_ID, 3)
    source.server.abort_transfers(["aborted"])
    tags = [(JOB_ID, 4, "t"), ("other", 5, "t"), (JOB_ID, 5, "aborted"), (JOB_ID, 5, "t")]
    served = []
    with closing(connect_blocking(source.address, Channel.CHUNKS, TOKEN)) as connection:
        for tag in tags:
            request = Request(TransferTag(*tag), 1, job.value.checksums[0], chunks=(0, 9999))
            send_bytes(connection, encode_frame(request))
            served.append(receive_frame(connection, Response, MAX_FRAME_BYTES).chunks)
    assert served == [(), (), (), (0,)]
    assert source.server.rejected_count == 3


@pytest.mark.parametrize("frame", [b"\xff" * HEADER.size, encode_frame({"checksum": 1})])
def test_invalid_frame_closes_the_connection(create_job, frame):
    (source,) = create_job(1).holders
    with closing(connect_blocking(source.address, Channel.CHUNKS, TOKEN)) as connection:
        send_bytes(connection, frame)
        assert connection.recv(1) == b""


def test_seed_sends_each_chunk_once_and_to_few_clients_at_a_time():
    uploads, available = UploadScheduler(), set(range(10))
    with ExitStack() as stack:

        def request_chunks(client_id, indexes):
            grant = uploads.grant_chunks(client_id, "c", indexes, available, is_conditional=True)
            return stack.enter_context(grant)[0]

        assert request_chunks(0, [0, 1]) == [0, 1]
        assert request_chunks(1, [1, 2]) == [2]
        for client_id in range(2, MAX_CLIENT_COUNT):
            assert request_chunks(client_id, [client_id + 1]) == [client_id + 1]
        assert request_chunks(MAX_CLIENT_COUNT, [9]) == []


def test_source_that_times_out_is_awaited_before_its_data_counts_as_missing(
    create_job, monkeypatch
):
    monkeypatch.setattr(exchange, "SILENCE_TIMEOUT_SECONDS", 1)
    monkeypatch.setattr(download, "SLOW_SOURCE_SECONDS", 600)
    job = create_job(1)
    job.write_checkpoint()
    source, unanswered = job.holders[0], []
    accept, source.server.accept = source.server.accept, unanswered.append
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    wait_until(lambda: len(unanswered) >= 2)
    assert not learner.healer.get_progress().missing

    monkeypatch.setattr(download, "SLOW_SOURCE_SECONDS", 0)
    wait_until(lambda: learner.healer.get_progress().missing)
    assert f"but {source.address} did not answer" in learner.healer.get_progress().missing
    source.server.accept = accept
    learner.wait_for_step(job.value)
    for connection in unanswered:
        connection.close()


def test_source_that_drops_connections_is_awaited_like_a_slow_one(create_job, monkeypatch):
    """An overloaded source closes connections whose handshake or first request has expired."""
    monkeypatch.setattr(download, "SLOW_SOURCE_SECONDS", 600)
    job = create_job(1)
    job.write_checkpoint()
    source, learner, reports = job.holders[0], job.add_member(9), []

    def drop_connection(connection):
        progress = learner.healer.get_progress()
        reports.append(progress and progress.missing)
        connection.close()

    accept, source.server.accept = source.server.accept, drop_connection
    learner.healer.start_heal(job.create_command())
    wait_until(lambda: len(reports) >= 8)
    source.server.accept = accept
    learner.wait_for_step(job.value)
    assert not any(reports)


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
def test_upload_keeps_its_slot_until_it_is_delivered(monkeypatch):
    monkeypatch.setattr(uploads, "SLOT_TIMEOUT_SECONDS", 600)
    scheduler = uploads.UploadScheduler()

    def is_contended():
        with scheduler.grant_chunks(2, "object", [], {0}, is_conditional=False) as grant:
            return grant[2]

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        with scheduler.grant_chunks(1, "object", [0], {0}, is_conditional=False, connection=sender):
            sent_bytes = sender.send(bytes(64 << 20), socket.MSG_DONTWAIT)
        assert is_contended()
        receiver.recv(sent_bytes, socket.MSG_WAITALL)
        wait_until(lambda: not is_contended())


def test_queueing_delay_limits_the_streams():
    link = pacing.LinkEstimate()
    for latency_seconds, expected_count in [
        (0.5, pacing.MAX_STREAM_COUNT),
        (1.0, pacing.MIN_STREAM_COUNT),
        (0.5, pacing.MAX_STREAM_COUNT),
    ]:
        for _ in range(30):
            link.record_latency(latency_seconds, is_reducing=False)
            link.record_request(1 << 20, 2.0, is_shared=False)
        assert link.stream_count == expected_count


@pytest.mark.parametrize(("source_count", "expected_count"), [(2, 6), (8, 24), (255, 24)])
def test_queueing_delay_of_an_all_reduce_raises_the_bytes_in_flight(source_count, expected_count):
    link = pacing.LinkEstimate()
    link.record_reduce(source_count)

    def complete_requests(latency_seconds, *, is_reducing):
        for _ in range(30):
            link.record_latency(latency_seconds, is_reducing=is_reducing)
            seconds = latency_seconds + link.batch_bytes / (1 << 20)
            link.record_request(link.batch_bytes, seconds, is_shared=False)

    complete_requests(0.01, is_reducing=False)
    idle_batch_bytes = link.batch_bytes
    complete_requests(0.5, is_reducing=True)
    assert link.stream_count == expected_count
    assert link.batch_bytes > idle_batch_bytes
    complete_requests(0.01, is_reducing=False)
    assert link.stream_count == pacing.MAX_STREAM_COUNT
    complete_requests(0.5, is_reducing=False)
    assert link.stream_count == pacing.MIN_STREAM_COUNT


@pytest.mark.xfail(strict=True, reason="a learner cannot tell a silent source from a partition")
def test_transfer_outlasts_a_long_silence_of_its_only_source(create_job, monkeypatch):
    monkeypatch.setattr(download, "SLOW_SOURCE_SECONDS", 0)
    monkeypatch.setattr("epochfence.healing.session.MISSING_TIMEOUT_SECONDS", 0)
    job = create_job(1)
    job.write_checkpoint()
    learner, dropped = job.add_member(9), []
    job.holders[0].server.accept = lambda connection: dropped.append(connection.close())
    learner.healer.start_heal(job.create_command())
    wait_until(lambda: learner.replies or len(dropped) >= 100)
    assert learner.replies == []


def test_source_that_answers_after_the_first_timeout_heals_a_learner(create_job, monkeypatch):
    monkeypatch.setattr(exchange, "SILENCE_TIMEOUT_SECONDS", 1)
    job = create_job(1)
    job.write_checkpoint()
    source, learner = job.holders[0], job.add_member(9)
    accept = source.server.accept
    source.server.accept = lambda connection: threading.Timer(1.5, accept, [connection]).start()
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
