"""The metadata of a format 1 export has no checksum."""

import re
import tarfile
from pathlib import Path

import pytest

from epochfence.checkpoint.file import read_export
from epochfence.errors import ConfigurationError


def test_flipped_bit_in_the_batch_count_of_a_format_1_export_is_not_used_silently(tmp_path):
    with tarfile.open(Path(__file__).with_name("stored_data") / "version-0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    path = min(tmp_path.glob("**/export/*.safetensors"))
    content = bytearray(path.read_bytes())
    content[re.search(rb"batch_count\D+\d", content).end() - 1] ^= 2
    path.write_bytes(content)
    _, info = read_export(path.parent, 0)
    with pytest.raises(ConfigurationError, match="allow_unverified=True"):
        _ = info.batch_position
