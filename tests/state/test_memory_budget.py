"""Checkpoints and aborted attempts keep no memory beyond their budgets."""

import errno
import fcntl
import math
import os
import weakref
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from itertools import pairwise

import numpy as np
import pytest
from state.test_store import create_saved_shard, read_valid_chunks

from epochfence.protocol.records import Stripe
from epochfence.rank.stripe_writer import StripeWriter
from epochfence.state.gradients import GradientBuffer
from epochfence.storage import DiskStore, files

MIB = 1 << 20


@pytest.fixture
def pin():
    shard = create_saved_shard({"a": np.arange(8 * MIB, dtype=np.int64)})
    shard.reserve_pin_memory(3, update_bytes=10 * MIB)
    return shard.pin_stripe(shard.position[1], Stripe(0, 3))


def test_surplus_is_released_before_the_first_sync(pin, tmp_path, monkeypatch):
    sync_range, ranges, pinned_bytes = files.sync_range, [], []

    def record_sync(descriptor, start, stop):
        ranges.append((start, stop))
        pinned_bytes.append(sum(map(len, pin.chunks.values())))
        sync_range(descriptor, start, stop)

    monkeypatch.setattr(files, "sync_range", record_sync)
    with closing(DiskStore(tmp_path)) as store:
        store.write_checkpoint(pin, 0)
    assert pinned_bytes[0] <= 16 * MIB
    assert len(ranges) == 63 and {stop - start for start, stop in ranges} == {MIB}
    assert all(first[1] == second[0] for first, second in pairwise(ranges))
    with closing(DiskStore(tmp_path)) as store:
        assert len(read_valid_chunks(store, pin.manifest.checksum)) == pin.manifest.chunk_count


def test_failed_range_sync_removes_the_checkpoint(pin, tmp_path, monkeypatch):
    monkeypatch.setattr(files._libc, "msync", lambda *_: -1)
    with closing(DiskStore(tmp_path)) as store:
        with pytest.raises(OSError, match="msync"):
            store.write_checkpoint(pin, 0)
        assert not store.find_stripe_files(pin.manifest.checksum)


def test_file_system_without_mappings_gets_whole_syncs(pin, tmp_path, monkeypatch):
    def refuse_mapping(*arguments, **options):
        raise OSError(errno.ENODEV, "no mappings")

    with closing(DiskStore(tmp_path)) as store:
        monkeypatch.setattr(files.mmap, "mmap", refuse_mapping)
        store.write_checkpoint(pin, 0)
        assert len(read_valid_chunks(store, pin.manifest.checksum)) == pin.manifest.chunk_count


@pytest.mark.parametrize("is_disk_stalled", [False, True])
def test_save_waits_for_a_writer_but_not_for_a_stalled_disk(tmp_path, monkeypatch, is_disk_stalled):
    monkeypatch.setattr("epochfence.rank.stripe_writer.MAX_PAUSE_SECONDS", 60)
    state = {"a": np.arange(8 * MIB, dtype=np.int64)}
    shard = create_saved_shard(state)
    pin = shard.pin_stripe(shard.position[1], Stripe(0, 3))
    state["a"] += 1
    with (
        closing(DiskStore(tmp_path)) as store,
        closing(StripeWriter(0, shard, store, None, print)) as writer,
        ThreadPoolExecutor(1) as pool,
    ):
        writer.record_computation(0.02 if is_disk_stalled else 120)
        save = pool.submit(writer.save_step, shard.compute_manifest(), 1)
        wait([save], 60 if is_disk_stalled else 0.3)
        assert save.done() == is_disk_stalled
        store.write_checkpoint(pin, 0)
        save.result()
        assert len(read_valid_chunks(store, pin.manifest.checksum)) == pin.manifest.chunk_count
    detached_bytes = len(pin.detached_indexes) * pin.manifest.chunk_bytes
    assert detached_bytes == 64 * MIB if is_disk_stalled else detached_bytes <= 8 * MIB


def test_buffer_of_an_aborted_attempt_is_unmapped_at_its_release():
    gradients = GradientBuffer({"a": np.zeros(MIB, np.float32)})
    updates = [gradients.create_update(), gradients.create_update(is_retry=True)]
    mapping = weakref.ref(updates[0].segments[0].base.base.obj)
    del updates[0]
    assert mapping() is None


@pytest.mark.parametrize("refuses_direct_writes", [False, True])
def test_checkpoint_before_a_distant_save_is_direct_and_sparse(
    tmp_path, monkeypatch, refuses_direct_writes
):
    state = {"a": np.zeros(70 * MIB + 5, np.uint8)}
    state["a"][3 * MIB : 9 * MIB] = state["a"][-1] = 1
    shard = create_saved_shard(state)
    pin = shard.pin_stripe(shard.position[1], Stripe(0, 3))
    pin.save_time, write_at, written_bytes = math.inf, files.write_at, Counter()

    def record_write(descriptor, offset, views):
        is_direct = bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT)
        if is_direct and refuses_direct_writes:
            raise OSError(errno.EINVAL, "unaligned")
        write_at(descriptor, offset, views)
        written_bytes[is_direct] += len(views[0])

    with closing(DiskStore(tmp_path)) as store:
        monkeypatch.setattr(files, "write_at", record_write)
        store.write_checkpoint(pin, 0)
    assert written_bytes.total() // MIB == 6
    assert written_bytes[True] == (0 if refuses_direct_writes else 6 * MIB)
    with closing(DiskStore(tmp_path)) as store:
        assert len(read_valid_chunks(store, pin.manifest.checksum)) == pin.manifest.chunk_count
