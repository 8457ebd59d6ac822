"""The service's log across restarts, corruption and concurrent use."""

import os
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace

from epochfence.errors import StorageError
from epochfence.protocol.records import (
    CommitRecord,
    EpochRecord,
    JobRecord,
    LogRecord,
    Schedule,
    StepValue,
    Term,
    TermRecord,
    TransferRecord,
)
from epochfence.quorum import log as log_module
from epochfence.quorum.log import FORMAT_VERSION, LOG_FILE_NAME, ServiceLog


def create_commit(step: int) -> CommitRecord:
    value = StepValue(step, (f"{step:032x}",), ("update",))
    return CommitRecord(value, 1, 0, value.snapshot)


def create_epoch(number: int) -> EpochRecord:
    job = JobRecord("job", 3, 2, ("layout",))
    return EpochRecord(job, number, Term(1, 7), (0, 1), (0, 1), Schedule(), "test")


def create_transfer(epoch: int) -> TransferRecord:
    return TransferRecord(f"transfer-{epoch}", epoch, 2, create_commit(1).checkpoint, (0, 1))


RECORDS = [TermRecord(Term(1, 7)), create_epoch(1), create_commit(1)]


def write_records(directory: Path, records: list[LogRecord]) -> None:
    with closing(ServiceLog(directory)) as log:
        for record in records:
            log.append_records([record])


def read_records(directory: Path) -> list[LogRecord]:
    with closing(ServiceLog(directory)) as log:
        return log.initial_records


def execute_sql(directory: Path, statement: str) -> list[tuple]:
    with closing(sqlite3.connect(directory / LOG_FILE_NAME)) as database, database:
        return database.execute(statement).fetchall()


def test_restart_returns_the_newest_records_and_the_transfers_of_the_epoch(tmp_path):
    write_records(tmp_path, [*RECORDS, create_transfer(1)])
    current = [
        TermRecord(Term(2, 7)),
        create_epoch(2),
        create_transfer(2),
        create_commit(2),
        replace(create_transfer(2), state="aborted", reason="test"),
    ]
    write_records(tmp_path, current)
    assert read_records(tmp_path) == current


def test_pruning_bounds_the_commits_and_keeps_the_other_records(tmp_path, monkeypatch):
    monkeypatch.setattr(log_module, "RETAINED_RECORD_COUNT", 5)
    monkeypatch.setattr(log_module, "PRUNE_INTERVAL", 10)
    write_records(tmp_path, [*RECORDS, *map(create_commit, range(2, 100))])
    assert execute_sql(tmp_path, "SELECT count(*) FROM records")[0][0] < 20
    assert read_records(tmp_path) == [*RECORDS[:2], create_commit(99)]


@pytest.mark.parametrize("corruption", ["overwritten", "truncated", "wrong_crc", "null_payload"])
def test_corrupt_log_is_moved_aside_and_replaced(tmp_path, corruption, caplog):
    write_records(tmp_path, RECORDS)
    path = tmp_path / LOG_FILE_NAME
    if corruption == "overwritten":
        path.write_bytes(random.Random(0).randbytes(8192))
    elif corruption == "truncated":
        path.write_bytes(path.read_bytes()[:4096])
    else:
        assignment = "crc = crc + 1" if corruption == "wrong_crc" else "payload = NULL"
        execute_sql(tmp_path, f"UPDATE records SET {assignment}")
    assert read_records(tmp_path) == []
    assert f"{path} is corrupt" in caplog.text
    assert list(tmp_path.glob(f"{LOG_FILE_NAME}.corrupt-*"))
    write_records(tmp_path, RECORDS)
    assert read_records(tmp_path) == RECORDS


def test_flipped_bit_yields_all_records_or_a_replaced_log(tmp_path):
    write_records(tmp_path / "original", RECORDS)
    original = (tmp_path / "original" / LOG_FILE_NAME).read_bytes()
    generator = random.Random(0)
    offsets = [offset for offset, byte in enumerate(original) if byte or offset % 4096 < 110]
    flips = {(offset, generator.randrange(8)) for offset in offsets}
    flips |= {(offset, bit) for offset in (18, 19, 60, 61, 62, 63) for bit in range(8)}
    for offset, bit in sorted(flips):
        directory, contents = tmp_path / f"{offset}-{bit}", bytearray(original)
        contents[offset] ^= 1 << bit
        directory.mkdir()
        (directory / LOG_FILE_NAME).write_bytes(contents)
        with closing(ServiceLog(directory)) as log:
            is_replaced = any(directory.glob("*.corrupt-*"))
            assert log.initial_records == ([] if is_replaced else RECORDS), (offset, bit)
            log.append_records([create_commit(2)])


