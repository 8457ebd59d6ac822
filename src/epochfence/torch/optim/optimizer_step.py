"""One optimizer's part of an update."""

from collections.abc import Collection, Mapping
from contextlib import nullcontext, suppress
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.torch.backward.sparse_support import SparseSupport
from epochfence.torch.checks.unsaved_state import UnsavedStateGuard
from epochfence.torch.determinism import (
    derive_seed,
    has_original_step,
    is_elementwise,
    is_thread_invariant,
    isolate_update,
    keeps_gradients_unmodified,
    limit_threads,
    use_exact_square_roots,
)
from epochfence.torch.model.parameters import MODEL_PREFIX
from epochfence.torch.optim.optimizer_copies import list_inner_optimizers
from epochfence.torch.optim.optimizer_probe import validate_optimizer
from epochfence.torch.optim.optimizer_state import OptimizerState
from epochfence.torch.optim.shard_generators import (
    CompilingShardGenerators,
    ShardGenerators,
    find_shard_addresses,
)
from epochfence.torch.optim.state_dicts import StateDictState, has_own_state_dict
from epochfence.torch.update_format import (
    SEED_KEY,
    find_update_format,
)


def derive_update_seed(update: Mapping[str, Any], step_index: int, optimizer_index: int) -> int:
    seed = derive_seed("update", step_index)
    if not find_update_format(update).has_job_seed:
        return seed
    return derive_seed(seed, update[SEED_KEY].item().decode(), optimizer_index)


def _create_state(
    optimizer: Optimizer,
    parameters: dict[str, Tensor],
    sparse_names: Collection[str],
    index: int,
    reserve_bytes: int,
) -> OptimizerState | StateDictState:
    """Prefer the flat layout, which is faster, and which the jobs of earlier releases have."""
    trainable = {name: p for name, p in parameters.items() if p.requires_grad}
    if is_elementwise(optimizer):
        return OptimizerState(optimizer, trainable, sparse_names, index)
    inner_states = [inner.state for inner in list_inner_optimizers(optimizer)]
    is_wrapper = "state" not in vars(optimizer) or any(
        state is not optimizer.state for state in inner_states
    )
    if not (reserve_bytes or (is_wrapper and has_own_state_dict(optimizer))):
        with suppress(ConfigurationError):
            return OptimizerState(optimizer, trainable, sparse_names, index)
    return StateDictState(optimizer, parameters, sparse_names, index, reserve_bytes)


class OptimizerStep:
    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        parameters: dict[str, Tensor],
        index: int,
        reserve_bytes: int,
    ) -> None:
        validate_optimizer(optimizer)
        self.optimizer, self._index = optimizer, index
        self._trainable = trainable = {n: p for n, p in parameters.items() if p.requires_grad}
        self.sparse = SparseSupport(model, optimizer, trainable)
        sparse_names = self.sparse.list_sparse_inputs()
        self.state = _create_state(optimizer, parameters, sparse_names, index, reserve_bytes)
        self.has_flat_state = isinstance(self.state, OptimizerState)
        self._generators_type = ShardGenerators if self.has_flat_state else CompilingShardGenerators
        self.inner_optimizers = [] if self.has_flat_state else list_inner_optimizers(optimizer)
        """The step may run these, since `state_dict()` has their state."""
        self._is_single_threaded = not is_thread_invariant(optimizer)
        self.unsaved_state = UnsavedStateGuard(model, optimizer, self.state.restored_attributes)

    def predict_changes(self, rows: Mapping[str, Array]) -> dict[str, Array]:
        """Return what the next step writes, given the `rows` of each parameter's gradient."""
        changed: dict[str, Array] = {}
        for name in (
            rows.keys() & self._trainable.keys() if rows and self.sparse.is_row_wise() else ()
        ):
            # A step that creates the state writes an initial value to every row.
            has_state = bool(self.optimizer.state.get(self._trainable[name]))
            state_names = self.state.row_array_names[name] if has_state else []
            changed |= dict.fromkeys([MODEL_PREFIX + name, *state_names], rows[name])
        return changed

    def runs_user_code(self) -> bool:
        """A program may register hooks between the Replica's creation and the loop."""
        return not (is_elementwise(self.optimizer) and has_original_step(self.optimizer))

    def run_step(self, update: Mapping[str, Any], step_index: int) -> None:
        optimizer, update_format = self.optimizer, find_update_format(update)
        uses_native_adam = update_format.uses_native_adam
        square_roots = use_exact_square_roots(optimizer, uses_native_adam=uses_native_adam)
        seed, shards = derive_update_seed(update, step_index, self._index), {}
        if update_format.has_job_seed and self.runs_user_code():
            shards = find_shard_addresses(optimizer)
        if keeps_gradients_unmodified(optimizer):  # That is Adam, with no hook that sees the state.
            assert isinstance(self.state, OptimizerState)
            self.state.create_zero_entries()
        with (
            limit_threads(is_single_threaded=self._is_single_threaded),
            isolate_update(seed, runs_user_code=self.runs_user_code()),
            self._generators_type(shards, seed) if shards else nullcontext(),
            square_roots if update_format.has_exact_square_roots else nullcontext(),
            self.unsaved_state.check_step()
            if update_format.checks_unsaved_state
            else nullcontext(),
        ):
            optimizer.step()
