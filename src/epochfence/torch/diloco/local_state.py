"""Undoes the local steps of an outer step that the job has not saved with them."""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._pytree import tree_flatten, tree_unflatten

from epochfence.torch.diloco.models import ModelPair
from epochfence.torch.tensors import get_local_tensor


class TensorCopies:
    """Copies in host memory, which each capture reuses."""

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
            tensor.copy_(copy)


class OptimizerSnapshot:
    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self._optimizers, self._tensors = optimizers, TensorCopies()
        self.capture_state()

    def capture_state(self) -> None:
        self._leaves, self._structure = tree_flatten([dict(o.state) for o in self._optimizers])
        self._tensors.capture_values(self._list_shards())

    def _list_shards(self) -> list[Tensor]:
        return [get_local_tensor(leaf) for leaf in self._leaves if isinstance(leaf, Tensor)]

    def restore_state(self) -> None:
        self._tensors.restore_values(self._list_shards())
        states: list[dict[Tensor, Any]] = tree_unflatten(self._leaves, self._structure)
        for optimizer, state in zip(self._optimizers, states, strict=True):
            optimizer.state.clear()
            optimizer.state.update(state)


class LocalState:
    """The local weights and the inner optimizers' state, as of this group's last saved step."""

    def __init__(
        self, models: ModelPair, optimizers: Sequence[Optimizer], fragments: list[list[str]]
    ) -> None:
        self._models, self._fragments = models, fragments
        self._initial, self._saved = OptimizerSnapshot(optimizers), OptimizerSnapshot(optimizers)
        self._weights = TensorCopies()
        """Empty with one fragment, since each step then starts from the global weights."""
        self._saved_step: int | None = None
        self._is_current = False
        """Whether the live tensors equal the copies."""

    def get_fragment(self, step_index: int) -> list[str]:
        return self._fragments[(step_index - 1) % len(self._fragments)]

    def commit_step(self, step_index: int) -> None:
        """The job has saved `step_index` with the local steps that ran last."""
        self._saved.capture_state()
        if len(self._fragments) > 1:
            self._weights.capture_values(self._models.list_local_shards())
        self._saved_step, self._is_current = step_index, True

    def discard_progress(self) -> None:
        """Return to the state of a new process."""
        self._initial.restore_state()
        self._saved.capture_state()
        self._saved_step = None

    def begin_step(self, step_index: int) -> None:
        """A group that has missed a step starts from the global weights."""
        if not self._is_current:
            self._saved.restore_state()
        if self._saved_step == step_index - 1 and len(self._fragments) > 1:
            if not self._is_current:
                self._weights.restore_values(self._models.list_local_shards())
            self._models.load_global_values(self.get_fragment(step_index - 1))
        else:
            self._models.load_global_values()
        self._models.clear_local_gradients()
        self._is_current = False

    def load_global_model(self) -> None:
        self._models.load_global_values()
        self._models.record_versions()
        self._is_current = False
