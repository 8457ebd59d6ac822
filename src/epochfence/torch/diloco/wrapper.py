"""DiLoCo as a Replica whose gradient is the change of a local model."""

import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import repeat
from operator import itemgetter
from types import TracebackType
from typing import Any, Self
from weakref import WeakKeyDictionary

from torch import nn
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import JobRollback, SavedStep, Step
from epochfence.torch.data.loader import BatchLoader
from epochfence.torch.diloco.local_loop import LocalLoop, LocalStep, OuterSteps
from epochfence.torch.diloco.models import ModelPair, restore_local_parameters
from epochfence.torch.diloco.partition import FragmentsArgument, partition_parameters
from epochfence.torch.diloco.ranks import get_group_size
from epochfence.torch.diloco.synchronizer import Synchronizer
from epochfence.torch.diloco.validation import (
    find_data_mesh,
    find_trained_parameters,
    refuse_inner_schedulers,
    validate_options,
)
from epochfence.torch.diloco.weight_copies import WeightCopies, list_optimizer_tree
from epochfence.torch.local_training import LocalTraining
from epochfence.torch.model.extra_state import compute_value_digest
from epochfence.torch.model.parameters import ModelParameters, strip_wrappers, unwrap_model
from epochfence.torch.optim.modes import OptimizerModes
from epochfence.torch.optim.optimizers import OptimizerArgument, Optimizers
from epochfence.torch.replica import Replica

__all__ = ["DiLoCo", "LocalStep"]


