"""An update's chunks may go to the disk before its manifest is known."""

import errno
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest
from state.test_store import create_saved_shard, read_valid_chunks

from epochfence.protocol.records import Stripe
from epochfence.rank.stripe_writer import StripeWriter
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink, get_stripe_chunks
from epochfence.storage import DiskStore, files

ELEMENT_COUNT = 1_000_003
STRIPE = Stripe(0, 5)
LINK = UpdateLink(1, "base", "", 1)


@pytest.fixture
def update():
    update = GradientBuffer({"a": np.zeros(ELEMENT_COUNT, np.float32)}).create_update()
    update.segments[0][:] = np.arange(ELEMENT_COUNT)
    return update


@pytest.fixture
def store(tmp_path, update):
    with closing(DiskStore(tmp_path / "rank")) as opened:
        if (written := opened.write_chunks(update, LINK, STRIPE)) is None:
            pytest.skip("the file system has no direct I/O")
        written.path.unlink()
        yield opened


def check_stripe(store, update):
    store.close()
    with closing(DiskStore(store.directory)) as reopened:
        expected = get_stripe_chunks(update.manifest.chunk_count, STRIPE)
        assert read_valid_chunks(reopened, update.manifest.checksum) == set(expected)


def test_only_the_header_and_one_sync_follow_the_seal(store, update, monkeypatch):
    written, write_at, events = store.write_chunks(update, LINK, STRIPE), files.write_at, []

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
    written = store.write_chunks(update, LINK, STRIPE)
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

    written = store.write_chunks(update, LINK, STRIPE)
    update.seal_chunks(LINK)
    monkeypatch.setattr(files, "sync_data", fail_sync)
    with pytest.raises(OSError, match="Input/output"):
        store.write_update(update, STRIPE, written)
    assert not store.list_stripe_files() and not written.path.exists()


def test_writer_detects_a_slow_disk_and_writes_chunks_early(store, update, monkeypatch):
    monkeypatch.setattr("epochfence.rank.stripe_writer.MIN_EARLY_WRITE_BYTES", 0)
    shard = create_saved_shard({"a": np.zeros(1)})
    with ThreadPoolExecutor(1) as pool:
        threads = SimpleNamespace(run_in_pool=pool.submit)
        with closing(StripeWriter(0, shard, store, threads, print)) as writer:
            update.seal_chunks(UpdateLink(1, "other", "", 1))
            writer.write_update(update, STRIPE)
            writer.record_computation(1e6)
            assert not writer.is_disk_slow
            writer.record_computation(0)
            assert writer.is_disk_slow
            discarded = writer.start_early_write(update, LINK, STRIPE)
            writer.discard_early_write(discarded)
            assert not discarded.result()[0].path.exists()
            early = writer.start_early_write(update, LINK, STRIPE)
            update.seal_chunks(LINK)
            assert writer.write_update(update, STRIPE, early) >= early.result()[1]
    check_stripe(store, update)
