"""Reads and conditionally writes a store's index.

Each version is an object of its own that is created only if it is absent. That is the one
conditional write which S3, Google Cloud Storage and network file systems all have.
"""

import math
import re
import threading
import uuid
from contextlib import suppress
from time import monotonic
from typing import TypeVar

import msgspec
import xxhash

from epochfence.objectstore.client import ObjectStore, StoreError
from epochfence.protocol.records import Record
from epochfence.protocol.uploads import StoreIndex

FORMAT_VERSION = 2
"""An object of format 2 has its envelope twice, so that it survives a flipped bit."""
INDEX_PREFIX = "index"
UPLOADS_PREFIX = "uploads"
PROBES_PREFIX = "probes"
PROBE_WRITER_COUNT = 8
NEW_INDEX_ROUND_COUNT = 12
"""A real server with that race passed 58% of single rounds."""
MAX_ROUND_COUNT = 48
"""A store that has failed is tested again and again, and must not pass by chance."""
NEW_INDEX_PROBE_SECONDS = 5.0
"""The rounds after NEW_INDEX_ROUND_COUNT end at this time, so a slow store delays no start."""
RETAINED_VERSION_COUNT = 8
"""A listing is not atomic, and must not miss every recent version."""
READ_ATTEMPT_COUNT = 3
_VERSION_NAME = re.compile(r"(\d{12})\.json")
_RecordT = TypeVar("_RecordT", bound=Record)


class CorruptRecordError(StoreError):
    """No copy in an object matches its checksum."""


class CorruptIndexError(CorruptRecordError):
    """The last of `versions` is corrupt."""

    def __init__(self, message: str, versions: list[int]) -> None:
        super().__init__(message)
        self.versions = versions


class _Envelope(Record, frozen=True):
    format: int
    checksum: str = ""
    index: msgspec.Raw = msgspec.Raw(b"null")


def _get_key(version: int) -> str:
    return f"{INDEX_PREFIX}/{version:012d}.json"


def _list_versions(store: ObjectStore) -> list[int]:
    matches = map(_VERSION_NAME.fullmatch, store.list_names(INDEX_PREFIX))
    return sorted(int(match[1]) for match in matches if match)


def encode_record(record: Record) -> bytes:
    data = msgspec.json.encode(record)
    checksum = xxhash.xxh3_128_hexdigest(data)
    return 2 * (msgspec.json.encode(_Envelope(FORMAT_VERSION, checksum, msgspec.Raw(data))) + b"\n")


def decode_record(data: bytes, record_type: type[_RecordT], name: str) -> _RecordT:
    middle, formats = len(data) // 2, []
    for copy in (data[:middle], data[middle:], data):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            envelope = msgspec.json.decode(copy, type=_Envelope)
            if not 1 <= envelope.format <= FORMAT_VERSION:
                formats.append(envelope.format)
            elif xxhash.xxh3_128_hexdigest(bytes(envelope.index)) == envelope.checksum:
                return msgspec.json.decode(envelope.index, type=record_type)
    if formats:
        raise StoreError(f"{name} has format={formats[0]}, expected {FORMAT_VERSION}")
    raise CorruptRecordError(f"{name} is corrupt")


def read_version(store: ObjectStore, version: int) -> StoreIndex | None:
    data = store.read_object(key := _get_key(version))
    return None if data is None else decode_record(data, StoreIndex, f"{store.url}/{key}")


def read_index(store: ObjectStore) -> StoreIndex | None:
    """Return the newest version, or None if the store has no index."""
    for _ in range(READ_ATTEMPT_COUNT):
        if not (versions := _list_versions(store)):
            return None
        try:
            if index := read_version(store, versions[-1]):
                return index
            failure = StoreError(
                f"{store.url} lists {_get_key(versions[-1])}, but does not return it"
            )
        except CorruptRecordError as error:  # The bits may have flipped in transit.
            failure = CorruptIndexError(str(error), versions)
    raise failure


def _count_successful_probes(store: ObjectStore) -> int:
    """Return how many concurrent writers have created the same object."""
    key = f"{PROBES_PREFIX}/{uuid.uuid4().hex}"
    results: list[bool] = []
    errors: list[StoreError] = []

    def create_probe() -> None:
        try:
            results.append(store.create_object(key, b"probe"))
        except StoreError as error:  # A store may limit the rate of writes to one key.
            errors.append(error)

    # A pool's threads would keep the process from exiting while the store hangs.
    threads = [
        threading.Thread(target=create_probe, daemon=True) for _ in range(PROBE_WRITER_COUNT)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if len(results) < 2:
        raise errors[0]
    with suppress(StoreError):
        store.delete_objects([key])
    return sum(results)


class ConditionalWriteCheck:
    """Some S3-compatible servers ignore If-None-Match, or test it apart from the write."""

    def __init__(self) -> None:
        self._suspect_urls: set[str] = set()

    def check_store(self, store: ObjectStore, *, is_index_new: bool) -> None:
        """One round suffices for an existing index, since a recovery may be waiting for it."""
        min_count, deadline = 1, -math.inf
        if store.url in self._suspect_urls:
            min_count = MAX_ROUND_COUNT
        elif is_index_new and not store.url.startswith("file:"):
            min_count, deadline = NEW_INDEX_ROUND_COUNT, monotonic() + NEW_INDEX_PROBE_SECONDS
        rounds = (i for i in range(MAX_ROUND_COUNT) if i < min_count or monotonic() < deadline)
        if any(_count_successful_probes(store) > 1 for _ in rounds):
            self._suspect_urls.add(store.url)
            raise StoreError(
                f"{store.url} does not support conditional writes (If-None-Match): it let several "
                "writers create one object, so two services could both save a step; use another "
                "store, or a file:// URL"
            )


def get_marker_key(index_id: str) -> str:
    return f"markers/{index_id}"


def write_index(store: ObjectStore, expected: StoreIndex | None, index: StoreIndex) -> bool:
    """Return True only if `index` has replaced `expected`, and was then the newest version."""
    assert index.version == (expected.version + 1 if expected else 0)
    with suppress(CorruptIndexError):
        return read_index(store) == expected and create_version(store, index)
    return False


def create_version(store: ObjectStore, index: StoreIndex) -> bool:
    """Return True only if this call has created `index`, and it was then the newest version."""
    if not store.create_object(_get_key(index.version), encode_record(index)):
        return False
    versions = _list_versions(store)
    # A writer that was paused may have created a version that a later writer had deleted.
    if not versions or versions[-1] != index.version:
        return False
    with suppress(StoreError):  # The next write repeats the deletion.
        store.delete_objects([_get_key(each) for each in versions[:-RETAINED_VERSION_COUNT]])
    return True
