"""Steps an elementwise optimizer on blocks that stay in the cache, on several threads.

torch's own code does the arithmetic. Blocks start at multiples of every vector width, so each
element gets the bits of a single-threaded step on the whole parameter.
"""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.optim import Optimizer

from epochfence.state.memory import map_parallel
from epochfence.torch.determinism import has_step_hooks, is_elementwise, limit_to_one_thread
from epochfence.torch.square_root import select_exact_roots
from epochfence.torch.tensors import get_dense_strides, get_local_tensor

BLOCK_BYTES = 1 << 20
"""Smaller blocks lose more to handovers of the GIL than they gain from the cache."""
MIN_PARAMETER_BYTES = 256 << 10


class _Block(NamedTuple):
    group: dict[str, Any]
    parameter: Tensor
    mean: Tensor
    state: dict[str, Any]


def _flatten_tensor(tensor: Tensor) -> Tensor:
    local = get_local_tensor(tensor).detach()
    return local.as_strided((local.numel(),), (1,))


def find_splittable_parameters(optimizer: Optimizer) -> dict[int, dict[str, Any]]:
    """Return the parameter groups of the large parameters whose state exists, by their ids."""
    if not is_elementwise(optimizer) or has_step_hooks(optimizer):
        return {}
    step: Any = optimizer.step
    if getattr(step, "_wrapped_by_lr_sched", False):
        step = step.__wrapped__
    is_original = getattr(step, "__func__", step) is type(optimizer).step and hasattr(
        step, "hooked"
    )
    return {
        id(parameter): group
        for group in optimizer.param_groups
        for parameter in group["params"]
        if is_original
        and parameter.nbytes >= MIN_PARAMETER_BYTES
        and _has_flat_state(parameter, group, optimizer)
    }


def _has_flat_state(parameter: Tensor, group: dict[str, Any], optimizer: Optimizer) -> bool:
    local, state = get_local_tensor(parameter), optimizer.state.get(parameter, {})
    is_stateless = type(optimizer) is torch.optim.SGD and not group["momentum"]
    layout = (local.shape, get_dense_strides(local))
    return bool(local.numel() and (state or is_stateless)) and all(
        isinstance(value, Tensor)
        and type(tensor := get_local_tensor(value)) in (Tensor, torch.nn.Parameter)
        and (not tensor.ndim or (tensor.shape, tensor.stride()) == layout)
        for value in (parameter, *state.values())
    )


def _iter_blocks(
    optimizer: Optimizer, group: dict[str, Any], parameter: Tensor, mean: Tensor
) -> Iterator[_Block]:
    state = optimizer.state.get(parameter, {})
    flat_parameter, length = _flatten_tensor(parameter), BLOCK_BYTES // parameter.itemsize
    flat_state = {key: _flatten_tensor(value) for key, value in state.items() if value.ndim}
    for start in range(0, len(mean), length):
        elements = slice(start, start + length)
        # The first block advances the counters, such as `step`. The others advance copies.
        block_state = {
            key: flat_state[key][elements] if value.ndim else value.clone() if start else value
            for key, value in state.items()
        }
        yield _Block(group, flat_parameter[elements], mean[elements], block_state)


def step_in_blocks(
    optimizer: Optimizer,
    groups: Mapping[int, dict[str, Any]],
    means: list[tuple[Tensor, Tensor]],
    scale: float,
) -> None:
    """Step each parameter of `means` with `scale` times its flat mean, which is not written."""
    # The wrapper runs hooks and the profiler, which `optimizer.step()` does once per update.
    step: Any = type(optimizer).step

    def step_block(block: _Block) -> None:
        part = object.__new__(type(optimizer))
        vars(part).update(
            vars(optimizer),
            param_groups=[{**block.group, "params": [block.parameter]}],
            state={block.parameter: block.state},
        )
        with torch.no_grad(), select_exact_roots():
            gradient = block.parameter.grad = torch.empty_like(block.parameter)
            if scale == 1:
                gradient.copy_(block.mean)
            else:
                torch.mul(block.mean, scale, out=gradient)
            step.__wrapped__(part)
        block.parameter.grad = None

    blocks = [
        block
        for parameter, mean in means
        for block in _iter_blocks(optimizer, groups[id(parameter)], parameter, mean)
    ]
    if blocks:
        with limit_to_one_thread():
            # An optimizer passes over each byte several times.
            map_parallel(step_block, blocks, 4 * sum(block.mean.nbytes for block in blocks))
