"""A DataLoader that loads batches by their global index and prefetches a forecast."""

import logging
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, suppress
from functools import partial
from itertools import cycle
from typing import Any, NamedTuple

from torch.utils.data import DataLoader, Dataset, default_collate, default_convert, get_worker_info

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.protocol.steps import Step
from epochfence.streams.reader import Cursor
from epochfence.streams.stream_set import CursorExchange, StreamSet
from epochfence.torch.data.batch_digests import BatchVerifier, PartDigests
from epochfence.torch.data.item_copies import copy_item
from epochfence.torch.data.loader_options import is_stream
from epochfence.torch.data.loader_workers import LoaderIterator, share_batch
from epochfence.torch.data.sampling import SampleOrder
from epochfence.torch.data.sequential_source import MAX_STEP_PARTS, SequentialSource
from epochfence.torch.data.source_digest import compute_first_pass_digest, compute_source_digest
from epochfence.torch.determinism import derive_seed, seed_generators

logger = logging.getLogger(__name__)
SOURCE_DIGEST_CPU_SECONDS = 1.0
SLOW_RESTART_SECONDS = 5.0


class _Seek(NamedTuple):
    """Makes one worker read its sampler or stream up to a batch, and load no sample."""

    batch_index: int
    request_index: int


_Request = int | _Seek
_Task = tuple[_Request | None, dict[int, Cursor]]
"""A request, and the job's cursor of the stream that it reads."""


class _Result(NamedTuple):
    """A batch, and what its source has found since the previous one."""

    batch: Any
    pass_starts: dict[int, int]
    digests: dict[int, str]
    cursors: dict[int, Cursor]


class _BatchDataset(Dataset[Any]):
    def __init__(
        self,
        dataset: Any,
        order: SampleOrder,
        source: Iterable[Any] | None,
        collate: Callable[[Any], Any],
        streams: StreamSet | None,
        *,
        has_batch_sampler: bool,
        is_batched: bool,
    ) -> None:
        self._dataset, self._order, self._collate = dataset, order, collate
        self.has_batch_sampler, self._is_batched = has_batch_sampler, is_batched
        self.source, self.streams = None, streams
        if source is not None and streams is None:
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
        items: list[Any] = (self.streams or self.source or self._order).read_part(part_index)
        return list(items[0]) if self.has_batch_sampler else items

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

    def __getitem__(self, task: _Task) -> _Result:
        (request, cursors), batch, source, streams = task, None, self.source, self.streams
        if streams:
            streams.set_cursors(cursors)
        if isinstance(request, _Seek):
            self.read_part(self._order.list_parts(request.batch_index)[-1])
        elif request is not None:
            parts = list(map(self._load_part, self._order.list_parts(request)))
            batch = parts if self._order.micro_batch_count else parts[0]
            share_batch(batch)
        if streams:
            return _Result(batch, {}, streams.take_new_digests(), streams.take_new_cursors())
        if source is None:
            return _Result(batch, {}, {}, {})
        return _Result(batch, source.take_new_pass_starts(), source.take_new_digests(), {})


def _convert_only_sample(convert: Callable[[Any], Any], samples: list[Any]) -> Any:
    return convert(samples[0])


def _keep_batch(batch: Any) -> Any:
    return batch


class _RequestSampler:
    """Gives the DataLoader the first upcoming batch that is neither requested nor loaded."""

    def __init__(
        self,
        order: SampleOrder,
        cursors: CursorExchange | None,
        stream_count: int,
        worker_count: int,
    ) -> None:
        self._order, self._cursors = order, cursors
        self._stream_count, self._worker_count = stream_count, worker_count
        self.upcoming: list[_Request] = []
        self.requested: deque[_Request | None] = deque()
        self.loaded: dict[_Request, Any] = {}

    def _is_for_worker(self, request: _Request, worker_index: int) -> bool:
        """Each stream has one worker, which keeps it open."""
        if not (self._stream_count and self._worker_count and isinstance(request, int)):
            return True
        return request % self._stream_count % self._worker_count == worker_index

    def __iter__(self) -> Iterator[_Task]:
        # The DataLoader asks for one index per batch that it returns, for each worker in turn.
        for worker_index in cycle(range(self._worker_count or 1)):
            missing = (i for i in self.upcoming if i not in self.loaded and i not in self.requested)
            request = next((i for i in missing if self._is_for_worker(i, worker_index)), None)
            self.requested.append(request)  # None loads nothing.
            if self._cursors and isinstance(request, int):
                yield request, self._cursors.find_cursors(self._order.list_parts(request)[0])
            else:
                yield request, {}


