"""A learner's threads and requests in a job of many groups, whose old updates are only on disks."""

import os
import threading
from contextlib import ExitStack, closing
from queue import Queue

import pytest
from healing.healing_cluster import JOB_ID, TOKEN, wait_until

from epochfence.healing import download, exchange, feed, pacing, runner, server, uploads
from epochfence.healing.download import Transfer
from epochfence.healing.exchange import Exchange
from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.messages import Request, Response, TransferTag
from epochfence.healing.sources import SourceIndex
from epochfence.protocol.records import Address, Stripe
from epochfence.state.manifest import get_stripe_chunks
from epochfence.transport.blocking import receive_frame, send_frame
from epochfence.transport.framing import MAX_FRAME_BYTES
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking

HOLDER_COUNT = 18
TAG = TransferTag(JOB_ID, 1, "t1")


def store_steps(job, step_count):
    """Return the checksums of the updates, which have 18 chunks."""
    job.gradient_size = HOLDER_COUNT * 4096
    checksums = [job.run_steps(1).update_checksums[0] for _ in range(step_count)]
    for holder in job.holders:
        holder.server.catalog.clear_updates()
    return checksums


@pytest.fixture
def job(create_job):
    return create_job(HOLDER_COUNT, row_count=1)


@pytest.fixture
def fetcher(job):
    with closing(Fetcher(TOKEN)) as fetcher:
        fetcher.transfer = Transfer(TAG, tuple(holder.address for holder in job.holders))
        yield fetcher


