"""Keeps a repeated hook from writing the weights of a later step into its original call's file.

The hooks at the start of an epoch or a step are repeated after a fault, with their original
counters but with later weights. If such a call has read the weights, its `torch.save` to a path is
skipped, like the framework's own writes, and so is what it appends to a file. No other write can be
skipped without breaking the code that follows it, so it is refused, already in the original call.
So is the start of a thread or a process, which may write after the call.
"""

import os
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache, wraps
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.frameworks.deferred_files import defer_writes

_FRAMEWORK_PACKAGES = ("lightning.", "transformers.")
_HELPER_THREAD_PACKAGES = ("tqdm.", "multiprocessing.", "torch.utils.data.", "torch._")
"""Their threads serve a progress bar, a loader or the compiler, and write no output."""
_METADATA_FUNCTIONS = frozenset(
    {"__set__", "__hash__", "__len__", "requires_grad_", "register_hook", "is_floating_point"}
    | {"numel", "nelement", "size", "dim", "element_size"}
)


@dataclass
class _HookCall:
    name: str
    is_repeated: bool
    is_start_hook: bool = True
    """False for a forward pass, which may also fill a cache of files."""
    has_read_weights: bool = False
    side_effect: str | None = None
    """Describes the call's last action that a repeated call could not skip."""

    def check_writes(self) -> None:
        if self.is_start_hook and self.has_read_weights and self.side_effect is not None:
            raise create_unsaved_change_error(
                f"{self.name} reads the weights and {self.side_effect}, but a fault "
                "repeats that hook with the weights of a later step; pass the path to torch.save, "
                "save_checkpoint or save_model, or write in a hook at the end of a step or an "
                "epoch; if a repeated write is harmless, set the option idempotent_start_hooks=True"
            )

    def skips_save(self, target: object) -> bool:
        if not (self.is_repeated and isinstance(target, str | os.PathLike)):
            return False
        return self.has_read_weights if self.is_start_hook else os.path.exists(target)

    def should_defer(self, path: str, mode: str) -> bool:
        if _current_call.get() is not self:
            return False
        return "a" in mode if self.is_start_hook else os.path.exists(path)

    def record_side_effect(self, description: str) -> None:
        self.side_effect = description
        self.check_writes()

    def record_read(self) -> None:
        self.has_read_weights = True
        self.check_writes()


_current_call: ContextVar[_HookCall | None] = ContextVar("hook_call", default=None)


@contextmanager
def _set_current_call(call: _HookCall | None) -> Iterator[None]:
    token = _current_call.set(call)
    try:
        yield
    finally:
        _current_call.reset(token)


@contextmanager
def suspend_hook_guard() -> Iterator[None]:
    """Wraps code that a hook calls, but that runs only on a saved step or is not repeated."""
    with _set_current_call(None):
        yield


