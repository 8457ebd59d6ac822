"""Obtains verified manifests, states and updates from local disks and from sources."""

import logging
import os
import secrets
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from itertools import groupby, zip_longest

from epochfence.healing.bundle import create_bundle_manifest, distribute_chunks
from epochfence.healing.download import Download, DownloadCancelledError, Transfer
from epochfence.healing.exchange import ConnectionPool
from epochfence.healing.pacing import MIN_BATCH_BYTES, LinkEstimate, RateLimiter
from epochfence.healing.provisional import count_dense_bytes, create_provisional_manifest
from epochfence.healing.receive_window import ReceiveWindow
from epochfence.healing.runner import ExchangeRunner
from epochfence.healing.sources import SourceIndex
from epochfence.objectstore.chunks import UploadedShard, transfer_chunks
from epochfence.objectstore.client import StoreError
from epochfence.protocol.records import Address, Stripe
from epochfence.state.manifest import Manifest, group_ranges, split_chunks
from epochfence.state.memory import BufferPool, allocate_buffer, map_parallel
from epochfence.state.saved_copy import Staging
from epochfence.state.sparse import split_specs
from epochfence.state.update import Update
from epochfence.storage import StripeSource, files
from epochfence.storage.parity import find_rebuildable_chunks
from epochfence.storage.stripe_file import StripeFile
from epochfence.transport.credentials import Token

logger = logging.getLogger(__name__)
MAX_LISTED_RANGE_COUNT = 8


class MissingDataError(Exception):
    """No source offers a part of an object."""


@dataclass(frozen=True)
class FetchScope:
    """How a fetch ends other than with its object."""

    cancelled: threading.Event
    is_missing_fatal: bool = False
    """Raise MissingDataError instead of waiting for a source to offer the data."""


def _describe_missing(description: str, checksum: str, indexes: set[int] | None) -> str:
    if indexes is None:
        return f"no source has the manifest of the {description} ({checksum})"
    ranges = [f"{a}-{b - 1}" if b - a > 1 else str(a) for a, b in group_ranges(indexes)]
    if len(ranges) > MAX_LISTED_RANGE_COUNT:
        ranges[MAX_LISTED_RANGE_COUNT:] = [f"... ({len(indexes)} in all)"]
    return f"no source has chunks {', '.join(ranges)} of the {description} ({checksum})"


def _read_stripe_file(entry: StripeFile, staging: Staging) -> None:
    manifest = staging.manifest
    offsets = entry.get_chunk_offsets(manifest)
    indexes = sorted(offsets.keys() - staging.chunks.keys())
    errors: list[OSError] = []

    def read_chunk(index: int) -> None:
        target = staging.targets[index]
        try:
            with staging.register_writer(lambda: None):
                os.preadv(descriptor, [target], offsets[index])
                if manifest.verify_chunk(index, target):
                    staging.chunks[index] = target
        except OSError as error:
            errors.append(error)

    try:
        with files.open_descriptor(entry.path) as descriptor:
            map_parallel(read_chunk, indexes, len(indexes) * manifest.chunk_bytes)
    except OSError as error:
        errors.append(error)
    if errors:
        logger.warning("cannot read %s: %s", entry.path, errors[0])


