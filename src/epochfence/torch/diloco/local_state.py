"""Undoes the local steps of an outer step that the job has not saved with them."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves, tree_map_only

from epochfence.protocol.records import NO_STEP
from epochfence.torch.diloco.models import ModelPair
from epochfence.torch.diloco.snapshots import LocalSnapshot
from epochfence.torch.diloco.weight_copies import list_optimizer_tree
from epochfence.torch.model.parameters import strip_wrappers
from epochfence.torch.optim.optimizers import Optimizers

_Options = dict[tuple[int, str], Any]
"""The entries of `param_groups`, by group index and key."""


def _load_state_dict(optimizer: Optimizer, state_dict: dict[str, Any]) -> None:
    """torch casts the state to each parameter's dtype, which would round a master copy."""
    optimizer.load_state_dict(state_dict)
    parameters = [p for group in optimizer.param_groups for p in group["params"]]
    for index, parameter in enumerate(parameters):
        state = optimizer.state.get(parameter, {})
        for key, value in state_dict.get("state", {}).get(index, {}).items():
            live = state.get(key)
            if isinstance(live, Tensor) and isinstance(value, Tensor) and live.dtype != value.dtype:
                state[key] = value.to(live.device)


def _get_version(value: object) -> int:
    return value._version if isinstance(value, Tensor) and not value.is_inference() else 0


def _is_hyperparameter(value: object) -> bool:
    """An integer or a flag in `param_groups` may be a wrapper's counter or the weights' mode."""
    return any(isinstance(leaf, float | Tensor) for leaf in tree_leaves(value))


