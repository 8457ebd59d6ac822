"""Several groups write one output directory."""

import errno
import math
import os
from pathlib import Path

import pytest

from epochfence import ConfigurationError
from epochfence.frameworks import output, staging, work_directory
from epochfence.frameworks.output import OutputWriter, read_record
from epochfence.frameworks.output_directories import OutputDirectories, is_job_training


def write_text(path, job_id, step_index, group):
    writer = OutputWriter(job_id, step_index, group, is_training=True)
    writer.write_path(path, lambda name: Path(name).write_text(f"{job_id} {step_index} {group}"))
    return path.read_text()


def test_step_is_written_once_and_only_a_rollback_replaces_a_later_one(tmp_path):
    path = tmp_path / "last"
    assert write_text(path, "a", 5, 1) == "a 5 1"
    assert write_text(path, "a", 5, 0) == write_text(path, "a", 4, 2) == "a 5 1"
    assert write_text(path, "a-r7", 3, 2) == "a-r7 3 2"
    assert write_text(path, "a", 9, 0) == "a-r7 3 2"
    assert OutputWriter("a", 9, 0, True).reserve_name(path)
    assert not OutputWriter("b", 9, 0, True).reserve_name(path)


def test_another_group_replaces_a_failed_write(tmp_path):
    def write_half(name):
        Path(name).write_text("half")
        raise OSError("full")

    with pytest.raises(OSError, match="full"):
        OutputWriter("a", 5, 0, True).write_path(tmp_path / "last", write_half)
    assert not (tmp_path / "last").exists()
    assert write_text(tmp_path / "last", "a", 5, 1) == "a 5 1"


def test_paused_writer_neither_blocks_others_nor_replaces_their_later_step(tmp_path, monkeypatch):
    monkeypatch.setattr(work_directory, "LOCK_TIMEOUT_SECONDS", 0.1)

    def write_with_pause(name):
        write_text(tmp_path / "last", "a", 10, 1)
        Path(name).write_text("stale")

    OutputWriter("a", 5, 0, True).write_path(tmp_path / "last", write_with_pause)
    assert (tmp_path / "last").read_text() == "a 10 1"


def test_forced_recovery_replaces_a_later_step(tmp_path):
    write_text(path := tmp_path / "last", "a", 9, 0)
    OutputWriter("a", 5, 0, True, generation=1).write_path(path, lambda name: Path(name).touch())
    assert write_text(path, "a", 10, 1) == ""


def test_earlier_step_neither_removes_a_file_nor_recreates_a_removed_one(tmp_path):
    write_text(path := tmp_path / "best", "a", 5, 0)
    for job_id, step_index in (("a", 4), ("b", 9)):
        OutputWriter(job_id, step_index, 1, True).remove_path(path)
    assert path.exists()
    OutputWriter("a", 9, 1, True).remove_path(path)
    OutputWriter("a", 5, 2, True).write_path(path, lambda name: Path(name).touch())
    assert not path.exists()


def test_removed_file_is_retained_while_a_restore_point_has_it(tmp_path):
    for step_index in (10, 20, 30, 40):
        write_text(tmp_path / str(step_index), "a", step_index, 0)
        writer = OutputWriter("a", step_index, 0, True, fetch_restore_points=lambda: [15])
        writer.remove_path(tmp_path / str(step_index - 10), is_retained=True)
    assert {path.read_text() for path in tmp_path.rglob("content")} == {"a 10 0", "a 30 0"}


def test_expired_file_is_deleted_by_the_framework(tmp_path):
    def delete_file(name):
        deleted.append(Path(name).read_text())
        os.remove(name)

    deleted = []
    for step_index in (10, 20, 30):
        write_text(tmp_path / str(step_index), "a", step_index, 0)
        writer = OutputWriter("a", step_index, 0, True, delete_path=delete_file)
        writer.remove_path(tmp_path / str(step_index - 10), is_retained=True)
    assert deleted == ["a 10 0"]


def test_name_is_reserved_before_its_file_exists(tmp_path):
    writers = [OutputWriter(job_id, 5, group, True) for group in (0, 1) for job_id in "ab"]
    assert [writer.reserve_name(tmp_path / "last") for writer in writers] == [True, False] * 2