def test_read_error_that_sqlite_reports_as_corruption_keeps_the_log(tmp_path, monkeypatch):
    def raise_read_error(database):
        monkeypatch.undo()
        error = sqlite3.DatabaseError("database disk image is malformed")
        error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
        raise error

    write_records(tmp_path, RECORDS)
    monkeypatch.setattr(log_module, "_check_structure", raise_read_error)
    with pytest.raises(StorageError, match="a read failed"):
        ServiceLog(tmp_path)
    assert read_records(tmp_path) == RECORDS


def test_only_the_owner_can_read_the_log(tmp_path):
    with closing(ServiceLog(tmp_path / "service")) as log:
        log.append_records(RECORDS)
        assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*")} == {0}


def test_unknown_format_version_is_refused_and_left_unchanged(tmp_path):
    write_records(tmp_path, RECORDS)
    execute_sql(tmp_path, f"PRAGMA user_version = {2 * FORMAT_VERSION}")
    with pytest.raises(StorageError, match=f"format {2 * FORMAT_VERSION}, expected"):
        ServiceLog(tmp_path)
    execute_sql(tmp_path, f"PRAGMA user_version = {FORMAT_VERSION}")
    assert read_records(tmp_path) == RECORDS


def test_directory_is_locked_until_the_log_is_closed(tmp_path):
    with closing(ServiceLog(tmp_path)) as log:
        with pytest.raises(StorageError, match="another service uses data directory"):
            ServiceLog(tmp_path)
        log.append_records(RECORDS)
    assert read_records(tmp_path) == RECORDS


def test_regular_file_as_data_directory_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(StorageError, match="cannot open data directory"):
        ServiceLog(tmp_path / "file")


def read_log_id(directory):
    with closing(ServiceLog(directory)) as log:
        return next(r.log_id for r in log.initial_records if isinstance(r, TermRecord))


@pytest.mark.parametrize("copy_function", [shutil.copy2, os.link])
def test_copy_of_a_log_lacks_the_id_that_breaks_ties(tmp_path, copy_function):
    original, copy = tmp_path / "original", tmp_path / "copy"
    write_records(original, [TermRecord(Term(1, 7), log_id=7), *RECORDS[1:]])
    assert [read_log_id(original), read_log_id(original)] == [7, 7]
    shutil.copytree(original, copy, copy_function=copy_function)
    assert [read_log_id(copy), read_log_id(copy)] == [0, 0]
    with closing(ServiceLog(copy)) as log:
        assert log.initial_records == [*RECORDS[1:], RECORDS[0]]


def test_log_keeps_its_id_after_a_backup_and_a_rename(tmp_path):
    write_records(tmp_path / "original", [TermRecord(Term(1, 7), log_id=7)])
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    assert read_log_id((tmp_path / "original").rename(tmp_path / "renamed")) == 7


@parametrize_trigger("copy_function", shutil.copy2, os.link, "a link changes the log's checksum")
def test_log_keeps_its_id_after_a_backup(tmp_path, copy_function):
    write_records(tmp_path / "original", [TermRecord(Term(1, 7), log_id=7)])
    shutil.copytree(tmp_path / "original", tmp_path / "backup", copy_function=copy_function)
    check_promise(read_log_id(tmp_path / "original") == 7)


def test_log_that_is_moved_during_its_use_leaves_its_id_to_the_recreated_one(tmp_path):
    with closing(ServiceLog(tmp_path / "original")) as log:
        log.append_records([TermRecord(Term(1, 7), log_id=7)])
        (tmp_path / "original").rename(tmp_path / "moved")
        log.append_records([create_commit(1)])
    assert [read_log_id(tmp_path / name) for name in ("original", "moved")] == [7, 0]


def test_open_log_leaves_a_hard_linked_backup_unchanged(tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    with closing(ServiceLog(original)) as log:
        log.append_records([create_commit(1)])
        shutil.copytree(original, backup, copy_function=os.link)
        expected = {path: path.read_bytes() for path in backup.iterdir()}
        log.append_records([create_commit(2)])
    assert {path: path.read_bytes() for path in backup.iterdir()} == expected
    for directory, step in ((backup, 1), (original, 2)):
        with closing(ServiceLog(directory)) as log:
            assert log.initial_records == [create_commit(step)]
