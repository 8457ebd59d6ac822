"""The program's local model, and the global model that the Replica saves."""

import math
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.checkpoint.loaded import add_destinations
from epochfence.errors import ConfigurationError
from epochfence.torch.backward.differences import DIFFERENCE_DTYPES, ExtraDifferences
from epochfence.torch.diloco.ranks import reduce_maxima
from epochfence.torch.diloco.snapshots import TensorCopies
from epochfence.torch.diloco.weight_copies import WeightCopies, list_optimizer_tree, load_weights
from epochfence.torch.model.buffers import ModelBuffers
from epochfence.torch.model.parameters import MODEL_PREFIX, ModelParameters
from epochfence.torch.tensors import get_local_tensor, read_array, write_array

_local_parameters = WeakKeyDictionary[Optimizer, dict[Tensor, Tensor]]()
"""For each outer optimizer, the local parameter of each global one."""


def _replace_parameters(optimizer: Optimizer, replacements: Mapping[Tensor, Tensor]) -> None:
    """An optimizer that `optimizer` wraps or contains may share its groups and its state."""
    for each in list_optimizer_tree(optimizer):
        for group in each.param_groups:
            group["params"] = [replacements.get(p, p) for p in group["params"]]
        for parameter in [key for key in each.state if key in replacements]:
            each.state[replacements[parameter]] = each.state.pop(parameter)


