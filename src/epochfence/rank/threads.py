"""The threads that run a rank's work, and the ordering between them.

The training thread alone changes the state. One state thread reads it while user code runs. A pool
hashes and writes what is not part of the state.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

from epochfence.rank.trainer import Trainer

POOL_THREAD_COUNT = 6

ResultT = TypeVar("ResultT")


class RankThreads:
    def __init__(self, trainer: Trainer, fail: Callable[[BaseException], None]) -> None:
        """`fail` gets the exception of any background task."""
        self._trainer, self._fail = trainer, fail
        self.take_commit_wait = trainer.take_commit_wait
        self._pool = ThreadPoolExecutor(POOL_THREAD_COUNT, "epochfence-pool")
        self._state_thread = ThreadPoolExecutor(1, "epochfence-state")
        self._state_task: Future[Any] | None = None
        self._state_lock = threading.Lock()

    def _check_future(self, future: Future[Any]) -> None:
        if not future.cancelled() and (error := future.exception()) is not None:
            self._fail(error)

    def run_in_pool(self, function: Callable[[], ResultT]) -> Future[ResultT]:
        future = self._pool.submit(function)
        future.add_done_callback(self._check_future)
        return future

    def read_state(self, function: Callable[[], ResultT]) -> Future[ResultT]:
        """Run `function` in the background. The state does not change before it returns."""
        with self._state_lock:
            future = self._state_task = self._state_thread.submit(function)
        future.add_done_callback(self._check_future)
        return future

    def wait_for_readers(self) -> None:
        if (task := self._state_task) is not None:
            task.result()

    def run_on_trainer(self, function: Callable[[], ResultT]) -> Future[ResultT]:
        def change_state() -> ResultT:
            self.wait_for_readers()
            return function()

        return self._trainer.submit_task(change_state)

    def close(self) -> None:
        self._state_thread.shutdown()
        self._pool.shutdown(cancel_futures=True)
