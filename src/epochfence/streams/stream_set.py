"""Maps batches to the parts of a rank's streams, and exchanges their cursors through the update.

Batch `b` is entry `b // S` of stream `b % S`, so the schedule alone decides what is consumed.
"""

import logging
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.streams import table
from epochfence.streams.items import derive_seed
from epochfence.streams.reader import (
    CURSOR_INTERVAL,
    Cursor,
    CursorMismatchError,
    StreamReader,
    StreamSettings,
)

logger = logging.getLogger(__name__)
TABLE_BYTES = 48 << 10
MAX_READS_PER_PART = 2
"""A higher average is logged as a warning."""
SIZE_MARGIN_BYTES = 24
"""A later cursor of any stream may exceed that of the trial by this much, or by half."""


@dataclass(frozen=True)
class StreamLayout:
    """Part `(batch * micro_batch_count + j) * rank_count + rank` is micro-batch `j` of a batch."""

    count_per_rank: int
    """With 0, all ranks share one stream."""
    rank_count: int = 1
    micro_batch_count: int = 1

    def locate_part(self, part_index: int) -> tuple[int, int]:
        """Return the index of its stream, and its index there."""
        if not self.count_per_rank:
            return 0, part_index
        micro_batch_index, rank = divmod(part_index, self.rank_count)
        batch_index, offset = divmod(micro_batch_index, self.micro_batch_count)
        entry, index = divmod(batch_index, self.count_per_rank)
        return index * self.rank_count + rank, entry * self.micro_batch_count + offset


class StreamSet:
    """The readers of one process, which may be a loader's worker."""

    def __init__(self, settings: StreamSettings, layout: StreamLayout) -> None:
        self.settings, self.layout = settings, layout
        self._readers: dict[int, tuple[StreamReader, int]] = {}
        """By stream, its reader and the last part that was requested. The oldest comes first."""
        self._shared_cursors: dict[int, Cursor] = {}
        self._new_cursors: dict[int, Cursor] = {}
        self._new_digests: dict[int, str] = {}
        self._requested_count = self._read_count = 0

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_readers": {}}

    def close(self) -> None:
        """Call this before a fork, whose child would share the offsets of open files."""
        for reader, _ in self._readers.values():
            reader.close()
        self._readers, self._new_cursors, self._new_digests = {}, {}, {}

    def set_cursors(self, cursors: dict[int, Cursor]) -> None:
        """These are the job's cursors, by stream, for the next parts that are read."""
        self._shared_cursors = cursors

    def take_new_cursors(self) -> dict[int, Cursor]:
        """Return those that were recorded for requested parts since the last call, by stream."""
        cursors, self._new_cursors = self._new_cursors, {}
        return cursors

    def take_new_digests(self) -> dict[int, str]:
        """Return those of a shared stream's parts that were read since the last call."""
        digests, self._new_digests = self._new_digests, {}
        return digests

    def _record_digest(self, part_index: int, items: list[Any]) -> None:
        self._new_digests[part_index] = self.settings.handler.compute_digest(items)

    def _get_reader(self, stream_index: int, index: int) -> StreamReader:
        entry = self._readers.pop(stream_index, None)
        reader = entry[0] if entry else StreamReader(self.settings, stream_index)
        if not self.layout.count_per_rank:
            reader.on_part_skipped = self._record_digest
        self._readers[stream_index] = reader, index
        # Up to this distance, resuming from a cursor may read more than continuing does.
        idle_count = CURSOR_INTERVAL + self.settings.block_part_count
        idle_count *= self.layout.micro_batch_count
        while self._readers[oldest := next(iter(self._readers))][1] < index - idle_count:
            self._readers.pop(oldest)[0].close()
        return reader

    def _count_reads(self, count: int) -> None:
        self._requested_count, self._read_count = (
            self._requested_count + 1,
            self._read_count + count,
        )
        # In this many rounds, a joiner's seek and the rest of its last block stay below the limit.
        round_count = 2 * (CURSOR_INTERVAL + self.settings.block_part_count)
        is_due = self._requested_count == round_count * self.layout.count_per_rank
        if is_due and self._read_count > MAX_READS_PER_PART * self._requested_count:
            logger.warning(
                "this process reads %.1f batches of its streams for each that it uses; pass a "
                "stream_count of at least twice the job's group count",
                self._read_count / self._requested_count,
            )

    def _read_from_start(self, reader: StreamReader, stream_index: int, expected: Cursor) -> None:
        """Find out whether the data has changed, or `load_state_dict` has lost items."""
        reader.read_part(expected.part_index)
        actual = reader.find_cursor(expected.part_index)
        if actual and actual.digest == expected.digest:
            reader.is_resumable = False
            logger.warning(
                "stream %d has other items after load_state_dict(), so it was read from its "
                "start; let state_dict() cover all that decides its order",
                stream_index,
            )
        elif not self.settings.allows_other_data:
            self.close()
            raise ConfigurationError(
                f"stream {stream_index} has other items in its batch {expected.part_index} than "
                "the job has read there, so samples would be repeated or skipped; give all groups "
                "and runs the same data. To continue on other data, restart all groups with "
                "override_inputs='sample_order'"
            )

    def read_part(self, part_index: int) -> list[Any]:
        stream_index, index = self.layout.locate_part(part_index)
        reader = self._get_reader(stream_index, index)
        previous_count = reader.read_part_count
        try:
            items = reader.read_part(index, self._shared_cursors.get(stream_index))
        except CursorMismatchError as error:
            self._read_from_start(reader, stream_index, error.cursor)
            items = reader.read_part(index)
        self._count_reads(reader.read_part_count - previous_count)
        if reader.has_cursor(index) and (cursor := reader.find_cursor(index)):
            self._new_cursors[stream_index] = cursor
        if not self.layout.count_per_rank:
            self._record_digest(part_index, items)
        return items


