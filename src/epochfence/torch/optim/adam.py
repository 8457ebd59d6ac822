"""Adam and AdamW in one pass over memory, where torch makes eight. The bytes are the same."""

import sys
from collections.abc import Callable, Sequence
from functools import cache
from itertools import pairwise
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from epochfence.state._adam import step_adam
from epochfence.state.block_sums import NO_OFFSET, get_offered_sums
from epochfence.state.memory import map_parallel
from epochfence.torch.tensors import (
    get_dense_strides,
    get_local_tensor,
    is_distributed,
    view_as_array,
)

MIN_ELEMENT_COUNT = 1 << 12
TASK_BYTES = 1 << 20
PROBE_ELEMENT_COUNT = (1 << 14) - 1
_FLAGS = ("amsgrad", "has_complex", "maximize", "capturable", "differentiable")
_FIXED_OPTIONS = {**dict.fromkeys(_FLAGS, False), "grad_scale": None, "found_inf": None}
_PROBE_NUMBERS = {"beta1": 0.87, "beta2": 0.93, "lr": 0.31, "weight_decay": 0.11, "eps": 0.013}
_PROBE_OPTIONS = {**_FIXED_OPTIONS, **_PROBE_NUMBERS, "decoupled_weight_decay": True}

_Reference = Callable[..., None]
_Operands = Sequence[Tensor]
"""A parameter, its gradient, its two moments and its step count."""


def _supports_options(options: dict[str, Any]) -> bool:
    return (
        options.keys() == _PROBE_OPTIONS.keys()
        and all(options[name] is value for name, value in _FIXED_OPTIONS.items())
        and all(isinstance(options[name], int | float) for name in _PROBE_NUMBERS)
        and 0.501 < options["beta1"] < 1  # From a weight of 0.5, torch.lerp has another formula.
        and (options["decoupled_weight_decay"] or not options["weight_decay"])
        and sys.float_info.min / 2 > 0  # False after torch.set_flush_denormal(True).
    )


def _select_local_operands(operands: _Operands) -> _Operands:
    """Return the shards of float32 DTensors with one layout, and otherwise `operands`.

    Logged updates have stepped bfloat16 shards with torch's loops, whose NaNs have other bits.
    """
    *tensors, step_count = operands
    distributed = [tensor for tensor in tensors if is_distributed(tensor)]
    layouts = {(t.device_mesh, t.placements, t.shape, t.dtype) for t in distributed}
    if len(distributed) < len(tensors) or len(layouts) > 1 or is_distributed(step_count):
        return operands
    if tensors[0].dtype != torch.float32 or any(p.is_partial() for p in distributed[0].placements):
        return operands
    return (*map(get_local_tensor, tensors), step_count)


def _are_disjoint_plain_tensors(tensors: Sequence[Tensor]) -> bool:
    if any(type(tensor) not in (Tensor, nn.Parameter) for tensor in tensors):
        return False
    if any(tensor.stride() != get_dense_strides(tensor) for tensor in tensors):
        return False
    ranges = sorted((tensor.data_ptr(), tensor.data_ptr() + tensor.nbytes) for tensor in tensors)
    return all(end <= start for (_, end), (start, _) in pairwise(ranges))


def _supports_operands(operands: _Operands, reference: _Reference) -> bool:
    parameter = operands[0]
    if parameter.numel() < MIN_ELEMENT_COUNT:
        return False
    layout = (Tensor, parameter.dtype, parameter.shape, parameter.stride())
    return (
        parameter.dtype in (torch.float32, torch.bfloat16)
        and all((type(t), t.dtype, t.shape, t.stride()) == layout for t in operands[1:4])
        and matches_reference(reference, parameter.dtype)
    )


def _step_natively(rows: Sequence[_Operands], options: dict[str, Any]) -> None:
    beta1, beta2, rate, weight_decay, epsilon = (options[name] for name in _PROBE_NUMBERS)
    tasks: list[tuple[Any, ...]] = []
    sums = get_offered_sums()
    for parameter, gradient, first_moment, second_moment, step_count in rows:
        step = step_count.add_(1).item()
        scalars = (
            *(1 - rate * weight_decay, 1 - beta1, beta2, 1 - beta2),
            *((1 - beta2**step) ** 0.5, epsilon, rate / (1 - beta1**step)),
        )
        outputs = (parameter, first_moment, second_moment)
        torch.autograd.graph.increment_version(outputs)
        buffers = [view_as_array(t).ravel("K").view(np.uint8) for t in (*outputs, gradient)]
        offsets = [
            sums.claim_tensor(t.data_ptr(), t.nbytes) if sums else NO_OFFSET for t in outputs
        ]
        is_bfloat16 = parameter.dtype == torch.bfloat16
        for start in range(0, parameter.nbytes, TASK_BYTES):
            pieces = [buffer[start : start + TASK_BYTES] for buffer in buffers]
            starts = [offset if offset == NO_OFFSET else offset + start for offset in offsets]
            tasks.append((pieces, scalars, is_bfloat16, sums and sums.buffers, starts))
    map_parallel(lambda task: step_adam(*task), tasks, sum(4 * row[0].nbytes for row in rows))


def _step_with_reference(
    rows: Sequence[_Operands], options: dict[str, Any], reference: _Reference
) -> None:
    *tensors, step_counts = ([row[index] for row in rows] for index in range(5))
    reference(*tensors, [], step_counts, **options)


@cache
def matches_reference(reference: _Reference, dtype: torch.dtype) -> bool:
    """Return whether this build of torch rounds as the native step does, on this CPU."""
    values = np.random.default_rng(0).standard_normal((4, PROBE_ELEMENT_COUNT))
    values[3] **= 2
    expected, actual = (torch.from_numpy(values).to(dtype) for _ in range(2))
    _step_with_reference([(*expected, torch.ones((), device="cpu"))], _PROBE_OPTIONS, reference)
    _step_natively([(*actual, torch.ones((), device="cpu"))], _PROBE_OPTIONS)
    return torch.equal(expected, actual)


def step_parameters(reference: _Reference, *lists: list[Tensor], **options: Any) -> None:
    """Replaces `reference`, torch's default Adam on CPUs, and calls it for unsupported cases."""
    if not (len(lists) == 6 and _supports_options(options)):
        return reference(*lists, **options)
    whole_rows = list(zip(*lists[:4], lists[5], strict=True))
    rows = list(map(_select_local_operands, whole_rows))
    rows_by_support: dict[bool, list[_Operands]] = {False: [], True: []}
    for row in rows:
        rows_by_support[_supports_operands(row, reference)].append(row)
    if not (rows_by_support[True] and _are_disjoint_plain_tensors([row[0] for row in rows])):
        return reference(*lists, **options)
    # A DTensor's version is separate from its shard's.
    written = (tensor for row in whole_rows for tensor in (row[0], *row[2:4]))
    torch.autograd.graph.increment_version(list(filter(is_distributed, written)))
    _step_with_reference(rows_by_support[False], options, reference)
    return _step_natively(rows_by_support[True], options)
