"""How a script has left its loop. A generator gets the same GeneratorExit in each case."""

import builtins
import dis
import inspect
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from types import FrameType


def is_leaving_loop(frame: FrameType | None) -> bool:
    """Return whether `frame` closes a generator by `break` or `return`, and not by an exception.

    Only the former pop the iterator in an instruction of their own.
    """
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR:  # A wrapper, such as tqdm.
        frame = frame.f_back
    instruction = frame and dis.opname[frame.f_code.co_code[frame.f_lasti]]
    return instruction in ("POP_TOP", "POP_ITER")


@contextmanager
def observe_exit_calls(record_exit: Callable[[object], None]) -> Iterator[None]:
    """Pass the code of this thread's `sys.exit` calls to `record_exit`. `atexit` cannot read it."""
    thread = threading.current_thread()

    def call_exit(function: Callable[[object], object], code: object = None) -> None:
        if threading.current_thread() is thread:
            record_exit(code)
        function(code)

    with ExitStack() as restorations:
        for module, name in ((sys, "exit"), (builtins, "exit"), (builtins, "quit")):
            if function := getattr(module, name, None):
                restorations.callback(setattr, module, name, function)
                setattr(module, name, partial(call_exit, function))
        yield
