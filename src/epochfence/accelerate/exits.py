"""How a script has left its loop. A generator gets the same GeneratorExit in each case."""

import builtins
import dis
import inspect
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from types import FrameType
from typing import Any


def is_leaving_loop(frame: FrameType | None) -> bool:
    """Return whether `frame` closes a generator by leaving its loop, and not by an exception.

    `break` and `return` pop the iterator in an instruction of their own. A wrapper that ends first,
    such as `zip` or `islice`, is popped by the loop's instruction, which hides its own exceptions.
    """
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR:  # A wrapper, such as tqdm.
        frame = frame.f_back
    instruction = frame and dis.opname[frame.f_code.co_code[frame.f_lasti]]
    return instruction in ("POP_TOP", "POP_ITER", "FOR_ITER", "END_FOR")


def _list_exit_bindings() -> list[tuple[dict[str, Any], str]]:
    """Include what the calling modules have bound by `from sys import exit`."""
    callers = {id(frame.f_globals): frame.f_globals for frame, _ in traceback.walk_stack(None)}
    aliases = [
        (namespace, name)
        for namespace in callers.values()
        for name, value in list(namespace.items())
        if value is sys.exit
    ]
    return [(vars(sys), "exit"), (vars(builtins), "exit"), (vars(builtins), "quit"), *aliases]


@contextmanager
def observe_exit_calls(record_exit: Callable[[object], None]) -> Iterator[None]:
    """Pass the code of this thread's `sys.exit` calls to `record_exit`. `atexit` cannot read it."""
    thread = threading.current_thread()

    def call_exit(function: Callable[[object], object], code: object = None) -> None:
        if threading.current_thread() is thread:
            record_exit(code)
        function(code)

    with ExitStack() as restorations:
        for namespace, name in _list_exit_bindings():
            if function := namespace.get(name):
                restorations.callback(namespace.update, {name: function})
                namespace[name] = partial(call_exit, function)
        yield
