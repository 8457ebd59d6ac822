"""Exports whose files the holders fill in a shared directory."""

from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from epochfence.checkpoint import export
from epochfence.checkpoint.file import read_export, write_rank_file, write_rank_header
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import StorageError
from epochfence.state.manifest import split_chunks
from epochfence.state.shard import Shard
from epochfence.storage.export_file import ExportFile, get_rank_path


def create_state(seed):
    random = np.random.default_rng(seed)
    sizes = {"a": (50_001, np.uint8), "b": (0, np.int16), "c": (9_001, np.float64)}
    sizes |= {"d": (30_003, np.float16), "e": (7, np.float64), "f": (20_000, np.float32)}
    return {
        name: random.integers(0, 99, size).astype(dtype) for name, (size, dtype) in sizes.items()
    }


def compute_manifest(state):
    with closing(Shard(state)) as shard:
        return shard.compute_manifest()


def test_chunks_in_any_order_give_the_file_of_one_writer(tmp_path):
    manifest = compute_manifest(state := create_state(0))
    info, path = ExportInfo("job", 3, (manifest.checksum,), 9, ()), get_rank_path(tmp_path, 0)
    write_rank_file(tmp_path, 0, state, manifest.tensors, info)
    expected = path.read_bytes()
    write_rank_header(tmp_path, 0, manifest, info)
    file = ExportFile(path, manifest)
    with pytest.raises(StorageError, match="does not match its checksum"):
        file.verify_chunk(1)
    data = memoryview(b"".join(state[spec.name].tobytes() for spec in manifest.tensors))
    for index, chunk in reversed(list(enumerate(split_chunks(data, manifest.chunk_bytes)))):
        file.write_chunk(index, bytes(chunk))
        file.verify_chunk(index)
    assert manifest.chunk_count > 4 and path.read_bytes() == expected


def test_holder_opens_no_file_of_another_state(tmp_path):
    manifest, other = compute_manifest(create_state(0)), compute_manifest(create_state(1))
    write_rank_header(tmp_path, 0, other, ExportInfo("job", 3, (other.checksum,), 9, ()))
    (tmp_path / "notes").write_text("some other file")
    for path in (get_rank_path(tmp_path, 0), tmp_path / "notes"):
        with pytest.raises(StorageError, match="is not an export of the state"):
            ExportFile(path, manifest)


@pytest.mark.parametrize("fault", [None, "killed holder", "local directory", "lost write"])
def test_exporter_fetches_only_what_the_holders_cannot_write(
    start_job, tmp_path, monkeypatch, fault
):
    job, fetched_ranks = start_job(group_count=5, group_size=2), []
    request_holders, export_rank = export._Lease._request_holders, export._Lease.export_rank

    def request_with_fault(lease, location, timeout):
        if fault == "killed holder" and not location.is_verification:
            job.wait_until(lambda status: status.checkpoint_step >= lease._grant.snapshot.step)
            job.kill(*job.get_members(2))
        if fault == "local directory":
            location = export.ExportLocation(str(tmp_path / "absent"))
        if fault == "lost write" and location.is_verification:
            with get_rank_path(Path(location.directory), 1).open("r+b") as file:
                file.seek(-64, 2)
                file.write(b"\xff" * 64)
        return request_holders(lease, location, timeout)

    def record_fetch(lease, directory, rank, info):
        fetched_ranks.append(rank)
        export_rank(lease, directory, rank, info)

    monkeypatch.setattr(export, "MIN_SHARED_EXPORT_BYTES", 0)
    monkeypatch.setattr(export._Lease, "_request_holders", request_with_fault)
    monkeypatch.setattr(export._Lease, "export_rank", record_fetch)
    info = export.export_from_service(job.addresses, job.token, tmp_path / "export")
    assert fetched_ranks == ([0, 1] if fault in ("local directory", "lost write") else [])
    assert [read_export(tmp_path / "export", rank)[1] for rank in range(2)] == [info] * 2
    job.wait_for_more_steps()
