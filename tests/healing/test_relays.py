"""Learners that share few sources relay chunks early, and keep their transfers meanwhile."""

from healing.healing_cluster import wait_until

from epochfence.healing import download, session
from epochfence.protocol.service_messages import TransferFailed


def test_first_request_for_a_snapshot_has_one_chunk(create_job):
    job = create_job(1, row_count=128)
    job.write_checkpoint()
    server, chunk_counts = job.holders[0].server, []
    serve_request = server._serve_request

    def record_request(connection, request):
        chunk_counts.append(len(request.chunks))
        serve_request(connection, request)

    server._serve_request = record_request
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    assert next(filter(None, chunk_counts)) == 1


def test_transfer_survives_a_connection_reset_by_the_only_holder(create_job, monkeypatch):
    # As among hundreds of sources, the next probe is later than the timeout for missing data.
    monkeypatch.setattr(session, "MISSING_TIMEOUT_SECONDS", 0.1)
    job = create_job(1)
    job.write_checkpoint()
    server, reset_requests = job.holders[0].server, []
    serve_request, back_off = server._serve_request, download._Source.back_off

    def delay_probe(source, now):
        back_off(source, now + 1)

    def reset_until_next_probe(connection, request):
        if request.chunks:
            reset_requests.append(request)
            raise ConnectionResetError
        if reset_requests:
            server._serve_request = serve_request
        serve_request(connection, request)

    monkeypatch.setattr(download._Source, "back_off", delay_probe)
    server._serve_request = reset_until_next_probe
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    assert reset_requests
    assert not any(isinstance(reply, TransferFailed) for reply in learner.replies)


def test_transfer_survives_while_its_only_source_is_a_relay_that_gains_chunks(
    create_job, monkeypatch
):
    monkeypatch.setattr(session, "MISSING_TIMEOUT_SECONDS", 2.0)
    job = create_job(1)
    job.write_checkpoint()
    relay, learner = job.add_member(8, rate_limit=1e6), job.add_member(9)
    relay.healer.start_heal(job.create_command())
    wait_until(lambda: relay.healer.get_progress().verified_bytes)
    learner.healer.start_heal(job.create_command("t2", sources=[relay]))
    learner.wait_for_step(job.value)
    assert not any(isinstance(reply, TransferFailed) for reply in learner.replies)
