"""Lets a framework's loop, which expects consecutive steps, run on a Replica.

After an optimizer step, a framework runs an epilogue: it steps schedulers, logs, evaluates and
saves. The epilogue of step N runs inside step N + 1, whose update records its changes. So a saved
state precedes its epilogue, and after any discontinuity a group first repeats that epilogue.
"""

import copy
import math
import time
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any, SupportsFloat

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import DataLoader

from epochfence.errors import ConfigurationError
from epochfence.frameworks.output import OutputWriter
from epochfence.member.settings import SettingKeywords, load_settings
from epochfence.protocol.steps import SavedStep, Step
from epochfence.state.metrics import Metrics
from epochfence.torch import Replica
from epochfence.torch.determinism import derive_seed, seed_generators
from epochfence.transport.client import fetch_status

WORLD_SIZE_INPUT = "world_size"
EVALUATION_TIMEOUT_SECONDS = 3600.0
_RETRY_SECONDS = 0.2
_UNIT_COUNT_NAME = "unit"


class StepUndoneError(Exception):
    """The job is not at the step that the framework's loop has reached."""


class JobOptions:
    """An integration's keywords, and what it must know of the job before it creates a Replica."""

    def __init__(self, keywords: Mapping[str, Any]) -> None:
        self.replica_keywords = dict(keywords)
        timeout = self.replica_keywords.pop("evaluation_timeout", EVALUATION_TIMEOUT_SECONDS)
        if not (isinstance(timeout, int | float) and timeout > 0):
            raise ConfigurationError(f"evaluation_timeout={timeout!r} is not a positive number")
        self.evaluation_timeout = float(timeout)
        settings = SettingKeywords.__optional_keys__
        known = {"seed", "on_saved", "on_rollback", "environment", "override_hyperparameters"}
        if unknown := self.replica_keywords.keys() - known - settings:
            raise ConfigurationError(
                f"unknown option {min(unknown)!r}; expected a setting, evaluation_timeout, "
                + ", ".join(sorted(known))
            )
        self.settings = load_settings(**{k: v for k, v in keywords.items() if k in settings})
        if self.settings.group_size > 1:
            raise ConfigurationError(
                f"group_size={self.settings.group_size}, but the framework integrations need one "
                "process per group; use more groups, or epochfence.torch.Replica to shard a model"
            )
        self.world_size = self._fetch_world_size()
        """The contributors that the job began with. It fixes the steps of an epoch."""

    def _fetch_world_size(self) -> int:
        deadline = time.monotonic() + self.settings.connect_timeout
        while True:
            try:
                status = fetch_status(self.settings.quorum, self.settings.token)
                return int(status.inputs.get(WORLD_SIZE_INPUT, status.planned_contributor_count))
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(_RETRY_SECONDS)

    def count_epoch_steps(self, batch_count: int, micro_batch_count: int) -> int:
        return math.ceil(batch_count / (self.world_size * micro_batch_count))


