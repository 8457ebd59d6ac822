"""Rebuilds the chunks of an update that no source delivers, from the parities of their rows."""

import logging
from collections import Counter, deque
from collections.abc import Iterable
from typing import NamedTuple

from epochfence.state.memory import allocate_buffer, map_parallel
from epochfence.state.saved_copy import Staging
from epochfence.storage import files
from epochfence.storage.parity import CodeRow, decode_row, list_rows
from epochfence.storage.stripe_file import StripeFile

logger = logging.getLogger(__name__)
LOCAL_ATTEMPT_COUNT = 3
"""An intact parity also fails if the other one of its row is corrupt."""


class _Parity(NamedTuple):
    data: memoryview
    corruption_counts: Counter[int] | None
    """Those of its source, or None for a local file."""


class Decoder:
    """A parity has no digest. It counts as corrupt if a chunk that it gives fails its own."""

    def __init__(self, staging: Staging, local_files: Iterable[StripeFile]) -> None:
        self._staging, self._manifest = staging, staging.manifest
        self._parities: dict[int, _Parity] = {}
        self._failure_counts: Counter[int] = Counter()
        self._avoided: set[int] = set()
        """The chunks whose sources have been absent or slow once."""
        self._local_copies: dict[int, deque[tuple[StripeFile, int]]] = {}
        self.set_local_files(local_files)

    def set_local_files(self, entries: Iterable[StripeFile]) -> None:
        self._local_copies = {}
        for entry in [each for each in entries if each.stripe.data_count > 1] * LOCAL_ATTEMPT_COUNT:
            for index, offset in entry.get_symbol_offsets(self._manifest).items():
                if index >= self._manifest.chunk_count:
                    self._local_copies.setdefault(index, deque()).append((entry, offset))

    def add_parity(self, index: int, data: memoryview, corruption_counts: Counter[int]) -> None:
        self._parities.setdefault(index, _Parity(data, corruption_counts))

    def plan_rows(
        self, absent: set[int], timely: set[int], offered: set[int]
    ) -> tuple[set[int], set[int]]:
        """Return the `absent` chunks to rebuild, and the parities to request for them.

        All sources offer the symbols `offered`, and those without an overdue request `timely`.
        """
        self._avoided |= absent - timely
        rebuilt: set[int] = set()
        selected: set[int] = set()
        for lacking, symbols in ((absent & self._avoided, timely), (absent - offered, offered)):
            if not lacking - rebuilt:
                continue
            usable = symbols.union(self._parities, (i for i, c in self._local_copies.items() if c))
            rows, previous_count = list_rows(self._manifest.chunk_count, usable), -1
            while len(rebuilt) > previous_count:  # Rows of two epochs may complete each other.
                previous_count = len(rebuilt)
                for row in rows:
                    unknown = lacking.intersection(row.chunks) - rebuilt
                    parities = sorted(usable.intersection(row.parities), key=self._get_cost)
                    if len(unknown) <= len(parities):
                        rebuilt |= unknown
                        selected.update(parities[: len(unknown)])
        for index in selected - self._parities.keys():
            self._read_local_parity(index)
        return rebuilt, (selected & offered) - self._parities.keys()

    def _get_cost(self, index: int) -> tuple[bool, int, bool, int]:
        is_remote = not self._local_copies.get(index)
        return index not in self._parities, self._failure_counts[index], is_remote, index

    def _read_local_parity(self, index: int) -> None:
        if copies := self._local_copies.get(index):
            entry, offset = copies.popleft()
            data = allocate_buffer(self._manifest.chunk_bytes).data
            try:
                with files.open_descriptor(entry.path) as descriptor:
                    files.read_at(descriptor, offset, [data])
                self._parities[index] = _Parity(data, None)
            except OSError as error:
                logger.warning("cannot read %s: %s", entry.path, error)

    def decode_rows(self) -> dict[int, memoryview]:
        """Return the verified chunks that the parities give now, in buffers of their own."""
        known = self._staging.chunks.copy() | {i: each.data for i, each in self._parities.items()}
        tasks: list[tuple[CodeRow, dict[int, memoryview]]] = []
        for row in list_rows(self._manifest.chunk_count, self._parities):
            indexes = [index for index in (*row.chunks, *row.parities) if index in known]
            if len(indexes) >= len(row.chunks):
                tasks.append((row, {index: known[index] for index in indexes[: len(row.chunks)]}))
        byte_count = len(tasks) * self._manifest.chunk_bytes
        results = map_parallel(lambda task: decode_row(self._manifest, *task), tasks, byte_count)
        chunks: dict[int, memoryview] = {}
        for (row, symbols), decoded in zip(tasks, results, strict=True):
            chunks |= decoded or {}
            for index in self._parities.keys() & row.parities:
                parity = self._parities.pop(index)
                if decoded is None and index in symbols:
                    self._failure_counts[index] += 1
                    if parity.corruption_counts is not None:
                        parity.corruption_counts[index] += 1
        return chunks