class Fetcher:
    """Thread-safe. Fetches follow changes of `transfer`, and pause while it is None."""

    def __init__(
        self,
        token: Token,
        stores: Sequence[StripeSource] = (),
        rate_limit: float | None = None,
        *,
        is_background: bool = False,
    ) -> None:
        """`is_background`: a member fetches beside its steps, which its queues must not delay."""
        self.transfer: Transfer | None = None
        self.client_id = secrets.randbits(63)
        self.sources = SourceIndex()
        self.state_bytes = self.update_bytes = self.rejected_chunk_count = 0
        self.missing: dict[str, str] = {}
        """What each running fetch lacks, by checksum."""
        self.upload: UploadedShard | None = None
        """Its state is read from there if the local disks lack it, and only then from sources."""
        self.upload_error = ""
        self._stores = stores
        self._rate_limit = rate_limit
        self._lock = threading.Lock()
        self.window = ReceiveWindow(is_background=is_background)
        self._connections = ConnectionPool(token, self.window)
        self.runner = ExchangeRunner(self._connections, self.sources)
        # A chunk is relayed only once its request has ended, and the link may be slow.
        self._state_link, self._update_link = LinkEstimate(MIN_BATCH_BYTES), LinkEstimate()
        self.buffers = BufferPool(max_free_count=2)

    def is_remote(self, address: Address) -> bool:
        """Return whether bytes from `address` use the link that this machine's members share."""
        return address.host != self._connections.local_host

    def count_received(self, manifest: Manifest, byte_count: int, rejected_count: int) -> None:
        with self._lock:
            self.rejected_chunk_count += rejected_count
            if manifest.link is None:
                self.state_bytes += byte_count
            else:
                self.update_bytes += byte_count

    @contextmanager
    def _open_download(
        self, checksum: str, step: int | None, scope: FetchScope, *, is_update: bool
    ) -> Iterator[Download]:
        description = ("update" if is_update else "state") + f" of step {step}" * (step is not None)

        def report_missing(indexes: set[int] | None) -> None:
            if indexes == set():
                self.missing.pop(checksum, None)
                return
            text = _describe_missing(description, checksum, indexes)
            if silent := sorted(map(str, download.list_silent_sources())):
                text += f", but {silent[0]}{' and others' * (len(silent) > 1)} did not answer"
            if self.upload_error and not is_update:
                text += f"; {self.upload_error}"
            if scope.is_missing_fatal:
                raise MissingDataError(text)
            self.missing[checksum] = text

        link = self._update_link if is_update else self._state_link
        limiter = RateLimiter(self._rate_limit) if self._rate_limit and not is_update else None
        download = Download(
            self,
            checksum,
            scope.cancelled,
            report_missing,
            link,
            limiter,
            waits_for_slow_sources=not scope.is_missing_fatal,
        )
        try:
            with closing(download):
                yield download
        finally:
            self.missing.pop(checksum, None)

    def read_local_manifest(self, checksum: str) -> Manifest | None:
        return next(filter(None, (store.read_manifest(checksum) for store in self._stores)), None)

    def find_local_files(self, checksum: str) -> list[StripeFile]:
        return [entry for store in self._stores for entry in store.find_stripe_files(checksum)]

    def find_local_chunks(self, manifest: Manifest) -> set[int]:
        """Return the chunks that the local files have, or can rebuild from their parities."""
        entries = self.find_local_files(manifest.checksum)
        symbols = {index for entry in entries for index in entry.get_symbol_offsets(manifest)}
        return find_rebuildable_chunks(manifest.chunk_count, symbols)

    def read_local_chunks(self, staging: Staging) -> None:
        for entry in self.find_local_files(staging.manifest.checksum):
            _read_stripe_file(entry, staging)

    def _read_uploaded_manifest(self, checksum: str) -> Manifest | None:
        try:
            if self.upload and self.upload.checksum == checksum:
                return self.upload.read_manifest()
        except StoreError as error:
            self.upload_error = str(error)
        return None

    def _read_uploaded_chunks(self, staging: Staging, cancelled: threading.Event) -> None:
        manifest, upload = staging.manifest, self.upload
        if upload is None or upload.checksum != manifest.checksum:
            return

        def read_chunk(index: int) -> None:
            data = upload.read_chunk(manifest, index)
            with staging.register_writer(lambda: None):
                staging.targets[index][:] = data
                staging.chunks[index] = staging.targets[index]
            self.count_received(manifest, len(data), 0)

        indexes = [index for index in range(manifest.chunk_count) if index not in staging.chunks]
        try:
            transfer_chunks(read_chunk, indexes, cancelled)
        except (StoreError, OSError) as error:  # OSError: the staging was revoked.
            self.upload_error = str(error)

    def _complete_staging(self, download: Download, staging: Staging) -> None:
        self.read_local_chunks(staging)
        download.fetch_chunks(staging)

    def fetch_manifests(
        self, checksum: str, step: int, scope: FetchScope, *, is_update: bool, count: int = 1
    ) -> list[Manifest]:
        """Return the object's manifest, then up to `count - 1` of the preceding updates."""
        if manifest := self.read_local_manifest(checksum) or self._read_uploaded_manifest(checksum):
            return [manifest]
        with self._open_download(checksum, step, scope, is_update=is_update) as download:
            return download.fetch_manifests(count)

    def fetch_state(self, staging: Staging, step: int, scope: FetchScope) -> None:
        checksum = staging.manifest.checksum
        with self._open_download(checksum, step, scope, is_update=False) as download:
            self.read_local_chunks(staging)
            self._read_uploaded_chunks(staging, scope.cancelled)
            download.fetch_chunks(staging)

    def fetch_update(
        self,
        checksum: str,
        step: int | None,
        scope: FetchScope,
        publish: Callable[[Staging], None] = lambda _: None,
    ) -> tuple[Update, Staging]:
        """`publish` gets the staging of the update before its chunks are fetched."""
        with self._open_download(checksum, step, scope, is_update=True) as download:
            manifest = self.read_local_manifest(checksum) or download.fetch_manifests(1)[0]
            update = Update.from_manifest(manifest, self.buffers)
            staging = Staging(manifest, update.chunks)
            publish(staging)
            self._complete_staging(download, staging)
        if not staging.is_complete:
            raise DownloadCancelledError
        return update, staging

    def _describe_updates(
        self, checksum: str, steps: range, scope: FetchScope
    ) -> list[tuple[Manifest, Stripe | None]]:
        """Return the manifests of `steps`, newest first, each with some holder's stripe of it."""
        updates: list[tuple[Manifest, Stripe | None]] = []
        while remaining := steps[: len(steps) - len(updates)]:
            if manifest := self.read_local_manifest(checksum):
                stripes = (entry.stripe for entry in self.find_local_files(checksum))
                updates.append((manifest, next(stripes, None)))
            else:
                with self._open_download(
                    checksum, remaining[-1], scope, is_update=True
                ) as download:
                    manifests = download.fetch_manifests(len(remaining))[: len(remaining)]
                updates += zip_longest(manifests, download.stripes[: len(manifests)])
            link = updates[-1][0].link
            assert link is not None, "the history has verified the chain"
            checksum = link.previous_checksum
        return updates

    def _fetch_bundle(self, stagings: list[Staging], stripe_count: int, scope: FetchScope) -> None:
        """Add to `stagings`, which are newest first, what their sources can send together."""
        manifest = create_bundle_manifest([staging.manifest for staging in stagings])
        if manifest is None or len(stagings) == 1:
            return
        data = allocate_buffer(manifest.byte_count).data
        bundle = Staging(manifest, split_chunks(data, manifest.chunk_bytes))
        present = set.intersection(*(set(staging.chunks) for staging in stagings))
        bundle.chunks.update({index: bundle.targets[index] for index in present})
        with closing(self._create_optional_download(manifest.parts[0].checksum, scope)) as download:
            download.fetch_bundle(bundle, len(stagings), stripe_count)
        bundle.revoke_writers()
        distribute_chunks(bundle, stagings)

    def _create_optional_download(self, checksum: str, scope: FetchScope) -> Download:
        """Return a download of an update that reports no chunk as missing."""
        return Download(
            self,
            checksum,
            scope.cancelled,
            lambda _: None,
            self._update_link,
            None,
            waits_for_slow_sources=False,
        )

    def fetch_updates(
        self,
        last_checksum: str,
        steps: range,
        scope: FetchScope,
        publish: Callable[[Staging], None],
    ) -> Iterator[tuple[Update, Staging]]:
        """Yield the updates of `steps` in order. Those with equal stripes form a bundle."""
        described = reversed(self._describe_updates(last_checksum, steps, scope))
        for (stripe, _), run in groupby(described, lambda each: (each[1], each[0].chunk_count)):
            updates = [Update.from_manifest(manifest, self.buffers) for manifest, _ in run]
            stagings = [Staging(update.manifest, update.chunks) for update in updates]
            for staging in stagings:
                publish(staging)
                self.read_local_chunks(staging)
            self._fetch_bundle(stagings[::-1], stripe.count if stripe else 0, scope)
            for update, staging in zip(updates, stagings, strict=True):
                checksum, step = update.manifest.checksum, update.link.step
                with self._open_download(checksum, step, scope, is_update=True) as download:
                    download.fetch_chunks(staging)
                yield update, staging

    def prefetch_update(
        self,
        previous: Manifest,
        step: int,
        scope: FetchScope,
        publish: Callable[[Staging], None],
        find_checksum: Callable[[], str | None],
    ) -> tuple[Update, Staging]:
        """Fetch the update of the unsaved `step`, starting during its all-reduce.

        `previous` is an earlier update. `find_checksum` returns None until `step` is saved.
        """
        dense_specs, _ = split_specs(previous.tensors)
        layout = create_provisional_manifest(step, count_dense_bytes(previous), dense_specs)
        update = Update.from_manifest(layout, self.buffers)
        provisional = Staging(layout, update.chunks)
        publish(provisional)
        prefetch = self._create_optional_download(layout.checksum, scope)
        with closing(prefetch):
            prefetch.prefetch_chunks(provisional, lambda: find_checksum() is not None)
            checksum = find_checksum()
            assert checksum is not None
            (manifest,) = self.fetch_manifests(checksum, step, scope, is_update=True)
            if manifest.tensors == layout.tensors and not self.find_local_files(checksum):
                update.replace_manifest(manifest)
                staging = Staging(manifest, update.chunks)
                staging.chunks.update(provisional.chunks.copy())
                staging.discard_corrupt_chunks()
                publish(staging)
                with self._open_download(checksum, step, scope, is_update=True) as download:
                    download.adopt_requests(prefetch)
                    download.fetch_chunks(staging)
                return update, staging

        def reuse_chunks(staging: Staging) -> None:
            staging.copy_matching_chunks(update.data)
            publish(staging)

        return self.fetch_update(checksum, step, scope, reuse_chunks)

    def close(self) -> None:
        self.transfer = None
        self._connections.close()
        self.buffers.reserve_buffers(0, 0)
