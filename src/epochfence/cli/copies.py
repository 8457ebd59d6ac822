"""Confirms a drain or a cordon once the remaining disks have all copies of the job's data."""

import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from epochfence.cli.requests import RETRY_SECONDS

if TYPE_CHECKING:
    from epochfence.protocol.records import Address
    from epochfence.protocol.status import Status
    from epochfence.transport.credentials import Credentials

DEPARTURE_TIMEOUT_SECONDS = 600.0


def describe_missing_copies(status: "Status") -> str | None:
    """Return what the epoch's holders have yet to store, or None if no other disk is needed."""
    from epochfence.protocol.records import STRIPE_COPY_COUNT

    required_count = min(STRIPE_COPY_COUNT, status.group_count)
    if status.stall_kind in ("recovering", "standby"):
        return "no service has recovered the job"
    if status.holder_count < required_count:
        return f"only {status.holder_count} of the required {required_count} groups store stripes"
    counts = {"the saved step": status.copy_count}
    for point in status.retained_checkpoints:
        adjective = "incomplete" if point.is_incomplete else "retained"
        counts[f"the {adjective} checkpoint of step {point.step}"] = point.copy_count
    return next(
        (
            f"{subject} has {count} of {required_count} verified copies"
            for subject, count in counts.items()
            if count < required_count
        ),
        None,
    )


class CopyProgress:
    """Prints each change of what a departure waits for."""

    def __init__(self, subject: str, *, is_forced: bool) -> None:
        self._subject, self._is_forced = subject, is_forced
        self.missing_copies: str | None = None

    def report_status(self, status: "Status") -> None:
        if self._is_forced:
            return
        previous, self.missing_copies = self.missing_copies, describe_missing_copies(status)
        if self.missing_copies not in (None, previous):
            print(f"waiting for copies: {self.missing_copies}", file=sys.stderr)

    def confirm_departure(
        self, service: "tuple[Sequence[Address], Credentials]", deadline: float
    ) -> None:
        """Return once the disk may be erased, or at once with a warning if it is forced."""
        from epochfence.transport.client import fetch_status

        advice = f"keep the data directory of {self._subject}, and do not erase it"
        if self._is_forced:
            text = f"--force does not wait for the copies of the job's data; {advice}"
            print(f"epochfence: warning: {text}", file=sys.stderr)
            return
        first_uptime, cause = None, "--timeout has expired"
        while time.monotonic() < deadline:
            with suppress(OSError):  # The service may be restarting.
                status = fetch_status(*service, is_watching=True)
                # The first status may have been cached before the departure.
                first_uptime = status.uptime_seconds if first_uptime is None else first_uptime
                if status.uptime_seconds != first_uptime:
                    self.report_status(status)
                    if self.missing_copies is None:
                        return
                if status.is_finished:
                    cause = "the run has ended"
                    break
            time.sleep(RETRY_SECONDS)
        missing_copies = self.missing_copies or "the copies of the job's data are not verified"
        raise TimeoutError(
            f"{self._subject} has left the job, but {missing_copies}, and {cause}; {advice} "
            "until `epochfence status` shows all copies"
        )
