"""Passes the main process's `torch.save` and safetensors files to the job's output writer.

A group may be paused and replaced after it has read `is_main_process`. The writer then keeps its
late file from replacing that of a later step.
"""

import os
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from epochfence.frameworks.output import OutputWriter
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME, create_temporary_directory


class MainProcessWrites:
    def __init__(
        self,
        may_publish: Callable[[], bool],
        write_output: Callable[[Callable[[OutputWriter], None]], None],
        group: int,
    ) -> None:
        self._may_publish, self._write_output, self._group = may_publish, write_output, group
        self._owner = os.getpid(), threading.get_ident()
        """Other threads and a loader's forked workers cannot wait for a step's outcome."""
        self._restorations = ExitStack()

    def start_redirection(self) -> None:
        """Replace the functions that open the file, since scripts import their callers by name."""
        self.stop_redirection()
        for module, name, wrapper in (
            (torch.serialization, "_open_zipfile_writer", self._open_archive),
            (safetensors.torch, "serialize_file", self._serialize_tensors),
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

    def _resolve_output_path(self, target: object) -> Path | None:
        """Return None if `target` is written directly, as a buffer or a device is."""
        is_owner = self._owner == (os.getpid(), threading.get_ident())
        if not (is_owner and isinstance(target, str | os.PathLike) and self._may_publish()):
            return None
        path = Path(target).resolve()
        is_regular = path.is_file() or (path.parent.is_dir() and not path.exists())
        return path if is_regular and WORK_DIRECTORY_NAME not in path.parts else None

    @contextmanager
    def _stage_file(self, target: object) -> Iterator[object]:
        if (path := self._resolve_output_path(target)) is None:
            yield target
            return
        with create_temporary_directory(path.parent, self._group) as directory:
            yield (staged := str(directory / path.name))
            self._write_output(lambda writer: writer.write_path(path, partial(shutil.move, staged)))
