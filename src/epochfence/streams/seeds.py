"""Decides whether the streams of a loader begin each pass with a common seed.

Streams that draw their partition need one, and streams that sample independently must not have
one. Their first items cannot tell these apart, so such streams must declare it.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from itertools import pairwise

from epochfence.errors import ConfigurationError
from epochfence.streams.noise import is_only_noise_seeded
from epochfence.streams.reader import TRIAL_PART_COUNT, StreamReader, StreamSettings

SEED_PROBE_STREAM_COUNT = 2


def _iter_digests(
    settings: StreamSettings, stream_index: int, item_count: int
) -> Iterator[tuple[int, str]]:
    """Yield each item's pass index and digest.

    Apart from the program's own generator seeds, every stream gets the same seeds here.
    """
    reader = StreamReader(replace(settings, part_size=1, shuffle_window=0), stream_index)
    reader.block_seed = 0
    with closing(reader):
        for part in map(reader.read_part, range(item_count)):
            yield reader._pass_index, settings.handler.compute_digest(part)


def _digest_items(settings: StreamSettings, stream_index: int, item_count: int) -> tuple[str, ...]:
    return tuple(digest for _, digest in _iter_digests(settings, stream_index, item_count))


def _digest_later_items(settings: StreamSettings, stream_index: int) -> tuple[str, ...]:
    """Omit the first item of each pass, since mere noise in it also depends on the common seed.

    Passes of one item have no other evidence of a drawn partition.
    """
    items = [*_iter_digests(settings, stream_index, TRIAL_PART_COUNT)]
    later = [digest for (previous, _), (index, digest) in pairwise(items) if index == previous]
    return tuple(later or (digest for _, digest in items[1:]))


def _digest_generators(settings: StreamSettings, stream_index: int) -> list[str]:
    handler, stream = settings.handler, StreamReader(settings, stream_index).create_stream(0)
    return [handler.compute_digest([each.get_state()]) for each in handler.list_generators(stream)]


def _find_shared_generators(settings: StreamSettings) -> dict[tuple[int, int], int]:
    if not any(_digest_generators(settings, index) for index in range(SEED_PROBE_STREAM_COUNT)):
        return {}
    states = {
        (stream_index, generator_index): (generator_index, digest)
        for stream_index in range(settings.stream_count)
        for generator_index, digest in enumerate(_digest_generators(settings, stream_index))
    }
    counts = Counter(states.values())
    state_indexes = {state: index for index, state in enumerate(counts)}
    return {key: state_indexes[state] for key, state in states.items() if counts[state] > 1}


def _is_order_seeded(settings: StreamSettings) -> bool:
    other = replace(settings, common_seed=settings.seed + 1)
    is_seeded = any(
        len({_digest_later_items(each, index) for each in (settings, other)}) > 1
        for index in range(SEED_PROBE_STREAM_COUNT)
    )
    return is_seeded and not is_only_noise_seeded(settings, other)


def _has_equal_streams(settings: StreamSettings) -> bool:
    """Only streams with the same first item are read further."""
    first_indexes: dict[tuple[str, ...], int] = {}
    prefixes: dict[int, tuple[str, ...]] = {}
    for index in range(settings.stream_count):
        first_index = first_indexes.setdefault(_digest_items(settings, index, 1), index)
        if first_index != index:
            for each in {first_index, index} - prefixes.keys():
                if (prefix := _digest_items(settings, each, TRIAL_PART_COUNT)) in prefixes.values():
                    return True
                prefixes[each] = prefix
    return False


def choose_seeds(settings: StreamSettings) -> StreamSettings:
    """The first stream's attribute `has_common_seed` decides. By default, each has its own."""
    if settings.stream_count == 1:
        return settings
    common = replace(settings, common_seed=settings.seed)
    with settings.handler.isolate_iteration():
        declared = getattr(StreamReader(common, 0).create_stream(0), "has_common_seed", None)
        if not isinstance(declared, bool | None):
            raise ConfigurationError(f"a stream's has_common_seed={declared!r} is not a bool")
        if declared is False:
            return settings
        common = replace(common, shared_generators=_find_shared_generators(common))
    if declared:
        return common
    if _is_order_seeded(common) and not _has_equal_streams(common):
        raise ConfigurationError(
            "the order of the streams depends on the global generators or on an equally seeded "
            "generator, which the loader seeds; set the attribute has_common_seed on the result "
            "of create_stream. It must be True if all streams repeat one shuffle and each keeps "
            "its share, since they would otherwise overlap. It must be False if each stream "
            "shuffles a fixed shard or samples independently, and to keep the order of 0.6.0"
        )
    return settings
