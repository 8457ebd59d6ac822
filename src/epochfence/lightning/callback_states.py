"""Saves each callback's `state_dict()` with a step, and returns the callbacks to a saved step."""

import copy
from collections.abc import Callable, Iterator, Mapping, Set
from contextlib import AbstractContextManager, contextmanager, suppress
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint, Timer
from lightning.pytorch.utilities.model_helpers import is_overridden

from epochfence.errors import EpochfenceError, create_unsaved_change_error
from epochfence.frameworks.epoch_start_states import (
    copy_epoch_start_states,
    revert_repeated_changes,
    store_epoch_start_states,
)
from epochfence.frameworks.loop import FrameworkLoop
from epochfence.frameworks.start_hooks import is_framework_object
from epochfence.lightning import checkpoints
from epochfence.lightning.skipped_callbacks import SkippedCallbacks
from epochfence.torch.checks.variables import SavedAttributes

_STATES_KEY = "callbacks"
_INITIAL_STATES_KEY = "initial_callbacks"
"""Step 0 has no callback states, so later steps carry them. A job begun before 0.6.0 lacks them."""


class StaleCallbackError(EpochfenceError):
    """A callback keeps entries of undone steps. A restarted process has a new callback."""

    def __init__(self, description: str) -> None:
        super().__init__(f"{description}, or restart this process for a new callback")
        self.description = description


def _get_state(callback: Any) -> dict[str, Any]:
    is_checkpoint = isinstance(callback, ModelCheckpoint)
    return (checkpoints.get_state(callback) if is_checkpoint else callback.state_dict()) or {}


def _list_entries(value: object, prefix: str = "") -> set[str]:
    """Return the subscripts of the entries of nested containers, such as `['losses'][3]`."""
    if isinstance(value, Mapping):
        children = list(value.items())
    elif isinstance(value, list | tuple | Set):
        children = list(enumerate(value))
    else:
        return set()
    subscripts = {f"{prefix}[{key!r}]": child for key, child in children}
    return set(subscripts).union(*(_list_entries(c, name) for name, c in subscripts.items()))


