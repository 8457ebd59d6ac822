"""The training thread's waits for work, which it runs only inside library calls."""

import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

from epochfence.errors import StepRefusedError
from epochfence.protocol.rank_messages import Compute, Finish
from epochfence.rank.effects import ApplyUpdate, RestoreState, SaveState
from epochfence.rank.trainer_queue import Item, Task, TrainerQueue

logger = logging.getLogger(__name__)
STALL_LOG_DELAY_SECONDS = 2.0
STALL_LOG_INTERVAL_SECONDS = 30.0
POLL_SECONDS = 0.1

ResultT = TypeVar("ResultT")


class Trainer:
    def __init__(
        self,
        stall_timeout: float | None,
        execute_task: Callable[[ApplyUpdate | SaveState | RestoreState], None],
    ) -> None:
        self._stall_timeout, self._execute_task = stall_timeout, execute_task
        self._condition = threading.Condition()
        self.queue = TrainerQueue()
        self._error: BaseException | None = None
        self._logged_stall: tuple[float, str | None] = (0.0, None)
        self.stall_reason: str | None = "not connected to the group yet"
        self.is_blocked = self.is_running_task = False
        self._has_awaited_commit = False

    @property
    def has_failed(self) -> bool:
        return self._error is not None

    def is_base_saved(self, command: Compute) -> bool:
        with self._condition:
            return self.queue.is_base_saved(command)

    def put_item(self, item: Item) -> None:
        with self._condition:
            self.queue.put_item(item)
            self._condition.notify()

    def submit_task(self, function: Callable[[], ResultT]) -> Future[ResultT]:
        """Queue `function`. Its exception reaches the caller of the library too."""
        future: Future[ResultT] = Future()

        def run_function() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function())
                except BaseException as error:
                    future.set_exception(error)
                    self.fail(error)
                    raise

        self.put_item(run_function)
        return future

    def fail(self, error: BaseException) -> None:
        """Make this and every later wait of the training thread raise `error`."""
        with self._condition:
            self._error = self._error or error
            self._condition.notify()

    def run_until_step(self, *, remove: bool) -> Compute | Finish:
        """Run tasks until a step or the end of the iteration is next, and return it."""
        take_item = partial(self.queue.take_item, keeps_step=not remove)
        while True:
            with self._condition:
                item = self._wait_for_item(take_item, None)
            if isinstance(item, Compute | Finish):
                return item
            self._run_task(item)
            del item  # An update's buffer is reused once nothing references it.

    def run_next_task(self, timeout: float | None = None) -> None:
        """Run the first task, even if steps precede it."""
        with self._condition:
            if (task := None if self._error else self.queue.take_task()) is None:
                self._has_awaited_commit = True
                task = self._wait_for_item(self.queue.take_task, timeout)
        self._run_task(task)

    def take_commit_wait(self) -> bool:
        """Return whether `run_next_task` has blocked since the last call."""
        has_waited, self._has_awaited_commit = self._has_awaited_commit, False
        return has_waited

    def _run_task(self, task: Task) -> None:
        self.is_running_task = True
        try:
            if callable(task):
                task()
            else:
                self._execute_task(task)
        except BaseException as error:
            if isinstance(task, ApplyUpdate | RestoreState):  # The state may be partly updated.
                self.fail(error)
            raise
        finally:
            self.is_running_task = False

    def _wait_for_item(
        self, take_item: Callable[[], ResultT | None], timeout: float | None
    ) -> ResultT:
        started_at = progressed_at = time.monotonic()
        try:
            while True:
                if self._error is not None:
                    raise self._error
                if (item := take_item()) is not None:
                    return item
                now, reason = time.monotonic(), self.stall_reason
                if timeout is not None and now - started_at > timeout:
                    raise StepRefusedError(reason or f"no step was saved for {timeout:g} s")
                if reason is None:
                    progressed_at = now
                else:
                    self._report_stall(reason, now - progressed_at, now)
                self.is_blocked = True
                self._condition.wait(POLL_SECONDS)
        finally:
            self.is_blocked = False

    def _report_stall(self, reason: str, stalled_seconds: float, now: float) -> None:
        if self._stall_timeout is not None and stalled_seconds > self._stall_timeout:
            raise StepRefusedError(reason)
        logged_at, logged_reason = self._logged_stall
        interval = (
            STALL_LOG_INTERVAL_SECONDS if reason == logged_reason else STALL_LOG_DELAY_SECONDS
        )
        if stalled_seconds > STALL_LOG_DELAY_SECONDS and now - logged_at > interval:
            self._logged_stall = (now, reason)
            logger.warning(
                "stalled for %.0f s: %s", stalled_seconds, reason, extra={"cause": reason}
            )
