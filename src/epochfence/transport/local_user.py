"""Identifies the user at the other end of a loopback connection, which replaces a token."""

import os
import socket
import struct

from epochfence.errors import RefusedError

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_ALL_STATES, _NO_COOKIE = 2**32 - 1, 2**64 - 1
_ENDPOINTS = struct.Struct("!HH16s16s")
_REQUEST = struct.Struct(f"=IHH8xBB2xI{_ENDPOINTS.size}s4xQ")
"""nlmsghdr and inet_diag_req_v2 of sock_diag(7)."""
_RESPONSE = struct.Struct("=4xH10x4x4s56xII")
"""The type in nlmsghdr, and the ports, the user and the inode in inet_diag_msg."""


def _find_peer_user(connection: socket.socket) -> int | None:
    """Return None if no process of this network namespace has the other end open."""
    peer, local = connection.getpeername(), connection.getsockname()
    hosts = (socket.inet_pton(connection.family, address[0]) for address in (peer, local))
    endpoints = _ENDPOINTS.pack(peer[1], local[1], *hosts)
    header = (_REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    query = (connection.family, socket.IPPROTO_TCP, _ALL_STATES, endpoints, _NO_COOKIE)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(_REQUEST.pack(*header, *query))
        response = kernel.recv(_RESPONSE.size).ljust(_RESPONSE.size)
    message_type, ports, user_id, inode = _RESPONSE.unpack(response)
    # The kernel may answer with a listener, and reports a closed socket as root's, with no inode.
    is_peer = message_type == _SOCK_DIAG_BY_FAMILY and endpoints.startswith(ports) and inode
    return user_id if is_peer else None


def is_trusted_peer(connection: socket.socket) -> bool:
    """Return whether this process's user or root owns the other end. Raises OSError."""
    if (user_id := _find_peer_user(connection)) is None:
        raise ConnectionResetError(
            "the remote side closed the connection, or its user cannot be identified and the job "
            "needs a token"
        )
    return user_id in (0, os.geteuid())


def check_server_user(connection: socket.socket) -> None:
    """Raises OSError or RefusedError."""
    if not is_trusted_peer(connection):
        raise RefusedError(
            "the remote side belongs to another user; without a token, run this as that user"
        )
