"""One optimizer's part of an update."""

from collections.abc import Mapping
from contextlib import nullcontext

from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.state.memory import Array
from epochfence.torch.determinism import (
    has_original_step,
    is_elementwise,
    is_thread_invariant,
    isolate_update,
    limit_threads,
    use_exact_square_roots,
)
from epochfence.torch.optimizer_probe import validate_optimizer
from epochfence.torch.optimizer_state import OptimizerState
from epochfence.torch.parameters import MODEL_PREFIX
from epochfence.torch.sparse_support import SparseSupport
from epochfence.torch.unsaved_state import UnsavedStateGuard


class OptimizerStep:
    def __init__(
        self, model: nn.Module, optimizer: Optimizer, parameters: dict[str, Tensor], index: int
    ) -> None:
        validate_optimizer(optimizer)
        self._optimizer = optimizer
        self._trainable = trainable = {n: p for n, p in parameters.items() if p.requires_grad}
        self.sparse = SparseSupport(model, optimizer, trainable)
        self.state = OptimizerState(optimizer, trainable, self.sparse.list_sparse_inputs(), index)
        self._is_single_threaded = not is_thread_invariant(optimizer)
        self._unsaved_state = UnsavedStateGuard(model, optimizer)

    def predict_changes(self, rows: Mapping[str, Array]) -> dict[str, Array]:
        """Return what the next step writes, given the `rows` of each parameter's gradient."""
        changed: dict[str, Array] = {}
        for name in (
            rows.keys() & self._trainable.keys() if rows and self.sparse.is_row_wise() else ()
        ):
            # A step that creates the state writes an initial value to every row.
            has_state = bool(self._optimizer.state.get(self._trainable[name]))
            state_names = self.state.row_array_names[name] if has_state else []
            changed |= dict.fromkeys([MODEL_PREFIX + name, *state_names], rows[name])
        return changed

    def runs_user_code(self) -> bool:
        """A program may register hooks between the Replica's creation and the loop."""
        return not (is_elementwise(self._optimizer) and has_original_step(self._optimizer))

    def run_step(self, step_index: int, *, is_current_format: bool, uses_native_adam: bool) -> None:
        square_roots = use_exact_square_roots(self._optimizer, uses_native_adam=uses_native_adam)
        with (
            limit_threads(is_single_threaded=self._is_single_threaded),
            isolate_update(step_index, runs_user_code=self.runs_user_code()),
            square_roots if is_current_format else nullcontext(),
            self._unsaved_state.check_step() if is_current_format else nullcontext(),
        ):
            self._optimizer.step()
