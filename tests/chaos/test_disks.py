"""A simulated power loss reverts unsynced writes, and only those."""

import os
import random
from pathlib import Path

from epochfence.testing.chaos.disks import SECTOR_BYTES, UndoLog, end_undo_logs

SYNCED, UNSYNCED = b"s" * 16 * SECTOR_BYTES, b"u" * 32 * SECTOR_BYTES


def write_file(directory: Path) -> Path:
    undo_log, path = UndoLog(directory / "undo"), directory / "file"
    with path.open("wb", buffering=0) as target:
        for data in (SYNCED, UNSYNCED):
            undo_log.record_write(target.fileno(), 0, len(data))
            os.pwrite(target.fileno(), data, 0)
            if data is SYNCED:
                undo_log.record_sync(target.fileno())
    return path


def test_power_loss_drops_or_tears_unsynced_writes(tmp_path: Path) -> None:
    contents = set()
    for seed in range(8):
        path = write_file(tmp_path)
        assert end_undo_logs(tmp_path / "undo", random.Random(seed)) == 1
        contents.add(path.read_bytes())
    assert SYNCED in contents and UNSYNCED not in contents
    assert any({*data[: len(SYNCED)]} == {*b"su"} for data in contents)
    assert min(map(len, contents)) == len(SYNCED)


def test_kill_keeps_unsynced_writes(tmp_path: Path) -> None:
    path = write_file(tmp_path)
    assert end_undo_logs(tmp_path / "undo", None) == 0
    assert path.read_bytes() == UNSYNCED
