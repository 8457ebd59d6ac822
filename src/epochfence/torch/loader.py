"""A DataLoader that loads batches by their global index and prefetches a forecast."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any

from torch.utils.data import DataLoader, Dataset, default_collate, default_convert, get_worker_info

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import Step
from epochfence.torch.determinism import derive_seed, seed_generators
from epochfence.torch.item_copies import copy_item
from epochfence.torch.loader_options import is_stream
from epochfence.torch.sampling import SampleOrder
from epochfence.torch.sequential_source import MAX_STEP_PARTS, SequentialSource
from epochfence.torch.source_digest import compute_source_digest


class _BatchDataset(Dataset[Any]):
    def __init__(
        self,
        dataset: Any,
        order: SampleOrder,
        source: Iterable[Any] | None,
        collate: Callable[[Any], Any],
        *,
        has_batch_sampler: bool,
        is_batched: bool,
    ) -> None:
        self._dataset, self._order, self._collate = dataset, order, collate
        self._has_batch_sampler, self._is_batched = has_batch_sampler, is_batched
        self.source = None
        if source is not None:
            self.source = SequentialSource(
                source,
                order.seed,
                order.batch_size,
                order.data_parallel_size,
                is_stream=is_stream(dataset),
            )

    def initialize_worker(self, initialize: Callable[[int], None] | None, worker_id: int) -> None:
        """Make the program's dataset that of `get_worker_info()`."""
        object.__setattr__(get_worker_info(), "dataset", self._dataset)
        if initialize:
            initialize(worker_id)

    def read_part(self, part_index: int) -> list[Any]:
        """Return the samples of a stream, or else their indexes."""
        items: list[Any] = (self.source or self._order).read_part(part_index)
        return list(items[0]) if self._has_batch_sampler else items

    def _load_part(self, part_index: int) -> Any:
        order, items = self._order, self.read_part(part_index)
        seed_generators(
            derive_seed("batch", order.seed, *divmod(part_index, order.data_parallel_size))
        )
        if is_stream(self._dataset):
            return self._collate(copy_item(items))  # The batch may be loaded again.
        if self._is_batched and (get_items := getattr(self._dataset, "__getitems__", None)):
            return self._collate(get_items(items))
        return self._collate([self._dataset[index] for index in items])

    def __getitem__(self, batch_index: int | None) -> tuple[Any, dict[int, int]]:
        if batch_index is None:
            return None, {}
        parts = list(map(self._load_part, self._order.list_parts(batch_index)))
        pass_starts = self.source.take_new_pass_starts() if self.source else {}
        return parts if self._order.micro_batch_count else parts[0], pass_starts


def _convert_only_sample(convert: Callable[[Any], Any], samples: list[Any]) -> Any:
    return convert(samples[0])


def _keep_batch(batch: Any) -> Any:
    return batch


class _RequestSampler:
    """Gives the DataLoader the first upcoming batch that is neither requested nor loaded."""

    def __init__(self) -> None:
        self.upcoming: list[int] = []
        self.requested: deque[int | None] = deque()
        self.loaded: dict[int, Any] = {}

    def __iter__(self) -> Iterator[int | None]:
        while True:
            # The DataLoader asks for one index per batch that it returns; None loads nothing.
            missing = (i for i in self.upcoming if i not in self.loaded and i not in self.requested)
            self.requested.append(next(missing, None))
            yield self.requested[-1]


