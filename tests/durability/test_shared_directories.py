"""Another machine or a backup tool uses a data directory while its owner runs."""

import os

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.checkpoint.export import _create_atomically
from epochfence.errors import StorageError
from epochfence.quorum.log import ServiceLog
from epochfence.storage import files
from epochfence.storage.store import DiskStore
from epochfence.system import directory_lock


@pytest.fixture
def mount_nfs(tmp_path, monkeypatch):
    """Replace the mount table. Only its second entry has the device of `tmp_path`."""

    def write_mount_table(options):
        device, path = tmp_path.stat().st_dev, tmp_path / "mountinfo"
        path.write_text(
            "30 1 0:999999 / /other rw - nfs server:/other rw,nolock,local_lock=all\n"
            f"31 1 {os.major(device)}:{os.minor(device)} / /data rw shared:1 - nfs server:/data "
            f"rw,{options},addr=192.0.2.1\n"
        )
        monkeypatch.setattr(directory_lock, "MOUNT_TABLE_PATH", path, raising=False)

    return write_mount_table


@pytest.mark.parametrize("open_directory", [DiskStore, ServiceLog])
@pytest.mark.parametrize("options", ["vers=3,nolock,local_lock=all", "vers=4.2,local_lock=flock"])
def test_writer_refuses_a_mount_with_local_locks(tmp_path, mount_nfs, open_directory, options):
    mount_nfs(options)
    with pytest.raises(StorageError, match=r"/data has local_lock=.*without nolock"):
        open_directory(tmp_path / "data")
    assert not any((tmp_path / "data").iterdir())


@pytest.mark.parametrize("options", ["local_lock=none", "local_lock=posix"])
def test_writer_accepts_a_mount_whose_server_sees_flocks(tmp_path, mount_nfs, options):
    mount_nfs(options)
    DiskStore(tmp_path / "data").close()


def test_export_reads_and_writes_on_a_mount_with_local_locks(tmp_path, mount_nfs):
    DiskStore(tmp_path / "data").close()
    mount_nfs("nolock,local_lock=all")
    DiskStore(tmp_path / "data", is_read_only=True).close()
    with _create_atomically(tmp_path / "export"):
        pass
    assert (tmp_path / "export").is_dir()


@parametrize_trigger("is_linked", True, False, "an obsolete file is truncated while it is open")
def test_backup_reads_a_whole_file_that_the_job_deletes(tmp_path, monkeypatch, is_linked):
    monkeypatch.setattr(files, "TRUNCATE_STEP_BYTES", 4096)
    path, content = tmp_path / "obsolete.stripe", bytes(3 * 4096)
    path.write_bytes(content)
    if is_linked:
        (tmp_path / "backup.stripe").hardlink_to(path)
    with path.open("rb") as reader:
        files.delete_incrementally(path)
        check_promise(reader.read() == content)
