"""Finds the attributes of a model's modules that differ from their initial values."""

from argparse import Namespace
from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import is_dataclass
from enum import Enum
from itertools import compress, repeat
from operator import is_not, ne
from pathlib import PurePath
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from xxhash import xxh3_64_hexdigest

from epochfence.torch.checks.attribute_accesses import ACCESSES_KEY
from epochfence.torch.checks.parameter_variables import (
    GradientHookVariable,
    ParameterAttributeVariable,
    list_hook_names,
    list_public_attributes,
)
from epochfence.torch.checks.variables import (
    MAX_COMPARED_BYTES,
    MAX_ITEM_COUNT,
    SCALAR_TYPES,
    SEQUENCE_TYPES,
    EntryVariable,
    OtherEntryVariable,
    SavedObjects,
    Variable,
    create_content_variable,
    find_generator_methods,
    get_version,
    is_equal,
    is_library_module,
    list_named_items,
    sample_tensor,
)
from epochfence.torch.model.parameters import strip_wrappers

MAX_COPY_BYTES = 4 << 20
"""The initial content of a larger tensor is not kept, so no trial can undo a write to it."""
MAX_OBJECT_COUNT = 256
"""Per attribute, which bounds the cost of one that holds a dataset."""
_IGNORED_KEYS = frozenset(
    {"_parameters", "_buffers", "_modules", "_non_persistent_buffers_set", ACCESSES_KEY}
    | {"_state_dict_pre_hooks", "_load_state_dict_pre_hooks"}  # FSDP2 registers them lazily.
    | {"_is_full_backward_hook", "_current_fx_name", "_output_capturing_hooks_installed"}
    | {"__overloads__"}  # `torch.jit.script` assigns it.
)
_OUTPUT_CAPTURING_MODULE = "transformers.utils.output_capturing"
"""The first request for hidden states registers its hooks, which only collect outputs."""
_METADATA_KEYS = {"architectures", "auto_map", "dtype", "transformers_version"}
"""`save_pretrained` assigns these in a configuration, and only in the group that writes."""
_OPAQUE_PACKAGES = frozenset({"epochfence", "torch", "lightning", "pytorch_lightning"})
_OPAQUE_TYPES = type, ModuleType, FunctionType, MethodType, Enum, nn.Module, torch.optim.Optimizer
_PRINTED_TYPES = Enum, PurePath, range, np.generic, torch.dtype, torch.device, nn.Module
_MISSING = object()
_Namespace = dict[str, Any]


def _list_namespaces(module: nn.Module) -> tuple[_Namespace, ...]:
    return vars(module), module._buffers, module._modules


def _list_unsaved_keys(module: nn.Module, namespace: _Namespace) -> set[str]:
    if namespace is module._buffers:
        return namespace.keys() & module._non_persistent_buffers_set
    return namespace.keys() - _IGNORED_KEYS


def _list_program_hooks(module: nn.Module) -> list[object]:
    hooks = module._forward_hooks.values()
    return [each for each in hooks if getattr(each, "__module__", "") != _OUTPUT_CAPTURING_MODULE]


def _get_package(value: object) -> str:
    return type(value).__module__.partition(".")[0]


