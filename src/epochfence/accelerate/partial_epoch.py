"""Detects changes of registered objects that a continued run would lack.

If a run ends inside an epoch, the code after the inner loop runs, but no step saves its changes.
A continued run does not repeat that code, since its epoch goes on. An empty file, named for the
step and the job id that has saved it, records such a change. The last step before `max_steps` also
saves the name of a file that records the absence of a change, so a run on other disks assumes one.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from epochfence.errors import create_unsaved_change_error
from epochfence.frameworks.loop import FrameworkLoop
from epochfence.storage.files import sync_directory
from epochfence.torch.auxiliary.json_values import format_value

_UNCHANGED_MARKER_KEY = "unchanged_epoch_end"


class PartialEpochGuard:
    def __init__(
        self,
        loop: FrameworkLoop,
        objects: Sequence[Any],
        early_final_step: int | None,
        *,
        discard_epoch_end: bool,
    ) -> None:
        """`early_final_step` is the run's final step, if that is inside an epoch."""
        self._early_final_step = early_final_step if objects else None
        self._loop, self._objects, self._discard_epoch_end = loop, objects, discard_epoch_end
        self._directory = loop.replica.settings.data_directory.parents[1]
        self._recorded: tuple[Path, str] | None = None
        """The marker's path and the objects' state when the inner loop ended inside an epoch."""
        self._is_checked = self._has_submitted_final_step = False

    def _get_marker_path(self) -> Path:
        """A move or a forced recovery changes the job's id, but not the ids that a step has."""
        loop = self._loop
        first_steps = loop.values.get("jobs") or {loop.replica.job_id: 0}
        job_id = max(first_steps, key=first_steps.__getitem__)
        return self._directory / f"unsaved-epoch-end-{job_id}-{loop.completed_index}"

    def _find_unchanged_marker(self) -> Path | None:
        """Return None unless the completed step was the final one of its run."""
        step_index, name = self._loop.values.get(_UNCHANGED_MARKER_KEY, (None, ""))
        return self._directory / name if step_index == self._loop.completed_index else None

    def _format_state(self) -> str:
        return format_value([each.state_dict() for each in self._objects])

    def record_state(self, *, is_inside_epoch: bool) -> None:
        """Call when the inner loop ends."""
        self._recorded = None
        if is_inside_epoch:
            self._recorded = self._get_marker_path(), self._format_state()

    def mark_changes(self) -> None:
        """Call when the outer loop ends without an exception."""
        path, marker = self._get_marker_path(), self._find_unchanged_marker()
        if self._recorded and self._recorded[0] == path:
            marker = marker if self._recorded[1] == self._format_state() else path
        elif not self._has_submitted_final_step:  # Otherwise a variable holds the inner iterator.
            return
        if marker:
            marker.touch()
            sync_directory(self._directory)

    def prepare_submission(self) -> None:
        self._check_continuation()
        if (step_index := self._loop.completed_index + 1) == self._early_final_step:
            name = f"unchanged-epoch-end-{self._loop.replica.job_id}-{step_index}"
            self._loop.values[_UNCHANGED_MARKER_KEY] = [step_index, name]
            self._has_submitted_final_step = True

    def _check_continuation(self) -> None:
        """Only a process's first step can continue a run."""
        if self._is_checked or self._discard_epoch_end or self._loop.is_warmup:
            return
        if self._get_marker_path().exists():
            cause = "the code after its inner loop changed"
        elif (marker := self._find_unchanged_marker()) and not marker.exists():
            cause = f"since {marker} is missing, the code after its inner loop may have changed"
        else:
            self._is_checked = True
            return
        raise create_unsaved_change_error(
            f"the previous run ended inside an epoch, at step {self._loop.completed_index}, and "
            f"{cause} an object of register_for_checkpointing, such as a best score, which no "
            "step has saved; copy the files that this code wrote, and pass discard_epoch_end=True "
            "to iter_epochs to continue as an uninterrupted run would"
        )
