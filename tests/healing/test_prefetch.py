"""A learner fetches the update of an unsaved step from the sources' running all-reduce."""

import threading
import time

import numpy as np
import pytest
from healing.healing_cluster import wait_until

from epochfence import SparseGradient
from epochfence.healing import download, feed, pacing
from epochfence.healing.exchange import Exchange
from epochfence.healing.fetcher import Fetcher
from epochfence.healing.messages import Request, TransferTag
from epochfence.healing.provisional import ReductionOutput, create_provisional_manifest
from epochfence.protocol.records import Address
from epochfence.state.gradients import GradientBuffer

CHUNK_ELEMENTS = 4096
CHUNK_COUNT = 64
GRADIENT_SIZE = CHUNK_COUNT * CHUNK_ELEMENTS
PROVISIONAL_MANIFEST = create_provisional_manifest(2, 4 * GRADIENT_SIZE)
ABORTED_SEED = 99


@pytest.fixture
def job(create_job, monkeypatch):
    monkeypatch.setattr(feed, "MIN_PREFETCH_SECONDS", 0.0)
    job = create_job(3, row_count=2)
    job.gradient_size = GRADIENT_SIZE
    job.write_checkpoint()
    job.run_steps(1)
    return job


@pytest.fixture
def learner(job):
    """Holds step 1, and polls the sources for the update of step 2."""
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    wait_until(lambda: learner.server.catalog.find_copies(PROVISIONAL_MANIFEST))
    return learner


def publish_reduction(job, update, chunk_count):
    for holder in job.holders:
        spans = [(0, 0, chunk_count * CHUNK_ELEMENTS, 0)]
        holder.server.catalog.publish_reduction(2, update, spans)


def withhold_chunks(job, chunk_count):
    (checksum,) = job.value.update_checksums
    for holder in job.holders:
        for entry in holder.store.find_stripe_files(checksum):
            entry._retry_times.update(dict.fromkeys(range(chunk_count), float("inf")))
        for index in range(chunk_count):
            holder.server.catalog.find_update(checksum).chunk_set.chunks.pop(index, None)


def wait_for_prefetch(learner, chunk_count):
    (copy,) = learner.server.catalog.find_copies(PROVISIONAL_MANIFEST)
    wait_until(lambda: copy.holder.chunks.keys() == set(range(chunk_count)))


def test_only_chunks_whose_every_element_is_final_are_offered(job):
    update, spans = job.create_update(2), []
    output = ReductionOutput(2, update, spans)
    assert not output.find_finished_chunks()[1]
    spans.append((0, CHUNK_ELEMENTS + 1, 3 * CHUNK_ELEMENTS, 0))
    assert output.find_finished_chunks()[1].keys() == {2, 3}
    spans.append((0, CHUNK_ELEMENTS - 5, 6, 0))
    assert output.find_finished_chunks()[1].keys() == {1, 2, 3}
    del update
    assert output.find_finished_chunks() is None


def test_source_reports_a_large_all_reduce_while_it_runs(job):
    catalog, update, spans = job.holders[0].server.catalog, job.create_update(2), []
    assert not catalog.is_reducing()
    catalog.publish_reduction(2, update, spans)
    spans.append((0, 0, GRADIENT_SIZE - 1, 0))
    assert catalog.is_reducing()
    spans.append((0, GRADIENT_SIZE - 1, 1, 0))
    assert not catalog.is_reducing()
    job.gradient_size //= 2
    update = job.create_update(3)
    catalog.publish_reduction(3, update, [])
    assert not catalog.is_reducing()


@pytest.mark.parametrize("chunk_count", [0, 20, CHUNK_COUNT])
def test_prefetched_chunks_are_not_needed_again(job, learner, chunk_count):
    update = job.create_update(2)
    publish_reduction(job, update, chunk_count)
    wait_for_prefetch(learner, chunk_count)
    assert learner.applied_steps == [1]
    assert not learner.healer.get_progress().missing
    value = job.run_steps(1)
    withhold_chunks(job, chunk_count)
    learner.healer.follow_target(value)
    learner.wait_for_step(value)


def test_dense_tensors_are_prefetched_whatever_the_number_of_sparse_rows(job, monkeypatch):
    create_dense_update = job.create_update

    def create_update(step):
        buffer = GradientBuffer({"table": SparseGradient([], np.empty((0, 4)), (800, 4))})
        buffer.sparse.bitmap[:step] = 255
        return buffer.append_rows(create_dense_update(step), buffer.sparse.bitmap)[0]

    monkeypatch.setattr(job, "create_update", create_update)
    job.run_steps(1)
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    update, manifest = create_dense_update(3), create_provisional_manifest(3, 4 * GRADIENT_SIZE)
    for holder in job.holders:
        holder.server.catalog.publish_reduction(3, update, [(0, 0, GRADIENT_SIZE, 0)])
    find_copies = learner.server.catalog.find_copies
    wait_until(lambda: any(len(copy.locations) == CHUNK_COUNT for copy in find_copies(manifest)))
    value = job.run_steps(1)
    withhold_chunks(job, CHUNK_COUNT)
    learner.healer.follow_target(value)
    learner.wait_for_step(value)


