"""Stores on a disk of a fixed capacity, which their update logs fill."""

import errno
import os
import shutil
from contextlib import ExitStack, closing

import numpy as np
import pytest
from state.test_store import create_saved_shard, create_update, read_valid_chunks

from epochfence.protocol.records import Stripe
from epochfence.storage import DiskStore, files
from epochfence.storage import store as store_module

SHARD_BYTES, UPDATE_BYTES = 2_000_000, 200_000
WHOLE_SHARD = Stripe(0, 1)


class SmallDisk:
    def __init__(self, directory, stack):
        self.directory, self._stack = directory, stack
        self.capacity_bytes = 0
        self.before_write = lambda offset: None

    def check_space(self, descriptor, end_offset):
        used_bytes = sum(path.stat().st_size for path in self.directory.rglob("*.*"))
        added_bytes = end_offset - os.fstat(descriptor).st_size
        if added_bytes > 0 and used_bytes + added_bytes > self.capacity_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def open_store(self, name):
        return self._stack.enter_context(closing(DiskStore(self.directory / name)))

    def create_store(self, name):
        store = self.open_store(name)
        write_checkpoint(store, 0)
        store.reserve_space(SHARD_BYTES, UPDATE_BYTES)
        store.retain_objects([0], 0).result()
        return store


@pytest.fixture
def disk(tmp_path, monkeypatch):
    def write_within_capacity(descriptor, offset, views, write_at=files.write_at):
        disk.before_write(offset)
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith((".stripe", ".reserve")):
            disk.check_space(descriptor, offset + sum(map(len, views)))
        write_at(descriptor, offset, views)

    def allocate_within_capacity(descriptor, offset, byte_count, allocate=os.posix_fallocate):
        disk.check_space(descriptor, offset + byte_count)
        allocate(descriptor, offset, byte_count)

    monkeypatch.setattr(files, "write_at", write_within_capacity)
    monkeypatch.setattr(os, "posix_fallocate", allocate_within_capacity)
    monkeypatch.setattr(store_module, "CHECKPOINT_START_SECONDS", 0)
    with ExitStack() as stack:
        disk = SmallDisk(tmp_path / "disk", stack)
        yield disk


def write_checkpoint(store, step):
    shard = create_saved_shard({"weights": np.full(SHARD_BYTES, step, np.uint8)})
    pin = shard.pin_stripe(shard.position[1], WHOLE_SHARD)
    store.write_checkpoint(pin, step)
    assert len(read_valid_chunks(store, shard.position[1])) == pin.manifest.chunk_count


def fill_disk(store, first_step=1):
    """Return the last step that fits."""
    with pytest.raises(OSError, match="No space") as failure:
        for step in range(first_step, 200):
            store.write_update(create_update(step), WHOLE_SHARD)
    assert type(failure.value) is OSError, "the reserve is still unused"
    return step - 1


def test_sibling_cannot_take_the_space_of_a_checkpoint(disk):
    def write_on_sibling(_):
        disk.before_write = lambda offset: None
        assert fill_disk(sibling) == 0

    disk.capacity_bytes = 8 * SHARD_BYTES
    store, sibling = disk.create_store("rank-0"), disk.create_store("rank-1")
    step = fill_disk(store)
    disk.before_write = write_on_sibling
    write_checkpoint(store, step)
    assert disk.before_write is not write_on_sibling
    write_checkpoint(sibling, step)


def test_rank_without_an_error_of_its_own_uses_its_reserve_on_request(disk):
    disk.capacity_bytes = 8 * SHARD_BYTES
    store, sibling = disk.create_store("rank-0"), disk.create_store("rank-1")
    sibling.record_full_disk(step := fill_disk(store), releases_reserve=False)
    write_checkpoint(sibling, step)


def test_crash_during_the_checkpoint_keeps_the_reserve(disk, tmp_path):
    def copy_disk(offset):
        if offset > SHARD_BYTES / 2:
            disk.before_write = lambda offset: None
            shutil.copytree(store.directory, tmp_path / "crashed")

    disk.capacity_bytes = 4 * SHARD_BYTES
    store = disk.create_store("rank-0")
    step = fill_disk(store)
    disk.before_write = copy_disk
    write_checkpoint(store, step)
    store.close()
    shutil.rmtree(store.directory)
    (tmp_path / "crashed").rename(store.directory)
    store = disk.open_store("rank-0")
    write_checkpoint(store, fill_disk(store, step + 1))


def test_checkpoint_that_a_crashed_process_has_finished_needs_no_space(disk):
    disk.capacity_bytes = 4 * SHARD_BYTES
    store = disk.create_store("rank-0")
    write_checkpoint(store, step := fill_disk(store))
    store.close()
    store = disk.open_store("rank-0")
    with pytest.raises(OSError, match="No space"):
        write_checkpoint(store, step)
    write_checkpoint(store, step)
    store.record_full_disk(step, releases_reserve=True)
    store.write_update(create_update(step + 1), WHOLE_SHARD)


def test_updates_are_refused_until_the_reserve_fits_again(disk):
    disk.capacity_bytes = 3 * SHARD_BYTES
    store = disk.create_store("rank-0")
    write_checkpoint(store, step := fill_disk(store))
    store.retain_objects([0, step], step).result()
    with pytest.raises(OSError, match="No space left on device for the reserve") as failure:
        store.write_update(create_update(step + 1), WHOLE_SHARD)
    assert type(failure.value) is store_module.ReserveExhaustedError
    store.retain_objects([step], step).result()
    write_checkpoint(store, later_step := fill_disk(store, step + 1))
    assert later_step > step


def test_release_admits_the_updates_that_precede_the_next_truncation(disk):
    disk.capacity_bytes = 3 * SHARD_BYTES
    store = disk.create_store("rank-0")
    write_checkpoint(store, step := fill_disk(store))
    store.retain_objects([0, step], step).result()
    store.record_full_disk(step, releases_reserve=True)
    store.write_update(update := create_update(step + 1), WHOLE_SHARD)
    assert store.find_stripe_files(update.manifest.checksum)


def test_rollback_before_the_truncation_restores_the_reserve(disk):
    disk.capacity_bytes = 4 * SHARD_BYTES
    store = disk.create_store("rank-0")
    write_checkpoint(store, step := fill_disk(store))
    store.record_full_disk(step, releases_reserve=True)
    store.retain_objects([0, step], 0).result()
    store.delete_abandoned_files(saved_step=1)
    write_checkpoint(store, fill_disk(store, first_step=3))


@pytest.mark.xfail(
    strict=True,
    raises=store_module.ReserveExhaustedError,
    reason="the reserve needs four updates beside the two that follow the checkpoint",
)
def test_disk_for_two_checkpoints_and_five_updates_accepts_updates_after_a_truncation(disk):
    disk.capacity_bytes = 2 * SHARD_BYTES + int(5.9 * UPDATE_BYTES)
    store = disk.create_store("rank-0")
    write_checkpoint(store, step := fill_disk(store))
    store.record_full_disk(step, releases_reserve=True)
    for later_step in (step + 1, step + 2):
        store.write_update(create_update(later_step), WHOLE_SHARD)
    store.retain_objects([step], step).result()
    store.write_update(create_update(step + 3), WHOLE_SHARD)
