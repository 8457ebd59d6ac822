"""Refuses a read of the mean gradient after the optimizer's step.

No gradient is saved, so an epilogue that a fault repeats has zeros. Any value derived from them
could reach the saved state in a later hook.
"""

from typing import Any

from torch import Tensor
from torch.utils._pytree import tree_leaves

from epochfence.errors import create_unsaved_change_error

_ZEROING_FUNCTIONS = frozenset({"zero_", "_foreach_zero_"})
_ALLOWED_FUNCTIONS = frozenset(
    {"__get__", "__set__", "__hash__", "__len__", "numel", "size", "dim", "element_size"}
    | {"is_floating_point", "is_complex", "_has_compatible_shallow_copy_type"}
    | {"detach", "detach_", "requires_grad_", "to", "cpu", "cuda"}
    | {"float", "double", "half", "bfloat16"}
)
"""`zero_grad` and `Module.to` call these. A tensor that they return is unreadable too."""


class _UnreadableGradient(Tensor):
    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = getattr(func, "__name__", "")
        if name in _ZEROING_FUNCTIONS:
            for gradient in tree_leaves(args):
                gradient.__class__ = Tensor
            return func(*args, **(kwargs or {}))
        if name in _ALLOWED_FUNCTIONS:
            return super().__torch_function__(func, types, args, kwargs)  # type: ignore[no-untyped-call]
        raise create_unsaved_change_error(
            f"the program reads a gradient after the optimizer's step, in {name}(), but a fault "
            "repeats that code with zero gradients; compute the value in "
            "optimizer.register_step_post_hook, into a buffer; if it is only logged, set the "
            "option gradient_independent_state=True"
        )


def forbid_reads(gradient: Tensor) -> Tensor:
    """Return an alias of `gradient` that can be zeroed or converted, but not read."""
    alias = gradient.detach()
    alias.__class__ = _UnreadableGradient
    return alias
