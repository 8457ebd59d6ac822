"""Detects whether the program has changed a sampler or stream, or a variable that it reads."""

import inspect
import math
import pickle
import random
import time
from collections.abc import Iterator
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash
from torch import Tensor

from epochfence.system.program_sources import is_program_module
from epochfence.torch.tensors import read_array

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

    def reducer_override(self, value: Any) -> Any:
        state: object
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


def compute_source_digest(value: object, cpu_seconds: float = math.inf) -> int | None:
    """Return a digest that is valid in this process, or None if serializing fails or times out."""
    hasher, deadline = xxhash.xxh3_128(), time.thread_time() + cpu_seconds

    def hash_bytes(data: bytes) -> None:
        if time.thread_time() > deadline:
            raise TimeoutError
        hasher.update(data)

    with suppress(Exception):  # A `__reduce__` method may raise any type.
        _SourcePickler(SimpleNamespace(write=hash_bytes), protocol=5).dump(value)
        return hasher.intdigest()
    return None
