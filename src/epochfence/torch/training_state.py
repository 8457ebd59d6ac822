"""A model, its optimizer and its scheduler as the core's state and `apply_update`."""

import math
from collections.abc import Mapping
from contextlib import nullcontext
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from epochfence.errors import ConfigurationError
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.state.sparse import ChangedRows
from epochfence.state.update import GROUP_SUM_KEY
from epochfence.torch.assignments import ASSIGNMENTS_KEY, read_scalars
from epochfence.torch.buffers import ModelBuffers
from epochfence.torch.determinism import (
    has_step_hooks,
    is_thread_invariant,
    isolate_update,
    keeps_gradients_unmodified,
    use_exact_square_roots,
)
from epochfence.torch.extra_state import ExtraState, compute_value_digest
from epochfence.torch.gradients import GradientBuckets
from epochfence.torch.hyperparameters import Hyperparameters
from epochfence.torch.optimizer_probe import validate_optimizer
from epochfence.torch.optimizer_state import OptimizerState
from epochfence.torch.parameters import MODEL_PREFIX, ModelParameters, unwrap_model
from epochfence.torch.requires_grad import REQUIRES_GRAD_KEY, RequiresGradFlags
from epochfence.torch.sparse_support import SparseSupport
from epochfence.torch.unsaved_state import UnsavedStateGuard

CLIPPING_EPSILON = 1e-6
"""As in torch.nn.utils.clip_grad_norm_."""


