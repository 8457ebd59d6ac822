"""The arguments of `create_loader` that describe streams with `state_dict`."""

import copy
import logging
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import partial
from typing import Any

import torch

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.streams import stream_set
from epochfence.streams.items import ItemHandler
from epochfence.streams.reader import StreamSettings, has_state, run_trial
from epochfence.streams.seeds import choose_seeds
from epochfence.streams.stream_set import CursorExchange, StreamLayout, StreamSet
from epochfence.torch.data.item_copies import StreamItemCopier
from epochfence.torch.data.sampling import SampleOrder
from epochfence.torch.data.sequential_source import (
    DIGEST_ITEM_COUNT,
    isolate_iteration,
    list_generators,
    prepare_pass,
)
from epochfence.torch.determinism import seed_generators
from epochfence.torch.model.extra_state import compute_value_digest

logger = logging.getLogger(__name__)
CURSORS_KEY = "stream_cursors"


def _list_sources(stream: Any) -> list[Any]:
    return [stream.dataset, stream] if isinstance(stream, torch.utils.data.DataLoader) else [stream]


class TensorItemHandler(ItemHandler):
    def seed_generators(self, seed: int) -> None:
        seed_generators(seed)

    def isolate_iteration(self) -> AbstractContextManager[None]:  # type: ignore[override]
        return isolate_iteration()

    def prepare_pass(self, stream: Any, seed: int, pass_index: int) -> None:
        for source in _list_sources(stream):
            prepare_pass(source, seed, pass_index)

    def list_generators(self, stream: Any) -> list[Any]:
        return [each for source in _list_sources(stream) for each in list_generators(source)]

    def create_copier(self) -> Callable[[Any], Any]:
        return StreamItemCopier().copy_next_item

    def compute_digest(self, items: list[Any]) -> str:
        return compute_value_digest("a stream's item", items)

    def _encode_value(self, value: Any) -> Any:
        if isinstance(value, torch.Tensor):
            return ["tensor", super()._encode_value(value.numpy(force=True))]
        return super()._encode_value(value)

    def _decode_value(self, value: Any) -> Any:
        if isinstance(value, list) and value[0] == "tensor":
            return torch.from_numpy(super()._decode_value(value[1]))
        return super()._decode_value(value)


def _copy_stream(stream: Any, _index: int, _count: int) -> Any:
    """A loaded state would otherwise stay in the program's object, and affect its next pass."""
    return copy.deepcopy(stream)


def open_streams(
    create_stream: Any,
    order: SampleOrder,
    get_table: Callable[[], Array],
    *,
    stream_count: Any,
    shuffle_window: int,
    allows_other_data: bool,
) -> tuple[SampleOrder, StreamSet, CursorExchange]:
    """Return `order` with the digest of the streams, and the objects that read them."""
    stream_set.validate_stream_options(stream_count, shuffle_window)
    settings = StreamSettings(
        create_stream,
        stream_count * order.data_parallel_size,
        order.seed,
        TensorItemHandler(),
        order.batch_size,
        shuffle_window,
        allows_other_data=allows_other_data,
    )
    settings = choose_seeds(settings)
    first_items, template = run_trial(settings)
    digest = stream_set.describe_order(settings, first_items)
    layout = StreamLayout(stream_count, order.data_parallel_size, order.micro_batch_count or 1)
    streams = StreamSet(settings, layout)
    exchange = CursorExchange(streams, digest, template, get_table)
    order = replace(
        order, source_digest=digest, stream_count=stream_count, shuffle_window=shuffle_window
    )
    return order, streams, exchange


def open_shared_stream(
    stream: Any, order: SampleOrder, get_table: Callable[[], Array]
) -> tuple[StreamSet, CursorExchange] | None:
    """Return None unless resuming `stream` gives the items that reading it from its start does."""
    if not has_state(stream) or getattr(stream, "is_mutable", False):
        return None
    handler, rank_count = TensorItemHandler(), order.data_parallel_size
    settings = StreamSettings(
        partial(_copy_stream, stream),
        1,
        order.seed,
        handler,
        order.batch_size,
        stride=rank_count,
        allows_other_data=True,  # The comparison of batches refuses an undeclared change.
    )
    try:
        first_items, template = run_trial(settings)
        if handler.compute_digest(first_items[:DIGEST_ITEM_COUNT]) != order.source_digest:
            raise ConfigurationError("it has few items, or draws from the global generators")
    except Exception as error:  # A copy, a `state_dict` or a `load_state_dict` may raise any type.
        logger.warning(
            "a joining group reads the %s from its start, since it cannot be resumed: %s",
            type(stream).__name__,
            error,
        )
        return None
    streams = StreamSet(settings, StreamLayout(0, rank_count))
    return streams, CursorExchange(streams, order.source_digest, template, get_table)
