"""Identifies the run to which a launcher's members belong. No I/O."""

from epochfence.protocol.status import LauncherStatus


class RunTracker:
    """A launcher takes part in every run that had not ended when it started."""

    def __init__(self) -> None:
        self.run_number: int | None = None
        self.has_ended = False
        self._first_number: int | None = None
        self._has_seen_recovery = False

    def record_status(self, status: LauncherStatus) -> None:
        if status.first_run_number is None:  # The service's log may lack runs.
            self._has_seen_recovery = True
            self.has_ended |= (
                self.run_number is not None and self.run_number < status.ended_run_count
            )
            return
        if self._first_number is None:
            self._first_number = (
                status.first_run_number if self._has_seen_recovery else status.ended_run_count
            )
        has_ended = status.run_number < status.ended_run_count
        if not has_ended:  # A forced recovery may have lost later runs.
            self._first_number = status.run_number
        if status.run_number >= self._first_number:
            self.run_number, self.has_ended = status.run_number, has_ended
