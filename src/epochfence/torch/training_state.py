"""A model, its optimizers and its schedulers as the core's state and `apply_update`."""

import math
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.state.block_sums import offer_sums
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.state.sparse import ChangedRows
from epochfence.state.update import GROUP_SUM_KEY
from epochfence.streams.table import apply_cursors
from epochfence.torch.auxiliary.assignments import read_scalars
from epochfence.torch.auxiliary.loaded_values import ExportedFlag
from epochfence.torch.auxiliary.requires_grad import RequiresGradFlags
from epochfence.torch.auxiliary.state import AuxiliaryState
from epochfence.torch.backward.fragments import DeviceFragmentBuckets, FragmentBuckets
from epochfence.torch.backward.gradients import GradientBuckets
from epochfence.torch.checks.attribute_record import store_record
from epochfence.torch.data.batch_digests import verify_batch_records
from epochfence.torch.data.stateful_streams import CURSORS_KEY
from epochfence.torch.determinism import (
    has_step_hooks,
    is_flushing_denormals,
    keeps_gradients_unmodified,
    limit_threads,
)
from epochfence.torch.device.buckets import DeviceGradientBuckets
from epochfence.torch.device.dtensor_generators import create_generator_tracker
from epochfence.torch.device.mirror import create_state_arrays
from epochfence.torch.local_training import LocalTraining
from epochfence.torch.model.buffer_reductions import BufferReductions
from epochfence.torch.model.buffers import ModelBuffers
from epochfence.torch.model.extra_state import ExtraState, compute_value_digest
from epochfence.torch.model.gradient_placeholders import GradientPlaceholders
from epochfence.torch.model.parameters import ModelParameters, unwrap_model
from epochfence.torch.optim.containers import ContainerStep, refuse_omitted_containers
from epochfence.torch.optim.loss_scaling import OVERFLOW_KEY, OVERFLOW_SUMMAND, LossScaling
from epochfence.torch.optim.modes import OptimizerModes
from epochfence.torch.optim.optimizer_step import OptimizerStep
from epochfence.torch.optim.optimizers import OptimizerArgument, Optimizers
from epochfence.torch.update_format import (
    FORMAT_KEY,
    REQUIRES_GRAD_KEY,
    UpdateFormat,
    find_update_format,
)

GRADIENT_DESCRIPTION = "a parameter's grad"
CLIPPING_EPSILON = 1e-6
"""As in torch.nn.utils.clip_grad_norm_."""


