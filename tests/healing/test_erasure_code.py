"""Heals that need the parities of stored updates, over real connections."""

import shutil
import threading
from contextlib import closing

import pytest
from healing.healing_cluster import JOB_ID, TOKEN, Job

from epochfence.healing import download, exchange
from epochfence.healing.download import Transfer
from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.messages import TransferTag
from epochfence.protocol.erasure_code import MIN_CODED_BYTES
from epochfence.protocol.records import Stripe
from epochfence.state.manifest import UpdateLink
from epochfence.state.update import Update

LINK = UpdateLink(1, "base", "", 1)


@pytest.fixture
def job(create_job):
    job = create_job(8, row_count=1)
    job.gradient_size = MIN_CODED_BYTES // 4 + 1001
    return job


def store_update(job: Job, groups=range(8), holder_count: int = 8, first_index: int = 0) -> Update:
    """Write consecutive stripes of `holder_count` to the disks of `groups`, and to no memory."""
    update = job.create_update(1)
    update.seal_chunks(LINK)
    for index, group in enumerate(groups, first_index):
        job.holders[group].store.write_update(update, Stripe(index, holder_count, holder_count - 2))
    return update


def check_fetch(job: Job, update: Update, remote_groups, local_groups=()) -> Fetcher:
    addresses = tuple(job.holders[group].address for group in remote_groups)
    scope = FetchScope(threading.Event(), is_missing_fatal=True)
    with closing(Fetcher(TOKEN, [job.holders[group].store for group in local_groups])) as fetcher:
        fetcher.transfer = Transfer(TransferTag(JOB_ID, 1, ""), addresses)
        fetched, _ = fetcher.fetch_update(update.manifest.checksum, 1, scope)
    assert bytes(fetched.data) == bytes(update.data)
    return fetcher


def damage_file(job: Job, update: Update, group: int, damage: str) -> None:
    """`chunks` and `parities` flip a bit in each of them."""
    (entry,) = job.holders[group].store.find_stripe_files(update.manifest.checksum)
    content = bytearray(entry.path.read_bytes())
    for index, offset in entry.get_symbol_offsets(update.manifest).items():
        if damage == ("chunks" if index < update.manifest.chunk_count else "parities"):
            content[offset] ^= 1
    entry.path.write_bytes(content[: len(content) // 8] if damage == "truncation" else content)


def test_each_of_eight_holders_writes_less_than_a_fifth(job):
    update = store_update(job)
    for holder in job.holders:
        (entry,) = holder.store.list_stripe_files()
        assert entry.path.stat().st_size < 0.18 * update.byte_count


def test_small_update_is_stored_as_copies(job):
    job.gradient_size = MIN_CODED_BYTES // 8
    check_fetch(job, store_update(job), [0, 3, 6])


def test_early_write_stores_the_same_bytes(job):
    update, store = store_update(job, groups=[0]), job.holders[1].store
    store.write_update(update, Stripe(0, 8, 6), store.write_chunks(update, LINK, Stripe(0, 8, 6)))
    (first,), (second,) = (holder.store.list_stripe_files() for holder in job.holders[:2])
    assert first.path.read_bytes() == second.path.read_bytes()


@pytest.mark.parametrize("lost_groups", [(), (7,), (0, 1), (2, 6)])
@pytest.mark.parametrize("local_count", [0, 1, 8])
def test_update_outlasts_two_lost_disks(job, lost_groups, local_count):
    update = store_update(job)
    for group in lost_groups:
        job.holders[group].close()
    kept_groups = [group for group in range(8) if group not in lost_groups]
    remote_groups = [*kept_groups[local_count:], *lost_groups]
    check_fetch(job, update, remote_groups, kept_groups[:local_count])


@pytest.mark.parametrize("damage", ["chunks", "parities", "truncation"])
@pytest.mark.parametrize("is_local", [False, True])
def test_update_outlasts_a_lost_disk_and_a_damaged_one(job, damage, is_local):
    update = store_update(job)
    damage_file(job, update, 2, damage)  # It has the first parity of rows that group 3 begins.
    shutil.rmtree(job.holders[4].store.directory / "updates")
    check_fetch(job, update, *(((), range(8)) if is_local else (range(8), ())))


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("has_corrupt_parities", [False, True])
def test_third_loss_is_reported_as_missing_data(job, is_local, has_corrupt_parities):
    update, groups = store_update(job), range(2 if has_corrupt_parities else 3, 8)
    damage_file(job, update, 2, "parities")
    with pytest.raises(MissingDataError, match="no source has chunks"):
        check_fetch(job, update, *(((), groups) if is_local else (groups, ())))


def test_source_that_freezes_after_its_offer_is_replaced_by_parities(job, monkeypatch):
    monkeypatch.setattr(exchange, "SILENCE_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(download, "SLOW_SOURCE_SECONDS", 3600)
    update, frozen, released = store_update(job), threading.Event(), threading.Event()

    def freeze_source(*_):
        frozen.set()
        released.wait(60)
        frozen.clear()
        raise ConnectionResetError

    monkeypatch.setattr(job.holders[5].server, "_send_chunks", freeze_source)
    check_fetch(job, update, range(8))
    assert frozen.is_set()
    released.set()


def test_partial_writes_of_two_epochs_complete_each_other(job):
    """Six of eight holders would suffice, or five of seven."""
    update = store_update(job, groups=range(5))
    with pytest.raises(MissingDataError):
        check_fetch(job, update, range(8))
    store_update(job, groups=[5, 6, 7], holder_count=7, first_index=4)
    check_fetch(job, update, range(8))
