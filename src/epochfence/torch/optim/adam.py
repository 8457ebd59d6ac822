"""Adam and AdamW in one pass over memory, where torch makes eight. The bytes are the same."""

import math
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
from epochfence.torch.tensors import get_dense_strides, is_distributed

MIN_ELEMENT_COUNTS = {torch.float32: 1, torch.bfloat16: 1 << 12}
"""Logged updates have stepped smaller bfloat16 tensors with torch, whose NaNs have other bits."""
TASK_BYTES = 2 << 20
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
    if not is_distributed(operands[0]):
        return operands
    *tensors, step_count = operands
    distributed = [tensor for tensor in tensors if is_distributed(tensor)]
    if len(distributed) < len(tensors) or is_distributed(step_count):
        return operands
    # Unlike a set, a list compares identical meshes and placements without a call.
    layouts = [(t.device_mesh, t.placements, t.shape, t.dtype) for t in distributed]
    if layouts.count(layouts[0]) < len(layouts) or tensors[0].dtype != torch.float32:
        return operands
    if any(placement.is_partial() for placement in distributed[0].placements):
        return operands
    return (*(tensor._local_tensor for tensor in distributed), step_count)


def _are_disjoint_plain_tensors(tensors: Sequence[Tensor]) -> bool:
    if any(type(tensor) not in (Tensor, nn.Parameter) for tensor in tensors):
        return False
    if not all(t.is_contiguous() or t.stride() == get_dense_strides(t) for t in tensors):
        return False
    spans = sorted((tensor.data_ptr(), tensor.nbytes) for tensor in tensors)
    return all(start + size <= next_start for (start, size), (next_start, _) in pairwise(spans))


def _supports_operands(operands: _Operands, reference: _Reference) -> bool:
    """The native step receives only addresses, so all four tensors must have one layout."""
    parameter = operands[0]
    dtype, shape, strides = parameter.dtype, parameter.shape, parameter.stride()
    if not parameter.is_cpu or parameter.numel() < MIN_ELEMENT_COUNTS.get(dtype, math.inf):
        return False
    for tensor in operands[1:4]:
        is_plain = type(tensor) is Tensor and tensor.is_cpu and tensor.dtype is dtype
        if not (is_plain and tensor.shape == shape and tensor.stride() == strides):
            return False
    return matches_reference(reference, dtype)


def _step_natively(rows: Sequence[_Operands], options: dict[str, Any]) -> None:
    beta1, beta2, rate, weight_decay, epsilon = (options[name] for name in _PROBE_NUMBERS)

    @cache
    def compute_scalars(step: float) -> tuple[float, ...]:
        return (
            *(1 - rate * weight_decay, 1 - beta1, beta2, 1 - beta2),
            *((1 - beta2**step) ** 0.5, epsilon, rate / (1 - beta1**step)),
        )

    # A Python number would be converted to a tensor once per step count.
    torch._foreach_add_([row[4] for row in rows], torch.ones((), device="cpu"), alpha=1)
    torch.autograd.graph.increment_version([t for row in rows for t in (row[0], row[2], row[3])])
    sums, tasks, free_bytes = get_offered_sums(), list[list[Any]](), 0
    for parameter, gradient, first_moment, second_moment, step_count in rows:
        scalars, size = compute_scalars(step_count.item()), parameter.nbytes
        addresses = [t.data_ptr() for t in (parameter, first_moment, second_moment, gradient)]
        offsets = [sums.claim_tensor(a, size) if sums else NO_OFFSET for a in addresses[:3]]
        for start in range(0, size, TASK_BYTES):
            if start:
                addresses = [address + TASK_BYTES for address in addresses]
                offsets = [each if each == NO_OFFSET else each + TASK_BYTES for each in offsets]
            if (byte_count := min(TASK_BYTES, size - start)) > free_bytes:
                tasks.append([])
                free_bytes = TASK_BYTES
            free_bytes -= byte_count
            is_bfloat16 = parameter.dtype is torch.bfloat16
            tasks[-1].append((addresses, byte_count, scalars, is_bfloat16, offsets))
    buffers = sums.buffers if sums else None
    total_bytes = sum(4 * row[0].nbytes for row in rows)
    map_parallel(lambda task: step_adam(tuple(task), buffers), tasks, total_bytes)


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
    sharded_rows = (row for row in whole_rows if is_distributed(row[0]))
    torch.autograd.graph.increment_version([t for row in sharded_rows for t in (row[0], *row[2:4])])
    if rows_by_support[False]:
        _step_with_reference(rows_by_support[False], options, reference)
    return _step_natively(rows_by_support[True], options)
