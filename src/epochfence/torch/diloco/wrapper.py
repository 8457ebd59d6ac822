"""DiLoCo as a Replica whose gradient is the change of a local model."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from types import TracebackType
from typing import Any, Self
from weakref import WeakKeyDictionary

import torch.distributed
from torch import nn
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

from epochfence.errors import ConfigurationError, StepRefusedError
from epochfence.protocol.steps import JobRollback, SavedStep, Step
from epochfence.torch.data.loader import BatchLoader
from epochfence.torch.diloco.local_state import LocalState, TensorCopies
from epochfence.torch.diloco.models import ModelPair
from epochfence.torch.diloco.partition import FragmentsArgument, partition_parameters
from epochfence.torch.diloco.validation import (
    find_data_mesh,
    find_trained_parameters,
    refuse_inner_schedulers,
    validate_options,
)
from epochfence.torch.local_training import LocalTraining
from epochfence.torch.model.extra_state import compute_value_digest
from epochfence.torch.model.parameters import ModelParameters, strip_wrappers, unwrap_model
from epochfence.torch.optim.optimizers import OptimizerArgument, Optimizers
from epochfence.torch.replica import Replica


@dataclass(frozen=True, slots=True)
class LocalStep:
    index: int
    """Counts local steps from 1 over the whole job, and may repeat after an abort."""
    batch_index: int
    """No two local steps of the saved outer steps have the same one."""
    is_warmup: bool
    """The step will be undone."""
    outer_step: Step
    """The step of the Replica that contains this one."""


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
        self._inner, self._device = inner, parameters.device
        self._on_saved, self._on_rollback = on_saved, on_rollback
        if options.get("data_mesh") is None:
            group_size = (
                torch.distributed.get_world_size() if torch.distributed.is_initialized() else 1
            )
            options["data_mesh"] = find_data_mesh(model, group_size)
        options["warmup_check"] = False
        models = self._models = ModelPair(model, trained)
        for optimizer in outer.members:
            models.rebind_optimizer(optimizer)
        self._local = LocalState(models, inner.members, self.fragments)
        self._submitted: Step | None = None
        """The outer step that the local model has finished, until its outcome is handled."""
        self._is_submission_saved = self._is_rolled_back = False
        self._is_training = False
        """Whether a loop has given `model` local weights."""
        self._micro_batch_counts: WeakKeyDictionary[BatchLoader, int | None] = WeakKeyDictionary()
        shares = [[models.global_parameters[n] for n in names] for names in self.fragments]
        self.replica = Replica(
            models.global_model,
            outer_optimizer,
            outer_scheduler,
            on_saved=self._handle_saved_step,
            on_rollback=self._handle_rollback,
            _local_training=LocalTraining(
                [*inner.members, *inner.containers], shares if len(shares) > 1 else ()
            ),
            **options,
        )
        """It has the settings and the control methods, and counts outer steps."""
        names = [sorted(map(strip_wrappers, names)) for names in self.fragments]
        self.replica.declare_inputs(
            sync_every=sync_every, fragments=compute_value_digest("fragments", names)
        )

    def __enter__(self) -> Self:
        self.replica.__enter__()
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self.replica.__exit__(error_type, error, traceback)
        if self._is_training:
            self._local.load_global_model()

    def _handle_saved_step(self, saved: SavedStep) -> None:
        if (step := self._submitted) and step.index == saved.index:
            batch_index = saved.batch_indexes.get(self.replica.settings.group)
            self._is_submission_saved = batch_index == step.batch_index
        if self._on_saved:
            with self._expose_global_model():
                self._on_saved(saved)

    def _handle_rollback(self, rollback: JobRollback) -> None:
        self._is_rolled_back = True
        if self._on_rollback:
            with self._expose_global_model():
                self._on_rollback(rollback)

    @contextmanager
    def _expose_global_model(self) -> Iterator[None]:
        models, copies = self._models, TensorCopies()
        copies.capture_values(models.list_local_shards() + models.list_local_buffers())
        models.load_global_values()
        try:
            yield
        finally:
            copies.restore_values(models.list_local_shards() + models.list_local_buffers())
            models.record_versions()

    @contextmanager
    def use_saved_state(self, timeout: float = 600.0) -> Iterator[int]:
        """Give `model` the global weights of a saved outer step, and yield that step's index."""
        with self.replica.use_saved_state(timeout) as step_index, self._expose_global_model():
            yield step_index

    def _wait_for_outcome(self) -> None:
        if self._submitted and not self._is_submission_saved:
            with suppress(StepRefusedError):  # The member heals, so the step was saved without it.
                self.replica.wait_for_saved_step()

    def _resolve_submission(self) -> None:
        """Keep the last local steps if they are saved. The ranks of a group decide together."""
        is_discarded, is_unsaved = self._is_rolled_back, not self._is_submission_saved
        if self.replica.settings.group_size > 1:
            flags = torch.tensor([is_discarded, is_unsaved], dtype=torch.int32, device=self._device)
            torch.distributed.all_reduce(flags)
            is_discarded, is_unsaved = map(bool, flags.tolist())
        if is_discarded:
            self._local.discard_progress()
        elif self._submitted and not is_unsaved:
            self._local.commit_step(self._submitted.index)
        self._submitted, self._is_submission_saved, self._is_rolled_back = None, False, False

    def _count_outer_steps(self, final_step: int) -> int:
        if final_step % self.local_step_count:
            raise ConfigurationError(
                f"the final step, {final_step}, must be a multiple of the {self.local_step_count} "
                "local steps of an outer step"
            )
        return final_step // self.local_step_count

    def _iter_local_steps(
        self, outer_steps: Iterable[tuple[Step, Sequence[Any]]]
    ) -> Iterator[tuple[LocalStep, Any]]:
        count = self.local_step_count
        if not self._is_training:
            self._models.check_versions()
        for step, batches in outer_steps:
            if self._submitted and step.index > self._submitted.index:
                self._wait_for_outcome()  # An aborted step may be retried with the same gradient.
            self._resolve_submission()
            self._local.begin_step(step.index)
            self._is_training = True
            for offset, batch in enumerate(batches):
                index, batch_index = (step.index - 1) * count + 1, step.batch_index * count
                yield LocalStep(index + offset, batch_index + offset, step.is_warmup, step), batch
            refuse_inner_schedulers(self._inner.members)
            self._models.assign_outer_gradients(self._local.get_fragment(step.index))
            self._models.check_trained_parameters(
                {id(p) for group in self._inner.param_groups for p in group["params"]}
            )
            self._submitted = None if step.is_warmup else step
            self.replica.submit_gradients()
            self._wait_for_outcome()
        if self._submitted and self._is_submission_saved:
            self._local.commit_step(self._submitted.index)
        self._submitted, self._is_submission_saved, self._is_training = None, False, False
        self._local.load_global_model()

    def iter_steps(self, final_step: int) -> Iterator[LocalStep]:
        """Yield local steps until `final_step` is saved. `model` then has the global weights."""
        steps = self.replica.iter_steps(self._count_outer_steps(final_step))
        outer_steps = ((step, range(self.local_step_count)) for step in steps)
        return (step for step, _ in self._iter_local_steps(outer_steps))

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

        def split_parts(parts: list[Any]) -> list[Any]:
            return [parts[i : i + size] for i in range(0, len(parts), size)] if size else parts

        outer_steps = self.replica.iter_batches(loader, self._count_outer_steps(steps))
        return self._iter_local_steps((step, split_parts(parts)) for step, parts in outer_steps)
