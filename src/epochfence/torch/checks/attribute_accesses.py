"""Observes whether a step assigns a module attribute before it reads it."""

import dis
import sys
import traceback
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache
from types import CodeType
from typing import Any

import torch
from torch import nn

ACCESSES_KEY = "_epochfence_accesses"
"""Of a watched module's `__dict__`. Compiled code can update a plain dict of strings."""
UNUSED, ASSIGNED, EXTENDED = "unused", "assigned", "extended"
READ, READ_AND_ASSIGNED = "read", "read and assigned"
_OVERWRITING = "overwriting"
"""A method such as `copy_` has been looked up, and its arguments may still read the attribute."""
_METHOD_ACCESSES = {
    **dict.fromkeys(("fill_", "zero_", "copy_", "clear"), _OVERWRITING),
    **dict.fromkeys(("append", "extend"), EXTENDED),
}
_MISSING = object()
_installations: dict[tuple[type, str], tuple[object, set["AccessRecorder"]]] = {}
"""What each observing property has replaced in its class, and the recorders that need it."""


@cache
def _classify_access(code: CodeType, offset: int) -> tuple[str, range]:
    """Return what the instruction at `offset` does with the attribute that it loads.

    The range has the offsets of the rest of its statement.
    """
    if code is nn.Module.register_buffer.__code__:  # Every assignment of a buffer runs it.
        return ASSIGNED, range(0)
    instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    index = max(i for i, each in enumerate(instructions) if each.offset <= offset)
    if instructions[index].opname != "LOAD_ATTR":
        return READ, range(0)
    previous, later = instructions[index - 1], instructions[index + 1 :]
    following = later[(later[0].opname, later[0].argval) == ("LOAD_ATTR", "data")]
    is_jump = "JUMP" in following.opname or following.opname == "TO_BOOL"
    if (previous.opname, previous.arg) == ("COPY", 1) and not is_jump:
        return EXTENDED, range(0)  # As in `self.count += 1`.
    is_method = following.opname in ("LOAD_METHOD", "LOAD_ATTR")
    end = next((each for each in later if each.opname in ("POP_TOP", "RETURN_VALUE")), later[-1])
    access = _METHOD_ACCESSES.get(following.argval, READ) if is_method else READ
    # The result of `add_` is the tensor, unless the statement discards it.
    starts = [(p.lineno, p.col_offset) for i in (instructions[index], end) if (p := i.positions)]
    if following.argval == "add_" and end.opname == "POP_TOP" and starts[0] == starts[1]:
        access = EXTENDED
    return access, range(offset + 1, end.offset)


def _is_executing(code: CodeType, offsets: range) -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return any(frame.f_code is code and frame.f_lasti in offsets for frame in frames)


def _record_assignment(accesses: dict[str, str], key: str) -> None:
    if accesses[key] == READ:
        accesses[key] = READ_AND_ASSIGNED
    elif accesses[key] != EXTENDED:
        accesses[key] = ASSIGNED


def _record_read(accesses: dict[str, str], key: str) -> None:
    accesses[key] = READ


class _PropertyWithDefault(property):
    """A read through the class, as of `Block.gain`, still gives the class's own value."""

    def __get__(self, module: Any, owner: type | None = None) -> Any:
        assert self.fget is not None
        if module is not None:
            return self.fget(module)
        if (default := vars(self.fget)["default"]) is _MISSING:
            raise AttributeError(f"{owner!r} has no attribute {vars(self.fget)['key']!r}")
        return default.__get__(None, owner) if hasattr(default, "__get__") else default


