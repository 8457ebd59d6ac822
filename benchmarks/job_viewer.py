"""An operator who reads a job's status, dashboard and metrics while a benchmark times rounds."""

import http.client
import socket
import statistics
import time
from collections import defaultdict
from contextlib import closing

from epochfence.transport.client import fetch_status
from epochfence.transport.framing import encode_payload

INTERVAL_SECONDS = 1.0
PATHS = {"dashboard": "/api/dashboard", "metrics": "/metrics"}


class JobViewer:
    def __init__(self, cluster, is_enabled):
        """Create it before the first service starts."""
        self._cluster, self._is_enabled = cluster, is_enabled
        if is_enabled:
            with socket.create_server(("127.0.0.1", 0)) as probe:
                self._port = probe.getsockname()[1]
            cluster.services[0].command.append(f"--http=127.0.0.1:{self._port}")

    def _fetch_document(self, name):
        if name == "status":
            return encode_payload(fetch_status(self._cluster.addresses, self._cluster.token))
        with closing(http.client.HTTPConnection("127.0.0.1", self._port)) as connection:
            connection.request("GET", PATHS[name])
            if (response := connection.getresponse()).status != http.HTTPStatus.OK:
                raise OSError(f"{PATHS[name]} has status {response.status}, expected 200")
            return response.read()

    def watch_job(self, seconds):
        """Return after `seconds`, with the median time and the size of each document."""
        deadline, durations, figures = time.monotonic() + seconds, defaultdict(list), {}
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(INTERVAL_SECONDS, remaining_seconds))
            for name in ("status", *PATHS) if self._is_enabled else ():
                started_at = time.monotonic()
                figures[f"{name}_bytes"] = len(self._fetch_document(name))
                durations[f"{name}_ms"].append(1000 * (time.monotonic() - started_at))
        return figures | {name: statistics.median(values) for name, values in durations.items()}
