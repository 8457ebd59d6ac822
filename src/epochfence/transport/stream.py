"""The system calls that move a connection's bytes outside an event loop.

No other package reads or writes a network socket, so only this and `Connection` encrypt.
"""

import math
import os
import socket
import threading
from collections.abc import Sequence

from epochfence.transport.encryption import get_decryptor, get_encryptor

FILE_PART_BYTES = 1 << 20


class _FileBuffer(threading.local):
    """Each thread reuses its buffer, which therefore stays in the cache."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(FILE_PART_BYTES))


_file_buffer = _FileBuffer()


def send_bytes(connection: socket.socket, data: bytes) -> None:
    encryptor = get_encryptor(connection)
    connection.sendall(encryptor.encrypt_bytes(data) if encryptor else data)


def send_buffers(
    connection: socket.socket,
    buffers: Sequence[bytes | memoryview],
    flags: int = 0,
    deadline: float = math.inf,
) -> int:
    """Return the number of bytes of `buffers` that one system call sent.

    With encryption there is a call per record, and none but the first starts after `deadline`.
    """
    if encryptor := get_encryptor(connection):
        return encryptor.send_buffers(connection, buffers, flags, deadline)
    return connection.sendmsg(buffers, (), flags)


def send_file_part(connection: socket.socket, descriptor: int, offset: int, byte_count: int) -> int:
    """Return the number of bytes that one system call sent, which is 0 at the end of the file."""
    if get_encryptor(connection):
        buffer = _file_buffer.view[:byte_count]
        byte_count = os.preadv(descriptor, [buffer], offset)
        unsent = buffer[:byte_count]
        while unsent:
            unsent = unsent[send_buffers(connection, [unsent]) :]
        return byte_count
    return os.sendfile(connection.fileno(), descriptor, offset, byte_count)


def receive_buffers(connection: socket.socket, buffers: list[memoryview], flags: int = 0) -> int:
    """Return the number of bytes that one system call received, which is positive."""
    if decryptor := get_decryptor(connection):
        return decryptor.receive_buffers(connection, buffers, flags)
    byte_count = connection.recvmsg_into(buffers, 0, flags)[0]
    if not byte_count:
        raise ConnectionResetError("the remote side closed the connection")
    return byte_count


def receive_exactly(connection: socket.socket, byte_count: int) -> bytes:
    buffer = bytearray(byte_count)
    unfilled = memoryview(buffer)
    while unfilled:
        unfilled = unfilled[receive_buffers(connection, [unfilled], socket.MSG_WAITALL) :]
    return bytes(buffer)
