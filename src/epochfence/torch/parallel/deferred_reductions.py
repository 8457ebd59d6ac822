"""Completes the reduction within a group that `no_sync` or `set_requires_gradient_sync` deferred.

The Replica takes the gradients after each batch, so no later backward pass would reduce them.
"""

import sys
from contextlib import ExitStack
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel

from epochfence.errors import ConfigurationError


class _EmptyBackward(torch.autograd.Function):
    """Its backward pass runs DDP's hook of a parameter, and leaves the gradient unchanged."""

    @staticmethod
    def forward(context: Any, previous: Tensor, parameter: Tensor) -> Tensor:
        return previous.clone()

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor, None]:
        return gradients[0], None


def _reduce_replicated_gradients(wrapper: Any) -> None:
    """DDP's own reducer uses the buckets and the hook of a synchronized pass, and so its bits."""
    if wrapper.static_graph or wrapper._use_python_reducer:
        raise ConfigurationError(
            "a batch's last forward pass ran in no_sync(), and a DistributedDataParallel with "
            "static_graph=True or a Python reducer cannot reduce its gradients afterwards; run "
            "the last pass of every batch outside no_sync()"
        )
    with ExitStack() as restorations, torch.enable_grad():
        loss = torch.zeros((), device="cpu")
        for parameter in filter(lambda each: each.requires_grad, wrapper._module_parameters):
            loss = _EmptyBackward.apply(loss, parameter)  # type: ignore[no-untyped-call]
            # The program's hooks have seen this batch's gradient already.
            for hooks in filter(
                None, (parameter._backward_hooks, parameter._post_accumulate_grad_hooks)
            ):
                restorations.callback(hooks.update, dict(hooks))
                hooks.clear()
        wrapper.reducer.prepare_for_forward()
        wrapper.reducer.prepare_for_backward([loss] if wrapper.find_unused_parameters else [])
        torch.autograd.backward(loss)
    wrapper.require_forward_param_sync = True


def list_parameter_groups(module: Any) -> list[Any]:
    """Return the groups in which `fully_shard` reduces the parameters of an FSDPModule."""
    state = module._get_fsdp_state()
    groups = getattr(state, "_fsdp_param_groups", None)
    return list(filter(None, [state._fsdp_param_group] if groups is None else groups))


def _get_unsharded_gradient(parameter: Any) -> Tensor | None:
    gradient: Tensor | None = parameter.unsharded_accumulated_grad
    if gradient is None and hasattr(parameter, "_unsharded_param"):
        gradient = parameter._unsharded_param.grad
    return gradient


def _reduce_sharded_gradients(group: Any) -> bool:
    """Return whether `group` had unreduced gradients."""
    is_deferred = any(_get_unsharded_gradient(each) is not None for each in group.fsdp_params)
    if is_deferred:
        flags = group.reduce_grads, group.all_reduce_grads
        group.reduce_grads = group.all_reduce_grads = True
        try:
            with torch.no_grad():
                group.post_backward()
        finally:
            group.reduce_grads, group.all_reduce_grads = flags
    if group._partial_reduce_output is not None:
        raise ConfigurationError(
            "a batch's last backward pass ran with set_requires_all_reduce(False), so the replicas "
            "of a shard have different gradients; pass True for the last pass of every batch, or "
            "use set_requires_gradient_sync"
        )
    return is_deferred


class DeferredReductions:
    def __init__(self, model: nn.Module, resources: ExitStack) -> None:
        """It observes the forward passes of DDP, until `resources` is closed."""
        fsdp = sys.modules.get("torch.distributed.fsdp")
        self._sharded_modules: list[Any] = [
            module for module in model.modules() if fsdp and isinstance(module, fsdp.FSDPModule)
        ]
        self._is_deferred: dict[nn.Module, bool] = {}
        disable: Any = torch.compiler.disable
        for module in model.modules():
            # Without a reducer, DDP all-reduces every gradient also in `no_sync`.
            if isinstance(module, DistributedDataParallel) and hasattr(module, "reducer"):
                self._is_deferred[module] = False
                resources.enter_context(module.register_forward_hook(disable(self._record_pass)))

    def _record_pass(self, wrapper: nn.Module, *_: object) -> None:
        if torch.is_grad_enabled() and wrapper in self._is_deferred:
            self._is_deferred[wrapper] = not wrapper.require_backward_grad_sync

    def _list_all_groups(self) -> list[Any]:
        """A module of `fully_shard([a, b])` shares its groups with the others."""
        groups = (g for module in self._sharded_modules for g in list_parameter_groups(module))
        return list(dict.fromkeys(groups))[::-1]

    def reduce_gradients(self) -> None:
        """All ranks of a group call this together, after a batch's last backward pass."""
        for wrapper in [each for each, is_deferred in self._is_deferred.items() if is_deferred]:
            self._is_deferred[wrapper] = False
            _reduce_replicated_gradients(wrapper)
        was_deferred = any(list(map(_reduce_sharded_gradients, self._list_all_groups())))
        for state in (module._get_fsdp_state() for module in self._sharded_modules):
            context = state._state_ctx
            if state._is_root and (was_deferred or not context.is_last_backward):
                # It makes the current stream wait for those of the reductions.
                is_last_backward, context.is_last_backward = context.is_last_backward, True
                state._root_post_backward_final_callback()
                context.is_last_backward = is_last_backward

    def discard_gradients(self) -> None:
        """Drop what FSDP holds of an unsubmitted step, which `zero_grad` does not reach."""
        self._is_deferred = dict.fromkeys(self._is_deferred, False)
        for group in self._list_all_groups():
            group._partial_reduce_output = None
            for parameter in group.fsdp_params:
                parameter.unsharded_accumulated_grad = None
                if hasattr(parameter, "_unsharded_param"):
                    parameter._unsharded_param.grad = None
