"""The metadata of a format 1 export has no checksum."""

import re
import tarfile
from pathlib import Path

import pytest

from epochfence.errors import StorageError
from epochfence.healing.export.file import read_export


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="format 1 has no checksum")
def test_flipped_bit_in_the_batch_count_of_a_format_1_export_is_detected(tmp_path):
    with tarfile.open(Path(__file__).with_name("stored_data") / "version-0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    path = min(tmp_path.glob("**/export/*.safetensors"))
    content = bytearray(path.read_bytes())
    content[re.search(rb"batch_count\D+\d", content).end() - 1] ^= 2
    path.write_bytes(content)
    with pytest.raises(StorageError):
        read_export(path.parent, 0)
