import asyncio
import os
import shutil
import threading
from contextlib import closing

import ml_dtypes
import numpy as np
import pytest
from healing.healing_cluster import JOB_ID, TOKEN, apply_gradients, create_state
from jobs.known_issues import BrokenPromiseError, parametrize_trigger
from msgspec.structs import replace
from safetensors import safe_open
from safetensors.numpy import load_file

from epochfence.checkpoint import export
from epochfence.checkpoint.file import write_rank_file
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import ConfigurationError, ReplayMismatchError, StorageError
from epochfence.protocol import records
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Term
from epochfence.protocol.schedule import truncate_schedule
from epochfence.protocol.service_messages import SnapshotGrant
from epochfence.state.shard import Shard
from epochfence.storage import DiskStore, RecordFile
from epochfence.transport.encryption import SecureSocket
from epochfence.transport.framing import encode_frame
from epochfence.transport.sockets import authenticate_client, create_listener


def stop_job(job, commit_value, has_head_checkpoint=False, epoch_end=None):
    """Record `commit_value` as saved, and the last step as only acknowledged."""
    groups = tuple(range(len(job.holders)))
    epoch = records.EpochRecord(
        records.JobRecord(JOB_ID, len(groups), 1, ("",)),
        1,
        records.Term(),
        groups,
        groups,
        records.Schedule(contributors=groups),
        "start",
    )
    progress = records.ProgressRecord(
        records.CommitRecord(
            commit_value, 1, 0, job.snapshot, has_head_checkpoint=has_head_checkpoint
        ),
        records.Acknowledgement(job.value, 1, 0, None),
        epoch_end=epoch_end,
    )
    for holder in job.holders:
        for name, record in (
            ("membership", records.HardState(epoch=epoch)),
            ("progress", progress),
        ):
            RecordFile(holder.store.directory / name, type(record)).write(record)
        holder.close()


@pytest.fixture
def stopped_job(create_job):
    job = create_job(5)
    job.run_steps(2)
    job.write_checkpoint()
    commit_value = job.run_steps(2)
    job.run_steps(1)
    stop_job(job, commit_value)
    for holder in job.holders[:2]:
        shutil.rmtree(holder.store.directory)
    return job


def test_disks_are_replayed_to_the_last_acknowledged_step(stopped_job, tmp_path):
    output = tmp_path / "export"
    info = export.export_from_disks([stopped_job.directory], output, apply_gradients)
    assert info == ExportInfo(JOB_ID, 5, stopped_job.value.checksums, 25, ())
    tensors = load_file(output / "rank-0.safetensors")
    assert np.array_equal(tensors["weights"], stopped_job.holders[0].state["weights"])
    state = create_state(7, stopped_job.row_count)
    assert export.load_export(output, 0, state) == info
    assert Shard(state).compute_manifest().checksum == info.checksums[0]


def test_older_checkpoint_needs_consent_and_failures_leave_no_output(stopped_job, tmp_path):
    directories, output = [stopped_job.directory], tmp_path / "exports" / "one"
    with pytest.raises(ConfigurationError, match="last checkpoint is of step 2"):
        export.export_from_disks(directories, output)
    with pytest.raises(ReplayMismatchError):
        export.export_from_disks(directories, output, lambda *arguments: None)
    assert list(output.parent.iterdir()) == []
    assert export.export_from_disks(directories, output, allow_older=True).step == 2
    with pytest.raises(ConfigurationError, match="not an empty directory"):
        export.export_from_disks(directories, output, allow_older=True)
    shutil.rmtree(stopped_job.holders[2].store.directory)
    with pytest.raises(StorageError, match="chunks 0-12 of the state of step 2"):
        export.export_from_disks(directories, tmp_path / "two", apply_gradients)


def stop_after_head_checkpoint(job, epoch_end):
    """The commit of step 4 names the checkpoint of step 2, and step 5 is acknowledged."""
    job.run_steps(2)
    job.write_checkpoint()
    named_checkpoint, commit_value = job.snapshot, job.run_steps(2)
    job.write_checkpoint()
    job.run_steps(1)
    job.snapshot = named_checkpoint
    stop_job(job, commit_value, has_head_checkpoint=True, epoch_end=epoch_end)
    return [job.directory]


@pytest.mark.parametrize("is_same_history", [True, False])
def test_allow_older_falls_back_to_a_retained_checkpoint(create_job, tmp_path, is_same_history):
    job, points = create_job(3), []
    for _ in range(2):
        commit = records.CommitRecord(job.run_steps(2), 1, 0, job.write_checkpoint())
        schedule = truncate_schedule(records.Schedule(contributors=(0, 1)), job.value.step + 1)
        points.append(records.RestorePoint(commit, schedule, (0, 1, 2), 0.0))
    job.snapshot = job.run_steps(2).snapshot  # No disk has this checkpoint.
    stop_job(job, job.value)
    file = RecordFile(job.holders[0].store.directory / "membership", records.HardState)
    history_key = (JOB_ID, 0, 0 if is_same_history else 2)
    record = records.RestorePoints(history_key, points=tuple(points))
    file.write(replace(file.load(), restore_points=record))
    if is_same_history:
        info = export.export_from_disks([job.directory], tmp_path / "export", allow_older=True)
        assert info == ExportInfo(JOB_ID, 4, points[1].commit.value.checksums, 8, ())
    else:
        with pytest.raises(StorageError, match="cannot rebuild step 6"):
            export.export_from_disks([job.directory], tmp_path / "export", allow_older=True)