class TrainingState:
    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        scheduler: LRScheduler | None = None,
        max_grad_norm: float | None = None,
        group_size: int = 1,
    ) -> None:
        if max_grad_norm is not None and not max_grad_norm > 0:
            raise ConfigurationError(f"max_grad_norm={max_grad_norm} is not a positive number")
        validate_optimizer(optimizer)
        model = unwrap_model(model)
        self._optimizer, self._scheduler, self._max_grad_norm = optimizer, scheduler, max_grad_norm
        self.parameters = ModelParameters(model)
        self.buffers = ModelBuffers(model)
        optimized = _find_optimized_parameters(self.parameters.named, optimizer)
        self._optimized_ids = _list_parameter_ids(optimizer)
        trainable = {name: p for name, p in optimized.items() if p.requires_grad}
        self._frozen = {name: p for name, p in optimized.items() if not p.requires_grad}
        sparse = self._sparse = SparseSupport(model, optimizer, trainable)
        self.gradients = GradientBuckets(trainable, group_size, sparse.names, sparse.masked_names)
        self._hyperparameters = Hyperparameters(optimizer, scheduler)
        self._optimizer_state = OptimizerState(optimizer, trainable, sparse.list_sparse_inputs())
        self._is_single_threaded = not is_thread_invariant(optimizer)
        self.arrays: dict[str, Array] = {
            **self.parameters.arrays,
            **self.buffers.arrays,
            **self._optimizer_state.arrays,
            **self._hyperparameters.arrays,
        }
        self.update_only_names = list(self._optimizer_state.arrays)
        self._optimized = optimized
        self._unowned: dict[str, Tensor] = {
            n: p for n, p in self.parameters.named.items() if n not in optimized
        }
        self._flags = RequiresGradFlags(trainable)
        self._extra_state = ExtraState(model, optimizer, self._unowned | self._frozen)
        self._unsaved_state = UnsavedStateGuard(model, optimizer)
        self.is_updating = False
        self.gradient_norm: float | None = None

    def load_objects(self) -> None:
        """Bring everything that does not share memory with `arrays` up to date with them."""
        self.parameters.reshard_modules()
        self.buffers.load_buffers()
        self._optimizer_state.load_state()
        self._hyperparameters.load_state()

    def load_requires_grad(self) -> None:
        self._flags.load_mask(self._hyperparameters.requires_grad_mask)

    def clear_gradients(self) -> None:
        """Like `optimizer.zero_grad`, so that a second optimizer's step has a detectable effect."""
        for parameter in self._optimized.values():
            parameter.grad = None

    def describe_inputs(self, rank: int) -> dict[str, str]:
        """Return digests of what is not saved, and so must be equal in every group and run."""
        values = {"extra_state": self._extra_state.digests, "requires_grad": sorted(self._frozen)}
        return {f"{k}_rank_{rank}": compute_value_digest(k, v) for k, v in values.items() if v}

    def describe_assignable(self, *, includes_flags: bool) -> dict[str, object]:
        """Return the values that a loop may change inside a step only, by their descriptions."""
        has_gradient = any(p.grad is not None for p in self._optimized.values())
        return {
            **{f"buffer {name!r}": value for name, value in self.buffers.compute_digests().items()},
            **{
                str(path): repr(value)
                for path, value in read_scalars(self._optimizer, self._scheduler).items()
            },
            **({REQUIRES_GRAD_KEY: self._flags.read_flags()} if includes_flags else {}),
            **({"a parameter's grad": has_gradient} if includes_flags else {}),
        }

    def describe_change(self, key: str, expected: Any) -> str:
        """Return what differs from `expected` in entry `key` of `describe_assignable`."""
        if key == REQUIRES_GRAD_KEY:
            return f"requires_grad of {self._flags.find_changed_name(expected)!r}"
        return key

    def check_unmodified(self) -> None:
        """Raise if the loop has changed what only the update may change."""
        self.parameters.reshard_modules()
        self.parameters.check_unmodified()
        self.buffers.check_names()
        self._optimizer_state.check_unmodified()
        self._extra_state.check_unmodified()
        if _list_parameter_ids(self._optimizer) != self._optimized_ids:
            raise ConfigurationError(
                "the optimizer's parameters changed after the Replica was created; to train a "
                "parameter later, add it first, create the Replica and then freeze it"
            )

    def collect_contribution(self) -> dict[str, Any]:
        """Take the gradients from the parameters, and add the step's other changes."""
        self.check_unmodified()
        for name, parameter in self._unowned.items():
            if parameter.grad is not None and has_step_hooks(self._optimizer):
                raise ConfigurationError(
                    f"parameter {name!r} is not in the optimizer, so a step hook would see a "
                    "gradient that is not averaged; add it to the optimizer, or set "
                    "requires_grad=False. A second optimizer is not supported"
                )
        for name, parameter in self._frozen.items():
            if parameter.grad is not None:
                raise ConfigurationError(
                    f"parameter {name!r} has a gradient, but had requires_grad=False when the "
                    "Replica was created; create the Replica first and freeze it afterwards"
                )
        for name in sorted(self._sparse.names):
            self._sparse.check_gradient(name, self._optimized[name].grad)
        contribution = self.gradients.collect_gradients() | self.buffers.collect_changes()
        contribution[ASSIGNMENTS_KEY] = self._hyperparameters.collect_assignments()
        contribution[REQUIRES_GRAD_KEY] = self._flags.pack_flags()
        self.clear_gradients()
        return contribution

    def apply_update(self, _: object, update: Gradients, step_index: int) -> ChangedRows:
        self._hyperparameters.revert_assignments()
        self._hyperparameters.load_state()
        self._optimizer_state.load_state()
        self.buffers.apply_changes(update)
        # An update logged by 0.2.0 has no assignments, and must replay to that version's checksum.
        is_current_format = ASSIGNMENTS_KEY in update
        if is_current_format:
            self.buffers.load_buffers()
            self._hyperparameters.apply_assignments(update[ASSIGNMENTS_KEY])
            mask = self._hyperparameters.requires_grad_mask
            self._flags.apply_changes(update[REQUIRES_GRAD_KEY], mask)
        scale = 1.0
        if self._max_grad_norm is not None:
            self.gradient_norm = math.sqrt(update[GROUP_SUM_KEY])
            scale = min(1.0, self._max_grad_norm / (self.gradient_norm + CLIPPING_EPSILON))
        is_read_only = keeps_gradients_unmodified(self._optimizer)
        inputs = self._sparse.list_sparse_inputs()
        rows = self.gradients.assign_gradients(update, scale, inputs, is_read_only=is_read_only)
        changed_rows = self._predict_changes(rows)
        self.is_updating = True
        try:
            with isolate_update(step_index, is_single_threaded=self._is_single_threaded):
                with (
                    use_exact_square_roots(self._optimizer) if is_current_format else nullcontext(),
                    self._unsaved_state.check_step() if is_current_format else nullcontext(),
                ):
                    self._optimizer.step()
                if self._scheduler is not None:
                    self._scheduler.step()
        finally:
            self.is_updating = False
            self.clear_gradients()
        if is_current_format:
            self._extra_state.check_unmodified()
            self.buffers.store_buffers()
            self._hyperparameters.requires_grad_mask = self._flags.encode_mask()
        self._optimizer_state.store_state()
        self._hyperparameters.store_state()
        self.parameters.record_versions()
        return changed_rows

    def _predict_changes(self, rows: Mapping[str, Array]) -> ChangedRows:
        """Return what the next step writes, given the `rows` of each parameter's gradient."""
        changed: dict[str, Array] = {}
        for name, indexes in rows.items() if rows and self._sparse.is_row_wise() else ():
            state_names = self._optimizer_state.row_array_names[name]
            # A step that creates the state writes an initial value to every row.
            has_state = bool(self._optimizer.state.get(self._optimized[name]))
            changed |= dict.fromkeys(
                [MODEL_PREFIX + name, *(state_names if has_state else ())], indexes
            )
        return ChangedRows(changed)


def _list_parameter_ids(optimizer: Optimizer) -> list[list[int]]:
    return [list(map(id, group["params"])) for group in optimizer.param_groups]


def _find_optimized_parameters(
    named: Mapping[str, Tensor], optimizer: Optimizer
) -> dict[str, Tensor]:
    optimized_ids = {id(p) for group in optimizer.param_groups for p in group["params"]}
    optimized = {name: p for name, p in named.items() if id(p) in optimized_ids}
    if foreign_count := len(optimized_ids) - len(optimized):
        raise ConfigurationError(
            f"{foreign_count} parameters of the optimizer are not in the model; create the "
            "optimizer after fully_shard, and put several modules into one torch.nn.ModuleList"
        )
    return optimized
