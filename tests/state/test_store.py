import errno
import os
import signal
import threading
import time
from contextlib import closing

import numpy as np
import pytest

from epochfence.errors import StorageError
from epochfence.protocol.records import Stripe
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink
from epochfence.state.shard import Shard
from epochfence.storage import DiskStore, RecordFile, files
from epochfence.storage.record_file import MIN_REGION_BYTES


def create_update(step, value=1.0, size=50_000):
    update = GradientBuffer({"a": np.zeros(size, np.float32)}).create_update()
    update.segments[0][:] = np.arange(size) * value
    update.seal_chunks(UpdateLink(step, "base", "", 1))
    return update


def read_valid_chunks(store, checksum):
    manifest, indexes = store.read_manifest(checksum), set()
    for entry in store.find_stripe_files(checksum):
        data = memoryview(entry.path.read_bytes())
        for index, offset in entry.get_chunk_offsets(manifest).items():
            if manifest.verify_chunk(index, data[offset:][: manifest.get_chunk_bytes(index)]):
                indexes.add(index)
    return indexes


def create_saved_shard(state):
    shard = Shard(state)
    shard.save_step(shard.compute_manifest(), 0)
    return shard


def count_file_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*.stripe"))


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


@pytest.fixture
def store(tmp_path):
    with closing(DiskStore(tmp_path)) as opened:
        yield opened


def test_all_stripes_and_attempts_are_readable_after_reopening(store):
    first, second = create_update(1), create_update(1, 2.0)
    store.bind_job("job")
    store.write_update(first, Stripe(2, 6))
    store.write_update(first, Stripe(5, 6))
    store.write_update(second, Stripe(0, 1))
    store.close()
    with closing(DiskStore(store.directory)) as reopened:
        for update in (first, second):
            assert read_valid_chunks(reopened, update.manifest.checksum) == set(range(13))
        reopened.bind_job("job")
        with pytest.raises(StorageError, match="belongs to job job"):
            reopened.bind_job("other")


def test_an_update_takes_one_sync(store, monkeypatch):
    store.write_update(create_update(1), Stripe(0, 1))
    calls = []
    monkeypatch.setattr(files, "sync_data", calls.append)
    monkeypatch.setattr(files, "sync_directory", calls.append)
    store.write_update(create_update(2), Stripe(0, 1))
    assert len(calls) == 1


@pytest.mark.parametrize("is_direct_supported", [True, False])
def test_large_update_with_a_partial_block_is_readable(store, monkeypatch, is_direct_supported):
    open_file = os.open

    def refuse_direct(path, flags, mode=0o777):
        if flags & getattr(os, "O_DIRECT", 0):
            raise OSError(errno.EINVAL, "Invalid argument")
        return open_file(path, flags, mode)

    if not is_direct_supported:
        monkeypatch.setattr(os, "open", refuse_direct)
    update = create_update(1, size=1_000_003)
    stripes = [Stripe(0, 5), Stripe(3, 5)]
    for stripe in stripes:
        store.write_update(update, stripe)
    store.close()
    with closing(DiskStore(store.directory)) as reopened:
        indexes = read_valid_chunks(reopened, update.manifest.checksum)
    assert indexes == set(range(update.manifest.chunk_count))


def test_retain_bounds_disk_use_and_keeps_newer_data(store):
    state = {"a": np.zeros(1000)}
    shard, checksums = Shard(state), {}
    for step in range(1, 101):
        update = create_update(step)
        store.write_update(update, Stripe(0, 1))
        if step % 10 == 0:
            state["a"] += 1
            shard.save_step(shard.compute_manifest(), step)
            checksums[step] = shard.position[1]
            store.write_checkpoint(shard.pin_stripe(shard.position[1], Stripe(0, 1)), step)
            store.retain_objects((10, step - 10), step - 10).result()
    assert [step for step in checksums if store.read_manifest(checksums[step])] == [10, 90, 100]
    assert store.read_manifest(create_update(90).manifest.checksum) is None
    assert len(read_valid_chunks(store, create_update(91).manifest.checksum)) == 13
    assert count_file_bytes(store.directory) < 22 * update.byte_count


def test_recent_manifests_need_no_disk_read_and_end_with_their_files(store, monkeypatch):
    updates = [create_update(step, size=300_000) for step in (1, 2, 3)]
    cache_bytes = 2 * len(updates[0].manifest.encoding)
    monkeypatch.setattr("epochfence.storage.store.MANIFEST_CACHE_BYTES", cache_bytes)
    for update in updates:
        store.write_update(update, Stripe(0, 1))
        flip_bit(store.find_stripe_files(update.manifest.checksum)[0].path, 0)
    manifests = [update.manifest for update in updates]
    assert [store.read_manifest(each.checksum) for each in manifests] == [None, *manifests[1:]]
    store.retain_objects([], 2).result()
    assert store.read_manifest(manifests[1].checksum) is None


def test_incremental_deletion_spares_the_content_of_a_hard_link(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "TRUNCATE_STEP_BYTES", 10)
    path, backup = tmp_path / "checkpoint", tmp_path / "backup"
    path.write_bytes(bytes(100))
    backup.hardlink_to(path)
    files.delete_incrementally(path)
    assert not path.exists() and backup.read_bytes() == bytes(100)
    for _ in range(2):
        files.delete_incrementally(backup)
    assert not backup.exists()


