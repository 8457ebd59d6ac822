"""What `Accelerator.prepare` returns for a DataLoader."""

from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data import DataLoader

from epochfence.errors import ConfigurationError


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
        self._is_length_read = self._is_evaluated = False

    @property
    def total_batch_size(self) -> int:
        return int(self.whole.total_batch_size) * self.process_count

    def record_evaluation(self) -> None:
        """Call after a complete iteration over `whole`."""
        self._is_evaluated = True
        self._check_length()

    def _check_length(self) -> None:
        if not (self._is_length_read and self._is_evaluated):
            return
        if (length := self._count_batches(self)) != len(self.source):
            raise ConfigurationError(
                f"len() of the training loader is {length}, but outside the inner loop it yields "
                f"all {len(self.source)} batches; evaluate on a second prepared DataLoader of its "
                "dataset"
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
        length, self._is_length_read = self._count_batches(self), True
        self._check_length()
        return length

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "whole"), name)
