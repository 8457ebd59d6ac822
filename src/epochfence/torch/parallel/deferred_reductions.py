"""Completes the reduction within a group that `no_sync` or `set_requires_gradient_sync` deferred.

The Replica takes the gradients after each batch, so no later backward pass would reduce them.
"""

import sys
import weakref
from contextlib import ExitStack
from typing import Any

import torch
from torch import Tensor, distributed, nn
from torch.autograd.graph import get_gradient_edge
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


class _ReplicatedReduction:
    """Observes which backward passes leave gradients that one DDP wrapper has not reduced.

    Its hooks are on the autograd nodes, so a pickle or a copy of the model has none of them.
    """

    def __init__(self, wrapper: Any, resources: ExitStack) -> None:
        # The nodes hold this object, and the garbage collector does not traverse them.
        self._get_wrapper: Any = weakref.ref(wrapper)
        parameters = wrapper._module_parameters
        self._indexes = [index for index, each in enumerate(parameters) if each.requires_grad]
        self._reduced_pass_id: int | None = None
        self.reset_state()
        disable: Any = torch.compiler.disable
        hook = disable(self._record_gradient)
        for index in self._indexes:
            node = get_gradient_edge(parameters[index]).node
            resources.callback(node.register_hook(hook).remove)

    def reset_state(self) -> None:
        wrapper, self._is_deferred = self._get_wrapper(), False
        # The first pass of a static graph is always reduced, and not by the reducer's hooks.
        self._is_first_static_pass = (
            wrapper.static_graph and not wrapper._static_graph_delay_allreduce_enqueued
        )

    def _record_gradient(self, *_: object) -> None:
        """It runs after DDP's own hook of the parameter."""
        if (wrapper := self._get_wrapper()) is not None:
            self._is_deferred = not self._is_pass_reduced(wrapper)

    def _is_pass_reduced(self, wrapper: Any) -> bool:
        if wrapper._use_python_reducer:
            return bool(wrapper.require_backward_grad_sync)
        pass_id = torch._C._current_graph_task_id()
        if self._is_first_static_pass:
            self._is_first_static_pass, self._reduced_pass_id = False, pass_id
        if wrapper.require_forward_param_sync or pass_id == self._reduced_pass_id:
            return True
        # A forward pass in `no_sync` or `no_grad` may have followed a synchronized one.
        try:
            wrapper.reducer._check_reducer_finalized()
        except RuntimeError:  # A reduction is in progress.
            self._reduced_pass_id = pass_id
            return True
        return False

    def reduce_gradients(self) -> None:
        wrapper = self._get_wrapper()
        if self._is_deferred:
            parameters = [wrapper._module_parameters[index] for index in self._indexes]
            if any(each.grad is not None for each in parameters):
                _reduce_replicated_gradients(wrapper, parameters)
        self.reset_state()


def _reduce_replicated_gradients(wrapper: Any, parameters: list[Any]) -> None:
    """DDP's own reducer uses the buckets and the hook of a synchronized pass, and so its bits."""
    if wrapper.static_graph or wrapper._use_python_reducer:
        raise ConfigurationError(
            "a batch's last backward pass ran in no_sync(), and a DistributedDataParallel with "
            "static_graph=True or a Python reducer cannot reduce its gradients afterwards; run "
            "the last pass of every batch outside no_sync()"
        )
    has_gradients = [each.grad is not None for each in parameters]
    rank_counts = torch.tensor(has_gradients, dtype=torch.int32, device=parameters[0].device)
    distributed.all_reduce(rank_counts, group=wrapper.process_group)
    with ExitStack() as restorations, torch.enable_grad():
        loss = torch.zeros((), device="cpu")
        for parameter in parameters:
            # The reducer waits for all of its parameters, including those that are frozen now.
            restorations.callback(parameter.requires_grad_, parameter.requires_grad)
            parameter.requires_grad = True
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
    for parameter, rank_count in zip(parameters, rank_counts.tolist(), strict=True):
        if not rank_count:  # The reducer has assigned zeros, with which an optimizer would step.
            parameter.grad = None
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
        """It observes the backward passes of DDP, until `resources` is closed."""
        fsdp = sys.modules.get("torch.distributed.fsdp")
        self._sharded_modules: list[Any] = [
            module for module in model.modules() if fsdp and isinstance(module, fsdp.FSDPModule)
        ]
        # Without a reducer, DDP all-reduces every gradient also in `no_sync`.
        self._wrappers = {
            module: _ReplicatedReduction(module, resources)
            for module in model.modules()
            if isinstance(module, DistributedDataParallel) and hasattr(module, "reducer")
        }

    def _list_all_groups(self) -> list[Any]:
        """A module of `fully_shard([a, b])` shares its groups with the others."""
        groups = (g for module in self._sharded_modules for g in list_parameter_groups(module))
        return list(dict.fromkeys(groups))[::-1]

    def reduce_gradients(self) -> None:
        """All ranks of a group call this together, after a batch's last backward pass."""
        for reduction in self._wrappers.values():
            reduction.reduce_gradients()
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
        for reduction in self._wrappers.values():
            reduction.reset_state()
        for group in self._list_all_groups():
            group._partial_reduce_output = None
            for parameter in group.fsdp_params:
                parameter.unsharded_accumulated_grad = None
                if hasattr(parameter, "_unsharded_param"):
                    parameter._unsharded_param.grad = None
