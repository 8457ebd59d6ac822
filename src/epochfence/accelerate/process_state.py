"""The process count and index, as a script reads them from the Accelerator or its `state`."""

import sys

from accelerate.state import AcceleratorState

from epochfence.errors import create_unsaved_change_error


class JobAcceleratorState(AcceleratorState):  # type: ignore[misc]
    """Shares all other attributes with Accelerate's own state, which describes one process."""

    __slots__ = ("_allows_index_reads", "_process_count")

    def __init__(self, process_count: int, *, allows_index_reads: bool) -> None:
        self.__dict__ = self._shared_state  # type: ignore[misc]
        self._process_count, self._allows_index_reads = process_count, allows_index_reads

    @property
    def num_processes(self) -> int:
        return self._process_count

    @property
    def process_index(self) -> int:
        return self.get_process_index(sys._getframe(1).f_globals.get("__name__", ""))

    def get_process_index(self, caller_module: str) -> int:
        """Accelerate itself uses the index only in the names of files."""
        is_allowed = self._allows_index_reads or caller_module == "accelerate.accelerator"
        if self._process_count > 1 and not is_allowed:
            raise create_unsaved_change_error(
                f"process_index is 0 in every group, although num_processes={self._process_count}, "
                "so all groups would select the same shard; pass the whole dataset to prepare(), "
                "which gives each group other batches, or if the index selects no data, set the "
                "option constant_process_index=True"
            )
        return 0
