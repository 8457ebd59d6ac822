"""Warnings that a remote host can cause at any rate."""

import logging
import math
import time

INTERVAL_SECONDS = 600.0
MAX_LINES_PER_HOST = 16
MAX_LINES = 256
MAX_LINE_LENGTH = 2000


class PeerLog:
    """Logs each text once per host and interval, up to a limit per host and a total one."""

    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._texts: dict[str, set[str]] = {}
        self._line_count = self._omitted_count = 0
        self._reset_at = -math.inf

    def log_warning(self, host: str, text: str, **fields: object) -> None:
        if (now := time.monotonic()) >= self._reset_at:
            if self._omitted_count:
                self._logger.warning("omitted %d warnings about connections", self._omitted_count)
            self._texts, self._reset_at = {}, now + INTERVAL_SECONDS
            self._line_count = self._omitted_count = 0
        text, logged = text[:MAX_LINE_LENGTH], self._texts.get(host, set())
        if text in logged or len(logged) >= MAX_LINES_PER_HOST or self._line_count >= MAX_LINES:
            self._omitted_count += 1
            return
        self._texts[host] = logged | {text}
        self._line_count += 1
        self._logger.warning("%s", text, extra=fields)

    def log_refusal(self, host: str, reason: str, **fields: object) -> None:
        self.log_warning(host, f"refused a connection from {host}: {reason}", **fields)
