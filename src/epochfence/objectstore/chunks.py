"""Writes and reads one rank's part of an upload. Every object is verified by its checksum."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, zip_longest
from threading import Event

from epochfence.objectstore.client import StoreError, open_store
from epochfence.objectstore.index import UPLOADS_PREFIX, get_marker_key
from epochfence.protocol.uploads import UploadLocation
from epochfence.state.manifest import Manifest, decode_manifest

REQUEST_TIMEOUT_SECONDS = 60.0
"""It suffices for four concurrent chunks of 8 MiB on a link of 5 Mbit/s."""
STREAM_COUNT = 4
POLL_SECONDS = 0.1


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

    def __init__(self, location: UploadLocation, rank: int, checksum: str) -> None:
        self._store = open_store(location.url, REQUEST_TIMEOUT_SECONDS)
        self._prefix = f"{UPLOADS_PREFIX}/{location.name}/rank-{rank}"
        self._index_id, self.checksum = location.index_id, checksum

    def check_shared_store(self) -> None:
        """A write to a directory that is not mounted here would succeed, and be read back."""
        if self._store.read_object(get_marker_key(self._index_id)) is None:
            raise StoreError(
                f"{self._store.url} on this machine is not the store of the service; mount it, "
                "or use the service's endpoint"
            )

    def _create_error(self, name: str, data: bytes | None) -> StoreError:
        problem = "is missing" if data is None else "does not match its checksum"
        return StoreError(f"{self._store.url}/{self._prefix}/{name} {problem}")

    def read_manifest(self) -> Manifest:
        data = self._store.read_object(f"{self._prefix}/manifest")
        if data is None or (manifest := decode_manifest(data, self.checksum)) is None:
            raise self._create_error("manifest", data)
        return manifest

    def read_chunk(self, manifest: Manifest, index: int) -> bytes:
        data = self._store.read_object(f"{self._prefix}/chunk-{index}")
        if data is None or not manifest.verify_chunk(index, memoryview(data)):
            raise self._create_error(f"chunk-{index}", data)
        return data

    def write_manifest(self, manifest: Manifest) -> None:
        self._store.write_object(f"{self._prefix}/manifest", manifest.encoding)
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
                self._store.write_object(f"{self._prefix}/chunk-{index}", data)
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
