"""Declares the sample orders that a program trains on as inputs of the job."""

from collections.abc import Callable

from epochfence.errors import ConfigurationError
from epochfence.healing.export.file import ExportInfo
from epochfence.torch.loader import BatchLoader
from epochfence.torch.sampling import SampleOrder


class LoaderInputs:
    """A loader counts once it is trained on, so one for evaluation may change between runs."""

    def __init__(self, declare_inputs: Callable[..., None], exports: list[ExportInfo]) -> None:
        self._exports = exports
        self._declare_inputs = declare_inputs
        self._created: dict[SampleOrder, None] = {}
        self._declared: set[SampleOrder] = set()
        self._iterated: BatchLoader | None = None
        self.current_batch_index: int | None = None

    def record_creation(self, order: SampleOrder) -> None:
        self._created[order] = None

    def record_iteration(self, loader: BatchLoader) -> None:
        """Declare the loader of `iter_batches`."""
        if self._iterated is not None and self._iterated.dataset is loader.dataset:
            _check_continuation(self._iterated.order, loader.order)
        self._iterated = loader
        self._declare_order(loader.order)

    def record_load(self, batch_index: int) -> None:
        """Declare the loaders of a loop over `iter_steps` that loads its batches itself."""
        if self._iterated is None and batch_index == self.current_batch_index:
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
    for name in ("batch_size", "shuffle"):
        value, expected = order.describe_inputs()[name], previous.describe_inputs()[name]
        if name == "batch_size" and (order.micro_batch_count or previous.micro_batch_count):
            name = "batch_size*micro_batch_count"
        if value != expected:
            raise ConfigurationError(
                f"the loader has {name}={value}, but the previous loader of its dataset has "
                f"{name}={expected}, so samples would be repeated or skipped; keep {name}, or "
                "choose the new loader's offset with another first_batch_index"
            )