def test_two_jobs_write_into_one_directory_at_once(tmp_path):
    def write_with_pause(name):
        Path(name).write_text("first")
        write_text(tmp_path / "second", "b", 5, 0)

    OutputWriter("a", 5, 0, True).write_path(tmp_path / "first", write_with_pause)
    assert [(tmp_path / name).read_text() for name in ("first", "second")] == ["first", "b 5 0"]


def test_temporary_directory_of_a_killed_process_is_deleted(tmp_path):
    (leftover := tmp_path / ".epochfence-writes" / "group-0-1f.partial").mkdir(parents=True)
    (leftover / "lock").write_text("locked\n")
    write_text(tmp_path / "last", "a", 5, 0)
    assert not leftover.exists()


def test_files_are_synced_before_their_rename_and_the_directory_after_it(tmp_path, monkeypatch):
    def record_sync(descriptor):
        synced.add((os.fstat(descriptor).st_ino, path.exists()))

    def write_checkpoint(name):
        Path(name).mkdir()
        Path(name, "weights").touch()

    synced, path = set(), tmp_path / "new" / "checkpoint"
    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    OutputWriter("a", 5, 0, True).write_path(path, write_checkpoint)
    expected = {path / "weights": False, path: False, path.parent: True, tmp_path: True}
    assert {(each.stat().st_ino, exists) for each, exists in expected.items()} <= synced


def test_existing_directory_may_be_another_file_system(tmp_path, monkeypatch):
    def rename_within_volume(source, target):
        if Path(source).is_relative_to(volume) != Path(target).is_relative_to(volume):
            raise OSError(errno.EXDEV, "cross-device link")
        os.rename(source, target)

    def write_checkpoint(name):
        Path(name).mkdir()
        Path(name, "weights").touch()

    (volume := tmp_path / "volume").mkdir()
    monkeypatch.setattr(os, "replace", rename_within_volume)
    OutputWriter("a", 5, 0, True).write_path(volume, write_checkpoint)
    assert (volume / "weights").exists()


def test_record_of_version_1_protects_its_file(tmp_path):
    (tmp_path / ".epochfence-writes").mkdir()
    (tmp_path / ".epochfence-writes" / "last.record").write_text("a 9 0")
    (tmp_path / "last").write_text("old")
    assert write_text(tmp_path / "last", "a", 5, 1) == "old"


