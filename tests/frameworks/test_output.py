"""Several groups write one output directory."""

from pathlib import Path

import pytest

from epochfence.frameworks import output
from epochfence.frameworks.output import OutputWriter


def write_text(path, job_id, step_index, group):
    writer = OutputWriter(job_id, step_index, group, is_training=True)
    writer.write_path(path, lambda name: Path(name).write_text(f"{job_id} {step_index} {group}"))
    return path.read_text()


def test_step_is_written_once_and_only_a_rollback_replaces_a_later_one(tmp_path):
    path = tmp_path / "last"
    assert write_text(path, "a", 5, 1) == "a 5 1"
    assert write_text(path, "a", 5, 0) == write_text(path, "a", 4, 2) == "a 5 1"
    assert write_text(path, "a-r7", 3, 2) == "a-r7 3 2"
    assert not OutputWriter("a", 9, 0, True).is_foreign_file(path)
    assert OutputWriter("b", 9, 0, True).is_foreign_file(path)


def test_another_group_replaces_a_failed_write(tmp_path):
    def write_half(name):
        Path(name).write_text("half")
        raise OSError("full")

    with pytest.raises(OSError, match="full"):
        OutputWriter("a", 5, 0, True).write_path(tmp_path / "last", write_half)
    assert not (tmp_path / "last").exists()
    assert write_text(tmp_path / "last", "a", 5, 1) == "a 5 1"


def test_paused_writer_neither_blocks_others_nor_replaces_their_later_step(tmp_path, monkeypatch):
    monkeypatch.setattr(output, "LOCK_TIMEOUT_SECONDS", 0.1)

    def write_with_pause(name):
        write_text(tmp_path / "last", "a", 10, 1)
        Path(name).write_text("stale")

    OutputWriter("a", 5, 0, True).write_path(tmp_path / "last", write_with_pause)
    assert (tmp_path / "last").read_text() == "a 10 1"
