"""A source withholds a chunk after an error of its disk, but not after one of its client."""

import socket
from unittest.mock import Mock

import pytest

from epochfence.healing.server import _send_file_range


@pytest.mark.parametrize("has_file", [True, False])
def test_closed_connection_is_not_a_read_error(tmp_path, has_file):
    entry = Mock(path=tmp_path / "stripe")
    if has_file:
        entry.path.write_bytes(bytes(100))
    manifest = Mock(chunk_bytes=100, get_chunk_bytes=lambda _: 100)
    connection, client = socket.socketpair()
    client.close()
    with connection, pytest.raises(BrokenPipeError if has_file else FileNotFoundError):
        _send_file_range(connection, manifest, entry, 0, range(1))
    assert entry.record_read_error.called is not has_file
