"""What `Accelerator.prepare` returns for a DataLoader."""

from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data import DataLoader

from epochfence.errors import ConfigurationError


class TrainingIteration:
    """Represents an iteration over the job's batches in Accelerate's `GradientState`."""

    remainder = 0
    """No sample is padded, so `gather_for_metrics` must truncate nothing."""

    def __init__(self, report_epoch_end: Callable[[], bool]) -> None:
        self._report_epoch_end = report_epoch_end

    @property
    def end_of_dataloader(self) -> bool:
        return self._report_epoch_end()


class PreparedLoader:
    """Has the job's batches if it is the training loader, and otherwise all of its own."""

    def __init__(
        self,
        source: DataLoader[Any],
        whole: Any,
        iterate: Callable[["PreparedLoader"], Iterator[Any]],
        count_batches: Callable[["PreparedLoader"], int],
    ) -> None:
        self.source, self.whole = source, whole
        self._iterate, self._count_batches = iterate, count_batches
        self._assigned_epoch: int | None = None
        self.process_count = 1
        """The groups among which its batches are divided."""
        self._reported_length: int | None = None
        self._is_evaluated = False
        self.training_iteration: TrainingIteration | None = None
        """None unless its latest batch is one of the job's."""

    @property
    def end_of_dataloader(self) -> bool:
        return bool((self.training_iteration or self.whole).end_of_dataloader)

    @property
    def total_batch_size(self) -> int:
        return int(self.whole.total_batch_size) * self.process_count

    def record_evaluation(self) -> None:
        """Call after a complete iteration over `whole`."""
        self._is_evaluated = True
        self._check_length()

    def _check_length(self) -> None:
        length = self._reported_length
        if not self._is_evaluated or length is None or length == len(self.source):
            return
        raise ConfigurationError(
            f"len() of the training loader is {length}, but outside the inner loop it yields all "
            f"{len(self.source)} batches; evaluate on a second prepared DataLoader of its dataset"
        )

    def set_epoch(self, epoch: int) -> None:
        self._assigned_epoch = epoch
        self.whole.set_epoch(epoch)

    def take_assigned_epoch(self) -> int | None:
        epoch, self._assigned_epoch = self._assigned_epoch, None
        return epoch

    def __iter__(self) -> Iterator[Any]:
        return self._iterate(self)

    def __len__(self) -> int:
        length = self._reported_length = self._count_batches(self)
        self._check_length()
        return length

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "whole"), name)
