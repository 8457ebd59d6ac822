"""Uploads outlast a corrupt or absent index, and no new job takes such a store for an empty one."""

from contextlib import suppress

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT, create_epoch, create_value
from uploads.test_resume import erase_directories
from uploads.test_uploads import export_weight, get_status, list_run_arguments

from epochfence.objectstore import index as store_index
from epochfence.objectstore import rebuilding
from epochfence.objectstore.client import DirectoryStore, StoreError, open_store
from epochfence.protocol.records import Schedule, Term
from epochfence.protocol.uploads import StoreIndex, Upload, format_upload_name
from epochfence.system import mounts

SECOND_KEY = "index/000000000001.json"


def create_upload(store, step, term):
    commit = replace(COMMIT, value=create_value(step))
    upload = Upload(format_upload_name(step, term, step), 0.0, create_epoch(), commit, Schedule())
    store.write_object(f"uploads/{upload.name}/rank-0/chunk-0", b"data")
    return upload


@pytest.fixture
def store(checkpoint_url):
    """Version 0 lists the upload of step 5, and the sealed version 1 adds that of step 9."""
    store, term = open_store(checkpoint_url, 60), Term(3, 1)
    uploads = tuple(create_upload(store, step, term) for step in (5, 9))
    first = StoreIndex("original", 0, "job", term, uploads[:1])
    assert store_index.write_index(store, None, first)
    assert store_index.write_index(
        store, first, replace(first, version=1, uploads=uploads, is_sealed=True)
    )
    rebuilding.write_upload_records(store, uploads)
    return store


