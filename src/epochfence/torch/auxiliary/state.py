"""`param_groups`, schedulers and other small objects, as JSON in a byte array of fixed capacity.

A contributor steps the schedulers, proposes what they and its loop have changed, and undoes it.
The update has one contributor's changes, so a replay calls neither the loop nor a schedule.
"""

import copy
import json
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from itertools import starmap
from typing import Any

import numpy as np

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.state.memory import Array
from epochfence.streams.table import get_table_bytes
from epochfence.torch.auxiliary.assignments import (
    read_scalars,
    write_scalars,
)
from epochfence.torch.auxiliary.json_values import (
    OptionCodec,
    decode_value,
    encode_value,
    format_json,
    format_value,
    parse_value,
)
from epochfence.torch.auxiliary.logged_assignments import apply_assignments
from epochfence.torch.auxiliary.repeated_assignments import AssignmentObserver, copy_integers
from epochfence.torch.auxiliary.schedulers import Schedulers
from epochfence.torch.auxiliary.state_changes import StateChanges
from epochfence.torch.optim.optimizers import Optimizers
from epochfence.torch.update_format import STATE_CHANGE_KEY, find_update_format

BASE_CAPACITY_BYTES = 64 << 10
GROUP_CAPACITY_BYTES = 2 << 10
BASE_CHANGE_BYTES = 1 << 10
OBJECT_CHANGE_BYTES = 4 << 10
GROUP_CHANGE_BYTES = 96
OVERRIDE_PRIORITY = 1 << 24
"""Exceeds the change count of any contributor."""
_SUBJECT = "param_groups or the schedule"
_LENGTH_BYTES = 4
_PARAMETER_KEYS = ("params", "param_names")
_IMMUTABLE_TYPES = (type(None), bool, int, float, str)
_ABSENT = object()
_Changes = list[tuple[int, str, Any]]
"""Group index, key and encoded value."""


def _get_options(group: dict[str, Any]) -> dict[str, Any]:
    return {k: v for k, v in group.items() if k not in _PARAMETER_KEYS and not callable(v)}


def _check_type(name: str, previous: object, value: object) -> None:
    """Raise on one member what would otherwise end the update on all of them."""
    if type(previous) is float and not hasattr(value, "__float__"):
        raise ConfigurationError(f"{name}={value!r} replaces a float; assign only numbers to it")


def _format_state(state: object) -> str:
    return format_json(encode_value(state, keeps_structure=True))


def _read_object(value: Any) -> Any:
    return value if isinstance(value, dict) else value.state_dict()


def _format_object(value: Any) -> str:
    return _format_state(_read_object(value))


def _copy_object(value: Any) -> Any:
    """A dict's copy has the same nested objects. A `state_dict` may alias what loading writes."""
    return copy.copy(value) if isinstance(value, dict) else parse_value(_format_object(value))


def _load_object(value: Any, state: Any) -> None:
    if isinstance(value, dict):
        value.clear()
        value.update(state)
    else:
        value.load_state_dict(state)


def _copy_flags(saved: Any, step: Any) -> Any:
    """Return `saved` with the step's flags, since a reset of a hidden flag would have no effect."""
    if not (isinstance(saved, dict) and isinstance(step, dict)):
        return copy.deepcopy(step) if isinstance(saved, bool | str | None) else saved
    result = copy.copy(saved)
    for key in saved.keys() & step.keys():
        result[key] = _copy_flags(saved[key], step[key])
    return result


