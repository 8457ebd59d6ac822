"""The path of a data directory is durable, and a backup made of hard links stays unchanged."""

import os
import shutil
from contextlib import closing

import pytest

from epochfence.protocol.records import Term, TermRecord
from epochfence.quorum.log import ServiceLog
from epochfence.storage import DiskStore


@pytest.mark.parametrize("open_directory", [DiskStore, ServiceLog])
def test_existing_parents_are_synced(tmp_path, monkeypatch, open_directory):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    parent = tmp_path / "runs" / "first"
    parent.mkdir(parents=True)
    open_directory(parent / "data").close()
    assert synced_inodes >= {path.stat().st_ino for path in (parent, parent.parent, tmp_path)}


def write_member_record(directory, counter):
    with closing(DiskStore(directory)) as store:
        record_file = store.open_record("progress", int)
        previous = record_file.load()
        record_file.write(counter)
        return previous


def write_service_record(directory, counter):
    with closing(ServiceLog(directory)) as log:
        log.append_records([TermRecord(Term(counter))])
        return next((record.term.counter for record in log.initial_records), None)


@pytest.mark.parametrize("write_record", [write_member_record, write_service_record])
def test_resume_does_not_change_a_backup_of_hard_links(tmp_path, write_record):
    write_record(tmp_path / "data", 1)
    shutil.copytree(tmp_path / "data", tmp_path / "backup", copy_function=os.link)
    assert write_record(tmp_path / "data", 2) == 1
    assert write_record(tmp_path / "backup", 3) == 1
    assert write_record(tmp_path / "data", 4) == 2
