"""Decides which parameters have sparse gradients, and whether the optimizer can take them."""

from collections.abc import Mapping
from typing import Any

from torch import Tensor, nn, optim

from epochfence.errors import ConfigurationError
from epochfence.torch.determinism import has_original_step
from epochfence.torch.optim.optimizer_probe import probe_state
from epochfence.torch.tensors import is_distributed

_ROW_WISE_OPTIMIZERS = (optim.Adagrad, optim.SGD, optim.SparseAdam)
"""With a sparse gradient, they change only its rows of the parameter and of their state."""
_DENSE_OPTIONS = ("weight_decay", "momentum", "fused")
"""Adagrad and SGD fail with these on a sparse gradient, or keep a sparse tensor as state."""


def _find_sparse_embeddings(model: nn.Module) -> set[int]:
    """Return the ids of the weights that no module but a sparse embedding has."""
    sparse_ids: set[int] = set()
    other_ids: set[int] = set()
    for module in model.modules():
        is_sparse = isinstance(module, nn.Embedding | nn.EmbeddingBag) and module.sparse
        for name, parameter in module._parameters.items():
            (sparse_ids if is_sparse and name == "weight" else other_ids).add(id(parameter))
    return sparse_ids - other_ids


class SparseSupport:
    def __init__(
        self, model: nn.Module, optimizer: optim.Optimizer, parameters: Mapping[str, Tensor]
    ) -> None:
        self._optimizer = optimizer
        self._requires_sparse = isinstance(optimizer, optim.SparseAdam)
        if self._requires_sparse and not all(p.is_cpu for p in parameters.values()):
            raise ConfigurationError(
                "SparseAdam needs sparse gradients, but those of a device are made dense; use "
                "Adam, or keep the model on the CPU"
            )
        embedding_ids = _find_sparse_embeddings(model)
        sparse = {
            name: parameter
            for name, parameter in parameters.items()
            if (self._requires_sparse or id(parameter) in embedding_ids)
            and parameter.ndim
            and parameter.is_cpu  # A device's gradient is made dense.
            and not is_distributed(parameter)
        }
        self.names = frozenset(sparse)
        """The parameters whose gradients travel as rows."""
        self.masked_names = frozenset(
            name for name, p in sparse.items() if id(p) not in embedding_ids and p.ndim > 1
        )
        """Their gradients may have single elements. To SparseAdam, an absent one is not a zero."""
        self._group_indexes = {
            id(p): index
            for index, group in enumerate(optimizer.param_groups)
            for p in group["params"]
        }
        self._accepted = {name: p for name, p in sparse.items() if self._probe_optimizer(p)}

    def _get_group(self, parameter: Tensor) -> dict[str, Any]:
        return self._optimizer.param_groups[self._group_indexes[id(parameter)]]

    def _probe_optimizer(self, parameter: Tensor) -> bool:
        # Sparse Adagrad squares a complex number, and not its two parts.
        if parameter.is_complex() and isinstance(self._optimizer, optim.Adagrad):
            return False
        group = self._get_group(parameter)
        if isinstance(self._optimizer, optim.Adagrad | optim.SGD):  # The options may change later.
            group = group | {key: 0 for key in _DENSE_OPTIONS if key in group}
        try:
            probe_state(self._optimizer, group, parameter, is_sparse=True)
        except ConfigurationError:
            return False
        return True

    def list_sparse_inputs(self) -> frozenset[str]:
        """Return the parameters whose gradient may be sparse with the current `param_groups`."""
        options = _DENSE_OPTIONS if isinstance(self._optimizer, optim.Adagrad | optim.SGD) else ()
        return frozenset(
            name
            for name, parameter in self._accepted.items()
            if not any(self._get_group(parameter).get(key) for key in options)
        )

    def check_gradient(self, name: str, gradient: Tensor | None) -> None:
        """Raise for one member what would otherwise end the update on all of them."""
        if self._requires_sparse and gradient is not None and not gradient.is_sparse:
            raise ConfigurationError(
                f"parameter {name!r} has a dense gradient, which SparseAdam does not support; "
                "use it only in embeddings with sparse=True, or use Adam"
            )

    def is_row_wise(self) -> bool:
        """Return whether a step is known to change only the rows of a sparse gradient."""
        return type(self._optimizer) in _ROW_WISE_OPTIMIZERS and has_original_step(self._optimizer)
