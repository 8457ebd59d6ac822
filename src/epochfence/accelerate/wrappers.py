"""What `Accelerator.prepare` returns for a DataLoader."""

from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data import DataLoader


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

    def set_epoch(self, epoch: int) -> None:
        self._assigned_epoch = epoch
        self.whole.set_epoch(epoch)

    def take_assigned_epoch(self) -> int | None:
        epoch, self._assigned_epoch = self._assigned_epoch, None
        return epoch

    def __iter__(self) -> Iterator[Any]:
        return self._iterate(self)

    def __len__(self) -> int:
        return self._count_batches(self)

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "whole"), name)
