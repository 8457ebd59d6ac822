"""Detects changes of registered objects that a continued run would lack.

If a run ends inside an epoch, the code after the inner loop runs, but no step saves its changes.
A continued run does not repeat that code, since its epoch goes on. An empty file, named for the job
and the step, records such a change.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from epochfence.errors import create_unsaved_change_error
from epochfence.frameworks.loop import FrameworkLoop
from epochfence.storage.files import sync_directory
from epochfence.torch.auxiliary.json_values import format_value


class PartialEpochGuard:
    def __init__(
        self, loop: FrameworkLoop, objects: Sequence[Any], *, discard_epoch_end: bool
    ) -> None:
        self._loop, self._objects, self._discard_epoch_end = loop, objects, discard_epoch_end
        self._directory = loop.replica.settings.data_directory.parents[1]
        self._recorded: tuple[Path, str] | None = None
        """The marker's path and the objects' state when the inner loop ended inside an epoch."""
        self._is_checked = False

    def _get_marker_path(self) -> Path:
        job_id, step_index = self._loop.replica.job_id, self._loop.completed_index
        return self._directory / f"unsaved-epoch-end-{job_id}-{step_index}"

    def _format_state(self) -> str:
        return format_value([each.state_dict() for each in self._objects])

    def record_state(self, *, is_inside_epoch: bool) -> None:
        """Call when the inner loop ends."""
        self._recorded = None
        if is_inside_epoch:
            self._recorded = self._get_marker_path(), self._format_state()

    def mark_changes(self) -> None:
        """Call when the outer loop ends without an exception."""
        if self._recorded is not None:
            path, state = self._recorded
            if path == self._get_marker_path() and state != self._format_state():
                path.touch()
                sync_directory(self._directory)

    def check_continuation(self) -> None:
        """Call before a step is submitted. Only a process's first step can continue a run."""
        if self._is_checked or self._discard_epoch_end or self._loop.is_warmup:
            return
        if self._get_marker_path().exists():
            raise create_unsaved_change_error(
                f"the previous run ended inside an epoch, at step {self._loop.completed_index}, "
                "and the code after its inner loop changed an object of "
                "register_for_checkpointing, such as a best score, which no step has saved; copy "
                "the files that this code wrote, and pass discard_epoch_end=True to iter_epochs "
                "to continue as an uninterrupted run would"
            )
        self._is_checked = True
