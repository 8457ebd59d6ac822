"""The token counts from which torchtitan's optimizer hook updates each router's bias.

torchtitan keeps them in non-persistent buffers, and all-reduces them inside the hook. Here they are
state, the ranks of a group add theirs after each batch, and the update has the sum of all batches.
The hook thus runs no collective, and each rank can replay it alone.
"""

import copy
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn
from torchtitan.models.moe import MoE

COUNTS_NAME = "tokens_per_expert"


def hide_loss_mesh(build_optimizers: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap a `build_optimizers_fn`, so that its hook finds no mesh to all-reduce the counts on."""

    def build_local_optimizers(model_parts: Any, config: Any, parallel_dims: Any) -> Any:
        local_dims = copy.copy(parallel_dims)
        local_dims.get_optional_mesh = lambda names: (
            None if names == "loss" else parallel_dims.get_optional_mesh(names)
        )
        return build_optimizers(model_parts, config, local_dims)

    return build_local_optimizers


def _list_balanced_layers(model: nn.Module) -> list[Any]:
    return [m for m in model.modules() if isinstance(m, MoE) and m.load_balance_coeff is not None]


def _reset_counts_before_first_chunk(stage: Any) -> None:
    layers, forward_one_chunk = _list_balanced_layers(stage.submod), stage.forward_one_chunk

    def forward_chunk(fwd_chunk_id: int, *arguments: Any, **keywords: Any) -> Any:
        for layer in layers if fwd_chunk_id == 0 else ():
            layer.tokens_per_expert.zero_()
        return forward_one_chunk(fwd_chunk_id, *arguments, **keywords)

    if layers:
        stage.forward_one_chunk = forward_chunk


def exclude_shape_inference(schedule: Any) -> None:
    """Discard the counts of the forward pass with which a new process infers a stage's shapes.

    Its inputs are uninitialized, and each restart would otherwise change the routers' biases.
    """
    for stage in getattr(schedule, "_stages", None) or [schedule._stage]:
        _reset_counts_before_first_chunk(stage)


class ExpertCounts:
    def __init__(self, model: nn.Module, loss_mesh: Any) -> None:
        self._loss_mesh, self._layers = loss_mesh, _list_balanced_layers(model)
        self.buffer_reductions = {f"*.{COUNTS_NAME}": "sum"} if self._layers else {}

    def _register_buffers(self, *, is_persistent: bool) -> None:
        for layer in self._layers:
            layer.register_buffer(COUNTS_NAME, layer.tokens_per_expert, persistent=is_persistent)

    @contextmanager
    def persist_buffers(self) -> Iterator[None]:
        """After the block, the model's `state_dict` has torchtitan's keys again."""
        self._register_buffers(is_persistent=True)
        try:
            yield
        finally:
            self._register_buffers(is_persistent=False)

    def reduce_counts(self) -> None:
        """Replace this rank's counts of one batch with those of its group."""
        if self._layers and self._loss_mesh is not None:
            counts = [layer.tokens_per_expert for layer in self._layers]
            totals = torch.cat(counts)
            torch.distributed.all_reduce(totals, group=self._loss_mesh.get_group())
            for count, total in zip(counts, torch.split(totals, [*map(len, counts)]), strict=True):
                count.copy_(total)
