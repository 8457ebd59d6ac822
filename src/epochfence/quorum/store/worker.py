"""Executes the state machine's requests to the store on threads, so that none delays a step."""

import asyncio
import logging
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue

from epochfence.errors import EpochfenceError
from epochfence.objectstore import index as store_index
from epochfence.objectstore import rebuilding
from epochfence.objectstore.client import ObjectStore, StoreError, open_store
from epochfence.protocol.uploads import StoreIndex
from epochfence.quorum.effects import AccessIndex, DeleteUploads, IndexResult

logger = logging.getLogger(__name__)
REQUEST_TIMEOUT_SECONDS = 10.0


class StoreWorker:
    """Its threads are daemons, since a request to a hung file system cannot be cancelled."""

    def __init__(self, handle_result: Callable[[IndexResult], None]) -> None:
        self._handle_result = handle_result
        self._check = store_index.ConditionalWriteCheck()
        self._prepared_indexes: set[tuple[str, str]] = set()
        self._deletion: threading.Thread | None = None
        self._requests: SimpleQueue[AccessIndex] = SimpleQueue()
        self._thread: threading.Thread | None = None

    def start_access(self, request: AccessIndex) -> None:
        """Call this on the event loop. Requests are executed in order."""
        self._requests.put(request)
        if self._thread is None:
            arguments = (asyncio.get_running_loop(),)
            self._thread = threading.Thread(target=self._run_requests, args=arguments, daemon=True)
            self._thread.start()

    def _run_requests(self, loop: asyncio.AbstractEventLoop) -> None:
        while not loop.is_closed():
            request = self._requests.get()
            try:
                result = self._access_index(request)
            except (EpochfenceError, RuntimeError) as error:  # As at a limit on threads.
                result = IndexResult(request, None, error=str(error))
            with suppress(RuntimeError):  # The loop is closed.
                loop.call_soon_threadsafe(self._handle_result, result)

    def _access_index(self, request: AccessIndex) -> IndexResult:
        store = open_store(request.url, REQUEST_TIMEOUT_SECONDS)
        if request.index is not None:
            if (key := (request.url, request.index.index_id)) not in self._prepared_indexes:
                self._check.check_store(store, is_index_new=request.expected is None)
                _write_marker(store, request.index)
                self._prepared_indexes.add(key)
            if request.expected is None and store_index.read_index(store) is None:
                rebuilding.protect_uploads(store, rebuilding.list_upload_names(store))
            if store_index.write_index(store, request.expected, request.index):
                _write_upload_records(store, request.expected, request.index)
                return IndexResult(request, request.index)
        if (index := rebuilding.read_or_rebuild_index(store)) is None:
            has_uploads = bool(rebuilding.list_upload_names(store))
            return IndexResult(request, None, has_unlisted_uploads=has_uploads)
        if (request.url, index.index_id) in self._prepared_indexes:
            # A rule that expires old objects deletes the marker. The holders report its absence.
            with suppress(StoreError):
                if store.read_object(store_index.get_marker_key(index.index_id)) is None:
                    _write_marker(store, index)
        return IndexResult(request, index)

    def start_deletion(self, request: DeleteUploads) -> None:
        """Do nothing during an earlier deletion. The next request covers the same uploads."""
        if self._deletion is None or not self._deletion.is_alive():
            self._deletion = threading.Thread(target=_delete_uploads, args=(request,), daemon=True)
            self._deletion.start()

    def wait_for_deletion(self, timeout_seconds: float) -> None:
        if self._deletion:
            self._deletion.join(timeout_seconds)


def _write_marker(store: ObjectStore, index: StoreIndex) -> None:
    store.write_object(store_index.get_marker_key(index.index_id), b"marker")


def _write_upload_records(
    store: ObjectStore, previous: StoreIndex | None, index: StoreIndex
) -> None:
    """A seal repeats all records, so that none is missing after a failure or an upgrade."""
    known = previous.uploads if previous and (previous.is_sealed or not index.is_sealed) else ()
    try:
        rebuilding.write_upload_records(store, (u for u in index.uploads if u not in known))
    except StoreError as error:
        logger.warning("cannot write an upload's record beside its chunks: %s", error)


def _delete_uploads(request: DeleteUploads) -> None:
    try:
        store = open_store(request.url, REQUEST_TIMEOUT_SECONDS)
        rebuilding.delete_obsolete_uploads(store, request.published_names)
    except EpochfenceError as error:
        logger.warning("cannot delete the obsolete uploads: %s", error)
