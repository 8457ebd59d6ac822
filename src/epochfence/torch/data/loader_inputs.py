"""Declares the sample orders that a program trains on as inputs of the job."""

import math
from collections.abc import Callable

from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.protocol.records import Schedule
from epochfence.protocol.schedule import advance_index
from epochfence.protocol.steps import Step
from epochfence.torch.data.loader import BatchLoader
from epochfence.torch.data.sampling import SampleOrder


class LoaderInputs:
    """A loader counts once it is trained on, so one for evaluation may change between runs."""

    def __init__(self, declare_inputs: Callable[..., None], exports: list[ExportInfo]) -> None:
        self._exports = exports
        self._declare_inputs = declare_inputs
        self._created: dict[SampleOrder, None] = {}
        self._declared: set[SampleOrder] = set()
        self._iterated: BatchLoader | None = None
        self._step: Step | None = None
        self._schedule = Schedule()
        self._first_step_index, self._is_first_step = 1, False
        self._datasets: dict[tuple[int, SampleOrder], object] = {}
        """The datasets that the current loop trains on, by their id and order."""
        self._previous_datasets: dict[tuple[int, SampleOrder], object] = {}
        self._next_datasets: dict[tuple[int, SampleOrder], object] = {}

    def begin_loop(self, first_step_index: int) -> None:
        # A loop that has trained nothing, as after a refusal, does not precede this one.
        if first_step_index != self._first_step_index:
            self._previous_datasets = self._datasets
        self._datasets, self._next_datasets = self._next_datasets, {}
        self._first_step_index = first_step_index

    def begin_step(
        self, step: Step, schedule: Schedule | None, *, is_discarded: bool, is_batch_fixed: bool
    ) -> None:
        self._step, self._schedule = step, schedule or Schedule()
        # After a group's absence from an elastic global batch, no loop ends with a pass.
        is_regular = (
            is_batch_fixed or step.consumed_batch_count == (step.index - 1) * step.batch_count
        )
        self._is_first_step = (
            step.index == self._first_step_index and is_regular and not is_discarded
        )

    def record_creation(self, order: SampleOrder) -> None:
        self._created[order] = None

    def record_iteration(self, loader: BatchLoader) -> None:
        """Declare the loader of `iter_batches`."""
        if self._iterated is not None and self._iterated.dataset is loader.dataset:
            _check_continuation(self._iterated.order, loader.order)
        self._iterated = loader
        self._next_datasets = {(id(loader.dataset), loader.order): loader.dataset}
        self._declare_order(loader.order)

    def record_load(self, loader: BatchLoader, batch_index: int) -> None:
        """Declare the loaders of a loop over `iter_steps` that loads its batches itself."""
        if self._step is None or batch_index != self._step.batch_index:
            return
        previous = self._previous_datasets if self._is_first_step else {}
        if previous and not any(_is_same_data(loader, *key) for key in previous):
            _check_pass_start(loader, self._step, self._schedule)
        self._datasets[id(loader.dataset), loader.order] = loader.dataset
        if self._iterated is None:
            # In the order of creation, since the order of use depends on the step of the join.
            for order in self._created:
                self._declare_order(order)

    def _declare_order(self, order: SampleOrder) -> None:
        if order not in self._declared:
            for export in self._exports:
                _check_export_offset(export, order.first_batch_index)
            prefix = f"loader_{len(self._declared) + 1}." if self._declared else ""
            self._declare_inputs(**{prefix + n: v for n, v in order.describe_inputs().items()})
            self._declared.add(order)


def _is_same_data(loader: BatchLoader, dataset_id: int, order: SampleOrder) -> bool:
    if order.sample_count != loader.order.sample_count:
        return False
    is_same_stream = not order.sample_count and order.source_digest == loader.order.source_digest
    return is_same_stream or id(loader.dataset) == dataset_id


def _check_pass_start(loader: BatchLoader, step: Step, schedule: Schedule) -> None:
    """Raise if the first `step` on another dataset would omit the start of a pass."""
    order, start_index = loader.order, advance_index(schedule, 0, step.consumed_batch_count)
    batch_index, alignment = order.first_batch_index + start_index, ""
    if loader.source is None:
        batch_size = order.batch_size * (order.micro_batch_count or 1) * order.data_parallel_size
        period = order.sample_count // math.gcd(order.sample_count, batch_size)
        if batch_index % period == 0:
            return
        alignment = (
            f"pass first_batch_index={-start_index % period} and list that loader's input in "
            "override_inputs, such as 'loader_2.first_batch_index', or "
        )
    if not loader.allows_partial_pass:
        raise create_unsaved_change_error(
            f"step {step.index} begins a loop on another dataset at its batch {batch_index}, "
            f"inside a pass, so an epoch would repeat or omit samples. To start at a pass, "
            f"{alignment}train this stage as a new job from an export. To accept the position, as "
            "for the same samples in a new object, pass allow_partial_pass=True to create_loader"
        )


def _check_export_offset(export: ExportInfo, first_batch_index: int) -> None:
    offset = first_batch_index - int(export.inputs.get("first_batch_index", 0))
    if export.pending_batch_indexes and offset == export.batch_count:
        raise ConfigurationError(
            f"first_batch_index={first_batch_index} would skip the "
            f"{len(export.pending_batch_indexes)} pending batches of the loaded export and repeat "
            "others; pass batch_position=info.batch_position to Replica instead. To resume a job "
            "that has already trained with this offset, omit load_export"
        )
    if export.skipped_batches and offset and offset == export.batch_count:
        raise ConfigurationError(
            f"first_batch_index={first_batch_index} would issue the batches that a rollback of the "
            "exported job has skipped; pass batch_position=info.batch_position to Replica instead"
        )


def _check_continuation(previous: SampleOrder, order: SampleOrder) -> None:
    if order.first_batch_index != previous.first_batch_index:
        return
    values, expected_values = (
        each.describe_inputs() | {"shuffle_window": each.shuffle_window}
        for each in (order, previous)
    )
    for name in ("batch_size", "shuffle", "micro_batch_size", "stream_count", "shuffle_window"):
        value, expected = values.get(name), expected_values.get(name)
        if name == "batch_size" and (order.micro_batch_count or previous.micro_batch_count):
            name = "batch_size*micro_batch_count"
        if value != expected:
            raise ConfigurationError(
                f"the loader has {name}={value}, but the previous loader of its dataset has "
                f"{name}={expected}, so samples would be repeated or skipped; keep {name}, or "
                "choose the new loader's offset with another first_batch_index"
            )
