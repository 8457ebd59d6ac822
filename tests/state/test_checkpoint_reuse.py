"""A checkpoint overwrites only the changed chunks of an obsolete checkpoint's file."""

import errno
import shutil
from contextlib import closing

import numpy as np
import pytest
from state.test_store import flip_bit, read_valid_chunks

from epochfence.protocol.records import Stripe
from epochfence.state.manifest import MIN_CHUNK_BYTES, get_stripe_chunks
from epochfence.state.shard import Shard
from epochfence.storage import DiskStore, files

CHUNK_COUNT, CHANGED_COUNT = 33, 2
WHOLE_SHARD = Stripe(0, 1)


class Holder:
    def __init__(self, store):
        self.store, self.step, self.chunk_write_count = store, 0, 0
        frozen_bytes = (CHUNK_COUNT - CHANGED_COUNT) * MIN_CHUNK_BYTES - 100
        self.state = {
            "adapter": np.zeros(CHANGED_COUNT * MIN_CHUNK_BYTES, np.uint8),
            "frozen": np.random.default_rng(0).integers(256, size=frozen_bytes, dtype=np.uint8),
        }
        self.shard = Shard(self.state)
        self.after_write = lambda: None

    def write_checkpoint(self, stripe=WHOLE_SHARD):
        """Store and verify the next step, and return its file."""
        self.step, self.chunk_write_count = self.step + 1, 0
        self.state["adapter"] += 1
        self.shard.save_step(manifest := self.shard.compute_manifest(), self.step)
        self.store.write_checkpoint(self.shard.pin_stripe(manifest.checksum, stripe), self.step)
        self.store.retain_objects([self.step], self.step).result()
        expected = set(get_stripe_chunks(CHUNK_COUNT, stripe))
        assert read_valid_chunks(self.store, manifest.checksum) == expected
        return self.store.find_stripe_files(manifest.checksum)[0]

    def count_files(self):
        return len(list(self.store.directory.rglob("*.stripe")))


@pytest.fixture
def holder(tmp_path, monkeypatch):
    """It has written two checkpoints, of which `obsolete` is the first."""

    def write_and_count(descriptor, offset, views, write_at=files.write_at):
        write_at(descriptor, offset, views)
        holder.chunk_write_count += offset > 0
        holder.after_write()

    with closing(DiskStore(tmp_path / "data")) as store:
        holder = Holder(store)
        monkeypatch.setattr(files, "write_at", write_and_count)
        holder.obsolete = holder.write_checkpoint()
        holder.write_checkpoint()
        yield holder


def test_unchanged_chunks_are_not_written(holder):
    for _ in range(3):
        holder.write_checkpoint()
        assert (holder.chunk_write_count, holder.count_files()) == (CHANGED_COUNT, 2)
    holder.state["frozen"] += 1
    holder.write_checkpoint()
    assert (holder.chunk_write_count, holder.count_files()) == (CHUNK_COUNT, 1)


def test_corrupt_and_truncated_chunks_are_rewritten(holder):
    path = holder.obsolete.path
    flip_bit(path, 10 * MIN_CHUNK_BYTES)
    path.write_bytes(path.read_bytes()[:-1])
    holder.write_checkpoint()
    assert holder.chunk_write_count == CHANGED_COUNT + 2


def test_file_of_another_stripe_is_resized(holder):
    for stripe in (Stripe(2, 8), Stripe(0, 5), Stripe(40, 200), WHOLE_SHARD, WHOLE_SHARD):
        entry = holder.write_checkpoint(stripe)
        assert entry.path.stat().st_size == entry.end_offset


def test_hard_link_keeps_its_content(holder, tmp_path):
    (backup := tmp_path / "backup").hardlink_to(holder.obsolete.path)
    content = backup.read_bytes()
    holder.write_checkpoint()
    assert backup.read_bytes() == content


def test_deleted_free_file_is_no_loss(holder):
    holder.obsolete.path.unlink()
    holder.write_checkpoint()
    assert holder.store.loss_count == 0


def test_failed_overwrite_keeps_the_retained_checkpoint(holder):
    def fail_write():
        raise OSError(errno.EIO, "injected")

    holder.after_write, checksum = fail_write, holder.shard.position[1]
    with pytest.raises(OSError, match="injected"):
        holder.write_checkpoint()
    assert len(read_valid_chunks(holder.store, checksum)) == CHUNK_COUNT
    assert holder.count_files() == 1


def test_crash_after_any_write_leaves_only_complete_checkpoints(holder, tmp_path):
    steps = []

    def check_crash_image():
        image = shutil.copytree(holder.store.directory, tmp_path / f"image-{len(steps)}")
        with closing(DiskStore(image, is_read_only=True)) as store:
            entries = store.list_stripe_files()
            assert all(len(read_valid_chunks(store, e.checksum)) == CHUNK_COUNT for e in entries)
            steps.append({entry.step for entry in entries})

    holder.after_write = check_crash_image
    holder.write_checkpoint()
    assert steps == [{2}] * (1 + CHANGED_COUNT) + [{2, 3}]


def test_file_of_a_slow_writer_is_not_reused(holder):
    later_files = []

    def write_later_checkpoints():
        if holder.chunk_write_count == 1:
            holder.after_write = lambda: None
            later_files.extend(holder.write_checkpoint() for _ in range(2))

    holder.store._delete_free_files()  # Only a new file has its header during the write.
    holder.state["adapter"] += 1
    holder.step, holder.chunk_write_count = 3, 0
    holder.shard.save_step(manifest := holder.shard.compute_manifest(), 3)
    holder.after_write = write_later_checkpoints
    holder.store.write_checkpoint(holder.shard.pin_stripe(manifest.checksum, WHOLE_SHARD), 3)
    assert read_valid_chunks(holder.store, later_files[-1].checksum) == set(range(CHUNK_COUNT))
    holder.write_checkpoint()
    assert holder.store.find_stripe_files(manifest.checksum) == []
