"""Confines the failure of a DataLoader's worker to the call that waits for a batch."""

from typing import Any, cast

from torch import _C
from torch.utils.data import DataLoader


class LoaderIterator:
    """torch's SIGCHLD handler raises at any line if a worker that is registered with it exits."""

    def __init__(self, loader: DataLoader[Any]) -> None:
        self._iterator = cast(Any, iter(loader))
        self._workers = self._iterator._workers if loader.num_workers else []
        if self._workers:
            self._iterator._worker_pids_set = False
            self._unregister_workers()

    def _unregister_workers(self) -> None:
        _C._remove_worker_pids(id(self._iterator))

    def has_failed_worker(self) -> bool:
        return not all(worker.is_alive() for worker in self._workers)

    def fetch_next(self) -> Any:
        if not self._workers:
            return next(self._iterator)
        try:
            # Only the handler ends the wait for a message that a killed worker has half written.
            _C._set_worker_pids(id(self._iterator), tuple(worker.pid for worker in self._workers))
            for worker in self._workers:
                if not worker.is_alive():
                    raise RuntimeError(
                        f"DataLoader worker (pid {worker.pid}) exited with code {worker.exitcode}"
                    )
            return next(self._iterator)
        finally:
            self._unregister_workers()
