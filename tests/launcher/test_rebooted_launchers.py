"""A power loss leaves a launcher's connection open until its host has started the next one."""

from unittest.mock import Mock

import pytest

from epochfence.launcher import rendezvous
from epochfence.protocol.service_messages import Refusal


@pytest.mark.parametrize(
    ("host_name", "kernel_id", "is_pooled", "incident_count"),
    [
        ("node1", "second", False, 0),
        ("node1", "second", True, 0),
        ("node1", "first", False, 1),
        ("node2", "second", False, 1),
    ],
    ids=["reboot", "reboot in a pool", "second process", "second host"],
)
def test_only_another_process_is_a_refusal(
    monkeypatch, host_name, kernel_id, is_pooled, incident_count
):
    record_refusal, connections = Mock(), [Mock(), Mock()]
    server = rendezvous.RendezvousServer(record_refusal)
    for index, (name, kernel) in enumerate([("node1", "first"), (host_name, kernel_id)]):
        monkeypatch.setattr(rendezvous.socket, "gethostname", Mock(return_value=name))
        read_id = Mock(return_value=(kernel, ""))
        monkeypatch.setattr(rendezvous, "read_machine_id", read_id, raising=False)
        state = rendezvous.RendezvousClient(0, 1, 2, is_pooled=is_pooled)._state
        server._handle_state(rendezvous._Peer(connections[index], state, float(index)))
    assert record_refusal.call_count == incident_count
    refusal = Refusal("another process replaced launcher 1 of group 0")
    connections[0].send_message.assert_called_once_with(refusal)
    assert [connection.close.call_count for connection in connections] == [1, 0]