class FrameworkLoop:
    """While it is open, a step is in progress. It closes itself after the job's last step."""

    def __init__(
        self,
        options: JobOptions,
        model: nn.Module,
        optimizers: Sequence[Optimizer],
        objects: Mapping[str, Any],
        **keywords: Any,
    ) -> None:
        if "override_hyperparameters" in options.replica_keywords and "scheduler" not in keywords:
            raise ConfigurationError(
                "override_hyperparameters cannot change schedulers that the framework steps; "
                "assign param_groups and the scheduler's attributes in a training step"
            )
        self.values: dict[str, Any] = {}
        """Saved with each step. Holds what the framework must restore after a discontinuity."""
        self._model = model
        self._clipping = {"max_norm": math.inf}
        self._options, self._optimizers, self._objects = options, optimizers, objects
        defaults: dict[str, Any] = {"max_grad_norm": lambda: self._clipping["max_norm"], "seed": 0}
        keywords = defaults | keywords | options.replica_keywords
        self._seed, self._on_saved = keywords["seed"], keywords.get("on_saved")
        keywords["on_saved"] = self._record_saved_step
        keywords["environment"] = {
            "max_grad_norm": "in the update",
            **keywords.get("environment", {}),
        }
        self._saved_step: SavedStep | None = None
        self.gradient_norm: float | None = None
        """Of step `completed_index`, if this process has contributed to it."""
        state = {**objects, "framework": self.values, "clipping": self._clipping}
        self.replica = Replica(model, list(optimizers), state=state, **keywords)
        self.step: Step | None = None
        self.completed_index = 0
        """The step that the model equals."""
        self.is_repeated = False
        """Whether this process has reported step `completed_index` before."""
        self._reported_keys = deque[object](maxlen=2)
        self._is_open = False

    def join_job(
        self, source: DataLoader[Any], micro_batch_count: int, final_step: int, **inputs: Any
    ) -> None:
        self.replica.declare_inputs(**{WORLD_SIZE_INPUT: self._options.world_size}, **inputs)
        self._loader = self.replica.create_loader(source, micro_batch_count=micro_batch_count)
        self.replica.__enter__()
        self._is_open = True
        try:
            self._steps = self.replica.iter_steps(final_step)
            self._begin_step()
        except BaseException as error:
            self.leave_job(error)
            raise

    def leave_job(self, error: BaseException | None = None) -> None:
        if self._is_open:
            self._is_open, self.step = False, None
            self.replica.__exit__(type(error) if error else None, error, None)

    def stop_job(self) -> None:
        """End on the completed step. Groups that have not decided so end on a later one."""
        if self._is_open:
            self.wait_until_saved()
            self.replica.request_stop()
            self.leave_job()

    def _record_saved_step(self, saved: SavedStep) -> None:
        self._saved_step = saved
        if self._on_saved:
            self._on_saved(saved)

    def list_contributors(self) -> list[int]:
        """Return the groups of step `completed_index`, if it was saved with this process."""
        saved = self._saved_step
        return sorted(saved.batch_indexes) if saved and saved.index == self.completed_index else []

    def count_contributors(self) -> int:
        """Return the number of batches in step `completed_index`."""
        if self.step is None:
            return len(self.list_contributors()) or round(self.replica.metrics["planned"])
        return self.step.consumed_batch_count - int(self.values["batch_count"])

    def compute_sum(self, name: str) -> float:
        """Return the sum of a count of `submit_step` over the completed step's contributors."""
        metrics = self.replica.metrics
        return self.count_contributors() * metrics[name] / metrics[_UNIT_COUNT_NAME]

    def _get_state_key(self) -> object:
        return self.replica.job_id, self.completed_index, repr(self.replica.metrics)

    def _begin_step(self) -> None:
        self.step, self.gradient_norm = next(self._steps, None), None
        if self.step is None:
            with self.replica.use_saved_state() as step_index:
                self.completed_index = step_index
            self.leave_job()
        else:
            self.completed_index = max(0, self.step.index - 1)
            self._clipping["max_norm"] = math.inf
        self.is_repeated = self._get_state_key() in self._reported_keys
        # All groups must reach the same decisions in the epilogue.
        seed_generators(derive_seed("epilogue", self._seed, self.completed_index))

    @property
    def is_warmup(self) -> bool:
        return self.step is not None and self.step.is_warmup

    @property
    def has_epilogue(self) -> bool:
        return self.completed_index > 0 and not self.is_warmup

    def check_resumption(self, argument: str) -> None:
        """Scripts pass their last checkpoint after a restart. Only a new job cannot honor that."""
        if self.completed_index == 0 and (self.step is None or self.step.consumed_batch_count == 0):
            raise ConfigurationError(
                f"{argument} cannot continue in a new job; rerun with the job's data directory, "
                "which resumes by itself, or load the checkpoint's weights into the model"
            )

    def load_batches(self) -> list[Any]:
        """Return the micro-batches of the step in progress, or after the job's end, of batch 0."""
        step, loader = self.step, self._loader
        forecast = []
        if step is not None:
            forecast = self.replica.predict_batch_indexes(step.index + 1, loader.prefetch_count)
        batch_index = step.batch_index if step else 0
        batches: list[Any] = loader.load_batch(batch_index, forecast)
        if step is None:
            loader.close()
        seed_generators(derive_seed("step", self._seed, batch_index, 0))
        return batches

    def run_backward(self, loss: Tensor, *, is_last: bool, weight: Any = None) -> None:
        if is_last:
            self.replica.backward(loss, weight=weight)
        else:
            torch.autograd.backward(loss)

    def clip_mean_gradient(self, max_norm: float) -> None:
        if not max_norm > 0:
            raise ConfigurationError(f"max_norm={max_norm} is not a positive number")
        self._clipping["max_norm"] = min(self._clipping["max_norm"], float(max_norm))

    def submit_step(
        self, metrics: Metrics, weight: SupportsFloat | None = None, **counts: float
    ) -> None:
        """Raises StepUndoneError unless the model then equals the submitted step."""
        step, job_id = self.step, self.replica.job_id
        assert step is not None
        if not step.is_warmup and not self.is_repeated:
            self._reported_keys.append(self._get_state_key())
        self.values["batch_count"] = step.consumed_batch_count
        metrics = {**metrics, "planned": step.contributor_count}
        if counts:  # Only means are saved, and they are weighted.
            counts[_UNIT_COUNT_NAME] = 1
            metrics = {**metrics, **{n: count / float(weight or 1) for n, count in counts.items()}}
        self.replica.submit_gradients(metrics=metrics, weight=weight)
        self._begin_step()
        is_next = (self.completed_index, self.replica.job_id) == (step.index, job_id)
        if step.is_warmup or self.is_warmup or not is_next:
            raise StepUndoneError
        self.gradient_norm = self.replica.gradient_norm

    def wait_until_saved(self) -> None:
        """Call before any effect that an abort cannot undo. Raises StepUndoneError."""
        if self.step is None or self.is_warmup:
            return
        with self.replica.use_saved_state() as step_index:
            is_saved = step_index == self.completed_index
        if not is_saved:
            self.replica.submit_gradients(weight=0)  # The step in progress is discarded too.
            self._begin_step()
            raise StepUndoneError

    def extend_deadline(self) -> AbstractContextManager[object]:
        timeout = self._options.evaluation_timeout
        return self.replica.extend_deadline(timeout) if self._is_open else nullcontext()

    def _list_param_groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]

    def record_state(self) -> None:
        """Copy the small state, for `revert_changes`."""
        groups = self._list_param_groups()
        options = [{k: v for k, v in group.items() if k != "params"} for group in groups]
        states = [value.state_dict() for value in self._objects.values()]
        self._recorded_state = copy.deepcopy((options, states, self.values))

    def revert_changes(self) -> None:
        options, states, values = self._recorded_state
        for value, state in zip(self._objects.values(), states, strict=True):
            value.load_state_dict(state)
        for group, group_options in zip(self._list_param_groups(), options, strict=True):
            group.update(group_options)
        for optimizer in self._optimizers:
            optimizer.zero_grad()
        self.values.clear()
        self.values.update(values)
        self._clipping["max_norm"] = math.inf
        seed_generators(derive_seed("epilogue", self._seed, self.completed_index))

    @contextmanager
    def undo_changes(self) -> Iterator[None]:
        """Wraps a dry run: the part of a framework's step that leads to the repeated epilogue."""
        self.record_state()
        buffers = {name: buffer.clone() for name, buffer in self._model.named_buffers()}
        with self.extend_deadline():
            yield
        saved_names = self._model.state_dict().keys() & buffers.keys()
        for name, buffer in self._model.named_buffers():
            if name in saved_names and not buffer.equal(buffers[name]):
                buffer.detach().copy_(buffers[name])
        self.revert_changes()

    def create_writer(self) -> OutputWriter:
        """Raises StepUndoneError."""
        self.wait_until_saved()
        job_id, group = str(self.replica.job_id), self._options.settings.group
        return OutputWriter(job_id, self.completed_index, group, self._is_open)


@contextmanager
def open_writer(options: JobOptions, loop: FrameworkLoop | None) -> Iterator[OutputWriter]:
    """Raises StepUndoneError."""
    if loop is None:
        yield OutputWriter("none", 0, options.settings.group, is_training=False)
    else:
        writer = loop.create_writer()
        with loop.extend_deadline():
            yield writer
