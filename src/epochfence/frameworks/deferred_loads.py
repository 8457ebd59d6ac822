"""Lets the loads of an object cancel each other while none of the program's code runs.

The Replica undoes a step's change at the submission, and loads it again in the update. A program's
`load_state_dict` may replace objects that its loader holds, so it must not be called for that pair.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any


class DeferredLoads:
    def __init__(self, load_state: Callable[[Any], None] = lambda _: None) -> None:
        self._load_state, self._is_deferring = load_state, False
        self.pending_state: Any = None
        """The argument of the last deferred load, which the object's `state_dict` must return."""

    def request_load(self, state: Any) -> None:
        self.pending_state = state
        if not self._is_deferring:
            self.apply_pending_load()

    def apply_pending_load(self) -> None:
        state, self.pending_state = self.pending_state, None
        if state is not None:
            self._load_state(state)

    @contextmanager
    def defer_loads(self) -> Iterator[None]:
        """Inside the block, call `apply_pending_load` before any of the program's code."""
        was_deferring, self._is_deferring = self._is_deferring, True
        try:
            yield
        finally:
            self._is_deferring = was_deferring
            if not was_deferring:
                self.apply_pending_load()

    def wrap_callback(self, callback: Callable[[Any], object]) -> Callable[[Any], None]:
        """The program's callback sees the object with the last requested state."""

        def run_callback(argument: Any) -> None:
            self.apply_pending_load()
            callback(argument)

        return run_callback
