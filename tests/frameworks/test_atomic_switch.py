"""A directory that is overwritten has the complete files of one step after each rename."""

import errno
import itertools
import os
import shutil
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from epochfence import ConfigurationError
from epochfence.frameworks import work_directory
from epochfence.frameworks.output import OutputWriter, read_record

NAMES = ("model", "optimizer", "adapter/model")


def write_step(path, step_index, method="write_path", names=NAMES, group=0):
    def write_files(directory):
        for name in names:
            Path(directory, name).parent.mkdir(parents=True, exist_ok=True)
            Path(directory, name).write_text(str(step_index))

    writer = OutputWriter("a", step_index, group, True, fetch_restore_points=lambda: [7])
    if method == "write_path":
        writer.write_path(path, write_files)
    else:
        writer.write_files(path, "model", write_files)


def read_step(path):
    (step_index,) = {int((path / name).read_text()) for name in NAMES}
    return step_index


def assert_no_links(path):
    assert not [each for each in path.rglob("*") if each.is_symlink() or each.suffix == ".view"]


@contextmanager
def call_after_rename(monkeypatch, rename_index, function):
    """Yield a list that gets an entry once `function` is called."""

    def wrap_rename(rename):
        def rename_and_call(*arguments):
            rename(*arguments)
            if next(counter) == rename_index:
                calls.append(rename_index)
                function()

        return rename_and_call

    counter, calls = itertools.count(), []
    with monkeypatch.context() as patch, suppress(SystemExit):
        for name in ("rename", "replace"):
            patch.setattr(os, name, wrap_rename(getattr(os, name)))
        yield calls


def crash_process():
    raise SystemExit


@pytest.fixture(autouse=True)
def skip_syncs(monkeypatch):
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, lambda _: None)


@pytest.mark.parametrize("method", ["write_path", "write_files"])
def test_crash_after_any_rename_leaves_one_complete_step(tmp_path, monkeypatch, method):
    observed_steps = []
    for rename_index in range(100):
        write_step(path := tmp_path / str(rename_index), 5, method)
        (path / "notes").write_text("kept")
        with call_after_rename(monkeypatch, rename_index, crash_process) as calls:
            write_step(path, 10, method, (*NAMES, "added/file"))
        if not calls:
            break
        copy = shutil.copytree(path, tmp_path / f"copy-{rename_index}", symlinks=True)
        observed_steps.append(step_index := read_step(path))
        assert (path / "added/file").exists() == (step_index == 10)
        OutputWriter("a", 11, 1, True).restore_paths(path)
        record = read_record(path if method == "write_path" else path / ".model")
        assert read_step(path) == record.step_index >= read_step(copy) == step_index
        assert (path / "notes").read_text() == "kept"
        assert not any((path / name).is_symlink() for name in NAMES)
        write_step(path, 15, method)
        assert_no_links(path)
    assert not calls
    assert observed_steps == sorted(observed_steps)
    assert set(observed_steps) == {5, 10}


def test_writer_that_pauses_after_any_rename_replaces_no_later_step(tmp_path, monkeypatch):
    def write_later_step():
        write_step(path, 15, group=1)

    monkeypatch.setattr(work_directory, "LOCK_TIMEOUT_SECONDS", 0.01)
    for rename_index in range(100):
        write_step(path := tmp_path / str(rename_index), 5)
        with call_after_rename(monkeypatch, rename_index, write_later_step) as calls:
            write_step(path, 10)
        if not calls:
            break
        assert read_step(path) == read_record(path).step_index == 15
        assert_no_links(path)
    assert not calls


def test_crash_in_a_restoration_leaves_one_complete_step(tmp_path, monkeypatch):
    writer = OutputWriter("a-r7", 7, 0, True, first_steps={"a": 0, "a-r7": 7})
    for rename_index in range(100):
        for step_index in (5, 10):
            write_step(path := tmp_path / str(rename_index), step_index)
        with call_after_rename(monkeypatch, rename_index, crash_process) as calls:
            writer.restore_paths(path)
        if not calls:
            break
        assert read_step(path) in (5, 10)
        writer.restore_paths(path)
        assert read_step(path) == read_record(path).step_index == 5
    assert not calls
    assert_no_links(path)


def test_overwrite_is_refused_without_symbolic_links(tmp_path, monkeypatch):
    def refuse_link(*_):
        raise OSError(errno.EPERM, "operation not permitted")

    for name in ("symlink", "link"):
        monkeypatch.setattr(os, name, refuse_link)
    for _ in range(2):  # A repeated epilogue writes its step again.
        write_step(tmp_path / "last", 5, "write_files")
    with pytest.raises(ConfigurationError, match="no symbolic links; save into a new directory"):
        write_step(tmp_path / "last", 10, "write_files")
    write_step(tmp_path / "step-10", 10, "write_files")
    assert [read_step(tmp_path / name) for name in ("last", "step-10")] == [5, 10]