def test_chunks_of_an_aborted_attempt_are_discarded(job, learner):
    update = job.create_update(ABORTED_SEED)
    publish_reduction(job, update, CHUNK_COUNT)
    wait_for_prefetch(learner, CHUNK_COUNT)
    learner.healer.follow_target(job.run_steps(1))
    learner.wait_for_step(job.value)
    assert learner.applied_steps == [1, 2]
    assert learner.healer.get_progress().rejected_chunk_count == 0


@pytest.mark.parametrize("seed", [2, ABORTED_SEED])
def test_response_that_arrives_after_the_commit_is_verified(job, learner, monkeypatch, seed):
    is_requested, is_adopted = threading.Event(), threading.Event()
    receive_chunks, fetch_chunks = Exchange._receive_chunks, download.Download.fetch_chunks

    def receive_after_adoption(exchange, *arguments):
        is_requested.set()
        is_adopted.wait(60)
        receive_chunks(exchange, *arguments)

    def record_adoption(*arguments):
        is_adopted.set()
        fetch_chunks(*arguments)

    monkeypatch.setattr(Exchange, "_receive_chunks", receive_after_adoption)
    monkeypatch.setattr(download.Download, "fetch_chunks", record_adoption)
    update = job.create_update(seed)
    publish_reduction(job, update, CHUNK_COUNT)
    assert is_requested.wait(60)
    learner.healer.follow_target(job.run_steps(1))
    learner.wait_for_step(job.value)
    assert learner.applied_steps == [1, 2]


def test_prefetch_continues_in_the_next_transfer_and_behind_a_later_target(job, learner):
    learner.healer.abort_transfers(["t1"])
    learner.healer.start_heal(job.create_command("t2", epoch=2))
    update = job.create_update(2)
    publish_reduction(job, update, 20)
    wait_for_prefetch(learner, 20)
    learner.healer.follow_target(job.run_steps(3))
    learner.wait_for_step(job.value)
    assert learner.applied_steps == [1, 2, 3, 4]


def test_slow_fetch_is_forgotten_by_a_learner_that_only_prefetches(job, learner):
    """The service plans no hold for a learner that reports slow fetches."""
    update_feed = learner.healer._session._feed
    update_feed.fetch_seconds = 1000.0
    learner.healer.follow_target(job.run_steps(1))
    learner.wait_for_step(job.value)
    assert update_feed.fetch_seconds < 1000.0


def test_only_the_first_prefetch_reports_an_avoidable_hold(job, learner):
    assert learner.healer.get_progress().avoidable_hold_seconds > 0
    learner.healer.follow_target(job.run_steps(1))
    learner.wait_for_step(job.value)
    assert learner.healer.get_progress().avoidable_hold_seconds == 0


@pytest.mark.parametrize(
    ("request_count", "has_unclaimed", "is_contended", "idle_seconds", "is_duplicated"),
    [
        (2, False, False, 0.5, True),
        (2, False, False, 0.2, False),
        (7, False, False, 2.0, False),
        (2, True, False, 0.5, False),
        (2, False, True, 0.5, False),
    ],
)
def test_last_requests_are_overdue_once_they_leave_the_link_idle(
    request_count, has_unclaimed, is_contended, idle_seconds, is_duplicated
):
    link, address = pacing.LinkEstimate(), Address("127.0.0.1", 1)
    while link.stream_count < pacing.MAX_STREAM_COUNT:
        link.record_request(1 << 20, 1.0, is_shared=False)
    tail = download.Download(
        Fetcher(""), "", threading.Event(), print, link, None, waits_for_slow_sources=False
    )
    tail._sources = {address: download._Source(address, is_contended=is_contended)}
    tail._needed = set(range(request_count + has_unclaimed))
    for index in range(request_count):
        exchange = Exchange(address, Request(TransferTag("job", 1, "t"), 1, "", chunks=(index,)))
        exchange.start_time = 0.0
        tail._exchanges.append(exchange)
    now = 2.5 * link.median_seconds
    tail._last_chunk_time = now - idle_seconds
    assert tail._find_overdue(now) == (tail._exchanges if is_duplicated else [])


def test_slow_fetches_run_two_at_a_time(job, monkeypatch):
    monkeypatch.setattr(feed, "SLOW_FETCH_SECONDS", -1.0)
    fetch_update, pending_counts = feed.UpdateFeed._fetch_update, []

    def fetch_slowly(update_feed, step):
        time.sleep(0.05)
        pending_counts.append(len(update_feed._pending - {update_feed._replay_step}))
        fetch_update(update_feed, step)

    monkeypatch.setattr(feed.UpdateFeed, "_fetch_update", fetch_slowly)
    job.run_steps(8)
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    assert max(pending_counts) <= 2
