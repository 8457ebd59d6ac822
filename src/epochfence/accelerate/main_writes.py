"""Fences the files that the main process writes without a method of the Accelerator.

A group may be paused and replaced after it has read `is_main_process`, so its late file must not
replace that of a later step. A file that `open` truncates is published while it is still empty. It
is a new inode, so a late process writes only to one that has been unlinked.
"""

import builtins
import io
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from epochfence.accelerate.epochs import EpochDriver
from epochfence.accelerate.fenced_files import create_staged_path, publish_file
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME


def _is_open_in_process(path: Path) -> bool:
    for descriptor in Path("/proc/self/fd").glob("*"):
        with suppress(OSError):
            if descriptor.samefile(path):
                return True
    return False


class MainProcessWrites:
    def __init__(
        self, needs_fence: Callable[[], bool], driver: EpochDriver, data_directory: Path
    ) -> None:
        self._needs_fence, self._driver = needs_fence, driver
        self._elected_at = 0.0
        """The monotonic time before the service confirmed that this is the main process."""
        self._data_directory = data_directory.resolve()
        self._owner = os.getpid(), threading.get_ident()
        """Other threads and a loader's forked workers cannot wait for a step's outcome."""
        self._restorations = ExitStack()

    def start_redirection(self, elected_at: float) -> None:
        """Replace the functions that open the file, since scripts import their callers by name."""
        self.stop_redirection()
        self._elected_at = elected_at
        for module, name, wrapper in (
            (torch.serialization, "_open_zipfile_writer", self._open_archive),
            (safetensors.torch, "serialize_file", self._serialize_tensors),
            (builtins, "open", self._open_file),
            (io, "open", self._open_file),
        ):
            original = getattr(module, name)
            self._restorations.callback(setattr, module, name, original)
            setattr(module, name, partial(wrapper, original))

    def stop_redirection(self) -> None:
        self._restorations.close()

    @contextmanager
    def _open_archive(self, original: Any, name_or_buffer: Any) -> Iterator[Any]:
        with self._stage_file(name_or_buffer) as staged, original(staged) as archive:
            yield archive

    def _serialize_tensors(
        self, original: Any, tensors: Any, filename: Any, **options: Any
    ) -> None:
        with self._stage_file(filename) as staged:
            original(tensors, staged, **options)

    def _open_file(
        self, original: Any, file: Any, mode: str = "r", *arguments: Any, **keywords: Any
    ) -> Any:
        # `opener` is the sixth argument after `mode`. `tempfile` passes one with a directory.
        if "w" in mode and len(arguments) < 6 and keywords.get("opener") is None:
            keywords["opener"] = self._open_descriptor
        return original(file, mode, *arguments, **keywords)

    def _open_descriptor(self, target: Any, flags: int) -> int:
        with ExitStack() as cleanup:
            with self._stage_file(target) as staged:
                cleanup.callback(os.close, descriptor := os.open(staged, flags, 0o666))
            cleanup.pop_all()
        return descriptor

    def _resolve_output_path(self, target: object) -> Path | None:
        """Return None if `target` is written directly, as a buffer or a device is."""
        is_owner = self._owner == (os.getpid(), threading.get_ident())
        if not (is_owner and isinstance(target, str | os.PathLike) and self._needs_fence()):
            return None
        path = Path(target).resolve()
        if path.is_relative_to(self._data_directory):
            return None
        is_regular = path.is_file() or not path.exists()
        if not is_regular or WORK_DIRECTORY_NAME in path.parts:
            return None
        # An open file, such as a NamedTemporaryFile, keeps its inode, which the script may read.
        return path if os.access(path.parent, os.W_OK) and not _is_open_in_process(path) else None

    @contextmanager
    def _stage_file(self, target: object) -> Iterator[Any]:
        if (path := self._resolve_output_path(target)) is None:
            yield target
        else:
            with create_staged_path(path) as staged:
                yield str(staged)
                if self._driver.confirm_step():
                    publish_file(staged, path, self._driver.is_outdated, self._elected_at)
