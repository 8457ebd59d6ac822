"""Interleavings of a late writer with the writer of a later step."""

import os
import time

import pytest

from epochfence.accelerate.fenced_files import create_staged_path, publish_file


def write_text(path, text, is_outdated, elected_at=0.0):
    with create_staged_path(path) as staged:
        staged.write_text(text)
        publish_file(staged, path, is_outdated, elected_at)


def test_writer_that_is_paused_after_its_check_is_fenced(tmp_path):
    def write_during_pause():
        write_text(path, "later", lambda: False)
        return False

    write_text(path := tmp_path / "file", "earlier", write_during_pause)
    assert path.read_text() == "later"
    assert list(tmp_path.iterdir()) == [path]


def test_outdated_writer_does_not_fence_a_later_one(tmp_path):
    def write_during_pause():
        write_text(path, "earlier", lambda: True)
        assert not path.exists()
        return False

    write_text(path := tmp_path / "file", "later", write_during_pause)
    assert path.read_text() == "later"


@pytest.mark.parametrize(("age_seconds", "expected"), [(0, "existing"), (7200, "late")])
def test_outdated_writer_replaces_only_a_file_from_before_its_election(
    tmp_path, age_seconds, expected
):
    (path := tmp_path / "file").write_text("existing")
    os.utime(path, (0, time.time() - age_seconds))
    write_text(path, "late", lambda: True, elected_at=time.monotonic() - 3600)
    assert path.read_text() == expected
    assert list(tmp_path.iterdir()) == [path]
