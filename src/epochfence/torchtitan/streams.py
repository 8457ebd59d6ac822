"""torchtitan's data loader as a stateful stream of batches."""

import copy
from collections.abc import Iterator
from typing import Any

from torchdata.stateful_dataloader import StatefulDataLoader
from torchtitan.components.dataloader import ParallelAwareDataloader


class LoaderStream:
    """Bypasses the pickle in `ParallelAwareDataloader.state_dict`, which peers must not load."""

    def __init__(self, loader: Any) -> None:
        self._loader = loader
        is_pickled = type(loader).state_dict is ParallelAwareDataloader.state_dict
        self._state_class: Any = StatefulDataLoader if is_pickled else type(loader)

    def __iter__(self) -> Iterator[Any]:
        iterator: Iterator[Any] = iter(self._loader)
        return iterator

    def state_dict(self) -> Any:
        """The dataset's state references its token buffer, which the next read extends."""
        return copy.deepcopy(self._state_class.state_dict(self._loader))

    def load_state_dict(self, state: Any) -> None:
        self._state_class.load_state_dict(self._loader, state)
