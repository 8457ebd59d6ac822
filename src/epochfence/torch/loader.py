"""A DataLoader that loads batches by their global index and prefetches a forecast."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from torch.utils.data import DataLoader, Dataset, default_collate

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import Step
from epochfence.torch.determinism import derive_seed, seed_generators
from epochfence.torch.sampling import SampleOrder

_SUPPORTED_OPTIONS = {
    "collate_fn",
    "multiprocessing_context",
    "num_workers",
    "persistent_workers",
    "pin_memory",
    "prefetch_factor",
    "timeout",
    "worker_init_fn",
}


class _BatchDataset(Dataset[Any]):
    def __init__(self, dataset: Any, order: SampleOrder, collate: Callable[[Any], Any]) -> None:
        self._dataset, self._order, self._collate = dataset, order, collate

    def __getitem__(self, batch_index: int | None) -> Any:
        if batch_index is None:
            return None
        order = self._order
        global_index = order.first_batch_index + batch_index
        seed_generators(derive_seed("batch", order.seed, global_index, order.data_parallel_rank))
        indexes = order.get_sample_indexes(batch_index)
        if get_items := getattr(self._dataset, "__getitems__", None):
            return self._collate(get_items(indexes))
        return self._collate([self._dataset[index] for index in indexes])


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
        on_load: Callable[[int], None],
        /,
        collate_fn: Callable[[Any], Any] | None = None,
        **options: Any,
    ) -> None:
        if unsupported := options.keys() - _SUPPORTED_OPTIONS:
            raise ConfigurationError(
                f"create_loader does not take {min(unsupported)}=; the DataLoader options are "
                + ", ".join(sorted(_SUPPORTED_OPTIONS))
            )
        self.dataset, self.order = dataset, order
        self._on_load, self._sampler = on_load, _RequestSampler()
        # The iterator never ends, so its workers persist, and stop when it is dropped.
        options.pop("persistent_workers", None)
        self._loader = DataLoader(
            _BatchDataset(dataset, order, collate_fn or default_collate),
            batch_size=None,
            sampler=self._sampler,
            collate_fn=_keep_batch,
            **options,
        )
        self._iterator: Iterator[Any] | None = None
        self.prefetch_count = self._loader.num_workers * (self._loader.prefetch_factor or 0)

    def get_sample_indexes(self, batch_index: int) -> list[int]:
        """Return the dataset indexes of this rank's part of a batch."""
        return self.order.get_sample_indexes(batch_index)

    def count_consumed_samples(self, step: Step) -> int:
        """Return the samples of all groups and ranks in the steps before `step`."""
        order = self.order
        batch_count = order.first_batch_index + step.consumed_batch_count
        return batch_count * order.batch_size * order.data_parallel_size

    def load_batch(self, batch_index: int, forecast: Sequence[int] = ()) -> Any:
        """Return batch `batch_index` and prefetch `forecast`. A wrong forecast costs only time."""
        self._on_load(batch_index)
        sampler = self._sampler
        sampler.upcoming = [batch_index, *forecast]
        sampler.loaded = {i: batch for i, batch in sampler.loaded.items() if i in sampler.upcoming}
        try:
            if self._iterator is None:
                self._iterator = iter(self._loader)
            while batch_index not in sampler.loaded:
                batch = next(self._iterator)
                if (index := sampler.requested.popleft()) is not None and index in sampler.upcoming:
                    sampler.loaded[index] = batch
        except BaseException:
            self.close()
            raise
        return sampler.loaded.pop(batch_index)

    def close(self) -> None:
        """Stop the workers. The next `load_batch` starts new ones."""
        self._iterator = None
        self._sampler.requested.clear()
        self._sampler.loaded.clear()
