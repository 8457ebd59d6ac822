"""Bounds the wait for a request to a store, without failing on a store that is only slow.

A request to a hung mount cannot be cancelled, so each runs on a daemon thread. One that has timed
out keeps running beside its repetition. If it succeeds, its duration lengthens later timeouts.
"""

import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import cache
from typing import TypeVar

ATTEMPT_COUNT = 3
MAX_TIMEOUT_FACTOR = 16
MAX_RUNNING_REQUEST_COUNT = 256
DURATION_DECAY = 0.9
POLL_SECONDS = 0.5

_Result = TypeVar("_Result")


class RequestRunner:
    """Thread-safe."""

    def __init__(self, timeout_seconds: float) -> None:
        self._min_seconds, self._recent_seconds = timeout_seconds, 0.0
        self._slots = threading.BoundedSemaphore(MAX_RUNNING_REQUEST_COUNT)

    @property
    def timeout_seconds(self) -> float:
        return max(self._min_seconds, 2 * self._recent_seconds)

    def _start_attempt(self, request: Callable[[], _Result]) -> Future[_Result]:
        future: Future[_Result] = Future()

        def run_attempt() -> None:
            started_at = time.monotonic()
            try:
                result = request()
            except BaseException as error:
                future.set_exception(error)
            else:
                seconds = max(time.monotonic() - started_at, DURATION_DECAY * self._recent_seconds)
                self._recent_seconds = min(seconds, MAX_TIMEOUT_FACTOR * self._min_seconds / 2)
                future.set_result(result)
            finally:
                self._slots.release()

        if not self._slots.acquire(blocking=False):
            raise TimeoutError(f"{MAX_RUNNING_REQUEST_COUNT} earlier requests have no answer yet")
        try:
            threading.Thread(target=run_attempt, name="epochfence-request", daemon=True).start()
        except RuntimeError:  # The process is at its limit on threads.
            self._slots.release()
            raise
        return future

    def run_request(self, request: Callable[[], _Result], cancelled: threading.Event) -> _Result:
        """Return the first answer to `request`, which must be repeatable. Raises TimeoutError."""
        attempts, started_at = list[Future[_Result]](), time.monotonic()
        for _ in range(ATTEMPT_COUNT):
            attempts.append(self._start_attempt(request))
            attempt_started_at = time.monotonic()
            while (seconds := attempt_started_at + self.timeout_seconds - time.monotonic()) > 0:
                if done := wait(attempts, min(seconds, POLL_SECONDS), FIRST_COMPLETED).done:
                    return done.pop().result()
                if cancelled.is_set():
                    raise TimeoutError("the request was cancelled")
        raise TimeoutError(f"a request has had no answer for {time.monotonic() - started_at:.0f} s")


@cache
def get_request_runner(url: str, timeout_seconds: float) -> RequestRunner:
    """All clients of `url` in this process share what they learn of its speed."""
    return RequestRunner(timeout_seconds)
