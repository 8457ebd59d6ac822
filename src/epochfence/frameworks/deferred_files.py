"""Holds back what a repeated call writes through `open`, until the call has ended."""

import builtins
import io
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from typing import IO, Any


@dataclass
class _DeferredFile:
    path: str
    mode: str
    handle: IO[Any]
    """The caller's file object, whose descriptor refers to `content`."""
    content: IO[bytes]

    def complete_write(self, *, is_discarded: bool) -> None:
        """A handle that the caller keeps, as for a log, writes to the real file from now on."""
        if self.handle.closed and is_discarded:
            return
        with open(self.path, "ab" if "a" in self.mode else "wb") as file:
            if not self.handle.closed:
                self.handle.flush()
                os.dup2(file.fileno(), self.handle.fileno(), inheritable=False)
            if not is_discarded:
                self.content.seek(0)
                shutil.copyfileobj(self.content, file)


@contextmanager
def defer_writes(
    should_defer: Callable[[str, str], bool], is_discarded: Callable[[], bool]
) -> Iterator[None]:
    """`should_defer` gets the path and the mode of each file that is opened for writing only."""
    files: list[_DeferredFile] = []

    def open_file(
        original: Any, file: Any, mode: str = "r", *arguments: Any, **keywords: Any
    ) -> Any:
        # `opener` is the sixth argument after `mode`.
        has_opener = len(arguments) >= 6 or "opener" in keywords
        is_write_only = "+" not in mode and ("w" in mode or "a" in mode)
        if has_opener or not (is_write_only and isinstance(file, str | os.PathLike)):
            return original(file, mode, *arguments, **keywords)
        path = os.path.abspath(file)
        is_new = os.path.isdir(os.path.dirname(path)) and not os.path.exists(path)
        if not ((is_new or os.path.isfile(path)) and should_defer(path, mode)):
            return original(file, mode, *arguments, **keywords)
        # The audit event of `TemporaryFile` would look like the caller's own truncating write.
        descriptor, temporary_path = tempfile.mkstemp()
        os.unlink(temporary_path)
        content = contents.enter_context(original(descriptor, "rb"))
        keywords["opener"] = lambda *_: os.dup(content.fileno())
        handle = original(file, mode, *arguments, **keywords)
        files.append(_DeferredFile(path, mode, handle, content))
        return handle

    with ExitStack() as contents:
        try:
            with ExitStack() as restorations:
                for module in (builtins, io):
                    restorations.callback(setattr, module, "open", module.open)
                    vars(module)["open"] = partial(open_file, module.open)
                yield
        finally:
            for deferred in files:
                deferred.complete_write(is_discarded=is_discarded())