@pytest.mark.parametrize(
    ("module", "name"),
    [(output, "stage_write"), (staging, "switch_files"), (staging, "sync_parents")],
)
def test_writer_that_pauses_before_its_rename_replaces_no_later_step(
    tmp_path, monkeypatch, module, name
):
    def call_after_pause(*arguments):
        monkeypatch.setattr(module, name, function)
        assert write_text(path, "a", 10, 1) == "a 10 1"
        function(*arguments)

    function, path = getattr(module, name), tmp_path / "last"
    monkeypatch.setattr(work_directory, "LOCK_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(module, name, call_after_pause)
    assert write_text(path, "a", 5, 0) == "a 10 1"
    assert read_record(path).step_index == 10


def write_directory(path, step_index, **fields):
    def write_files(directory):
        Path(directory).mkdir()
        for name in ("model", "optimizer"):
            Path(directory, name).write_text(str(step_index))

    OutputWriter("a", step_index, 0, True, **fields).write_path(path, write_files)


def read_steps(path):
    return {int((path / name).read_text()) for name in ("model", "optimizer")}


def interrupt_overwrite(path, monkeypatch):
    def exit_after_rename(source, target):
        os.replace(source, target)
        if target.parent == path:
            raise SystemExit

    write_directory(path, 5)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(Path, "replace", exit_after_rename)
        write_directory(path, 10)


def test_another_process_completes_an_interrupted_overwrite(tmp_path, monkeypatch):
    interrupt_overwrite(path := tmp_path / "last", monkeypatch)
    OutputWriter("a", 11, 1, True).restore_paths(path)
    assert read_steps(path) == {read_record(path).step_index} == {10}


def test_rollback_restores_an_overwritten_directory(tmp_path):
    for step_index in (10, 20, 30, 40, 50):
        write_directory(path := tmp_path / "last", step_index, fetch_restore_points=lambda: [15])
    assert {each.read_text() for each in path.rglob("model")} == {"10", "40", "50"}
    OutputWriter("a", 15, 1, True, first_steps={"a": 0}).restore_paths(path)
    assert read_steps(path) == {50}
    OutputWriter("a-r7", 15, 0, True, first_steps={"a": 0, "a-r7": 15}).restore_paths(path)
    assert read_steps(path) == {read_record(path).step_index} == {10}


def test_terms_identify_the_history_that_a_backup_has_replaced(tmp_path):
    def create_writer(step_index, **terms):
        fields = {"terms": terms, "current_term": max(terms), "join_time": math.inf}
        return OutputWriter("a", step_index, 1, True, **fields)

    write_directory(path := tmp_path / "best", 30, terms={"s": 1, "t": 11})
    assert create_writer(20, s=1, t=11).is_superseded(path)  # Despite the clock's jump.
    assert create_writer(60, s=1, t=11, u=31).read_records([path], 60)
    assert create_writer(60, v=50).read_records([path], 60)
    assert not create_writer(60, s=1, u=11).read_records([path], 60)
    assert not create_writer(60, v=50).read_records([path], 60)


def test_output_of_another_job_is_refused_only_while_that_job_trains(tmp_path):
    directories, path = OutputDirectories(tmp_path / "data"), tmp_path / "last"
    writer = OutputWriter("a", 5, 0, True, add_directory=directories.add_directory)
    writer.write_path(path, lambda name: Path(name).touch())
    with pytest.raises(ConfigurationError, match="job a, which is still training"):
        write_text(path, "b", 5, 0)
    directories.release_locks()
    assert write_text(path, "b", 5, 0) == "b 5 0"


def test_failed_rename_is_not_repeated(tmp_path):
    write_directory(path := tmp_path / "last", 5)
    with pytest.raises(OSError, match="last"):
        write_text(path, "a", 10, 0)
    OutputWriter("a", 11, 0, True).restore_paths(path)
    assert read_steps(path) == {5}


def test_descriptor_count_does_not_grow_with_the_directories(tmp_path):
    directories, descriptor_count = OutputDirectories(tmp_path), len(os.listdir("/proc/self/fd"))
    for index in range(100):
        (tmp_path / str(index) / ".epochfence-writes").mkdir(parents=True)
        for name in ("0", str(index)):
            directories.add_directory(tmp_path / name, "a")
    assert len(os.listdir("/proc/self/fd")) < descriptor_count + 50
    assert is_job_training(tmp_path / "0", "a")
    directories.release_locks()
    assert not list(tmp_path.rglob("*.job"))


def write_version(writer, path, version):
    writer.write_path(path, lambda name: Path(name).write_text(version))
    return path.read_text()


def test_second_write_of_a_step_survives_the_first_writer(tmp_path):
    path = tmp_path / "best"
    first, second, third = (OutputWriter("a", 5, group, True) for group in range(3))
    assert write_version(first, path, "raw") == write_version(second, path, "copy") == "raw"
    assert write_version(second, path, "averaged") == "averaged"
    # Neither a slow group nor the restarted writer returns to the step's first version.
    for writer in (third, OutputWriter("a", 5, 1, True)):
        assert write_version(writer, path, "raw") == "averaged"


def test_paused_writer_does_not_replace_a_later_write_of_its_step(tmp_path, monkeypatch):
    monkeypatch.setattr(work_directory, "LOCK_TIMEOUT_SECONDS", 0.1)
    path, other = tmp_path / "best", OutputWriter("a", 5, 1, True)

    def write_with_pause(name):
        for version in ("raw", "averaged"):
            write_version(other, path, version)
        Path(name).write_text("raw")

    OutputWriter("a", 5, 0, True).write_path(path, write_with_pause)
    assert path.read_text() == "averaged"
