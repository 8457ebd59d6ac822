"""The values that an epoch's start has assigned to the model's modules and the loader's objects.

A repetition of that code may read a state that the epoch's steps have advanced. No rule can tell
which state it needs, so its results are saved instead: a small value itself, and a digest of a
larger one. They replace or refuse the other results of a repetition.
"""

import logging
import os
from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from xxhash import xxh3_64_hexdigest

from epochfence.errors import create_unsaved_change_error
from epochfence.frameworks.attribute_assignments import (
    find_loader_objects,
    get_attribute,
    observe_assignments,
    use_attribute_values,
)
from epochfence.torch.auxiliary.json_values import format_value, parse_value
from epochfence.torch.checks.module_state import describe_paths
from epochfence.torch.model.parameters import strip_wrappers

logger = logging.getLogger(__name__)
MAX_VALUE_COUNT, MAX_TOTAL_LENGTH = 64, 1536
"""The epoch's first step carries them, and may change only 4 KiB after compression."""
MAX_VALUE_LENGTH, MAX_VALUE_ITEM_COUNT = 128, 16
MAX_DIGEST_ITEM_COUNT, MAX_DIGEST_BYTES = 1024, 256 << 10
"""Each step computes the digests again."""
RECORD_KEY = "epoch_start_values"
_DIGEST_PREFIX = "#"
_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, np.int64, np.float32, np.float64})
_HANDLE_TYPES = (int, str, list, tuple, dict)
_TENSOR_DTYPES = (torch.float32, torch.float64, torch.int32, torch.int64, torch.bool)


def _count_items(root: object) -> int | None:
    """Return None unless `root` is a scalar, or a bounded tree of plain containers and scalars.

    A file's path counts as no scalar, since it may belong to one group or machine.
    """
    pending, count = deque[Any]([root]), 1
    while pending:
        if type(value := pending.popleft()) in (list, tuple, dict):
            if (count := count + len(value)) > MAX_DIGEST_ITEM_COUNT:
                return None
            pending.extend([*value, *value.values()] if type(value) is dict else value)
        elif type(value) not in _SCALAR_TYPES or (type(value) is str and os.sep in value):
            return None
    return count


def _compute_digest(data: bytes) -> str:
    return _DIGEST_PREFIX + xxh3_64_hexdigest(data)[:8]


def _encode_result(value: Any) -> str:
    """Return the JSON of a small value, the digest of a larger one, or else an empty string."""
    if type(value) is Tensor:
        is_plain = value.layout is torch.strided and not (value.is_meta or value.requires_grad)
        if not is_plain or value.is_nested or value.nbytes > MAX_DIGEST_BYTES:
            return ""
        if not 0 < value.numel() <= MAX_VALUE_ITEM_COUNT or value.dtype not in _TENSOR_DTYPES:
            is_float = value.dtype in (torch.bfloat16, torch.float16)
            if not (is_float or value.dtype in _TENSOR_DTYPES):
                return ""
            return _encode_result((value.float() if is_float else value).numpy(force=True))
    elif type(value) is np.ndarray:
        is_plain = value.dtype.kind in "biuf" and value.nbytes <= MAX_DIGEST_BYTES
        return _compute_digest(repr(value.shape).encode() + value.tobytes()) if is_plain else ""
    elif (count := _count_items(value)) is None:
        return ""
    elif count > MAX_VALUE_ITEM_COUNT + 1:
        return _compute_digest(repr(value).encode())
    text = format_value(value)
    return text if len(text) <= MAX_VALUE_LENGTH else _compute_digest(text.encode())


def _is_restorable(text: str) -> bool:
    return bool(text) and not text.startswith(_DIGEST_PREFIX)


