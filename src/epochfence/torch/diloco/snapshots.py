"""Copies in host memory, from which an outer step that was not saved is undone."""

import inspect
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

_MUTABLE_TYPES = (dict, list, set, deque)


class TensorCopies:
    """Each capture reuses the memory of the previous one."""

    def __init__(self) -> None:
        self.copies: list[Tensor] = []

    @torch.no_grad()
    def capture_values(self, tensors: Sequence[Tensor]) -> None:
        if [(t.shape, t.dtype) for t in tensors] != [(t.shape, t.dtype) for t in self.copies]:
            self.copies = [torch.empty_like(tensor, device="cpu") for tensor in tensors]
        for copy, tensor in zip(self.copies, tensors, strict=True):
            copy.copy_(tensor)

    @torch.no_grad()
    def restore_values(self, tensors: Sequence[Tensor]) -> None:
        for tensor, copy in zip(tensors, self.copies, strict=True):
            if (tensor.shape, tensor.dtype) == (copy.shape, copy.dtype):
                tensor.copy_(copy)
            else:  # The optimizer has assigned its `data`.
                tensor.data = copy.to(tensor.device, copy=True)


def _list_children(value: Any, *, is_state: bool) -> list[tuple[object, bool]]:
    """Only `state` may hold plain objects, since an attribute may refer to any of the program."""
    if isinstance(value, Optimizer):
        items = vars(value).items()
        return [(v, name == "state") for name, v in items if not name.endswith("_hooks")]
    children: Any = ()
    if isinstance(value, Tensor):  # A DTensor, or a quantized state.
        children = [getattr(value, name) for name in value.__tensor_flatten__()[0]]  # type: ignore[attr-defined]
        children = [child for child in children if isinstance(child, Tensor)]
    elif isinstance(value, (*_MUTABLE_TYPES, tuple)):
        children = value.values() if isinstance(value, dict) else value
    elif is_state and not (callable(value) or inspect.ismodule(value)):
        children = [vars(value)] if hasattr(value, "__dict__") else ()
    return [(child, is_state) for child in children]


def _iter_contents(optimizers: Sequence[Optimizer], excluded: Sequence[Tensor]) -> Iterator[Any]:
    """Yield each mutable container and each plain tensor of `optimizers` once."""
    visited_ids = set(map(id, excluded))
    pending: list[tuple[object, bool]] = [(optimizer, False) for optimizer in optimizers]
    for value, is_state in pending:
        if id(value) in visited_ids:
            continue
        visited_ids.add(id(value))
        if isinstance(value, Tensor) and not hasattr(value, "__tensor_flatten__"):
            yield value
            continue
        if isinstance(value, (Optimizer, *_MUTABLE_TYPES)):
            yield vars(value) if isinstance(value, Optimizer) else value
        pending += _list_children(value, is_state=is_state)


class LocalSnapshot:
    """Some weights, and the `state`, `param_groups`, attributes and wrapped optimizers of each.

    It restores every container in place, since optimizers may share it.
    """

    def __init__(
        self,
        optimizers: Sequence[Optimizer],
        parameters: Sequence[Tensor],
        list_weights: Callable[[], list[Tensor]],
    ) -> None:
        self._optimizers, self._parameters = optimizers, parameters
        self._list_weights = list_weights
        self._tensors: list[Tensor] = []
        self._containers: list[tuple[Any, Any]] = []
        self._tensor_copies, self._weight_copies = TensorCopies(), TensorCopies()

    def capture_state(self) -> None:
        contents = list(_iter_contents(self._optimizers, self._parameters))
        self._tensors = [each for each in contents if isinstance(each, Tensor)]
        self._containers = [
            (each, list(each.items() if isinstance(each, dict) else each))
            for each in contents
            if not isinstance(each, Tensor)
        ]
        self._tensor_copies.capture_values(self._tensors)
        self._weight_copies.capture_values(self._list_weights())

    def get_weights(self) -> list[Tensor]:
        return self._weight_copies.copies

    def restore_state(self) -> None:
        self._weight_copies.restore_values(self._list_weights())
        self._tensor_copies.restore_values(self._tensors)
        for container, items in self._containers:
            container.clear()
            if isinstance(container, list | deque):
                container.extend(items)
            else:
                container.update(dict(items) if isinstance(container, dict) else items)
