"""The probe of a link between two members."""

import asyncio

import pytest

from epochfence.protocol.records import Address
from epochfence.transport import link_probe
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

TOKEN = "5f1c9a7e03b84d62a9e1c7f05b3d8e24"


async def run_probe(token, on_client):
    with create_listener("127.0.0.1", [0], token) as listener:
        acceptor = asyncio.create_task(accept_clients(listener, token, on_client))
        try:
            return await link_probe.probe_link(Address(*listener.getsockname()), token)
        finally:
            acceptor.cancel()
            await asyncio.wait([acceptor])


@pytest.mark.parametrize("token", ["", TOKEN])
def test_working_link_passes(monkeypatch, token):
    monkeypatch.setattr(link_probe, "PROBE_TIMEOUT_SECONDS", 60)
    assert asyncio.run(run_probe(token, lambda client, _: link_probe.answer_probe(client)))


def test_link_that_delivers_only_the_handshake_fails():
    clients = []

    async def ignore_payload(client, _):
        clients.append(client)

    assert not asyncio.run(run_probe(TOKEN, ignore_payload))
    for client in clients:
        client.close()
