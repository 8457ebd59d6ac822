"""Samples the status at a fixed interval, and encodes each sample at most once per format."""

import asyncio
import gzip
import logging
from collections.abc import Callable
from functools import cached_property

import msgspec

from epochfence.monitoring.advice import GROUP_STATE_TEXTS
from epochfence.monitoring.metrics import encode_metrics
from epochfence.monitoring.series import ProgressSeries
from epochfence.monitoring.summary import Summary, create_summary, select_transfers
from epochfence.protocol.status import Status

logger = logging.getLogger(__name__)
SAMPLE_INTERVAL_SECONDS = 1.0
MAX_DASHBOARD_TRANSFERS = 32


class Document:
    """A response body that all viewers share."""

    def __init__(self, body: bytes, content_type: str) -> None:
        self.body = body
        self.content_type = content_type

    @cached_property
    def compressed_body(self) -> bytes:
        return gzip.compress(self.body, compresslevel=1)


class Sample:
    """One status. Each format is encoded on its first request."""

    def __init__(self, status: Status, series: ProgressSeries) -> None:
        self._status, self._series = status, series

    @property
    def is_final(self) -> bool:
        return self._summary.phase in ("finished", "stopped")

    @cached_property
    def _summary(self) -> Summary:
        return create_summary(self._status)

    @cached_property
    def status_document(self) -> Document:
        return Document(msgspec.json.encode(self._status), "application/json")

    @cached_property
    def dashboard_document(self) -> Document:
        # Each transfer lists its sources, so a mass heal would make the size quadratic.
        transfers = select_transfers(self._status, MAX_DASHBOARD_TRANSFERS)
        content = {
            "status": msgspec.structs.replace(self._status, transfers=transfers),
            "transfer_count": len(self._status.transfers),
            "summary": self._summary,
            "state_texts": GROUP_STATE_TEXTS,
            "points": self._series.get_points(),
            "stalls": list(self._series.stalls),
        }
        return Document(msgspec.json.encode(content), "application/json")

    @cached_property
    def metrics_document(self) -> Document:
        body = encode_metrics(self._status, self._summary)
        return Document(body, "text/plain; version=0.0.4; charset=utf-8")


class StatusSampler:
    def __init__(self, get_status: Callable[[], Status]) -> None:
        self._get_status = get_status
        self._series = ProgressSeries()
        self.sample: Sample | None = None
        """None while `get_status` fails, so that no stale sample is served as current."""

    def take_sample(self) -> None:
        try:
            status = self._get_status()
            self._series.add_status(status)
        except Exception:
            # An exception that reached the event loop would stop the service.
            logger.exception("cannot sample the status")
            self.sample = None
        else:
            self.sample = Sample(status, self._series)

    async def sample_forever(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            self.take_sample()