class EpochStartValues:
    def __init__(self, model: nn.Module, values: dict[str, Any]) -> None:
        """`values` is saved with each step."""
        self._values = values
        self.derived_attributes: Collection[str] = ()
        """The patterns of the paths that keep the result of a repetition."""
        self.refuses_differences = True
        self._loader: object = None
        self._modules = {
            strip_wrappers(name): module
            for name, module in model.named_modules(prefix="model")
            if not any(c.__module__ == "torchmetrics.metric" for c in type(module).__mro__)
        }
        self._owners: dict[str, object] = dict(self._modules)
        self._results: dict[str, str] = {}
        """By path, what this process's latest start of an epoch has left."""
        self._previous_values: dict[str, object] = {}

    def attach_loader(self, loader: object) -> None:
        self._loader, self._owners = loader, {**self._modules, **find_loader_objects(loader)}

    def copy_results(self, other: "EpochStartValues") -> None:
        """`other` has recorded a start of this process before the job's loop existed."""
        self._results = dict(other._results)

    def _encode_path(self, path: str) -> str:
        name, _, key = path.rpartition(".")
        return _encode_result(get_attribute(self._owners.get(name), key))

    def _get_saved_results(self, epoch: int) -> Mapping[str, str]:
        """A release before 0.7.0 has saved none."""
        record = self._values.get(RECORD_KEY)
        return record["results"] if record and record["epoch"] == epoch else {}

    @contextmanager
    def _collect_results(self) -> Iterator[dict[str, object]]:
        self.attach_loader(self._loader)
        with observe_assignments(self._owners) as previous_values:
            yield previous_values
        self._results = {path: self._encode_path(path) for path in sorted(previous_values)}

    @contextmanager
    def record_values(self, epoch: int) -> Iterator[None]:
        """Wraps the start of `epoch`, before its first step."""
        self._values.pop(RECORD_KEY, None)
        with self._collect_results() as previous_values:
            yield
        self._previous_values = {} if epoch else previous_values
        results: dict[str, str] = {}
        remaining_length = MAX_TOTAL_LENGTH
        for path, text in sorted(self._results.items(), key=lambda entry: len(entry[1])):
            if text and len(text) <= remaining_length and len(results) < MAX_VALUE_COUNT:
                results[path], remaining_length = text, remaining_length - len(text)
        if results:
            self._values[RECORD_KEY] = {"epoch": epoch, "results": results}

    @contextmanager
    def restore_values(
        self, epoch: int, repeat_start: Callable[[], None] | None = None
    ) -> Iterator[None]:
        """Wraps a repeated start of `epoch`. `repeat_start` runs it again with the same state."""
        saved = self._get_saved_results(epoch)
        with self._collect_results() as previous_values:
            contents = self._encode_loader_contents(saved)
            yield
            handle_paths = self._find_handles(saved.keys() & previous_values, saved, repeat_start)
        for path, text in self._encode_loader_contents(saved).items():
            if contents.get(path) != text:  # Unless it is assigned, it has changed in place.
                self._results.setdefault(path, "")
        paths = [path for path in self._find_differences(saved) if path not in handle_paths]
        if self.refuses_differences:
            self._refuse_differences(epoch, paths, saved)
        for path in (each for each in paths if _is_restorable(saved[each])):
            logger.warning(
                "the repeated start of epoch %d has assigned %s=%s; keeping the job's value %s "
                "until the next assignment; if it is valid only in one process, name it in "
                "derived_attributes=",
                *(epoch, path, self._results[path] or "an object", saved[path]),
            )
            name, _, key = path.rpartition(".")
            setattr(self._owners[name], key, parse_value(saved[path]))
            self._results[path] = saved[path]

    def _find_handles(
        self, paths: set[str], saved: Mapping[str, str], repeat_start: Callable[[], None] | None
    ) -> set[str]:
        """A module's value that changes in each call, such as a task's id, is the process's own."""
        results = {}
        for path in paths:
            name, _, key = path.rpartition(".")
            is_candidate = type(get_attribute(self._modules.get(name), key)) in _HANDLE_TYPES
            if is_candidate and (text := self._encode_path(path)) != saved[path]:
                results[path] = text
        if results and repeat_start:
            repeat_start()
        return {path for path, text in results.items() if self._encode_path(path) != text}

    def _is_declared(self, path: str) -> bool:
        return any(fnmatchcase(path, pattern) for pattern in self.derived_attributes)

    def _encode_loader_contents(self, saved: Mapping[str, str]) -> dict[str, str]:
        """Cover all attributes of the loader's objects that have a `saved` result."""
        names = {path.rpartition(".")[0] for path in saved} - self._modules.keys()
        return {
            f"{name}.{key}": _encode_result(value)
            for name in names & self._owners.keys()
            for key, value in list(vars(self._owners[name]).items())
        }

    def _find_differences(self, saved: Mapping[str, str]) -> list[str]:
        paths = (path for path, text in self._results.items() if saved.get(path, text) != text)
        return [path for path in paths if not self._is_declared(path)]

    def has_other_values(self, epoch: int) -> bool:
        """Return whether the job's start of `epoch` had other results than this process's."""
        return bool(self._find_differences(self._get_saved_results(epoch)))

    def _refuse_differences(self, epoch: int, paths: list[str], saved: Mapping[str, str]) -> None:
        """A loader's object must not keep a new table or transform beside a restored value."""
        owners = {path.rpartition(".")[0] for path in paths} - self._modules.keys()
        unknown_paths = [
            path
            for path, text in self._results.items()
            if not text and path.rpartition(".")[0] in owners
        ]
        lost_paths = [
            path
            for path in (*unknown_paths, *(p for p in paths if not _is_restorable(saved[p])))
            if not self._is_declared(path)
        ]
        if lost_paths:
            raise create_unsaved_change_error(
                f"the start of epoch {epoch} was repeated with the state of a later step, and has "
                f"assigned other values than before to {describe_paths(paths)}, but the job cannot "
                f"restore {describe_paths(lost_paths)}; derive them from the epoch's index or from "
                "a saved value that only the epoch's end changes, and repeat the command; to "
                f"continue this epoch with the new values, pass derived_attributes={paths}"
            )

    def discard_changed_values(self) -> None:
        """Call before a submission. The epoch's start may be what restores another hook's value."""
        if record := self._values.get(RECORD_KEY):
            # A timestamp differs between the groups, which must still propose equal changes.
            results = {
                path: text
                for path, text in record["results"].items()
                if self._encode_path(path) == self._results.get(path, text)
            }
            self._values[RECORD_KEY] = {**record, "results": results}

    def use_previous_values(self) -> AbstractContextManager[None]:
        """Undo the assignments of the start of epoch 0 for a block."""
        return use_attribute_values(self._owners, self._previous_values)
