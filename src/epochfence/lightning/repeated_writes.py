"""Keeps a repeated `training_step` from writing later weights into its original call's files."""

import builtins
import io
import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any

import torch


def _is_protected(thread: threading.Thread, target: Any) -> bool:
    is_path = isinstance(target, str | os.PathLike)
    return is_path and threading.current_thread() is thread and os.path.isfile(target)


def _open_archive(thread: threading.Thread, original: Any, target: Any) -> Any:
    return original(os.devnull if _is_protected(thread, target) else target)


def _serialize_tensors(
    thread: threading.Thread, original: Any, tensors: Any, filename: Any, **keywords: Any
) -> None:
    if not _is_protected(thread, filename):
        original(tensors, filename, **keywords)


def _open_file(
    thread: threading.Thread,
    handles: list[tuple[Any, str]],
    original: Any,
    file: Any,
    mode: str = "r",
    *arguments: Any,
    **keywords: Any,
) -> Any:
    has_opener = len(arguments) >= 6 or "opener" in keywords  # It is the sixth after `mode`.
    is_write_only = "+" not in mode and ("w" in mode or "a" in mode)
    if has_opener or not (is_write_only and _is_protected(thread, file)):
        return original(file, mode, *arguments, **keywords)
    keywords["opener"] = lambda *_: os.memfd_create("discarded-write")
    handle = original(file, mode, *arguments, **keywords)
    handles.append((handle, os.path.abspath(file)))
    return handle


def _reconnect_handles(handles: list[tuple[Any, str]]) -> None:
    """A handle that the program keeps, as for a log, writes to the real file from now on."""
    for handle, path in handles:
        if not handle.closed:
            handle.flush()
            with open(path, "ab" if "a" in handle.mode else "wb") as file:
                os.dup2(file.fileno(), handle.fileno(), inheritable=False)


@contextmanager
def skip_repeated_writes() -> Iterator[None]:
    """Discard this thread's writes to existing files by `torch.save`, safetensors and `open`."""
    thread = threading.current_thread()
    handles: list[tuple[Any, str]] = []
    wrappers: list[tuple[Any, str, Any]] = [
        (torch.serialization, "_open_zipfile_writer", partial(_open_archive, thread)),
        (builtins, "open", partial(_open_file, thread, handles)),
        (io, "open", partial(_open_file, thread, handles)),
    ]
    with suppress(ImportError):
        import safetensors.torch

        wrappers.append((safetensors.torch, "serialize_file", partial(_serialize_tensors, thread)))
    with ExitStack() as restorations:
        restorations.callback(_reconnect_handles, handles)
        for module, name, wrapper in wrappers:
            original = getattr(module, name)
            restorations.callback(setattr, module, name, original)
            setattr(module, name, partial(wrapper, original))
        yield