class DiLoCo:
    """One member of a DiLoCo job. Use it as a context manager, from one thread.

    Both optimizers are created with the parameters of `model`, and the loop steps the inner one.
    Each parameter is synchronized every `sync_every` local steps. With several `fragments`, these
    take turns, so an outer step has `sync_every / len(fragments)` local steps.
    `options` are those of `Replica`, and apply to the outer steps.
    """

    def __init__(
        self,
        model: nn.Module,
        inner_optimizer: OptimizerArgument,
        outer_optimizer: OptimizerArgument,
        *,
        sync_every: int,
        fragments: FragmentsArgument = 1,
        outer_scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
        on_saved: Callable[[SavedStep], object] | None = None,
        on_rollback: Callable[[JobRollback], object] | None = None,
        **options: Any,
    ) -> None:
        validate_options(model, options)
        model = unwrap_model(model)
        inner, outer = Optimizers(inner_optimizer), Optimizers(outer_optimizer)
        refuse_inner_schedulers(inner.members)
        for optimizer in outer.outermost:
            restore_local_parameters(optimizer)
        parameters = ModelParameters(model)
        trained = find_trained_parameters(parameters.named, inner, outer)
        self.fragments = partition_parameters(trained, fragments)
        """The parameter names of each fragment. Outer step 1 synchronizes the first."""
        if type(sync_every) is not int or sync_every < 1 or sync_every % len(self.fragments):
            raise ConfigurationError(
                f"sync_every={sync_every!r} must be a positive multiple of the number of "
                f"fragments, {len(self.fragments)}"
            )
        self.local_step_count = sync_every // len(self.fragments)
        """The local steps in one outer step."""
        self._on_saved, self._on_rollback = on_saved, on_rollback
        if options.get("data_mesh") is None:
            options["data_mesh"] = find_data_mesh(model, get_group_size())
        self._modes = OptimizerModes(inner.members)
        copies = WeightCopies(inner.outermost, parameters.named)
        models = self._models = ModelPair(parameters, self.fragments, copies)
        for optimizer in outer.outermost:
            models.rebind_optimizer(optimizer)
        stepped = [o for each in inner.outermost for o in list_optimizer_tree(each)]
        self._micro_batch_counts: WeakKeyDictionary[BatchLoader, int | None] = WeakKeyDictionary()
        shares = [[models.global_parameters[n] for n in names] for names in self.fragments]
        self.replica = Replica(
            models.global_model,
            outer_optimizer,
            outer_scheduler,
            on_saved=self._handle_saved_step,
            on_rollback=self._handle_rollback,
            _local_training=LocalTraining(
                model, models.differences, stepped, shares if len(shares) > 1 else ()
            ),
            **options,
        )
        """It has the settings and the control methods, and counts outer steps."""
        names = [sorted(map(strip_wrappers, names)) for names in self.fragments]
        self.replica.declare_inputs(
            sync_every=sync_every, fragments=compute_value_digest("fragments", names)
        )
        self._synchronizer = Synchronizer(self.replica, models, inner)
        self._resources = ExitStack()

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            resources.enter_context(self._synchronizer.open_state())
            resources.enter_context(self.replica)
            self._resources = resources.pop_all()
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._resources.__exit__(error_type, error, traceback)

    def _handle_saved_step(self, saved: SavedStep) -> None:
        self._synchronizer.record_saved_step(saved)
        if self._on_saved:
            with self._expose_global_model():
                self._on_saved(saved)

    def _handle_rollback(self, rollback: JobRollback) -> None:
        self._synchronizer.record_rollback()
        if self._on_rollback:
            with self._expose_global_model():
                self._on_rollback(rollback)

    @contextmanager
    def _expose_global_model(self) -> Iterator[None]:
        with self._models.preserve_values():
            self._models.load_global_values()
            self._models.parameters.record_versions()
            with self._modes.allow_evaluation(self._models.parameters):
                yield

    @contextmanager
    def use_saved_state(self, timeout: float = 600.0) -> Iterator[int]:
        """Give `model` the global weights of a saved outer step, and yield that step's index."""
        with self.replica.use_saved_state(timeout) as step_index, self._expose_global_model():
            yield step_index

    def _count_outer_steps(self, final_step: int) -> int:
        if final_step % self.local_step_count:
            raise ConfigurationError(
                f"the final step, {final_step}, must be a multiple of the {self.local_step_count} "
                "local steps of an outer step"
            )
        return final_step // self.local_step_count

    def _iter_local_steps(
        self, outer_steps: OuterSteps, final_index: int
    ) -> Iterator[tuple[LocalStep, Any]]:
        """Unlike a generator, the result continues after an error."""
        loop = LocalLoop(self._synchronizer, outer_steps, final_index)
        get_next_step = partial(loop.get_next_step)
        weakref.finalize(get_next_step, loop.close).atexit = False
        return iter(get_next_step, None)

    def iter_steps(self, final_step: int) -> Iterator[LocalStep]:
        """Yield local steps until `final_step` is saved. `model` then has the global weights.

        The iterator can be resumed after a StepRefusedError.
        """
        final_index, batches = self._count_outer_steps(final_step), range(self.local_step_count)
        outer_steps = zip(self.replica.iter_steps(final_index), repeat(batches))
        return map(itemgetter(0), self._iter_local_steps(outer_steps, final_index))

    def create_loader(
        self,
        dataset: Any,
        batch_size: int | None = 1,
        *,
        micro_batch_count: int | None = None,
        **options: Any,
    ) -> BatchLoader:
        """Like `Replica.create_loader`, where the sizes are those of one local step."""
        part_count = self.local_step_count * (1 if micro_batch_count is None else micro_batch_count)
        loader = self.replica.create_loader(
            dataset, batch_size, micro_batch_count=part_count, **options
        )
        self._micro_batch_counts[loader] = micro_batch_count
        return loader

    def iter_batches(
        self, loader: BatchLoader | DataLoader[Any], steps: int
    ) -> Iterator[tuple[LocalStep, Any]]:
        """Yield the local steps of `iter_steps(steps)`, each with its own batch."""
        if isinstance(loader, DataLoader):
            loader = self.create_loader(loader)
        if not isinstance(loader, BatchLoader) or loader not in self._micro_batch_counts:
            raise ConfigurationError(
                "loader must be a DataLoader or the result of this DiLoCo's create_loader"
            )
        size = self._micro_batch_counts[loader]

        def split_parts(item: tuple[Step, list[Any]]) -> tuple[Step, list[Any]]:
            step, parts = item
            return step, [
                parts[i : i + size] for i in range(0, len(parts), size)
            ] if size else parts

        final_index = self._count_outer_steps(steps)
        outer_steps = map(split_parts, self.replica.iter_batches(loader, final_index))
        return self._iter_local_steps(outer_steps, final_index)
