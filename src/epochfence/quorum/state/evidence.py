"""What a recovery knows besides the newest report of each group.

A proof needs reports that all held at one instant, because a group that loses its disk forgets
its promise. A report that arrived before a round began, and that was confirmed in that round or a
later one of the same session, held at the start of that round.
"""

import math
from collections import deque
from typing import Any, TypeVar

from epochfence.protocol.records import EpochRecord, Term
from epochfence.protocol.service_messages import Report

ROUND_INTERVAL_SECONDS = 0.1
MAX_INTERNED_VALUES = 16

ValueT = TypeVar("ValueT")


class ValueInterner:
    """Keeps one copy of recent immutable values whose size grows with the group count."""

    def __init__(self) -> None:
        self._values: deque[Any] = deque(maxlen=MAX_INTERNED_VALUES)

    def intern_value(self, value: ValueT) -> ValueT:
        for index, known in enumerate(self._values):
            if known == value:
                value = known
                del self._values[index]
                break
        self._values.appendleft(value)
        return value


class RecoveryEvidence:
    def __init__(self) -> None:
        self.interner = ValueInterner()
        self.epochs: dict[tuple[int, Term, int], EpochRecord] = {}
        """One copy of each record in the reports, since each is as large as the job."""
        self.late_reports: list[tuple[int, Report]] = []
        """Reports that ended a term, or that preceded an old disk's. They add no proof."""
        self.ended_transfer_ids: set[str] = set()
        """Transfers of earlier terms whose end is in this log."""
        self._rounds: dict[int, range] = {}
        """The rounds at whose start the report of each open session held."""
        self._round_number = 0
        self._answered_rounds: set[int] = set()
        self._round_started_at = -math.inf
        self._has_new_reports = False

    def inherit_from(self, previous: "RecoveryEvidence") -> None:
        self.late_reports = previous.late_reports
        self.ended_transfer_ids |= previous.ended_transfer_ids

    def intern_epoch(self, epoch: EpochRecord) -> EpochRecord:
        """Return the one copy of `epoch`, which later reports may omit. It proves nothing."""
        return self.epochs.setdefault(epoch.order, epoch)

    def add_late_report(self, group: int, report: Report) -> None:
        self.late_reports.append((group, report))

    def record_transfer_end(self, transfer_id: str) -> None:
        self.ended_transfer_ids.add(transfer_id)

    def add_report(self, group: int) -> None:
        self._rounds[group] = range(self._round_number + 1, self._round_number + 1)
        self._has_new_reports = True

    def request_review(self) -> None:
        self._has_new_reports = True

    def discard_rounds(self) -> None:
        """Count only the confirmations of rounds that have not started yet."""
        for group in self._rounds:
            self.add_report(group)

    def confirm_report(self, group: int, round_number: int) -> None:
        self._rounds[group] = range(self._rounds[group].start, round_number + 1)
        self._answered_rounds.add(round_number)

    def remove_session(self, group: int) -> None:
        self._has_new_reports |= self._rounds.pop(group, None) is not None

    def take_changed_reporters(self, now: float) -> set[int] | None:
        """Return the groups with a report in an open session, if a new round may be due."""
        if not self._has_new_reports or now < self._round_started_at + ROUND_INTERVAL_SECONDS:
            return None
        self._has_new_reports = False
        return set(self._rounds)

    def start_round(self, now: float) -> int:
        self._round_number += 1
        self._round_started_at = now
        return self._round_number

    def take_confirmed_groups(self) -> list[set[int]]:
        """Return, for each round with a new answer, the groups whose reports held at its start."""
        answered, self._answered_rounds = sorted(self._answered_rounds), set()
        return [{g for g, rounds in self._rounds.items() if n in rounds} for n in answered]