def test_no_flipped_bit_changes_a_record():
    index = StoreIndex("first", 7, "job", Term(3, 1), is_sealed=True)
    data = store_index.encode_record(index)
    for position in range(8 * len(data)):
        flipped = bytearray(data)
        flipped[position // 8] ^= 1 << position % 8
        assert store_index.decode_record(bytes(flipped), StoreIndex, "name") == index


@pytest.mark.parametrize("fault", ["corrupt", "deleted"])
def test_index_is_rebuilt_without_its_seal_and_id(store, fault):
    original = store_index.read_index(store)
    if fault == "corrupt":
        store.write_object(SECOND_KEY, b"\0" * 100)
    else:
        store.delete_prefix("index")
    assert rebuilding.read_uploads(store) == original.uploads
    rebuilt = rebuilding.read_or_rebuild_index(store)
    assert (rebuilt.job_id, rebuilt.term, rebuilt.uploads) == (
        "job",
        original.term,
        original.uploads,
    )
    assert rebuilt.index_id != original.index_id and not rebuilt.is_sealed
    assert store_index.read_index(store) == rebuilt


def test_upload_without_a_record_is_not_deleted_after_a_rebuild(store):
    older, newer = store_index.read_index(store).uploads
    store.write_object(SECOND_KEY, b"")
    for upload in (older, newer):  # Version 0.6.0 wrote no records.
        store.delete_objects([f"uploads/{upload.name}/record.json"])
    assert rebuilding.read_or_rebuild_index(store).uploads == (older,)
    latest = create_upload(store, 6, Term(4, 1))
    rebuilding.delete_obsolete_uploads(store, [latest.name])
    assert rebuilding.list_upload_names(store) == [newer.name, latest.name]


def test_directory_without_its_parent_is_no_empty_store(tmp_path):
    store = open_store(f"file://{tmp_path}/mount/jobs/run-1", 60)
    for call in (store_index.read_index, lambda store: store.write_object("key", b"data")):
        with pytest.raises(StoreError, match="mount/jobs does not exist; mount its file system"):
            call(store)
    assert not list(tmp_path.iterdir())


def write_mount_tables(monkeypatch, directory, configured, mounted):
    for name, paths in (("CONFIGURED_TABLE_PATH", configured), ("MOUNTED_TABLE_PATH", mounted)):
        escaped = (str(path).replace(" ", r"\040") for path in paths)
        rows = "".join(f"server:/export {path} nfs rw 0 0\n" for path in escaped)
        (directory / name).write_text(f"# {directory} is a comment\n\n{rows}")
        monkeypatch.setattr(mounts, name, directory / name)


@pytest.mark.parametrize("parent", ["shared disk", "shared disk/jobs", "link"])
def test_configured_mount_that_is_absent_is_no_empty_store(tmp_path, monkeypatch, parent):
    mount_point = tmp_path.resolve() / "shared disk"
    (mount_point / "jobs").mkdir(parents=True)
    (tmp_path / "link").symlink_to(mount_point)
    write_mount_tables(monkeypatch, tmp_path, ["/", mount_point], ["/"])
    store = DirectoryStore(f"file://{tmp_path}/{parent}/run-1")
    for call in (store_index.read_index, lambda store: store.write_object("key", b"data")):
        with pytest.raises(StoreError, match="which is not mounted; mount it"):
            call(store)
    (tmp_path / parent / "run-1").mkdir()
    assert store_index.read_index(store) is None


@pytest.mark.parametrize("root", ["mount", "link", "deleted"])
def test_absent_mount_at_the_url_is_no_empty_store(tmp_path, monkeypatch, root):
    (mount_point := tmp_path.resolve() / "mount").mkdir()
    (tmp_path / "link").symlink_to(mount_point)
    write_mount_tables(monkeypatch, tmp_path, ["/", mount_point, tmp_path / "deleted"], ["/"])
    store = DirectoryStore(f"file://{tmp_path}/{root}")
    for call in (store_index.read_index, lambda store: store.write_object("key", b"data")):
        with pytest.raises(StoreError, match=f"not mounted; mount it, or create .*/{root}/local "):
            call(store)
    (tmp_path / root / "local").mkdir(parents=True)
    assert store_index.read_index(store) is None
    store.write_object("key", b"data")


def test_marker_file_does_not_hide_an_absent_mount_at_the_url(tmp_path, monkeypatch):
    (mount_point := tmp_path.resolve() / "mount").mkdir()
    (mount_point / "NOT_MOUNTED").touch()
    write_mount_tables(monkeypatch, tmp_path, ["/", mount_point], ["/"])
    with pytest.raises(StoreError, match="which is not mounted"):
        store_index.read_index(DirectoryStore(f"file://{mount_point}"))
    (mount_point / "index").mkdir()
    assert store_index.read_index(DirectoryStore(f"file://{mount_point}")) is None


def test_empty_mount_at_the_url_is_a_new_store(tmp_path, monkeypatch):
    (mount_point := tmp_path.resolve() / "mount").mkdir()
    write_mount_tables(monkeypatch, tmp_path, ["/", mount_point], ["/", mount_point])
    assert store_index.read_index(DirectoryStore(f"file://{mount_point}")) is None


@pytest.mark.parametrize("case", ["mounted", "nested mount", "other mount", "no table"])
def test_new_store_is_accepted_unless_its_mount_is_absent(tmp_path, monkeypatch, case):
    (parent := tmp_path.resolve() / "mount" / "jobs").mkdir(parents=True)
    configured = tmp_path / "other" if case == "other mount" else parent.parent
    mounted = {"mounted": [parent.parent], "nested mount": [parent]}.get(case, [])
    write_mount_tables(monkeypatch, tmp_path, ["/", configured], mounted)
    if case == "no table":
        mounts.MOUNTED_TABLE_PATH.unlink()
    assert store_index.read_index(open_store(f"file://{parent}/run-1", 60)) is None


@parametrize_trigger("path", "jobs/run-1", "run-1", "a mount point is an empty directory")
def test_absent_mount_is_no_empty_store(tmp_path, path):
    store = open_store(f"file://{tmp_path}/{path}", 60)
    with suppress(StoreError):
        check_promise(store_index.read_index(store) is not None)


@pytest.mark.parametrize("has_records", [True, False])
def test_store_that_is_restored_without_its_index_starts_no_new_job(workspace, has_records):
    url = f"file://{workspace.directory}/store"
    workspace.run_command(*list_run_arguments(url, steps=5))
    erase_directories(workspace, "data", "store/index")
    (upload_directory,) = workspace.directory.glob("store/uploads/step-0000000005-*")
    if has_records:
        assert export_weight(workspace, url)[1] == -5
    else:
        for path in workspace.directory.glob("store/uploads/*/record.json"):
            path.unlink()
    launcher = workspace.start_command(*list_run_arguments(url, "--retained-uploads=1", steps=9))
    launcher.wait_for_matches(
        f"stalled: .*{'has its step 5' if has_records else 'without an index'}"
    )
    quorum = launcher.wait_for_address()
    wait_for_result(lambda: "absent" not in str(get_status(quorum).group_details), "the reports")
    workspace.run_command("recover", "--force", f"--quorum={quorum}")
    assert launcher.wait_for_exit() == 0
    assert ("from the upload of step 5" in launcher.stderr) == has_records
    assert workspace.get_events("finished")[-1].weight == -9
    assert has_records or (upload_directory / "rank-0/chunk-0").exists()
