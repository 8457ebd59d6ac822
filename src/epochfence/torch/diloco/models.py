"""The program's local model, and the global model that the Replica saves."""

import math
from collections.abc import Collection, Iterable

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.checkpoint.loaded import add_destinations
from epochfence.errors import ConfigurationError
from epochfence.torch.model.parameters import ModelParameters
from epochfence.torch.tensors import get_local_tensor


def _ensure_owner(root: nn.Module, name: str) -> tuple[nn.Module, str]:
    """Return the module and the attribute of the tensor `name`, and create missing modules."""
    *path, attribute = name.split(".")
    for part in path:
        if part not in root._modules:
            root._modules[part] = nn.Module()
        root = root.get_submodule(part)
    return root, attribute


class ModelPair:
    """The global model has the tensor names and the sharding of the local one, but no code."""

    def __init__(self, model: nn.Module, trained_names: Collection[str]) -> None:
        self._model, self._parameters = model, ModelParameters(model)
        self.local_parameters = self._parameters.named
        self.global_model, self.global_parameters = nn.Module(), dict[str, Tensor]()
        for name, parameter in self.local_parameters.items():
            owner, attribute = _ensure_owner(self.global_model, name)
            duplicate = nn.Parameter(parameter.detach().clone(), name in trained_names)
            self.global_parameters[name] = owner._parameters[attribute] = duplicate
        self._global_buffers: dict[str, Tensor] = {}
        for name, buffer in model.named_buffers():
            owner, attribute = _ensure_owner(self.global_model, name)
            local_owner = model.get_submodule(name.rpartition(".")[0])
            if attribute not in local_owner._non_persistent_buffers_set:
                self._global_buffers[name] = owner._buffers[attribute] = buffer.detach().clone()
        add_destinations([*model.modules()], [self.global_model])

    def rebind_optimizer(self, optimizer: Optimizer) -> None:
        """Make an optimizer of the local parameters, with its state, one of the global ones."""
        duplicates: dict[Tensor, Tensor] = {
            p: self.global_parameters[n] for n, p in self.local_parameters.items()
        }
        for group in optimizer.param_groups:
            group["params"] = [duplicates[parameter] for parameter in group["params"]]
        for parameter in list(optimizer.state):
            optimizer.state[duplicates[parameter]] = optimizer.state.pop(parameter)

    def list_local_shards(self) -> list[Tensor]:
        self._parameters.reshard_modules()
        return [get_local_tensor(p).detach() for p in self.local_parameters.values()]

    def list_local_buffers(self) -> list[Tensor]:
        return [self._model.get_buffer(name) for name in self._global_buffers]

    @torch.no_grad()
    def load_global_values(self, names: Iterable[str] | None = None) -> None:
        """Overwrite the local buffers, and the parameters `names` or else all."""
        self._parameters.reshard_modules()
        for name in self.local_parameters if names is None else names:
            self.local_parameters[name].copy_(self.global_parameters[name])
        for name, buffer in self._global_buffers.items():
            self._model.get_buffer(name).copy_(buffer)

    def record_versions(self) -> None:
        self._parameters.record_versions()

    def check_versions(self) -> None:
        if self._parameters.has_new_versions():
            raise ConfigurationError(
                "a parameter was written outside a loop, and the global weights would replace it; "
                "load or initialize the model before creating DiLoCo"
            )

    def clear_local_gradients(self) -> None:
        for parameter in self.local_parameters.values():
            parameter.grad = None

    @torch.no_grad()
    def assign_outer_gradients(self, names: Collection[str]) -> None:
        """Give the global model the local buffers, and the differences of the parameters `names`.

        If another parameter is not finite, a gradient is NaN, so that the job rejects this step's
        batches and not those of a later step.
        """
        self._parameters.reshard_modules()
        is_finite = True
        for name, local in self.local_parameters.items():
            parameter = self.global_parameters[name]
            if name in names:
                parameter.grad = gradient = parameter - local
            elif parameter.requires_grad:
                is_finite = is_finite and _is_finite(get_local_tensor(local))
        if not is_finite:
            get_local_tensor(gradient).fill_(math.nan)
        for name, buffer in self._global_buffers.items():
            buffer.copy_(self._model.get_buffer(name))

    def check_trained_parameters(self, optimized_ids: Collection[int]) -> None:
        for name, local in self.local_parameters.items():
            is_trained = local.requires_grad and id(local) in optimized_ids
            if is_trained and not self.global_parameters[name].requires_grad:
                raise ConfigurationError(
                    f"inner_optimizer trains parameter {name!r}, which it did not when DiLoCo was "
                    "created, so no step would save it; create DiLoCo first and then freeze it"
                )


def _is_finite(tensor: Tensor) -> bool:
    """The sum needs no temporary, but may overflow."""
    return bool(tensor.sum().isfinite() or tensor.isfinite().all())
