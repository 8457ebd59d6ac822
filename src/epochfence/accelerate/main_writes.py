"""Passes the main process's files to the job's output writer.

A group may be paused and replaced after it has read `is_main_process`. The writer then keeps its
late file from replacing that of a later step. A file that `open` truncates is published while it is
still empty. It is a new inode, so a late process writes only to one that has been unlinked.
"""

import builtins
import io
import os
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from epochfence.frameworks.output import OutputWriter, read_record
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME, create_temporary_directory


def _is_open_in_process(path: Path) -> bool:
    for descriptor in Path("/proc/self/fd").glob("*"):
        with suppress(OSError):
            if descriptor.samefile(path):
                return True
    return False


def _is_replaceable(path: Path) -> bool:
    """A file that `tempfile` has created keeps its inode, since the script may read that."""
    if not os.access(path.parent, os.W_OK):
        return False
    if not path.exists() or read_record(path):
        return True
    return path.stat().st_size > 0 and not _is_open_in_process(path)


class MainProcessWrites:
    def __init__(
        self,
        may_publish: Callable[[], bool],
        is_training: Callable[[], bool],
        write_output: Callable[[Callable[[OutputWriter], None]], None],
        group: int,
        data_directory: Path,
    ) -> None:
        self._may_publish, self._write_output, self._group = may_publish, write_output, group
        self._is_training = is_training
        """After the last step, no later step can have written a file."""
        self._data_directory = data_directory.resolve()
        self._owner = os.getpid(), threading.get_ident()
        """Other threads and a loader's forked workers cannot wait for a step's outcome."""
        self._restorations = ExitStack()

    def start_redirection(self) -> None:
        """Replace the functions that open the file, since scripts import their callers by name."""
        self.stop_redirection()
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
            with self._stage_file(target if self._is_training() else None) as staged:
                cleanup.callback(os.close, descriptor := os.open(staged or target, flags, 0o666))
            cleanup.pop_all()
        return descriptor

    def _resolve_output_path(self, target: object) -> Path | None:
        """Return None if `target` is written directly, as a buffer or a device is."""
        is_owner = self._owner == (os.getpid(), threading.get_ident())
        if not (is_owner and isinstance(target, str | os.PathLike) and self._may_publish()):
            return None
        path = Path(target).resolve()
        if path.is_relative_to(self._data_directory):
            return None
        is_regular = path.is_file() or (path.parent.is_dir() and not path.exists())
        if not is_regular or WORK_DIRECTORY_NAME in path.parts:
            return None
        return path if _is_replaceable(path) else None

    @contextmanager
    def _stage_file(self, target: object) -> Iterator[Any]:
        if (path := self._resolve_output_path(target)) is None:
            yield target
            return
        with create_temporary_directory(path.parent, self._group) as directory:
            yield (staged := str(directory / path.name))
            with suppress(FileNotFoundError):
                shutil.copymode(path, staged)
            self._write_output(lambda writer: writer.write_path(path, partial(shutil.move, staged)))
