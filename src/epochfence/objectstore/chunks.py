"""Writes and reads one rank's part of an upload. Every object is verified by its checksum."""

import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, zip_longest
from threading import Event
from typing import TypeVar

from epochfence.objectstore.bucket_process import open_isolated_store
from epochfence.objectstore.client import StoreError
from epochfence.objectstore.index import UPLOADS_PREFIX, get_marker_key
from epochfence.protocol.uploads import UploadLocation
from epochfence.state.manifest import Manifest, decode_manifest

REQUEST_TIMEOUT_SECONDS = 60.0
"""It suffices for four concurrent chunks of 8 MiB on a link of 5 Mbit/s."""
MARKER_TIMEOUT_SECONDS = 10.0
"""The stripe of a holder whose mount hangs passes to the next holder after three of these."""
RETRY_TIMEOUT_SECONDS = 20.0
"""An upload repeats a failed request until none of its requests has succeeded for this long."""
RETRY_DELAY_SECONDS = 0.5
STREAM_COUNT = 4
POLL_SECONDS = 0.1
_Result = TypeVar("_Result")


def transfer_chunks(
    transfer_chunk: Callable[[int], None],
    indexes: Sequence[int],
    cancelled: Event,
    failed: Event | None = None,
) -> None:
    """Call `transfer_chunk` on STREAM_COUNT threads until `cancelled`. An error sets `failed`."""
    failed = failed or Event()

    def run_transfer(index: int) -> None:
        try:
            if not (failed.is_set() or cancelled.is_set()):
                transfer_chunk(index)
        except BaseException:
            failed.set()
            raise

    with ThreadPoolExecutor(STREAM_COUNT, "epochfence-store") as pool:
        for future in [pool.submit(run_transfer, index) for index in indexes]:
            future.result()


class UploadedShard:
    """Thread-safe. Each method raises StoreError."""

    def __init__(
        self, location: UploadLocation, rank: int, checksum: str, cancelled: Event | None = None
    ) -> None:
        self._cancelled = cancelled or Event()
        self._store = open_isolated_store(location.url, REQUEST_TIMEOUT_SECONDS, self._cancelled)
        self._is_uploading, self._progress_at = False, -math.inf
        self._prefix = f"{UPLOADS_PREFIX}/{location.name}/rank-{rank}"
        self._index_id, self.checksum = location.index_id, checksum

    def check_shared_store(self) -> None:
        """A write to a directory that is not mounted here would succeed, and be read back."""
        store = open_isolated_store(self._store.url, MARKER_TIMEOUT_SECONDS, self._cancelled)
        if store.read_object(key := get_marker_key(self._index_id)) is None:
            raise StoreError(
                f"{store.url} on this machine is not the store of the service, or its {key} was "
                "deleted; mount it, or use the service's endpoint"
            )

    def _repeat_request(self, request: Callable[[], _Result]) -> _Result:
        """A failure makes the next holder upload the whole stripe, which may have many chunks."""
        while True:
            try:
                result = request()
            except StoreError:
                is_advancing = time.monotonic() < self._progress_at + RETRY_TIMEOUT_SECONDS
                if not is_advancing or self._cancelled.wait(RETRY_DELAY_SECONDS):
                    raise
            else:
                self._progress_at = time.monotonic() if self._is_uploading else -math.inf
                return result

    def _read_object(self, name: str) -> bytes | None:
        return self._repeat_request(partial(self._store.read_object, f"{self._prefix}/{name}"))

    def _write_object(self, name: str, data: bytes) -> None:
        self._is_uploading = True
        self._repeat_request(partial(self._store.write_object, f"{self._prefix}/{name}", data))

    def _create_error(self, name: str, data: bytes | None) -> StoreError:
        problem = "is missing" if data is None else "does not match its checksum"
        return StoreError(f"{self._store.url}/{self._prefix}/{name} {problem}")

    def read_manifest(self) -> Manifest:
        data = self._read_object("manifest")
        if data is None or (manifest := decode_manifest(data, self.checksum)) is None:
            raise self._create_error("manifest", data)
        return manifest

    def read_chunk(self, manifest: Manifest, index: int) -> bytes:
        data = self._read_object(f"chunk-{index}")
        if data is None or not manifest.verify_chunk(index, memoryview(data)):
            raise self._create_error(f"chunk-{index}", data)
        return data

    def write_manifest(self, manifest: Manifest) -> None:
        self._write_object("manifest", manifest.encoding)
        self.read_manifest()

    def write_chunks(
        self,
        manifest: Manifest,
        indexes: Sequence[int],
        load_chunk: Callable[[int], bytes],
        wait_for_link: Callable[[], None],
        cancelled: Event,
    ) -> None:
        """Read each chunk back, since the upload may become its only copy.

        Reads alternate with the writes of later chunks, so that both directions of the link are
        busy at the same time, and delay the all-reduce only once.
        """
        write_ended = {index: Event() for index in indexes}
        written: set[int] = set()
        failed = Event()

        def write_chunk(index: int) -> None:
            try:
                data = load_chunk(index)
                wait_for_link()
                self._write_object(f"chunk-{index}", data)
                written.add(index)
            finally:
                write_ended[index].set()

        def verify_chunk(index: int) -> None:
            wait_for_link()
            # A write is skipped after a cancellation or an error, and then sets no event.
            while not (
                write_ended[index].wait(POLL_SECONDS) or failed.is_set() or cancelled.is_set()
            ):
                continue
            if index in written:
                self.read_chunk(manifest, index)

        writes = [partial(write_chunk, index) for index in indexes]
        reads = [partial(verify_chunk, index) for index in indexes]
        lead = STREAM_COUNT // 2
        pairs = chain.from_iterable(zip_longest(writes[lead:], reads))
        requests = [*writes[:lead], *filter(None, pairs)]
        transfer_chunks(
            lambda position: requests[position](), range(len(requests)), cancelled, failed
        )