class CallbackStates:
    def __init__(self, trainer: Any, loop: FrameworkLoop) -> None:
        self._trainer, self._loop = trainer, loop
        self._startup_states = self._copy_states()
        """The states after `on_train_start`, which a restart of this process would have again."""
        self._initial_states = None if trainer.ckpt_path else self._startup_states
        """The states of step 0, or None while `ckpt_path` has replaced the only known ones."""
        self._has_run_hooks = False
        """Whether a batch has followed `on_train_start`. Until then, a restart changes nothing."""
        self._step_start_states = self._startup_states
        self._submitted_states = self._startup_states
        """They differ from `_step_start_states` by the hooks that a warm-up runs too."""
        self._skipped = SkippedCallbacks(loop.replica.settings.data_directory)
        loop.restarts_initial_check &= self._skipped.is_empty
        loop.replica._state_objects += [
            SavedAttributes(callback, _get_state(callback))
            for callback in self._list_callbacks()
            if is_overridden("load_state_dict", callback)
        ]

    def _list_callbacks(self) -> list[Any]:
        return [each for each in self._trainer.callbacks if not isinstance(each, Timer)]

    def _copy_states(self) -> dict[str, Any]:
        """An empty state is included, so that it differs from that of a newly added callback."""
        return {
            callback.state_key: copy.deepcopy(state)
            for callback in self._list_callbacks()
            if (state := _get_state(callback)) or is_overridden("state_dict", callback)
        }

    def _get_saved_states(self) -> dict[str, Any]:
        initial = self._startup_states | (self._initial_states or {})
        states: dict[str, Any] = self._loop.values.get(_STATES_KEY, initial)
        return states

    def store_states(self, *, is_step_start: bool = False) -> None:
        values = self._loop.values
        if self._loop.completed_index == 0 and self._initial_states is not None:
            values[_INITIAL_STATES_KEY] = copy.deepcopy(self._initial_states)
        values[_STATES_KEY] = self._submitted_states = self._copy_states()
        if is_step_start:
            self._step_start_states = self._submitted_states

    def suspend_skipped_hooks(self) -> AbstractContextManager[None]:
        """Wraps a warm-up."""
        return self._skipped.suspend_hooks(self._list_callbacks())

    def _copy_program_states(self) -> dict[str, Any]:
        """Omit the states of Lightning's own callbacks, which have no hook at an epoch's start."""
        keys = {each.state_key for each in self._list_callbacks() if not is_framework_object(each)}
        return {key: state for key, state in self._copy_states().items() if key in keys}

    @contextmanager
    def record_epoch_start(self, epoch: int) -> Iterator[None]:
        """Wraps `on_train_epoch_start`."""
        earlier_states, loop = self._copy_program_states(), self._loop
        yield
        store_epoch_start_states(loop.values, epoch, earlier_states, self._copy_program_states())

    @contextmanager
    def repeat_epoch_start(self, epoch: int, repeat_hook: Callable[[], None]) -> Iterator[None]:
        """Replaces `record_epoch_start` if a step of `epoch` is saved."""
        saved_states, loop = self._get_saved_states(), self._loop
        earlier_states = copy_epoch_start_states(loop.values, epoch, saved_states)
        self._load_states(earlier_states)
        yield
        results = self._copy_program_states()
        if reverted := revert_repeated_changes(loop.values, epoch, saved_states, results):
            earlier_states = {k: s for k, s in saved_states.items() if k in results} | reverted
            self._load_states(earlier_states)
            repeat_hook()
        self._load_states({key: saved_states[key] for key in earlier_states})

    def load_states(self) -> None:
        self._load_states(self._get_saved_states())

    def _load_states(self, states: Mapping[str, Any]) -> None:
        states = copy.deepcopy(states)
        for callback in self._list_callbacks():
            if not states.get(callback.state_key):
                continue
            if isinstance(callback, ModelCheckpoint):
                checkpoints.load_state(callback, states[callback.state_key])
            else:
                callback.load_state_dict(states[callback.state_key])

    def restore_states(self) -> None:
        """Load the saved states after a discontinuity, and verify that no later entry remains."""
        loop = self._loop
        if self._initial_states is None:
            self._initial_states = copy.deepcopy(loop.values.get(_INITIAL_STATES_KEY))
        self.load_states()
        if not loop.is_warmup:
            self._verify_states()
        self._has_run_hooks = True

    def _verify_states(self) -> None:
        loop = self._loop
        if loop.completed_index == 0 and self._initial_states is None and self._startup_states:
            raise create_unsaved_change_error(
                f"the job is at step 0, but ckpt_path={self._trainer.ckpt_path!r} has replaced the "
                "initial states of the callbacks; omit ckpt_path, since the job resumes by itself"
            )
        states = self._get_saved_states()
        for callback in self._list_callbacks():
            if is_overridden("load_state_dict", callback):
                self._verify_state(callback, states.get(callback.state_key))

    def _verify_state(self, callback: Any, saved_state: dict[str, Any] | None) -> None:
        """`saved_state` is None for a new callback, and for an empty state before 0.6.0."""
        key, ckpt_path = callback.state_key, self._trainer.ckpt_path
        startup_entries = _list_entries(self._startup_states.get(key))
        is_empty = saved_state == {} or (saved_state is None and not startup_entries)
        if is_empty and _get_state(callback):
            with suppress(Exception):  # Lightning passes no empty state, so it may be refused.
                callback.load_state_dict({})
        state = _get_state(callback)
        if isinstance(callback, ModelCheckpoint):
            state.pop("best_k_models", None)  # The records of its files complete this entry.
        if not (surplus := _list_entries(state) - _list_entries(saved_state)):
            return
        later_entries = surplus - startup_entries
        message = (
            f"load_state_dict of the callback {key} keeps state_dict()"
            f"{min(later_entries or surplus)}, which step {self._loop.completed_index} does not "
            "have; make it replace the whole state, also with an empty one"
        )
        if later_entries and self._has_run_hooks:
            step_entries = _list_entries(self._submitted_states.get(key))
            if later_entries & step_entries - _list_entries(self._step_start_states.get(key)):
                self._skipped.add_callback(key)
            raise StaleCallbackError(message)
        # A changed program may begin with entries that the job's state lacks.
        initial_state = (self._initial_states or {}).get(key, self._startup_states.get(key))
        if is_empty or (surplus & startup_entries) - _list_entries(initial_state):
            alternative = f", or omit ckpt_path={ckpt_path!r}" if ckpt_path else ""
            raise create_unsaved_change_error(message + alternative)
