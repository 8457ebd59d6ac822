"""An update's chunks may go to the disk before its manifest is known."""

import errno
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest
from healing.healing_cluster import wait_until
from state.test_store import create_saved_shard, read_valid_chunks

from epochfence.protocol.records import Stripe
from epochfence.rank.stripe_writer import StripeWriter
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink, get_stripe_chunks
from epochfence.storage import DiskStore, files

ELEMENT_COUNT = 1_000_003
STRIPE = Stripe(0, 5)
ALL_CHUNKS = range(256)
LINK = UpdateLink(1, "base", "", 1)


@pytest.fixture
def update():
    update = GradientBuffer({"a": np.zeros(ELEMENT_COUNT, np.float32)}).create_update()
    update.segments[0][:] = np.arange(ELEMENT_COUNT)
    return update


@pytest.fixture
def store(tmp_path, update):
    with closing(DiskStore(tmp_path / "rank")) as opened:
        if (written := opened.write_chunks(update, LINK, STRIPE, [ALL_CHUNKS])) is None:
            pytest.skip("the file system has no direct I/O")
        written.path.unlink()
        yield opened


def check_stripe(store, update, stripe=STRIPE):
    store.close()
    with closing(DiskStore(store.directory)) as reopened:
        expected = get_stripe_chunks(update.manifest.chunk_count, stripe)
        assert read_valid_chunks(reopened, update.manifest.checksum) == set(expected)


def test_only_the_header_and_one_sync_follow_the_seal(store, update, monkeypatch):
    written, write_at, events = (
        store.write_chunks(update, LINK, STRIPE, [ALL_CHUNKS]),
        files.write_at,
        [],
    )

    def record_write(descriptor, offset, views):
        events.append(offset + sum(map(len, views)))
        write_at(descriptor, offset, views)

    update.seal_chunks(LINK)
    assert not store.list_stripe_files()
    monkeypatch.setattr(files, "write_at", record_write)
    monkeypatch.setattr(files, "sync_data", lambda _: events.append("sync"))
    store.write_update(update, STRIPE, written)
    assert events == [written.data_offset, "sync"]
    check_stripe(store, update)


@pytest.mark.parametrize("fault", ["deleted_file", "deleted_directory", "longer_header"])
def test_unusable_chunks_are_written_again(store, update, fault):
    written = store.write_chunks(update, LINK, STRIPE, [ALL_CHUNKS])
    if fault == "deleted_file":
        written.path.unlink()
    elif fault == "deleted_directory":
        shutil.rmtree(store.directory)
    update.seal_chunks(UpdateLink(1, "b" * 9000, "", 1) if fault == "longer_header" else LINK)
    store.write_update(update, STRIPE, written)
    check_stripe(store, update)


def test_failed_sync_is_reported(store, update, monkeypatch):
    def fail_sync(_):
        raise OSError(errno.EIO, "Input/output error")

    written = store.write_chunks(update, LINK, STRIPE, [ALL_CHUNKS])
    update.seal_chunks(LINK)
    monkeypatch.setattr(files, "sync_data", fail_sync)
    with pytest.raises(OSError, match="Input/output"):
        store.write_update(update, STRIPE, written)
    assert not store.list_stripe_files() and not written.path.exists()


@pytest.fixture
def writer(store, update, monkeypatch):
    """It has written and timed the previous step of epoch 1."""
    monkeypatch.setattr("epochfence.rank.stripe_writer.MIN_EARLY_WRITE_BYTES", 0)
    shard = create_saved_shard({"a": np.zeros(1)})
    with ThreadPoolExecutor(1) as pool:
        threads = SimpleNamespace(run_in_pool=pool.submit)
        with closing(StripeWriter(0, shard, store, threads, print)) as writer:
            writer.follow_reduction(1, 1, update, [])
            assert writer.start_early_write(update, LINK, STRIPE, None) is None
            update.seal_chunks(UpdateLink(1, "other", "", 1))
            writer.write_update(update, STRIPE)
            yield writer


@pytest.fixture
def written_sizes(writer, monkeypatch):
    sizes, write_at = [], files.write_at

    def record_write(descriptor, offset, views):
        write_at(descriptor, offset, views)
        sizes.append(sum(map(len, views)))

    monkeypatch.setattr(files, "write_at", record_write)
    return sizes


def finish_write(writer, store, update, spans, stripe=STRIPE):
    early = writer.start_early_write(update, LINK, stripe, spans)
    update.seal_chunks(LINK)
    assert writer.write_update(update, stripe, early) >= early.busy_seconds
    check_stripe(store, update, stripe)


def test_writer_starts_early_only_after_a_slow_write(writer, store, update):
    writer.record_computation(1e6)
    assert writer.start_early_write(update, LINK, STRIPE, None) is None
    writer.record_computation(0)
    finish_write(writer, store, update, None)


def test_only_finished_chunks_are_written_during_the_all_reduce(
    writer, store, update, written_sizes
):
    chunk_bytes, values = len(update.chunks[0]), update.segments[0]
    finished_count = 5 * chunk_bytes // 8
    values[finished_count:] = -1
    spans = [(0, 100, finished_count - 100, 0), (0, 0, 100, 0)]
    writer.follow_reduction(1, 1, update, spans)
    wait_until(lambda: written_sizes)
    assert written_sizes == [2 * chunk_bytes]
    values[finished_count:] = 7
    spans.append((0, finished_count, ELEMENT_COUNT - finished_count, 0))
    finish_write(writer, store, update, spans)
    (entry,) = store.find_stripe_files(update.manifest.checksum)
    assert sum(written_sizes) == files.align_to_block(entry.end_offset)


@pytest.mark.parametrize("change", ["repair", "cancellation", "stripe"])
def test_chunks_of_another_all_reduce_or_stripe_are_written_again(
    writer, store, update, written_sizes, change
):
    spans = [(0, 0, ELEMENT_COUNT // 2, 0)]
    writer.follow_reduction(1, 1, update, spans)
    wait_until(lambda: written_sizes)
    update.segments[0][:] += 1
    if change == "cancellation":
        writer.cancel_early_write()
    stripe = Stripe(1, 4) if change == "stripe" else STRIPE
    finish_write(writer, store, update, list(spans) if change == "repair" else spans, stripe)
    assert sum(bool(path.stat().st_size) for path in store.directory.glob("updates/*")) == 2
