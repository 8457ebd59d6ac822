"""An export's timeout also covers sources that never answer."""

import socket
import threading
import time
from unittest.mock import Mock

import pytest

from epochfence.checkpoint import export
from epochfence.errors import StorageError
from epochfence.protocol.records import Address, Snapshot
from epochfence.protocol.service_messages import ExportHeartbeat, SnapshotGrant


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


def test_heartbeats_stop_while_a_write_is_blocked(monkeypatch, tmp_path):
    def receive_message(timeout):
        if grants:
            return grants.pop()
        polled.set()
        raise TimeoutError

    def count_new_heartbeats():
        client.send_message.reset_mock()
        for _ in range(3):
            polled.clear()
            assert polled.wait(30)
        return sum(call.args == (ExportHeartbeat(),) for call in client.send_message.call_args_list)

    def fetch_state(*_, **__):
        counts.append(count_new_heartbeats())
        return {}, Mock()

    def write_rank_file(*_):
        time.sleep(timeout)
        count_new_heartbeats()  # One may have been due just before the timeout.
        counts.append(count_new_heartbeats())

    timeout, counts, polled = 1, [], threading.Event()
    grants = [SnapshotGrant("job", 1, Snapshot(3, ("0" * 32,)), 9, {})]
    client = Mock(receive_message=receive_message)
    monkeypatch.setattr(export, "connect_service", lambda *_: client)
    monkeypatch.setattr(export, "HEARTBEAT_SECONDS", 0)
    monkeypatch.setattr(export, "_fetch_state", fetch_state)
    monkeypatch.setattr(export, "write_rank_file", write_rank_file)
    # Each poll sees new bytes, so the fetch never times out.
    fetcher = Mock(missing={})
    fetcher.fetch_manifests.return_value = [Mock(byte_count=0, tensors=())]
    type(fetcher).state_bytes = property(lambda _: time.monotonic_ns())
    monkeypatch.setattr(export, "Fetcher", lambda _: fetcher)
    export.export_from_service([], "", tmp_path / "export", timeout)
    assert counts[0] > 0 == counts[1]
