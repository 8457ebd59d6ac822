"""Confines the failure of a DataLoader's worker to the call that waits for a batch."""

from typing import Any, cast

import torch
from torch import _C
from torch.utils._pytree import tree_leaves
from torch.utils.data import DataLoader, get_worker_info

from epochfence.errors import SHARED_MEMORY_PREFIX, ProgramRefusedError


def share_batch(batch: Any) -> None:
    """Raise a worker's lack of shared memory here, since its queue would drop the batch."""
    for leaf in tree_leaves(batch) if get_worker_info() else ():
        if type(leaf) is torch.Tensor and leaf.layout == torch.strided and leaf.is_cpu:
            leaf.untyped_storage().share_memory_()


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
        except RuntimeError as error:
            if "shared memory" not in str(error):  # torch has no exception type for it.
                raise
            # A restart would fail again, until a valid batch is quarantined.
            raise ProgramRefusedError(
                f"{SHARED_MEMORY_PREFIX} for the loader's prefetched batches; "
                "enlarge it, as with docker's --shm-size, or lower num_workers or prefetch_factor"
            ) from error
        finally:
            self._unregister_workers()