class BatchLoader:
    """The result of `Replica.create_loader`. A batch depends on its index alone."""

    def __init__(
        self,
        dataset: Any,
        order: SampleOrder,
        source: Iterable[Any] | None,
        on_load: Callable[["BatchLoader", int], None],
        extend_deadline: Callable[[], AbstractContextManager[object]],
        verifier: BatchVerifier,
        streams: StreamSet | None,
        cursors: CursorExchange | None,
        /,
        *,
        is_batched: bool,
        collate_fn: Callable[[Any], Any] | None = None,
        allow_partial_pass: bool = False,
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
            streams,
            has_batch_sampler=has_batch_sampler,
            is_batched=is_batched,
        )
        self._extend_deadline = extend_deadline
        stream_count = streams.layout.count_per_rank if streams else 0
        self._stream_count = max(1, stream_count)
        self._last_batch_indexes: dict[int, int] = {}
        """By stream, the batch that was loaded last."""
        if is_stream(dataset):  # Each further worker would read a whole stream again.
            options["num_workers"] = min(self._stream_count, options.get("num_workers", 0))
        self.dataset, self.order, self.cursors, self._on_load = dataset, order, cursors, on_load
        self._sampler = _RequestSampler(order, cursors, stream_count, options.get("num_workers", 0))
        # The iterator never ends, so its workers persist, and stop when it is dropped.
        self._has_persistent_workers = options.pop("persistent_workers", False)
        self._worker_inputs = dataset, collate_fn, options.get("worker_init_fn")
        self._worker_digest: int | str | None = None
        self._is_iteration_new = False
        self.source, self.allows_partial_pass = source, allow_partial_pass
        self._is_mutable: bool | None = getattr(source, "is_mutable", None)
        """The source's declaration of whether the program changes it, if there is one."""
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
        self._iterator: LoaderIterator | None = None
        self._suspects: set[_Request | None] = set()
        """The requests that were outstanding at the last failure, which are not prefetched."""
        has_replacement = getattr(getattr(source, "sampler", source), "replacement", False)
        self._is_compared = source is not None and not (has_replacement or stream_count)
        """Draws with replacement are independent, so they may differ between groups."""
        self._verifier = verifier
        self.part_digests = PartDigests(order, is_mutable=bool(self._is_mutable))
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
        if self._batches.has_batch_sampler:
            raise ConfigurationError(
                "count_consumed_samples does not know the sizes of a batch_sampler's batches; "
                "multiply step.consumed_batch_count by their size, or submit it as a metric"
            )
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
        self._check_length()
        self._on_load(self, batch_index)
        is_restarted, start_time = self._stop_outdated_iteration(batch_index), time.monotonic()
        batch = self._fetch_with_retry(batch_index, forecast)
        if is_restarted and (seconds := time.monotonic() - start_time) > SLOW_RESTART_SECONDS:
            logger.warning(
                "reading the current pass of the %s again took %.0f s; if the program never "
                "changes that source, set its attribute is_mutable = False",
                type(self.source).__name__,
                seconds,
            )
        if self._is_compared:
            self._verifier.record_load(self.part_digests, batch_index)
        return batch

    def _check_length(self) -> None:
        """A sampler chooses its own indexes, so its dataset may grow."""
        expected = self.order.sample_count
        if self.source is None and (length := len(self.dataset)) != expected:
            raise create_unsaved_change_error(
                f"len(dataset) is {length}, but was {expected} when its loader was created, which "
                "fixed the sample order; call create_loader again after the change, or under a "
                "framework, keep the length and let __getitem__ choose the samples"
            )

    def _fetch_with_retry(self, batch_index: int, forecast: Sequence[int]) -> Any:
        """Raise only for `batch_index` itself, since the service blames the batch in progress."""
        is_retry, forecast = False, [i for i in forecast if i not in self._suspects]
        while True:
            if self._iterator is None:
                if source := self._batches.source or self._batches.streams:
                    source.close()
                self._worker_digest = self._compute_worker_digest()
            try:
                return self._seek_and_fetch_batch(batch_index, forecast)
            except BaseException as error:
                requested = list(self._sampler.requested)
                is_ambiguous = self._loader.num_workers and (
                    self._iterator is None
                    or self._iterator.has_failed_worker()
                    or next(filter(lambda i: i is not None, requested), None) != batch_index
                )
                self.close()
                if is_retry or not (is_ambiguous and isinstance(error, Exception)):
                    raise
                is_retry, forecast, self._suspects = True, [], set(requested)
                logger.warning("restarting the loader's workers after an error: %s", error)

    def _seek_and_fetch_batch(self, batch_index: int, forecast: Sequence[int]) -> Any:
        previous = self._last_batch_indexes.get(stream_index := batch_index % self._stream_count)
        self._last_batch_indexes[stream_index] = batch_index
        is_near = previous is not None and 0 <= batch_index - previous <= MAX_STEP_PARTS
        if is_near or self.source is None:
            return self._fetch_batch(batch_index, forecast)
        # After a join or a rollback, a source may be read from its start.
        with self._extend_deadline():
            # Consecutive requests go to consecutive workers, each of which iterates the sampler.
            seeks = [_Seek(batch_index, index) for index in range(1, self._loader.num_workers)]
            while seeks and self._batches.source:
                self._fetch_batch(seeks.pop(0), [*seeks, batch_index, *forecast])
            return self._fetch_batch(batch_index, forecast)

    def _fetch_batch(self, request: _Request, forecast: Sequence[_Request]) -> Any:
        sampler = self._sampler
        sampler.upcoming = [request, *forecast]
        sampler.loaded = {i: batch for i, batch in sampler.loaded.items() if i in sampler.upcoming}
        if self._iterator is None:
            self._iterator = LoaderIterator(self._loader)
        while request not in sampler.loaded:
            batch, pass_starts, digests, cursors = self._iterator.fetch_next()
            if self._batches.source:
                self._batches.source.add_pass_starts(pass_starts)
            self.part_digests.add_digests(digests)
            if (index := sampler.requested.popleft()) is not None and index in sampler.upcoming:
                sampler.loaded[index] = batch
                if self.cursors and isinstance(index, int):
                    self.cursors.add_offers(index, cursors)
        return sampler.loaded.pop(request)

    def _compute_worker_digest(self) -> int | str | None:
        """Return a digest of what a new iteration must see, or None if it always restarts."""
        if self._has_temporary_workers():  # A stream's new worker reads the pass from its start.
            return compute_source_digest(self._worker_inputs) if is_stream(self.dataset) else None
        source, has_workers = self._batches.source, self._loader.num_workers > 0
        if (
            self.source is None
            or self._is_mutable is False
            or (has_workers and is_stream(self.dataset))
        ):
            return "constant"
        if source and has_workers:  # A call of `set_epoch` must not restart persistent workers.
            return compute_first_pass_digest(
                self.source, self.order.seed, SOURCE_DIGEST_CPU_SECONDS
            )
        return compute_source_digest(self.source, SOURCE_DIGEST_CPU_SECONDS)

    def _has_temporary_workers(self) -> bool:
        return self._loader.num_workers > 0 and not self._has_persistent_workers

    def begin_iteration(self) -> None:
        """As in a DataLoader, use the current sampler, and dataset unless workers persist."""
        self._is_iteration_new = True
        self._verifier.has_epochs = True  # Unless `iter_steps` follows.

    def _stop_outdated_iteration(self, batch_index: int) -> bool:
        """Return whether a sampler or stream must be read again from the start of its pass.

        This runs at the first load, since a framework's hook may change the dataset before that.
        """
        is_new, self._is_iteration_new = self._is_iteration_new, False
        source, digest, is_running = self._batches.source, self._worker_digest, bool(self._iterator)
        if not is_new:
            return False
        is_comparable = digest == "constant" or not (digest is None or self._is_mutable)
        if is_comparable and digest == self._compute_worker_digest():
            return False
        if source and is_running and not self._loader.num_workers:
            # Only the old iteration knows whether its pass has ended. The change may have broken
            # it, and the new iteration raises any error that persists.
            with self._extend_deadline(), suppress(Exception):
                source.read_part(self.order.list_parts(batch_index)[0])
        self.close()
        if source:
            source.discard_parts()
        return is_running and source is not None

    def close(self) -> None:
        """Stop the workers. The next `load_batch` starts new ones."""
        self._iterator, self._last_batch_indexes = None, {}
        self._sampler.requested.clear()
        self._sampler.loaded.clear()
