"""Detects whether the program has changed a sampler or stream, or a variable that it reads."""

import copy
import inspect
import math
import pickle
import random
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.system.program_sources import is_program_module
from epochfence.torch.data.sequential_source import (
    has_epoch,
    isolate_iteration,
    list_generators,
    prepare_pass,
)
from epochfence.torch.tensors import read_array

MAX_COPIED_BYTES = 64 << 20
_SEEDED_GENERATOR_IDS = {id(vars(random)["_inst"]), id(np.random.mtrand._rand)}
"""The loader sets their states for each pass and batch."""


def _iter_names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in filter(inspect.iscode, code.co_consts):
        yield from _iter_names(constant)


def _list_inputs(function: FunctionType) -> list[object]:
    """Return the defaults, the closure, and the globals and module attributes that it names."""
    names, namespaces = sorted(set(_iter_names(function.__code__))), [function.__globals__]
    inputs: list[object] = [function.__defaults__, function.__kwdefaults__]
    for namespace in namespaces:
        for value in (namespace[name] for name in names if name in namespace):
            if not isinstance(value, ModuleType):
                inputs.append(value)
            elif all(vars(value) is not each for each in namespaces):
                namespaces.append(vars(value))
    return inputs + [cell.cell_contents for cell in function.__closure__ or ()]


class _SourcePickler(pickle.Pickler):
    """Also serializes the variables that the program's code reads. Nothing loads the result."""

    large_arrays: dict[int, object]
    """By id, the arrays that a copy of the serialized value should share with it."""

    def reducer_override(self, value: Any) -> Any:
        state: object
        is_large = isinstance(value, np.ndarray | Tensor) and value.nbytes > MAX_COPIED_BYTES
        if is_large or isinstance(value, np.memmap):
            self.large_arrays[id(value)] = value
        if isinstance(value, FunctionType | type) and is_program_module(value.__module__):
            if isinstance(value, type):
                members = vars(value).items()
                state = (
                    value.__bases__,
                    [
                        member
                        for name, member in members
                        if inspect.isfunction(member) or not name.startswith(("__", "_abc_"))
                    ],
                )
            else:
                state = _list_inputs(value)
            state = id(value), state
        elif id(value) in _SEEDED_GENERATOR_IDS:
            state = id(value)
        elif isinstance(value, property):
            state = value.fget
        elif isinstance(value, staticmethod | classmethod):
            state = value.__func__
        elif isinstance(value, np.memmap):  # A worker maps the same file, which may be large.
            state = value.filename, value.ctypes.data, value.shape, value.strides, value.dtype
        elif isinstance(value, Tensor):
            state = read_array(value)
        else:
            return NotImplemented
        return object, (), state


def compute_source_digest(
    value: object, cpu_seconds: float = math.inf, large_arrays: dict[int, object] | None = None
) -> int | None:
    """Return a digest that is valid in this process, or None if serializing fails or times out."""
    hasher, deadline = xxhash.xxh3_128(), time.thread_time() + cpu_seconds

    def hash_bytes(data: bytes) -> None:
        if time.thread_time() > deadline:
            raise TimeoutError
        hasher.update(data)

    with suppress(Exception):  # A `__reduce__` method may raise any type.
        pickler = _SourcePickler(SimpleNamespace(write=hash_bytes), protocol=5)
        pickler.large_arrays = {} if large_arrays is None else large_arrays
        pickler.dump(value)
        return hasher.intdigest()
    return None


def compute_first_pass_digest(source: Iterable[Any], seed: int, cpu_seconds: float) -> int | None:
    """Like `compute_source_digest`, but independent of the sampler's epoch and its generators.

    Only a copy gets another epoch, since `set_epoch` may pass it on to any object.
    """
    large_arrays: dict[int, object] = {}
    expected, duplicate = None, source
    if has_epoch(source):
        if (expected := compute_source_digest(source, cpu_seconds, large_arrays)) is None:
            return None
        try:
            duplicate = copy.deepcopy(source, large_arrays)
        except Exception:  # A `__deepcopy__` method may raise any type.
            return None
    with ExitStack() as restorations, isolate_iteration():
        for generator in list_generators(duplicate):
            restorations.callback(generator.set_state, generator.get_state())
        prepare_pass(duplicate, seed, 0)
        digest = compute_source_digest(duplicate, cpu_seconds)
    if expected is not None and compute_source_digest(source) != expected:
        raise ConfigurationError(
            f"set_epoch() of a copy of the {type(source).__name__} changed a global or a closure, "
            "so the loader cannot test that sampler for changes; pass persistent_workers=False, "
            "or set its attribute is_mutable = False if only its epoch changes"
        )
    return digest
