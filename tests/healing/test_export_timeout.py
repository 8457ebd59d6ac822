"""An export's timeout also covers sources that never answer."""

import socket
from unittest.mock import Mock

import pytest

from epochfence.errors import StorageError
from epochfence.healing import export
from epochfence.protocol.records import Address, Snapshot
from epochfence.protocol.service_messages import SnapshotGrant


def test_silent_source_ends_the_export_before_the_fetcher_gives_up(monkeypatch, tmp_path):
    def receive_message(timeout):
        if grants:
            return grants.pop()
        raise TimeoutError

    monkeypatch.setattr(export, "connect_service", lambda *_: Mock(receive_message=receive_message))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = Address(*listener.getsockname())
        grants = [SnapshotGrant("job", 1, Snapshot(3, ("0" * 32,)), 9, {0: (address,)})]
        with pytest.raises(StorageError, match=rf"within timeout=0.3 s.*{address}"):
            export.export_from_service([address], "", tmp_path / "export", timeout=0.3)
    assert not list(tmp_path.iterdir())