@parametrize_trigger("copy_function", shutil.copy2, os.link, "the backup shares the lock files")
def test_backup_is_exported_while_the_original_is_open(stopped_job, tmp_path, copy_function):
    backup = tmp_path / "backup"
    shutil.copytree(stopped_job.directory, backup, copy_function=copy_function)
    with closing(DiskStore(stopped_job.holders[2].store.directory)):
        try:
            info = export.export_from_disks([backup], tmp_path / "export", apply_gradients)
        except StorageError as error:
            assert "locked by another process" in str(error)
            raise BrokenPromiseError(error) from error
    assert info.step == 5


def test_step_after_the_recorded_end_is_not_exported(create_job, tmp_path):
    directories = stop_after_head_checkpoint(create_job(3), records.EpochEnd(Term(), 1, 4))
    assert export.export_from_disks(directories, tmp_path / "one").step == 4
    assert export.export_from_disks(directories, tmp_path / "two", apply_gradients).step == 4


@pytest.mark.parametrize(
    "epoch_end", [None, records.EpochEnd(Term(1, 1), 1, 4), records.EpochEnd(Term(), 1, 3)]
)
def test_claimed_step_follows_the_head_checkpoint(create_job, tmp_path, epoch_end):
    directories, replayed_steps = stop_after_head_checkpoint(create_job(3), epoch_end), []

    def apply_update(state, gradients, step_index):
        replayed_steps.append(step_index)
        apply_gradients(state, gradients, step_index)

    with pytest.raises(ConfigurationError, match=r"may have been saved is 5, .* is of step 4"):
        export.export_from_disks(directories, tmp_path / "one")
    assert export.export_from_disks(directories, tmp_path / "one", allow_older=True).step == 4
    assert export.export_from_disks(directories, tmp_path / "two", apply_update).step == 5
    assert replayed_steps == [5]


def test_export_without_a_batch_count_has_no_position():
    with pytest.raises(ConfigurationError, match="step 2 of job j has no batch position"):
        _ = ExportInfo("j", 2, ("",), None).batch_position


def test_every_dtype_and_memory_order_round_trips_and_corruption_is_refused(tmp_path):
    state = {
        "bfloat16": np.arange(3).astype(ml_dtypes.bfloat16),
        "complex": np.array([1 + 2j]),
        "records": np.array([(1, 2.5)], "u1,f8"),
        "permuted": np.arange(24.0).reshape(2, 3, 4).transpose(1, 2, 0),
        "scalar": np.array(True),
        "empty": np.zeros((2, 0)),
    }
    manifest = Shard(state).compute_manifest()
    write_rank_file(
        tmp_path, 0, state, manifest.tensors, ExportInfo("j", 1, (manifest.checksum,), 4)
    )
    path = tmp_path / "rank-0.safetensors"
    with safe_open(path, "numpy") as file:
        assert np.array_equal(file.get_tensor("permuted"), state["permuted"])
        assert file.metadata()["checksum"] == manifest.checksum
    loaded = {name: np.zeros(array.shape, array.dtype) for name, array in state.items()}
    export.load_export(tmp_path, 0, loaded)
    assert all(np.array_equal(loaded[name], state[name]) for name in state)
    with pytest.raises(ConfigurationError, match="'scalar'"):
        export.load_export(tmp_path, 0, {**loaded, "scalar": np.zeros(2)})
    path.write_bytes(path.read_bytes()[:-1] + b"\x55")
    with pytest.raises(StorageError, match="checksum"):
        export.load_export(tmp_path, 0, loaded)


def serve_grants(listener, job, connection_count):
    """Step the job for each client, and grant first in an epoch that the sources reject."""

    async def serve_clients():
        loop = asyncio.get_running_loop()
        for _ in range(connection_count):
            accepted, _ = await asyncio.wait_for(loop.sock_accept(listener), 60)
            with SecureSocket(fileno=accepted.detach()) as client:
                client.setblocking(False)
                await authenticate_client(client, TOKEN)
                info = ServiceInfo(Term(1), JOB_ID, True, True, (), {})
                await loop.sock_sendall(client, client.encryptor.encrypt_bytes(encode_frame(info)))
                job.run_steps(1)
                sources = {group: (each.address,) for group, each in enumerate(job.holders)}
                for epoch in (1, 2):
                    grant = SnapshotGrant(JOB_ID, epoch, job.write_checkpoint(), 7, sources)
                    await loop.sock_sendall(
                        client, client.encryptor.encrypt_bytes(encode_frame(grant))
                    )
                while await loop.sock_recv(client, 4096):
                    continue

    asyncio.run(serve_clients())


def test_running_job_is_exported_once_and_periodically(create_job, tmp_path):
    job = create_job(4)
    for holder in job.holders:
        holder.server.set_epoch(JOB_ID, 2)
    stopped, directory = threading.Event(), tmp_path / "periodic"
    with closing(create_listener("127.0.0.1", [0], TOKEN)) as listener:
        service = threading.Thread(target=serve_grants, args=(listener, job, 4))
        service.start()
        addresses = [records.Address(*listener.getsockname())]
        info = export.export_from_service(addresses, TOKEN, tmp_path / "once")
        export.export_periodically(
            addresses, TOKEN, directory, 0.01, 2, stopped, lambda _, i: i.step < 4 or stopped.set()
        )
        service.join()
    assert export.load_export(tmp_path / "once", 0, create_state(1, job.row_count)) == info
    assert sorted(path.name for path in directory.iterdir()) == [f"step-{n:010d}" for n in (3, 4)]
