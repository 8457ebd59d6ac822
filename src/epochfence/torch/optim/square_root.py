"""Square roots that are equal on every CPU.

torch takes them from MKL, whose last bit depends on the kernel that it selects. numpy uses the
CPU's instruction, which IEEE 754 requires to round correctly.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from epochfence.torch.optim.adagrad import step_parameters as step_adagrad
from epochfence.torch.optim.adam import step_parameters as step_adam
from epochfence.torch.tensors import view_as_array

_method_lock = threading.Lock()


def _compute_root(tensor: Tensor, out: Tensor | None = None) -> Tensor:
    if (
        tensor.dtype not in (torch.float32, torch.float64)
        or tensor.layout != torch.strided
        or not tensor.is_cpu
        # The local values of a partial DTensor are only summands.
        or any(placement.is_partial() for placement in getattr(tensor, "placements", ()))
    ):
        return torch.sqrt_(tensor) if out is tensor else torch.sqrt(tensor, out=out)
    result = torch.empty_like(tensor) if out is None else out
    if result.shape != tensor.shape:
        result.resize_as_(tensor)
    is_plain = type(tensor) is Tensor and not (tensor.requires_grad or result.requires_grad)
    view: Callable[[Tensor], Any] = Tensor.numpy if is_plain else view_as_array
    np.sqrt(view(tensor), out=view(result))
    return result


def _compute_root_in_place(tensor: Tensor) -> Tensor:
    return _compute_root(tensor, tensor)


_Function = Callable[..., Any]
_REPLACEMENTS: dict[tuple[object, str], _Function] = {
    (Tensor, "sqrt"): _compute_root,
    (Tensor, "sqrt_"): _compute_root_in_place,
    (torch, "_foreach_sqrt"): lambda tensors: tuple(map(_compute_root, tensors)),
    (torch, "_foreach_sqrt_"): lambda tensors: list(map(_compute_root_in_place, tensors)),
}
"""By owner and name, the functions that the elementwise optimizers of torch call."""
_REPLACEMENTS_BY_FUNCTION: dict[object, _Function] = {
    **{getattr(*attribute): function for attribute, function in _REPLACEMENTS.items()},
    torch.sqrt: _compute_root,
    torch.sqrt_: _compute_root_in_place,
}
for _name, _step in {"adam": step_adam, "adagrad": step_adagrad}.items():
    _attribute = (import_module(f"torch.optim.{_name}"), f"_single_tensor_{_name}")
    if hasattr(*_attribute):  # The name is private.
        _REPLACEMENTS[_attribute] = partial(_step, getattr(*_attribute))


class ExactSquareRoots(TorchFunctionMode):
    """For any code. It intercepts every operation, which doubles the time on small tensors."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        # torch.compile cannot trace numpy, and its generated kernels use the CPU's instruction.
        if args and not torch.compiler.is_compiling() and func in _REPLACEMENTS_BY_FUNCTION:
            with np.errstate(invalid="ignore"):
                return _REPLACEMENTS_BY_FUNCTION[func](*args, **kwargs)
        return func(*args, **kwargs)


def _restrict_to_thread(replacement: _Function, original: _Function) -> _Function:
    thread_id = threading.get_ident()

    def call_function(*args: Any, **kwargs: Any) -> Any:
        return (replacement if threading.get_ident() == thread_id else original)(*args, **kwargs)

    return call_function


@contextmanager
def replace_square_roots(*, uses_native_adam: bool = True) -> Iterator[None]:
    """For code that calls only the functions in `_REPLACEMENTS`. Other threads are unaffected.

    Updates from before 0.4.0 need torch's Adam, whose scalar loop has other bits for a NaN.
    """
    with _method_lock, np.errstate(invalid="ignore"):
        originals = {
            attribute: getattr(*attribute)
            for attribute in _REPLACEMENTS
            if uses_native_adam or attribute[1] != "_single_tensor_adam"
        }
        try:
            for attribute, original in originals.items():
                setattr(*attribute, _restrict_to_thread(_REPLACEMENTS[attribute], original))
            yield
        finally:
            for attribute, original in originals.items():
                setattr(*attribute, original)
