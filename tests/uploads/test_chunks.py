"""One rank's chunks in a store."""

from contextlib import closing
from threading import Event

import numpy as np
import pytest

from epochfence.objectstore import chunks as chunks_module
from epochfence.objectstore.chunks import UploadedShard
from epochfence.objectstore.client import DirectoryStore, StoreError
from epochfence.protocol.uploads import UploadLocation
from epochfence.state.manifest import split_chunks
from epochfence.state.shard import Shard

WEIGHTS = np.arange(100_000, dtype=np.float32)


def upload_weights(url, indexes=None):
    with closing(Shard({"weights": WEIGHTS.copy()})) as shard:
        manifest = shard.compute_manifest()
    chunks = list(map(bytes, split_chunks(memoryview(WEIGHTS.tobytes()), manifest.chunk_bytes)))
    uploaded = UploadedShard(UploadLocation(url, "name"), 0, manifest.checksum)
    indexes = range(len(chunks)) if indexes is None else indexes
    uploaded.write_chunks(manifest, indexes, chunks.__getitem__, lambda: None, Event())
    return b"".join(uploaded.read_chunk(manifest, index) for index in indexes)


def test_all_chunks_are_read_back_unchanged(checkpoint_url):
    assert upload_weights(checkpoint_url) == WEIGHTS.tobytes()
    assert upload_weights(checkpoint_url, []) == b""


@pytest.mark.parametrize("index", [0, 11, 24])
@pytest.mark.parametrize("fault", ["does not match its checksum", "is missing", "refused"])
def test_write_fails_unless_the_store_returns_every_chunk(tmp_path, monkeypatch, index, fault):
    write_object = DirectoryStore.write_object

    def write_with_fault(store, key, data):
        if not key.endswith(f"/chunk-{index}"):
            write_object(store, key, data)
        elif fault == "refused":
            raise StoreError(f"{key} refused")
        elif fault != "is missing":
            write_object(store, key, data[:-1] + b"?")

    monkeypatch.setattr(DirectoryStore, "write_object", write_with_fault)
    monkeypatch.setattr(chunks_module, "RETRY_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(StoreError, match=f"chunk-{index} {fault}") as error:
        upload_weights(f"file://{tmp_path}")
    assert "write_chunks" in [entry.name for entry in error.traceback]
