import json
from contextlib import closing

import numpy as np
import pytest

from epochfence.checkpoint.file import find_export_info, get_rank_path, read_export, write_rank_file
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import StorageError
from epochfence.state.shard import Shard


@pytest.fixture
def rank_path(tmp_path):
    state = {"weights": np.arange(6.0).reshape(2, 3), "count": np.ones(1, np.int32)}
    with closing(Shard(state)) as shard:
        manifest = shard.compute_manifest()
    info = ExportInfo("job", 20, (manifest.checksum,), 60, (57,))
    write_rank_file(tmp_path, 0, state, manifest.tensors, info)
    assert read_export(tmp_path, 0)[1] == info
    return get_rank_path(tmp_path, 0)


def test_every_flipped_bit_is_detected(rank_path):
    with rank_path.open("r+b", buffering=0) as file:
        for offset, byte in enumerate(file.read()):
            for bit in range(8):
                file.seek(offset)
                file.write(bytes([byte ^ 1 << bit]))
                with pytest.raises(StorageError):
                    read_export(rank_path.parent, 0)
            file.seek(offset)
            file.write(bytes([byte]))


@pytest.mark.parametrize("defect", ["nested_json", "nested_dtype", "numeric_metadata"])
def test_malformed_header_raises_storage_error(rank_path, defect):
    contents = rank_path.read_bytes()
    data_offset = 8 + int.from_bytes(contents[:8], "little")
    header = json.loads(contents[8:data_offset])
    metadata = header["__metadata__"]
    metadata.pop("header_checksum", None)
    metadata["epochfence_format"] = "1"
    if defect == "nested_dtype":
        metadata["tensors"] = metadata["tensors"].replace("int32", "[" + "-" * 100_000 + "1]")
    else:
        metadata["checksums"] = 1
    encoding = b"[" * 100_000 if defect == "nested_json" else json.dumps(header).encode()
    rank_path.write_bytes(len(encoding).to_bytes(8, "little") + encoding + contents[data_offset:])
    with pytest.raises(StorageError, match="not a valid export"):
        read_export(rank_path.parent, 0)


def test_only_the_owner_can_read_an_export(rank_path):
    assert rank_path.stat().st_mode & 0o777 == 0o600


def test_corrupt_metadata_does_not_attribute_an_export_to_another_job(rank_path):
    rank_path.write_bytes(rank_path.read_bytes().replace(b'"60"', b'"20"'))
    with pytest.raises(StorageError, match="header checksum"):
        read_export(rank_path.parent, 0)
    assert find_export_info(rank_path.parent) is None
