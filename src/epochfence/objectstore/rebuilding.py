"""Keeps each upload's record beside its chunks, and rebuilds a lost index from those records.

A rebuilt index is unsealed and has a new id, so it is no job's witness and no job resumes from it
by itself.
"""

import logging
import uuid
from collections.abc import Collection, Iterable
from contextlib import suppress

from epochfence.objectstore import index as store_index
from epochfence.objectstore.client import ObjectStore
from epochfence.objectstore.index import UPLOADS_PREFIX, CorruptRecordError
from epochfence.protocol.records import Term
from epochfence.protocol.uploads import StoreIndex, Upload, parse_upload_order

logger = logging.getLogger(__name__)
RECORD_NAME = "record.json"
UNLISTED_NAME = "unlisted"
"""Marks an upload that predates the index. It may be complete, so no job deletes it."""


def _get_key(upload_name: str, object_name: str) -> str:
    return f"{UPLOADS_PREFIX}/{upload_name}/{object_name}"


def list_upload_names(store: ObjectStore) -> list[str]:
    """Return the complete and the torn uploads, in the order in which they were started."""
    orders = {name: parse_upload_order(name) for name in store.list_names(UPLOADS_PREFIX)}
    return [name for _, name in sorted((order, name) for name, order in orders.items() if order)]


def write_upload_records(store: ObjectStore, uploads: Iterable[Upload]) -> None:
    """Call this once the index lists `uploads`. One of them may have been running at a rebuild."""
    for upload in uploads:
        store.delete_objects([_get_key(upload.name, UNLISTED_NAME)])
        store.write_object(_get_key(upload.name, RECORD_NAME), store_index.encode_record(upload))


def protect_uploads(store: ObjectStore, names: Iterable[str]) -> None:
    for name in names:
        store.write_object(_get_key(name, UNLISTED_NAME), b"unlisted")


def _read_upload_record(store: ObjectStore, name: str) -> Upload | None:
    key = _get_key(name, RECORD_NAME)
    with suppress(CorruptRecordError):
        if (data := store.read_object(key)) is not None:
            return store_index.decode_record(data, Upload, f"{store.url}/{key}")
    return None


def _read_intact_version(store: ObjectStore, versions: list[int]) -> StoreIndex | None:
    for version in reversed(versions):
        with suppress(CorruptRecordError):
            if index := store_index.read_version(store, version):
                return index
    return None


def _derive_index(store: ObjectStore, versions: list[int]) -> StoreIndex | None:
    """Return the successor of `versions`, or None if the store has no version and no record."""
    intact, names = _read_intact_version(store, versions), list_upload_names(store)
    listed = {upload.name: upload for upload in intact.uploads} if intact else {}
    uploads = [u for name in names if (u := _read_upload_record(store, name) or listed.get(name))]
    if not (versions or uploads):
        return None
    job_id = uploads[-1].epoch.job.job_id if uploads else intact and intact.job_id
    terms = [order[0] for order in map(parse_upload_order, names) if order]
    return StoreIndex(
        uuid.uuid4().hex,
        versions[-1] + 1 if versions else 0,
        job_id or None,
        max([intact.term if intact else Term(), *terms]),
        tuple(upload for upload in uploads if upload.epoch.job.job_id == job_id),
        intact.epoch if intact else None,
    )


def _read_or_derive_index(store: ObjectStore) -> tuple[StoreIndex | None, bool]:
    """Return the index, and whether it is derived. A later version makes its write fail."""
    try:
        if index := store_index.read_index(store):
            return index, False
        return _derive_index(store, []), True
    except store_index.CorruptIndexError as error:
        logger.warning("%s; using the earlier versions and the uploads' records", error)
        return _derive_index(store, error.versions), True


def read_uploads(store: ObjectStore) -> tuple[Upload, ...]:
    """Return the complete uploads, oldest first. This writes nothing."""
    index, _ = _read_or_derive_index(store)
    return index.uploads if index else ()


def read_or_rebuild_index(store: ObjectStore) -> StoreIndex | None:
    """Return the newest version. If it is corrupt or absent beside uploads, write a new one."""
    index, is_derived = _read_or_derive_index(store)
    if index is None or not is_derived:
        return index
    listed = {upload.name for upload in index.uploads}
    protect_uploads(store, (name for name in list_upload_names(store) if name not in listed))
    if store_index.create_version(store, index):
        logger.warning("rebuilt the index of %s with %d uploads", store.url, len(listed))
    return store_index.read_index(store)


def delete_obsolete_uploads(store: ObjectStore, published_names: Collection[str]) -> None:
    """Delete the other uploads, complete or torn, that were started before a published one.

    No service can publish those any more. A later one may still be running.
    """
    newest = max(filter(None, map(parse_upload_order, published_names)))
    for name in list_upload_names(store):
        order = parse_upload_order(name)
        if order is None or order >= newest or name in published_names:
            continue
        if store.read_object(_get_key(name, UNLISTED_NAME)) is None:
            # No rebuilt index may list an upload of which only a part is left.
            store.delete_objects([_get_key(name, RECORD_NAME)])
            store.delete_prefix(f"{UPLOADS_PREFIX}/{name}")
