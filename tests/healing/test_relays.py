"""Learners that share few sources relay chunks early, and keep their transfers meanwhile."""

import threading

import numpy as np
from healing.healing_cluster import JOB_ID, wait_until
from msgspec.structs import replace

from epochfence.healing import download, session
from epochfence.protocol.service_messages import TransferFailed
from epochfence.state.gradients import GradientBuffer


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


def test_seed_is_asked_for_unrelayed_chunks_while_a_relay_has_others(create_job):
    job = create_job(1)
    job.write_checkpoint()
    relay, learner = (job.add_member(group, rate_limit=2e6) for group in (8, 9))
    relay.healer.start_heal(job.create_command())
    wait_until(lambda: relay.healer.get_progress().verified_bytes > relay.shard.byte_count / 2)
    relay.healer.abort_transfers(["t1"])
    relay_bytes_at_seed_requests = []
    serve_request = job.holders[0].server._serve_request

    def record_request(connection, request):
        if request.chunks:
            relay_bytes_at_seed_requests.append(relay.server.sent_bytes)
        serve_request(connection, request)

    job.holders[0].server._serve_request = record_request
    learner.healer.start_heal(job.create_command("t2", sources=[*job.holders, relay]))
    learner.wait_for_step(job.value)
    assert np.median(relay_bytes_at_seed_requests) < relay.server.sent_bytes / 2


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


def test_gradient_layout_is_fetched_during_the_heal_and_relayed(create_job):
    job = create_job(1)
    job.write_checkpoint()
    layout = GradientBuffer({"bias": np.zeros(4, np.float32)}).layout
    checksum = layout.manifest.checksum
    job.holders[0].server.catalog.publish_chunks(layout)
    learner = job.add_member(9)
    learner.healer.start_heal(replace(job.create_command(), gradient_layout=checksum))
    wait_until(lambda: learner.server.catalog.find_manifest(checksum))
    learner.healer.stop_heal()
    cancelled = threading.Event()
    cancelled.set()
    assert learner.healer.fetch_manifest(checksum, JOB_ID, 2, {}, cancelled) == layout.manifest


def test_member_on_the_same_machine_is_the_preferred_source(create_job):
    job = create_job(1)
    remote = [job.add_member(group, seed=0, host="127.0.0.2") for group in range(1, 8)]
    job.run_steps(1, others=remote)
    job.write_checkpoint()
    learner = job.add_member(9, rate_limit=2e6)
    learner.healer.start_heal(job.create_command(sources=[*remote, *job.holders]))
    learner.wait_for_step(job.value)
    assert job.holders[0].server.sent_bytes > learner.shard.byte_count / 2
