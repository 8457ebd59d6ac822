"""Records the value of a mutable object, detects a change of it, and restores it."""

import copy
import ctypes
import pickle
import random
import sys
import sysconfig
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, MutableMapping
from contextlib import contextmanager, suppress
from functools import cache, partial
from inspect import getattr_static
from operator import is_
from typing import Any, Self

import numpy as np
import torch
from torch import Tensor

from epochfence.torch.tensors import get_local_tensor

SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
SEQUENCE_TYPES = (list, deque, set, tuple, frozenset)
MAX_ITEM_COUNT = 10_000
"""Of a container with more items, such as a vocabulary, only the length is recorded."""
MAX_COMPARED_BYTES = 1 << 16
"""A larger tensor is compared by its version counter and a sample."""
SAMPLE_LENGTH = 256
_LIBRARY_PATHS = tuple(sysconfig.get_path(name) for name in ("purelib", "platlib", "stdlib"))


@cache
def is_library_module(module_name: str) -> bool:
    path = getattr(sys.modules.get(module_name), "__file__", None)
    return path.startswith(_LIBRARY_PATHS) if path else module_name in sys.builtin_module_names


def is_equal(first: Any, second: Any) -> bool:
    """Mutable items are compared by identity, since each has its own `Variable`."""
    if first is second:
        return True
    if type(first) is not type(second):
        return False
    if type(first) is tuple:
        return len(first) == len(second) and (
            all(map(is_, first, second)) or all(map(is_equal, first, second))
        )
    return (type(first) in SCALAR_TYPES or isinstance(first, np.generic)) and bool(first == second)


def find_storage_address(tensor: Tensor) -> int | None:
    """Return None unless the tensor has plain memory, which FSDP frees after a forward pass."""
    local = get_local_tensor(tensor)
    if type(local) in (Tensor, torch.nn.Parameter) and local.layout == torch.strided:
        with suppress(RuntimeError):  # A tensor of `torch.vmap` has no storage.
            return local.untyped_storage().data_ptr() or None
    return None


def sample_tensor(tensor: Tensor) -> bytes:
    """Return all bytes of a tensor of up to MAX_COMPARED_BYTES, and otherwise a sample."""
    values = get_local_tensor(tensor)
    if not find_storage_address(values) or values.is_nested or values.is_quantized:
        return b""
    if values.is_cpu and values.is_contiguous() and values.nbytes <= MAX_COMPARED_BYTES:
        return ctypes.string_at(values.data_ptr(), values.nbytes)  # The steps below are slower.
    values = values.detach()
    if values.nbytes > MAX_COMPARED_BYTES:
        if values.is_contiguous():
            values = values.view(-1)
        # An odd stride visits different columns of a matrix with an even width.
        count = SAMPLE_LENGTH ** (1 / values.dim())
        values = values[tuple(slice(None, None, int(n / count) | 1) for n in values.shape)]
    values = values.resolve_conj().resolve_neg().clone(memory_format=torch.contiguous_format)
    return values.view(-1).cpu().view(torch.uint8).numpy().tobytes()


def get_version(tensor: Tensor) -> int:
    return 0 if tensor.is_inference() else tensor._version


class Variable:
    """Holds the result of `read`, which `write` takes. Without `write`, nothing restores it."""

    def __init__(
        self, name: str, read: Callable[[], Any], write: Callable[[Any], object] | None
    ) -> None:
        self.name, self._read, self._write = name, read, write
        self._record_value()

    def _record_value(self) -> None:
        self._value = self._read()

    @property
    def is_restorable(self) -> bool:
        return self._write is not None

    def is_changed(self) -> bool:
        return not is_equal(self._read(), self._value)

    def describe_change(self) -> str:
        return self.name

    def restore_value(self) -> None:
        if self._write is not None and self.is_changed():
            self._write(self._value)

    def record_current(self) -> Self:
        """Return a variable of the same object, with the value that it has now."""
        current = copy.copy(self)
        current._record_value()
        return current


class EntryVariable(Variable):
    """The entries of a namespace that have one of `keys`, which may be absent."""

    def __init__(self, prefix: str, entries: MutableMapping[str, Any], keys: set[str]) -> None:
        self._entries, self._keys = entries, keys
        super().__init__(prefix, self.list_entries, self._assign_entries)

    def list_entries(self) -> tuple[tuple[str, Any], ...]:
        entries, keys = self._entries, self._keys
        return tuple([(key, entries[key]) for key in sorted(entries.keys() & keys)])

    def _list_changed_keys(self, expected: dict[str, Any]) -> list[str]:
        actual = dict(self.list_entries())
        keys = sorted(actual.keys() | expected.keys())
        return [k for k in keys if not is_equal(actual.get(k, self), expected.get(k, self))]

    def _assign_entries(self, items: Iterable[tuple[str, Any]]) -> None:
        for key in self._list_changed_keys(expected := dict(items)):
            if key in expected:
                self._entries[key] = expected[key]
            else:
                del self._entries[key]

    def describe_change(self) -> str:
        return ", ".join(self.name + key for key in self._list_changed_keys(dict(self._value)))


class OtherEntryVariable(EntryVariable):
    """The entries of a namespace that have none of `keys`."""

    def list_entries(self) -> tuple[tuple[str, Any], ...]:
        return tuple([item for item in self._entries.items() if item[0] not in self._keys])