class ModuleScanner:
    """Covers attributes, non-persistent buffers and children, and the objects that they contain.

    The path of a parameter stands for its gradient hooks and its attributes.
    """

    def __init__(self, model: nn.Module, saved: SavedObjects) -> None:
        modules = {strip_wrappers(n): m for n, m in model.named_modules(prefix="model")}
        self.modules = {n: m for n, m in modules.items() if isinstance(m._modules, dict)}
        self.script_names = modules.keys() - self.modules.keys()
        """Those of the TorchScript modules, whose attributes are outside Python's namespaces."""
        self._saved, self._packages = saved, set(map(_get_package, self.modules.values()))
        self._entries: dict[str, tuple[_Namespace, str, object]] = {}
        """By path, the namespace, the key and the initial object."""
        self._contents: dict[str, list[tuple[object, Variable]]] = {}
        """By path, the mutable objects that the initial one contains, with their variables."""
        self._hooks: dict[str, list[object]] = {}
        self._namespaces = [
            (name, namespace)
            for name, module in self.modules.items()
            for namespace in _list_namespaces(module)
        ]
        self._parameters = {
            f"{name}.{key}": parameter
            for name, module in self.modules.items()
            for key, parameter in module._parameters.items()
            if parameter is not None
        }
        paths = [
            f"{name}.{key}"
            for name, namespace in self._namespaces
            for key in _list_unsaved_keys(self.modules[name], namespace)
        ]
        self.accept_values([*paths, *self._parameters])

    def _find_entry(self, path: str) -> tuple[_Namespace, str, object] | None:
        name, _, key = path.rpartition(".")
        namespaces = _list_namespaces(self.modules[name])
        return next(((each, key, each[key]) for each in namespaces if key in each), None)

    def _has_visible_attributes(self, value: object) -> bool:
        """A library's other objects, such as a logger or a progress bar, have their own threads."""
        package = _get_package(value)
        if isinstance(value, _OPAQUE_TYPES) or package in _OPAQUE_PACKAGES:
            return False
        return hasattr(value, "__dict__") and (
            package in self._packages
            or isinstance(value, SimpleNamespace | Namespace)
            or is_dataclass(value)
            or not is_library_module(type(value).__module__)
        )

    def _list_contents(self, root: object) -> list[Any]:
        """Return `root` and the objects that it contains, the nearest ones first."""
        contents: dict[int, object] = {}
        pending = deque[Any]([root])
        while pending and len(contents) < MAX_OBJECT_COUNT:
            value = pending.popleft()
            if not (type(value) in SCALAR_TYPES or id(value) in contents or value in self._saved):
                contents[id(value)] = value
                if self._has_visible_attributes(value):
                    pending.appendleft(vars(value))
                if names := self._saved.attribute_names.get(id(value)):
                    value = {key: item for key, item in value.items() if key not in names}
                pending.extend(item for _, item in list_named_items("", value))
        return [*contents.values()]

    def _record_contents(
        self, value: object, variables: dict[int, Variable | None]
    ) -> list[tuple[object, Variable]]:
        """`variables` lets the attributes that share an object share its variable."""
        contents = []
        for item in self._list_contents(value):
            if id(item) not in variables and (names := self._saved.attribute_names.get(id(item))):
                variables[id(item)] = OtherEntryVariable("", item, names)
            elif id(item) not in variables:
                if _get_package(item) == "transformers" and hasattr(item, "save_pretrained"):
                    variables[id(vars(item))] = OtherEntryVariable("", vars(item), _METADATA_KEYS)
                variables[id(item)] = create_content_variable("", item, MAX_COPY_BYTES)
            if variable := variables[id(item)]:
                contents.append((item, variable))
        return contents

    def _record_parameter(
        self, parameter: Tensor, variables: dict[int, Variable | None]
    ) -> list[tuple[object, Variable]]:
        owned = GradientHookVariable(parameter), ParameterAttributeVariable(parameter)
        contents = self._record_contents(list_public_attributes(parameter), variables)
        return [*contents, *((variable, variable) for variable in owned)]

    def accept_values(self, paths: Iterable[str]) -> None:
        """Make the current values of `paths` their initial ones."""
        variables: dict[int, Variable | None] = {}
        for path in paths:
            self._entries.pop(path, None)
            self._contents.pop(path, None)
            if entry := self._find_entry(path):
                self._entries[path] = entry
                self._contents[path] = self._record_contents(entry[2], variables)
                if entry[1] == "_forward_hooks":
                    self._hooks[path] = _list_program_hooks(self.modules[path.rpartition(".")[0]])
            elif path in self._parameters:
                self._contents[path] = self._record_parameter(self._parameters[path], variables)
        # These columns let `find_dirty_paths` compare the bulk without a Python loop.
        self._columns = [*zip(*self._entries.values(), strict=True)] or [(), (), ()]
        self._lengths = [-1] * len(self._namespaces)
        self._known_keys = defaultdict[str, set[str]](set)
        for name, _, key in (path.rpartition(".") for path in self._entries):
            self._known_keys[name].add(key)
        self._dictionaries = [namespace for _, namespace in self._namespaces]
        self._empty_paths, self._empty_containers = list[str](), list[Any]()
        self._shared_paths = defaultdict[Variable, list[str]](list)
        for path, contents in self._contents.items():
            for item, variable in contents:
                if isinstance(item, dict | list | set) and not item and not variable.is_changed():
                    self._empty_paths.append(path)
                    self._empty_containers.append(item)
                else:
                    self._shared_paths[variable].append(path)

    def find_dirty_paths(self) -> set[str]:
        namespaces, keys, objects = self._columns
        are_replaced = map(is_not, map(dict.get, namespaces, keys, repeat(_MISSING)), objects)
        paths = set(compress(self._empty_paths, map(len, self._empty_containers)))
        for path in compress(self._entries, are_replaced):
            namespace, key, initial = self._entries[path]
            if not is_equal(value := namespace.get(key, _MISSING), initial):
                paths.add(path)
            if value is _MISSING:  # A new entry may hide behind an equal length.
                self._lengths = [-1] * len(self._namespaces)
        are_resized = map(ne, map(len, self._dictionaries), self._lengths)
        for index in compress(range(len(self._namespaces)), are_resized):
            name, namespace = self._namespaces[index]
            new_keys = _list_unsaved_keys(self.modules[name], namespace) - self._known_keys[name]
            self._lengths[index] = -1 if new_keys else len(namespace)
            paths.update(f"{name}.{key}" for key in new_keys)
        for variable, owners in self._shared_paths.items():
            if variable.is_changed():
                paths.update(owners)
        return {
            path
            for path in paths
            if path not in self._hooks
            or self._hooks[path] != _list_program_hooks(self.modules[path.rpartition(".")[0]])
        }

    def record_values(self, paths: Iterable[str]) -> list[Variable]:
        """Return variables with the current values of `paths`, which also undo `reset_values`."""
        recorded: list[Variable] = []
        variables: dict[int, Variable | None] = {}
        for path in paths:
            name, _, key = path.rpartition(".")
            entry, initial = self._find_entry(path), self._entries.get(path)
            namespaces = {id(each[0]): each[0] for each in (entry, initial) if each}.values()
            for namespace in namespaces or [vars(self.modules[name])]:
                recorded.append(EntryVariable("", namespace, {key}))
            for item, variable in self._contents.get(path, ()):
                if id(item) not in variables:
                    variables[id(item)] = variable.record_current()
            if entry:
                self._record_contents(entry[2], variables)
            elif path in self._parameters:
                self._record_contents(list_public_attributes(self._parameters[path]), variables)
        return [*recorded, *filter(None, variables.values())]

    def record_objects(self, objects: Iterable[object]) -> list[Variable]:
        """Return variables with the current attributes of `objects`, and with their contents."""
        variables: dict[int, Variable | None] = {}
        for value in objects:
            self._record_contents(getattr(value, "__dict__", None), variables)
        return [*filter(None, variables.values())]

    def is_resettable(self, path: str) -> bool:
        variables = (variable for _, variable in self._contents.get(path, ()))
        return all(each.is_restorable or not each.is_changed() for each in variables)

    def reset_values(self, paths: Iterable[str]) -> None:
        for path in paths:
            initial = self._entries.get(path)
            if (entry := self._find_entry(path)) and not (initial and initial[0] is entry[0]):
                del entry[0][entry[1]]
            if initial:
                initial[0][initial[1]] = initial[2]
            for _, variable in self._contents.get(path, ()):
                variable.restore_value()

    def get_value(self, path: str) -> object:
        return entry[2] if (entry := self._find_entry(path)) else _MISSING

    def assign_value(self, path: str, value: object) -> None:
        name, _, key = path.rpartition(".")
        entry = self._find_entry(path)
        (entry[0] if entry else vars(self.modules[name]))[key] = value

    def is_rebound(self, path: str) -> bool:
        """Return whether a step needs the module's `__dict__` to see the change of `path`."""
        entry, initial = self._find_entry(path), self._entries.get(path)
        namespace = vars(self.modules[path.rpartition(".")[0]])
        if entry is None or entry[0] is not namespace:
            return False
        if initial and (initial[0] is not namespace or initial[2] is entry[2]):
            return False
        return not any(variable.is_changed() for _, variable in self._contents.get(path, ()))

    def is_edited_object(self, path: str) -> bool:
        """Return whether the dirty `path` is still its initial dict or object with attributes."""
        value, initial = self.get_value(path), self._entries.get(path)
        if initial is None or value is not initial[2] or "_hooks" in initial[1]:
            return False
        return isinstance(value, dict) or self._has_visible_attributes(value)

    def has_mutable_value(self, path: str) -> bool:
        """A registry of hooks does not count, since every registration changes it."""
        if path in self._parameters:
            return bool(self._record_contents(list_public_attributes(self._parameters[path]), {}))
        entry = self._find_entry(path)
        if entry is None or "_hooks" in entry[1]:
            return False
        return bool(self._record_contents(entry[2], {}))

    def _describe_object(self, value: Any) -> object:
        if isinstance(value, Tensor) and not value.is_nested:
            is_sampled = value.numel() * value.element_size() > MAX_COMPARED_BYTES
            version = get_version(value) if is_sampled else 0
            return value.shape, value.dtype, xxh3_64_hexdigest(sample_tensor(value)), version
        if isinstance(value, np.ndarray) and not value.dtype.hasobject:
            return value.shape, xxh3_64_hexdigest(value.tobytes())
        if isinstance(value, (dict, *SEQUENCE_TYPES)):
            if len(value) > MAX_ITEM_COUNT:
                return len(value)
            items = value.values() if isinstance(value, dict) else value
            texts = [repr(item) if type(item) in SCALAR_TYPES else "" for item in items]
            return sorted(texts) if isinstance(value, set | frozenset) else texts
        if methods := find_generator_methods(value):
            return xxh3_64_hexdigest(methods[0]())
        if type(value) in SCALAR_TYPES or isinstance(value, _PRINTED_TYPES):
            return repr(value)
        return getattr(value, "__qualname__", type(value).__qualname__)

    def compute_digest(self, path: str) -> str:
        """Equal values have equal digests in all processes."""
        value = self.get_value(path)
        if (parameter := self._parameters.get(path)) is not None:
            value = list_hook_names(parameter), list_public_attributes(parameter)
        objects = self._list_contents(value) or [value]
        return xxh3_64_hexdigest(repr([*map(self._describe_object, objects)]).encode())[:8]