def restore_local_parameters(optimizer: Optimizer) -> None:
    """Undo `rebind_optimizer`, so that a later stage can continue with the outer optimizer."""
    _replace_parameters(optimizer, _local_parameters.pop(optimizer, {}))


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

    def __init__(
        self, parameters: ModelParameters, fragments: list[list[str]], copies: WeightCopies
    ) -> None:
        model = parameters.model
        self.parameters, self.buffers, self.copies = parameters, ModelBuffers(model), copies
        self.local_parameters, self.fragments = parameters.named, fragments
        self.trained_names = dict.fromkeys(name for names in fragments for name in names)
        self.untrained_names = [name for name in parameters.named if name not in self.trained_names]
        self.global_model, self.global_parameters = nn.Module(), dict[str, Tensor]()
        for name, parameter in self.local_parameters.items():
            owner, attribute = _ensure_owner(self.global_model, name)
            duplicate = nn.Parameter(parameter.detach().clone(), name in self.trained_names)
            self.global_parameters[name] = owner._parameters[attribute] = duplicate
        self._global_buffers: dict[str, Tensor] = {}
        for name, buffer in model.named_buffers():
            owner, attribute = _ensure_owner(self.global_model, name)
            if (key := MODEL_PREFIX + name) in self.buffers.arrays:
                self._global_buffers[key] = owner._buffers[attribute] = buffer.detach().clone()
        extra_names = self.local_parameters if len(fragments) > 1 else self.untrained_names
        self.differences = ExtraDifferences(
            {name: self.global_parameters[name] for name in extra_names}, self.trained_names
        )
        add_destinations([*model.modules()], [self.global_model])

    def rebind_optimizer(self, optimizer: Optimizer) -> None:
        """Make an optimizer of the local parameters, with its state, one of the global ones."""
        pairs = [(p, self.global_parameters[name]) for name, p in self.local_parameters.items()]
        _replace_parameters(optimizer, dict(pairs))
        _local_parameters[optimizer] = {duplicate: local for local, duplicate in pairs}

    def list_local_shards(self) -> list[Tensor]:
        self.parameters.reshard_modules()
        return [get_local_tensor(p).detach() for p in self.local_parameters.values()]

    def _list_weight_copies(self) -> list[Tensor]:
        return [copy for name in self.copies.entries for copy in self.copies.list_copies(name)]

    @contextmanager
    def preserve_values(self) -> Iterator[None]:
        """Undo the block's writes to the local model and to the optimizers' copies of it."""
        weights, buffers = TensorCopies(), self.buffers.copy_buffers()
        copies = self._list_weight_copies()
        weights.capture_values(self.list_local_shards() + copies)
        try:
            yield
        finally:
            weights.restore_values(self.list_local_shards() + copies)
            self.buffers.load_buffers(buffers)
            self.parameters.record_versions()

    def load_local_values(self, shards: Iterable[Tensor]) -> None:
        """`shards` is empty, or has the earlier values of `list_local_shards`."""
        self.parameters.reshard_modules()
        for (name, parameter), shard in zip(self.local_parameters.items(), shards, strict=False):
            load_weights(parameter, shard, self.copies.list_copies(name))

    def load_global_values(self, names: Iterable[str] | None = None) -> None:
        """Overwrite the local buffers, and the parameters `names` or else all."""
        self.parameters.reshard_modules()
        for name in self.local_parameters if names is None else names:
            copies = self.copies.list_copies(name)
            load_weights(self.local_parameters[name], self.global_parameters[name], copies)
        for key, buffer in self._global_buffers.items():
            self.buffers.arrays[key][...] = read_array(buffer)
        self.buffers.load_buffers()

    def read_flags(self, *, is_global: bool) -> dict[str, bool]:
        """Return `requires_grad` of the parameters that the optimizers train."""
        self.parameters.reshard_modules()
        parameters = self.global_parameters if is_global else self.local_parameters
        return {name: parameters[name].requires_grad for name in self.trained_names}

    def write_flags(self, flags: Mapping[str, bool], *, is_global: bool) -> None:
        parameters = self.global_parameters if is_global else self.local_parameters
        for name, flag in flags.items():
            parameters[name].requires_grad = flag

    def clear_local_gradients(self) -> None:
        for parameter in self.local_parameters.values():
            parameter.grad = None

    def _find_unchanged_names(self) -> set[str]:
        """Return the frozen or untrained parameters whose shards all equal the global ones."""
        local = self.local_parameters
        names = sorted(n for n in local if not (local[n].requires_grad and n in self.trained_names))
        changes = [not _are_equal(local[name], self.global_parameters[name]) for name in names]
        maxima = reduce_maxima(changes, self.parameters.device)
        return {name for name, is_changed in zip(names, maxima, strict=True) if not is_changed}

    @torch.no_grad()
    def assign_outer_gradients(self, fragment: Collection[str], names: Collection[str]) -> None:
        """Give the global model the local buffers and flags, and the differences of `names`.

        If another parameter is not finite, a gradient is NaN, so that the job rejects this step's
        batches and not those of a later step.
        """
        self.write_flags(self.read_flags(is_global=False), is_global=True)
        unchanged_names, is_finite = self._find_unchanged_names(), True
        extra_values: dict[str, Tensor] = {}
        for name, local in self.local_parameters.items():
            parameter = self.global_parameters[name]
            if name in unchanged_names:
                continue
            if name in fragment:
                parameter.grad = parameter - local
            elif name not in names:
                is_finite = is_finite and _is_finite(get_local_tensor(local))
            elif local.dtype in DIFFERENCE_DTYPES:
                extra_values[name] = local
            else:
                raise ConfigurationError(
                    f"parameter {name!r} changed in a local step, but its dtype {local.dtype} has "
                    "no mean over the groups; make it a persistent buffer"
                )
        self.differences.local_values = extra_values
        for name in () if is_finite else fragment:
            parameter = self.global_parameters[name]
            parameter.grad = torch.full_like(parameter, math.nan)
        self.buffers.store_buffers()
        for key, buffer in self._global_buffers.items():
            write_array(buffer, self.buffers.arrays[key])


def _are_equal(first: Tensor, second: Tensor) -> bool:
    """A NaN equals a NaN. Its comparison needs temporaries, so it comes second."""
    first, second = get_local_tensor(first), get_local_tensor(second)
    return first.equal(second) or bool(((first == second) | first.isnan() & second.isnan()).all())


def _is_finite(tensor: Tensor) -> bool:
    """The sum needs no temporary, but may overflow."""
    return bool(tensor.sum().isfinite() or tensor.isfinite().all())
