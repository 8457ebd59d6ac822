"""What reading a stream needs to know of its items and states. The PyTorch adapter extends it."""

import copy
import io
import json
import pickle
import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import xxhash

from epochfence.errors import ConfigurationError

_COLLECTION_TYPES: dict[str, Any] = {"list": list, "tuple": tuple}


def derive_seed(*keys: int | str) -> int:
    """Return 32 bits, which is all that torch's and numpy's global generators use."""
    return xxhash.xxh32_intdigest(",".join(map(str, keys)).encode())


class _ValuePickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """A tensor's own pickle contains the address of its storage."""
        if hasattr(type(value), "__dlpack__") and not isinstance(value, np.ndarray):
            return np.asarray, (np.asarray(value),)
        return NotImplemented


class ItemHandler:
    def seed_generators(self, seed: int) -> None:
        random.seed(seed)
        np.random.seed(seed)

    @contextmanager
    def isolate_iteration(self) -> Iterator[None]:
        """Hide the effects of a read from the program."""
        states: tuple[Any, Any] = random.getstate(), np.random.get_state()
        try:
            yield
        finally:
            random.setstate(states[0])
            np.random.set_state(states[1])

    def prepare_pass(self, stream: Any, seed: int, pass_index: int) -> None:
        self.seed_generators(derive_seed("pass", seed, pass_index))
        if set_epoch := getattr(stream, "set_epoch", None):
            set_epoch(pass_index)

    def list_generators(self, stream: Any) -> list[Any]:
        """Return those that `prepare_pass` seeds. Each has `get_state` and `manual_seed`."""
        return []

    def create_copier(self) -> Callable[[Any], Any]:
        """Return a function for the consecutive items of a stream, which may refill one object."""
        return copy.deepcopy

    def compute_digest(self, items: list[Any]) -> str:
        pickler = _ValuePickler(output := io.BytesIO(), protocol=5)
        pickler.fast = True  # The memo depends on object identities.
        try:
            pickler.dump(items)
        except Exception as error:
            raise ConfigurationError(f"a stream's item cannot be serialized: {error}") from error
        return xxhash.xxh3_64_hexdigest(output.getvalue())

    def encode_state(self, state: Any) -> bytes:
        """Unlike a pickle, the result runs no code when another process loads it."""
        return json.dumps(self._encode_value(state), separators=(",", ":")).encode()

    def decode_state(self, data: bytes) -> Any:
        return self._decode_value(json.loads(data))

    def _encode_value(self, value: Any) -> Any:
        if isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
            kind = "array" if isinstance(value, np.ndarray) else "scalar"
            return [kind, value.dtype.str, value.shape, value.tobytes().hex()]
        if value is None or isinstance(value, bool | int | float | str):
            return value
        if isinstance(value, bytes):
            return ["bytes", value.hex()]
        if isinstance(value, list | tuple):
            return ["list" if isinstance(value, list) else "tuple", *map(self._encode_value, value)]
        if isinstance(value, dict):
            return ["dict", *([*map(self._encode_value, item)] for item in value.items())]
        raise ConfigurationError(
            f"a stream's state_dict() holds a {type(value).__name__}; expected numbers, strings, "
            "bytes, arrays, and lists, tuples or dicts of them"
        )

    def _decode_value(self, value: Any) -> Any:
        match value:
            case ["array" | "scalar" as kind, dtype, shape, data]:
                array = np.frombuffer(bytearray.fromhex(data), dtype).reshape(shape)
                return array if kind == "array" else array[()]
            case ["bytes", data]:
                return bytes.fromhex(data)
            case ["dict", *items]:
                return {self._decode_value(key): self._decode_value(item) for key, item in items}
            case [kind, *items]:
                return _COLLECTION_TYPES[kind](map(self._decode_value, items))
        return value
