"""Reads the parts of one stream in any order, by resuming it from cursors."""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass, field, replace
from itertools import chain, islice
from typing import Any, NamedTuple

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.streams.finalization import release_references
from epochfence.streams.items import ItemHandler, derive_seed

CURSOR_INTERVAL = 16
"""A rank records one cursor per this many of its parts of a stream."""
LOCAL_CURSOR_COUNT = 8
TRIAL_PART_COUNT = 3 * CURSOR_INTERVAL


class Cursor(NamedTuple):
    """The position of a stream before one of its parts."""

    part_index: int
    pass_index: int
    digest: int
    """It covers the block that follows, and so reveals changed data and a lossy resume."""
    state: bytes


class CursorMismatchError(Exception):
    def __init__(self, cursor: Cursor) -> None:
        super().__init__(f"the items at part {cursor.part_index} differ from the cursor's")
        self.cursor = cursor


@dataclass(frozen=True)
class StreamSettings:
    create_stream: Callable[[int, int], Any]
    stream_count: int
    """The streams of all data-parallel ranks."""
    seed: int
    handler: ItemHandler
    part_size: int = 1
    """The items of one micro-batch."""
    shuffle_window: int = 0
    stride: int = 1
    """The ranks that share a stream, each of which takes every `stride`-th part."""
    allows_other_data: bool = False
    """The streams may have other items than the job has read."""
    common_seed: int | None = None
    """With it, all streams begin a pass with equal generators, and may draw their partition."""
    shared_generators: dict[tuple[int, int], int] = field(default_factory=dict)
    """By stream and generator, a number that those share which the program has seeded equally."""

    @property
    def block_part_count(self) -> int:
        """The parts whose items are read and shuffled together."""
        return max(1, -(-self.shuffle_window // self.part_size))


def has_state(stream: object) -> bool:
    return all(callable(getattr(stream, name, None)) for name in ("state_dict", "load_state_dict"))


def _has_shuffle_buffer(node: Any) -> bool:
    """No trial finds this one, since it resumes exactly until its first block is consumed."""
    if type(node).__name__ == "BufferShuffledExamplesIterable" and node.buffer_size > 1:
        return True
    children = [getattr(node, "ex_iterable", None), *getattr(node, "ex_iterables", ())]
    return any(_has_shuffle_buffer(child) for child in children if child is not None)


class StreamReader:
    """Passes follow each other without a gap, and each reads a new result of `create_stream`."""

    def __init__(self, settings: StreamSettings, index: int) -> None:
        self._settings, self._index, self._handler = settings, index, settings.handler
        self._seed = settings.seed
        if settings.stream_count > 1:
            self._seed = derive_seed("stream", settings.seed, index)
        self._pass_seed = self._seed if settings.common_seed is None else settings.common_seed
        self.block_seed = self._seed
        self._copy_item = self._handler.create_copier()
        self._stream: Any = None
        self._iterator: Iterator[Any] | None = None
        self._pass_index = self._next_part = 0
        self._block: list[Any] = []
        """The items of the block that ends before `_next_part`."""
        self._cursors = deque[Cursor](maxlen=LOCAL_CURSOR_COUNT)
        self.read_part_count = 0
        self.is_resumable = True
        self.on_part_skipped: Callable[[int, list[Any]], None] | None = None

    def close(self) -> None:
        """The next `read_part` opens the stream again."""
        references: list[object] = [self._stream, self._iterator]
        self._stream = self._iterator = None
        if references[1] is not None:
            release_references(references)

    def has_cursor(self, part_index: int) -> bool:
        """Return whether the update carries a cursor for this part. The streams take turns."""
        return (part_index // self._settings.stride + self._index) % CURSOR_INTERVAL == 0

    def find_cursor(self, part_index: int) -> Cursor | None:
        return max((c for c in self._cursors if c.part_index <= part_index), default=None)

    def get_stream_state(self) -> Any:
        return self._stream.state_dict()

    def create_stream(self, pass_index: int) -> Any:
        self._handler.seed_generators(derive_seed("create", self._pass_seed, pass_index))
        stream = self._settings.create_stream(self._index, self._settings.stream_count)
        if not (has_state(stream) and hasattr(stream, "__iter__")):
            raise ConfigurationError(
                f"create_stream returned a {type(stream).__name__}, expected an iterable with "
                "state_dict and load_state_dict"
            )
        if _has_shuffle_buffer(getattr(getattr(stream, "dataset", stream), "_ex_iterable", None)):
            raise ConfigurationError(
                "the state_dict() of a Hugging Face stream omits its shuffle buffer, so a fault "
                "would skip samples; pass buffer_size=1 to shuffle(), and shuffle_window= to the "
                "loader"
            )
        return stream

    def _open_pass(self, pass_index: int, state: bytes | None = None) -> Iterator[Any]:
        stream = self.create_stream(pass_index)
        self._handler.prepare_pass(stream, self._pass_seed, pass_index)
        for index, generator in enumerate(self._handler.list_generators(stream)):
            number = self._settings.shared_generators.get((self._index, index))
            seed = self._seed if number is None else derive_seed("shared", self._pass_seed, number)
            generator.manual_seed(derive_seed("pass", seed, pass_index))
        if state is not None:
            stream.load_state_dict(self._handler.decode_state(state))
        self._stream, self._pass_index = stream, pass_index
        iterator: Iterator[Any] = iter(stream)
        is_common_start = self._settings.common_seed is not None and state is None
        return self._iter_new_pass(iterator, pass_index) if is_common_start else iterator

    def _iter_new_pass(self, iterator: Iterator[Any], pass_index: int) -> Iterator[Any]:
        """An `__iter__` that yields runs its first lines, such as a shuffle, in the first read."""
        self._handler.seed_generators(derive_seed("first read", self._pass_seed, pass_index))
        first_items = list(islice(iterator, 1))
        self._handler.seed_generators(derive_seed("later reads", self.block_seed, pass_index))
        yield from chain(first_items, iterator)

    def _read_block(self, iterator: Iterator[Any], *, is_copied: bool) -> Iterator[Any]:
        """Read the block at `_next_part`, and return the iterator that continues after it."""
        settings, first_part = self._settings, self._next_part
        parts = range(first_part, first_part + settings.block_part_count)
        state, pass_index = None, self._pass_index
        if first_part and any(map(self.has_cursor, parts)):
            state = self._handler.encode_state(self._stream.state_dict())
        self._handler.seed_generators(derive_seed("block", self.block_seed, first_part))
        items: list[Any] = []
        is_new_pass, item_count = False, len(parts) * settings.part_size
        while True:
            new_items = islice(iterator, item_count - len(items))
            previous_count = len(items)
            items += map(self._copy_item, new_items) if is_copied or state else new_items
            if len(items) == item_count:
                break
            if is_new_pass and len(items) == previous_count:
                raise ConfigurationError(
                    f"pass {self._pass_index} over stream {self._index} of "
                    f"{settings.stream_count} is empty; give every stream items"
                )
            iterator, is_new_pass = self._open_pass(self._pass_index + 1), True
        if state:
            self._cursors.append(Cursor(first_part, pass_index, self._compute_digest(items), state))
        self._block, self._next_part = items, parts.stop
        self.read_part_count += len(parts)
        return iterator

    def _compute_digest(self, block: list[Any]) -> int:
        return int(self._handler.compute_digest(block)[:8], 16)

    def _resume_stream(self, cursor: Cursor) -> Iterator[Any]:
        self._next_part = cursor.part_index
        iterator = self._read_block(
            self._open_pass(cursor.pass_index, cursor.state), is_copied=True
        )
        # Before 0.7.0, a cursor's digest covered only the block's first part.
        prefixes = self._block, self._block[: self._settings.part_size]
        if cursor.digest not in map(self._compute_digest, prefixes):
            self._cursors.clear()
            raise CursorMismatchError(cursor)
        return iterator

    def _seek_block(self, first_part: int, shared: Cursor | None) -> Iterator[Any]:
        """Return an iterator that is at `first_part` or earlier, or has just read that block."""
        cursors = filter(None, (self.find_cursor(first_part), shared) if self.is_resumable else ())
        cursor = max((c for c in cursors if c.part_index <= first_part), default=None)
        if self._iterator is not None and self._next_part <= first_part:
            # Opening a stream may cost more than reading a few parts.
            distance = cursor.part_index - self._next_part if cursor else 0
            if distance <= CURSOR_INTERVAL * self._settings.stride:
                iterator, self._iterator = self._iterator, None  # An exception ends a generator.
                return iterator
        self.close()
        if cursor:
            return self._resume_stream(cursor)
        self._next_part = 0
        return self._open_pass(0)

    def read_part(self, part_index: int, cursor: Cursor | None = None) -> list[Any]:
        """The result may be returned again, so the caller must not modify its items."""
        settings, offset = self._settings, part_index % self._settings.block_part_count
        first_part, end_part = part_index - offset, part_index - offset + settings.block_part_count
        if self._iterator is None or self._next_part != end_part:
            with self._handler.isolate_iteration():
                iterator = self._seek_block(first_part, cursor)
                while self._next_part < end_part:
                    index, observe = self._next_part, self.on_part_skipped
                    is_observed = observe and (first_part - index) % settings.stride == 0
                    is_copied = bool(is_observed) or index == first_part
                    iterator = self._read_block(iterator, is_copied=is_copied)
                    if observe and is_observed and index < first_part:
                        observe(index, self._block)
            if settings.shuffle_window:
                # Unlike a Generator, a RandomState gives the same numbers in every numpy version.
                generator = np.random.RandomState(derive_seed("window", self._seed, first_part))
                self._block = [self._block[i] for i in generator.permutation(len(self._block))]
            self._iterator = iterator
        return self._block[offset * settings.part_size :][: settings.part_size]


def run_trial(settings: StreamSettings) -> tuple[list[Any], bytes]:
    """Return the first items of stream 0 and a state of it. Raises unless it resumes exactly."""
    trial = replace(settings, part_size=1, shuffle_window=0, stride=1)
    digest = settings.handler.compute_digest
    with closing(StreamReader(trial, 0)) as reader:
        items = [reader.read_part(index)[0] for index in range(TRIAL_PART_COUNT)]
    cursor = reader.find_cursor(CURSOR_INTERVAL)
    assert cursor is not None
    for first_index, start in ((0, None), (CURSOR_INTERVAL, cursor)):
        reader, indexes = StreamReader(trial, 0), range(first_index, TRIAL_PART_COUNT)
        try:
            is_equal = all(
                digest(reader.read_part(i, start)) == digest([items[i]]) for i in indexes
            )
        except CursorMismatchError:
            is_equal = False
        reader.close()
        if not is_equal:
            subject = "after load_state_dict()" if start else "in a second iteration"
            raise ConfigurationError(
                f"the stream has other items {subject}, so a fault would repeat or skip samples; "
                "let state_dict() cover all that decides its order, and replace a shuffle buffer "
                "with shuffle_window="
            )
    return items, cursor.state