class BatchLoader:
    """The result of `Replica.create_loader`. A batch depends on its index alone."""

    def __init__(
        self,
        dataset: Any,
        order: SampleOrder,
        source: Iterable[Any] | None,
        on_load: Callable[[int], None],
        extend_deadline: Callable[[], AbstractContextManager[object]],
        /,
        *,
        is_batched: bool,
        collate_fn: Callable[[Any], Any] | None = None,
        **options: Any,
    ) -> None:
        """Without `is_batched`, each sample is a batch, as with `DataLoader(batch_size=None)`."""
        if not is_batched:
            collate_fn = partial(_convert_only_sample, collate_fn or default_convert)
        options.pop("sampler", None)
        has_batch_sampler = options.pop("batch_sampler", None) is not None
        self._batches = _BatchDataset(
            dataset,
            order,
            source,
            collate_fn or default_collate,
            has_batch_sampler=has_batch_sampler,
            is_batched=is_batched,
        )
        self._extend_deadline = extend_deadline
        self._last_batch_index: int | None = None
        if is_stream(dataset):  # Each worker would read all of it.
            options["num_workers"] = min(1, options.get("num_workers", 0))
        self.dataset, self.order = dataset, order
        self._on_load, self._sampler = on_load, _RequestSampler()
        # The iterator never ends, so its workers persist, and stop when it is dropped.
        self._has_persistent_workers = options.pop("persistent_workers", False)
        self._worker_inputs = dataset, collate_fn, options.get("worker_init_fn")
        self._worker_digest: int | None = None
        self._is_iteration_new = False
        self._loader = DataLoader(
            self._batches,
            batch_size=None,
            sampler=self._sampler,
            collate_fn=_keep_batch,
            worker_init_fn=partial(
                self._batches.initialize_worker, options.pop("worker_init_fn", None)
            ),
            **options,
        )
        self._iterator: Iterator[Any] | None = None
        self.prefetch_count = self._loader.num_workers * (self._loader.prefetch_factor or 0)

    def get_sample_indexes(self, batch_index: int) -> list[int]:
        """Return the dataset indexes of this rank's part of a batch."""
        if is_stream(self.dataset):
            raise ConfigurationError("the samples of a stream have no indexes")
        return [
            i for part in self.order.list_parts(batch_index) for i in self._batches.read_part(part)
        ]

    def count_consumed_samples(self, step: Step) -> int:
        """Return the samples of all groups and ranks in the steps before `step`."""
        order = self.order
        batch_count = order.first_batch_index + step.consumed_batch_count
        return (
            batch_count
            * (order.micro_batch_count or 1)
            * order.batch_size
            * order.data_parallel_size
        )

    def load_batch(self, batch_index: int, forecast: Sequence[int] = ()) -> Any:
        """Return batch `batch_index` and prefetch `forecast`. A wrong forecast costs only time."""
        self._on_load(batch_index)
        self._stop_outdated_workers()
        previous, self._last_batch_index = self._last_batch_index, batch_index
        # After a join or a rollback, a source may be read from its start.
        is_seeking = self._batches.source and (
            previous is None or not 0 <= batch_index - previous <= MAX_STEP_PARTS
        )
        with self._extend_deadline() if is_seeking else nullcontext():
            return self._fetch_batch(batch_index, forecast)

    def _fetch_batch(self, batch_index: int, forecast: Sequence[int]) -> Any:
        sampler = self._sampler
        sampler.upcoming = [batch_index, *forecast]
        sampler.loaded = {i: batch for i, batch in sampler.loaded.items() if i in sampler.upcoming}
        try:
            if self._iterator is None:
                if self._batches.source:
                    self._batches.source.close()
                self._worker_digest = self._compute_worker_digest()
                self._iterator = iter(self._loader)
            while batch_index not in sampler.loaded:
                batch, pass_starts = next(self._iterator)
                if self._batches.source:
                    self._batches.source.add_pass_starts(pass_starts)
                if (index := sampler.requested.popleft()) is not None and index in sampler.upcoming:
                    sampler.loaded[index] = batch
        except BaseException:
            self.close()
            raise
        return sampler.loaded.pop(batch_index)

    def _compute_worker_digest(self) -> int | None:
        """Only a stream needs one, since its new worker reads the current pass from the start."""
        is_needed = self._has_temporary_workers() and is_stream(self.dataset)
        return compute_source_digest(self._worker_inputs) if is_needed else None

    def _has_temporary_workers(self) -> bool:
        return self._loader.num_workers > 0 and not self._has_persistent_workers

    def begin_iteration(self) -> None:
        """Like `iter()` of a DataLoader, give workers the current dataset, unless they persist."""
        self._is_iteration_new = self._has_temporary_workers()

    def _stop_outdated_workers(self) -> None:
        """Runs at the first load, since a framework's hook may change the dataset before that."""
        is_new, self._is_iteration_new = self._is_iteration_new, False
        digest = self._worker_digest
        if is_new and (digest is None or digest != self._compute_worker_digest()):
            self.close()

    def close(self) -> None:
        """Stop the workers. The next `load_batch` starts new ones."""
        self._iterator = self._last_batch_index = None
        self._sampler.requested.clear()
        self._sampler.loaded.clear()
