"""Resolves host names, and keeps a slow name server out of the connection timeouts."""

import logging
import os
import socket
import threading
import time
from contextlib import suppress

logger = logging.getLogger(__name__)
SLOW_LOOKUP_SECONDS = 0.5
_slow_results: dict[str, list[str]] = {}
"""The IP addresses of each host whose last lookup exceeded SLOW_LOOKUP_SECONDS."""
_refreshing_hosts: set[str] = set()
os.register_at_fork(after_in_child=_refreshing_hosts.clear)


def _query_resolver(host: str) -> list[str]:
    started_at = time.monotonic()
    try:
        entries = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    except OSError:
        _slow_results.pop(host, None)
        raise
    entries = sorted(entries, key=lambda entry: entry[0])
    ip_addresses = list(dict.fromkeys(str(entry[4][0]) for entry in entries))
    # The lookup of an IP address asks no server, so only this process can have delayed it.
    if (seconds := time.monotonic() - started_at) <= SLOW_LOOKUP_SECONDS or host in ip_addresses:
        _slow_results.pop(host, None)
        return ip_addresses
    if host not in _slow_results:
        logger.warning(
            "resolving the host name %r took %.1f s; check the DNS server", host, seconds
        )
    _slow_results[host] = ip_addresses
    return ip_addresses


def _refresh_result(host: str) -> None:
    try:
        with suppress(OSError):  # The next caller repeats the lookup and receives its error.
            _query_resolver(host)
    finally:
        _refreshing_hosts.discard(host)


def resolve_host(host: str) -> list[str]:
    """Return the IP addresses of `host`, IPv4 first. Raises OSError.

    After a slow lookup, this returns its result at once and repeats it in the background.
    """
    if (ip_addresses := _slow_results.get(host)) is None:
        return _query_resolver(host)
    if host not in _refreshing_hosts:
        _refreshing_hosts.add(host)
        try:
            threading.Thread(target=_refresh_result, args=(host,), daemon=True).start()
        except RuntimeError:  # The thread limit is reached, and the next call retries.
            _refreshing_hosts.discard(host)
    return ip_addresses
