"""Models the traffic of a network file system: each byte of an export also crosses the link."""

import socket
import socketserver
import struct
import threading
from types import SimpleNamespace

from epochfence.storage import export_file, files

REQUEST = struct.Struct("<QQ")
"""The byte counts of the request's body and of its response."""


class _Handler(socketserver.StreamRequestHandler):
    def handle(self):
        while header := self.rfile.read(REQUEST.size):
            sent_bytes, received_bytes = REQUEST.unpack(header)
            self.rfile.read(sent_bytes)
            self.wfile.write(bytes(received_bytes))


def start_server(address):
    server = socketserver.ThreadingTCPServer(address, _Handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()


def route_exports_through(address):
    """Make this process's reads and writes of exports wait for such a transfer to `address`."""
    local = threading.local()

    def transfer_bytes(sent_bytes, received_bytes):
        if not hasattr(local, "stream"):
            local.stream = socket.create_connection(address).makefile("rwb")
        local.stream.write(REQUEST.pack(sent_bytes, received_bytes) + bytes(sent_bytes))
        local.stream.flush()
        local.stream.read(received_bytes)

    def write_at(descriptor, offset, views):
        transfer_bytes(sum(map(len, views)), 1)
        files.write_at(descriptor, offset, views)

    def read_at(descriptor, offset, views):
        transfer_bytes(0, sum(map(len, views)))
        files.read_at(descriptor, offset, views)

    export_file.files = SimpleNamespace(**vars(files) | {"write_at": write_at, "read_at": read_at})