class _TensorVariable(Variable):
    def __init__(self, name: str, tensor: Tensor, max_copy_bytes: float) -> None:
        self._tensor, self._local = tensor, get_local_tensor(tensor)
        is_copied = find_storage_address(tensor) and self._local.nbytes <= max_copy_bytes
        super().__init__(name, self._describe_tensor, self._copy_content if is_copied else None)

    def _describe_tensor(self) -> object:
        """A write through `data` has no version, but reading a device's memory would block."""
        tensor = self._tensor
        sample = sample_tensor(tensor) if tensor.is_cpu else b""
        is_whole = len(sample) == tensor.numel() * tensor.element_size()
        return tuple(tensor.shape), sample, None if is_whole else get_version(tensor)

    def _record_value(self) -> None:
        super()._record_value()
        if self.is_restorable:
            self._memory, self._content = self._local.data, self._local.detach().clone()

    def _copy_content(self, _: object) -> None:
        with torch.inference_mode(self._local.is_inference()):
            if self._local.shape != self._content.shape:
                self._local.data = self._memory
            self._local.data.copy_(self._content)

    def restore_value(self) -> None:
        """Compare all elements, since this method's own writes have no version.

        An equal tensor is not written, because its memory may be read-only or expanded.
        """
        if self.is_restorable and find_storage_address(self._local):
            actual, expected = self._local.detach(), self._content
            if actual.shape != expected.shape or not _has_equal_bytes(actual, expected):
                self._copy_content(None)


def _has_equal_bytes(first: Tensor, second: Tensor) -> bool:
    flat = (each.resolve_conj().contiguous().view(-1) for each in (first, second))
    return torch.equal(*(each.as_strided([len(each)], [1]).view(torch.uint8) for each in flat))


def _list_items(container: Any) -> tuple[Any, ...]:
    return (*container, *container.values()) if isinstance(container, dict) else tuple(container)


def _replace_items(container: Any, items: tuple[Any, ...]) -> None:
    container.clear()
    if isinstance(container, dict):
        length = len(items) // 2
        for key, value in zip(items[:length], items[length:], strict=True):
            container[key] = value
    else:
        (container.update if isinstance(container, set) else container.extend)(items)


def find_generator_methods(value: Any) -> tuple[Callable[[], bytes], Callable[[Any], Any]] | None:
    """Return the functions that read and write the state of a random generator."""
    get_state: Callable[[], Any]
    set_state: Callable[[Any], object]
    if isinstance(value, torch.Generator):
        return (
            lambda: value.get_state().numpy().tobytes(),
            lambda data: value.set_state(torch.frombuffer(bytearray(data), dtype=torch.uint8)),
        )
    if isinstance(value, np.random.Generator):
        get_state = partial(getattr, value.bit_generator, "state")
        set_state = partial(setattr, value.bit_generator, "state")
    elif isinstance(value, np.random.RandomState):
        get_state, set_state = value.get_state, value.set_state
    elif isinstance(value, random.Random) and not isinstance(value, random.SystemRandom):
        get_state, set_state = value.getstate, value.setstate
    else:
        return None
    return lambda: pickle.dumps(get_state()), lambda data: set_state(pickle.loads(data))


def create_content_variable(name: str, value: Any, max_copy_bytes: float) -> Variable | None:
    """Return the variable of a mutable container, a tensor, an array or a random generator."""
    if isinstance(value, dict | list | deque | set):
        if len(value) > MAX_ITEM_COUNT:
            return Variable(name, value.__len__, None)
        return Variable(name, partial(_list_items, value), partial(_replace_items, value))
    if isinstance(value, np.ndarray) and value.flags.writeable and value.dtype.kind in "biufc":
        with suppress(TypeError, ValueError):  # torch lacks some dtypes and negative strides.
            value = torch.from_numpy(value)
    if isinstance(value, Tensor) and not (value.is_nested or value.is_quantized):
        return _TensorVariable(name, value, max_copy_bytes)
    return Variable(name, *methods) if (methods := find_generator_methods(value)) else None


def list_named_items(name: str, value: Any) -> list[tuple[str, Any]]:
    """Return the items of a container that may be mutable themselves."""
    if not isinstance(value, (dict, *SEQUENCE_TYPES)) or len(value) > MAX_ITEM_COUNT:
        return []
    items = value.items() if isinstance(value, dict) else enumerate(value)
    return [(f"{name}[{key!r}]", item) for key, item in items if type(item) not in SCALAR_TYPES]


class SavedAttributes:
    """The attributes of `owner` that its saved `state` has under their own names."""

    def __init__(self, owner: object, state: Mapping[str, Any]) -> None:
        self.namespace = vars(owner)
        self.names = {
            name
            for name, value in state.items()
            if isinstance(name, str) and is_equal(getattr_static(owner, name, self), value)
        }


class SavedObjects:
    """The objects that the job restores or seeds, which are therefore no variables."""

    def __init__(self, objects: Iterable[object]) -> None:
        defaults = torch.default_generator, vars(random)["_inst"], vars(np.random.mtrand)["_rand"]
        self._objects = {id(each): each for each in (*objects, *defaults)}
        tensors = (each for each in self._objects.values() if isinstance(each, Tensor))
        self._addresses = set(map(find_storage_address, tensors)) - {None}
        owners = (each for each in self._objects.values() if isinstance(each, SavedAttributes))
        self.attribute_names = {id(each.namespace): each.names for each in owners}
        """By the id of a partly saved object's `__dict__`, its saved keys."""

    def __contains__(self, value: object) -> bool:
        return id(value) in self._objects or (
            isinstance(value, Tensor) and find_storage_address(value) in self._addresses
        )


@contextmanager
def use_recorded_values(variables: Collection[Variable]) -> Iterator[None]:
    """The block's own changes of the variables are undone too."""
    current_values = [variable.record_current() for variable in variables]
    try:
        for variable in variables:
            variable.restore_value()
        yield
    finally:
        for variable in current_values:
            variable.restore_value()
