"""Reads the log records of one service process, and checks their order."""

from epochfence.testing.checker.evidence import Evidence, Service
from epochfence.testing.checker.files import Event, Json
from epochfence.testing.checker.report import TransferSummary


class ServiceReader:
    def __init__(self, evidence: Evidence, service: Service) -> None:
        self._evidence, self._service = evidence, service
        self._name = service.file.name
        self._epoch = 0
        self._saved_step = -1
        self._open_transfers: set[str] = set()

    def read_event(self, event: Event) -> None:
        record = event.body
        match record["type"]:
            case "TermRecord":
                self._service.term = tuple(record["term"])
            case "EpochRecord":
                self._read_epoch(record, event.time)
            case "CommitRecord":
                self._read_commit(record, event.time)
            case "TransferRecord":
                self._read_transfer(record, event.time)

    def _read_epoch(self, record: Json, time: float) -> None:
        evidence, number = self._evidence, record["number"]
        if number < self._epoch:
            text = f"{self._name} logged epoch {number} after epoch {self._epoch}"
            evidence.add_violation("P3", text)
        for transfer_id in sorted(self._open_transfers):
            text = f"{self._name} logged epoch {number} while transfer {transfer_id} was open"
            evidence.add_violation("P4", text)
        self._open_transfers.clear()
        self._epoch = number
        evidence.add_epoch(record, time)

    def _read_commit(self, record: Json, time: float) -> None:
        evidence = self._evidence
        commit = evidence.add_commit(record)
        step = commit.value.step
        if step < self._saved_step:
            text = f"{self._name} logged saved step {step} after saved step {self._saved_step}"
            evidence.add_violation("P1", text)
        if commit.epoch < self._epoch:
            evidence.late_commits.add(commit)
        self._saved_step = step
        evidence.logged_at[step] = min(time, evidence.logged_at.get(step, time))

    def _read_transfer(self, record: Json, time: float) -> None:
        transfer_id, state = record["transfer_id"], record.get("state", "open")
        summary = self._evidence.transfers.setdefault(
            transfer_id,
            TransferSummary(
                transfer_id, record["group"], record["epoch"], record["snapshot"]["step"], time
            ),
        )
        summary.opened_at = min(summary.opened_at, time)
        if state == "open":
            self._open_transfers.add(transfer_id)
            return
        self._open_transfers.discard(transfer_id)
        # A service with an old disk may end a transfer once more.
        if summary.ended_at is None or time < summary.ended_at:
            summary.ended_at, summary.state, summary.reason = time, state, record.get("reason", "")
        if state == "aborted" and not record.get("reason"):
            text = f"transfer {transfer_id} was aborted without a reason"
            self._evidence.add_violation("P4", text)
