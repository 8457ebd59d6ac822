"""Models the traffic of a network file system: each byte of an export also crosses the link."""

import socket
import socketserver
import struct
import threading
import time
from types import SimpleNamespace

from epochfence.storage import export_file, files

REQUEST = struct.Struct("<QQ")
"""The byte counts of the request's body and of its response."""


class _Handler(socketserver.StreamRequestHandler):
    def handle(self):
        while header := self.rfile.read(REQUEST.size):
            sent_bytes, received_bytes = REQUEST.unpack(header)
            self.server.requests.append((time.monotonic(), sent_bytes, received_bytes))
            self.rfile.read(sent_bytes)
            self.wfile.write(bytes(received_bytes))


class FileServer(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self, address):
        super().__init__(address, _Handler)
        self.requests = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def summarize_traffic(self, start_time):
        """Return the volume of each direction, and when its first and last request arrived."""
        summary = {}
        for name, column in (("write", 1), ("read", 2)):
            rows = [row for row in self.requests if row[0] >= start_time and row[column] > 1]
            if rows:
                summary[f"{name}_mib"] = sum(row[column] for row in rows) / 2**20
                summary[f"first_{name}_seconds"] = rows[0][0] - start_time
                summary[f"last_{name}_seconds"] = rows[-1][0] - start_time
        return summary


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
