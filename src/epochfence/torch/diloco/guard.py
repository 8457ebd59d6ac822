"""Applies the Replica's rules to the local model and the inner optimizers, which it never sees."""

from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager
from fnmatch import fnmatchcase
from weakref import WeakKeyDictionary

import xxhash
from torch import Tensor, nn

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.torch.auxiliary.state import AuxiliaryState
from epochfence.torch.checks.unsaved_schedulers import SchedulerGuard
from epochfence.torch.checks.unsaved_state import StepCallGuard
from epochfence.torch.diloco.models import ModelPair
from epochfence.torch.diloco.validation import INNER_SCHEDULER_MESSAGE, refuse_inner_schedulers
from epochfence.torch.model.extra_state import ExtraState, compute_value_digest
from epochfence.torch.optim.optimizers import Optimizers
from epochfence.torch.tensors import read_array

_initial_samples = WeakKeyDictionary[nn.Module, dict[str, Tensor]]()
"""By model, its non-persistent buffers before this process's steps have changed them."""


class _InnerSchedulerGuard(SchedulerGuard):
    def _is_saved(self, scheduler: object) -> bool:
        """Even in `state=`, its counters would be saved without the rates that it has assigned."""
        return False


class LocalGuard:
    def __init__(self, models: ModelPair, inner: Optimizers, auxiliary: AuxiliaryState) -> None:
        self._models, self._inner = models, inner
        self._optimized_ids = inner.list_parameter_ids()
        self._extra_state = ExtraState(models.parameters.model, [], {})
        self._schedulers = _InnerSchedulerGuard(inner, auxiliary, ())
        self._hooks: StepCallGuard | None = None
        self.record_values()

    def describe_inputs(self, rank: int, derived_patterns: Collection[str]) -> dict[str, str]:
        """Return digests of what is not saved, and so must be equal in every group and run."""
        samples = self._models.buffers.sample_non_persistent()
        samples = _initial_samples.setdefault(
            self._models.parameters.model, {name: each.clone() for name, each in samples.items()}
        )
        values = {
            "local_extra_state": self._extra_state.digests,
            "local_non_persistent_buffers": {
                name: sample
                for name, sample in samples.items()
                if not any(fnmatchcase(f"model.{name}", each) for each in derived_patterns)
            },
        }
        return {f"{k}_rank_{rank}": compute_value_digest(k, v) for k, v in values.items() if v}

    def observe_schedulers(self) -> AbstractContextManager[None]:
        return self._schedulers.observe_steps()

    def _describe_tensors(self) -> dict[str, int]:
        """A write through `data` leaves a version unchanged, so the contents are compared."""
        self._models.parameters.reshard_modules()
        return {
            f"parameter {name!r}": xxhash.xxh3_64_intdigest(read_array(p).tobytes())
            for name, p in self._models.local_parameters.items()
        } | self._models.buffers.compute_digests()

    def record_values(self) -> None:
        """Call this when a loop has ended, and the model has the global values."""
        self._values = self._describe_tensors()
        self._models.parameters.record_versions()

    def check_loop_start(self) -> None:
        self._check_structure()
        changes = [name for name, _ in self._describe_tensors().items() - self._values.items()]
        changes += [f"parameter {name!r}" for name in self._models.parameters.list_written_names()]
        if changes:
            raise ConfigurationError(
                f"{min(changes)} was written outside a loop, and the global "
                "value would replace it; load or initialize the model before creating DiLoCo, and "
                "evaluate it in eval mode or inside use_saved_state()"
            )
        if self._hooks is None:
            self._schedulers.find_custom_schedulers()
        # A restarted process repeats what the program does between its loops.
        self._hooks = StepCallGuard([*self._inner.members, *self._inner.containers], bool)
        self._hooks.check_hooks()

    def _check_structure(self) -> None:
        models = self._models
        models.parameters.reshard_modules()
        models.parameters._check_identities()
        models.buffers.check_names()
        self._extra_state.check_unmodified()
        if self._inner.list_parameter_ids() != self._optimized_ids:
            raise create_unsaved_change_error(
                "the parameters of inner_optimizer changed after DiLoCo was created; to train a "
                "parameter later, add it to both optimizers, create DiLoCo and then freeze it"
            )

    def check_local_steps(self) -> None:
        """Raise if the local steps have changed something that no outer step saves."""
        self._check_structure()
        assert self._hooks is not None
        self._hooks.check_hooks()
        refuse_inner_schedulers(self._inner.members)
        try:
            self._schedulers.check_schedulers()
        except ConfigurationError:
            raise create_unsaved_change_error(INNER_SCHEDULER_MESSAGE) from None
        optimized_ids = {each for ids in self._optimized_ids for each in ids}
        for name in self._models.untrained_names:
            parameter = self._models.local_parameters[name]
            if parameter.requires_grad and id(parameter) in optimized_ids:
                raise ConfigurationError(
                    f"inner_optimizer trains parameter {name!r}, which it did not when DiLoCo was "
                    "created, so outer_optimizer would not; create DiLoCo first and then freeze it"
                )

    @contextmanager
    def check_update(self, _: int) -> Iterator[None]:
        """Wraps an outer update, whose hooks can reach the local model but not the global one."""
        models = self._models
        models.parameters.reshard_modules()
        tensors = {**models.local_parameters, **dict(models.parameters.model.named_buffers())}
        tensors = {name: tensor for name, tensor in tensors.items() if not tensor.is_inference()}
        versions = {name: tensor._version for name, tensor in tensors.items()}
        yield
        for name, tensor in tensors.items():
            if tensor._version != versions[name]:
                raise ConfigurationError(
                    f"a step hook of outer_optimizer wrote {name!r} of the local model, and the "
                    "global value would replace it; write it in a hook of inner_optimizer, or "
                    "write the parameters in the param_groups of the hook's argument"
                )
