"""The service's log on a disk whose only free space is what its reserve releases."""

import shutil
import sqlite3
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import pytest
from protocol.test_service_log import create_commit, read_records

from epochfence.errors import StorageError
from epochfence.quorum.log import ServiceLog


def test_full_disk_takes_records_until_the_reserve_is_empty(tmp_path, monkeypatch):
    def get_reserved_bytes():
        return sum(path.stat().st_size for path in tmp_path.glob("*.reserve"))

    class FullDiskConnection(sqlite3.Connection):
        def executemany(self, *arguments):
            """Other writers take the space that a transaction leaves."""
            nonlocal reserved_bytes
            super().executemany(*arguments)
            previous_bytes, reserved_bytes = reserved_bytes, get_reserved_bytes()
            if usage.free == 0 and reserved_bytes >= previous_bytes:
                error = sqlite3.OperationalError("database or disk is full")
                error.sqlite_errorcode = sqlite3.SQLITE_FULL
                raise error

    usage = SimpleNamespace(free=1 << 30)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, factory=FullDiskConnection))
    with closing(ServiceLog(tmp_path)) as log:
        initial_bytes = reserved_bytes = get_reserved_bytes()
        usage.free = 0
        log.append_records([create_commit(0)])
        assert 0 < get_reserved_bytes() < initial_bytes
        usage.free = 1 << 30
        log.append_records([create_commit(1)])
        assert get_reserved_bytes() == initial_bytes
        usage.free = 0
        with pytest.raises(StorageError, match="disk is full"):
            for step in range(2, 1000):
                log.append_records([create_commit(step)])
    assert step > 50
    assert read_records(tmp_path) == [create_commit(step - 1)]
    assert get_reserved_bytes() == 0
