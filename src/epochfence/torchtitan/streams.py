"""torchtitan's data loader as a stateful stream of batches."""

import copy
from collections.abc import Iterator
from typing import Any

from torchdata.stateful_dataloader import StatefulDataLoader
from torchtitan.components.dataloader import ParallelAwareDataloader
from torchtitan.hf_datasets.text_datasets import HuggingFaceTextDataset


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


class _RewoundLoader:
    """Each iteration reads a new copy of the dataset, which has the position."""

    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __iter__(self) -> Iterator[Any]:
        loader, dataset = copy.copy(self._loader), copy.copy(self._loader.dataset)
        dataset._token_buffer, dataset._data = [], copy.deepcopy(dataset._data)
        vars(loader)["dataset"] = dataset
        iterator: Iterator[Any] = iter(loader)
        return iterator

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_loader"), name)


def rewind_validation_loader(validator: Any) -> None:
    """torchtitan's dataset continues after the previous validation, which a group may miss."""
    loader = getattr(validator, "validation_dataloader", None)
    if isinstance(getattr(loader, "dataset", None), HuggingFaceTextDataset):
        validator.validation_dataloader = _RewoundLoader(loader)
