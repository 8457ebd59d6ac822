"""Periodic exports beside damaged exports, those of an abandoned history, and other writers."""

import threading
import tracemalloc
from contextlib import closing

import numpy as np
import pytest
from healing.healing_cluster import JOB_ID, TOKEN
from healing.test_export import serve_grants
from jobs.job import Job
from monitoring.monitored_job import run_command

from epochfence.checkpoint import export
from epochfence.checkpoint.file import get_rank_path, read_export, write_rank_file
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import StorageError
from epochfence.protocol.records import Address
from epochfence.state.shard import Shard
from epochfence.storage import files
from epochfence.transport.sockets import create_listener


def get_export_path(directory, step):
    return directory / f"step-{step:010d}"


def write_export(directory, step):
    state, path = {"weights": np.ones(4)}, get_export_path(directory, step)
    with closing(Shard(state)) as shard:
        manifest = shard.compute_manifest()
    path.mkdir(parents=True)
    info = ExportInfo(JOB_ID, step, (manifest.checksum,), 0)
    write_rank_file(path, 0, state, manifest.tensors, info)
    return info


def export_next_step(job, directory):
    """Run one periodic export with keep_count=1, and return the paths that it reports."""
    for holder in job.holders:
        holder.server.set_epoch(JOB_ID, 2)
    stopped, paths = threading.Event(), []
    stopped.wait = lambda timeout: stopped.set()
    with closing(create_listener("127.0.0.1", [0], TOKEN)) as listener:
        service = threading.Thread(target=serve_grants, args=(listener, job, 1))
        service.start()
        addresses = [Address(*listener.getsockname())]
        export.export_periodically(
            addresses, TOKEN, directory, 1, 1, stopped, lambda path, _: paths.append(path)
        )
        service.join()
    return paths


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "exports"


@pytest.mark.parametrize("fault", ["moved file", "truncated file", "changed job id"])
def test_damaged_export_is_neither_an_error_nor_deleted(create_job, directory, fault):
    write_export(directory, 0)
    path = get_rank_path(get_export_path(directory, 0), 0)
    if fault == "moved file":
        path.unlink()
    elif fault == "truncated file":
        path.write_bytes(path.read_bytes()[:-1])
    else:
        path.write_bytes(
            path.read_bytes().replace(f'"{JOB_ID}"'.encode(), f'"?{JOB_ID[1:]}"'.encode())
        )
    assert export_next_step(create_job(3), directory) == [get_export_path(directory, 1)]
    assert path.parent.exists()


def test_exports_of_an_abandoned_history_displace_no_new_export(create_job, directory):
    job, abandoned = create_job(3), write_export(directory, 1)
    later = write_export(directory, 50)
    (path,) = export_next_step(job, directory)
    assert read_export(path, 0)[1].checksums == job.value.checksums
    assert [read_export(path, 0)[1] for path in directory.glob("abandoned-*")] == [abandoned]
    assert read_export(get_export_path(directory, 50), 0)[1] == later


def test_export_that_is_being_synced_survives_another_writer(create_job, directory, monkeypatch):
    job, sync_directory = create_job(3), files.sync_directory

    def start_other_writer(path):
        if path.name.endswith(".partial"):
            export._delete_interrupted_exports(get_export_path(directory, 2))
        sync_directory(path)

    monkeypatch.setattr(files, "sync_directory", start_other_writer)
    assert export_next_step(job, directory) == [get_export_path(directory, 1)]


@pytest.mark.parametrize("template", [b"[%s[]]", b'{"weights":[%s[]]}'])
def test_malformed_header_is_refused_without_being_expanded(tmp_path, template):
    header = template % (b"[]," * 300_000)
    get_rank_path(tmp_path, 0).write_bytes(len(header).to_bytes(8, "little") + header)
    tracemalloc.start()
    try:
        with pytest.raises(StorageError, match="not a valid export"):
            read_export(tmp_path, 0)
        assert tracemalloc.get_traced_memory()[1] < 5 * len(header)
    finally:
        tracemalloc.stop()


def test_files_of_two_exports_are_refused(tmp_path):
    state = {"weights": np.ones(4)}
    with closing(Shard(state)) as shard:
        manifest = shard.compute_manifest()
    for rank, step in enumerate((12, 3)):
        info = ExportInfo(JOB_ID, step, (manifest.checksum,) * 2, 0)
        write_rank_file(tmp_path, rank, state, manifest.tensors, info)
    with pytest.raises(StorageError, match="mixes two exports"):
        read_export(tmp_path, 1)
    get_rank_path(tmp_path, 0).unlink()
    assert read_export(tmp_path, 1)[1].step == 3


def test_single_export_refuses_another_job_of_the_lineage(tmp_path):
    with Job(tmp_path, group_count=1) as job:
        job.start_all()
        job_id, output = job.wait_for_step(1).job_id, f"--output={tmp_path / 'export'}"
        assert run_command(job, "export", f"--job-id={job_id}-r9", output).returncode == 4
        assert run_command(job, "export", f"--job-id={job_id}", output).returncode == 0
