"""Runs the exchanges of all downloads of one fetcher on a bounded number of threads."""

import threading
from collections.abc import Callable
from queue import Empty, Queue

from epochfence.healing.exchange import ConnectionPool, Exchange
from epochfence.healing.sources import SourceIndex
from epochfence.protocol.records import Address

MAX_THREAD_COUNT = 26
MAX_THREADS_PER_SOURCE = 16
"""A source that freezes blocks its threads until their timeout, so some must remain for others."""
MAX_UNRESPONSIVE_THREAD_COUNT = 16
"""A request to an unresponsive source is only started while fewer threads are busy."""
THREAD_IDLE_SECONDS = 2.0

_Task = tuple[Exchange, Callable[[Exchange], None]]


class ExchangeRunner:
    """Thread-safe. An unresponsive source blocks one more thread, however many downloads ask it.

    Their exchanges are *deferred*: they start once the source answers, or share its timeout.
    """

    def __init__(self, connections: ConnectionPool, sources: SourceIndex) -> None:
        self._connections, self._sources = connections, sources
        self._lock = threading.Lock()
        self._tasks: Queue[_Task] = Queue()
        self._thread_count = self._task_count = 0
        """The latter includes the tasks that are running."""
        self._started: dict[Address, list[Exchange]] = {}
        self._deferred: dict[Address, list[_Task]] = {}

    def has_idle_thread(self, *, is_unresponsive: bool = False) -> bool:
        limit = MAX_UNRESPONSIVE_THREAD_COUNT if is_unresponsive else MAX_THREAD_COUNT
        return self._task_count < limit

    def start_exchange(self, exchange: Exchange, on_done: Callable[[Exchange], None]) -> None:
        with self._lock:
            needs_thread = self._submit_task((exchange, on_done))
        if needs_thread:
            self._start_thread()

    def _start_thread(self) -> None:
        threading.Thread(target=self._run_tasks, name="epochfence-fetch", daemon=True).start()

    def _submit_task(self, task: _Task) -> bool:
        """Return whether the caller must start a thread."""
        exchange, address = task[0], task[0].address
        started = self._started.setdefault(address, [])
        if len(started) >= MAX_THREADS_PER_SOURCE or (
            address in self._sources.unresponsive and any(e.response is None for e in started)
        ):
            self._deferred.setdefault(address, []).append(task)
            return False
        started.append(exchange)
        self._connections.window.count_streams(int(bool(exchange.request.chunks)))
        self._task_count += 1
        self._tasks.put(task)
        needs_thread = self._thread_count < min(self._task_count, MAX_THREAD_COUNT)
        self._thread_count += needs_thread
        return needs_thread

    def _run_tasks(self) -> None:
        while True:
            try:
                self._run_task(*self._tasks.get(timeout=THREAD_IDLE_SECONDS))
            except Empty:
                with self._lock:
                    if self._thread_count > self._task_count:
                        self._thread_count -= 1
                        return
            except BaseException:
                with self._lock:
                    self._thread_count -= 1
                raise

    def _run_task(self, exchange: Exchange, on_done: Callable[[Exchange], None]) -> None:
        def finish_exchange(_: Exchange) -> None:
            self._release_thread(exchange)
            on_done(exchange)

        exchange.run_request(self._connections, finish_exchange)

    def _release_thread(self, finished: Exchange) -> None:
        address, ended, new_thread_count = finished.address, [], 0
        if not finished.has_failed:
            self._sources.unresponsive.discard(address)
        elif not finished.is_interrupted:
            self._sources.unresponsive.add(address)
        is_silent = finished.is_expired and finished.response is None
        with self._lock:
            self._task_count -= 1
            self._connections.window.count_streams(-bool(finished.request.chunks))
            self._started[address].remove(finished)
            for task in self._deferred.pop(address, ()):
                if is_silent or task[0].is_interrupted:
                    ended.append(task)
                else:
                    new_thread_count += self._submit_task(task)
        for _ in range(new_thread_count):
            self._start_thread()
        for exchange, on_done in ended:
            exchange.skip_request(has_timed_out=is_silent)
            on_done(exchange)
