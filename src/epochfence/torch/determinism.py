"""Seeds, and the settings under which an update gives the same bytes on every member."""

import random
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from typing import Any

import numpy as np
import torch
from torch import optim
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from epochfence.streams.items import derive_seed as derive_seed
from epochfence.torch.checks.unsaved_state import is_user_hook
from epochfence.torch.device.generators import fork_torch_generators, seed_torch_generators
from epochfence.torch.device.selection import describe_device, find_active_module
from epochfence.torch.optim.square_root import ExactSquareRoots, replace_square_roots

_ELEMENTWISE_OPTIMIZERS = (
    *(optim.Adadelta, optim.Adagrad, optim.Adam, optim.Adamax, optim.AdamW, optim.ASGD),
    *(optim.NAdam, optim.RAdam, optim.RMSprop, optim.Rprop, optim.SGD, optim.SparseAdam),
)


def seed_generators(seed: int) -> None:
    seed_torch_generators(seed)
    random.seed(seed)
    np.random.seed(seed)


@contextmanager
def fork_generators() -> Iterator[None]:
    """Undo the block's draws from the generators that `seed_generators` seeds."""
    with ExitStack() as restorations, fork_torch_generators():
        restorations.callback(random.setstate, random.getstate())
        restorations.callback(np.random.set_state, np.random.get_state())
        yield


def is_elementwise(optimizer: optim.Optimizer) -> bool:
    """Return whether `optimizer` is known to treat each element of a parameter by itself."""
    return type(optimizer) in _ELEMENTWISE_OPTIMIZERS


def has_step_hooks(optimizer: optim.Optimizer) -> bool:
    registries = (
        optimizer._optimizer_step_pre_hooks,
        optimizer._optimizer_step_post_hooks,
        _global_optimizer_pre_hooks,
        _global_optimizer_post_hooks,
    )
    return any(is_user_hook(hook) for registry in registries for hook in registry.values())


def has_original_step(optimizer: optim.Optimizer) -> bool:
    """Return whether a step runs only the method of the optimizer's class."""
    step: Any = optimizer.step
    if getattr(step, "_wrapped_by_lr_sched", False):
        step = step.__wrapped__
    return getattr(step, "__func__", step) is type(optimizer).step and not has_step_hooks(optimizer)


def keeps_gradients_unmodified(optimizer: optim.Optimizer) -> bool:
    """Return whether a step is known neither to write nor to retain a gradient."""
    return type(optimizer) in (optim.Adam, optim.AdamW) and has_original_step(optimizer)


def _find_device(optimizer: optim.Optimizer) -> torch.device:
    parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
    return next((parameter.device for parameter in parameters), torch.device("cpu"))


def use_exact_square_roots(
    optimizer: optim.Optimizer, *, uses_native_adam: bool = True
) -> AbstractContextManager[object]:
    if is_elementwise(optimizer) and not has_step_hooks(optimizer):
        if _find_device(optimizer).type != "cpu":
            return nullcontext()
        return replace_square_roots(uses_native_adam=uses_native_adam)
    return ExactSquareRoots()


def is_thread_invariant(optimizer: optim.Optimizer) -> bool:
    """Return whether the result of a step is known not to depend on the thread count.

    The count decides which elements a kernel computes in its scalar loop and not its vector loop.
    In bfloat16 the two round `add(alpha=...)` differently, which AdamW does not use.
    """
    dtypes = [torch.float32, torch.float64]
    if type(optimizer) is optim.AdamW:
        dtypes.append(torch.bfloat16)
    return (
        is_elementwise(optimizer)
        and not has_step_hooks(optimizer)
        and all(
            parameter.dtype in dtypes
            for group in optimizer.param_groups
            for parameter in group["params"]
        )
    )


def is_flushing_denormals() -> bool:
    """Return whether `torch.set_flush_denormal(True)` is in effect on the calling thread."""
    return sys.float_info.min / 2 == 0


@contextmanager
def limit_threads(*, is_single_threaded: bool) -> Iterator[None]:
    with ExitStack() as restorations:
        if is_single_threaded and (thread_count := torch.get_num_threads()) > 1:
            restorations.callback(torch.set_num_threads, thread_count)
            torch.set_num_threads(1)
        yield


@contextmanager
def isolate_update(seed: int, *, runs_user_code: bool) -> Iterator[None]:
    """Make an update independent of the caller's generators and autocast."""
    with ExitStack() as restorations, torch.no_grad(), torch.autocast("cpu", enabled=False):
        restorations.enter_context(fork_generators() if runs_user_code else fork_torch_generators())
        if (active := find_active_module()) and torch.is_autocast_enabled(active[0]):
            restorations.enter_context(torch.autocast(active[0], enabled=False))
        if runs_user_code:
            seed_generators(seed)
        else:
            seed_torch_generators(seed)
        yield


def describe_torch_environment(optimizers: list[optim.Optimizer]) -> dict[str, str]:
    devices = {_find_device(optimizer) for optimizer in optimizers} - {torch.device("cpu")}
    return {
        **({"torch_device": describe_device(devices.pop())} if devices else {}),
        "torch": str(torch.__version__),
        "torch_cpu_capability": torch.backends.cpu.get_cpu_capability(),
        "torch_threads": str(torch.get_num_threads()),
        # `get_float32_matmul_precision` raises after an assignment of one of these.
        "torch_cuda_matmul_precision": str(torch.backends.cuda.matmul.fp32_precision),
        "torch_cpu_matmul_precision": str(torch.backends.mkldnn.matmul.fp32_precision),  # type: ignore[attr-defined]
        "torch_flush_denormal": str(is_flushing_denormals()),
        "torch_mkldnn": str(torch.backends.mkldnn.enabled),
        "optimizer": ", ".join(type(optimizer).__name__ for optimizer in optimizers),
    }
