"""A leader detects a file-level copy of its directory, and takes no restart for one."""

import asyncio
import os
import shutil
import subprocess
import time
from contextlib import closing, suppress
from unittest.mock import patch

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.scripted_job import create_value

from epochfence.group.record_files import RecordFiles
from epochfence.protocol.records import Acknowledgement, HardState, ProgressRecord, Term
from epochfence.storage import DiskStore, files
from epochfence.storage.origin import OriginIdentity

ADMITTED = HardState(Term(1, 1), has_participated=True, first_epoch=1, member_epoch=1)
TIMESTAMP_RESOLUTION_SECONDS = 0.02


def create_progress(step):
    return ProgressRecord(
        acknowledgement=Acknowledgement(epoch=1, attempt=0, value=create_value(step), batch_index=0)
    )


def run_shell(directory, command):
    time.sleep(TIMESTAMP_RESOLUTION_SECONDS)
    subprocess.run(command, shell=True, cwd=directory, check=True)


async def write_records(record_files, *records):
    for record in records:
        written = asyncio.get_running_loop().create_future()
        record_files.write_record(record, written.set_result)
        assert await written is None


def run_leader(directory, *records, while_running=""):
    """Write `records`, and return whether the leader has started on a copy."""
    with (
        closing(DiskStore(directory / "disk")) as store,
        closing(RecordFiles(store)) as record_files,
    ):
        is_copy = record_files.is_copy
        if while_running:
            run_shell(directory, while_running)
        asyncio.run(write_records(record_files, *records))
    return is_copy


@pytest.mark.parametrize(
    "command",
    [
        "rm -r disk && cp -a backup disk",
        "rm -r disk && cp -al backup disk",
        "cp -a backup/. disk",
        "cp -r backup/. disk",
        "tar -cC backup . | tar -xC disk",
        "cp -a backup/progress disk/.progress && mv disk/.progress disk/progress",  # As rsync does.
    ],
)
def test_restored_directory_is_a_copy_until_its_next_acknowledgement(tmp_path, command):
    assert not run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, "cp -a disk backup")
    for _ in range(2):
        assert not run_leader(tmp_path, create_progress(3))
        run_shell(tmp_path, command)
        assert run_leader(tmp_path, replace(ADMITTED, member_epoch=2), create_progress(1))
        assert run_leader(tmp_path, ADMITTED, while_running="rm -r disk")
        assert run_leader(tmp_path, create_progress(2))


@pytest.mark.parametrize(
    "command",
    [
        "cp -al disk backup",
        "cp -al disk backup && rm -r backup",
        "tar -cf backup.tar disk",
        "mv disk moved && mv moved disk && chmod 750 disk",
        "truncate -s 20 disk/origin/identity",
        "rm -r disk/origin && mv disk earlier-release && cp -a earlier-release disk",
    ],
)
def test_directory_is_no_copy(tmp_path, command):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, command)
    assert not run_leader(tmp_path)
    assert not run_leader(tmp_path)
    run_shell(tmp_path, "mv disk original && cp -a original disk")
    assert run_leader(tmp_path)


@pytest.mark.parametrize("command", ["rm -r disk", "rm disk/progress"])
def test_repaired_directory_is_no_copy(tmp_path, command):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_leader(tmp_path, create_progress(2), while_running=command)
    assert not run_leader(tmp_path)


@pytest.mark.parametrize("command", ["chmod -R u+rw disk", "cp -a backup/. disk"])
@pytest.mark.parametrize("step", [1, 2])
def test_change_under_a_running_leader_is_a_copy_until_a_new_step(tmp_path, command, step):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, "cp -a disk backup")
    run_leader(tmp_path, create_progress(step), while_running=command)
    assert run_leader(tmp_path) == (step == 1)


@pytest.mark.parametrize("names", [["."], ["origin", "membership"]])
def test_running_leader_rewrites_a_restored_membership(tmp_path, names):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, "cp -a disk backup")
    expected = replace(ADMITTED, term=Term(2, 1))
    with closing(DiskStore(tmp_path / "disk")) as store, closing(RecordFiles(store)) as records:
        asyncio.run(write_records(records, expected))
        for step, name in enumerate(names, 2):
            run_shell(tmp_path, f"cp -a backup/{name} disk")
            asyncio.run(write_records(records, create_progress(step)))
        assert store.open_record("membership", HardState).load() == expected


@pytest.mark.parametrize("sync_count", range(8))
def test_crash_in_the_replacement_of_a_record_file_leaves_no_copy(tmp_path, sync_count):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    os.link(tmp_path / "disk" / "progress", tmp_path / "link")
    results = [None] * sync_count + [SystemExit] * 8
    with patch.object(files, "sync_directory", side_effect=results), suppress(SystemExit):
        run_leader(tmp_path)
    assert not run_leader(tmp_path)