def test_damage_loses_only_the_affected_chunks(store):
    updates = [create_update(step) for step in (1, 2)]
    for update in updates:
        store.write_update(update, Stripe(0, 1))
    torn, headless = (store.find_stripe_files(each.manifest.checksum)[0] for each in updates)
    store.close()
    flip_bit(torn.path, torn.data_offset)
    os.truncate(torn.path, torn.end_offset - 1)
    flip_bit(headless.path, 8)
    with closing(DiskStore(store.directory)) as reopened:
        assert read_valid_chunks(reopened, torn.checksum) == set(range(1, 12))
        assert reopened.read_manifest(headless.checksum) is None


def test_unknown_version_is_refused(store, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(files, "FORMAT_VERSIONS", dict.fromkeys(files.FORMAT_VERSIONS, 3))
        store.write_update(create_update(1), Stripe(0, 1))
    store.close()
    with pytest.raises(StorageError, match="format version 3"):
        DiskStore(store.directory)


def test_full_disk_leaves_no_garbage(store, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(files, "sync_data", fail_sync)
    shard = create_saved_shard({"a": np.zeros(1000)})
    with pytest.raises(OSError, match="No space"):
        store.write_update(create_update(1), Stripe(0, 1))
    with pytest.raises(OSError, match="No space"):
        store.write_checkpoint(shard.pin_stripe(shard.position[1], Stripe(0, 1)), 0)
    assert count_file_bytes(store.directory) == 0
    assert store.find_stripe_files(shard.position[1]) == []


def test_corrupt_saved_copy_is_not_checkpointed(store):
    shard = create_saved_shard({"a": np.zeros(10_000)})
    pin = shard.pin_stripe(shard.position[1], Stripe(0, 1))
    pin.chunks[2][0] ^= 1
    with pytest.raises(OSError, match="chunk 2"):
        store.write_checkpoint(pin, 0)
    assert store.read_manifest(shard.position[1]) is None


def test_checkpoint_is_intact_when_a_save_interrupts_a_write(store, monkeypatch):
    state = {"a": np.arange(10_000.0)}
    shard = create_saved_shard(state)
    pin, write_at = shard.pin_stripe(shard.position[1], Stripe(0, 1)), files.write_at

    def save_then_write(descriptor, offset, views):
        if offset:
            state["a"] += 1
            shard.save_step(shard.compute_manifest(), 1)
        write_at(descriptor, offset, views)

    monkeypatch.setattr(files, "write_at", save_then_write)
    store.write_checkpoint(pin, 0)
    assert len(read_valid_chunks(store, pin.manifest.checksum)) == pin.manifest.chunk_count
    assert not pin.chunks


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_lock_is_exclusive_and_not_kept_by_a_forked_child(store, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(StorageError, match=str(store.directory)):
        patch.setattr("epochfence.system.directory_lock.LOCK_TIMEOUT_SECONDS", 0.05)
        DiskStore(store.directory, is_read_only=True)
    if (child := os.fork()) == 0:
        time.sleep(30)
        os._exit(0)
    try:
        store.close()
        DiskStore(store.directory).close()
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def test_record_file_grows_and_survives_any_flipped_bit(tmp_path):
    path = tmp_path / "record"
    assert RecordFile(path, str).load() is None
    for record in ("a", "b", "c" * 1_000_000, "d", "newest"):
        RecordFile(path, str).write(record)
        assert RecordFile(path, str).load() == record
    region_bytes = path.stat().st_size // 4
    for offset in (region * region_bytes + each for region in range(4) for each in (0, 9, 20, 46)):
        flip_bit(path, offset)
        assert RecordFile(path, str).load() == "newest"
        flip_bit(path, offset)


def test_torn_record_leaves_the_previous_one(tmp_path):
    path = tmp_path / "record"
    record_file = RecordFile(path, str)
    record_file.write("previous")
    record_file.write("torn")
    for region in (0, 1):
        flip_bit(path, region * MIN_REGION_BYTES + 46)
    assert RecordFile(path, str).load() == "previous"
    RecordFile(path, str).write("next")
    assert RecordFile(path, str).load() == "next"
    assert path.stat().st_size == 4 * MIN_REGION_BYTES


def test_queued_retention_deletes_no_checkpoint_that_is_written_after_it(store, monkeypatch):
    may_delete = threading.Event()
    monkeypatch.setattr(files, "delete_incrementally", lambda *_: may_delete.wait(30))
    store.write_update(create_update(151), Stripe(0, 1))
    store.delete_abandoned_files(50)
    retention = store.retain_objects((50, 151), 50)
    shard = create_saved_shard({"a": np.zeros(1000)})
    store.write_checkpoint(shard.pin_stripe(shard.position[1], Stripe(0, 1)), 62)
    may_delete.set()
    retention.result()
    assert [entry.step for entry in store.list_stripe_files()] == [62]


def test_reserve_that_a_backup_links_is_replaced(store, tmp_path_factory):
    path, backup = store.directory / "updates.reserve", tmp_path_factory.mktemp("backup") / "link"
    path.touch()
    backup.hardlink_to(path)
    store.reserve_space(1000, 1000)
    store.retain_objects((), -1).result()
    assert path.stat().st_size > 0 == backup.stat().st_size
