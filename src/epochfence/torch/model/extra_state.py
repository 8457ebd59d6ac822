"""Entries of a `state_dict()` that the adapter does not save, and that must thus be constant."""

import io
import pickle
from typing import Any

import xxhash
from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.torch.tensors import get_storage_address, read_array

_STATE_METHODS = ("get_extra_state", "_save_to_state_dict", "state_dict")


class _ContentPickler(pickle.Pickler):
    """Serializes equal values to equal bytes in every process. Nothing loads the result."""

    def persistent_id(self, value: Any) -> str | None:
        if isinstance(value, Tensor):
            digest = xxhash.xxh3_64_hexdigest(read_array(value).tobytes())
            return f"{value.dtype}{list(value.shape)}{digest}"
        return repr(sorted(map(repr, value))) if isinstance(value, set | frozenset) else None


def compute_value_digest(name: str, value: object) -> str:
    pickler = _ContentPickler(output := io.BytesIO(), protocol=5)
    pickler.fast = True  # The memo depends on object identities.
    try:
        pickler.dump(value)
    except Exception as error:
        raise ConfigurationError(f"{name} cannot be serialized: {error}") from error
    return xxhash.xxh3_64_hexdigest(output.getvalue())


def _has_custom_state(module: nn.Module) -> bool:
    return bool(module._state_dict_hooks) or any(
        getattr(type(module), method) is not getattr(nn.Module, method) for method in _STATE_METHODS
    )


class ExtraState:
    def __init__(
        self, model: nn.Module, optimizers: list[Optimizer], untrained: dict[str, Tensor]
    ) -> None:
        self._untrained = untrained
        self._model, self._optimizers = model, optimizers
        self._has_custom_model = any(map(_has_custom_state, model.modules()))
        self.digests = self._compute_digests()

    def _list_model_entries(self) -> dict[str, Any]:
        if not self._has_custom_model:
            return {}
        tensors: dict[str, Tensor] = dict(self._model.named_parameters(remove_duplicate=False))
        for prefix, module in self._model.named_modules():
            for name, buffer in module.named_buffers(prefix, recurse=False):
                if name.rpartition(".")[2] not in module._non_persistent_buffers_set:
                    tensors[name] = buffer
        addresses = set(map(get_storage_address, tensors.values()))
        return {
            f"model.state_dict()[{key!r}]": value
            for key, value in self._model.state_dict().items()
            if key not in tensors
            and not (isinstance(value, Tensor) and get_storage_address(value) in addresses)
        }

    def _list_optimizer_entries(self, optimizer: Optimizer) -> dict[str, Any]:
        entries = {}
        states: dict[Any, Any] = optimizer.state
        for key, value in states.items():
            if not isinstance(key, Tensor):
                entries[f"optimizer.state[{key!r}]"] = value
        for name, parameter in self._untrained.items():
            if value := states.get(parameter):
                entries[f"optimizer.state of the untrained parameter {name!r}"] = value
        is_overridden = type(optimizer).state_dict is not Optimizer.state_dict
        if is_overridden or optimizer._optimizer_state_dict_post_hooks:
            for key, value in optimizer.state_dict().items():
                if key not in ("state", "param_groups"):
                    entries[f"optimizer.state_dict()[{key!r}]"] = value
        return entries

    def _compute_digests(self) -> dict[str, str]:
        entries = self._list_model_entries()
        for index, optimizer in enumerate(self._optimizers):
            suffix = f" of optimizer {index}" if index else ""
            entries |= {k + suffix: v for k, v in self._list_optimizer_entries(optimizer).items()}
        return {name: compute_value_digest(name, value) for name, value in entries.items()}

    def check_unmodified(self) -> None:
        if changed := self._compute_digests().items() ^ self.digests.items():
            raise create_unsaved_change_error(
                f"{min(changed)[0]} changed, but a heal or a resume does not restore entries of "
                "get_extra_state() or of a custom state_dict(); keep the value in a persistent "
                "buffer, in param_groups or in a trained parameter's optimizer state"
            )