class TrainingState:
    def __init__(
        self,
        model: nn.Module,
        optimizer: OptimizerArgument,
        scheduler: object = None,
        max_grad_norm: float | Callable[[], float] | None = None,
        group_size: int = 1,
        *,
        objects: Mapping[str, Any] | None = None,
        group: int = 0,
        buffer_reductions: BufferReductions | None = None,
        local_training: LocalTraining | None = None,
        optimizer_reserve_bytes: int = 0,
    ) -> None:
        if not (max_grad_norm is None or callable(max_grad_norm) or max_grad_norm > 0):
            raise ConfigurationError(f"max_grad_norm={max_grad_norm} is not a positive number")
        if type(optimizer_reserve_bytes) is not int or optimizer_reserve_bytes < 0:
            raise ConfigurationError(
                f"optimizer_reserve_bytes={optimizer_reserve_bytes!r} is not a non-negative integer"
            )
        self.optimizers, objects = Optimizers(optimizer), {} if objects is None else objects
        self._modes = OptimizerModes(self.optimizers.members)
        model, self._max_grad_norm = unwrap_model(model), max_grad_norm
        self.parameters = ModelParameters(model)
        create_generator_tracker(model)
        self.buffers = ModelBuffers(model, group, buffer_reductions)
        shares = self.optimizers.assign_parameters(self.parameters.named)
        optimized: dict[str, Tensor] = {
            n: p for n, p in self.parameters.named.items() if any(n in s for s in shares)
        }
        self._optimized_ids = self.optimizers.list_parameter_ids()
        trainable = {name: p for name, p in optimized.items() if p.requires_grad}
        self._frozen = {name: p for name, p in optimized.items() if not p.requires_grad}
        self.auxiliary = AuxiliaryState(self.optimizers, scheduler, objects, group)
        self.loss_scaling = LossScaling.find_scaler(objects)
        self._steps = [
            OptimizerStep(model, member, shares[index], index, optimizer_reserve_bytes)
            for index, member in enumerate(self.optimizers.members)
        ]
        self._outermost_steps: list[ContainerStep | OptimizerStep] = [
            ContainerStep(model, each, len(self._steps) + index, self._steps)
            if each in self.optimizers.containers
            else self._steps[self.optimizers.members.index(each)]
            for index, each in enumerate(self.optimizers.outermost)
        ]
        self._is_on_device = self.parameters.device.type != "cpu"
        self.gradients: GradientBuckets
        self._local_training = local_training
        if local_training and local_training.fragments:
            buckets_type = DeviceFragmentBuckets if self._is_on_device else FragmentBuckets
            self.gradients = buckets_type(trainable, local_training.fragments)
        else:
            self.gradients = (DeviceGradientBuckets if self._is_on_device else GradientBuckets)(
                trainable,
                group_size,
                frozenset(name for step in self._steps for name in step.sparse.names),
                {name for step in self._steps for name in step.sparse.masked_names},
            )
        tensors = {k: v for step in self._steps for k, v in step.state.tensors.items()}
        tensor_arrays, self.mirror = create_state_arrays(self.parameters.tensors | tensors)
        optimizer_arrays = {k: v for step in self._steps for k, v in step.state.arrays.items()}
        self.arrays: dict[str, Array] = {
            **tensor_arrays,
            **self.buffers.arrays,
            **optimizer_arrays,
            **self.auxiliary.arrays,
        }
        self._optimized = optimized
        self._unowned: dict[str, Tensor] = {
            n: p for n, p in self.parameters.named.items() if n not in optimized
        }
        self._flags = RequiresGradFlags(trainable)
        self.placeholders = GradientPlaceholders(trainable)
        self._initial_mask: str | None = None
        flat_optimizers = [step.optimizer for step in self._steps if step.has_flat_state]
        self._extra_state = ExtraState(model, flat_optimizers, self._unowned | self._frozen)
        self.is_updating = False
        self.on_objects_loaded: Callable[[], object] = lambda: None
        """Called in each update once `state=` has the step's changes, before any step hook."""
        self.on_optimizers_stepped: Callable[[int], object] = lambda _: None
        """Receives the step index, while `grad` is still the mean. It must not write a tensor."""
        self.gradient_norm: float | None = None

    def load_objects(self) -> None:
        """Bring everything that does not share memory with `arrays` up to date with them."""
        self.parameters.reshard_modules()
        self.buffers.load_buffers()
        for step in self._steps:
            step.state.load_state()
        self.auxiliary.load_state()

    def load_final_objects(self, expected: Mapping[str, object]) -> None:
        """Like `load_objects`, but keep the buffers if the state still equals `expected`.

        `expected` is a result of `describe_assignable`. Later changes follow the last step.
        """
        self.placeholders.remove_placeholders()
        is_current = self.buffers.compute_digests(is_saved=True).items() <= expected.items()
        buffers = self.buffers.copy_buffers() if is_current else None
        self.load_objects()
        self.buffers.load_buffers(buffers)

    def list_inner_optimizers(self) -> list[Optimizer]:
        return [inner for step in self._steps for inner in step.inner_optimizers]

    def runs_user_code(self) -> bool:
        return bool(self.optimizers.containers) or any(s.runs_user_code() for s in self._steps)

    def list_restored_attributes(self) -> dict[Optimizer, Collection[str]]:
        """Return the attributes of each optimizer that its `state_dict()` restores."""
        members = {step.optimizer: step.state.restored_attributes for step in self._steps}
        return {**dict.fromkeys(self.optimizers.containers, ()), **members}

    def list_saved_objects(self) -> list[object]:
        """Return the objects and tensors whose contents a heal or a resume restores."""
        objects = [*self.auxiliary.schedulers.members, *self.parameters.named.values()]
        for module in self.parameters.model.modules():
            names = set(module._buffers.keys()) - module._non_persistent_buffers_set
            objects += [module._buffers[name] for name in names]
        for optimizer in self.optimizers.members:
            states = [*optimizer.state.values()]
            objects += [optimizer.state, optimizer.param_groups, *optimizer.param_groups, *states]
            objects += tree_leaves(states)
        return objects

    def find_state_owners(self) -> dict[str, str]:
        """Return the parameter of each optimizer tensor that has a parameter's shape."""
        owned = (item for step in self._steps for item in step.state.row_array_names.items())
        return {name: owner for owner, names in owned for name in names}

    def record_initial_flags(self, exported: Mapping[int, ExportedFlag]) -> None:
        """Call this before joining the job, since a replay changes `requires_grad`."""
        self._initial_mask = "" if all(self._flags.read_flags()) else self._flags.encode_mask()
        self._flags.record_initial_flags(exported)

    def decode_exported_flags(self) -> dict[int, ExportedFlag]:
        initial_mask = self.auxiliary.program_values.get(REQUIRES_GRAD_KEY)
        mask = self.auxiliary.requires_grad_mask
        return self._flags.decode_exported_flags(initial_mask, mask) if mask else {}

    def encode_requires_grad(self) -> str:
        return self._flags.encode_mask()

    def load_requires_grad(self) -> None:
        self._flags.load_mask(self.auxiliary.requires_grad_mask)
        if self.auxiliary.is_initial:
            self.auxiliary.propose_program_values({REQUIRES_GRAD_KEY: self._initial_mask})

    def clear_gradients(self) -> None:
        """Like `optimizer.zero_grad`, so that a second optimizer's step has a detectable effect."""
        for parameter in self._optimized.values():
            parameter.grad = None

    def has_gradients(self) -> bool:
        return any(parameter.grad is not None for parameter in self._optimized.values())

    def describe_inputs(self, rank: int) -> dict[str, str]:
        """Return digests of what is not saved, and so must be equal in every group and run."""
        values = {
            "extra_state": self._extra_state.digests,
            "requires_grad": sorted(self._frozen),
            "non_persistent_buffers": self.buffers.sample_non_persistent(),
        }
        return {f"{k}_rank_{rank}": compute_value_digest(k, v) for k, v in values.items() if v}

    def describe_assignable(self, *, includes_flags: bool) -> dict[str, object]:
        """Return the values that a loop may change inside a step only, by their descriptions."""
        return {
            **self.buffers.compute_digests(),
            **{
                str(path): repr(value)
                for path, value in read_scalars(
                    self.optimizers, self.auxiliary.schedulers.members
                ).items()
            },
            "the scheduler": self.auxiliary.format_schedule(),
            **{f"state[{n!r}]": text for n, text in self.auxiliary.format_objects().items()},
            **({"param_groups": self.auxiliary.format_options()} if includes_flags else {}),
            **({REQUIRES_GRAD_KEY: self._flags.read_flags()} if includes_flags else {}),
            **({GRADIENT_DESCRIPTION: self.has_gradients()} if includes_flags else {}),
        }

    def describe_auxiliary_state(self) -> object:
        state = self.auxiliary
        texts = state.format_options(), state.format_schedule(), state.format_objects()
        return texts, self._flags.read_flags()

    @contextmanager
    def expose_saved_values(
        self, *, may_have_changes: bool, is_callback: bool, keep_additions: bool = False
    ) -> Iterator[None]:
        """Hide the step in progress, and undo the block's changes to buffers and gradients."""
        buffers = self.buffers.copy_buffers()
        self.load_objects()
        if not is_callback and self.parameters.has_new_versions():
            self.buffers.load_buffers(buffers)  # They belong to the weights that were loaded.
        hiding = self.auxiliary.hide_changes(is_callback=is_callback, keep_additions=keep_additions)
        gradients = [parameter.grad for parameter in self._optimized.values()]
        self.clear_gradients()
        try:
            with (
                hiding if may_have_changes else nullcontext(),
                nullcontext() if is_callback else self._modes.allow_evaluation(self.parameters),
            ):
                yield
        finally:
            self.parameters.reshard_modules()
            self.buffers.load_buffers(buffers)
            for parameter, gradient in zip(self._optimized.values(), gradients, strict=True):
                parameter.grad = gradient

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
        for step in self._steps:
            step.state.check_unmodified()
        self._extra_state.check_unmodified()
        if self.optimizers.list_parameter_ids() != self._optimized_ids:
            raise create_unsaved_change_error(
                "the optimizer's parameters changed after the Replica was created; to train a "
                "parameter later, add it first, create the Replica and then freeze it"
            )

    def _has_hooks_or_containers(self) -> bool:
        return bool(self.optimizers.containers) or any(map(has_step_hooks, self.optimizers.members))

    def collect_contribution(self, batch_index: int = 0) -> dict[str, Any]:
        """Take the gradients from the parameters, and add the step's other changes."""
        self._check_step()
        self._check_gradients()
        return self._collect_auxiliary_state() | self._collect_batch(batch_index)

    def collect_batch_changes(self, batch_index: int) -> dict[str, Any]:
        """Take the part of a contribution that each batch of a list has."""
        self.check_unmodified()
        self._check_gradients()
        return self._collect_batch(batch_index)

    def collect_step_changes(self) -> dict[str, Any]:
        """Take the part of a contribution that the batches of a list share."""
        self._check_step()
        return self._collect_auxiliary_state()

    def _check_step(self) -> None:
        self.check_unmodified()
        refuse_omitted_containers(self.optimizers)
        if self.auxiliary.is_initial:
            self._flags.check_first_step()

    def _check_gradients(self) -> None:
        for name, parameter in self._unowned.items():
            if parameter.grad is not None and self._has_hooks_or_containers():
                raise ConfigurationError(
                    f"parameter {name!r} is not in the optimizer, so a step hook would see a "
                    "gradient that is not averaged; add it to the optimizer, or set "
                    "requires_grad=False"
                )
        for name, parameter in self._frozen.items():
            if parameter.grad is not None:
                raise ConfigurationError(
                    f"parameter {name!r} has a gradient, but had requires_grad=False when the "
                    "Replica was created; create the Replica first and freeze it afterwards"
                )
        for step in self._steps:
            for name in sorted(step.sparse.names):
                step.sparse.check_gradient(name, self._optimized[name].grad)

    def _collect_auxiliary_state(self) -> dict[str, Any]:
        contribution: dict[str, Any] = self.auxiliary.collect_changes()
        contribution[REQUIRES_GRAD_KEY] = self._flags.pack_flags()
        contribution[FORMAT_KEY] = np.zeros(1, np.float32)
        return contribution

    def _collect_batch(self, batch_index: int) -> dict[str, Any]:
        contribution: dict[str, Any] = {}
        if self._local_training:  # Its loop unscales. Updates of 0.6.0 may have OVERFLOW_KEY.
            contribution |= self._local_training.differences.collect_differences()
        elif self.loss_scaling:
            contribution[OVERFLOW_KEY] = self.loss_scaling.discard_overflow(
                self._optimized.values()
            )
        contribution |= self.gradients.collect_gradients() | self.buffers.collect_changes(
            batch_index
        )
        self.clear_gradients()
        return contribution

    def compute_summand(self, update: Gradients) -> float:
        """Safe on any thread."""
        if update.get(OVERFLOW_KEY):
            return OVERFLOW_SUMMAND
        return self.gradients.compute_squared_norm(update) if self._max_grad_norm else 0.0

    def _find_gradient_scale(self, update: Gradients) -> float | None:
        """Return the factor that unscales and clips the mean, or None to skip the optimizers."""
        scale = 1.0
        if (scaling := self.loss_scaling) and OVERFLOW_KEY in update:
            has_overflow, scale = bool(update[GROUP_SUM_KEY] < 0), 1 / scaling.scaler.get_scale()
            self.auxiliary.store_object(
                scaling.name, scaling.compute_next_state(has_overflow=has_overflow)
            )
            if has_overflow:
                self.gradient_norm = self._max_grad_norm and math.inf
                return None
        if self._max_grad_norm is not None:
            self.gradient_norm = math.sqrt(update[GROUP_SUM_KEY]) * scale
            # A function reads the limit from an object of the state.
            limit = self._max_grad_norm() if callable(self._max_grad_norm) else self._max_grad_norm
            scale *= min(1.0, limit / (self.gradient_norm + CLIPPING_EPSILON))
        return scale

    def _step_optimizers(self, update: Gradients, scale: float, step_index: int) -> ChangedRows:
        is_read_only = all(map(keeps_gradients_unmodified, self.optimizers.outermost))
        inputs = {name for step in self._steps for name in step.sparse.list_sparse_inputs()}
        rows = self.gradients.assign_gradients(update, scale, inputs, is_read_only=is_read_only)
        if self._local_training:
            self._local_training.differences.apply_differences(update)
        if self._has_hooks_or_containers():  # A hook may write any optimizer's parameter.
            rows = {}
        changed = {k: v for step in self._steps for k, v in step.predict_changes(rows).items()}
        # Such code may write a tensor after its hash. Schedulers and `state_dict` methods also
        # run outside the update, where the verification refuses a write.
        has_user_code = self.runs_user_code()
        self.is_updating = True
        try:
            with offer_sums(None) if has_user_code else nullcontext(), ExitStack() as slots:
                for member in self._steps if self._is_on_device else ():
                    slots.enter_context(member.state.release_unused_slots())
                for step in self._outermost_steps:
                    step.run_step(update, step_index)
            self.on_optimizers_stepped(step_index)
        finally:
            self.is_updating = False
            self.clear_gradients()
        return ChangedRows(changed)

    def _store_tensors(self, update_format: UpdateFormat) -> None:
        """Move what the optimizers and hooks have allocated or rebound into `arrays`."""
        states = [step.state for step in self._steps]
        if update_format.restores_bindings:
            self.parameters.bindings.isolate_values()
            for state in states:
                state.isolate_values()
            for state in states:
                state.bindings.restore_memory()
        for state in states:
            state.store_state(is_sorted=update_format.is_sorted)
        if (
            update_format.restores_bindings
        ):  # Last, since an entry may hold a parameter's previous memory.
            self.parameters.bindings.restore_memory()

    def apply_update(
        self,
        _: object,
        update: Gradients,
        step_index: int,
        metrics: Mapping[str, float] | None = None,
    ) -> ChangedRows:
        auxiliary, batch_record = self.auxiliary, verify_batch_records(update)
        auxiliary.begin_update(update)
        self.on_objects_loaded()
        for step in self._steps:
            step.state.load_state()
        self.buffers.apply_changes(update)
        update_format = find_update_format(update)
        if update_format.has_flags:
            self.buffers.load_buffers()
            self._flags.apply_changes(
                update[REQUIRES_GRAD_KEY],
                auxiliary.requires_grad_mask,
                is_sorted=update_format.is_sorted,
            )
        scale = self._find_gradient_scale(update)
        changed_rows = ChangedRows({})
        # Flushing denormals is a flag of the calling thread, which torch's other threads may lack.
        is_single_threaded = update_format.limits_threads and (
            is_flushing_denormals() or any(step.runs_user_code() for step in self._steps)
        )
        if scale is not None:
            with limit_threads(is_single_threaded=is_single_threaded):
                changed_rows = self._step_optimizers(update, scale, step_index)
        auxiliary.finish_update(update)
        if update_format.has_flags:
            self._extra_state.check_unmodified()
            self.buffers.store_buffers()
            auxiliary.requires_grad_mask = self._flags.encode_mask(
                is_sorted=update_format.is_sorted
            )
        self._store_tensors(update_format)
        auxiliary.metrics = dict(metrics or {})
        auxiliary.program_values |= batch_record
        store_record(update, auxiliary.program_values)
        auxiliary.store_state()
        if CURSORS_KEY in update:
            apply_cursors(auxiliary.get_cursor_memory(), update[CURSORS_KEY])
        self.parameters.record_versions()
        return changed_rows
