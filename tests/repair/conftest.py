import asyncio
import threading
from contextlib import ExitStack

import pytest

from epochfence.protocol.records import Address
from epochfence.repair.server import ResultServer
from epochfence.transport import handshake
from epochfence.transport.credentials import Credentials
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

TOKEN = "token"


@pytest.fixture
def serve_results():
    # A member has stretched its token before any repair, so that counts toward no timeout.
    handshake._create_state(Credentials(TOKEN), b"")
    loop = asyncio.new_event_loop()
    (thread := threading.Thread(target=loop.run_forever)).start()

    async def cancel_tasks():
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def start_server(results):
        server, listener = ResultServer(), create_listener("127.0.0.1", [0], TOKEN)
        server.results = results
        resources.callback(server.close)
        resources.enter_context(listener)

        async def pass_socket(accepted, _channel):
            server.accept(accepted)

        asyncio.run_coroutine_threadsafe(accept_clients(listener, TOKEN, pass_socket), loop)
        return Address(*listener.getsockname())

    with ExitStack() as resources:
        yield start_server
        asyncio.run_coroutine_threadsafe(cancel_tasks(), loop).result(60)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()