class LocalState:
    """The local weights and the inner optimizers' state, as of this group's last saved step."""

    def __init__(self, models: ModelPair, inner: Optimizers) -> None:
        self._models, self._inner = models, inner
        self._has_weights = len(models.fragments) > 1 or bool(models.copies.entries)
        """Otherwise each step starts from the global weights, and no state is relative to them."""
        self._optimizers = [o for each in inner.outermost for o in list_optimizer_tree(each)]
        self._saved = self._create_snapshot(self._list_weights)
        self._initial = self._create_snapshot(self._list_weights if models.copies.entries else list)
        self.saved_step = NO_STEP
        self._is_current = True
        """Whether the live tensors equal the copies."""
        self._program_options: _Options = {}
        """What the program has assigned outside its loops."""
        self._program_texts: dict[tuple[int, str], str] = {}
        self._final_texts: dict[tuple[int, str], str] = {}
        """The options at the end of the last loop."""
        self._stepped_options: dict[tuple[int, str], tuple[object, int]] = {}
        """Each option and its version after the last inner step, or at the outer step's start."""

    def _list_weights(self) -> list[Tensor]:
        return self._models.list_local_shards() if self._has_weights else []

    def _create_snapshot(self, list_weights: Callable[[], list[Tensor]]) -> LocalSnapshot:
        parameters = list(self._models.local_parameters.values())
        return LocalSnapshot(self._inner.outermost, parameters, list_weights)

    def _list_groups(self) -> list[dict[str, Any]]:
        """A wrapper's groups may be those of the optimizers that it wraps, and then repeat."""
        owners = (o for o in self._optimizers if o not in self._inner.containers)
        return [group for optimizer in owners for group in optimizer.param_groups]

    def _read_options(self) -> _Options:
        groups = enumerate(self._list_groups())
        return {(i, k): v for i, group in groups for k, v in group.items() if k != "params"}

    def _write_options(self, options: _Options) -> None:
        groups = self._list_groups()
        for (index, key), value in options.items():
            groups[index][key] = value

    def _record_stepped_options(self, *_: object) -> None:
        self._stepped_options = {k: (v, _get_version(v)) for k, v in self._read_options().items()}

    @contextmanager
    def observe_steps(self) -> Iterator[None]:
        """An optimizer's own changes of `param_groups` are state, which a `break` must undo."""
        hook = torch.compiler.disable(self._record_stepped_options)  # type: ignore[no-untyped-call]
        with ExitStack() as handles:
            for optimizer in self._optimizers:
                if hasattr(optimizer, "_optimizer_step_post_hooks"):
                    handles.enter_context(optimizer.register_step_post_hook(hook))
            yield

    def read_late_options(self) -> _Options:
        """Return the hyperparameters that the program has assigned since the last inner step."""
        options = {}
        for key, value in self._read_options().items():
            earlier, version = self._stepped_options.get(key, (None, 0))
            is_assigned = value is not earlier or _get_version(value) != version
            if is_assigned and _is_hyperparameter([value, earlier]):
                options[key] = value.detach().clone() if isinstance(value, Tensor) else value
        return options

    @torch.no_grad()
    def assign_options(self, options: _Options) -> None:
        """A tensor keeps its identity, since the program may refer to it."""
        groups = self._list_groups()
        for (index, key), value in options.items():
            live = groups[index].get(key)
            if isinstance(live, Tensor) and getattr(value, "shape", None) == live.shape:
                live.copy_(value)
            else:
                groups[index][key] = value

    def begin_loop(self) -> None:
        """Adopt what the program has changed in the inner optimizers since the last loop."""
        if not self._program_options:
            self._initial.capture_state()
        options = self._read_options().items()
        changes = {
            key: value for key, value in options if repr(value) != self._final_texts.get(key)
        }
        self._program_options |= changes
        self._program_texts |= {key: repr(value) for key, value in changes.items()}
        if not self._is_current:
            self._models.load_local_values(self._saved.get_weights())
        self._saved.capture_state()
        self._is_current = True

    def end_loop(self) -> None:
        """Undo the unsaved local steps, and give the model the global weights."""
        self._restore_saved_state()
        self._models.load_global_values()
        self._models.clear_local_gradients()
        self._final_texts = {key: repr(value) for key, value in self._read_options().items()}
        self._is_current = False

    def _restore_saved_state(self) -> None:
        if not self._is_current:
            self._saved.restore_state()
        self._is_current = True

    def commit_step(self, step_index: int, names: list[str]) -> None:
        """The job has saved the local steps that ran last, and has synchronized `names`."""
        self._models.load_global_values(names if self._has_weights else ())
        self._saved.capture_state()
        self.saved_step, self._is_current = step_index, True

    def discard_progress(self) -> None:
        """Return to the state of a new process."""
        self._initial.restore_state()
        self._write_options(self._program_options)
        self._saved.capture_state()
        self.saved_step, self._is_current = NO_STEP, True

    def begin_step(self, step_index: int) -> None:
        """A group that has missed a step starts from the global weights."""
        self._restore_saved_state()
        is_continued = self.saved_step == step_index - 1 and self._has_weights
        self._models.load_global_values(() if is_continued else None)
        self._models.clear_local_gradients()
        self._record_stepped_options()
        self._is_current = False

    def describe_layout(self) -> str:
        """Describe what decides the keys of the state: types, parameters and enabled options."""
        names = {id(p): strip_wrappers(n) for n, p in self._models.local_parameters.items()}
        groups = [[names.get(id(p)) for p in group["params"]] for group in self._list_groups()]
        flags = {
            key: tree_map_only(float, bool, value)
            for key, value in self._program_options.items()
            if isinstance(value, bool | float | tuple) and key[1] not in ("lr", "weight_decay")
        }
        types = [type(each).__name__ for each in self._inner.members]
        return repr((types, [*names.values()], groups, flags, self._has_weights))

    def write_content(self, write: Callable[[dict[str, Any]], object]) -> None:
        """Pass the saved state to `write`, and keep what the program has changed since its loop."""
        live = self._create_snapshot(self._list_weights)
        live.capture_state()
        try:
            self._saved.restore_state()
            write(
                {
                    "step": self.saved_step,
                    "optimizers": [optimizer.state_dict() for optimizer in self._inner.members],
                    "program_texts": self._program_texts,
                    "weights": self._saved.get_weights(),
                }
            )
        finally:
            live.restore_state()

    def _load_optimizers(self, state_dicts: list[dict[str, Any]]) -> _Options:
        """Return the stored options. `param_groups` stays, since the program may refer to it."""
        options = self._read_options()
        owners = [(o, o.param_groups) for o in self._optimizers if "param_groups" in vars(o)]
        for optimizer, state_dict in zip(self._inner.members, state_dicts, strict=True):
            _load_state_dict(optimizer, state_dict)
        stored_options = self._read_options()
        for optimizer, groups in owners:
            optimizer.param_groups = groups
        self._write_options(options)
        return stored_options

    def load_weights(self, content: dict[str, Any]) -> None:
        """Load `content` without its optimizer state."""
        self._restore_saved_state()
        self._models.load_local_values(content["weights"])
        self._saved.capture_state()
        self.saved_step = content["step"]

    @torch.no_grad()
    def load_content(self, content: dict[str, Any]) -> None:
        """An option keeps this program's value if the earlier program had another one."""
        self._restore_saved_state()
        options, texts = self._load_optimizers(content["optimizers"]), content["program_texts"]
        self.assign_options(
            {k: v for k, v in options.items() if self._program_texts.get(k) == texts.get(k)}
        )
        for shard, weights in zip(self._list_weights(), content["weights"], strict=True):
            shard.copy_(weights)
        self._saved.capture_state()
        self.saved_step = content["step"]