def _merge_changes(
    name: str, saved: Any, step: Any, block: Any, assigned: list[str], reset: list[str]
) -> Any:
    """Combine the changes of `saved` by a step and by a later block that read `saved`.

    `assigned` names entries that the block has assigned, perhaps with their saved values.
    `reset` names dicts that it has cleared or replaced, which cannot remove the step's new keys.
    """
    saved_text, step_text, block_text = (
        None if value is _ABSENT else _format_state(value) for value in (saved, step, block)
    )
    is_assigned = any(each.startswith(name) for each in (*assigned, *reset))
    if saved_text == step_text or (saved_text == block_text and not is_assigned):
        return step if block_text == saved_text else block
    are_dicts = all(isinstance(value, dict) for value in (saved, step, block))
    if not are_dicts or (name in reset and step.keys() - saved.keys()):
        raise ConfigurationError(
            f"{name} changed in the step and then inside use_saved_state(), which shows its saved "
            "value; move one of the two changes after the block"
        )
    merged = copy.copy(step)
    for key in [*step, *block]:
        values = saved.get(key, _ABSENT), step.get(key, _ABSENT), block.get(key, _ABSENT)
        merged[key] = _merge_changes(f"{name}[{key!r}]", *values, assigned, reset)
        if merged[key] is _ABSENT:
            del merged[key]
    return merged


def _refuse_additions(name: str, saved: Any, step: Any, unobserved: list[str]) -> None:
    """Raise if a block, which sees `saved`, could remove an addition of `step` without a trace."""
    are_dicts = isinstance(saved, dict) and isinstance(step, dict)
    if are_dicts:
        has_additions = bool(step.keys() - saved.keys())
    else:
        has_additions = name in unobserved and _format_state(saved) != _format_state(step)
    if has_additions:
        raise ConfigurationError(
            f"the step added items to {name}, which use_saved_state() hides, so its block could "
            "not remove them; add them after the block, or pass keep_additions=True if the block "
            "removes none"
        )
    for key in step if are_dicts else ():
        _refuse_additions(f"{name}[{key!r}]", saved[key], step[key], unobserved)