class CursorExchange:
    """Reads a loader's cursors from the state's table, and offers new ones to the update."""

    def __init__(
        self, streams: StreamSet, order_digest: str, template: bytes, get_table: Callable[[], Array]
    ) -> None:
        """`template` is a typical state, against which the others are compressed."""
        self._layout, self._template, self._get_table = streams.layout, template, get_table
        sizes = streams.settings.part_size, streams.settings.seed
        self._key = derive_seed(order_digest, template.hex(), repr(self._layout), *sizes)
        self._table_bytes = b""
        self._records: dict[tuple[int, int], table.CursorRecord] = {}
        self._offers: dict[int, dict[int, Cursor]] = {}
        """By batch and stream, the cursors of the batches that this process has loaded."""
        size = table.measure_record(self._create_record(0, Cursor(2**31, 0, 2**31, template)))
        stream_count = max(1, self._layout.count_per_rank)
        if stream_count * (size + SIZE_MARGIN_BYTES) > TABLE_BYTES:
            raise ConfigurationError(
                f"the cursors of stream_count={stream_count} streams need more than "
                f"{TABLE_BYTES} bytes of state; use fewer streams"
            )
        # A few streams get large slots, which also hold a state that has little of the template.
        slot_count = min(-(-stream_count // CURSOR_INTERVAL), table.PIECE_COUNT)
        needed_count = table.count_pieces(size + max(SIZE_MARGIN_BYTES, size // 2))
        self._slot_length = min(
            table.PIECE_COUNT, max(table.PIECE_COUNT // slot_count, needed_count)
        )
        self._has_warned = False

    def _create_record(self, stream_index: int, cursor: Cursor) -> table.CursorRecord:
        compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, zdict=self._template)
        state = compressor.compress(cursor.state) + compressor.flush()
        return table.CursorRecord(self._key, stream_index, *cursor[:3], state)

    def _find_record(self, stream_index: int) -> table.CursorRecord | None:
        memory = self._get_table()
        if (data := table.get_table_bytes(memory).tobytes()) != self._table_bytes:
            self._table_bytes, self._records = data, table.read_table(memory)
        return self._records.get((self._key, stream_index))

    def find_cursors(self, part_index: int) -> dict[int, Cursor]:
        """Return the argument of `StreamSet.set_cursors` for the batch of this part."""
        stream_index, _ = self._layout.locate_part(part_index)
        if (record := self._find_record(stream_index)) is None:
            return {}
        decompressor = zlib.decompressobj(-zlib.MAX_WBITS, zdict=self._template)
        return {
            stream_index: Cursor(*record[2:5], decompressor.decompress(record.compressed_state))
        }

    def add_offers(self, batch_index: int, cursors: dict[int, Cursor]) -> None:
        if cursors:
            self._offers[batch_index] = cursors
            if len(self._offers) > max(CURSOR_INTERVAL, self._layout.count_per_rank) * 4:
                del self._offers[next(iter(self._offers))]

    def write_offers(
        self, slots: Array, batch_indexes: Iterable[int], find_first_pending: Callable[[], int]
    ) -> None:
        """Offer the cursors of a step's batches, but none that follows an unconsumed batch."""
        for batch_index in self._offers.keys() & batch_indexes:
            if batch_index - max(1, self._layout.count_per_rank) < find_first_pending():
                for stream_index, cursor in self._offers[batch_index].items():
                    self._write_offer(slots, stream_index, cursor)

    def _write_offer(self, slots: Array, stream_index: int, cursor: Cursor) -> None:
        stored, record = self._find_record(stream_index), self._create_record(stream_index, cursor)
        age = cursor.part_index - (stored.part_index if stored else 0)
        if table.count_pieces(size := table.measure_record(record)) > self._slot_length:
            if not self._has_warned:
                self._has_warned = True
                logger.warning(
                    "a compressed state_dict() of stream %d has %d bytes, which do not fit in an "
                    "update, so a joining group reads that stream from an earlier position",
                    stream_index,
                    size,
                )
        elif age > 0:
            slot_index = stream_index // self._layout.rank_count // CURSOR_INTERVAL
            start = slot_index % (table.PIECE_COUNT // self._slot_length) * self._slot_length
            table.write_slot(slots, record, range(start, start + self._slot_length), age)


def validate_stream_options(stream_count: object, shuffle_window: object) -> None:
    for name, value, minimum in (
        ("stream_count", stream_count, 1),
        ("shuffle_window", shuffle_window, 0),
    ):
        if not isinstance(value, int) or value < minimum:
            raise ConfigurationError(f"{name}={value!r} is not an integer of at least {minimum}")


def describe_order(settings: StreamSettings, first_items: list[Any]) -> str:
    """Return the digest of what decides the order of several streams."""
    options = settings.stream_count, settings.shuffle_window
    seeds = [] if settings.common_seed is None else ["common seed"]
    return settings.handler.compute_digest([options, *seeds, *first_items])