class _WeightReadDetector(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if torch.compiler.is_compiling():
            return result
        if (call := _current_call.get()) and not call.has_read_weights:
            name = getattr(func, "__name__", "")
            is_metadata = name in _METADATA_FUNCTIONS or (
                name == "__get__" and not isinstance(result, torch.Tensor)
            )
            operands = () if is_metadata else tree_leaves((args, kwargs))
            if any(isinstance(each, nn.Parameter) for each in operands):
                call.record_read()
        return result


def _record_write(path: Any) -> None:
    if (call := _current_call.get()) is None or isinstance(path, int):
        return
    path = os.fsdecode(path)
    is_device = os.path.exists(path) and not (os.path.isfile(path) or os.path.isdir(path))
    if not (is_device or path.endswith((".pyc", ".lock"))):
        call.record_side_effect(f"writes {path}")


def _record_start(description: str) -> None:
    if (call := _current_call.get()) and not torch.compiler.is_compiling():
        call.record_side_effect(description)


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open":
        if arguments[2] & os.O_TRUNC:  # Appending, as to a log, replaces nothing.
            _record_write(arguments[0])
    elif event == "os.rename":
        _record_write(arguments[1])
    elif event in ("subprocess.Popen", "os.system"):
        _record_start("starts a process")


@cache
def _intercept_torch_save() -> None:
    """It opens its file in native code, without an audit event."""
    open_writer = torch.serialization._open_zipfile_writer

    def open_writer_unless_repeated(target: Any) -> Any:
        call = _current_call.get()
        is_skipped = call is not None and call.skips_save(target)
        with suspend_hook_guard():
            return open_writer(os.devnull if is_skipped else target)

    vars(torch.serialization)["_open_zipfile_writer"] = open_writer_unless_repeated


@cache
def _intercept_safetensors() -> None:
    with suppress(ImportError):
        import safetensors.torch

        serialize_file = vars(safetensors.torch)["serialize_file"]

        def serialize_unless_repeated(tensors: Any, filename: Any, **keywords: Any) -> Any:
            call = _current_call.get()
            if call and not call.is_start_hook and call.skips_save(filename):
                return None
            _record_write(filename)
            return serialize_file(tensors, filename, **keywords)

        vars(safetensors.torch)["serialize_file"] = serialize_unless_repeated


@cache
def _install_audit_hook() -> None:
    """An audit hook is permanent and slows `id()`, so only a program with start hooks gets it."""
    sys.addaudithook(_handle_audit_event)
    start_thread = threading.Thread.start  # Python 3.11 has no audit event for it.

    @wraps(start_thread)
    def record_and_start(thread: threading.Thread) -> None:
        owner = getattr(thread, "_target", None) or type(thread)
        if not str(getattr(owner, "__module__", "")).startswith(_HELPER_THREAD_PACKAGES):
            _record_start("starts a thread")
        start_thread(thread)

    threading.Thread.start = record_and_start  # type: ignore[method-assign, assignment]


@contextmanager
def _intercept_writes(call: _HookCall) -> Iterator[None]:
    _intercept_torch_save()
    _intercept_safetensors()
    deferral: AbstractContextManager[None] = nullcontext()
    if call.is_repeated:
        deferral = defer_writes(
            call.should_defer, lambda: call.has_read_weights or not call.is_start_hook
        )
    with deferral, _set_current_call(call):
        yield


def skip_repeated_writes(hook_name: str) -> AbstractContextManager[None]:
    """Wraps a repeated forward pass, so that it changes no existing file."""
    return _intercept_writes(_HookCall(hook_name, is_repeated=True, is_start_hook=False))


@contextmanager
def _guard_call(call: _HookCall, optimizers: Iterable[Optimizer]) -> Iterator[None]:
    _install_audit_hook()
    with ExitStack() as handles, _intercept_writes(call), _WeightReadDetector():
        for optimizer in optimizers:
            handles.enter_context(optimizer.register_state_dict_pre_hook(_record_optimizer_read))
        yield
    call.check_writes()  # The hook may have caught the error.


def _record_optimizer_read(_: Optimizer) -> None:
    if call := _current_call.get():
        call.record_read()


class StartHookGuard:
    def __init__(self, idempotent_start_hooks: object) -> None:
        if not isinstance(idempotent_start_hooks, bool):
            raise ConfigurationError(f"{idempotent_start_hooks=} is neither True nor False")
        self._is_enabled = not idempotent_start_hooks

    def guard_hooks(
        self,
        hook_name: str,
        owners: Iterable[object],
        optimizers: Iterable[Optimizer],
        *,
        is_repeated: bool,
    ) -> AbstractContextManager[None]:
        """Wraps the calls of the method `hook_name` of `owners`, if the program defines one."""
        modules = (getattr(getattr(each, hook_name, None), "__module__", "") for each in owners)
        if self._is_enabled and not all(str(m).startswith(_FRAMEWORK_PACKAGES) for m in modules):
            return _guard_call(_HookCall(hook_name, is_repeated), optimizers)
        return nullcontext()