@pytest.fixture
def requests(monkeypatch):
    """Record all requests. None is overdue or refreshes a source, however loaded the machine is."""
    recorded, start_exchange = [], runner.ExchangeRunner.start_exchange

    def record_request(self, started, on_done):
        recorded.append(started.request)
        start_exchange(self, started, on_done)

    monkeypatch.setattr(runner.ExchangeRunner, "start_exchange", record_request)
    monkeypatch.setattr(download.Download, "_find_overdue", lambda *_: [])
    monkeypatch.setattr(download, "REFRESH_SECONDS", 600)
    monkeypatch.setattr(exchange, "SILENCE_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(pacing.LinkEstimate, "record_request", lambda *_, **__: None)
    return recorded


def fetch_updates(fetcher, checksums):
    scope = FetchScope(threading.Event(), is_missing_fatal=True)
    steps = range(1, len(checksums) + 1)
    fetched = fetcher.fetch_updates(checksums[-1], steps, scope, lambda _: None)
    updates = [update for update, _ in fetched]
    assert [update.manifest.checksum for update in updates] == checksums
    assert all(update.is_intact() for update in updates)


def record_stripes(fetcher, job):
    for index, holder in enumerate(job.holders):
        fetcher.sources.record_stripe(holder.address, Stripe(index, len(job.holders)))


@pytest.mark.parametrize(
    ("holder_count", "chunk_count"), [(4, 7), (40, 32), (128, 64), (1024, 256)]
)
def test_selected_holders_have_all_chunks_and_are_few(holder_count, chunk_count):
    index, addresses = SourceIndex(), [Address("127.0.0.1", i) for i in range(holder_count)]
    for address in addresses:
        index.record_stripe(address, Stripe(address.port, holder_count))
    needed, eligible = set(range(chunk_count)), set(addresses)
    while needed:
        address, chunks = index.find_holder(holder_count, chunk_count, needed, eligible)
        assert sorted(chunks) == get_stripe_chunks(chunk_count, Stripe(address.port, holder_count))
        needed -= chunks
        eligible.remove(address)
    assert holder_count - len(eligible) <= holder_count // 3 + 1


def test_fetch_records_the_stripe_of_each_source(job, fetcher, requests):
    (checksum,) = store_steps(job, 1)
    fetcher.fetch_update(checksum, 1, FetchScope(threading.Event()))
    assert all(fetcher.sources.has_stripe(each, HOLDER_COUNT) for each in fetcher.sources.useful)


def test_each_known_holder_gets_one_request_for_all_updates(job, fetcher, requests):
    checksums = store_steps(job, 6)
    record_stripes(fetcher, job)
    fetch_updates(fetcher, checksums)
    assert [r.update_count for r in requests if r.chunks] == [6] * (HOLDER_COUNT // 3)
    assert sum(not request.chunks for request in requests) <= 2 * download.FIRST_PROBE_COUNT
    assert fetcher.update_bytes == 6 * 4 * job.gradient_size


def test_outdated_stripes_are_corrected(job, fetcher):
    record_stripes(fetcher, job)
    job.holders = job.holders[::2] + job.holders[1::2]
    fetch_updates(fetcher, store_steps(job, 3))


def test_updates_of_two_epochs_are_fetched_together(job, fetcher):
    checksums = store_steps(job, 3)
    job.holders = job.holders[1:]
    fetch_updates(fetcher, checksums + store_steps(job, 3))


@pytest.mark.parametrize("fault", ["dead", "corrupt", "truncated", "deleted"])
def test_bundle_survives_faults_of_two_holders_of_each_chunk(job, fetcher, fault):
    checksums = store_steps(job, 4)
    record_stripes(fetcher, job)
    for holder in job.holders[::3] + job.holders[1::3]:
        damage_stripe(holder, checksums[1], fault)
    fetch_updates(fetcher, checksums)


def damage_stripe(holder, checksum, fault):
    (entry,) = holder.store.find_stripe_files(checksum)
    if fault == "dead":
        holder.close()
    elif fault == "corrupt":
        with entry.path.open("r+b") as file:
            file.seek(entry.data_offset)
            file.write(bytes(entry.end_offset - entry.data_offset))
    elif fault == "truncated":
        os.truncate(entry.path, entry.data_offset)
    else:
        holder.store.delete_files([entry])


def test_updates_are_fetched_although_no_holder_has_a_chunk_of_all(job, fetcher):
    checksums = store_steps(job, 3)
    for index, holder in enumerate(job.holders):
        damage_stripe(holder, checksums[index % 3], "corrupt")
    fetch_updates(fetcher, checksums)


def test_chunk_that_no_holder_of_a_bundle_has_is_reported(job, fetcher):
    checksums = store_steps(job, 3)
    for holder in job.holders[:3]:
        damage_stripe(holder, checksums[1], "corrupt")
    with pytest.raises(MissingDataError, match="chunks 0 of the update of step 2"):
        fetch_updates(fetcher, checksums)


def test_learner_replays_bundles(job, requests, monkeypatch):
    monkeypatch.setattr(feed, "MAX_BUNDLE_SECONDS", 600)
    monkeypatch.setattr(feed, "SLOW_FETCH_SECONDS", 600)
    store_steps(job, 8)
    learner = job.add_member(99, seed=0)
    learner.shard.save_step(learner.shard.compute_manifest(), 0)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(job.value)
    assert learner.applied_steps == list(range(1, 9))
    assert max(request.update_count for request in requests) > 1


class BlockedRunner:
    """Each request blocks until `release` is set, and then times out."""

    def __init__(self, monkeypatch):
        self.fetcher, self.release = Fetcher(TOKEN), threading.Event()
        self.threads, self.finished = [], Queue()

        def open_connection(address, timeout):
            self.threads.append(threading.current_thread())
            self.release.wait(60)
            raise TimeoutError

        monkeypatch.setattr(self.fetcher._connections, "open_connection", open_connection)

    def run_probes(self, ports):
        for port in ports:
            probe = Exchange(Address("127.0.0.1", port), Request(TAG, 1, "checksum"))
            self.fetcher.runner.start_exchange(probe, self.finished.put)
        self.release.set()
        return [self.finished.get(timeout=60) for _ in ports]


def test_exchanges_share_a_bounded_number_of_threads(monkeypatch):
    monkeypatch.setattr(runner, "THREAD_IDLE_SECONDS", 30)
    blocked = BlockedRunner(monkeypatch)
    blocked.run_probes(range(200))
    assert len(blocked.threads) == 200 and len(set(blocked.threads)) <= runner.MAX_THREAD_COUNT


def test_requests_to_an_unresponsive_source_share_one_thread_and_its_timeout(monkeypatch):
    blocked = BlockedRunner(monkeypatch)
    blocked.fetcher.sources.unresponsive.add(Address("127.0.0.1", 1))
    assert all(probe.has_timed_out for probe in blocked.run_probes([1] * 50))
    assert len(blocked.threads) == 1


def test_server_has_no_thread_per_connection(create_job):
    job, threads = create_job(1), set()
    source = job.holders[0]
    source.server.limit_uploads(server.LEARNER_UPLOAD_COUNT)
    source.server._check_fence = lambda _: threads.add(threading.current_thread()) or "rejected"
    with ExitStack() as stack:
        connections = []
        for _ in range(40):
            connection = connect_blocking(source.address, Channel.CHUNKS, TOKEN, 60)
            connections.append(stack.enter_context(connection))
            send_frame(connection, Request(TAG, 1, "checksum"))
        for connection in connections:
            assert receive_frame(connection, Response, MAX_FRAME_BYTES).rejection
        limit = 2 * server.LEARNER_UPLOAD_COUNT + server.SPARE_THREAD_COUNT
        assert sum(thread.is_alive() for thread in threads) <= limit


def test_frozen_learner_cannot_keep_all_upload_threads(create_job, monkeypatch):
    monkeypatch.setattr(uploads, "EVICTION_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(server, "SEND_TIMEOUT_SECONDS", 600)
    job = create_job(1, row_count=512)
    source, learner = job.holders[0], job.add_member(9)
    source.server.limit_uploads(1)
    with closing(connect_blocking(source.address, Channel.CHUNKS, TOKEN, 60)) as frozen:
        send_frame(frozen, Request(TAG, 1, job.value.checksums[0], chunks=tuple(range(64))))
        assert receive_frame(frozen, Response, MAX_FRAME_BYTES).chunks
        monkeypatch.setattr(uploads._Upload, "refresh_progress", lambda *_: None)
        learner.healer.start_heal(job.create_command())
        wait_until(lambda: learner.healer.get_progress().verified_bytes)
