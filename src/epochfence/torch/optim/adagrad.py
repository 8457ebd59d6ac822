"""Sparse Adagrad with one visit of each row, where torch makes three. The bytes are the same."""

from collections.abc import Callable, Sequence
from functools import cache
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from epochfence.state._rows import step_adagrad
from epochfence.torch.tensors import view_as_array

PROBE_SHAPE = (128, 37)
_FLAGS = ("maximize", "differentiable", "has_complex")
_FIXED_OPTIONS = {
    **dict.fromkeys(_FLAGS, False),
    "has_sparse_grad": True,
    "grad_scale": None,
    "found_inf": None,
}
_PROBE_NUMBERS = {"lr": 0.31, "lr_decay": 0.11, "eps": 0.013, "weight_decay": 0}
_PROBE_OPTIONS = {**_FIXED_OPTIONS, **_PROBE_NUMBERS}

_Reference = Callable[..., None]
_Operands = Sequence[Tensor]
"""A parameter, its gradient, its sum of squares and its step count."""


def _supports_options(options: dict[str, Any]) -> bool:
    return (
        options.keys() == _PROBE_OPTIONS.keys()
        and all(options[name] is value for name, value in _FIXED_OPTIONS.items())
        and all(isinstance(options[name], int | float) for name in _PROBE_NUMBERS)
        and not options["weight_decay"]
    )


def _supports_operands(operands: _Operands) -> bool:
    parameter, gradient, sums, _ = operands
    return (
        gradient.is_sparse
        and gradient.sparse_dim() == 1
        and gradient.is_coalesced()
        and parameter.ndim > 1  # torch has another kernel for single elements.
        and parameter.numel() > 0
        and all(type(t) in (Tensor, nn.Parameter) for t in operands)
        and all((t.dtype, t.shape) == (torch.float32, parameter.shape) for t in operands[:3])
        and all(t.is_contiguous() for t in (parameter, sums, gradient.indices(), gradient.values()))
    )


def _step_natively(operands: _Operands, options: dict[str, Any]) -> None:
    parameter, gradient, sums, step_count = operands
    rate = options["lr"] / (1 + (step_count.add_(1).item() - 1) * options["lr_decay"])
    torch.autograd.graph.increment_version((parameter, sums))
    tables = view_as_array(parameter), view_as_array(sums)
    rows = view_as_array(gradient.indices()), view_as_array(gradient.values())
    step_adagrad(*tables, *rows, parameter.nbytes // len(parameter), rate, options["eps"])


@cache
def matches_reference(reference: _Reference) -> bool:
    """Return whether this build of torch rounds as the native step does, on this CPU."""
    values = np.random.default_rng(0).standard_normal((3, *PROBE_SHAPE), np.float32)

    def create_operands() -> _Operands:
        parameter, gradient, roots = torch.from_numpy(values.copy())
        return parameter, gradient.to_sparse(1), roots.square(), torch.ones((), device="cpu")

    expected, actual = create_operands(), create_operands()
    # Unless the checks are disabled explicitly, torch warns about its own code.
    with torch.sparse.check_sparse_tensor_invariants(False):  # type: ignore[no-untyped-call]
        reference(*([tensor] for tensor in expected), **_PROBE_OPTIONS)
    _step_natively(actual, _PROBE_OPTIONS)
    return all(torch.equal(expected[index], actual[index]) for index in (0, 2, 3))


def step_parameters(reference: _Reference, *lists: list[Tensor], **options: Any) -> None:
    """Replaces `reference`, torch's default Adagrad on CPUs, and calls it for unsupported cases."""
    if not (len(lists) == 4 and _supports_options(options) and matches_reference(reference)):
        reference(*lists, **options)
        return
    for operands in zip(*lists, strict=True):
        if _supports_operands(operands):
            _step_natively(operands, options)
        else:
            reference(*([tensor] for tensor in operands), **options)
