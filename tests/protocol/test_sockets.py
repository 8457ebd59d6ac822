import asyncio
import socket
from contextlib import ExitStack

import pytest

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Address
from epochfence.transport.connection import is_process_dead
from epochfence.transport.handshake import Channel, load_token
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import connect_async, connect_blocking, create_listener

TOKEN = "the-token-of-this-test"


async def close_client(client, channel):
    client.close()


async def fetch_peer_host(listener, address, is_blocking):
    server = asyncio.create_task(accept_clients(listener, TOKEN, close_client))
    arguments = (address, Channel.SERVICE, TOKEN)
    connecting = (
        asyncio.to_thread(connect_blocking, *arguments)
        if is_blocking
        else connect_async(*arguments)
    )
    try:
        with await connecting as connection:
            assert not await is_process_dead(address)
            return connection.getpeername()[0]
    finally:
        server.cancel()


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("drops_packets", [False, True])
def test_second_address_of_a_host_is_tried(monkeypatch, is_blocking, drops_packets):
    resolve_host = socket.getaddrinfo

    def resolve_two_addresses(host, *arguments, **options):
        hosts = ["127.0.0.2", "127.0.0.1"] if host == "service.test" else [host]
        return [entry for host in hosts for entry in resolve_host(host, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_two_addresses)
    with ExitStack() as stack:
        listener = stack.enter_context(create_listener("127.0.0.1", [0], TOKEN))
        port = listener.getsockname()[1]
        dead_socket = stack.enter_context(socket.socket())
        dead_socket.bind(("127.0.0.2", port))
        if drops_packets:  # A listener with a full backlog drops SYN packets.
            dead_socket.listen(0)
            stack.enter_context(socket.create_connection(("127.0.0.2", port)))
        address = Address("service.test", port)
        assert asyncio.run(fetch_peer_host(listener, address, is_blocking)) == "127.0.0.1"


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the kernel has no IPv6")
def test_ipv6_wildcard_accepts_ipv4():
    with create_listener("::", [0], TOKEN) as listener:
        address = Address("127.0.0.1", listener.getsockname()[1])
        assert asyncio.run(fetch_peer_host(listener, address, False)) == "127.0.0.1"


def test_token_variable_equals_a_file_with_the_same_contents(tmp_path, monkeypatch):
    (tmp_path / "token").write_text("the-token-of-this-test\n")
    monkeypatch.setenv("EPOCHFENCE_TOKEN", "the-token-of-this-test\n")
    assert (
        load_token()
        == load_token("the-token-of-this-test\r\n")
        == load_token(None, tmp_path / "token")
        == TOKEN
    )
    with pytest.raises(ConfigurationError, match="whitespace only"):
        load_token("\n")
