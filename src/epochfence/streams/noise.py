"""Recognizes streams whose seed decides only the noise in their items, and not their samples."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

from epochfence.streams.reader import TRIAL_PART_COUNT, StreamReader, StreamSettings

MAX_ELEMENT_COUNT = 256
"""The compared elements of each array or sequence in an item."""
_Path = tuple[object, ...]


class _Prefix(NamedTuple):
    """A stream's first items, and its state entries after the first and the last of them."""

    items: list[set[tuple[_Path, object]]]
    first_state: dict[_Path, bytes]
    last_state: dict[_Path, bytes]


def _iter_entries(value: Any, path: _Path = ()) -> Iterator[tuple[_Path, Any]]:
    if isinstance(value, Mapping):
        for key, item in value.items():
            yield from _iter_entries(item, (*path, key))
    else:
        yield path, value


def _is_dense_array(value: Any) -> bool:
    is_dense = str(getattr(value, "layout", "strided")).endswith("strided")
    return is_dense and all(hasattr(type(value), name) for name in ("reshape", "tolist"))


def _iter_elements(item: Any, path: _Path = ()) -> Iterator[tuple[_Path, object]]:
    """Yield the numbers and strings of `item` with their paths. Other objects are omitted."""
    for entry_path, value in _iter_entries(item, path):
        if _is_dense_array(value):
            value = value.reshape(-1)[:MAX_ELEMENT_COUNT].tolist()
        if isinstance(value, int | float | str | bytes):
            yield entry_path, value
        elif isinstance(value, list | tuple):
            for index, element in enumerate(value[:MAX_ELEMENT_COUNT]):
                yield from _iter_elements(element, (*entry_path, index))


def _read_prefix(settings: StreamSettings, stream_index: int) -> _Prefix:
    reader = StreamReader(replace(settings, part_size=1, shuffle_window=0), stream_index)
    reader.block_seed, items, states = 0, [], []
    for index in range(TRIAL_PART_COUNT):
        items.append(set(_iter_elements(reader.read_part(index)[0])))
        if index in (0, TRIAL_PART_COUNT - 1):
            entries = _iter_entries(reader.get_stream_state())
            states.append({path: settings.handler.encode_state(v) for path, v in entries})
    reader.close()
    return _Prefix(items, *states)


def _has_advancing_generator(prefix: _Prefix, reseeded: _Prefix) -> bool:
    """Return whether an entry of the state depends on both the seed and the position."""
    return any(
        value not in (prefix.first_state.get(path, value), reseeded.last_state.get(path, value))
        for path, value in prefix.last_state.items()
    )


def _has_fixed_samples(prefix: _Prefix, reseeded: Sequence[_Prefix], stream_index: int) -> bool:
    """Return whether each item has the most equal elements with its own reseeded version.

    Most must have fewer with the previous item and with another stream's, which an equal tag or an
    equal position would not explain.
    """
    own, other = reseeded[stream_index].items, reseeded[stream_index - 1].items
    distinct_count = 0
    for index, item in enumerate(prefix.items):
        equal_count = len(item & own[index])
        if any(len(item & candidate) > equal_count for candidate in (*own, *other)):
            return False
        distinct_count += equal_count > max(len(item & own[index - 1]), len(item & other[index]))
    return 2 * distinct_count > len(prefix.items)


def is_only_noise_seeded(settings: StreamSettings, reseeded_settings: StreamSettings) -> bool:
    """Compare streams 0 and 1 under two common seeds.

    A shuffle fails the test of the samples, unless its items also have a counter. It then fails
    the test of the generator, since it has drawn its order before the first item.
    """
    reseeded = [_read_prefix(reseeded_settings, index) for index in (0, 1)]
    return all(
        _has_advancing_generator(prefix := _read_prefix(settings, index), reseeded[index])
        and _has_fixed_samples(prefix, reseeded, index)
        for index in (0, 1)
    )