class _ObservingProperty:
    """The methods of the class-level property for `key`, which all instances of a class share."""

    def __init__(self, key: str, default: Any) -> None:
        self.key, self.default = key, default
        self._statements: dict[int, tuple[CodeType, range]] = {}
        """By the id of a module, the statement that calls the overwriting method."""

    def _record_load(self, module: nn.Module, accesses: dict[str, str]) -> None:
        frame, key = sys._getframe(2), self.key
        if frame.f_code is _PropertyWithDefault.__get__.__code__:
            frame = sys._getframe(3)
        (access, offsets), previous = _classify_access(frame.f_code, frame.f_lasti), accesses[key]
        if previous == _OVERWRITING:
            is_argument = _is_executing(*self._statements.get(id(module), (frame.f_code, offsets)))
            accesses[key] = READ_AND_ASSIGNED if is_argument else ASSIGNED
        elif access == _OVERWRITING and previous != READ:
            accesses[key], self._statements[id(module)] = access, (frame.f_code, offsets)
        elif access in (ASSIGNED, _OVERWRITING):
            _record_assignment(accesses, key)
        elif previous != READ:
            accesses[key] = access

    def create_property(self) -> property:
        key, default = self.key, self.default

        def read_attribute(module: Any) -> object:
            entries = module.__dict__
            accesses = entries.get(ACCESSES_KEY)
            if accesses is not None and accesses.get(key) in (UNUSED, EXTENDED, READ, _OVERWRITING):
                if not torch.compiler.is_compiling():
                    self._record_load(module, accesses)
                elif accesses[key] != _OVERWRITING:
                    # Dynamo otherwise rejects the record inside `checkpoint` or `cond`.
                    torch._dynamo.utils._disable_side_effect_safety_checks_for_current_subtracer(
                        _record_read, accesses, key
                    )
            if key in entries:
                return entries[key]
            if default is _MISSING:
                return module.__getattr__(key)
            return default.__get__(module, type(module)) if hasattr(default, "__get__") else default

        def write_attribute(module: Any, value: object) -> None:
            accesses = module.__dict__.get(ACCESSES_KEY)
            if accesses is not None and accesses.get(key) not in (None, READ_AND_ASSIGNED):
                _record_assignment(accesses, key)
            module.__dict__[key] = value

        def delete_attribute(module: Any) -> None:
            if module.__dict__.pop(key, _MISSING) is _MISSING:
                raise AttributeError(key)

        vars(read_attribute).update(default=default, key=key)
        torch.jit.unused(read_attribute)  # TorchScript would compile the property.
        return _PropertyWithDefault(read_attribute, write_attribute, delete_attribute)


def _find_class_attribute(module_type: type, key: str) -> Any:
    """Return what the class would have without any observing property."""
    for base in module_type.__mro__:
        if (value := vars(base).get(key, _MISSING)) is not _MISSING:
            return getattr(value.fget, "default", value) if isinstance(value, property) else value
    return _MISSING


class AccessRecorder:
    """A path is the name of a module, a dot and the name of its attribute."""

    def __init__(self, modules: Mapping[str, nn.Module]) -> None:
        self._modules = modules
        self._properties: set[tuple[type, str]] = set()
        self._watched: dict[str, tuple[dict[str, str], str]] = {}

    def _install_property(self, module_type: type, key: str) -> None:
        default = _find_class_attribute(module_type, key)
        # Calls through the class, as with `super()`, need its own method.
        if (
            (module_type, key) in self._properties
            or hasattr(default, "__set__")
            or callable(default)
        ):
            return
        self._properties.add((module_type, key))
        original = vars(module_type).get(key, _MISSING)
        _, recorders = _installations.setdefault((module_type, key), (original, set()))
        recorders.add(self)
        if len(recorders) == 1:
            setattr(module_type, key, _ObservingProperty(key, default).create_property())
            if dynamo := sys.modules.get("torch._dynamo"):
                dynamo.reset_code_caches()  # The guards of a compiled graph bypass the property.

    def _remove_property(self, module_type: type, key: str) -> None:
        original, recorders = _installations[module_type, key]
        recorders.remove(self)
        if not recorders:
            del _installations[module_type, key]
            if not isinstance(vars(module_type).get(key), property):
                return  # The program has assigned the class's attribute since.
            if original is _MISSING:
                delattr(module_type, key)
            else:
                setattr(module_type, key, original)

    def watch_attributes(self, paths: Iterable[str]) -> None:
        """Add `paths` to the watched attributes, and forget all earlier accesses."""
        for path in (path for path in paths if path not in self._watched):
            name, _, key = path.rpartition(".")
            self._install_property(type(module := self._modules[name]), key)
            self._watched[path] = vars(module).setdefault(ACCESSES_KEY, {}), key
        for accesses, key in self._watched.values():
            accesses[key] = UNUSED

    def find_paths(self, *kinds: str) -> set[str]:
        """Return the watched attributes whose access is one of `kinds`."""
        kinds = (*kinds, _OVERWRITING) if ASSIGNED in kinds else kinds
        return {path for path, (accesses, key) in self._watched.items() if accesses[key] in kinds}

    @contextmanager
    def ignore_accesses(self) -> Iterator[None]:
        previous = [(accesses, key, accesses[key]) for accesses, key in self._watched.values()]
        try:
            yield
        finally:
            for accesses, key, access in previous:
                accesses[key] = access

    def close(self) -> None:
        while self._properties:
            self._remove_property(*self._properties.pop())
        for module in self._modules.values():
            vars(module).pop(ACCESSES_KEY, None)
        self._watched = {}