class _GroupOptions:
    """A parameter group's options as an object with a `state_dict`."""

    def __init__(self, codec: OptionCodec, optimizers: Optimizers, index: int) -> None:
        self._codec, self._group, self._index = codec, optimizers.param_groups[index], index

    def state_dict(self) -> dict[str, Any]:
        encode = self._codec.encode_option
        return {k: encode((self._index, k), v) for k, v in _get_options(self._group).items()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Keep the objects of equal options, since a new object counts as an assignment."""
        current = self.state_dict()
        for key in current.keys() - state.keys():
            del self._group[key]
        for key, value in state.items():
            if current.get(key, _ABSENT) != value:
                self._group[key] = self._codec.decode_option((self._index, key), value)


def _refuse_callables(path: str, value: object) -> None:
    """The encoding omits them, so loading would delete them from a dict."""
    if callable(value):
        raise ConfigurationError(
            f"{path} is a {type(value).__name__}, which a dict cannot save; keep functions outside "
            "state=, and give an object with a state_dict its own entry"
        )
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            _refuse_callables(f"{path}[{key!r}]", item)


def _validate_objects(objects: Mapping[str, Any]) -> None:
    if not isinstance(objects, Mapping) or not all(isinstance(name, str) for name in objects):
        raise ConfigurationError(f"state={objects!r} is not a mapping from names to objects")
    for name, value in objects.items():
        if isinstance(value, dict):
            _refuse_callables(f"state[{name!r}]", value)
        elif not (hasattr(value, "state_dict") and hasattr(value, "load_state_dict")):
            raise ConfigurationError(
                f"state[{name!r}] is a {type(value).__name__}, expected a dict or an object with "
                "state_dict and load_state_dict"
            )


def _split_encoding(encoding: bytes) -> tuple[Any, Any, list[Any]]:
    """Return the encoded groups and schedule, and the mask, objects, metrics and program values."""
    _, groups, schedule, *optional = json.loads(encoding)
    return groups, schedule, [*map(decode_value, optional), *(None, {}, {}, {})[len(optional) :]]


class AuxiliaryState:
    def __init__(
        self, optimizers: Optimizers, scheduler: object, objects: Mapping[str, Any], group: int
    ) -> None:
        _validate_objects(objects)
        self._optimizers, self._objects = optimizers, dict(objects)
        self.schedulers = Schedulers(scheduler, optimizers, self._objects.values())
        group_count = len(optimizers.param_groups)
        self._constructed_paths = list(read_scalars(optimizers, self.schedulers.members))
        self.changes = StateChanges(group)
        self._change_bytes = BASE_CHANGE_BYTES + GROUP_CHANGE_BYTES * group_count
        self._array = np.zeros(BASE_CAPACITY_BYTES + GROUP_CAPACITY_BYTES * group_count, np.uint8)
        self.arrays = {"hyperparameters": self._array}
        self.job_specific_names: set[str] = set()
        """`epochfence verify` ignores these objects, which hold values such as the job id."""
        self.requires_grad_mask: str | None = None
        self.metrics: dict[str, float] = {}
        self.program_values: dict[str, Any] = {}
        """The program's constructor values and initial flags, as last applied to the job."""
        self._proposed_values: dict[str, Any] = {}
        self._overridden_texts: list[str] = []
        self._block_texts: list[str] = []
        """The objects as this step's last `use_saved_state()` left them."""
        self._are_changes_hidden = False
        self._codec = OptionCodec(list(map(_get_options, optimizers.param_groups)))
        self._groups = [_GroupOptions(self._codec, optimizers, i) for i in range(group_count)]
        self._initial_objects = self.format_objects()
        # These are stored as the update had them, since programs may differ in a rolling restart.
        self._saved_objects = dict(self._initial_objects)
        self._saved_schedule = encode_value(self.schedulers.get_state())
        self._final_changes: _Changes = []
        self._unstepped_schedule: Any = None
        """In an update, the schedulers' state with the loop's changes. None before 0.5.0."""
        self.store_state()

    @property
    def is_initial(self) -> bool:
        """True in step 0, and in a state of 0.2.0."""
        return self.requires_grad_mask is None

    def propose_program_values(self, values: Mapping[str, Any]) -> bool:
        """Call at a step's start, after assigning `values`. Returns whether the state lacks one."""
        changes = {k: v for k, v in sorted(values.items()) if self.program_values.get(k) != v}
        self._proposed_values |= changes
        if self._proposed_values:
            self._overridden_texts = list(map(_format_object, self._list_live_objects().values()))
        return bool(changes)

    def format_objects(self) -> dict[str, str]:
        return {name: _format_object(value) for name, value in self._objects.items()}

    def list_saved_names(self) -> list[str]:
        """Return the keys of `state=` in the loaded state, which another program may have saved."""
        return sorted(self._saved_objects)

    def format_schedule(self) -> str:
        return format_value(self.schedulers.get_state())

    def format_options(self) -> str:
        return format_value(list(map(_get_options, self._optimizers.param_groups)))

    def _list_live_objects(self) -> dict[str, Any]:
        return {
            **{f"param_groups[{index}]": group for index, group in enumerate(self._groups)},
            **{f"scheduler {index}": each for index, each in enumerate(self.schedulers.members)},
            **{f"state[{name!r}]": value for name, value in self._objects.items()},
        }

    def _list_states_before_step(self) -> list[Any]:
        """Return the state that each live object had when the loop's body began."""
        if self._proposed_values:
            return list(map(parse_value, self._overridden_texts))
        _, (_, *groups), *_ = json.loads(self._loaded_encoding)
        return [
            *({decode_value(key): value for key, value in group[1:]} for group in groups),
            *(state for _, state in self.schedulers.split_state(parse_value(self._live_schedule))),
            *map(parse_value, self._live_objects.values()),
        ]

    def _list_states_for_block(self, live_states: list[Any]) -> list[Any]:
        """A block continues from the earlier blocks of its step."""
        states = list(map(parse_value, self._block_texts)) or self._list_states_before_step()
        return list(map(_copy_flags, states, live_states))

    @contextmanager
    def hide_changes(self, *, is_callback: bool, keep_additions: bool = False) -> Iterator[None]:
        """Undo the changes of the step in progress, and then merge them with the block's."""
        if self._are_changes_hidden:
            yield
            return
        objects = self._list_live_objects()
        live = list(map(_copy_object, objects.values()))
        shown = (
            self._list_states_before_step() if is_callback else self._list_states_for_block(live)
        )
        hidden = [
            (name, value, saved, changed)
            for (name, value), saved, changed in zip(objects.items(), shown, live, strict=True)
            if format_value(saved) != format_value(changed)
        ]
        for _, value, saved, _ in hidden:
            _load_object(value, copy_integers(saved))
        observers = [
            AssignmentObserver(name, partial(_read_object, value))
            for name, value, _, _ in hidden
            if not is_callback
        ]
        saved_texts = [_format_object(value) for _, value, _, _ in hidden]
        self._are_changes_hidden = True
        try:
            if not (is_callback or keep_additions):
                for (name, _, saved, changed), observer in zip(hidden, observers, strict=True):
                    _refuse_additions(name, saved, changed, observer.list_unobserved_names())
            yield
        finally:
            self._are_changes_hidden = False
            if not is_callback:
                self._block_texts = list(map(_format_object, objects.values()))
            # Groups may share a tensor, so all objects are read before one is loaded.
            names = [name for observer in observers for name in observer.list_assigned_names()]
            reset = [name for observer in observers for name in observer.list_reset_names()]
            merge = partial(_merge_changes, assigned=names, reset=reset)
            merged = [
                (value, merge(name, parse_value(text), changed, _copy_object(value)))
                for (name, value, _, changed), text in zip(hidden, saved_texts, strict=True)
            ]
            for value, state in merged:
                _load_object(value, state)

    def _format_automatic_schedule(self) -> str:
        return format_value([scheduler.state_dict() for scheduler in self.schedulers.automatic])

    def _record_options(self) -> None:
        self._options = list(map(_get_options, self._optimizers.param_groups))
        self._mutable_texts = {
            (index, key): format_value(value)
            for index, options in enumerate(self._options)
            for key, value in options.items()
            if type(value) not in _IMMUTABLE_TYPES
        }

    def _record_live_state(self) -> None:
        self._block_texts = []
        self._record_options()
        self._automatic_schedule = self._format_automatic_schedule()
        self._live_objects, self._live_schedule = self.format_objects(), self.format_schedule()
        scalars = read_scalars(self._optimizers, self.schedulers.automatic)
        self._arguments = {path: value for path, value in scalars.items() if path.scheduler_name}

    def _take_changes(self) -> _Changes:
        """Another object counts even if it is equal, or two constants would win in turn."""
        changes = []
        for index, group in enumerate(self._optimizers.param_groups):
            previous = self._options[index]
            if removed := previous.keys() - group.keys():
                raise ConfigurationError(
                    f"param_groups[{index}][{min(removed)!r}] was deleted outside the update"
                )
            for key, value in _get_options(group).items():
                text = self._mutable_texts.get((index, key))
                if previous.get(key, group) is not value or (text and text != format_value(value)):
                    _check_type(f"param_groups[{index}][{key!r}]", previous.get(key), value)
                    changes.append((index, key, self._codec.encode_option((index, key), value)))
        if changes:
            self._record_options()
        return sorted(changes)

    def _check_automatic_schedulers(self) -> None:
        """The loop may assign their arguments, as `override_hyperparameters` does."""
        if self._format_automatic_schedule() == self._automatic_schedule:
            return
        owners = (self._optimizers, self.schedulers.automatic)
        assigned = {p: v for p, v in read_scalars(*owners).items() if p in self._arguments}
        write_scalars(*owners, self._arguments)
        if self._format_automatic_schedule() != self._automatic_schedule:
            raise create_unsaved_change_error(
                "the scheduler changed outside the update; do not call scheduler.step(), since "
                "submit_gradients() does. To step it in the loop, put it in state= instead"
            )
        write_scalars(*owners, assigned)

    def collect_changes(self) -> dict[str, Array]:
        """Return the changes of the loop and of the schedulers' next step, and undo them."""
        self._check_automatic_schedulers()
        assigned, saved = self._take_changes(), self._loaded_encoding
        self.changes.assigned_options = assigned
        program_values, self._proposed_values = self._proposed_values, {}
        # An override changes param_groups and a scheduler of state= together, so it wins in both.
        priority = bool(program_values) * OVERRIDE_PRIORITY
        change_count = priority + len(assigned) + (self.format_schedule() != self._live_schedule)
        for index, key, _ in assigned:
            if key == "initial_lr":
                self.schedulers.set_base_lr(self._optimizers.param_groups[index])
        unstepped_schedule = encode_value(self.schedulers.get_state())
        self.schedulers.step_automatic()
        change = [assigned, self._take_changes(), encode_value(self.schedulers.get_state())]
        change += [unstepped_schedule, program_values]
        pack = self.changes.pack_change
        arrays = {STATE_CHANGE_KEY: pack(_SUBJECT, change, change_count, saved, self._change_bytes)}
        for name, text in self.format_objects().items():
            is_changed = text != self._live_objects[name]
            arrays[f"{STATE_CHANGE_KEY}.{name}"] = pack(
                f"state[{name!r}]",
                text if is_changed else None,
                is_changed and 1 + priority,
                saved,
                OBJECT_CHANGE_BYTES,
            )
        if assigned or self.schedulers.members or self._objects:
            self._load_encoding(saved)
        return arrays

    def _write_changes(self, changes: _Changes) -> None:
        groups = self._optimizers.param_groups
        for index, key, value in changes:
            groups[index][key] = self._codec.decode_option((index, key), value)

    def begin_update(self, update: Mapping[str, Any]) -> None:
        """Make the loop's changes, which the optimizers read."""
        self.load_state()
        # An update may be repeated inside a step, which is then discarded.
        live = (self.format_schedule(), self.format_objects())
        if self._take_changes() or live != (self._live_schedule, self._live_objects):
            self._load_encoding(self._loaded_encoding)
        if not find_update_format(update).has_state_changes:
            apply_assignments(update, self._constructed_paths, self._optimizers, self.schedulers)
            return
        unpack, saved = self.changes.unpack_change, self._loaded_encoding
        assigned, self._final_changes, self._saved_schedule, *optional = unpack(
            _SUBJECT, update[STATE_CHANGE_KEY], saved
        )
        self._unstepped_schedule, program_values = optional or (None, {})
        self.program_values |= program_values
        self._write_changes(assigned)
        self._record_options()
        for key in (key for key in update if key.startswith(f"{STATE_CHANGE_KEY}.")):
            name = key.partition(".")[2]
            if text := unpack(f"state[{name!r}]", update[key], saved):
                self._saved_objects[name] = text
        self._load_objects()

    def store_object(self, name: str, state: object) -> None:
        self._saved_objects[name] = _format_object(state)

    def finish_update(self, update: Mapping[str, Any]) -> None:
        """Make the schedulers' changes, and keep those that step hooks have made to objects."""
        live = self.format_objects().items()
        self._saved_objects |= {n: text for n, text in live if text != self._live_objects[n]}
        self._load_objects()
        if find_update_format(update).has_state_changes:
            if self._unstepped_schedule is None or self._is_proposed_schedule_valid():
                self.schedulers.load_state(decode_value(self._saved_schedule))
                self._write_changes(self._final_changes)
                return
            self.schedulers.load_state(decode_value(self._unstepped_schedule))
        self.schedulers.step_automatic()
        self._saved_schedule = encode_value(self.schedulers.get_state())

    def _is_proposed_schedule_valid(self) -> bool:
        """Return False if an optimizer or a hook has changed an input of the schedulers' step."""
        if self.format_schedule() != self._live_schedule:
            raise ConfigurationError(
                "a step hook changed a scheduler of the argument scheduler=; put it in state="
            )
        scheduled_keys = {"lr", *(key for _, key, _ in self._final_changes)}
        changed_keys = {key for _, key, _ in self._take_changes()}
        return not (scheduled_keys & changed_keys and self.schedulers.may_read_options())

    def store_state(self) -> None:
        options = enumerate(map(_get_options, self._optimizers.param_groups))
        groups = ["list", *starmap(self._codec.encode_group, options)]
        entries = ["list", groups, self._saved_schedule]
        if self._saved_objects or self.metrics or self.program_values:
            entries += [
                self.requires_grad_mask,
                *map(encode_value, (self._saved_objects, self.metrics)),
                *([encode_value(self.program_values)] if self.program_values else []),
            ]
        elif self.requires_grad_mask is not None:
            entries.append(self.requires_grad_mask)
        encoding = format_json(entries).encode()
        content = len(encoding).to_bytes(_LENGTH_BYTES, "little") + encoding
        if len(content) > len(self._array):
            raise ConfigurationError(
                f"param_groups, the schedulers and state= need {len(content)} bytes, "
                f"more than the capacity of {len(self._array)}"
            )
        table_bytes = len(get_table_bytes(self.get_cursor_memory()))
        if len(content) + table_bytes > len(self._array):
            table_bytes = 0
        self._array[: len(content)] = np.frombuffer(content, np.uint8)
        self._array[len(content) : len(self._array) - table_bytes] = 0
        self._loaded_encoding = encoding
        self._record_live_state()

    def _read_encoding(self) -> bytes:
        length = int.from_bytes(self._array[:_LENGTH_BYTES].tobytes(), "little")
        return self._array[_LENGTH_BYTES:][:length].tobytes()

    def get_cursor_memory(self) -> Array:
        """Return the array's unused end, which holds the cursors of stateful streams."""
        length = int.from_bytes(self._array[:_LENGTH_BYTES].tobytes(), "little")
        return self._array[_LENGTH_BYTES + length :]

    def load_state(self) -> None:
        """Load the array if a rollback or a heal has changed it."""
        if (encoding := self._read_encoding()) != self._loaded_encoding:
            self._load_encoding(encoding)

    def describe_saved_entries(self) -> dict[str, str]:
        """Return the array's entries that two jobs of a program share. Metrics may be durations."""
        groups, schedule, (mask, objects, *_) = _split_encoding(self._read_encoding())
        return {
            "param_groups": format_json(groups),
            "the scheduler": format_json(schedule),
            "requires_grad": str(mask),
            **{f"state[{n!r}]": t for n, t in objects.items() if n not in self.job_specific_names},
        }

    def describe_live_entries(self) -> dict[str, str]:
        """Return the entries of `describe_saved_entries` that the program's objects hold."""
        options = enumerate(map(_get_options, self._optimizers.param_groups))
        return {
            "param_groups": format_json(["list", *starmap(self._codec.encode_group, options)]),
            "the scheduler": format_json(encode_value(self.schedulers.get_state())),
            **{f"state[{name!r}]": text for name, text in self.format_objects().items()},
        }

    def _load_objects(self) -> None:
        for name, value in self._objects.items():
            text = self._saved_objects.get(name, self._initial_objects[name])
            _load_object(value, parse_value(text))
        self._live_objects = self.format_objects()

    def _load_encoding(self, encoding: bytes) -> None:
        groups, self._saved_schedule, values = _split_encoding(encoding)
        self.requires_grad_mask, self._saved_objects, self.metrics, self.program_values = values
        self._proposed_values = {}
        self.schedulers.load_state(decode_value(self._saved_schedule))
        self._load_objects()
        decoded_groups = starmap(self._codec.decode_group, enumerate(groups[1:]))
        for group, options in zip(self._optimizers.param_groups, decoded_groups, strict=True):
            for key in _get_options(group).keys() - options.keys():
                del group[key]
            group.update(options)
        self._loaded_encoding = encoding
        self._record_live_state()
