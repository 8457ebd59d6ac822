"""Exports an upload from a store. It needs no running job, and loads none of its links."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from epochfence.checkpoint.file import create_tensor_views, select_exported_tensors, write_rank_file
from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.weights import list_chunks
from epochfence.errors import ConfigurationError
from epochfence.objectstore.bucket_process import open_isolated_store
from epochfence.objectstore.chunks import REQUEST_TIMEOUT_SECONDS, UploadedShard, transfer_chunks
from epochfence.objectstore.rebuilding import read_uploads
from epochfence.protocol.schedule import find_batch_position, list_quarantined_batches
from epochfence.protocol.uploads import Upload, UploadLocation
from epochfence.state.memory import allocate_buffer


def find_upload(url: str, step: int | None = None) -> Upload:
    """Return the newest upload, or the newest one of `step`."""
    if not (stored := read_uploads(open_isolated_store(url, REQUEST_TIMEOUT_SECONDS))):
        raise ConfigurationError(f"{url} has no complete upload")
    if uploads := [each for each in stored if step in (None, each.step)]:
        return uploads[-1]
    steps = ", ".join(str(each.step) for each in stored)
    raise ConfigurationError(f"{url} has no upload of step {step}; its steps are: {steps}")


def describe_upload(upload: Upload, *, is_weights_only: bool) -> ExportInfo:
    position = find_batch_position(upload.schedule, upload.step + 1)
    return ExportInfo(
        upload.epoch.job.full_id,
        upload.step,
        upload.snapshot.checksums,
        position.consumed_count,
        position.pending_batch_indexes,
        upload.epoch.job.inputs,
        list_quarantined_batches(upload.schedule),
        skipped_batches=position.skipped_batches,
        is_weights_only=is_weights_only,
    )


def _write_rank(location: UploadLocation, rank: int, info: ExportInfo, directory: Path) -> None:
    shard = UploadedShard(location, rank, info.checksums[rank])
    manifest = shard.read_manifest()
    tensors, extent = select_exported_tensors(manifest.tensors, info)
    buffer, chunk_bytes = allocate_buffer(manifest.byte_count), manifest.chunk_bytes

    def read_chunk(index: int) -> None:
        data = shard.read_chunk(manifest, index)
        buffer.data[index * chunk_bytes : index * chunk_bytes + len(data)] = data

    transfer_chunks(read_chunk, list_chunks(manifest, extent), threading.Event())
    state = create_tensor_views(tensors, buffer[extent])
    write_rank_file(directory, rank, state, manifest.tensors, info)


def write_rank_files(
    location: UploadLocation, info: ExportInfo, directory: Path, parallel_rank_count: int
) -> None:
    """It needs memory for `parallel_rank_count` shards."""
    pool = ThreadPoolExecutor(parallel_rank_count, "epochfence-export")
    try:
        ranks = range(len(info.checksums))
        for future in [pool.submit(_write_rank, location, rank, info, directory) for rank in ranks]:
            future.result()
    finally:
        pool.shutdown(cancel_futures=True)
