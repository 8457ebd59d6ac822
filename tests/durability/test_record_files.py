"""A leader distinguishes the records of its previous process from old and incomplete ones."""

import asyncio
import os
import shutil
from contextlib import closing
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from epochfence.group.record_digests import RecordDigests
from epochfence.group.record_files import RecordFiles
from epochfence.protocol.records import HardState, ProgressRecord, Term
from epochfence.storage import DiskStore
from epochfence.system.memory_file import (
    RECORD_DIGESTS_FILE_NAME,
    create_memory_file,
    get_descriptor_path,
)

ADMITTED = HardState(Term(1, 1), has_participated=True, first_epoch=1, member_epoch=1)
LATER_TERM = replace(ADMITTED, term=Term(2, 1))
PROGRESS = ProgressRecord(first_compute_seconds=1.5)


@pytest.fixture
def run_leader(tmp_path):
    """Return a function that opens the files, writes `records`, and returns what it had loaded."""
    descriptor = create_memory_file(RECORD_DIGESTS_FILE_NAME)

    async def write_records(files, records):
        for record in records:
            written = asyncio.get_running_loop().create_future()
            files.write_record(record, written.set_result)
            assert await written is None

    def run_leader(*records):
        with (
            closing(DiskStore(tmp_path / "disk")) as store,
            closing(RecordFiles(store, get_descriptor_path(descriptor))) as files,
        ):
            loaded = (files.is_current, files.load_records()[0])
            asyncio.run(write_records(files, records))
        return loaded

    yield run_leader
    os.close(descriptor)


def test_disk_is_current_only_after_an_admission(run_leader):
    assert not run_leader(HardState(Term(1, 1)), PROGRESS)[0]
    assert not run_leader(ADMITTED)[0]
    assert run_leader(LATER_TERM, ProgressRecord()) == (True, ADMITTED)
    assert run_leader() == (True, LATER_TERM)


@pytest.mark.parametrize("lost_record", [LATER_TERM, PROGRESS])
def test_old_copy_is_not_current_until_the_next_admission(run_leader, tmp_path, lost_record):
    run_leader(ADMITTED)
    shutil.copytree(tmp_path / "disk", tmp_path / "backup")
    run_leader(lost_record)
    shutil.copytree(tmp_path / "backup", tmp_path / "disk", dirs_exist_ok=True)
    assert not run_leader(lost_record)[0]
    assert not run_leader(replace(LATER_TERM, member_epoch=2))[0]
    assert run_leader()[0]


def test_disk_is_current_after_a_crash_during_a_write(run_leader):
    run_leader(ADMITTED)
    with patch.object(RecordDigests, "complete_write"):
        run_leader(LATER_TERM)
    assert run_leader() == (True, LATER_TERM)


def test_disk_without_progress_counts_as_empty_until_the_next_admission(run_leader, tmp_path):
    run_leader(ADMITTED, PROGRESS)
    (tmp_path / "disk" / "progress").write_bytes(b"")
    assert run_leader(ProgressRecord()) == (False, HardState(ADMITTED.term))
    assert run_leader(ADMITTED) == (False, HardState(ADMITTED.term))
    assert run_leader() == (True, ADMITTED)