def test_identity_without_a_directory_inode_has_the_same_files():
    stored = OriginIdentity(1, 2, 3, 4)
    current = replace(stored, directory_inode=5)
    assert current.has_same_files(stored) and not current.is_copy_of(stored)


def test_restored_linked_backup_with_an_older_identity_has_copied_files(tmp_path):
    with patch(
        "epochfence.storage.origin.OriginIdentity", lambda *v, **k: OriginIdentity(*v[:4], **k)
    ):
        run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, "cp -al disk backup && rm -r disk && mv backup disk")
    with closing(DiskStore(tmp_path / "disk")) as store, closing(RecordFiles(store)) as records:
        assert records.has_copied_files


def test_remount_that_changes_inode_numbers_is_no_copy():
    stored = OriginIdentity(100, 90, marker_inode=5, record_inode=6)
    assert not replace(stored, marker_inode=15, record_inode=16).is_copy_of(stored)
    assert replace(stored, record_inode=16).is_copy_of(stored)


def test_job_resumes_on_copies_of_all_disks_but_not_beside_an_empty_one(start_job, tmp_path):
    def back_up_node(node):
        shutil.copytree(node.data_directory, tmp_path / f"backup-{node.name}")

    def restore_node(node):
        shutil.rmtree(node.data_directory)
        (tmp_path / f"backup-{node.name}").rename(node.data_directory)

    def wait_for_new_epoch():
        job.wait_until(lambda status: status.counters["commits"])
        job.wait_for_groups(job.all_groups)

    job = start_job(group_count=3, min_replicas=2)
    wait_for_new_epoch()
    job.kill(*job.nodes)
    for node in job.nodes:
        back_up_node(node)
        restore_node(node)
    job.start_all()
    wait_for_new_epoch()

    (restored,) = job.get_members(1)
    job.pause(*job.nodes)
    back_up_node(restored)
    job.kill(*job.get_members(2))
    job.resume(job.services[0], *job.get_members(0, 1))
    job.wait_for_groups([0, 1])
    job.wait_for_more_steps()
    job.kill(*job.nodes)
    job.wipe(job.services[0], *job.get_members(0))
    restore_node(restored)
    job.start_all()
    status = job.wait_until(lambda s: s.groups or "their data dir" in (s.stall_reason or ""))
    assert status.stall_kind == "recovering"
    assert "group 1 are copies" in status.stall_reason


@parametrize_trigger("option", "-a", "-m", "a running leader repairs only a changed change time")
def test_touch_under_a_running_leader_leaves_no_copy(tmp_path, option):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    command = f"find disk -exec touch {option} -d 2020-01-01 {{}} +"
    run_leader(tmp_path, create_progress(2), while_running=command)
    check_promise(not run_leader(tmp_path))


@parametrize_trigger(
    "has_later_step", False, True, "an acknowledgement renews origin before cp reaches the records"
)
def test_restore_that_outlasts_a_running_leader_is_a_copy(tmp_path, has_later_step):
    """One `cp -a` overwrites `origin` before the leader's exit, and the record files after it."""
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, "cp -a disk backup")
    run_leader(tmp_path, create_progress(2))
    later_records = [create_progress(3)] if has_later_step else []
    assert not run_leader(tmp_path, *later_records, while_running="cp -a backup/origin disk")
    run_shell(tmp_path, "cp -a backup/membership backup/progress disk")
    with closing(DiskStore(tmp_path / "disk")) as store, closing(RecordFiles(store)) as records:
        assert records.load_records() == (ADMITTED, create_progress(1))
        check_promise(records.is_copy, "the restored records of step 1 have is_copy=False")


@parametrize_trigger("option", "", "-R", "it changes the same attribute as a restore in place")
def test_chown_before_a_start_leaves_no_copy(tmp_path, option):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, f"chown {option} {os.getuid()} disk")
    check_promise(not run_leader(tmp_path))


@pytest.mark.parametrize(
    ("command", "has_copied_files"),
    [
        ("mv disk original && cp -a original disk", True),
        ("cp -al disk backup && rm -r disk && mv backup disk", True),
        ("cp -al disk backup && rm -r disk && cp -al backup disk", True),
        ("chmod -R u+rw disk", False),
    ],
)
def test_change_time_alone_shows_no_copied_files(tmp_path, command, has_copied_files):
    run_leader(tmp_path, ADMITTED, create_progress(1))
    run_shell(tmp_path, command)
    for _ in range(2):
        with closing(DiskStore(tmp_path / "disk")) as store, closing(RecordFiles(store)) as records:
            assert (records.is_copy, records.has_copied_files) == (True, has_copied_files)
