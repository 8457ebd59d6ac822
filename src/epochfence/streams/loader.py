"""Stateful streams for a program that uses the NumPy interface."""

import copy
from collections.abc import Callable
from functools import cache
from typing import Any

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.member.replica import Replica
from epochfence.member.state_handover import exempt_array
from epochfence.protocol.steps import Step
from epochfence.protocol.stream_affinity import STREAM_COUNT_INPUT
from epochfence.state.memory import Array
from epochfence.streams import stream_set, table
from epochfence.streams.items import ItemHandler
from epochfence.streams.reader import StreamSettings, run_trial
from epochfence.streams.seeds import choose_seeds


class StreamLoader:
    """Loads batch `b` from stream `b % stream_count` of this data-parallel rank.

    `create_stream(index, count)` returns an iterable with `state_dict` and `load_state_dict`.
    Put `cursors` into the state, submit `pack_cursors` as a gradient, and pass that gradient to
    `apply_cursors` in `apply_update`.
    """

    def __init__(
        self,
        create_stream: Callable[[int, int], Any],
        batch_size: int,
        *,
        stream_count: int,
        shuffle_window: int = 0,
        seed: int = 0,
        data_parallel_rank: int = 0,
        data_parallel_size: int = 1,
    ) -> None:
        stream_set.validate_stream_options(stream_count, shuffle_window)
        if batch_size < 1 or not 0 <= data_parallel_rank < data_parallel_size:
            raise ConfigurationError(
                f"batch_size={batch_size} must be positive, and data_parallel_rank="
                f"{data_parallel_rank} must be in 0..{data_parallel_size - 1}"
            )
        total_count = stream_count * data_parallel_size
        settings = StreamSettings(
            create_stream, total_count, seed, ItemHandler(), batch_size, shuffle_window
        )
        settings = choose_seeds(settings)
        first_items, template = run_trial(settings)
        digest = stream_set.describe_order(settings, first_items)
        self._inputs = {"sample_order": digest, "batch_size": batch_size, "stream_seed": seed}
        self._inputs[STREAM_COUNT_INPUT] = stream_count
        self.cursors: Array = np.zeros(stream_set.TABLE_BYTES, np.uint8)
        exempt_array(self.cursors)
        self._rank, self._rank_count = data_parallel_rank, data_parallel_size
        layout = stream_set.StreamLayout(stream_count, data_parallel_size)
        self._streams = stream_set.StreamSet(settings, layout)
        self._exchange = stream_set.CursorExchange(
            self._streams, digest, template, lambda: self.cursors
        )
        self._replica: Replica | None = None

    def load_batch(self, batch_index: int) -> list[Any]:
        """Return this rank's `batch_size` items of a batch."""
        part_index = batch_index * self._rank_count + self._rank
        self._streams.set_cursors(self._exchange.find_cursors(part_index))
        items = self._streams.read_part(part_index)
        self._exchange.add_offers(batch_index, self._streams.take_new_cursors())
        return copy.deepcopy(items)

    def pack_cursors(self, replica: Replica, step: Step) -> Array:
        """Call this after loading the batches of `step`. It also declares the sample order."""
        if replica is not self._replica:
            self._replica = replica
            replica.declare_inputs(**self._inputs)  # type: ignore[arg-type]
        slots = table.create_empty_slots()
        self._exchange.write_offers(slots, step.batch_indexes, cache(replica._find_first_pending))
        return slots

    def apply_cursors(self, gradient: Array) -> None:
        table.apply_cursors(self.cursors, gradient)
