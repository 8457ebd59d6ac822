"""Changes memory as a hardware fault does, regardless of an array's write flag."""

from types import SimpleNamespace

import numpy as np

from epochfence.state.memory import Array


def create_writable_alias(array: Array) -> Array:
    """Return a writable array on the memory of `array`, which must outlive it."""
    interface = {**array.__array_interface__, "data": (array.ctypes.data, False)}
    return np.asarray(SimpleNamespace(__array_interface__=interface)).view(array.dtype)
