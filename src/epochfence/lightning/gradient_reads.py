"""Refuses an `on_train_batch_end` hook that reads the gradients and then changes saved state.

No gradient is saved, so a repeated call of that hook sees zeros, and would save a wrong value.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from epochfence.errors import create_unsaved_change_error

HOOK_NAME = "on_train_batch_end"


class _GradientReadDetector(TorchFunctionMode):
    def __init__(self, gradient_ids: set[int], describe_state: Callable[[], str]) -> None:
        super().__init__()
        self._gradient_ids, self._describe_state = gradient_ids, describe_state
        self.state_at_read: str | None = None

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_pending = self.state_at_read is None and not torch.compiler.is_compiling()
        if is_pending and not self._gradient_ids.isdisjoint(map(id, tree_leaves((args, kwargs)))):
            self.state_at_read = self._describe_state()
        return func(*args, **(kwargs or {}))


def _describe_saved_state(trainer: Any, callbacks: list[Any]) -> str:
    """A buffer is described by its version, since it may be large."""
    groups = (group for optimizer in trainer.optimizers for group in optimizer.param_groups)
    options = [{k: v for k, v in group.items() if k != "params"} for group in groups]
    leaves = tree_leaves((options, [callback.state_dict() for callback in callbacks]))
    values = [leaf.tolist() if hasattr(leaf, "tolist") else leaf for leaf in leaves]
    return repr((values, [(id(b), b._version) for b in trainer.lightning_module.buffers()]))


@contextmanager
def _guard_call(trainer: Any, name: str, callbacks: list[Any]) -> Iterator[None]:
    gradients = [p.grad for p in trainer.lightning_module.parameters() if p.grad is not None]
    describe_state = partial(_describe_saved_state, trainer, callbacks)
    detector = _GradientReadDetector(set(map(id, gradients)), describe_state)
    with detector:
        yield
    if detector.state_at_read is not None and detector.state_at_read != describe_state():
        raise create_unsaved_change_error(
            f"{name} reads the gradients and then changes a state_dict, a buffer or param_groups, "
            "but a fault repeats that hook with zero gradients; compute the value in "
            "optimizer.register_step_post_hook, into a buffer; if the change depends on no "
            "gradient, make it before the read, or set the option gradient_independent_state=True"
        )


def _has_own_hook(owner: object) -> bool:
    return not str(getattr(getattr(owner, HOOK_NAME), "__module__", "")).startswith("lightning.")


@contextmanager
def guard_gradient_reads(trainer: Any) -> Iterator[None]:
    """Wraps training. Lightning encloses each call of a hook in `profile`, under its name."""
    module, profile = trainer.lightning_module, trainer.profiler.profile
    callbacks = list(filter(_has_own_hook, trainer.callbacks))
    names = {f"[Callback]{callback.state_key}.{HOOK_NAME}" for callback in callbacks}
    if _has_own_hook(module):
        names.add(f"[LightningModule]{type(module).__name__}.{HOOK_NAME}")

    @contextmanager
    def profile_and_guard(name: str) -> Iterator[object]:
        guard = _guard_call(trainer, name, callbacks) if name in names else nullcontext()
        with profile(name) as result, guard:
            yield result

    if names:
        vars(trainer.profiler)["profile"] = profile_and_guard
    try:
        yield
    finally:
        vars(trainer.profiler).pop("profile", None)
