"""Random access to a sampler or a stream, which can only be iterated from its start."""

import random
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch.utils.data._utils import worker

from epochfence.errors import ConfigurationError
from epochfence.torch.data.item_copies import StreamItemCopier, copy_index
from epochfence.torch.determinism import derive_seed, seed_generators
from epochfence.torch.device.generators import (
    get_torch_generator_states,
    set_torch_generator_states,
)
from epochfence.torch.model.extra_state import compute_value_digest

DIGEST_ITEM_COUNT = 16
MIN_WINDOW_PARTS = 64
WINDOW_STEPS = 16
"""A failed group's batches are issued again within a few steps."""
MAX_STEP_PARTS = 4096
_GeneratorStates = tuple[list[torch.Tensor], Any, Any]


def _get_generator_states() -> _GeneratorStates:
    return get_torch_generator_states(), random.getstate(), np.random.get_state()


def _set_generator_states(states: _GeneratorStates) -> None:
    set_torch_generator_states(states[0])
    random.setstate(states[1])
    np.random.set_state(states[2])


@contextmanager
def isolate_iteration() -> Iterator[None]:
    """Restore the generators afterwards, and hide the worker, on which an order may depend."""
    states = _get_generator_states()
    worker_info, worker._worker_info = worker._worker_info, None
    try:
        yield
    finally:
        worker._worker_info = worker_info
        _set_generator_states(states)


def _list_samplers(source: Iterable[Any]) -> tuple[Any, Any]:
    """A BatchSampler passes neither its epoch nor its generator on to its sampler."""
    return source, getattr(source, "sampler", None)


def list_generators(source: Iterable[Any]) -> list[torch.Generator]:
    generators = (getattr(each, "generator", None) for each in _list_samplers(source))
    return [each for each in generators if isinstance(each, torch.Generator)]


def has_epoch(source: Iterable[Any]) -> bool:
    return any(hasattr(each, "set_epoch") for each in _list_samplers(source))


def prepare_pass(source: Iterable[Any], seed: int, pass_index: int) -> None:
    seed_generators(seed := derive_seed("pass", seed, pass_index))
    for each in _list_samplers(source):
        if set_epoch := getattr(each, "set_epoch", None):
            set_epoch(pass_index)
    for generator in list_generators(source):
        generator.manual_seed(seed)


def _start_pass(source: Iterable[Any], seed: int, pass_index: int) -> Iterator[Any]:
    prepare_pass(source, seed, pass_index)
    return iter(source)


def compute_order_digest(source: Iterable[Any], seed: int) -> str:
    """Return a digest of the first items. Raises ConfigurationError unless they are repeatable."""
    name = f"the {type(source).__name__}"
    with isolate_iteration():
        passes = (list(islice(_start_pass(source, seed, 0), DIGEST_ITEM_COUNT)) for _ in range(2))
        first, second = (compute_value_digest(f"an item of {name}", items) for items in passes)
    if first != second:
        raise ConfigurationError(
            f"two iterations of {name} differ, so samples would be repeated or skipped; its order "
            "may depend only on set_epoch(), its `generator` and the global random generators"
        )
    return first


class SequentialSource:
    """Splits the passes over `source` into parts. One rank reads every `stride`-th part."""

    def __init__(
        self, source: Iterable[Any], seed: int, part_size: int, stride: int, *, is_stream: bool
    ) -> None:
        self._is_stream, self._copier = is_stream, StreamItemCopier()
        self._source, self._seed, self._part_size, self._stride = source, seed, part_size, stride
        self._pass_starts = [0]
        self._reported_pass_count = 1
        self._iterator: Iterator[Any] | None = None
        self._generator_states: _GeneratorStates | None = None
        self._next_part = 0
        self._recent: dict[int, list[Any]] = {}
        self._window = MIN_WINDOW_PARTS
        self._new_digests: dict[int, str] = {}

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_iterator": None, "_recent": {}, "_copier": StreamItemCopier()}

    def close(self) -> None:
        """Call this before a fork, whose child would share the offsets of open files."""
        self._iterator, self._new_digests = None, {}

    def discard_parts(self) -> None:
        self._recent = {}

    def take_new_pass_starts(self) -> dict[int, int]:
        """Return the positions of the passes that were found since the last call, by pass index."""
        start, self._reported_pass_count = self._reported_pass_count, len(self._pass_starts)
        return dict(enumerate(self._pass_starts[start:], start))

    def take_new_digests(self) -> dict[int, str]:
        """Return the digests of the parts that were read since the last call, by part index."""
        digests, self._new_digests = self._new_digests, {}
        return digests

    def add_pass_starts(self, pass_starts: dict[int, int]) -> None:
        """Keep what a worker has found, so that its successor need not read those passes."""
        for pass_index, position in pass_starts.items():
            if pass_index == len(self._pass_starts):
                self._pass_starts.append(position)

    def _iter_items(self, start: int) -> Iterator[Any]:
        pass_index = bisect_right(self._pass_starts, start) - 1
        while True:
            position = self._pass_starts[pass_index]
            for item in _start_pass(self._source, self._seed, pass_index):
                if position >= start:
                    yield item
                position += 1
            name, previous_start = type(self._source).__name__, self._pass_starts[pass_index]
            if (pass_index := pass_index + 1) == len(self._pass_starts):
                self._pass_starts.append(position)
            if position == previous_start or position != self._pass_starts[pass_index]:
                raise ConfigurationError(
                    f"pass {pass_index - 1} over the {name} is empty, or has changed its length; "
                    "call create_loader again after such a change, or make it in set_epoch()"
                )

    def read_part(self, index: int) -> list[Any]:
        if index in self._recent:
            return self._recent[index]
        distance = (index - self._next_part) // self._stride + 1
        if self._iterator is None or index < self._next_part:
            # The window omits earlier passes that are known, since it would read a whole one.
            position = index * self._part_size
            pass_start = self._pass_starts[bisect_right(self._pass_starts, position) - 1]
            earlier_count = (position - pass_start) // (self._part_size * self._stride)
            self._next_part = index - min(self._window, earlier_count) * self._stride
            self._iterator = self._iter_items(self._next_part * self._part_size)
            self._recent = {}
        elif distance <= MAX_STEP_PARTS:
            self._window = max(MIN_WINDOW_PARTS, self._window - 1, WINDOW_STEPS * distance)
        copy_item = self._copier.copy_next_item if self._is_stream else copy_index
        iterator, self._iterator = self._iterator, None  # An exception ends a generator.
        with isolate_iteration():
            if self._generator_states:
                _set_generator_states(self._generator_states)
            for part_index in range(self._next_part, index + 1):
                items = islice(iterator, self._part_size)
                age, offset = divmod(index - part_index, self._stride)
                if offset or age >= self._window:
                    deque(items, maxlen=0)
                else:  # A source may refill one buffer for each item.
                    part = self._recent[part_index] = list(map(copy_item, items))
                    with suppress(ConfigurationError):  # A part without a digest is not compared.
                        self._new_digests[part_index] = compute_value_digest("part", part)
                while len(self._recent) > self._window:
                    del self._recent[next(iter(self._recent))]
            self._generator_states = _get_generator_states()
        self._iterator, self._next_part = iterator, index + 1
        return self._recent[index]
