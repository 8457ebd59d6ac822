"""A model's parameters, whose memory is the core's state."""

import sys
from collections.abc import Mapping

from torch import Tensor, nn

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.torch.device.selection import find_device
from epochfence.torch.tensors import (
    TensorBindings,
    get_local_tensor,
    validate_tensor,
)

MODEL_PREFIX = "model."
_WRAPPER_ATTRIBUTES = ("_orig_mod", "_checkpoint_wrapped_module")
"""torch.compile and checkpoint_wrapper insert these into the tensor names of a submodule."""


def strip_wrappers(name: str) -> str:
    return ".".join(part for part in name.split(".") if part not in _WRAPPER_ATTRIBUTES)


def sort_parameters(parameters: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """Return the order of states and updates, since that of registration may differ by process."""
    return {name: parameters[name] for name in sorted(parameters, key=strip_wrappers)}


def unwrap_model(model: nn.Module) -> nn.Module:
    """Remove the wrappers of torch.compile and DDP, which prefix every tensor name."""
    if not isinstance(model, nn.Module):
        raise ConfigurationError(f"model is a {type(model).__name__}, expected torch.nn.Module")
    model = getattr(model, "_orig_mod", model)
    if isinstance(model, nn.parallel.DistributedDataParallel):
        return unwrap_model(model.module)
    return model


def _find_parameter_ids(model: nn.Module) -> set[int]:
    """Faster than `model.parameters()`, which formats a name for each."""
    modules, visited = [model], {id(model)}
    for module in modules:
        for child in module._modules.values():
            if child is not None and id(child) not in visited:
                visited.add(id(child))
                modules.append(child)
    return {id(p) for module in modules for p in module._parameters.values() if p is not None}


class ModelParameters:
    """Frozen parameters are included. A tied parameter appears once, under its first name."""

    def __init__(self, model: nn.Module) -> None:
        fsdp = sys.modules.get("torch.distributed.fsdp")
        self._sharded_modules = [
            module for module in model.modules() if fsdp and isinstance(module, fsdp.FSDPModule)
        ]
        self.reshard_modules()
        self.model = model
        self.named = dict(model.named_parameters())
        for name, parameter in self.named.items():
            validate_tensor(name, parameter)
        self.device = find_device({name: get_local_tensor(p) for name, p in self.named.items()})
        self.tensors = {MODEL_PREFIX + name: parameter for name, parameter in self.named.items()}
        self._addresses = self._get_addresses()
        self.bindings = TensorBindings(self.named.values())
        self.record_versions()

    def reshard_modules(self) -> None:
        """Free the gathered weights that FSDP would reuse although the shards have changed."""
        for module in self._sharded_modules:
            module.reshard()

    def _get_addresses(self) -> list[int]:
        parameters = self.named.values()
        if self._sharded_modules or any(type(p) is not nn.Parameter for p in parameters):
            return [get_local_tensor(parameter).data_ptr() for parameter in parameters]
        return [parameter.data_ptr() for parameter in parameters]

    def record_versions(self) -> None:
        self._versions = [parameter._version for parameter in self.named.values()]

    def has_new_versions(self) -> bool:
        """Return whether the program has written a parameter, as `load_state_dict` does."""
        return self._versions != [parameter._version for parameter in self.named.values()]

    def list_written_names(self) -> list[str]:
        pairs = zip(self.named.items(), self._versions, strict=True)
        return [name for (name, parameter), version in pairs if parameter._version != version]

    def _check_identities(self) -> None:
        expected_ids = set(map(id, self.named.values()))
        if _find_parameter_ids(self.model) == expected_ids:
            return
        # A module may override `named_parameters`.
        live_ids = set(map(id, self.model.parameters()))
        if live_ids == expected_ids:
            return
        named = (*self.model.named_parameters(), *self.named.items())
        changed_ids = live_ids ^ expected_ids
        name = next(name for name, parameter in named if id(parameter) in changed_ids)
        raise create_unsaved_change_error(
            f"parameter {name!r} was added, removed or replaced after the Replica was created, "
            "so the model differs from the saved state; change the model before creating it"
        )

    def check_unmodified(self) -> None:
        """Raise if a parameter was replaced, written or reallocated since `record_versions`."""
        self._check_identities()
        versions = [parameter._version for parameter in self.named.values()]
        addresses = self._get_addresses()
        if (versions, addresses) == (self._versions, self._addresses):
            return
        name = next(
            name
            for index, name in enumerate(self.named)
            if (versions[index], addresses[index])
            != (self._versions[index], self._addresses[index])
        )
        owner = dict(self.model.named_modules()).get(name.rpartition(".")[0])
        if isinstance(owner, nn.RNNBase) and addresses != self._addresses:
            raise create_unsaved_change_error(
                f"parameter {name!r} was reallocated outside the update, as flatten_parameters() "
                "does with cuDNN; make that call only once, before creating the Replica"
            )
        raise create_unsaved_change_error(
            f"parameter {name!r} was modified or reallocated outside the update, which a heal "
            "cannot replay; modify it in place in optimizer.register_step_post_hook. Pass a "
            "second optimizer to the Replica in a list"
        )
